"""Collects the objective sums of one version, so that no row counts twice."""

import math

import numpy as np

from dualgap.errors import NotCertifiedError
from dualgap.protocol.messages import WorkerResult
from dualgap.solver.certificate.bounds import Bounds, compute_bounds
from dualgap.solver.certificate.row_sums import SUM_COUNT, WEIGHT_SUM
from dualgap.solver.problem import Problem
from dualgap.solver.steps import SolverState, estimate_gap, estimate_objective, summarize_model
from dualgap.storage.digests import Digest

# A job with an unreachable target runs until its gap is this share of the objective, or this
# multiple of the summation error, so that its last model is accurate.
_FINAL_GAP_SHARE, _FINAL_ERROR_RATIO = 1e-8, 10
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
        min_gap, target_gap = self._problem.summation_error * bounds.dual, self._problem.target_gap
        final_gap = max(_FINAL_GAP_SHARE * bounds.dual, _FINAL_ERROR_RATIO * min_gap)
        if target_gap >= min_gap or bounds.primal - bounds.dual >= final_gap:
            return None
        return (
            f"the float64 rounding error of the objective exceeds {min_gap:.1e}, "
            f"so gap={target_gap:g} is unreachable"
        )

    def has_diverged(self) -> bool:
        """Tell whether the rows so far show that the version is far worse than a constant model."""
        problem = self._problem
        sums = self.row_sums if self._is_evaluated.all() else self._sampled_sums
        # The constant_loss of a classification omits the base margins, which add at most this.
        max_objective = _MAX_OBJECTIVE_RATIO * problem.constant_loss + 2 * problem.max_base_margin
        has_rows = bool(sums[WEIGHT_SUM])
        return has_rows and estimate_objective(problem, self._state, sums) > max_objective

    def is_publishable(self) -> bool:
        return bool(self._sampled_sums[WEIGHT_SUM]) and not self.has_diverged()

    def is_probably_certified(self) -> bool:
        """Tell whether evaluating the missing blocks is likely to end the job."""
        sums = self._sampled_sums.tolist()
        return (
            sums[WEIGHT_SUM] > 0
            and estimate_gap(self._problem, self._state, sums) <= self._problem.target_gap
        )
