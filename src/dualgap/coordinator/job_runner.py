"""Runs a job's rounds from its last commit until it is certified or reaches max_rounds."""

import asyncio
import logging
from collections.abc import Sequence
from functools import partial

from dualgap.coordinator.attempt_runner import AttemptRunner
from dualgap.coordinator.shard_pool import ShardPool
from dualgap.coordinator.term import Term
from dualgap.coordinator.worker_pool import WorkerPool
from dualgap.errors import DualgapError, NotCertifiedError
from dualgap.node.committed_state import read_manifest
from dualgap.node.phase_timer import PhaseTimer
from dualgap.protocol import measurements, transitions
from dualgap.protocol.attempt import Attempt
from dualgap.protocol.block_table import BlockTable
from dualgap.protocol.evaluation import Evaluation
from dualgap.protocol.manifest import DualGroup, Manifest, Plan, replace_groups
from dualgap.protocol.messages import ApplyStep, Phase, SumUpdates
from dualgap.protocol.records import Job, Root, RoundRecord, Version
from dualgap.scheduling.timing import Timing
from dualgap.solver.certificate import Bounds
from dualgap.solver.controller import decide_step, plan_step
from dualgap.solver.opening import get_scheduled_step
from dualgap.solver.parameters import StepParameters
from dualgap.solver.starting_fit import resolve_start
from dualgap.storage.digests import Digest
from dualgap.storage.records import EncodedRecord

logger = logging.getLogger(__name__)
MIN_RETRY_SECONDS, MAX_RETRY_SECONDS = 0.05, 2.0


async def create_job_runner(term: Term, job: Job) -> "JobRunner":
    manifest, plan = await read_manifest(term.blobs, job.head)
    table = await term.read_block_table(plan)
    # Workers cache the blocks whose duals they wrote last, in this job or else in the previous one.
    groups = manifest.groups
    versions = [model.versions[-1] for model in term.writer.root.models.values() if model.versions]
    versions = [version for version in versions if version.manifest]
    if versions and not any(group.chain for group in groups):
        newest = max(versions, key=lambda version: version.committed_at)
        previous, previous_plan = await read_manifest(term.blobs, newest.manifest)
        groups = table.inherit_groups(previous.groups, await term.read_block_table(previous_plan))
    return JobRunner(term, job, plan, manifest, table, [group for group in groups if group.chain])


