"""A job that fits the cluster's memory survives faults, in the simulator."""

import asyncio
import math

import pytest

from dualgap.coordinator.jobs import model_selection
from dualgap.coordinator.jobs.worker_pool import MAX_PERMANENT_ERRORS
from dualgap.errors import InternalError, InvalidInputError
from dualgap.protocol import api
from dualgap.protocol.records import JobOptions
from dualgap.training.memory import SERVER_BYTES_PER_COLUMN
from dualgap.worker.job import WorkerJob
from tests.coordinator.jobs.support import ENDLESS, SmallCluster, count_row_bytes
from tests.coordinator.support import commit_partition, run_steps, stage_partition
from tests.known_issues import KnownIssueError, mark_known_issue
from tests.simulation.cluster import DownloadModel
from tests.simulation.datasets import MAX_FEATURE_COUNT
from tests.simulation.history import History
from tests.simulation.runner import wait_until


def test_job_waits_for_workers_that_restart_late(monkeypatch):
    cluster = SmallCluster(monkeypatch, {"worker": 0.6 * count_row_bytes("large")}, worker_count=4)

    async def restart_nodes():
        await cluster.submit_job("running", **ENDLESS)
        await cluster.wait_for_rounds()
        first, *late_workers = cluster.list_machines("worker")
        for machine in late_workers:
            machine.begin_outage(loses_power=False)
        for machine in [first, *cluster.list_machines("coordinator")]:
            machine.restart_with_store(machine.metadata)
        await asyncio.sleep(45)
        status = await cluster.simulation.client.send_request(api.GetJob("running"))
        assert "memory" in status.last_error
        await cluster.submit_job("queued", gap=0.01, priority=-1, model="other")
        for machine in late_workers:
            machine.end_outage()
        states = cluster.simulation.history.states
        await wait_until(
            lambda: states[-1].find_job("running").round_count > status.job.round_count
        )
        await cluster.send_change(api.CancelJob("running"))
        await cluster.wait_for_state("certified")

    cluster.simulation.run_scenario(restart_nodes)


def test_job_fails_if_all_known_workers_lack_the_memory(monkeypatch):
    cluster = SmallCluster(monkeypatch, memory_sizes := {})
    monkeypatch.setattr(History, "_check_job_result", lambda *_: None)

    async def shrink_workers():
        await cluster.submit_job("running", **ENDLESS)
        memory_sizes["worker"] = 0.2 * count_row_bytes("large")
        for machine in cluster.list_machines("worker"):
            machine.restart_with_store(machine.metadata)
        await cluster.wait_for_state("failed")
        assert "memory" in cluster.get_job().reason

    cluster.simulation.run_scenario(shrink_workers)


@pytest.mark.parametrize(
    ("role", "byte_count"),
    [
        ("worker", 0.3 * count_row_bytes("large")),
        ("server", 2.5 / 3 * SERVER_BYTES_PER_COLUMN * MAX_FEATURE_COUNT),
    ],
)
def test_moved_blocks_and_shards_do_not_fill_a_node(monkeypatch, role, byte_count):
    constants = {"training.planning.MIN_SHARD_FEATURES": 3}
    cluster = SmallCluster(monkeypatch, {role: byte_count}, worker_count=5, constants=constants)

    async def pause_nodes():
        await cluster.submit_job("running", **ENDLESS)
        for machine in 2 * cluster.list_machines(role):
            await asyncio.sleep(4)
            machine.loop.pause_count += 1
            await asyncio.sleep(2)
            await cluster.wait_for_rounds()
            machine.loop.resume_process()
        version = cluster.get_job().evaluated_version
        await wait_until(lambda: cluster.get_job().evaluated_version != version)
        await cluster.send_change(api.CancelJob("running"))

    cluster.simulation.run_scenario(pause_nodes)


def test_warm_start_omits_retired_partitions_that_do_not_fit(monkeypatch):
    partitions = ("p0", "p1", "large")
    cluster = SmallCluster(monkeypatch, memory_sizes := {}, partitions, worker_count=1)

    async def move_window():
        await cluster.submit_job("cold", gap=0.01)
        await cluster.wait_for_state("certified")
        memory_sizes["worker"] = 1.05 * count_row_bytes("large")
        for machine in cluster.list_machines("worker"):
            machine.restart_with_store(machine.metadata)
        await cluster.send_change(api.DeleteDataset("window", partitions[:2]))
        await cluster.submit_job("warm", gap=0.01, warm_start=True)
        await cluster.wait_for_state("certified")

    cluster.simulation.run_scenario(move_window)


