"""Runs a job's rounds from its last commit until it is certified or reaches max_rounds."""

import asyncio
import contextlib
import logging
import math
from collections.abc import Callable, Collection, Sequence

from msgspec.structs import replace

from dualgap.coordinator.jobs.attempt_runner import AttemptRunner
from dualgap.coordinator.jobs.cold_restart import can_restart_cold, restart_job_cold
from dualgap.coordinator.jobs.job_admission import JobAdmission, estimate_demand
from dualgap.coordinator.jobs.job_planning import recompute_job_sums, restart_job
from dualgap.coordinator.jobs.old_versions import SpaceShortage
from dualgap.coordinator.jobs.shard_pool import ShardPool
from dualgap.coordinator.jobs.starting_weights import partition_starting_weights
from dualgap.coordinator.jobs.worker_pool import WorkerPool
from dualgap.coordinator.state.root_writer import WriteLease
from dualgap.coordinator.state.term import Term
from dualgap.errors import DualgapError, NotCertifiedError, UnavailableError
from dualgap.protocol import transitions
from dualgap.protocol.records import Job, JobState, Root, RoundRecord, Version
from dualgap.runtime.concurrency import Result, run_blocking
from dualgap.runtime.phase_timer import PhaseTimer
from dualgap.scheduling.timing import Timing
from dualgap.solver.certificate.bounds import Bounds
from dualgap.solver.certificate.calibration import estimate_calibration_gain
from dualgap.solver.completion import (
    Certificate,
    calibrate_intercept,
    is_evaluation_promising,
    is_next_dual_promising,
)
from dualgap.solver.controller.safeguard import StalledJobError
from dualgap.solver.method.frequent_columns import decode_features, select_shard_features
from dualgap.solver.parameters import StepKind, StepParameters
from dualgap.solver.steps import (
    Decision,
    SolverState,
    complete_step,
    compute_absent_fraction,
    decide_step,
    plan_step,
)
from dualgap.storage.digests import Digest
from dualgap.storage.records import EncodedRecord
from dualgap.training import measurements
from dualgap.training.attempt import Attempt
from dualgap.training.block_table import BlockTable
from dualgap.training.evaluation import Evaluation
from dualgap.training.job_feedback import JobFeedback
from dualgap.training.manifest import DualGroup, Manifest, Plan, create_weight_index, replace_groups
from dualgap.training.messages import ApplyStep, Phase, ShardReference, SumUpdates
from dualgap.training.planning import find_class_mismatch

logger = logging.getLogger(__name__)

MIN_RETRY_SECONDS, MAX_RETRY_SECONDS = 0.05, 2.0
# An overdue round has every worker probe every server, which a large cluster must do less often.
MIN_OVERDUE_TICK_COUNT = 8
MAX_INLINE_DENSE_COUNT = 64
# After this many consecutive models that passes evaluated only partly, a round waits for all rows.
MAX_UNEVALUATED_MODEL_COUNT = 4


async def create_job_runner(term: Term, job: Job, admission: JobAdmission) -> "JobRunner":
    """Return once the job is admitted."""
    if (head := await term.find_manifest(job.head)) is None:
        return await create_job_runner(term, await restart_job(term, job), admission)
    manifest, plan = head
    if not manifest.has_verified_sums and (mismatch := find_class_mismatch(plan)):
        raise NotCertifiedError(mismatch)
    if not manifest.has_verified_sums:
        job = await recompute_job_sums(term, job, manifest, plan)
        return await create_job_runner(term, job, admission)
    table = await term.read_block_table(plan)
    slot = term.job_slots.slots[job.options.job_id]
    await admission.admit_job(slot, estimate_demand(plan, manifest, table))
    job, manifest, plan = await partition_starting_weights(term, job, manifest, plan)
    # Workers cache the blocks whose duals they wrote last, in this job or else in the previous one.
    groups = manifest.groups
    versions = [model.versions[-1] for model in term.writer.root.models.values() if model.versions]
    if versions and not (term.worker_history.placements or any(item.chain for item in groups)):
        newest = max(versions, key=lambda version: version.committed_at)
        with contextlib.suppress(DualgapError):  # This job needs no blob of that version.
            if previous := await term.find_manifest(newest.state_manifest):
                previous_table = await term.read_block_table(previous[1])
                groups = table.inherit_groups(previous[0].groups, previous_table)
    cached_groups = [group for group in groups if group.chain]
    return JobRunner(term, job, plan, manifest, table, cached_groups, admission)


