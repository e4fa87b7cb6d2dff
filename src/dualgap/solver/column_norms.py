"""Upper bounds on sqrt(sum_i weight_i * x_ij^2), to which rounding errors are proportional."""

import math

import numpy as np

from dualgap.solver.arrays import Floats, Integers
from dualgap.solver.offsets import LargeColumn
from dualgap.solver.outliers import bound_weight_error
from dualgap.solver.problem import Problem

# The compensated sum of a reduced entry is as accurate as an entry of this share of its terms.
_REDUCTION_ERROR = 2.0**-46


def bound_square_error(problem: Problem) -> float:
    """The sweep underestimates S_j by less than one rounding per row."""
    return problem.row_count * (1 + problem.square_scales.resolution) / problem.limit_scale


def bound_column_norms(
    problem: Problem,
    large_columns: dict[int, LargeColumn],
    square_sums: Floats,
    weights: Floats,
    elements: Integers,
    weight_errors: Floats,
) -> Floats:
    """Clip outliers if the evaluation covers weight_errors. large_columns is keyed by element."""
    columns = zip(
        elements.tolist(), weights[elements].tolist(), weight_errors.tolist(), strict=True
    )
    return np.array(
        [
            _bound_norm(problem, large_columns.get(key), square_sums[key], weight, error)
            for key, weight, error in columns
        ]
    )


def _bound_norm(
    problem: Problem,
    column: LargeColumn | None,
    square_sum: float,
    weight: float,
    weight_error: float,
) -> float:
    if column is None:
        return math.sqrt(square_sum + bound_square_error(problem))
    if column.outlier_limit:
        # A weight has two errors: that of its products, and that of its grid.
        is_covered = 2 * abs(weight_error) <= bound_weight_error(problem, column, weight)
        max_value = problem.max_ordinary_value / column.factor
        if is_covered:
            max_value = abs(column.outlier_limit) + _REDUCTION_ERROR * max_value
        return max_value * math.sqrt(problem.weight_sum)
    # compute_statistics has rounded up the S_j of a reduced column.
    factor = 1.0 if column.pivots else column.factor
    norm = math.sqrt(square_sum + bound_square_error(problem) / factor**2)
    return norm + _REDUCTION_ERROR * column.term_sum * math.sqrt(problem.weight_sum)
