"""The setup sweep: starting duals, and the four column sums that a job needs.

    channel    column sum
    SHARED     v_j = sum_i alpha_i * x_ij
    POSITIVE   sum_i limit_i * x_ij over rows that are not in the negative class
    NEGATIVE   the same over the negative class
    SQUARE     sum_i limit_i * x_ij^2 over valued entries; the class sums cover the binary ones.
               Its binary limb holds sum_i limit_i over valued entries

limit_i, the largest |alpha_i|, is proportional to the row's weight. The class sums give v of the
repaired duals (see DualRepair) without another exchange.
"""

from typing import NamedTuple

import numpy as np

from dualgap.kernels import compile_kernel
from dualgap.solver.arrays import (
    Flags,
    Floats,
    Integers,
    Matrix,
    Slots,
    allocate_aligned,
    allocate_sparse_sums,
)
from dualgap.solver.fixed_point import (
    BINARY_LIMB,
    ProductScales,
    combine_limbs,
    combine_valued_limbs,
    split_products,
)
from dualgap.solver.intrinsics import prefetch_upcoming
from dualgap.solver.losses import LOSS_CODES, compute_dual_limits, compute_matching_dual
from dualgap.solver.outliers import list_outlier_limits
from dualgap.solver.problem import Problem
from dualgap.solver.retained_positions import RetainedPositions
from dualgap.solver.vectors import Vector, add_to_row, convert_lanes, create_vector

SHARED_CHANNEL, POSITIVE_CHANNEL, NEGATIVE_CHANNEL, SQUARE_CHANNEL = range(4)
CHANNEL_COUNT = 4
UNSET_DUAL = -(2**62)  # Outside every limit, and its difference from a dual fits an int64.
_MIN_REDUCED_SQUARE, _MIN_RESIDUAL_SHARE = 2.0**-92, 2.0**-58


class ColumnStatistics(NamedTuple):
    """The class sums in units of alpha, and sums of weight_i * x_ij^2 (S_j) and of weight_i."""

    positive_sums: Floats
    negative_sums: Floats
    square_sums: Floats
    weight_sums: Floats


def convert_labels(problem: Problem, labels: Floats) -> Floats:
    """Return -1 and +1 for classification, and labels unchanged for regression."""
    if problem.class_labels is None:
        return labels
    return np.where(labels == problem.class_labels[1], 1.0, -1.0)


def compute_dual_range(problem: Problem, labels: Floats, weights: Floats) -> tuple[Floats, Floats]:
    """Return the smallest and the largest integer dual of each row."""
    loss = LOSS_CODES[problem.objective.loss]
    return _compute_dual_range(loss, labels, weights, problem.limit_scale)


@compile_kernel()
def _compute_dual_range(
    loss: int, labels: Floats, weights: Floats, limit_scale: float
) -> tuple[Floats, Floats]:
    lower, upper = np.empty(len(labels)), np.empty(len(labels))
    for row in range(len(labels)):
        lower[row], upper[row] = compute_dual_limits(loss, labels[row], weights[row], limit_scale)
    return lower, upper


def create_starting_duals(
    problem: Problem,
    quantum: int,
    stored: Integers,
    margins: Floats,
    labels: Floats,
    weights: Floats,
) -> Integers:
    """Convert the warm-start job's duals, and derive the unset ones from margins."""
    loss = problem.objective.loss
    if not problem.is_warm and (problem.method == "cocoa+" or loss == "hinge"):
        return np.zeros(len(stored), np.int64)
    return _create_duals(
        LOSS_CODES[loss],
        problem.dual_unit,
        problem.limit_scale,
        (problem.previous_dual_unit or 0.0) / problem.dual_unit,
        float(quantum),
        stored.astype(np.int64) if problem.is_warm else np.full(len(stored), UNSET_DUAL),
        margins,
        labels,
        weights,
    )


@compile_kernel()
def _create_duals(
    loss: int,
    dual_unit: float,
    limit_scale: float,
    stored_scale: float,
    quantum: float,
    duals: Integers,
    margins: Floats,
    labels: Floats,
    weights: Floats,
) -> Integers:
    margin = label = matching_dual = np.nan
    for row in range(len(duals)):
        if duals[row] == UNSET_DUAL:
            # All margins of a cold start are equal, so most rows need no exponential.
            if (margins[row], labels[row]) != (margin, label):
                margin, label = margins[row], labels[row]
                matching_dual = compute_matching_dual(loss, margin, label)
            dual = np.rint(weights[row] * matching_dual / (dual_unit * quantum)) * quantum
        else:
            dual = duals[row] * stored_scale
        lower, upper = compute_dual_limits(loss, labels[row], weights[row], limit_scale)
        duals[row] = min(upper, max(lower, dual))
    return duals


