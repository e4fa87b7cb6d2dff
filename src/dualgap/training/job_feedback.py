"""A leader's memory of one job's error feedback and Newton step, which outlives a suspension."""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import replace

from msgspec import structs

from dualgap.membership.heartbeats import NodeIdentity
from dualgap.solver.feedback import Feedback, FeedbackStep, create_feedback, merge_reports
from dualgap.solver.newton.shift import NewtonSolver
from dualgap.solver.parameters import PendingSlopes, SlopeTerms, StepParameters
from dualgap.solver.problem import Problem
from dualgap.storage.digests import Digest
from dualgap.training.attempt import Attempt
from dualgap.training.manifest import Manifest


class JobFeedback:
    """An attempt calls the last four methods in their order. Its commit can be interrupted, so the
    states before and after it are both kept, by their manifests' round and shards."""

    def __init__(self, plan: Digest, problem: Problem, block_count: int) -> None:
        self.plan, self._problem = plan, problem
        self._initial = self._next = create_feedback(range(block_count))
        self._states: dict[object, Feedback] = {}
        self._workers: dict[str, NodeIdentity] = {}
        # By round, the owners whose blocks backup tasks have changed in it.
        self._replaced_ids: dict[int, Collection[str]] = {}
        self.newton = NewtonSolver(problem)

    def resume_job(self) -> None:
        """Workers may have discarded their last updates during the suspension."""
        self._states = {key: replace(state, is_local=False) for key, state in self._states.items()}

    def start_attempt(
        self,
        base: Manifest,
        parameters: StepParameters,
        owned_blocks: Mapping[NodeIdentity, tuple[int, ...]],
    ) -> None:
        key, self._round = (base.round, base.shards), base.round
        self._states = {key: (state := self._states.get(key, self._initial))}
        self._workers = {worker.node_id: worker for worker in owned_blocks}
        if not parameters.is_statistics:
            state = state.assign_blocks(owned_blocks)
        self._step = FeedbackStep(self._problem, base.solver, parameters, state)

    def create_parameters(self, owner_id: str, is_backup: bool) -> StepParameters:
        parameters = self._step.create_parameters(self._workers[owner_id], is_backup)
        is_replaced = is_backup or owner_id in self._replaced_ids.get(self._round, ())
        return structs.replace(parameters, change_scale=0.0) if is_replaced else parameters

    def add_reports(self, attempt: Attempt) -> PendingSlopes | None:
        if attempt.request.parameters.is_statistics:
            self._next, pending = self._step.add_reports({})
            return pending
        reports = {key: item.report for key, item in attempt.reports.items()}
        for key, results in (replacements := attempt.list_replacements()).items():
            reports[key] = merge_reports([item.report for item in results])
        self._next, pending = self._step.add_reports(
            {self._workers[key]: report for key, report in reports.items()}
        )
        last_ids = self._replaced_ids.get(self._round, ())
        self._replaced_ids = {self._round: last_ids, self._round + 1: list(replacements)}
        if replacements:
            self._next = replace(self._next, is_local=False)
        return pending

    def record_step(self, manifest: Manifest, slope_terms: Sequence[SlopeTerms | None]) -> None:
        self._states[manifest.round, manifest.shards] = replace(self._next, slope_terms=slope_terms)
