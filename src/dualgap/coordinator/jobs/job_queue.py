"""Runs each active job in its own task, reports their progress, and enforces timeouts."""

import asyncio
import functools
import logging
import math
from dataclasses import dataclass

from dualgap.coordinator.jobs.cold_restart import discard_lost_state
from dualgap.coordinator.jobs.job_admission import JobAdmission
from dualgap.coordinator.jobs.job_runner import JobRunner, create_job_runner
from dualgap.coordinator.jobs.lost_candidates import discard_lost_candidates
from dualgap.coordinator.jobs.model_selection import validate_candidate
from dualgap.coordinator.state.term import Term
from dualgap.errors import DualgapError, MissingBlobError, NotCertifiedError, UnavailableError
from dualgap.protocol.api import MAX_WAIT_SECONDS, GetJob, JobProgress, JobStatus
from dualgap.protocol.records import Job
from dualgap.protocol.transitions import find_job, start_job
from dualgap.runtime.concurrency import get_loop_time
from dualgap.runtime.tasks import TaskSet
from dualgap.scheduling.job_slots import JobSlot
from dualgap.storage.digests import Digest

logger = logging.getLogger(__name__)
POLL_SECONDS = 0.25
# The error that ended a stage is reported for this long, because the retry may be progressing.
STAGE_ERROR_SECONDS = 10.0
# A job becomes running with its first round, or with a commit of its own after this time.
START_COMMIT_SECONDS = 1.0


@dataclass(eq=False)
class _ActiveJob:
    """task runs the stage of job. progress_time is that of its last commit or wait in this term."""

    job: Job
    slot: JobSlot
    progress_time: float
    task: asyncio.Task[None] | None = None
    runner: JobRunner | None = None
    is_evicted: bool = False
    has_started: bool = False
    head: Digest = ""
    stage_error: tuple[Job, str, float] | None = None


