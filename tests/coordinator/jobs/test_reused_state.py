"""Jobs share the state that they reuse, and compute it again if it is lost.

The simulator audits every version.
"""

import asyncio
from unittest import mock

import pytest

from dualgap.coordinator.jobs.job_runner import JobRunner
from dualgap.errors import DiskFailureError, InternalError, MemoryFullError, UnavailableError
from dualgap.membership.liveness import Membership
from dualgap.protocol import api
from dualgap.protocol.records import JobOptions
from dualgap.scheduling.timing import Timing
from dualgap.server.shard_host import ShardHost
from dualgap.solver.shard.state import MODEL_PART, WEIGHTS_PART
from dualgap.storage.digests import compute_digest
from dualgap.training.manifest import Manifest, Plan
from tests.coordinator.jobs.support import run_job
from tests.coordinator.support import create_simulation, remove_blob, run_steps
from tests.simulation.datasets import encode_partition
from tests.simulation.runner import wait_until

PARTITIONS = "large", "p1", "p2"
RETIRED = encode_partition("p2")
LOST_BLOBS = {
    "retired_rows": lambda *_: compute_digest(RETIRED.segment),
    "retired_block_list": lambda *_: RETIRED.partition.block_list,
    "duals": lambda manifest, _: manifest.groups[0].chain[0].blob,
    "sums": lambda manifest, _: manifest.shards[0][MODEL_PART],
    "weights": lambda manifest, _: manifest.shards[0][WEIGHTS_PART],
    "plan": lambda manifest, _: manifest.plan,
    "manifest": lambda _, version: version.state_manifest,
}


def lose_blob(simulation, digest):
    """Also erase the nodes' caches. The simulator then tolerates lost blobs and restarted jobs."""
    history, cluster = simulation.history, simulation.cluster
    history.replicas.check_durability = history.rounds.check_round = lambda *_: None
    servers = cluster.list_machines("server")
    remove_blob(servers, digest)
    for server in servers:
        server.node._shards._jobs.clear()
    for machine in cluster.list_machines("worker"):
        machine.begin_outage(loses_power=False)
        machine.disks[0].restore_snapshot({})
        machine.end_outage()


def get_plan(simulation, job_id):
    get_record, job = simulation.history.replicas.get_record, simulation.history.states[-1].find_job
    return get_record(get_record(job(job_id).head, Manifest).plan, Plan)


@pytest.mark.parametrize(
    ("name", "is_submitted"),
    [(name, False) for name in LOST_BLOBS] + [(name, True) for name in list(LOST_BLOBS)[:5]],
)
def test_warm_start_certifies_without_a_lost_blob_of_its_source(monkeypatch, name, is_submitted):
    """With is_submitted, the blob is lost between the submission and the first round."""
    simulation, client, _ = create_simulation(initial_partitions=PARTITIONS)
    history, run_round, is_lost = simulation.history, JobRunner._run_round, asyncio.Event()

    async def run_after_loss(runner, *arguments):
        await wait_until(lambda: is_lost.is_set() or runner.job.options.job_id == "cold")
        await run_round(runner, *arguments)

    async def run_jobs():
        await run_job(simulation, "cold", gap=1e-3)
        await client.send_change(api.DeleteDataset("window", ("p2",)))
        version = history.states[-1].find_version("model", "certified")
        manifest = history.replicas.get_record(version.state_manifest, Manifest)
        warm_start = run_job(simulation, "warm", gap=1e-3, warm_start=True)
        if is_submitted:
            warm_start = asyncio.create_task(warm_start)
            await wait_until(lambda: history.states[-1].find_job("warm"))
            assert get_plan(simulation, "warm").retired_partitions
            await asyncio.sleep(1)
        lose_blob(simulation, LOST_BLOBS[name](manifest, version))
        is_lost.set()
        await warm_start
        plan = get_plan(simulation, "warm")
        # The leader has cached the block list of a submitted job.
        assert plan.problem.keeps_sums == (name == "retired_block_list" and is_submitted)
        assert plan.problem.is_warm or name == "weights"
        assert plan.inherits_duals or (name, is_submitted) != ("retired_rows", False)
        await run_job(simulation, "next", gap=1e-3, warm_start=True)
        assert get_plan(simulation, "next").problem.keeps_sums

    monkeypatch.setattr(JobRunner, "_run_round", run_after_loss)
    run_steps(simulation, run_jobs)