def test_server_refuses_a_model_file_that_exceeds_its_memory(monkeypatch):
    cluster = SmallCluster(monkeypatch, memory_sizes := {})

    async def download_model():
        await cluster.submit_job("cold", gap=0.01)
        await cluster.wait_for_state("certified")
        memory_sizes["server"] = 8 * MAX_FEATURE_COUNT
        server = cluster.list_machines("server")[0]
        server.restart_with_store(server.metadata)
        await asyncio.sleep(5)
        request = DownloadModel("model", "certified")
        with pytest.raises(InvalidInputError, match=r"more memory than .* server server-0 has"):
            await cluster.simulation.client.network.call(server.address, request, 5.0)

    cluster.simulation.run_scenario(download_model)


CONSTANTS = {
    "training.planning.MIN_SHARD_FEATURES": 3,
    "coordinator.state.node_registry.RETURN_SECONDS": 60.0,
}
SHARD_BYTES = SERVER_BYTES_PER_COLUMN * MAX_FEATURE_COUNT / 3


async def resize_servers(cluster, memory_sizes, shard_counts):
    await wait_until(lambda: cluster.simulation.history.states[-1].datasets)
    for machine, shard_count in zip(cluster.list_machines("server"), shard_counts, strict=True):
        memory_sizes["server"] = shard_count * SHARD_BYTES
        machine.restart_with_store(machine.metadata)
        await asyncio.sleep(5)


async def require_refusal(cluster, pattern):
    leader = cluster.simulation.cluster.list_leaders()[0]
    request = api.SubmitJob(JobOptions("refused", "model", ("window",)))
    with pytest.raises(InvalidInputError, match=pattern):
        await cluster.simulation.client.network.call(leader.address, request, 5.0)


def test_job_is_admitted_only_if_whole_shards_fit_the_servers(monkeypatch):
    cluster = SmallCluster(monkeypatch, memory_sizes := {}, constants=CONSTANTS)

    async def submit_job():
        await resize_servers(cluster, memory_sizes, (1.7, 1.7, 0.7))
        await require_refusal(cluster, "3 shards .* memory")

    cluster.simulation.run_scenario(submit_job)


def test_shards_are_placed_on_the_servers_that_have_the_memory(monkeypatch):
    cluster = SmallCluster(monkeypatch, memory_sizes := {}, constants=CONSTANTS)

    async def run_job():
        await resize_servers(cluster, memory_sizes, (0.5, 0.5, 3.5))
        await cluster.submit_job("cold", gap=0.01)
        await cluster.wait_for_state("certified")

    cluster.simulation.run_scenario(run_job)


def test_job_fails_if_all_known_servers_lack_the_memory(monkeypatch):
    cluster = SmallCluster(monkeypatch, memory_sizes := {}, constants=CONSTANTS)
    monkeypatch.setattr(History, "_check_job_result", lambda *_: None)

    async def shrink_servers():
        await cluster.submit_job("running", **ENDLESS)
        await resize_servers(cluster, memory_sizes, (0.7, 1.7, 1.7))
        await cluster.wait_for_state("failed")
        assert "memory" in cluster.get_job().reason

    cluster.simulation.run_scenario(shrink_servers)


@pytest.mark.parametrize(
    ("role", "byte_count"),
    [("worker", 0.7 * count_row_bytes("large")), ("server", 1.5 * SHARD_BYTES)],
)
def test_wait_for_the_memory_of_a_dead_node_is_bounded(monkeypatch, role, byte_count):
    memory_sizes = {role: byte_count}
    cluster = SmallCluster(monkeypatch, memory_sizes, worker_count=2, constants=CONSTANTS)
    monkeypatch.setattr(History, "_check_job_result", lambda *_: None)

    async def stop_node():
        await cluster.submit_job("running", **ENDLESS)
        machine = cluster.list_machines(role)[0]
        machine.begin_outage(loses_power=False)
        await asyncio.sleep(50)
        assert cluster.get_job().is_active
        await cluster.wait_for_state("failed")
        assert "memory" in cluster.get_job().reason
        if role == "worker":
            await require_refusal(cluster, "the workers have")
        machine.end_outage()

    cluster.simulation.run_scenario(stop_node)


