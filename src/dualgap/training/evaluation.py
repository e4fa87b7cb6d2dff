"""Collects the objective sums of one version, so that no row counts twice."""

import math

import numpy as np

from dualgap.errors import NotCertifiedError
from dualgap.solver.certificate.bounds import Bounds, compute_bounds
from dualgap.solver.certificate.row_sums import SUM_COUNT, WEIGHT_SUM
from dualgap.solver.problem import Problem
from dualgap.solver.steps import SolverState, estimate_gap, summarize_model
from dualgap.storage.digests import Digest
from dualgap.training.messages import WorkerResult

# A job with an unreachable target runs until its gap is this fraction of the objective, or this
# multiple of the summation error, so that its last model is accurate.
_FINAL_GAP_FRACTION, _FINAL_ERROR_RATIO = 1e-8, 10
# A version has diverged if its objective exceeds this multiple of the constant model's.
_MAX_OBJECTIVE_RATIO = 2.0


class Evaluation:
    """row_sums covers the evaluated blocks."""

    def __init__(
        self, manifest: Digest, problem: Problem, state: SolverState, block_count: int
    ) -> None:
        self.manifest = manifest
        self.row_sums = np.zeros(SUM_COUNT)
        self._problem = problem
        self._state = state
        self._sampled_sums = np.zeros(SUM_COUNT)
        self._is_evaluated = np.zeros(block_count, bool)

    def add_report(self, result: WorkerResult) -> None:
        """A report's sums cover all its blocks, so one that repeats a block is only a sample."""
        if result.base != self.manifest:
            return
        self._sampled_sums += result.report.row_sums
        block_ids = np.array(result.evaluated_block_ids, np.int64)
        if len(block_ids) and not self._is_evaluated[block_ids].any():
            self.row_sums += result.report.row_sums
            self._is_evaluated[block_ids] = True

    def get_missing_blocks(self) -> set[int]:
        return set(np.flatnonzero(~self._is_evaluated).tolist())

    def compute_bounds(self) -> Bounds | None:
        """Return true bounds, or None unless every block has been evaluated."""
        if not self._is_evaluated.all():
            return None
        problem = self._problem
        bounds = compute_bounds(
            problem, summarize_model(problem, self._state)[0], self.row_sums.tolist()
        )
        if not math.isfinite(bounds.primal):
            raise NotCertifiedError(
                f"the objective is not finite (primal={bounds.primal}); "
                "rescale the features or the labels"
            )
        return bounds

    def find_failure_reason(self) -> str | None:
        """Return a reason once the version is accurate, if the target gap is unreachable."""
        if (bounds := self.compute_bounds()) is None:
            return None
        problem, target_gap = self._problem, self._problem.target_gap
        column_count = summarize_model(problem, self._state)[0].column_count
        min_gap = problem.bound_summation_error(column_count) * bounds.dual
        final_gap = max(_FINAL_GAP_FRACTION * bounds.dual, _FINAL_ERROR_RATIO * min_gap)
        if target_gap >= min_gap or bounds.primal - bounds.dual >= final_gap:
            return None
        return (
            f"the float64 rounding error of the objective exceeds {min_gap:.1e}, "
            f"so gap={target_gap:g} is unreachable"
        )

    def is_publishable(self) -> bool:
        """This requires all rows, because a single row can dominate the objective."""
        problem, bounds = self._problem, self.compute_bounds()
        if bounds is None:
            return False
        if (constant_loss := problem.constant_loss_with_offsets) is None:
            constant_loss = problem.constant_loss + problem.max_base_margin
        # Both are lower bounds of the constant model's objective. That of offset bins can be loose.
        max_objective = _MAX_OBJECTIVE_RATIO * max(constant_loss, bounds.dual) + problem.target_gap
        return bounds.primal <= max_objective

    def is_probably_certified(self) -> bool:
        """Tell whether evaluating the missing blocks is likely to end the job."""
        sums = self._sampled_sums.tolist()
        return (
            sums[WEIGHT_SUM] > 0
            and estimate_gap(self._problem, self._state, sums) <= self._problem.target_gap
        )
