"""A leader's memory of one job's error feedback and Newton step, which outlives a suspension."""

from collections.abc import Mapping, Sequence
from dataclasses import replace

from dualgap.membership.heartbeats import NodeIdentity
from dualgap.solver.feedback import Feedback, FeedbackStep, create_feedback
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
        key = base.round, base.shards
        self._states = {key: (state := self._states.get(key, self._initial))}
        self._workers = {worker.node_id: worker for worker in owned_blocks}
        if not parameters.is_statistics:
            state = state.assign_blocks(owned_blocks)
        self._step = FeedbackStep(self._problem, base.solver, parameters, state)

    def create_parameters(self, worker: NodeIdentity) -> StepParameters:
        return self._step.create_parameters(worker)

    def add_reports(self, attempt: Attempt) -> PendingSlopes | None:
        reports = {self._workers[key]: item.report for key, item in attempt.reports.items()}
        self._next, pending = self._step.add_reports(reports)
        return pending

    def record_step(self, manifest: Manifest, slope_terms: Sequence[SlopeTerms | None]) -> None:
        self._states[manifest.round, manifest.shards] = replace(self._next, slope_terms=slope_terms)
