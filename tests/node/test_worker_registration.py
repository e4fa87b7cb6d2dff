"""A later leader knows an absent worker as its last process was, in the simulator."""

import asyncio

from tests.coordinator.jobs.support import SmallCluster, count_row_bytes


def test_admission_uses_the_last_memory_size_of_an_absent_worker(monkeypatch):
    memory_sizes = {"worker": 0.1 * count_row_bytes("large")}
    cluster = SmallCluster(monkeypatch, memory_sizes, worker_count=1, coordinator_count=1)
    (worker,), (coordinator,) = map(cluster.list_machines, ("worker", "coordinator"))

    async def raise_memory_limit():
        await asyncio.sleep(5.0)
        memory_sizes.clear()
        worker.begin_outage(loses_power=False)
        worker.end_outage()
        await asyncio.sleep(5.0)
        for machine in worker, coordinator:
            machine.begin_outage(loses_power=False)
        coordinator.end_outage()
        await cluster.submit_job("job", gap=0.1)
        worker.end_outage()
        await cluster.wait_for_state("certified")

    cluster.simulation.run_scenario(raise_memory_limit)
