"""The local solver: coordinate ascent on a worker's duals, shared by both methods.

For row i, with each feature's record as in arrays.py,

    margin    = sum_j x_ij * soft(point_j + offset_j, threshold_j)
    curvature = sum_j x_ij^2 * gain_j,      gain_j = sigma_j / (l2 + rho_j)

where offset_j is gain_j times this worker's own change of v_j so far. The step is rounded to a
multiple of the quantum. The same loads give the margin of the base model.
"""

from typing import Any, NamedTuple

import numpy as np

from dualgap.kernels import compile_kernel
from dualgap.solver.arrays import Floats, Integers, Matrix, Records, Words
from dualgap.solver.fixed_point import ProductScales, split_product
from dualgap.solver.intrinsics import prefetch_element
from dualgap.solver.losses import SQUARED, compute_coordinate_step, estimate_rounding_residual
from dualgap.solver.penalty import apply_soft_threshold

# Prefetch distances in rows. Each stage reads what the stage before it has fetched.
_ROW_DISTANCE, _ENTRY_DISTANCE, _RECORD_DISTANCE = 16, 8, 2
# Fewer records stay in the cache, where a prefetch only costs an instruction.
_MIN_PREFETCHED_RECORD_COUNT = 100_000
_ONE = np.uint64(1)


class PassSettings(NamedTuple):
    """The pass visits runs of run_length consecutive rows. quantum is in units of dual_unit."""

    loss: int
    run_length: int
    has_thresholds: bool
    quantum: float
    safety_factor: float
    dual_unit: float
    limit_scale: float
    product_scales: ProductScales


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
) -> tuple[int, int, float]:
    """Update duals, the records' changes, valued_sums and base_margins for the given runs.

    Return the number of rows, the number of nonzeros and the rounding residual.
    """
    binary_offsets, binary_indices, valued_offsets, valued_indices, values, intercept = matrix
    loss, quantum, dual_unit = settings.loss, settings.quantum, settings.dual_unit
    order, row_count = _expand_runs(run_starts, settings.run_length, len(duals))
    nonzero_count, rounding_residual = np.uint64(0), 0.0
    for index in range(row_count):
        row = order[index + _ROW_DISTANCE]
        prefetch_element(binary_offsets, row + _ONE)
        prefetch_element(valued_offsets, row + _ONE)
        prefetch_element(labels, row)
        prefetch_element(weights, row)
        prefetch_element(duals, row)
        prefetch_element(base_margins, row)
        row = order[index + _ENTRY_DISTANCE]
        for distance in (0, 16, 32, 48):
            prefetch_element(binary_indices, np.int64(binary_offsets[row]) + distance)
        prefetch_element(valued_indices, valued_offsets[row])
        prefetch_element(values, valued_offsets[row])
        prefetch_element(values, valued_offsets[row + _ONE])
        if len(records) >= _MIN_PREFETCHED_RECORD_COUNT:
            row = order[index + _RECORD_DISTANCE]
            for entry in range(binary_offsets[row], binary_offsets[row + _ONE]):
                prefetch_element(records, binary_indices[entry])
            for entry in range(valued_offsets[row], valued_offsets[row + _ONE]):
                prefetch_element(records, valued_indices[entry])

        row = order[index]
        binary_start, binary_stop = binary_offsets[row], binary_offsets[row + _ONE]
        valued_start, valued_stop = valued_offsets[row], valued_offsets[row + _ONE]
        nonzero_count += (binary_stop - binary_start) + (valued_stop - valued_start)
        sums = (0.0, 0.0, 0.0)
        if intercept >= 0:
            sums = _add_terms(sums, records[intercept], 1.0, False)
        if settings.has_thresholds:
            for entry in range(binary_start, binary_stop):
                sums = _add_terms(sums, records[binary_indices[entry]], 1.0, True)
        else:
            for entry in range(binary_start, binary_stop):
                sums = _add_terms(sums, records[binary_indices[entry]], 1.0, False)
        for entry in range(valued_start, valued_stop):
            sums = _add_terms(sums, records[valued_indices[entry]], values[entry], True)
        base_margins[row], margin, curvature = sums

        label, weight, old_dual = labels[row], weights[row], duals[row]
        # The loss functions take duals per unit of row weight.
        unit = dual_unit / weight
        curvature *= weight * settings.safety_factor
        step = compute_coordinate_step(loss, old_dual * unit, label, margin, curvature)
        limit = np.floor(weight * settings.limit_scale)
        lower = -limit if loss == SQUARED else min(0.0, label * limit)
        upper = limit if loss == SQUARED else max(0.0, label * limit)
        change = _round_step(step / unit, lower - old_dual, upper - old_dual, quantum)
        rounding_residual += weight * estimate_rounding_residual(
            loss,
            (old_dual + change) * unit,
            label,
            margin + curvature * change * unit,
            curvature,
            change * unit - step,
        )
        if change == 0:
            continue

        duals[row] = old_dual + change
        offset_step = change * dual_unit * settings.safety_factor
        if intercept >= 0:
            _update_binary_record(records[intercept], change, np.float32(offset_step))
        for entry in range(binary_start, binary_stop):
            _update_binary_record(records[binary_indices[entry]], change, np.float32(offset_step))
        for entry in range(valued_start, valued_stop):
            record_index, value = valued_indices[entry], values[entry]
            records[record_index].offset += records[record_index].gain * (offset_step * value)
            old_high, old_low = split_product(old_dual, value, settings.product_scales)
            high, low = split_product(old_dual + change, value, settings.product_scales)
            valued_sums[record_index, 0] += high - old_high
            valued_sums[record_index, 1] += low - old_low
    return row_count, int(nonzero_count), rounding_residual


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


@compile_kernel(forceinline=True)
def _add_terms(
    sums: tuple[float, float, float], record: Any, value: float, has_threshold: bool
) -> tuple[float, float, float]:
    """Add one entry to the base margin, the local margin and the curvature."""
    base_weight, local_weight = record.point, record.point + record.offset
    if has_threshold:
        base_weight = apply_soft_threshold(base_weight, record.threshold)
        local_weight = apply_soft_threshold(local_weight, record.threshold)
    return (
        sums[0] + value * base_weight,
        sums[1] + value * local_weight,
        sums[2] + value * value * record.gain,
    )


@compile_kernel(forceinline=True)
def _update_binary_record(record: Any, change: int, offset_step: np.float32) -> None:
    record.offset += record.gain * offset_step
    record.change += change


@compile_kernel(forceinline=True)
def _round_step(step: float, lower: float, upper: float, quantum: float) -> int:
    """Return the multiple of quantum in [lower, upper] that is nearest to step, or 0 for NaN.

    The limits are exact, because quantum is a power of two: duals stay feasible whatever step is.
    """
    inverse = 1.0 / quantum
    count = 0.0 if np.isnan(step) else np.rint(step * inverse)
    return int(min(np.floor(upper * inverse), max(np.ceil(lower * inverse), count)) * quantum)
