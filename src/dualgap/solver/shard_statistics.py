"""The part of a shard's state that the sweep fixes for the whole job."""

from collections.abc import Sequence
from functools import cached_property

import numpy as np

from dualgap.solver.arrays import Buffer, Floats
from dualgap.solver.codecs import (
    compress_bytes,
    decode_floats,
    decode_integers,
    decompress_bytes,
    encode_floats,
    encode_integers,
    view_bytes,
)
from dualgap.solver.model_function import (
    MAGNITUDE_RANGE,
    encode_columns,
    mark_columns,
    sum_hessian_ratios,
)
from dualgap.solver.parameters import ColumnTotals, Metric, ShardReduction
from dualgap.solver.problem import Problem
from dualgap.solver.retained_positions import RetainedPositions
from dualgap.solver.scaling import get_tuning
from dualgap.solver.sweep import ColumnStatistics

# A nearly constant column has a variance between these shares of its mean square.
_CONSTANT_SHARE, _NEARLY_CONSTANT_SHARE = 1e-6, 0.1


class ShardStatistics:
    """Column statistics with the values derived from them. All models of a job share one."""

    def __init__(
        self, problem: Problem, retained: RetainedPositions, columns: ColumnStatistics
    ) -> None:
        self.retained = retained
        self.columns = columns
        self.codes = encode_columns(
            columns.square_sums, columns.weight_sums / _compute_variance_shares(problem, columns)
        )
        if problem.min_offset_share:
            mark_columns(self.codes, retained.find_elements(problem.locate_offsets(0)))
        tuning = get_tuning(problem)
        unit_metric = Metric(
            curvature=problem.curvature,
            rho_scale=1.0,
            rho_exponent=tuning.rho_exponent,
            magnitude_exponent=tuning.magnitude_exponent,
            magnitude_range=MAGNITUDE_RANGE,
        )
        self._totals = ColumnTotals(
            int(np.count_nonzero(columns.square_sums)),
            float(columns.square_sums.sum()),
            sum_hessian_ratios(unit_metric, self.codes),
        )

    @cached_property
    def encoded_parts(self) -> list[bytes]:
        # Most statistics are small counts, which compress well.
        parts = [compress_bytes(view_bytes(encode_floats(np.concatenate(self.columns))))]
        if self.retained.positions is not None:
            parts.append(encode_integers(np.diff(self.retained.positions, prepend=0)))
        return parts

    def create_reduction(self, shard_index: int, first_shared: float) -> ShardReduction:
        """first_shared is the new v at position 0."""
        columns = self.columns
        sums = first_shared, float(columns.positive_sums[0]), float(columns.negative_sums[0])
        return ShardReduction(self._totals, sums if shard_index == 0 else (0.0, 0.0, 0.0))


def _compute_variance_shares(problem: Problem, columns: ColumnStatistics) -> Floats:
    """Return the factors that reduce M_j of each nearly constant column to its variance.

    Such a column is the intercept plus a rare feature. Its weight may have to move as far as that
    feature's, against the intercept, which the rho_j of a frequent column would delay.
    """
    factors = np.ones(len(columns.square_sums))
    if problem.objective.fit_intercept:
        dense = np.flatnonzero(2 * columns.weight_sums > problem.weight_sum)
        dense = dense[columns.square_sums[dense] > 0]
        sums = columns.positive_sums[dense] + columns.negative_sums[dense]
        means = sums / (problem.dual_unit * problem.limit_scale * problem.weight_sum)
        shares = 1 - means * means / (columns.square_sums[dense] / problem.weight_sum)
        is_nearly_constant = (shares > _CONSTANT_SHARE) & (shares < _NEARLY_CONSTANT_SHARE)
        limited_shares = np.maximum(shares, problem.min_variance_share)
        factors[dense] = np.where(is_nearly_constant, limited_shares, 1.0)
    return factors


def decode_statistics(problem: Problem, parts: Sequence[Buffer]) -> ShardStatistics:
    positions = decode_integers(parts[1]).cumsum() if len(parts) > 1 else None
    retained = RetainedPositions(problem.shard_size, positions)
    columns = decode_floats(decompress_bytes(parts[0]).data).reshape(-1, retained.element_count)
    return ShardStatistics(problem, retained, ColumnStatistics(*columns))