class JobRunner:
    def __init__(
        self,
        term: Term,
        job: Job,
        plan: Plan,
        manifest: Manifest,
        table: BlockTable,
        cached_groups: Sequence[DualGroup],
    ) -> None:
        self.job = job
        self._term = term
        self._problem = plan.problem
        self._row_counts = table.row_counts
        self._timing = Timing(job.recent_rounds[-1].deadline_seconds if job.recent_rounds else None)
        self.workers = WorkerPool(term, plan, manifest, table, cached_groups, self._timing)
        self._shards = ShardPool(term, self._timing, plan.problem.shard_count)
        self._attempts = AttemptRunner(term, self.workers, self._shards, self._timing)
        self._evaluation = Evaluation(job.head, plan.problem, manifest.summaries, self._row_counts)
        self._byte_count_offset = job.sent_byte_count - term.membership.sent_byte_count
        self._commit_seconds = 0.0
        self._evaluates_first = False

    async def run_job(self) -> None:
        retry_seconds = 0.0
        try:
            while self.job.is_active:
                timer = PhaseTimer(self._term.context.get_monotonic_time)
                try:
                    await self._run_round(timer)
                    retry_seconds = 0.0
                except NotCertifiedError:
                    raise
                except DualgapError as error:
                    logger.warning("attempt_aborted error=%r", str(error))
                    self.workers.record_error(self._term.context.node_id, error)
                    self._timing.record_aborted_round(timer.get_elapsed_seconds())
                    retry_seconds = min(MAX_RETRY_SECONDS, retry_seconds + MIN_RETRY_SECONDS)
                    await asyncio.sleep(retry_seconds)
        finally:
            self.workers.close()

    async def _run_round(self, timer: PhaseTimer) -> None:
        """Run one attempt, which also evaluates its base. Commit it, or end the job at the base."""
        base = self.workers.manifest
        is_sweep = self._plan_step(base).is_sweep
        with self._term.writer.hold_stamp() as stamp:
            if base.round >= self.job.options.max_rounds:
                return await self._finish_job(
                    None if is_sweep else await self._evaluate_head(stamp)
                )
            if self._evaluates_first:
                # A pass without steps takes half as long, and its update would be discarded.
                self._evaluates_first = False
                if self._is_certified(head_bounds := await self._evaluate_head(stamp)):
                    return await self._finish_job(head_bounds)
            selected = None
            if is_sweep:
                selected = set(base.unswept_block_ids or range(len(self._row_counts)))
            attempt = await self._run_phase("statistics" if is_sweep else "pass", stamp, selected)
            bounds = None if is_sweep else await self._evaluate_base(attempt, stamp)
            if self._is_certified(bounds):
                return await self._finish_job(bounds)
            timer.end_phase("workers")
            timer.split_phase("workers", "assign", attempt.wait_seconds)
            manifest = await self._aggregate_updates(attempt, selected, stamp, timer)
            await self._commit_round(attempt, manifest, bounds, stamp, timer)
        self._timing.record_round(sum(timer.phase_seconds.values()) - timer.phase_seconds["assign"])
        self.workers.record_commit(manifest)
        problem = resolve_start(self._problem, manifest.controller.starting_fit)
        step = get_scheduled_step(problem, True, base.controller.step_count)
        self._evaluates_first = (
            manifest.controller.is_opening
            and step is not None
            and self._evaluation.is_next_probably_certified(
                manifest.summaries, step.residual_factor
            )
        )
        self._evaluation = Evaluation(
            self.job.head, self._problem, manifest.summaries, self._row_counts
        )

    def _plan_step(self, manifest: Manifest, worker_count: int = 1) -> StepParameters:
        return plan_step(self._problem, manifest.controller, manifest.summaries, worker_count)

    async def _run_phase(self, phase: Phase, stamp: int, block_ids: set[int] | None) -> Attempt:
        plan = partial(self._plan_step, self.workers.manifest)
        return await self._attempts.run_phase(phase, self.job.head, stamp, plan, block_ids)

    def _is_certified(self, bounds: Bounds | None) -> bool:
        if bounds is None:
            return False
        return (
            transitions.compute_gap(bounds, self.job.evaluated_version) <= self._problem.target_gap
        )

    async def _evaluate_base(self, attempt: Attempt, stamp: int) -> Bounds | None:
        """Return the base's bounds. Missing blocks are evaluated only if it looks converged."""
        for ready in attempt.included.values():
            self._evaluation.add_report(ready)
        bounds = self._evaluation.compute_bounds()
        best_dual = transitions.get_best_dual(self.job.evaluated_version)
        if bounds is None and self._evaluation.is_probably_certified(best_dual):
            return await self._evaluate_head(stamp)
        return bounds

    async def _evaluate_head(self, stamp: int) -> Bounds:
        while (bounds := self._evaluation.compute_bounds()) is None:
            attempt = await self._run_phase(
                "evaluation", stamp, self._evaluation.get_missing_blocks()
            )
            for ready in attempt.included.values():
                self._evaluation.add_report(ready)
        return bounds

    async def _aggregate_updates(
        self,
        attempt: Attempt,
        selected: set[int] | None,
        stamp: int,
        timer: PhaseTimer,
    ) -> Manifest:
        """Have the shards apply the included updates durably, and return the next manifest."""
        base, attempt_id = self.workers.manifest, attempt.request.attempt_id
        parameters = attempt.request.parameters
        included = tuple(sorted(attempt.included))
        reports = [attempt.included[worker_id] for worker_id in included]
        unswept_ids = (selected or set()).difference(
            *(item.evaluated_block_ids for item in reports)
        )
        reductions = await self._shards.call_shards(
            attempt, lambda shard: SumUpdates(attempt_id, shard, included)
        )
        controller, step = decide_step(
            self._problem,
            base.controller,
            parameters,
            base.summaries,
            [ready.report for ready in reports if ready.report is not None],
            reductions,
            *self._evaluation.get_sums(),
            is_sweep_complete=parameters.is_sweep and not unswept_ids,
            block_count=len(self._row_counts),
        )
        timer.end_phase("sum")
        timeout = self._timing.get_transfer_timeout()
        stored = await self._shards.call_shards(
            attempt, lambda shard: ApplyStep(attempt_id, shard, step, stamp, timeout)
        )
        timer.end_phase("step")
        timer.split_phase("step", "fsync", max(shard.write_seconds for shard in stored))
        self._shards.record_sent_bytes([shard.sent_byte_count for shard in stored])
        staged_groups = [ready.staged_group for ready in reports if ready.staged_group is not None]
        return Manifest(
            plan=base.plan,
            round=base.round + 1,
            groups=replace_groups(base.groups, staged_groups),
            shards=tuple(shard.parts for shard in stored),
            controller=controller,
            summaries=tuple(shard.summary for shard in stored),
            base=self.job.head,
            included_workers=included,
            unswept_block_ids=tuple(sorted(unswept_ids)),
            base_shards=() if parameters.is_sweep else base.shards,
            step=step,
        )

    async def _commit_round(
        self,
        attempt: Attempt,
        manifest: Manifest,
        base_bounds: Bounds | None,
        stamp: int,
        timer: PhaseTimer,
    ) -> None:
        encoded_manifest = EncodedRecord.create(manifest)
        head = encoded_manifest.digest
        reports = list(attempt.included.values())
        record = RoundRecord(
            round=manifest.round,
            elapsed_seconds=self._term.get_elapsed_seconds(self.job),
            sent_byte_count=self._count_sent_bytes(),
            deadline_seconds=attempt.deadline_seconds,
            included_workers=len(reports),
            phase_seconds=measurements.compute_median_phases(reports) | timer.phase_seconds,
            traffic=measurements.sum_traffic(reports),
            slowest_workers=measurements.find_slowest_workers(attempt.included),
            unevaluated_block_count=len(self._evaluation.get_missing_blocks())
            if manifest.base_shards
            else 0,
            version=self._create_version(attempt, manifest, head),
        )
        job_id, base = self.job.options.job_id, self.job.head

        def add_round(root: Root) -> Root:
            root = transitions.record_evaluation(
                root, job_id, base, base_bounds, self._commit_seconds
            )
            return transitions.commit_round(root, job_id, base, head, record)

        root = await self._term.writer.commit_change(add_round, stamp, [encoded_manifest])
        self.job = transitions.get_job_at(root, job_id, head)
        timer.end_phase("commit")
        self._commit_seconds = timer.phase_seconds["commit"]
        logger.info(
            "round_committed job=%s round=%d workers=%d", job_id, record.round, len(reports)
        )

    def _create_version(self, attempt: Attempt, manifest: Manifest, head: Digest) -> Version | None:
        if self._plan_step(manifest).is_sweep:
            return None
        options = self.job.options
        return Version(
            model=options.model,
            version=transitions.get_model(self._term.writer.root, options.model).next_version,
            job=options.job_id,
            round=manifest.round,
            manifest=head,
            target_gap=self._problem.target_gap,
            round_deadline_seconds=attempt.deadline_seconds,
            included_workers=len(attempt.included),
            committed_at=self._term.context.get_wall_time(),
        )

    async def _finish_job(self, bounds: Bounds | None) -> None:
        """Commit the head's certificate and the end of the job together."""
        options, head = self.job.options, self.job.head
        job_id, seconds = options.job_id, self._term.get_elapsed_seconds(self.job)
        is_certified, byte_count = self._is_certified(bounds), self._count_sent_bytes()

        def end_job(root: Root) -> Root:
            root = transitions.record_evaluation(root, job_id, head, bounds, self._commit_seconds)
            root = transitions.record_sent_bytes(root, job_id, head, byte_count)
            if is_certified:
                reason = f"the gap is at most {self._problem.target_gap:g}"
                return transitions.finish_job(root, job_id, "certified", reason, seconds)
            reason = f"reached max_rounds={options.max_rounds}"
            return transitions.finish_job(root, job_id, "failed", reason, seconds)

        self.job = await self._term.reader.read_job(
            await self._term.writer.commit_change(end_job), job_id
        )
        logger.info(
            "job_finished job=%s state=%s reason=%r", job_id, self.job.state, self.job.reason
        )

    def _count_sent_bytes(self) -> int:
        return self._byte_count_offset + self._term.membership.sent_byte_count
