"""Runs one job at a time, by priority and then in submission order, and enforces timeouts."""

import asyncio
import logging
import math

from dualgap.coordinator.jobs.job_runner import JobRunner, create_job_runner
from dualgap.coordinator.jobs.model_selection import validate_candidate
from dualgap.coordinator.state.term import Term
from dualgap.errors import DualgapError, UnavailableError
from dualgap.protocol.api import MAX_WAIT_SECONDS, GetJob, JobStatus
from dualgap.protocol.records import Job
from dualgap.protocol.transitions import find_job, suspend_other_jobs
from dualgap.runtime.concurrency import get_loop_time

logger = logging.getLogger(__name__)
POLL_SECONDS = 0.25
# A job that commits nothing is suspended this long after one with a higher priority was submitted.
SUSPENSION_TIMEOUT = 30.0
# The error that ended a stage is reported for this long, because the retry may be progressing.
STAGE_ERROR_SECONDS = 10.0


class JobQueue:
    def __init__(self, term: Term) -> None:
        self.runner: JobRunner | None = None
        self._term = term
        self._stage_error: tuple[Job, str, float] | None = None

    def list_active_jobs(self) -> tuple[Job, ...]:
        """Return the jobs in the order in which they run."""
        jobs = (job for job in self._term.writer.root.jobs if job.is_active)
        return tuple(sorted(jobs, key=lambda job: -job.options.priority))

    async def run(self) -> None:
        while True:
            if jobs := self.list_active_jobs():
                await self._supervise_job(jobs[0])
            else:
                await self._term.writer.commits.wait_for_notification(MAX_WAIT_SECONDS)

    async def get_job(self, request: GetJob) -> JobStatus:
        reader, writer = self._term.reader, self._term.writer
        end_time = get_loop_time() + min(request.wait_seconds, MAX_WAIT_SECONDS)
        while True:
            job = await reader.read_job(writer.root, request.job_id)
            has_news = not job.is_active or job.round_count > request.after_round
            if has_news or writer.is_fenced or not get_loop_time() < end_time:
                break
            await writer.commits.wait_for_notification(max(0.001, end_time - get_loop_time()))
        rounds = await reader.read_rounds(job, request.after_round)
        runner = self.runner
        if runner is None or runner.job.options != job.options or not job.is_active:
            return JobStatus(job, rounds, last_error=self._find_stage_error(job))
        pool = runner.workers
        last_error = pool.last_error if pool.workers else "no worker is available"
        return JobStatus(job, rounds, pool.scheduler.count_unowned_blocks(), last_error)

    def _find_stage_error(self, job: Job) -> str | None:
        """Return why the start or the validation of job has just failed."""
        if self._stage_error is None:
            return None
        failed_job, message, error_time = self._stage_error
        is_recent = get_loop_time() - error_time < STAGE_ERROR_SECONDS
        return message if is_recent and failed_job == job else None

    async def _supervise_job(self, job: Job) -> None:
        """Run one stage of job: until a commit ends the stage, or suspends the job."""
        task = asyncio.create_task(self._run_job(job))
        writer, job_id, stage = self._term.writer, job.options.job_id, _get_stage(job)
        head, suspension_time = job.head, math.inf
        try:
            while (current := find_job(writer.root, job_id)) and _get_stage(current) == stage:
                if task.done():
                    return task.result()
                if self.list_active_jobs()[0] is current:
                    head, suspension_time = current.head, math.inf
                elif current.head != head or get_loop_time() > suspension_time:
                    return
                else:
                    suspension_time = min(suspension_time, get_loop_time() + SUSPENSION_TIMEOUT)
                await writer.commits.wait_for_notification(POLL_SECONDS)
                await self._enforce_timeouts()
        finally:
            task.cancel()
            await asyncio.wait([task])
            self.runner = None
            if not ((current := find_job(writer.root, job_id)) and current.is_active):
                self._term.running_plans.pop(job_id, None)

    async def _run_job(self, job: Job) -> None:
        try:
            # This also waits for the last commit of a cancelled runner, which may have moved head.
            job_id = job.options.job_id
            root = await self._term.writer.commit_change(
                lambda root: suspend_other_jobs(root, job_id)
            )
            if find_job(root, job_id) != job:
                return None
            if job.is_validating:
                return await validate_candidate(self._term, job)
            self.runner = await create_job_runner(self._term, job)
            self._term.running_plans[job_id] = self.runner.workers.manifest.plan
            await self.runner.run_job()
        except DualgapError as error:
            if self._term.is_error_transient(error):
                self._stage_error = job, str(error), get_loop_time()
                logger.warning("job_start_delayed job=%s error=%r", job.options.job_id, str(error))
            else:
                await self._fail_job(job, str(error))
        except Exception as error:
            # Otherwise the job would stop every leader in turn and block the queue.
            logger.exception("job_crashed job=%s", job.options.job_id)
            await self._fail_job(job, f"internal error: {error!r}")

    async def _enforce_timeouts(self) -> None:
        for job in self.list_active_jobs():
            timeout = job.options.timeout
            if timeout is not None and self._term.get_elapsed_seconds(job) > timeout:
                await self._fail_job(job, f"reached timeout={timeout:g} s")

    async def _fail_job(self, job: Job, reason: str) -> None:
        try:
            await self._term.finish_job(job, "failed", reason)
        except UnavailableError as error:
            logger.warning("job_finish_delayed job=%s error=%r", job.options.job_id, str(error))


def _get_stage(job: Job) -> tuple[bool, int, bool]:
    return job.is_active, job.candidate_index, job.is_validating