class ColumnSums:
    """The sums of all channels. valued has the high and the low limbs of a column."""

    def __init__(
        self, problem: Problem, column_count: int, valued_count: int, large_slots: Slots
    ) -> None:
        self._problem, self._large_slots = problem, large_slots
        self.binary = allocate_aligned((column_count, CHANNEL_COUNT), np.dtype(np.int64))
        self.valued = allocate_sparse_sums((column_count, 2, CHANNEL_COUNT), valued_count)

    def add_rows(
        self,
        matrix: Matrix,
        is_selected: Flags,
        duals: Integers,
        labels: Floats,
        weights: Floats,
        rows: slice = slice(None),
    ) -> None:
        problem = self._problem
        start, stop, _ = rows.indices(len(duals))
        _add_rows(
            problem.limit_scale,
            problem.class_labels is not None,
            problem.product_scales,
            problem.square_scales,
            np.array([1.0, *(column.factor for column in problem.large_columns)]),
            list_outlier_limits(problem),
            self._large_slots,
            matrix,
            start,
            stop,
            is_selected,
            duals,
            labels,
            weights,
            self.binary,
            self.valued.reshape(-1, CHANNEL_COUNT),
        )


@compile_kernel(_nrt=False)
def _add_rows(
    limit_scale: float,
    has_classes: bool,
    product_scales: ProductScales,
    square_scales: ProductScales,
    large_factors: Floats,
    outlier_limits: Floats,
    large_slots: Slots,
    matrix: Matrix,
    start: int,
    stop: int,
    is_selected: Flags,
    duals: Integers,
    labels: Floats,
    weights: Floats,
    binary_sums: Integers,
    valued_sums: Integers,
) -> None:
    """Vectors have a lane per channel. Coefficients are integers that float64 holds exactly."""
    binary_offsets, binary_indices, valued_offsets, valued_indices, values, intercept = matrix
    scales = ProductScales(
        _fill_channels(product_scales.value_scale, square_scales.value_scale),
        _fill_channels(product_scales.fraction_scale, square_scales.fraction_scale),
    )
    for row in range(max(0, start), stop):
        if not is_selected[row]:
            continue
        limit, ceiling = np.floor(weights[row] * limit_scale), np.ceil(weights[row] * limit_scale)
        negative = limit * (has_classes & (labels[row] < 0))
        coefficients = create_vector((float(duals[row]), limit - negative, negative, ceiling))
        binary_terms = convert_lanes(coefficients * _fill_channels(1.0, 0.0), np.int64)
        valued_terms = convert_lanes(coefficients * _fill_channels(0.0, 1.0), np.int64)
        if intercept >= 0:
            add_to_row(binary_sums, intercept, binary_terms)
        for entry in range(binary_offsets[row], binary_offsets[row + 1]):
            prefetch_upcoming(binary_sums, binary_indices, entry)
            add_to_row(binary_sums, binary_indices[entry], binary_terms)
        for entry in range(valued_offsets[row], valued_offsets[row + 1]):
            prefetch_upcoming(binary_sums, valued_indices, entry)
            prefetch_upcoming(valued_sums[::2], valued_indices, entry)
            index, value = valued_indices[entry], values[entry]
            # One scale cannot resolve the squares of both timestamps and small values.
            scaled = value
            if len(large_slots):
                slot = large_slots[index]
                scaled = min(abs(value), outlier_limits[slot]) * large_factors[slot]
            high, low = split_products(coefficients, _fill_channels(value, scaled * scaled), scales)
            add_to_row(binary_sums, index, valued_terms)
            add_to_row(valued_sums, 2 * index, high)
            add_to_row(valued_sums, 2 * index + 1, low)


@compile_kernel(forceinline=True)
def _fill_channels(value: float, square_value: float) -> Vector:
    return create_vector((value, value, value, square_value))


def convert_column_sums(problem: Problem, limbs: Integers) -> Floats:
    """Return the sums of a channel other than SQUARE, in units of alpha."""
    return combine_limbs(limbs, problem.product_scales) * problem.dual_unit


def compute_statistics(
    problem: Problem, shard_index: int, retained: RetainedPositions, limbs: Integers
) -> ColumnStatistics:
    """limbs has shape (CHANNEL_COUNT, LIMB_COUNT, retained.element_count)."""
    binary_sums = limbs[POSITIVE_CHANNEL, BINARY_LIMB] + limbs[NEGATIVE_CHANNEL, BINARY_LIMB]
    square_sums = combine_valued_limbs(limbs[SQUARE_CHANNEL], problem.square_scales)
    columns = problem.locate_large_columns(shard_index)
    indices = retained.find_elements(columns)
    # The terms of a reduced column can cancel completely, so its S_j is rounded up. It also gets
    # the smallest nonzero residual that float64 terms usually leave, which keeps its grid fine.
    scales = problem.square_scales
    floor = _MIN_REDUCED_SQUARE * problem.weight_sum * problem.limit_scale / scales.value_scale
    floor += problem.row_count * scales.resolution
    square_sums[indices] += [
        floor * bool(column.pivots or column.outlier_limit) for column in columns.values()
    ]
    square_sums[indices] /= [column.factor**2 for column in columns.values()]
    square_sums[indices] += [
        problem.weight_sum * problem.limit_scale * (_MIN_RESIDUAL_SHARE * column.term_sum) ** 2
        for column in columns.values()
    ]
    square_sums += binary_sums
    return ColumnStatistics(
        convert_column_sums(problem, limbs[POSITIVE_CHANNEL]),
        convert_column_sums(problem, limbs[NEGATIVE_CHANNEL]),
        square_sums / problem.limit_scale,
        (binary_sums + limbs[SQUARE_CHANNEL, BINARY_LIMB]) / problem.limit_scale,
    )
