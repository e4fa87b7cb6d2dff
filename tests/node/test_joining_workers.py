"""Workers that are new, restarted or slow when a job's blocks are loaded, in the simulator."""

import asyncio

import pytest

from dualgap.coordinator.worker_pool import WorkerPool
from dualgap.protocol import api
from dualgap.protocol.records import JobOptions
from dualgap.worker.block_set import BlockSet
from tests.simulation.runner import Simulation, wait_until
from tests.simulation.scenario import Scenario

WORKER_COUNT = 5
LOAD_SECONDS = 2.0


def create_simulation(worker_count):
    options = {"activities": (), "initial_partitions": ("large",), "read_seconds": 50.0}
    return Simulation(Scenario(0, worker_count=worker_count, **options))


async def run_job(simulation, name, is_finished=lambda job: job.state == "certified", **options):
    states = simulation.history.states
    await wait_until(lambda: states[-1].datasets)
    await simulation.client.send_change(
        api.SubmitJob(JobOptions(name, name, ("window",), **options))
    )
    await wait_until(lambda: is_finished(states[-1].find_job(name)))
    return states[-1].find_job(name)


@pytest.mark.parametrize(("new_count", "expected_count"), [(1, 4), (2, 5)])
def test_job_starts_without_a_few_uncached_workers(monkeypatch, new_count, expected_count):
    """One of 5 workers stands for the 2%, which need more blocks than the simulator has."""
    simulation, load_batch = create_simulation(WORKER_COUNT), BlockSet._load_batch
    machines = simulation.cluster.list_machines("worker")[:new_count]
    states = simulation.history.states

    async def load_batch_slowly(self, blocks):
        await asyncio.sleep(LOAD_SECONDS)
        await load_batch(self, blocks)

    def has_all_workers():
        return states[-1].find_job("second").recent_rounds[-1].included_workers == WORKER_COUNT

    async def run_jobs():
        for machine in machines:
            machine.begin_outage(loses_power=False)
        await run_job(simulation, "first", gap=0.01)
        for machine in machines:
            machine.end_outage()
        await asyncio.sleep(10.0)
        options = {"loss": "hinge", "gap": 1e-12}
        job = await run_job(simulation, "second", lambda job: job.round_count, **options)
        sweep = job.recent_rounds[0]
        assert sweep.included_workers == expected_count
        assert (sweep.elapsed_seconds > LOAD_SECONDS) == (expected_count == WORKER_COUNT)
        await wait_until(has_all_workers)
        await simulation.client.send_change(api.CancelJob("second"))

    monkeypatch.setattr("dualgap.protocol.scheduler.DISPENSABLE_WORKER_SHARE", 1 / WORKER_COUNT)
    monkeypatch.setattr(BlockSet, "_load_batch", load_batch_slowly)
    simulation.run_scenario(run_jobs)


@pytest.mark.parametrize(("slowdown", "expected_count"), [(1.5, 8), (10, 7)])
def test_job_waits_only_for_a_load_that_will_end_in_time(monkeypatch, slowdown, expected_count):
    """Each worker loads five blocks, one at a time. The timeout of the last is 2.2 loads."""
    simulation, load_batch = create_simulation(8), BlockSet._load_batch

    async def load_batch_slowly(self, blocks):
        is_slow = asyncio.get_running_loop().name == "worker-0"
        await asyncio.sleep(LOAD_SECONDS / 5 * (slowdown if is_slow else 1))
        await load_batch(self, blocks)

    async def check_sweep():
        await asyncio.sleep(5.0)
        sweep = (await run_job(simulation, "job", gap=0.01)).recent_rounds[0]
        assert sweep.included_workers == expected_count
        assert sweep.elapsed_seconds < 2 * LOAD_SECONDS

    for name in ("MAX_READ_BATCH_BYTES", "CONCURRENT_READ_BATCHES"):
        monkeypatch.setattr(f"dualgap.worker.block_set.{name}", 1)
    monkeypatch.setattr(BlockSet, "_load_batch", load_batch_slowly)
    simulation.run_scenario(check_sweep)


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

    monkeypatch.setattr(WorkerPool, "record_error", lambda _, node_id, error: errors.append(error))
    simulation.run_scenario(restart_worker)
