"""The local solver: coordinate ascent on a worker's duals, shared by both methods.

For row i, with each feature's record as in arrays.py,

    margin    = sum_j x_ij * soft(point_j + offset_j + progress * slope_j, threshold_j)
    curvature = sum_j x_ij^2 * gain_j,      gain_j = sigma_j / (l2 + rho_j)

where offset_j is gain_j times this worker's own change of v_j so far, and progress rises from 0
to 1 during the pass (see local_momentum.py). The step is rounded to a multiple of the quantum.
The same loads give the margin of the base model.
"""

from typing import NamedTuple

import numpy as np

from dualgap.kernels import compile_inline_kernel, compile_kernel
from dualgap.solver.arrays import Floats, Integers, Matrix, Records, Words
from dualgap.solver.fixed_point import ProductScales
from dualgap.solver.intrinsics import prefetch_element
from dualgap.solver.losses import (
    compute_coordinate_step,
    compute_dual_limits,
    compute_matching_margin,
    estimate_rounding_residual,
)
from dualgap.solver.row_operations import (
    RowSums,
    measure_secant_curvature,
    prefetch_entries,
    prefetch_records,
    sum_row,
    sum_thresholded_row,
    update_binary_entries,
    update_valued_entries,
)
from dualgap.solver.vectors import sum_elements

# Prefetch distances in rows. Each stage reads what the stage before it has fetched.
_ROW_DISTANCE, _ENTRY_DISTANCE, _RECORD_DISTANCE = 64, 28, 12
_ONE = np.uint64(1)
_MIN_STEP_GROWTH = 1.2

# Steps depend on each other, so the latency of one step limits the pass. All per-row work that does
# not feed the next step is therefore done in vectorized loops before and after a batch of rows.
# A batch is one array with these fields at constant offsets, which proves that they do not alias.
# _DUAL and _STEP are per unit of row weight; _ALPHA_STEP is the rounded step of alpha.
_BATCH_SIZE, _FIELD_COUNT = 64, 12
(
    _LABEL,
    _WEIGHT,
    _DUAL,
    _MATCHING_MARGIN,
    _MIN_COUNT,
    _MAX_COUNT,
    _MARGIN,
    _CURVATURE,
    _STEP,
    _ALPHA_STEP,
    _RESIDUAL,
    _MOVEMENT,
) = range(0, _FIELD_COUNT * _BATCH_SIZE, _BATCH_SIZE)


class PassSettings(NamedTuple):
    """The pass visits runs of run_length consecutive rows. quantum is in units of dual_unit.

    Without takes_steps, the pass only computes the base margins. progress starts at
    initial_progress and rises by row_progress with each row. The runs form pass_count passes of
    equal length, none of which repeats a row.
    """

    loss: int
    run_length: int
    takes_steps: bool
    has_thresholds: bool
    quantum: float
    safety_factor: float
    curvature_factor: float
    initial_progress: float
    row_progress: float
    dual_unit: float
    limit_scale: float
    product_scales: ProductScales
    pass_count: int = 1
    outlier_shift: float = 0.0


@compile_kernel()
def run_pass(
    settings: PassSettings,
    run_starts: Integers,
    matrix: Matrix,
    labels: Floats,
    weights: Floats,
    duals: Integers,
    records: Records,
    valued_sums: Integers,
    base_margins: Floats,
    outlier_sizes: Floats,
) -> tuple[int, int, float, float]:
    """Update duals, the records' changes, valued_sums and base_margins for the given runs.

    outlier_sizes is empty, or that of outliers.py.
    Return the number of rows, the number of nonzeros, the rounding residual and the row movement.
    """
    order, row_count = _expand_runs(run_starts, settings.run_length, len(duals))
    batch = np.empty(_FIELD_COUNT * _BATCH_SIZE)
    nonzero_count, rounding_residual, movement = 0, 0.0, 0.0
    start, pass_length = 0, row_count // settings.pass_count
    while start < row_count:
        # A batch loads its duals first, so it must end with the pass, before a row can repeat.
        rows, size = order[start:], min(_BATCH_SIZE, pass_length - start % pass_length)
        _load_batch(settings, rows, size, labels, weights, duals, batch)
        progress = settings.initial_progress + start * settings.row_progress
        nonzero_count += _solve_batch(
            settings,
            rows,
            size,
            progress,
            batch,
            matrix,
            duals,
            records,
            valued_sums,
            base_margins,
            outlier_sizes,
        )
        _measure_steps(settings.loss, size, batch)
        rounding_residual += sum_elements(batch, _RESIDUAL, size)
        movement += sum_elements(batch, _MOVEMENT, size)
        start += size
    return row_count, nonzero_count, rounding_residual, movement / settings.curvature_factor


