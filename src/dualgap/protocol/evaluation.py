"""Collects the objective sums of one version, block by block, so that no row counts twice."""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from dualgap.errors import NotCertifiedError
from dualgap.protocol.messages import Ready
from dualgap.solver.certificate import Bounds, compute_bounds, estimate_bounds
from dualgap.solver.evaluation import SUM_COUNT, count_sums
from dualgap.solver.failure_checks import require_reachable_gap
from dualgap.solver.parameters import ShardSummary
from dualgap.solver.problem import Problem
from dualgap.storage.digests import Digest


class Evaluation:
    def __init__(
        self,
        manifest: Digest,
        problem: Problem,
        summaries: Sequence[ShardSummary],
        row_counts: NDArray[np.int64],
    ) -> None:
        self.manifest = manifest
        self._problem = problem
        self._summaries = summaries
        self._row_counts = row_counts
        self._block_sums = np.zeros((len(row_counts), SUM_COUNT))
        self._move_sums = np.zeros(count_sums(problem) - SUM_COUNT)
        self._is_evaluated = np.zeros(len(row_counts), bool)

    def add_report(self, ready: Ready) -> None:
        if ready.base != self.manifest or not ready.evaluated_block_ids:
            return
        block_ids = np.array(ready.evaluated_block_ids, np.int64)
        sums, block_sum_count = np.frombuffer(ready.block_sums), len(block_ids) * SUM_COUNT
        if self._problem.large_columns:
            if self._is_evaluated[block_ids].any():
                return  # One total covers all of the report's blocks, so the others stay missing.
            self._move_sums += sums[block_sum_count:]
        self._block_sums[block_ids] = sums[:block_sum_count].reshape(-1, SUM_COUNT)
        self._is_evaluated[block_ids] = True

    def get_missing_blocks(self) -> set[int]:
        return set(np.flatnonzero(~self._is_evaluated).tolist())

    def get_sums(self) -> tuple[NDArray[np.float64], int]:
        """Return the sums over the evaluated blocks, and the number of their rows."""
        sums = np.append(self._block_sums.sum(axis=0), self._move_sums)
        return sums, int(self._row_counts[self._is_evaluated].sum())

    def compute_bounds(self) -> Bounds | None:
        """Return true bounds, or None unless every block has been evaluated."""
        if not self._is_evaluated.all():
            return None
        bounds = compute_bounds(self._problem, self._summaries, self.get_sums()[0])
        if not math.isfinite(bounds.primal):
            raise NotCertifiedError(
                f"the objective is not finite (primal={bounds.primal}); "
                "rescale the features or the labels"
            )
        require_reachable_gap(self._problem, bounds.primal, bounds.dual)
        return bounds

    def is_probably_certified(self, best_dual: float) -> bool:
        """Tell whether evaluating the missing blocks is likely to end the job."""
        sums, row_count = self.get_sums()
        if row_count == 0:
            return False
        estimate = estimate_bounds(self._problem, self._summaries, sums, row_count)
        if estimate.primal - estimate.dual <= self._problem.target_gap:
            return True
        return abs(estimate.primal - best_dual) <= self._problem.target_gap

    def is_next_probably_certified(
        self, next_summaries: Sequence[ShardSummary], residual_factor: float
    ) -> bool:
        """Tell whether the next version meets the target if its row residual changes as given."""
        sums, row_count = self.get_sums()
        estimate = estimate_bounds(self._problem, next_summaries, residual_factor * sums, row_count)
        return estimate.primal - estimate.dual <= self._problem.target_gap