@pytest.mark.parametrize("name", ["duals", "sums", "weights", "retired_rows"])
def test_running_job_fails_only_without_its_rows(monkeypatch, name):
    simulation, client, _ = create_simulation(initial_partitions=PARTITIONS)
    history, run_round, is_lost = simulation.history, JobRunner._run_round, asyncio.Event()

    async def run_after_loss(runner, *arguments):
        await wait_until(lambda: is_lost.is_set() or runner.job.round_count < 3)
        await run_round(runner, *arguments)

    async def interrupt_job():
        await client.send_change(api.SubmitJob(JobOptions("job", "model", ("window",), gap=1e-6)))
        await wait_until(lambda: history.states[-1].find_job("job").round_count == 3)
        manifest = history.replicas.get_record(history.states[-1].find_job("job").head, Manifest)
        history._check_job_result = mock.Mock(
            wraps=history._check_job_result if name != "retired_rows" else None
        )
        lose_blob(simulation, LOST_BLOBS[name](manifest, None))
        is_lost.set()
        await wait_until(lambda: not history.states[-1].find_job("job").is_active)
        job = history.states[-1].find_job("job")
        assert job.state == ("failed" if name == "retired_rows" else "certified"), job.reason
        assert get_plan(simulation, "job").problem.is_warm == (name in ("duals", "sums"))

    monkeypatch.setattr(JobRunner, "_run_round", run_after_loss)
    run_steps(simulation, interrupt_job)


def test_concurrent_warm_starts_from_one_version_abort_no_round(monkeypatch):
    simulation, client, _ = create_simulation(replica_count=1, server_count=1)
    states, models = simulation.history.states, [f"model-{index}" for index in range(4)]
    run_round, aborted_rounds = JobRunner._run_round, []

    async def run_together(runner, *arguments):
        if runner.job.options.warm_start:
            await wait_until(lambda: all(map(states[-1].find_job, models)))
        await run_round(runner, *arguments)

    async def run_jobs():
        await run_job(simulation, "source", gap=1e-3)
        for model in models:
            await client.send_change(api.PromoteVersion(model, "model", "certified"))
        for index, model in enumerate(models):
            options = JobOptions(
                model, model, ("window",), l2=f"{index + 1}/n", gap=1e-3, warm_start=True
            )
            await client.send_change(api.SubmitJob(options))
        await wait_until(lambda: all(job.state == "certified" for job in states[-1].jobs))

    monkeypatch.setattr(JobRunner, "_run_round", run_together)
    monkeypatch.setattr(Timing, "record_aborted_round", lambda _, time: aborted_rounds.append(time))
    run_steps(simulation, run_jobs)
    assert not aborted_rounds


@pytest.mark.parametrize(
    ("method_name", "error_type"),
    [
        ("sum_updates", UnavailableError),
        ("apply_step", InternalError),
        ("apply_step", DiskFailureError),
        ("push_update", InternalError),
        ("push_update", MemoryFullError),
    ],
)
def test_only_a_fault_of_the_server_suspends_it_for_all_jobs(monkeypatch, method_name, error_type):
    """In every case, the job moves its shard."""
    simulation, _, _ = create_simulation()
    method, failing_ids, suspended_ids = getattr(ShardHost, method_name), [], []
    suspend_node = Membership.suspend_node

    async def fail_on_one_server(host, request):
        failing_ids[:] = failing_ids or [host._context.node_id]
        if host._context.node_id in failing_ids:
            raise error_type("injected error")
        return await method(host, request)

    def record_suspension(membership, node_id, seconds):
        suspended_ids.append(node_id)
        suspend_node(membership, node_id, seconds)

    monkeypatch.setattr(ShardHost, method_name, fail_on_one_server)
    monkeypatch.setattr(Membership, "suspend_node", record_suspension)
    run_steps(simulation, lambda: run_job(simulation, "job", gap=0.01))
    assert (failing_ids[0] in suspended_ids) == (error_type is DiskFailureError)