@compile_kernel()
def _load_batch(
    settings: PassSettings,
    rows: Words,
    size: int,
    labels: Floats,
    weights: Floats,
    duals: Integers,
    batch: Floats,
) -> None:
    loss, inverse_quantum = settings.loss, 1.0 / settings.quantum
    for index in range(size):
        prefetch_element(labels, rows[index + _ROW_DISTANCE])
        prefetch_element(weights, rows[index + _ROW_DISTANCE])
        prefetch_element(duals, rows[index + _ROW_DISTANCE])
        batch[_LABEL + index] = labels[rows[index]]
        batch[_WEIGHT + index] = weights[rows[index]]
        batch[_DUAL + index] = duals[rows[index]]
    for index in range(size):
        label, weight, dual = batch[_LABEL + index], batch[_WEIGHT + index], batch[_DUAL + index]
        lower, upper = compute_dual_limits(loss, label, weight, settings.limit_scale)
        # These are exact, because quantum is a power of two: duals stay feasible for any step.
        batch[_MIN_COUNT + index] = np.ceil((lower - dual) * inverse_quantum)
        batch[_MAX_COUNT + index] = np.floor((upper - dual) * inverse_quantum)
        batch[_DUAL + index] = dual = dual * settings.dual_unit / weight
        batch[_MATCHING_MARGIN + index] = compute_matching_margin(loss, dual, label)


@compile_kernel(_nrt=False)
def _solve_batch(
    settings: PassSettings,
    rows: Words,
    size: int,
    batch_progress: float,
    batch: Floats,
    matrix: Matrix,
    duals: Integers,
    records: Records,
    valued_sums: Integers,
    base_margins: Floats,
    outlier_sizes: Floats,
) -> int:
    """Take one coordinate step for each row, and return the number of nonzeros."""
    binary_offsets, valued_offsets = matrix.binary_offsets, matrix.valued_offsets
    nonzero_count = np.uint64(0)
    for index in range(size):
        row = rows[index]
        nonzero_count += binary_offsets[row + _ONE] - binary_offsets[row]
        nonzero_count += valued_offsets[row + _ONE] - valued_offsets[row]
        progress = np.float32(batch_progress + (index + 1) * settings.row_progress)
        if settings.has_thresholds:
            sums = sum_thresholded_row(matrix, row, records, progress)
        else:
            sums = sum_row(matrix, row, records, progress)
        base_margins[row] = sums[0]
        if len(outlier_sizes) and outlier_sizes[row] and settings.takes_steps:
            # Over-relaxation would carry a weight across the whole interval in which it is 0.
            curvature = sums[2] / settings.curvature_factor
            shift = batch[_LABEL + index] * settings.outlier_shift * outlier_sizes[row]
            sums = sums[0], sums[1] - shift, curvature
            if settings.has_thresholds:
                sums = _reduce_curvature(
                    settings, sums, index, batch, matrix, row, records, progress
                )
        count = _take_step(settings, sums, index, batch) if settings.takes_steps else 0.0

        # These execute during the step's latency, and a misprediction below does not discard them.
        upcoming_row = rows[index + _ROW_DISTANCE]
        prefetch_element(binary_offsets, upcoming_row + _ONE)
        prefetch_element(valued_offsets, upcoming_row + _ONE)
        prefetch_element(base_margins, upcoming_row)
        prefetch_entries(matrix, rows[index + _ENTRY_DISTANCE])
        upcoming_row = rows[index + _RECORD_DISTANCE]
        prefetch_records(binary_offsets, matrix.binary_indices, upcoming_row, records)
        prefetch_records(valued_offsets, matrix.valued_indices, upcoming_row, records)
        prefetch_records(valued_offsets, matrix.valued_indices, upcoming_row, valued_sums)
        if count == 0:
            continue

        old_dual, change = duals[row], int(count * settings.quantum)
        duals[row] = new_dual = old_dual + change
        offset_step = count * (settings.quantum * settings.dual_unit * settings.safety_factor)
        update_binary_entries(matrix, row, change, offset_step, records)
        scales = settings.product_scales
        update_valued_entries(
            matrix, row, old_dual, new_dual, offset_step, scales, records, valued_sums
        )
    return int(nonzero_count)