class JobRunner:
    def __init__(
        self,
        term: Term,
        job: Job,
        plan: Plan,
        manifest: Manifest,
        table: BlockTable,
        cached_groups: Sequence[DualGroup],
        admission: JobAdmission,
    ) -> None:
        self.job = job
        self._term, self._admission = term, admission
        self._slot = slot = term.job_slots.slots[job.options.job_id]
        slot.plan = manifest.plan
        self._plan, self._problem, self._table = plan, plan.problem, table
        self._timing = Timing(
            job.recent_rounds[-1].deadline_seconds if job.recent_rounds else None,
            # The rounds of a warm start are as long as those of the job that it continues.
            plan.problem.is_warm * term.worker_history.round_seconds.get(job.options.model, 0.0),
        )
        self.workers = WorkerPool(
            term, slot, plan, manifest, table, cached_groups, self._timing, job.options.model
        )
        self._shards = ShardPool(term, slot, self._timing, plan, job.options.model)
        self._feedback = term.open_feedback(
            job.options.job_id, JobFeedback(manifest.plan, plan.problem, table.current_count)
        )
        self._attempts = AttemptRunner(
            term, self.workers, self._shards, self._timing, self._feedback
        )
        self._byte_count_offset = job.sent_byte_count - term.job_slots.count_sent_bytes(slot)
        self._commit_seconds = 0.0
        # The gap of the model before the head with the head's duals, if its pass has bounded them.
        self._base_gap = math.inf
        # When the round becomes overdue. No measurement shortens the timeouts of the first one.
        self.overdue_time = term.membership.time + self._get_overdue_seconds(0.0)
        term.get_elapsed_seconds(job)  # Starts this term's clock for the job.
        self._retired_ids = range(table.current_count, len(table))
        self._start_from(manifest)

    async def run_job(self) -> None:
        """Return when the job has ended, or has a new plan that needs another runner."""
        retry_seconds, shortage = 0.0, SpaceShortage(self._term)
        try:
            await self.workers.admit_other_workers()
            while self.job.is_active:
                await self._wait_for_turn()
                timer = PhaseTimer(self._term.context.get_monotonic_time)
                self.workers.start_round()
                try:
                    with contextlib.closing(WriteLease(self._term.writer)) as lease:
                        await self._run_round(lease, timer)
                    retry_seconds = 0.0
                    seconds = self._get_overdue_seconds(self._timing.get_round_seconds())
                    self.overdue_time = self._term.membership.time + seconds
                except StalledJobError:
                    round_number = self.workers.manifest.round
                    return await restart_job_cold(self._term, self.job, self._plan, round_number)
                except NotCertifiedError:
                    raise
                except DualgapError as error:
                    logger.warning("attempt_aborted error=%r", str(error))
                    self.workers.record_error(self._term.context.node_id, error)
                    self._timing.record_aborted_round(timer.get_elapsed_seconds())
                    retry_seconds = min(MAX_RETRY_SECONDS, retry_seconds + MIN_RETRY_SECONDS)
                if self.workers.has_refused_write and self.job.is_active:
                    await shortage.record_refusal(self.workers.get_active_seconds())
                elif not retry_seconds:
                    shortage.reset_duration()
                if retry_seconds:
                    await asyncio.sleep(retry_seconds)
        finally:
            self.workers.close()
            history = self._term.worker_history
            history.round_seconds[self.job.options.model] = self._timing.get_round_seconds()

    def lacks_memory(self) -> bool:
        return self.workers.lacks_memory() or self._shards.lacks_memory()

    def _get_overdue_seconds(self, round_seconds: float) -> float:
        return max(MIN_OVERDUE_TICK_COUNT * self._term.get_tick_seconds(), 2 * round_seconds)

    async def _wait_for_turn(self) -> None:
        seconds, self.overdue_time = self.overdue_time - self._term.membership.time, math.inf
        await self._admission.wait_for_turn(self._slot)
        self.overdue_time = self._term.membership.time + seconds

    def _start_from(self, manifest: Manifest) -> None:
        table = self._table
        self._evaluation = Evaluation(
            self.job.head, self._problem, manifest.solver, table.current_count
        )
        if manifest.solver.is_model and self._retired_ids:
            self.workers.scheduler.drop_blocks(self._retired_ids)
            self._retired_ids = range(0)

    async def _run_algebra(self, function: Callable[..., Result], *arguments: object) -> Result:
        """The factorizations of a large dense block or of a Hessian can outlast the lease."""
        state, count = self.workers.manifest.solver, self._problem.dense_count
        if self._feedback.newton.is_active(state.controller.safeguard):
            count += len(decode_features(state.frequent_features))
        if count > MAX_INLINE_DENSE_COUNT:
            return await run_blocking(function, *arguments)
        return function(*arguments)

    async def _run_round(self, lease: WriteLease, timer: PhaseTimer) -> None:
        """Run one attempt, which also evaluates its base. Commit it, or end the job at the base."""
        base, evaluation = self.workers.manifest, self._evaluation
        parameters = await self._run_algebra(
            plan_step, self._problem, base.solver, self._feedback.newton
        )
        is_last = base.round >= self.job.options.max_rounds
        attempt = None
        # A pass without steps takes half as long, and its update would be discarded.
        if base.solver.is_model and (is_last or self._expects_certificate(base)):
            await self._evaluate_head(lease, parameters)
        if not (is_last or self._is_head_accurate()):
            phase: Phase = "statistics" if parameters.is_statistics else "pass"
            attempt = await self._run_phase(phase, lease, parameters, base.pending_block_ids)
            if base.solver.is_model and evaluation.is_probably_certified():
                await self._evaluate_head(lease, parameters)
            elif base.solver.is_model and (
                self.job.unevaluated_model_count >= MAX_UNEVALUATED_MODEL_COUNT
            ):
                with contextlib.suppress(UnavailableError):  # The pass is still committed.
                    await self._evaluate_head(lease, parameters)
        timer.end_phase("workers")
        timer.split_phase("workers", "assign", attempt.wait_seconds if attempt else 0.0)
        bounds = evaluation.compute_bounds()
        if reason := evaluation.find_failure_reason():
            await self._fail_job(bounds, reason)
        elif certificate := self._find_certificate():
            await self._certify_head(certificate, lease)
        elif self._is_head_accurate():
            if is_last and base.step is not None and base.step.kind == StepKind.CALIBRATE:
                return await self._fail_job(None)
            decision = calibrate_intercept(self._problem, base.solver, evaluation.row_sums.tolist())
            # Readers must not take the base for a certified model, so it gets no gap.
            manifest = self._create_manifest(decision)
            await self._commit_round(None, manifest, None, lease, timer)
        elif attempt is None:
            await self._fail_job(bounds)
        else:
            await self._commit_attempt(attempt, parameters, lease, timer)

    async def _commit_attempt(
        self, attempt: Attempt, parameters: StepParameters, lease: WriteLease, timer: PhaseTimer
    ) -> None:
        """The commit also ends the job if the attempt's duals certify its base."""
        evaluation = self._evaluation
        try:
            manifest = await self._aggregate_updates(attempt, timer)
        except StalledJobError as error:
            if can_restart_cold(self.job, self._problem, self.workers.manifest.round):
                raise
            await self._evaluate_head(lease, parameters)
            return await self._end_stalled_job(str(error), lease)
        if parameters.probes and is_next_dual_promising(self._problem, manifest.solver):
            with contextlib.suppress(UnavailableError):  # The pass is still committed.
                await self._evaluate_head(lease, parameters)
            timer.end_phase("workers")
        bounds = evaluation.compute_bounds()
        if certificate := self._find_certificate():
            return await self._certify_head(certificate, lease)
        gap = math.inf
        if parameters.probes and bounds:
            next_dual = evaluation.bound_next_dual(manifest.solver, attempt.included.values())
            gain = estimate_calibration_gain(self._problem, evaluation.row_sums.tolist())
            certificate, gap = self._find_certificate(next_dual), bounds.primal - gain - next_dual
        bounds = None if self._is_head_accurate() else bounds
        await self._commit_round(attempt, manifest, bounds, lease, timer, certificate)
        self._base_gap = gap
        self._timing.record_round(sum(timer.phase_seconds.values()) - timer.phase_seconds["assign"])

    async def _end_stalled_job(self, reason: str, lease: WriteLease) -> None:
        if certificate := self._find_certificate():
            return await self._certify_head(certificate, lease)
        bounds = None if self._is_head_accurate() else self._evaluation.compute_bounds()
        await self._fail_job(bounds, reason)

    def _expects_certificate(self, base: Manifest) -> bool:
        if base.step is None:
            return False
        if base.step.kind == StepKind.CALIBRATE:
            return True
        return is_evaluation_promising(self._problem, base.solver, base.step, self._base_gap)

    async def _run_phase(
        self,
        phase: Phase,
        lease: WriteLease,
        parameters: StepParameters,
        block_ids: Collection[int] | None,
    ) -> Attempt:
        attempt = await self._attempts.run_phase(phase, self.job.head, lease, parameters, block_ids)
        if phase != "statistics":
            for result in attempt.included.values():
                self._evaluation.add_report(result, phase == "pass")
        return attempt

    def _find_certificate(self, next_dual: float = 0.0) -> Certificate | None:
        best_dual = transitions.get_best_dual(self.job.get_dual_bound_version())
        step = self.workers.manifest.step
        certificate = self._evaluation.find_certificate(step, best_dual, next_dual)
        if certificate is None or certificate.step == step:
            return certificate
        # A version that has a number stays in its round's record, so its calibration takes a round.
        version = self.job.recent_rounds[-1].version
        return None if version and version.version else certificate

    def _is_head_accurate(self) -> bool:
        """Tell whether the head needs at most a calibration."""
        if (bounds := self._evaluation.compute_bounds()) is None:
            return False
        gap = transitions.compute_gap(bounds, self.job.get_dual_bound_version())
        return gap <= self._problem.target_gap or self._find_certificate() is not None

    async def _evaluate_head(self, lease: WriteLease, parameters: StepParameters) -> None:
        while block_ids := self._evaluation.get_missing_blocks():
            await self._run_phase("evaluation", lease, parameters, block_ids)

    async def _aggregate_updates(self, attempt: Attempt, timer: PhaseTimer) -> Manifest:
        """Have the shards apply the included updates durably, and return the next manifest."""
        base = self.workers.manifest
        attempt_id, parameters = attempt.request.attempt_id, attempt.request.parameters
        included = tuple(sorted(attempt.included))
        results = [attempt.included[task_id] for task_id in included]
        reports = [result.report for result in results]
        absent_fraction = compute_absent_fraction(self._problem, parameters, reports)
        slopes = self._feedback.add_reports(attempt)
        timeout = self._timing.get_transfer_timeout()

        def select_features(state: SolverState, shard: ShardReference) -> bytes:
            layout = self._problem.layout
            return select_shard_features(layout, shard.shard_index, state.frequent_features)

        shard_sums = await self._shards.call_shards(
            attempt,
            lambda shard: SumUpdates(
                attempt_id,
                shard,
                included,
                attempt.request.write_sequence,
                timeout,
                parameters.proximal,
                absent_fraction,
                slopes,
                select_features(base.solver, shard),
            ),
        )
        decision = await self._run_algebra(
            decide_step,
            self._problem,
            base.solver,
            parameters,
            reports,
            shard_sums,
            True,
            slopes,
            self._feedback.newton,
        )
        timer.end_phase("sum")
        stored = await self._shards.call_shards(
            attempt,
            lambda shard: ApplyStep(
                attempt_id,
                shard,
                decision.step,
                attempt.request.write_sequence,
                timeout,
                select_features(decision.state, shard),
            ),
        )
        timer.end_phase("step")
        timer.split_phase("step", "fsync", max(shard.write_seconds for shard in stored))
        self._shards.record_step(attempt_id, stored)
        groups = replace_groups(
            base.groups, [result.staged_group for result in results if result.staged_group]
        )
        if parameters.is_statistics:
            groups = self._table.remove_retired_blocks(groups)
        state = complete_step(self._problem, decision, [shard.summary for shard in stored])
        manifest = replace(
            self._create_manifest(Decision(state, decision.step)),
            groups=groups,
            shards=tuple(shard.parts for shard in stored),
            included_workers=included,
            pending_block_ids=None,
        )
        self._feedback.record_step(manifest, [shard.slope_terms for shard in stored])
        return manifest

    def _create_manifest(self, decision: Decision) -> Manifest:
        """Return the successor of the head, with the same duals and shards."""
        base = self.workers.manifest
        return replace(
            base,
            round=base.round + 1,
            solver=decision.state,
            base=self.job.head,
            included_workers=(),
            base_shards=base.shards if base.solver.is_model else (),
            starting_weights=None if base.solver.is_model else base.starting_weights,
            base_solver=base.solver,
            step=decision.step,
        )

    async def _commit_round(
        self,
        attempt: Attempt | None,
        manifest: Manifest,
        base_bounds: Bounds | None,
        lease: WriteLease,
        timer: PhaseTimer,
        certificate: Certificate | None = None,
    ) -> None:
        """With the base's certificate, the round's version has the base's weights."""
        options, context, base = self.job.options, self._term.context, self.job.head
        records, results = [EncodedRecord.create(manifest)], attempt.reports if attempt else {}
        worker_count = attempt.count_included_workers() if attempt else 0
        deadline_seconds = (
            attempt.deadline_seconds if attempt else self._timing.get_deadline_seconds()
        )
        head, version, reports = records[0].digest, None, list(results.values())
        if manifest.solver.is_model:
            model = self._calibrate_head(certificate) if certificate else manifest
            model_records = self._encode_model(model)
            records = list({item.digest: item for item in (*records, *model_records)}.values())
            number = transitions.get_model(self._term.writer.root, options.model).next_version
            is_constant = not (self._problem.is_warm or self.workers.manifest.solver.is_model)
            version = Version(
                model=options.model,
                version=number if is_constant else 0,
                job=options.job_id,
                round=manifest.round,
                manifest=model_records[0].digest,
                target_gap=self._problem.target_gap,
                round_deadline_seconds=deadline_seconds,
                included_workers=worker_count,
                committed_at=context.get_wall_time(),
                weights=model_records[1].digest,
                next_manifest=head if certificate else None,
                snapshots=self.job.snapshots,
            )
        record = RoundRecord(
            round=manifest.round,
            elapsed_seconds=self._term.get_elapsed_seconds(self.job),
            sent_byte_count=self._count_sent_bytes(),
            deadline_seconds=deadline_seconds,
            included_workers=worker_count,
            phase_seconds=measurements.compute_median_phases(reports) | timer.phase_seconds,
            traffic=measurements.sum_traffic(reports),
            slowest_workers=measurements.find_slowest_workers(results),
            unevaluated_block_count=len(self._evaluation.get_missing_blocks())
            * self.workers.manifest.solver.is_model,
            version=version,
        )

        def add_round(root: Root) -> Root:
            root = self._record_evaluation(root, base_bounds, publishes_head=not certificate)
            root = transitions.commit_round(root, options.job_id, base, head, record)
            if certificate is None or version is None:
                return root
            return self._finish_certified_job(root, head, version, certificate.bounds)

        write_sequence = lease.hold_write_sequence()
        root = await self._term.writer.commit_change(add_round, write_sequence, records, True)
        self.workers.record_commit(manifest)
        if certificate:
            return await self._read_finished_job(root)
        self.job = transitions.get_job_at(root, options.job_id, head)
        timer.end_phase("commit")
        self._commit_seconds = timer.phase_seconds["commit"]
        logger.info(
            "round_committed job=%s round=%d workers=%d", options.job_id, record.round, worker_count
        )
        self._start_from(manifest)

    def _record_evaluation(
        self, root: Root, bounds: Bounds | None, publishes_head: bool = True
    ) -> Root:
        job_id, head = self.job.options.job_id, self.job.head
        is_publishable = publishes_head and self._evaluation.is_publishable()
        if is_publishable and transitions.is_head_unpublished(self.job):
            root = transitions.publish_head(root, job_id, head)
        return transitions.record_evaluation(root, job_id, head, bounds, self._commit_seconds)

    def _calibrate_head(self, certificate: Certificate) -> Manifest:
        return replace(self.workers.manifest, solver=certificate.state, step=certificate.step)

    def _encode_model(self, manifest: Manifest) -> list[EncodedRecord]:
        return list(
            map(EncodedRecord.create, (manifest, create_weight_index(self._plan, manifest)))
        )

    async def _certify_head(self, certificate: Certificate, lease: WriteLease) -> None:
        """End the job at the head, whose calibration replaces its version."""
        head, records = self.job.head, []
        version = self.job.recent_rounds[-1].version
        assert version is not None
        if certificate.step != self.workers.manifest.step:
            records = self._encode_model(self._calibrate_head(certificate))
            manifest, weights = (record.digest for record in records)
            version = replace(version, version=0, manifest=manifest, weights=weights)

        def end_job(root: Root) -> Root:
            root = self._record_evaluation(root, None, publishes_head=False)
            return self._finish_certified_job(root, head, version, certificate.bounds)

        write_sequence = lease.hold_write_sequence()
        root = await self._term.writer.commit_change(end_job, write_sequence, records, True)
        await self._read_finished_job(root)

    def _finish_certified_job(
        self, root: Root, head: Digest, version: Version, bounds: Bounds
    ) -> Root:
        root = transitions.certify_version(root, self.job.options.job_id, head, version, bounds)
        reason = f"the gap is at most {self._problem.target_gap:g}"
        return self._finish_job(root, head, "certified", reason)

    async def _fail_job(self, bounds: Bounds | None, reason: str = "") -> None:
        """Commit the head's bounds and the end of the job together."""
        reason = reason or f"reached max_rounds={self.job.options.max_rounds}"

        def end_job(root: Root) -> Root:
            root = self._record_evaluation(root, bounds)
            return self._finish_job(root, self.job.head, "failed", reason)

        await self._read_finished_job(
            await self._term.writer.commit_change(end_job, is_batchable=True)
        )

    def _finish_job(self, root: Root, head: Digest, state: JobState, reason: str) -> Root:
        job_id, seconds = self.job.options.job_id, self._term.get_elapsed_seconds(self.job)
        root = transitions.record_sent_bytes(root, job_id, head, self._count_sent_bytes())
        return transitions.finish_job(root, job_id, state, reason, seconds)

    async def _read_finished_job(self, root: Root) -> None:
        job_id = self.job.options.job_id
        self.job = await self._term.reader.read_job(root, job_id)

    def _count_sent_bytes(self) -> int:
        return self._byte_count_offset + self._term.job_slots.count_sent_bytes(self._slot)
