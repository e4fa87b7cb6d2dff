"""What every pass does with a batch of rows: load them, and sum their terms of the objective.

Coordinate steps depend on each other, so the latency of one step limits a pass. All per-row work
that does not feed the next step is therefore done in vectorized loops before and after a batch.
A batch is one array with the fields below at constant offsets, which proves that they do not alias.
The dense block's values are a second array, with one row for each column.
"""

from typing import Any, NamedTuple

import numpy as np

from dualgap.kernels import compile_inline_kernel, compile_kernel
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
from dualgap.solver.kernels.arrays import Floats, Integers
from dualgap.solver.kernels.fixed_point import ProductScales, split_product
from dualgap.solver.kernels.intrinsics import create_pointer, prefetch_address, prefetch_element
from dualgap.solver.kernels.vectors import (
    LANE_COUNT,
    create_zeros,
    load_vector,
    store_vector,
    sum_elements,
)
from dualgap.solver.local.matrix import (
    BASE_MARGINS_ADDRESS,
    COUNT_BITS,
    COUNT_MASK,
    OFFSETS_ADDRESS,
    WEIGHTS_ADDRESS,
    WORDS_ADDRESS,
    RowTable,
)
from dualgap.solver.method.losses import (
    LOSS_CODES,
    SQUARED,
    compute_derivatives,
    compute_dual_limits,
    compute_dual_term,
    compute_loss,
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
# The columns of list_rows.
ADDRESS, POSITION, BLOCK = range(3)
# Prefetch distances in rows. The second stage reads what the first has fetched.
_ROW_DISTANCE, RECORD_DISTANCE = 80, 10
# A run is block << RUN_SHIFT | the index of its first row in that block.
RUN_SHIFT = 32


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
    frequent_count: int
    is_shared: bool


def create_row_settings(problem: Problem, frequent_count: int, is_shared: bool) -> RowSettings:
    negative, positive = problem.class_labels or (0.0, 1.0)
    return RowSettings(
        LOSS_CODES[problem.objective.loss],
        negative,
        positive - negative,
        # Repaired duals sum to 0, so subtracting a constant from the labels leaves D unchanged.
        # It avoids cancellation when the labels are far from 0.
        problem.constant_margin if problem.class_labels is None else 0.0,
        problem.scales.dual_unit,
        problem.scales.limit_scale,
        len(problem.dense_features),
        frequent_count,
        is_shared,
    )


class Entries(NamedTuple):
    """Pointers to the sparse entries of a packed row, and their counts."""

    frequent: Any
    frequent_count: int
    infrequent: Any
    infrequent_count: int
    values: Any
    valued: Any
    slots: Any
    valued_count: int


@compile_inline_kernel
def read_entries(address: int, stored_dense_count: int) -> Entries:
    counts = create_pointer(address, np.int64)[0]
    infrequent_count, valued_count = counts & COUNT_MASK, counts >> COUNT_BITS & COUNT_MASK
    values = address + 8 * (2 + stored_dense_count)
    valued = values + 8 * valued_count + 4 * infrequent_count
    return Entries(
        create_pointer(valued + 8 * valued_count, np.uint16),
        counts >> 2 * COUNT_BITS,
        create_pointer(values + 8 * valued_count, np.uint32),
        infrequent_count,
        create_pointer(values, np.float64),
        create_pointer(valued, np.uint32),
        create_pointer(valued + 4 * valued_count, np.uint32),
        valued_count,
    )


@compile_inline_kernel
def prefetch_rows(
    settings: RowSettings, rows: Integers, index: int, records: Any, is_write: bool
) -> None:
    """Fetch an upcoming row, and the elements of records for the entries of a nearer one."""
    for line in range(4):
        prefetch_address(rows[np.uint64(index + _ROW_DISTANCE), ADDRESS] + 64 * line, False)
    address = rows[np.uint64(index + RECORD_DISTANCE), ADDRESS]
    entries, start = (
        read_entries(address, settings.stored_dense_count),
        np.int64(records.ctypes.data),
    )
    size = records.strides[0]
    # The numbers of the valued entries follow those of the infrequent ones.
    for entry in range(entries.infrequent_count + entries.valued_count):
        address = start + size * np.int64(entries.infrequent[entry])
        prefetch_address(address, is_write)
        if size & size - 1:  # Such an element can straddle two cache lines.
            prefetch_address(address + size - 1, is_write)


@compile_kernel()
def list_rows(table: RowTable, runs: Integers, run_length: int) -> tuple[Integers, int]:
    """Return the rows of runs, padded with the last one for prefetching, and their number."""
    rows = np.empty((len(runs) * run_length + _ROW_DISTANCE, 3), np.int64)
    count = 0
    for run in runs:
        block, start = run >> RUN_SHIFT, run & (1 << RUN_SHIFT) - 1
        offsets = create_pointer(table.addresses[block, OFFSETS_ADDRESS], np.uint32)
        words, first_row = table.addresses[block, WORDS_ADDRESS], table.first_rows[block]
        for row in range(start, min(start + run_length, table.first_rows[block + 1] - first_row)):
            rows[count, ADDRESS] = words + 8 * np.int64(offsets[row])
            rows[count, POSITION], rows[count, BLOCK] = first_row + row, block
            count += 1
    for index in range(count, count + _ROW_DISTANCE):
        for column in range(3):
            rows[index, column] = rows[count - 1, column]
    return rows, count


@compile_kernel(_nrt=False)
def load_batch(
    settings: RowSettings,
    table: RowTable,
    rows: Integers,
    start: int,
    size: int,
    duals: Integers,
    dense_weights: Floats,
    batch: Floats,
    dense: Floats,
) -> None:
    """Fill dense and the fields before SCRATCH. MARGIN lacks the sparse entries.

    duals may be empty.
    """
    first_column = len(dense) - settings.stored_dense_count
    for index in range(size):
        address = rows[np.uint64(start + index), ADDRESS]
        block = np.uint64(rows[np.uint64(start + index), BLOCK])
        position = rows[np.uint64(start + index), POSITION]
        prefetch_element(duals, rows[np.uint64(start + index + BATCH_SIZE), POSITION])
        row, floats = position - table.first_rows[block], create_pointer(address + 8, np.float64)
        label = (floats[0] - settings.label_offset) / settings.label_range
        negative_scale, weight = table.weight_scales[block, 0], table.weight_scales[block, 1]
        if negative_scale != weight:
            positive_weight = label * weight
            weight = positive_weight + (1.0 - label) * negative_scale
            label = positive_weight / weight
        if table.addresses[block, WEIGHTS_ADDRESS]:
            weight *= create_pointer(table.addresses[block, WEIGHTS_ADDRESS], np.float64)[row]
        base_margin, margins = 0.0, table.addresses[block, BASE_MARGINS_ADDRESS]
        if margins:
            base_margin = create_pointer(margins, np.float64)[row]
        batch[LABEL + index], batch[WEIGHT + index] = label, weight
        batch[BASE_MARGIN + index] = batch[MARGIN + index] = base_margin
        batch[DUAL + index] = duals[np.uint64(position)] if len(duals) else 0
        entries = read_entries(address, settings.stored_dense_count)
        count = entries.frequent_count + entries.infrequent_count + entries.valued_count
        batch[TERM_COUNT + index] = count + len(dense) + 2
        for column in range(first_column):
            dense[column, index] = 1.0
        for column in range(settings.stored_dense_count):
            dense[np.uint64(first_column + column), index] = floats[1 + column]
    for index in range(size):
        weight = batch[WEIGHT + index]
        batch[LOWER + index], batch[UPPER + index] = compute_dual_limits(
            settings.loss, batch[LABEL + index], weight * settings.limit_scale
        )
        # The quotient overflows only for a weight so small that the row's dual is 0.
        batch[DUAL_SCALE + index] = min(settings.dual_unit / weight, 1e300)
    for column in range(len(dense)):
        for index in range(size):
            batch[MARGIN + index] += dense_weights[column] * dense[column, index]


@compile_kernel(_nrt=False)
def add_row_sums(
    settings: RowSettings, repair: DualRepair, size: int, batch: Floats, sums: Floats
) -> None:
    """Add the terms of row_sums.py for DUAL and MARGIN."""
    loss, center = settings.loss, settings.center
    for index in range(size):
        weight, label, margin = batch[WEIGHT + index], batch[LABEL + index], batch[MARGIN + index]
        base_margin, dual_scale = batch[BASE_MARGIN + index], batch[DUAL_SCALE + index]
        dual = batch[DUAL + index] * dual_scale
        shift = (
            repair.upper_share * batch[UPPER + index] + repair.lower_share * batch[LOWER + index]
        )
        repaired = repair.scale * dual + shift * dual_scale
        loss_value = compute_loss(loss, margin, label)
        derivative, curvature = compute_derivatives(loss, margin, label)
        term = compute_dual_term(loss, repaired, label - center)
        residual = loss_value - compute_dual_term(loss, dual, label) + dual * margin
        repaired_residual = loss_value - term + repaired * margin
        bound = abs(dual) + abs(shift * dual_scale)
        magnitude, slope = abs(term), 1.0
        if loss == SQUARED:
            magnitude, slope = bound * (abs(label - center) + bound), derivative
            # The terms above cancel, which hides a small residual if the labels are large.
            residual = compute_loss(loss, dual, -derivative)
            repaired_residual = compute_loss(loss, repaired, -derivative)
        sensitivity, terms = batch[TERM_COUNT + index] * slope, _TERMS + index
        batch[terms + LOSS_SUM * BATCH_SIZE] = weight * loss_value
        batch[terms + DUAL_SUM * BATCH_SIZE] = weight * (term - repaired * base_margin)
        batch[terms + DUAL_MAGNITUDE * BATCH_SIZE] = weight * (magnitude + bound * abs(base_margin))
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
) -> tuple[np.int64, np.int64]:
    """Return both limbs of the exact sum of field * values."""
    high_sum = low_sum = np.int64(0)
    for index in range(size):
        coefficient = batch[np.uint64(field + index)]
        high, low = split_product(coefficient, values[index], scales)
        high_sum += high
        low_sum += low
    return high_sum, low_sum


def transpose_transform(transform: Floats) -> Floats:
    """Return the argument of transform_dense, whose rows are padded to whole vectors."""
    return np.pad(transform.T, [(0, 0), (0, -len(transform) % LANE_COUNT)]).copy()


@compile_kernel(_nrt=False)
def transform_dense(transposed: Floats, dense: Floats, size: int, result: Floats) -> None:
    """Give result a row T x_i for each row of the batch. Four rows share each load of T."""
    width = transposed.shape[1]
    for index in range(0, size, 4):
        for lane in range(0, width, LANE_COUNT):
            first = second = third = fourth = create_zeros(np.float64, LANE_COUNT)
            for column in range(len(dense)):
                factors, values = load_vector(transposed, column * width + lane), dense[column]
                first, second = (
                    first + factors * values[np.uint64(index)],
                    second + factors * values[np.uint64(index + 1)],
                )
                third, fourth = (
                    third + factors * values[np.uint64(index + 2)],
                    fourth + factors * values[np.uint64(index + 3)],
                )
            store_vector(result, index * width + lane, first)
            store_vector(result, (index + 1) * width + lane, second)
            store_vector(result, (index + 2) * width + lane, third)
            store_vector(result, (index + 3) * width + lane, fourth)
