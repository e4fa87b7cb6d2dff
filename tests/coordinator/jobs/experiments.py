"""Simulated jobs with slow workers."""

import asyncio

from dualgap.coordinator.jobs.worker_pool import WorkerPool
from dualgap.protocol import api
from dualgap.protocol.records import JobOptions
from dualgap.training.messages import RunAttempt
from tests.simulation.runner import Simulation, wait_until
from tests.simulation.scenario import Scenario

WORKER_COUNT = 8
CONSTANTS = {
    "solver.controller.rules._MAX_PASS_COUNT": 1,
    "solver.local.block_scanner._MIN_GROUP_ROWS": 1,
    "solver.local.pass_runner.MIN_CALL_ROWS": 8,
    "training.planning.MIN_SHARD_FEATURES": 4,
}


class Experiment:
    """calls holds (address, request, reply) for each answered call."""

    def __init__(self, monkeypatch, seed=0, partition="large", constants=CONSTANTS):
        options = {"activities": (), "initial_partitions": (partition,), "read_seconds": 50.0}
        scenario = Scenario(seed, worker_count=WORKER_COUNT, constants=constants, **options)
        self.simulation = Simulation(scenario)
        self.cluster, self.states = self.simulation.cluster, self.simulation.history.states
        self.calls, self.evicted_ids = [], []
        self.cluster.bus.reply_observers.append(lambda *call: self.calls.append(call))
        evict_worker = WorkerPool._evict_worker

        def record_eviction(pool, worker_id, *arguments):
            self.evicted_ids.append(worker_id)
            evict_worker(pool, worker_id, *arguments)

        monkeypatch.setattr(WorkerPool, "_evict_worker", record_eviction)

    async def run_job(self, name, gap=0.002):
        """Return the rounds of a certified job."""
        await wait_until(lambda: self.states[-1].datasets)
        await asyncio.sleep(3.0)
        self.calls.clear()
        options = JobOptions(name, name, ("window",), gap=gap)
        await self.simulation.client.send_change(api.SubmitJob(options))
        await wait_until(lambda: self.states[-1].find_job(name).state == "certified")
        return self.states[-1].list_rounds(self.states[-1].find_job(name))

    def list_attempts(self, worker_id):
        return [
            (request, reply)
            for address, request, reply in self.calls
            if address == worker_id and isinstance(request, RunAttempt)
        ]

    def slow_down_worker(self, is_slow, factor=25, normal_factor=1):
        """is_slow receives the number of committed rounds."""

        def set_speed(source, target, name):
            if (target, name) == ("worker-0", "RunAttempt"):
                round_count = self.states[-1].jobs[-1].round_count
                self.cluster.machines[target].loop.slowdown_factor = (
                    factor if is_slow(round_count) else normal_factor
                )

        self.cluster.bus.send_observers.append(set_speed)
