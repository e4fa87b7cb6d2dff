"""Workers that are new, restarted or slow when a job's blocks are loaded, in the simulator."""

import asyncio

import pytest

from dualgap.coordinator.jobs.worker_pool import WorkerPool
from dualgap.node.context import NodeContext
from dualgap.protocol import api
from dualgap.training.manifest import Manifest
from dualgap.training.memory import estimate_dual_bytes
from dualgap.training.messages import LoadBlocks, PreloadBlocks
from tests.coordinator.jobs.joining_workers import create_simulation, run_job
from tests.simulation.datasets import encode_partition
from tests.simulation.runner import wait_until

WORKER_COUNT = 5
LOAD_SECONDS = 2.0


def test_job_fetches_no_block_of_a_preloaded_partition():
    simulation, reports = create_simulation(WORKER_COUNT), {PreloadBlocks: [], LoadBlocks: []}
    partition = encode_partition("large")

    async def run_preloaded_job():
        await asyncio.sleep(5.0)
        (leader,) = simulation.cluster.list_leaders()
        identity = partition.partition.identity
        blocks = partition.block_list.blocks
        for start in reversed(range(0, len(blocks), 3)):
            part = blocks[start : start + 3]
            request = api.AnnounceBlocks(identity, 1.0, len(blocks), start, part)
            await simulation.client.network.call(leader.address, request, 5.0)
        await asyncio.sleep(1.0)
        await run_job(simulation, "job", gap=0.01)

    simulation.cluster.bus.reply_observers.append(
        lambda _, request, reply: reports.get(type(request), []).append(reply)
    )
    simulation.run_scenario(run_preloaded_job)
    assert sum(report.byte_count for report in reports[PreloadBlocks]) == len(partition.segment)
    assert [report.byte_count for report in reports[LoadBlocks]] == [0] * WORKER_COUNT


def test_worker_with_little_memory_gets_few_rows(monkeypatch):
    def create_context(**fields):
        is_small = fields["node_id"] == "worker-0"
        return NodeContext(**fields, memory_byte_count=row_bytes // 8 if is_small else None)

    async def run_jobs():
        await asyncio.sleep(5.0)
        job = await run_job(simulation, "job", gap=0.01)
        groups = simulation.history.replicas.get_record(job.head, Manifest).groups
        counts = {group.worker_id: len(group.block_ids) for group in groups}
        assert 0 < 1.5 * counts["worker-0"] < counts["worker-1"]

    summary = encode_partition("large").partition.summary
    row_bytes = estimate_dual_bytes(summary.row_count)
    monkeypatch.setattr("tests.simulation.cluster.NodeContext", create_context)
    monkeypatch.setattr(WorkerPool, "record_error", lambda *arguments: pytest.fail(str(arguments)))
    simulation = create_simulation(3)
    simulation.run_scenario(run_jobs)


def delay_loads(simulation, get_seconds):
    simulation.cluster.bus.rules.append(
        lambda source, target, name: get_seconds(target) if name == "LoadBlocks" else 0
    )


def test_job_starts_without_an_uncached_worker_which_then_gets_its_share():
    simulation = create_simulation(WORKER_COUNT)
    machine, states = simulation.cluster.machines["worker-0"], simulation.history.states

    def has_all_workers():
        return states[-1].find_job("second").recent_rounds[-1].included_workers == WORKER_COUNT

    async def run_jobs():
        machine.begin_outage(loses_power=False)
        await run_job(simulation, "first", gap=0.01)
        machine.end_outage()
        delay_loads(simulation, lambda address: LOAD_SECONDS * (address == machine.address))
        await asyncio.sleep(10.0)
        options = {"loss": "hinge", "gap": 1e-12}
        job = await run_job(simulation, "second", lambda job: job.round_count, **options)
        assert job.recent_rounds[0].included_workers == WORKER_COUNT - 1
        assert job.recent_rounds[0].elapsed_seconds < LOAD_SECONDS
        await wait_until(has_all_workers)
        await simulation.client.send_change(api.CancelJob("second"))

    simulation.run_scenario(run_jobs)


@pytest.mark.parametrize(("slowdown", "expected_count"), [(1.1, 8), (10, 7)])
def test_others_load_the_blocks_of_a_late_worker(slowdown, expected_count):
    """Every load takes longer than the first deadline."""
    simulation = create_simulation(8)

    async def check_first_round():
        await asyncio.sleep(5.0)
        job = await run_job(simulation, "job", gap=0.01)
        record = simulation.history.states[-1].list_rounds(job)[0]
        assert record.included_workers == expected_count
        assert record.elapsed_seconds < 4 * 5.0

    delay_loads(simulation, lambda address: 5.0 * (slowdown if address == "worker-0" else 1))
    simulation.run_scenario(check_first_round)


def test_load_may_overtake_the_first_heartbeat_reply_of_a_restarted_worker(monkeypatch):
    simulation, errors, server_counts = create_simulation(3), [], []
    bus, machine = simulation.cluster.bus, simulation.cluster.machines["worker-0"]

    def delay_reply(source, target, name):
        if (target, name) == (machine.address, "LoadBlocks"):
            server_counts.append(len(machine.node.blobs.server_set.servers))
        is_delayed = (target, name) == (machine.address, "HeartbeatReply") and not server_counts
        return 0.3 * (is_delayed and source == simulation.cluster.list_leaders()[0].address)

    async def restart_worker():
        await wait_until(lambda: simulation.history.states[-1].datasets)
        await asyncio.sleep(5.0)
        heartbeat = asyncio.Event()
        route = machine.address, simulation.cluster.list_leaders()[0].address, "Heartbeat"
        machine.restart_with_store(machine.metadata)
        bus.send_observers.append(lambda *message: message == route and heartbeat.set())
        bus.rules.append(delay_reply)
        await wait_until(heartbeat.is_set)
        job = await run_job(simulation, "job", gap=0.01)
        assert (server_counts, errors) == ([0], [])
        assert job.recent_rounds[0].included_workers == 3

    monkeypatch.setattr(
        WorkerPool, "record_error", lambda _, node_id, error, *__: errors.append(error)
    )
    simulation.run_scenario(restart_worker)