@pytest.mark.parametrize(
    ("error_count", "state"), [(MAX_PERMANENT_ERRORS, "certified"), (math.inf, "failed")]
)
def test_failed_worker_is_retried_if_the_job_needs_its_memory(monkeypatch, error_count, state):
    memory_sizes = {"worker": 0.7 * count_row_bytes("large")}
    cluster = SmallCluster(monkeypatch, memory_sizes, worker_count=2, constants=CONSTANTS)
    monkeypatch.setattr(History, "_check_job_result", lambda *_: None)
    load_blocks, failed_requests = WorkerJob.load_blocks, []

    async def load_or_fail(job, request):
        is_failing = len(failed_requests) < error_count
        if is_failing and asyncio.get_running_loop().name == "worker-0":
            failed_requests.append(request)
            raise InternalError("can't start new thread")
        return await load_blocks(job, request)

    async def run_job():
        await cluster.submit_job("cold", gap=0.01)
        await cluster.wait_for_state(state)

    monkeypatch.setattr(WorkerJob, "load_blocks", load_or_fail)
    cluster.simulation.run_scenario(run_job)


def test_selection_survives_a_short_drain_between_its_candidates(monkeypatch):
    cluster = SmallCluster(monkeypatch, {"worker": 0.7 * count_row_bytes("large")}, worker_count=2)
    evaluate_dataset, states = model_selection.evaluate_dataset, cluster.simulation.history.states

    async def evaluate_until_drain(*arguments, **options):
        await wait_until(lambda: states[-1].root.drained_nodes or cluster.get_job().candidate_index)
        return await evaluate_dataset(*arguments, **options)

    async def drain_worker():
        client = cluster.simulation.client
        await wait_until(lambda: states[-1].datasets)
        lease = await client.send_request(api.OpenImport("lease"))
        await stage_partition(client, lease, cluster.list_machines("server"))
        await commit_partition(client, lease)
        await cluster.submit_job(
            "path", gap=0.03, l2_path=("10/n", "2/n"), validation_dataset="new"
        )
        await wait_until(lambda: cluster.get_job().is_validating)
        await cluster.send_change(api.DrainNode("worker-0"))
        await wait_until(lambda: not cluster.get_job().is_validating)
        await cluster.send_change(api.DrainNode("worker-0", False))
        await wait_until(lambda: not cluster.get_job().is_active)
        assert cluster.get_job().state == "certified", cluster.get_job().reason

    monkeypatch.setattr(model_selection, "evaluate_dataset", evaluate_until_drain)
    for name in "_check_jobs", "_check_model":  # These require one chain of rounds per job.
        monkeypatch.setattr(History, name, lambda *_: None)
    run_steps(cluster.simulation, drain_worker)


@mark_known_issue("large-l1-model-fails-a-selection")
def test_l1_selection_of_a_large_model_certifies_or_is_refused_at_submission(monkeypatch):
    for module in "training.memory", "worker.operations":
        monkeypatch.setattr(f"dualgap.{module}.MODEL_MEMORY_FRACTION", 1e-9)
    for name in "_check_jobs", "_check_model", "_check_job_result":
        monkeypatch.setattr(History, name, lambda *_: None)
    cluster, failure_reasons = SmallCluster(monkeypatch, {}, worker_count=1), []

    async def select_penalty():
        client = cluster.simulation.client
        await wait_until(lambda: cluster.simulation.history.states[-1].datasets)
        lease = await client.send_request(api.OpenImport("lease"))
        await stage_partition(client, lease, cluster.list_machines("server"))
        await commit_partition(client, lease)
        options = {"l1_path": ("2/n", "1/n"), "l2": "10/n", "validation_dataset": "new"}
        try:
            await cluster.submit_job("path", gap=0.03, **options)
        except InvalidInputError as error:
            assert "memory" in str(error)
            return
        await wait_until(lambda: not cluster.get_job().is_active)
        if cluster.get_job().state != "certified":
            failure_reasons.append(cluster.get_job().reason)

    run_steps(cluster.simulation, select_penalty)
    if failure_reasons:
        assert "the nonzero weights need more memory" in failure_reasons[0]
        raise KnownIssueError(failure_reasons[0])
