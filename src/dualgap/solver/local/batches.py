"""What every pass does with a batch of rows: load them, and sum their terms of the objective.

Coordinate steps depend on each other, so the latency of one step limits a pass. All per-row work
that does not feed the next step is therefore done in vectorized loops before and after a batch.
A batch is one array with the fields below at constant offsets, which proves that they do not alias.
The dense block's values are a second array, with one row for each column.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from dualgap.runtime.intrinsics import prefetch_element
from dualgap.runtime.kernels import compile_inline_kernel, compile_kernel
from dualgap.solver.certificate.row_sums import (
    CURVATURE_SUM,
    DUAL_MAGNITUDE,
    DUAL_SUM,
    GRADIENT_SUM,
    LOSS_SUM,
    MARGIN_SENSITIVITY,
    REPAIRED_RESIDUAL,
    ROW_RESIDUAL,
    SUM_COUNT,
    WEIGHT_SUM,
)
from dualgap.solver.kernels.arrays import Floats, Integers, allocate_aligned
from dualgap.solver.kernels.fixed_point import (
    FLOAT_BITS,
    ProductScales,
    split_product,
    truncate_weight,
)
from dualgap.solver.kernels.vectors import (
    LANE_COUNT,
    create_zeros,
    load_vector,
    multiply_add,
    store_vector,
    sum_elements,
)
from dualgap.solver.local.chunks import (
    DENSE_VALUES,
    ENTRY_COUNTS,
    LABELS,
    NEGATIVE_SCALES,
    OFFSETS,
    POSITIVE_SCALES,
    WEIGHTS,
    Chunk,
)
from dualgap.solver.losses.kernels import (
    bound_dual_term,
    bound_slope,
    compute_derivatives,
    compute_dual_limits,
    compute_dual_term,
    compute_loss,
    compute_row_residual,
)
from dualgap.solver.parameters import DualRepair
from dualgap.solver.problem import Problem

BATCH_SIZE, FIELD_COUNT = 64, 28
# DUAL, NEW_DUAL, LOWER and UPPER are integers, which DUAL_SCALE converts to a dual per unit of row
# weight. MARGIN is that of the base model, and includes BASE_MARGIN. Fields from SCRATCH are free.
(LABEL, WEIGHT, BASE_MARGIN, TERM_COUNT, DUAL, NEW_DUAL, LOWER, UPPER, DUAL_SCALE, MARGIN) = range(
    0, 10 * BATCH_SIZE, BATCH_SIZE
)
_TERMS = 10 * BATCH_SIZE
SCRATCH = _TERMS + SUM_COUNT * BATCH_SIZE
SCRATCH_FIELDS = range(SCRATCH, FIELD_COUNT * BATCH_SIZE, BATCH_SIZE)
# transform_dense skips the zeros of a batch with more columns and a smaller fraction of nonzeros.
_MIN_WIDE_COLUMN_COUNT, _MAX_SPARSE_FRACTION = 64, 0.25
# Truncating a smaller scaled weight could make both limits of a rate 0. Its features would then
# have no columns in the shards, although its dual can change.
_MIN_TRUNCATED_WEIGHT = 4.0


class RowSettings(NamedTuple):
    """A classification label is (stored label - label_offset) / label_range.

    stored_dense_count omits the intercept. Squared-loss dual terms are relative to center.
    """

    loss: int
    label_offset: float
    label_range: float
    center: float
    dual_unit: float
    limit_scale: float
    stored_dense_count: int
    is_cross_thread: bool
    has_residual_labels: bool = False
    limit_bits: int = FLOAT_BITS


def create_row_settings(problem: Problem, is_cross_thread: bool = False) -> RowSettings:
    negative, positive = problem.class_labels or (0.0, 1.0)
    return RowSettings(
        problem.loss.code,
        negative,
        positive - negative,
        # Repaired duals sum to 0, so subtracting a constant from the labels leaves D unchanged.
        # It avoids cancellation when the labels are far from 0.
        problem.constant_margin if problem.loss.is_quadratic else 0.0,
        problem.scales.dual_unit,
        problem.scales.limit_scale,
        len(problem.dense_features),
        is_cross_thread,
        problem.has_residual_labels,
        problem.limit_bits,
    )


def create_batch(dense_count: int) -> tuple[Floats, Floats]:
    """Return both arrays of a batch. dense_count includes the intercept."""
    floats = np.dtype(np.float64)
    batch = allocate_aligned((FIELD_COUNT * BATCH_SIZE,), floats)
    return batch, allocate_aligned((dense_count, BATCH_SIZE), floats)


@compile_kernel(_nrt=False)
def load_batch(
    settings: RowSettings,
    chunk: Chunk,
    start: int,
    size: int,
    duals: Integers,
    dense_weights: Floats,
    batch: Floats,
    dense: Floats,
) -> None:
    """Fill dense and the fields before SCRATCH from rows of chunk. MARGIN lacks the sparse entries.

    duals may be empty. An expired row has the weight 0, and so its limits and its terms are 0.
    """
    fields, intercept_count = chunk.fields, len(dense) - settings.stored_dense_count
    for index in range(size):
        row = np.uint64(start + index)
        label = (fields[LABELS, row] - settings.label_offset) / settings.label_range
        negative_scale, weight = fields[NEGATIVE_SCALES, row], fields[POSITIVE_SCALES, row]
        if negative_scale != weight:
            positive_weight = label * weight
            weight = positive_weight + (1.0 - label) * negative_scale
            label = positive_weight / weight
        weight, base_margin = weight * fields[WEIGHTS, row], fields[OFFSETS, row]
        if settings.has_residual_labels:
            label, base_margin = _subtract_exactly(label, base_margin)
        batch[LABEL + index], batch[WEIGHT + index] = label if weight > 0 else 0.0, weight
        batch[BASE_MARGIN + index] = batch[MARGIN + index] = base_margin
        batch[TERM_COUNT + index] = fields[ENTRY_COUNTS, row] + (len(dense) + 2)
    for index in range(size):
        position = np.uint64(chunk.positions[np.uint64(start + index)])
        prefetch_element(duals, chunk.positions[np.uint64(start + index + BATCH_SIZE)])
        batch[DUAL + index] = duals[position] if len(duals) else 0
    for index in range(size):
        weight = batch[WEIGHT + index]
        batch[LOWER + index], batch[UPPER + index] = compute_dual_limits(
            settings.loss, batch[LABEL + index], weight * settings.limit_scale
        )
        # The quotient overflows only for a weight so small that the row's dual is 0.
        batch[DUAL_SCALE + index] = min(settings.dual_unit / weight, 1e300)
    for column in range(len(dense)):
        field, factor = np.uint64(DENSE_VALUES + column - intercept_count), dense_weights[column]
        for index in range(size):
            value = 1.0 if column < intercept_count else fields[field, np.uint64(start + index)]
            dense[column, index] = value
            batch[MARGIN + index] += factor * value


@compile_kernel(fastmath=False, forceinline=True)
def _subtract_exactly(left: float, right: float) -> tuple[float, float]:
    """Return left - right rounded, and its excess over the exact difference (Knuth's TwoSum)."""
    difference = left - right
    rounded_right = left - difference
    return difference, (difference + rounded_right - left) + (right - rounded_right)


@compile_inline_kernel
def compute_summed_limits(settings: RowSettings, batch: Floats, index: int) -> tuple[float, float]:
    """Return the limits for Problem.limit_bits. They are within LOWER and UPPER, so feasible."""
    weight = batch[WEIGHT + index] * settings.limit_scale
    weight = max(truncate_weight(weight, settings.limit_bits), min(weight, _MIN_TRUNCATED_WEIGHT))
    return compute_dual_limits(settings.loss, batch[LABEL + index], weight)


@compile_inline_kernel
def _evaluate_dual(
    settings: RowSettings, repair: DualRepair, dual: float, batch: Floats, index: int
) -> tuple[float, float, float, float]:
    """Return the repaired dual, its dual term, and the terms of DUAL_SUM and DUAL_MAGNITUDE."""
    lower, upper = compute_summed_limits(settings, batch, index)
    shift = (repair.upper_fraction * upper + repair.lower_fraction * lower) * batch[
        DUAL_SCALE + index
    ]
    repaired, label = repair.scale * dual + shift, batch[LABEL + index] - settings.center
    term, bound = compute_dual_term(settings.loss, repaired, label), abs(dual) + abs(shift)
    weight, base_margin = batch[WEIGHT + index], batch[BASE_MARGIN + index]
    magnitude = bound_dual_term(settings.loss, term, bound, label) + bound * abs(base_margin)
    return repaired, term, weight * (term - repaired * base_margin), weight * magnitude


def stack_probes(probes: Sequence[DualRepair]) -> Floats:
    return np.array(probes, np.float64).reshape(-1, len(DualRepair._fields))


@compile_kernel(_nrt=False)
def add_probe_sums(
    settings: RowSettings, probes: Floats, field: int, size: int, batch: Floats, sums: Floats
) -> None:
    """Add DUAL_SUM and DUAL_MAGNITUDE of the duals in field, for each row of probes, to sums."""
    for probe in range(len(probes)):
        repair = DualRepair(probes[probe, 0], probes[probe, 1], probes[probe, 2])
        for index in range(size):
            integer = batch[NEW_DUAL + index] if field == NEW_DUAL else batch[DUAL + index]
            dual = integer * batch[DUAL_SCALE + index]
            _, _, term, magnitude = _evaluate_dual(settings, repair, dual, batch, index)
            batch[_TERMS + index], batch[_TERMS + BATCH_SIZE + index] = term, magnitude
        sums[2 * probe] += sum_elements(batch, _TERMS, size)
        sums[2 * probe + 1] += sum_elements(batch, _TERMS + BATCH_SIZE, size)


@compile_kernel(_nrt=False)
def add_row_sums(
    settings: RowSettings, repair: DualRepair, size: int, batch: Floats, sums: Floats
) -> None:
    """Add the terms of row_sums.py for DUAL and MARGIN."""
    loss = settings.loss
    for index in range(size):
        weight, label, margin = batch[WEIGHT + index], batch[LABEL + index], batch[MARGIN + index]
        dual = batch[DUAL + index] * batch[DUAL_SCALE + index]
        repaired, term, dual_term, magnitude = _evaluate_dual(settings, repair, dual, batch, index)
        loss_value = compute_loss(loss, margin, label)
        derivative, curvature = compute_derivatives(loss, margin, label)
        stored_term = compute_dual_term(loss, dual, label)
        residual = compute_row_residual(loss, dual, label, margin, loss_value, stored_term)
        repaired_residual = compute_row_residual(loss, repaired, label, margin, loss_value, term)
        slope = bound_slope(loss, derivative)
        sensitivity, terms = batch[TERM_COUNT + index] * slope, _TERMS + index
        batch[terms + LOSS_SUM * BATCH_SIZE] = weight * loss_value
        batch[terms + DUAL_SUM * BATCH_SIZE] = dual_term
        batch[terms + DUAL_MAGNITUDE * BATCH_SIZE] = magnitude
        batch[terms + MARGIN_SENSITIVITY * BATCH_SIZE] = weight * sensitivity * sensitivity
        batch[terms + ROW_RESIDUAL * BATCH_SIZE] = weight * residual
        batch[terms + REPAIRED_RESIDUAL * BATCH_SIZE] = weight * repaired_residual
        batch[terms + GRADIENT_SUM * BATCH_SIZE] = weight * derivative
        batch[terms + CURVATURE_SUM * BATCH_SIZE] = weight * curvature
        batch[terms + WEIGHT_SUM * BATCH_SIZE] = weight
    for index in range(SUM_COUNT):
        sums[index] += sum_elements(batch, _TERMS + index * BATCH_SIZE, size)


@compile_kernel(_nrt=False)
def sum_dense_products(
    batch: Floats, field: int, size: int, values: Floats, scales: ProductScales
) -> tuple[int, int]:
    """Return both limbs of the exact sum of field * values."""
    high_sum = low_sum = 0
    for index in range(size):
        high, low = split_product(batch[np.uint64(field + index)], values[index], scales)
        high_sum += high
        low_sum += low
    return high_sum, low_sum


@compile_kernel(_nrt=False)
def _transform_nonzeros(transposed: Floats, dense: Floats, size: int, result: Floats) -> None:
    for index in range(size):
        for lane in range(transposed.shape[1]):
            result[index, lane] = 0.0
    for column in range(len(dense)):
        for index in range(size):
            value = dense[column, index]
            if value != 0:
                for lane in range(transposed.shape[1]):
                    result[index, lane] += transposed[column, lane] * value


@compile_kernel(_nrt=False)
def transform_dense(transposed: Floats, dense: Floats, size: int, result: Floats) -> None:
    """Give result a row T x_i for each row of the batch. transposed is padded to whole vectors."""
    width, nonzero_count = transposed.shape[1], 0
    if len(dense) > _MIN_WIDE_COLUMN_COUNT:
        for column in range(len(dense)):
            for index in range(size):
                nonzero_count += dense[column, index] != 0
        if nonzero_count < _MAX_SPARSE_FRACTION * size * len(dense):
            _transform_nonzeros(transposed, dense, size, result)
            return
    for index in range(0, size, 4):  # Four rows share each load of T.
        for lane in range(0, width, LANE_COUNT):
            first = second = third = fourth = create_zeros(np.float64, LANE_COUNT)
            for column in range(len(dense)):
                factors, values = load_vector(transposed, column * width + lane), dense[column]
                first = multiply_add(factors, values[np.uint64(index)], first)
                second = multiply_add(factors, values[np.uint64(index + 1)], second)
                third = multiply_add(factors, values[np.uint64(index + 2)], third)
                fourth = multiply_add(factors, values[np.uint64(index + 3)], fourth)
            store_vector(result, index * width + lane, first)
            store_vector(result, (index + 1) * width + lane, second)
            store_vector(result, (index + 2) * width + lane, third)
            store_vector(result, (index + 3) * width + lane, fourth)
