"""A simulated cluster with a large and a small dataset, whose jobs may fail."""

import asyncio
import contextlib

from dualgap.protocol import api
from dualgap.protocol.records import JobOptions
from tests.coordinator.jobs.support import SmallCluster
from tests.coordinator.support import run_steps
from tests.simulation.history import History
from tests.simulation.runner import wait_until


class JobCluster(SmallCluster):
    """The dataset "window" has the partition "large", and "small" has "p0"."""

    def __init__(self, monkeypatch, memory_sizes, worker_count):
        super().__init__(monkeypatch, memory_sizes, worker_count=worker_count)
        monkeypatch.setattr(History, "_check_job_result", lambda *_: None)  # It refuses failures.
        self.import_partitions = self.simulation._workload._import_partitions

    def run_steps(self, steps):
        async def import_and_run():
            await self.import_partitions("small", ("p0",))
            await steps()

        run_steps(self.simulation, import_and_run)

    def find_job(self, job_id):
        return self.simulation.history.states[-1].find_job(job_id)

    async def start_job(self, job_id, dataset, **options):
        job = await self.send_change(
            api.SubmitJob(JobOptions(job_id, job_id, (dataset,), **options))
        )
        assert job.is_active

    async def wait_for_round(self, job_id, round_count):
        await wait_until(lambda: self.find_job(job_id).round_count >= round_count)

    async def require_progress(self, job_id, predicate, timeout):
        """Fail unless predicate holds for the job within timeout seconds."""
        with contextlib.suppress(TimeoutError):
            return await asyncio.wait_for(
                wait_until(lambda: predicate(self.find_job(job_id))), timeout
            )
        job = self.find_job(job_id)
        raise AssertionError(f"after {timeout=} s: {job.round_count=}, {job.wait_reason=}")