@compile_kernel(_nrt=False)
def _reduce_curvature(
    settings: PassSettings,
    sums: RowSums,
    index: int,
    batch: Floats,
    matrix: Matrix,
    row: np.uint64,
    records: Records,
    progress: np.float32,
) -> RowSums:
    """Halve the curvature while it still bounds the mean curvature over the resulting step.

    A weight of 0 adds no curvature. With its outlier included, the step would be far too short to
    take v_j across the soft threshold.
    """
    step, _, _ = _compute_step(settings, sums, index, batch)
    while True:
        trial_sums = sums[0], sums[1], sums[2] / 2
        trial_step, _, _ = _compute_step(settings, trial_sums, index, batch)
        if not abs(trial_step) > _MIN_STEP_GROWTH * abs(step):
            return sums
        offset_step = trial_step * batch[_WEIGHT + index] * settings.safety_factor
        if measure_secant_curvature(matrix, row, records, progress, offset_step) > trial_sums[2]:
            return sums
        sums, step = trial_sums, trial_step


@compile_inline_kernel
def _compute_step(
    settings: PassSettings, sums: RowSums, index: int, batch: Floats
) -> tuple[float, float, float]:
    """Return the step per unit of row weight, the margin and the curvature."""
    margin, weight = sums[0] + sums[1], batch[_WEIGHT + index]
    curvature = sums[2] * (weight * (settings.safety_factor * settings.curvature_factor))
    step = compute_coordinate_step(
        settings.loss,
        batch[_DUAL + index],
        batch[_LABEL + index],
        batch[_MATCHING_MARGIN + index],
        margin,
        curvature,
    )
    return step, margin, curvature


@compile_inline_kernel
def _take_step(settings: PassSettings, sums: RowSums, index: int, batch: Floats) -> float:
    """Record the step of one row in batch, and return it as a number of quanta."""
    weight, step_unit = batch[_WEIGHT + index], settings.quantum * settings.dual_unit
    step, margin, curvature = _compute_step(settings, sums, index, batch)
    count = 0.0 if np.isnan(step) else np.rint(step * (weight * (1.0 / step_unit)))
    count = min(batch[_MAX_COUNT + index], max(batch[_MIN_COUNT + index], count))
    batch[_MARGIN + index], batch[_CURVATURE + index] = margin, curvature
    batch[_STEP + index], batch[_ALPHA_STEP + index] = step, count * step_unit
    return count


@compile_kernel()
def _measure_steps(loss: int, size: int, batch: Floats) -> None:
    for index in range(size):
        weight, curvature = batch[_WEIGHT + index], batch[_CURVATURE + index]
        step = batch[_ALPHA_STEP + index] / weight
        batch[_MOVEMENT + index] = curvature * step * batch[_ALPHA_STEP + index]
        batch[_RESIDUAL + index] = weight * estimate_rounding_residual(
            loss,
            batch[_DUAL + index] + step,
            batch[_LABEL + index],
            batch[_MARGIN + index] + curvature * step,
            curvature,
            step - batch[_STEP + index],
        )


@compile_kernel(inline="always")
def _expand_runs(run_starts: Integers, run_length: int, total_row_count: int) -> tuple[Words, int]:
    """Return the rows in order, padded with row 0 for prefetching, and their number."""
    order = np.zeros(len(run_starts) * run_length + _ROW_DISTANCE, np.uint64)
    row_count = 0
    for start in run_starts:
        for row in range(start, min(start + run_length, total_row_count)):
            order[row_count] = row
            row_count += 1
    return order, row_count
