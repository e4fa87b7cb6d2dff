"""Collects the objective sums of one version, so that no row counts twice."""

import math
from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from dualgap.errors import NotCertifiedError
from dualgap.solver.certificate.bounds import Bounds, compute_bounds
from dualgap.solver.certificate.row_sums import SUM_COUNT, WEIGHT_SUM
from dualgap.solver.completion import Certificate, bound_next_dual, find_certificate
from dualgap.solver.parameters import ShardStep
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
        self._scan_results: list[WorkerResult] = []

    def add_report(self, result: WorkerResult, is_pass: bool = False) -> None:
        """A report's sums cover all its blocks, so one that repeats a block is only a sample."""
        if result.base != self.manifest:
            return
        self._sampled_sums += result.report.row_sums
        if _mark_new_blocks(self._is_evaluated, result):
            self.row_sums += result.report.row_sums
        if not is_pass:
            self._scan_results.append(result)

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

    def find_certificate(
        self, step: ShardStep | None, best_dual: float, next_dual: float = 0.0
    ) -> Certificate | None:
        """step is that of the version. The other arguments are those of find_certificate."""
        if step is None or self.compute_bounds() is None:
            return None
        row_sums = self.row_sums.tolist()
        return find_certificate(self._problem, self._state, step, row_sums, best_dual, next_dual)

    def bound_next_dual(self, state: SolverState, results: Iterable[WorkerResult]) -> float:
        """Return a dual bound of state, or 0 if a block lacks the probe sums of its duals.

        results are all those that the pass from this version to state includes. Other blocks keep
        their duals, which an evaluation has summed, and an interrupted pass adds its changes.
        """
        is_summed, sums = np.zeros_like(self._is_evaluated), []
        for result in results:
            if not (result.completed_fraction < 1 or _mark_new_blocks(is_summed, result)):
                return 0.0
            sums.append(result.report.probe_sums)
        for result in self._scan_results:
            if _mark_new_blocks(is_summed, result):
                sums.append(result.report.probe_sums)
        if not (is_summed.all() and all(sums)):
            return 0.0
        return bound_next_dual(self._problem, state, np.sum(sums, axis=0).tolist())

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


def _mark_new_blocks(is_marked: NDArray[np.bool_], result: WorkerResult) -> bool:
    """Mark the completed blocks of result, unless it has none or repeats one."""
    block_ids = np.array(result.evaluated_block_ids, np.int64)
    if not len(block_ids) or is_marked[block_ids].any():
        return False
    is_marked[block_ids] = True
    return True
