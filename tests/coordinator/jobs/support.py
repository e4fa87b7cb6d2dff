"""Simulated clusters and jobs for the tests of the job runner."""

import asyncio

from dualgap.node.context import NodeContext
from dualgap.protocol import api
from dualgap.protocol.records import JobOptions
from dualgap.training.memory import estimate_dual_bytes
from tests.simulation.datasets import encode_partition
from tests.simulation.runner import Simulation, wait_until
from tests.simulation.scenario import Scenario

ENDLESS = {"method": "cocoa+", "loss": "hinge", "l2": 1e-9, "gap": 1e-9, "max_rounds": 10**6}


def create_simulation():
    partitions = ("p2", "large")
    return Simulation(
        Scenario(0, worker_count=4, activities=(), initial_partitions=partitions, read_seconds=50.0)
    )


async def run_job(simulation, job_id, **options):
    states = simulation.history.states
    await wait_until(lambda: states[-1].datasets)
    request = api.SubmitJob(JobOptions(job_id, "model", ("window",), **options))
    await simulation.client.send_change(request)
    await wait_until(lambda: not states[-1].find_job(job_id).is_active)
    assert states[-1].find_job(job_id).state == "certified"


def count_row_bytes(*identities):
    summaries = [encode_partition(identity).partition.summary for identity in identities]
    return sum(estimate_dual_bytes(item.row_count) for item in summaries)


class SmallCluster:
    """memory_sizes has the bytes of each node that starts from now on, by role."""

    def __init__(self, monkeypatch, memory_sizes, initial_partitions=("large",), **options):
        def create_context(node_id, **fields):
            byte_count = int(memory_sizes.get(node_id.partition("-")[0], 2**30))
            return NodeContext(node_id=node_id, memory_byte_count=byte_count, **fields)

        monkeypatch.setattr("tests.simulation.cluster.NodeContext", create_context)
        options |= {"initial_partitions": initial_partitions, "latency_seconds": 0.02}
        self.simulation = Simulation(Scenario(0, activities=(), read_seconds=50.0, **options))
        self.list_machines = self.simulation.cluster.list_machines
        self.send_change = self.simulation.client.send_change

    def get_job(self):
        return self.simulation.history.states[-1].jobs[-1]

    async def submit_job(self, job_id, model="model", **options):
        await wait_until(lambda: self.simulation.history.states[-1].datasets)
        await asyncio.sleep(2)  # The leader registers the workers.
        job = await self.send_change(
            api.SubmitJob(JobOptions(job_id, model, ("window",), **options))
        )
        assert job.is_active

    async def wait_for_rounds(self, count=3):
        count += self.get_job().round_count
        await wait_until(lambda: self.get_job().round_count >= count)

    async def wait_for_state(self, state):
        await wait_until(lambda: self.get_job().state == state)