class JobQueue:
    def __init__(self, term: Term) -> None:
        self._term = term
        self._jobs: dict[str, _ActiveJob] = {}
        self._admission = JobAdmission(term, self._evict_job)
        self._tasks = TaskSet()

    def list_active_jobs(self) -> tuple[Job, ...]:
        """Return the jobs by priority, and then in the order of submission."""
        jobs = (job for job in self._term.writer.root.jobs if job.is_active)
        return tuple(sorted(jobs, key=lambda job: -job.options.priority))

    def list_runners(self) -> list[JobRunner]:
        return [item.runner for item in self._jobs.values() if item.runner]

    async def run(self) -> None:
        writer, timeouts, starts = self._term.writer, None, None
        try:
            while True:
                self._update_jobs()
                has_expired_job = any(map(self._find_expiry_reason, self.list_active_jobs()))
                if has_expired_job and (timeouts is None or timeouts.done()):
                    timeouts = self._tasks.start_background_task(self._enforce_timeouts())
                if self._list_started_ids() and (starts is None or starts.done()):
                    starts = self._tasks.start_background_task(self._commit_starts())
                seconds = POLL_SECONDS if self._jobs else MAX_WAIT_SECONDS
                await writer.commits.wait_for_notification(seconds)
        finally:
            self._tasks.cancel_tasks()
            await self._tasks.join_tasks()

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
        if not job.is_active:
            return JobStatus(job, rounds)
        seconds = (
            self._term.get_elapsed_seconds(job) - job.elapsed_seconds if job.wait_reason else 0
        )
        progress = self.get_progress(job)
        return JobStatus(job, rounds, progress.unloaded_block_count, progress.last_error, seconds)

    def get_progress(self, job: Job) -> JobProgress:
        """job is active."""
        if (active := self._jobs.get(job.options.job_id)) is None:
            return JobProgress()
        runner, idle_seconds = active.runner, get_loop_time() - active.progress_time
        if job.wait_reason:
            return JobProgress()
        if runner is None:
            return JobProgress(idle_seconds=idle_seconds, last_error=_find_stage_error(active, job))
        pool = runner.workers
        return JobProgress(
            len(pool.workers),
            idle_seconds,
            runner.job.round_count > active.job.round_count and not pool.is_reloading,
            pool.scheduler.count_unowned_blocks(),
            pool.last_error if pool.workers else "no worker is available",
        )

    def _update_jobs(self) -> None:
        """A task runs one stage of a job, until a commit ends the stage or the job is evicted."""
        jobs = {job.options.job_id: job for job in self._term.writer.root.jobs if job.is_active}
        for job_id, job in jobs.items():
            if job_id not in self._jobs:
                slot = self._term.job_slots.slots[job_id] = JobSlot(job_id, job.options.priority)
                self._jobs[job_id] = _ActiveJob(job, slot, get_loop_time())
        for job_id, active in list(self._jobs.items()):
            current = jobs.get(job_id)
            if active.task is None or active.task.done():
                self._start_stage(active, current)
            elif current is None or _get_stage(current) != _get_stage(active.job):
                self._cancel_stage(active)
            if current and current.head != active.head:
                active.slot.record_commit()
            if current and (current.wait_reason or current.head != active.head):
                active.head, active.progress_time = current.head, get_loop_time()
        runners = ((key, item.runner) for key, item in self._jobs.items())
        self._admission.update_slots([key for key, item in runners if item and item.lacks_memory()])

    def _start_stage(self, active: _ActiveJob, job: Job | None) -> None:
        if job is None or active.is_evicted:
            self._admission.release_slot(active.slot, has_ended=job is None)
        if job is None:
            del self._jobs[job_id := active.slot.job_id]
            if last := find_job(self._term.writer.root, job_id):
                logger.info(
                    "job_finished job=%s state=%s reason=%r", job_id, last.state, last.reason
                )
            return
        active.job, active.is_evicted = job, False
        active.task = self._tasks.start_background_task(self._run_stage(active, job))
        active.task.add_done_callback(lambda _: self._term.writer.commits.notify_waiters())

    def _cancel_stage(self, active: _ActiveJob) -> None:
        if active.task and not active.task.cancelling():
            active.task.cancel()

    def _evict_job(self, job_id: str) -> None:
        self._jobs[job_id].is_evicted = True
        self._cancel_stage(self._jobs[job_id])

    async def _run_stage(self, active: _ActiveJob, job: Job) -> None:
        try:
            if active.has_started:
                # This waits for the last commit of a cancelled runner, which may have moved head.
                root = await self._term.writer.commit_change(lambda root: root)
                if find_job(root, job.options.job_id) != job:
                    return None
            active.has_started = True
            if job.is_validating:
                active.slot.is_starting = False
                return await self._run_validation(job)
            await self._run_rounds(active, job)
        except DualgapError as error:
            if self._term.is_error_transient(error):
                active.slot.is_starting = False
                active.slot.record_error(self._term.membership.time)
                active.stage_error = job, str(error), get_loop_time()
                logger.warning("job_start_delayed job=%s error=%r", job.options.job_id, str(error))
                await asyncio.sleep(POLL_SECONDS)
            else:
                await self._fail_job(job, str(error))
        except Exception as error:
            # Otherwise the job would stop every leader in turn.
            logger.exception("job_crashed job=%s", job.options.job_id)
            await self._fail_job(job, f"internal error: {error!r}")

    async def _run_validation(self, job: Job) -> None:
        try:
            await validate_candidate(self._term, job)
        except DualgapError as error:
            is_final = not self._term.is_error_transient(error)
            if not (is_final and await discard_lost_candidates(self._term, job)):
                raise

    async def _run_rounds(self, active: _ActiveJob, job: Job) -> None:
        try:
            active.runner = await create_job_runner(self._term, job, self._admission)
            try:
                await active.runner.run_job()
            finally:
                active.runner = None
        except (NotCertifiedError, MissingBlobError) as error:
            is_final = not self._term.is_error_transient(error)
            if not (is_final and await discard_lost_state(self._term, job.options.job_id)):
                raise

    def _list_started_ids(self) -> list[str]:
        """Return the admitted jobs whose committed state is still that of their submission."""
        jobs, time = self._term.writer.root.jobs, get_loop_time() - START_COMMIT_SECONDS
        starting = (self._jobs.get(job.options.job_id) for job in jobs if job.is_starting)
        return [
            item.slot.job_id
            for item in starting
            if item and item.slot.is_computing and item.progress_time < time
        ]

    async def _commit_starts(self) -> None:
        job_ids = self._list_started_ids()
        try:
            await self._term.writer.commit_change(
                lambda root: functools.reduce(start_job, job_ids, root), is_batchable=True
            )
        except UnavailableError as error:
            logger.warning("job_state_delayed job=%s error=%r", ",".join(job_ids), str(error))
            await asyncio.sleep(POLL_SECONDS)

    def _find_expiry_reason(self, job: Job) -> str | None:
        if self._term.get_elapsed_seconds(job) > (job.options.timeout or math.inf):
            return f"reached timeout={job.options.timeout:g} s"
        active = self._jobs.get(job.options.job_id)
        return self._admission.find_lasting_shortage(active.slot) if active else None

    async def _enforce_timeouts(self) -> None:
        for job in self.list_active_jobs():
            if reason := self._find_expiry_reason(job):
                await self._fail_job(job, reason)

    async def _fail_job(self, job: Job, reason: str) -> None:
        try:
            await self._term.finish_job(job, "failed", reason)
        except UnavailableError as error:
            logger.warning("job_finish_delayed job=%s error=%r", job.options.job_id, str(error))
            await asyncio.sleep(POLL_SECONDS)


def _find_stage_error(active: _ActiveJob, job: Job) -> str | None:
    """Return why the start or the validation of job has just failed."""
    if active.stage_error is None:
        return None
    failed_job, message, error_time = active.stage_error
    is_recent = get_loop_time() - error_time < STAGE_ERROR_SECONDS
    return message if is_recent and failed_job == job else None


def _get_stage(job: Job) -> tuple[bool, int, bool]:
    return job.is_active, job.candidate_index, job.is_validating
