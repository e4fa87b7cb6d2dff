"""The local solver: coordinate ascent on a worker's duals.

For row i, with each sparse feature's record as in RECORD_TYPE,

    margin    = sum_j x_ij * soft(start_j + offset_j + progress * slope_j, threshold_j)
    start_j   = weight_j + sign(weight_j) * threshold_j
    curvature = sum_j x_ij^2 * gain_j,      gain_j = sigma_j / (l2 + rho_j)

where offset_j grows by gain_j times this worker's own change of v_j, and progress rises from 0 to 1
during the pass. The dense block adds a linear term in the coordinates T x, in which its gain is a
scalar. The step is rounded to a multiple of the quantum. The same loads give the base margin.

Sums are exact: each thread has its own for private features, and adds atomically to the others.
For the dense block, and for private features whose rows are spread over all threads, each thread
acts as a worker of its own. Other offsets are shared without atomics: they only steer the steps.
"""

from typing import Any, NamedTuple

import numpy as np

from dualgap.runtime.intrinsics import add_element
from dualgap.runtime.kernels import compile_inline_kernel, compile_kernel
from dualgap.solver.kernels.arrays import Flags, Floats, Integers, Records
from dualgap.solver.kernels.fixed_point import ProductScales, split_product
from dualgap.solver.kernels.vectors import (
    LANE_COUNT,
    create_zeros,
    load_fields,
    load_vector,
    store_vector,
    sum_elements,
    sum_lanes,
    sum_products,
)
from dualgap.solver.local.batches import (
    ADDRESS,
    BATCH_SIZE,
    DUAL,
    DUAL_SCALE,
    LABEL,
    LOWER,
    MARGIN,
    NEW_DUAL,
    POSITION,
    ROW_DISTANCE,
    SCRATCH_FIELDS,
    UPPER,
    WEIGHT,
    RowSettings,
    add_row_sums,
    is_private,
    list_rows,
    load_batch,
    prefetch_rows,
    prefetch_slots,
    sum_dense_products,
    transform_dense,
)
from dualgap.solver.local.matrix import PRIVATE_COUNT, Entries, RowTable, read_entries
from dualgap.solver.method.losses import (
    compute_coordinate_step,
    compute_dual_slack,
    compute_matching_margin,
    estimate_rounding_residual,
)
from dualgap.solver.method.penalty import apply_soft_threshold
from dualgap.solver.parameters import DualRepair

# All that the pass needs for one feature, in half a cache line. weight is that of the base model.
# change is the exact change of the binary limb of v. An offset starts within +-threshold.
_FLOAT_FIELDS = [(name, "f4") for name in ("threshold", "slope", "offset", "gain")]
RECORD_TYPE = np.dtype([("weight", "f8"), ("change", "i8"), *_FLOAT_FIELDS], align=True)
# Lanes of load_fields(record, "threshold").
_SLOPE, _OFFSET, _GAIN = 1, 2, 3
# _STEP is the unrounded step per unit of row weight. The last three are terms of PassMeasures.
_MATCHING_MARGIN, _LOCAL_MARGIN, _CURVATURE, _STEP, _MEASURES = SCRATCH_FIELDS[:5]
MEASURE_COUNT = 3
_GOLDEN_RATIO = (1 + 5**0.5) / 2
Sums = tuple[float, float, float]


class PassSettings(NamedTuple):
    """quantum is in units of dual_unit. With is_repair, a row's step is its slack times the product
    of its dense values and DenseModel.slopes, in place of a coordinate step."""

    rows: RowSettings
    run_length: int
    has_thresholds: bool
    is_repair: bool
    quantum: float
    curvature_factor: float
    inactive_fraction: float
    scales: ProductScales
    repair: DualRepair


class DenseModel(NamedTuple):
    """transform is that of transform_dense, and slopes is as wide, in the coordinates T x.

    scales has the ProductScales of each column. Unless dual_changes is empty, it has the step of
    each row of a repair, in units of dual_unit.
    """

    weights: Floats
    transform: Floats
    slopes: Floats
    gain: float
    scales: Floats
    dual_changes: Floats = np.zeros(0)


class SparseState(NamedTuple):
    """words is records as four int64 each. valued_sums has the two limbs of each slot's change."""

    records: Records
    words: Integers
    valued_sums: Integers


class ThreadState(NamedTuple):
    """Only shared is common to all threads. dense_sums has both limbs of each column's change."""

    shared: SparseState
    private: SparseState
    is_spread: Flags
    dense_offsets: Floats
    dense_sums: Integers
    row_sums: Floats
    measures: Floats


class Progress(NamedTuple):
    """The progress of the shared and of the private slopes before some runs, and its increases."""

    shared: float
    shared_increase: float
    private: float
    private_increase: float


@compile_kernel()
def visit_runs(
    settings: PassSettings,
    table: RowTable,
    runs: Integers,
    progress: Progress,
    is_first_visit: bool,
    duals: Integers,
    model: DenseModel,
    state: ThreadState,
) -> int:
    """Take a step for each row of runs, none of which may repeat, and return their number."""
    rows, row_count, batch, dense = list_rows(table, runs, settings.run_length, len(model.weights))
    transformed = np.empty((BATCH_SIZE, len(model.slopes)))
    for start in range(0, row_count, BATCH_SIZE):
        size = min(BATCH_SIZE, row_count - start)
        load_batch(settings.rows, table, rows, start, size, duals, model.weights, batch, dense)
        transform_dense(model.transform, dense, size, transformed)
        _match_margins(settings.rows.loss, size, batch)
        _take_steps(settings, rows, start, size, progress, batch, transformed, model, duals, state)
        for column in range(len(dense)):
            scales = ProductScales(model.scales[column, 0], model.scales[column, 1])
            new = sum_dense_products(batch, NEW_DUAL, size, dense[column], scales)
            old = sum_dense_products(batch, DUAL, size, dense[column], scales)
            state.dense_sums[0, column] += new[0] - old[0]
            state.dense_sums[1, column] += new[1] - old[1]
        if is_first_visit:
            add_row_sums(settings.rows, settings.repair, size, batch, state.row_sums)
        _measure_steps(settings, size, batch, state.measures)
    return row_count


@compile_kernel(_nrt=False)
def _match_margins(loss: int, size: int, batch: Floats) -> None:
    for index in range(size):
        dual = batch[DUAL + index] * batch[DUAL_SCALE + index]
        batch[_MATCHING_MARGIN + index] = compute_matching_margin(loss, dual, batch[LABEL + index])


@compile_inline_kernel
def _take_steps(
    settings: PassSettings,
    rows: Integers,
    start: int,
    size: int,
    progress: Progress,
    batch: Floats,
    transformed: Floats,
    model: DenseModel,
    duals: Integers,
    state: ThreadState,
) -> None:
    loss, offsets, width = settings.rows.loss, state.dense_offsets, len(model.slopes)
    inverse_quantum, row_fraction = 1.0 / settings.quantum, 1.0 / (len(rows) - ROW_DISTANCE)
    for index in range(size):
        entries = read_entries(rows[np.uint64(start + index), ADDRESS])
        fraction = (start + index + 1) * row_fraction
        private = progress.private + fraction * progress.private_increase
        common = progress.shared + fraction * progress.shared_increase
        sums = _sum_row(entries, settings, state, private, common)
        changes = squares = create_zeros(np.float64, LANE_COUNT)
        for lane in range(0, width, LANE_COUNT):
            values = load_vector(transformed, index * width + lane)
            model_change = load_vector(model.slopes, lane) * private + load_vector(offsets, lane)
            changes = changes + values * model_change
            squares = squares + values * values
        margin, weight = batch[MARGIN + index] + sums[0], batch[WEIGHT + index]
        local_margin = margin + sums[1] + sum_lanes(changes)
        curvature = model.gain * sum_lanes(squares) + sums[2]
        curvature *= weight * settings.curvature_factor
        old_dual, label = batch[DUAL + index], batch[LABEL + index]
        dual = old_dual * batch[DUAL_SCALE + index]
        if settings.is_repair:
            slope = sum_products(transformed, index * width, model.slopes, 0, width)
            # With this dither, steps below the quantum are rounded without bias.
            dither = ((start + index) * _GOLDEN_RATIO % 1.0 - 0.5) * batch[DUAL_SCALE + index]
            step = slope * compute_dual_slack(loss, dual, label) + dither * settings.quantum
            if len(model.dual_changes):
                step = model.dual_changes[start + index] * batch[DUAL_SCALE + index]
        else:
            matching = batch[_MATCHING_MARGIN + index]
            step = compute_coordinate_step(loss, dual, label, matching, local_margin, curvature)
        count = np.rint(step * (weight * (inverse_quantum / settings.rows.dual_unit)))
        # These are exact, because quantum is a power of two: duals stay feasible for any step.
        min_count = np.ceil((batch[LOWER + index] - old_dual) * inverse_quantum)
        max_count = np.floor((batch[UPPER + index] - old_dual) * inverse_quantum)
        count = min(max_count, max(min_count, count)) if count == count else 0.0
        change = settings.quantum * count
        batch[MARGIN + index], batch[_LOCAL_MARGIN + index] = margin, local_margin
        batch[_CURVATURE + index], batch[_STEP + index] = curvature, step
        batch[NEW_DUAL + index] = old_dual + change
        # These execute during the step's latency, and a misprediction below does not discard them.
        upcoming = prefetch_rows(
            rows, start + index, state.private.words, state.shared.words, state.is_spread, True
        )
        prefetch_slots(upcoming, state.private.valued_sums, state.shared.valued_sums)
        if change != 0.0:
            duals[np.uint64(rows[np.uint64(start + index), POSITION])] = np.int64(old_dual + change)
            dense_step = change * (settings.rows.dual_unit * model.gain)
            for lane in range(0, width, LANE_COUNT):
                values = load_vector(transformed, index * width + lane)
                store_vector(offsets, lane, load_vector(offsets, lane) + values * dense_step)
            _update_records(settings, entries, old_dual, change, state)


@compile_kernel(inline="always")
def _get_record(state: ThreadState, number: int) -> Any:
    records = state.private.records if is_private(number, state.is_spread) else state.shared.records
    return records[number]


@compile_inline_kernel
def _sum_row(
    entries: Entries, settings: PassSettings, state: ThreadState, private: float, common: float
) -> Sums:
    """Return the base margin, its local change and the curvature."""
    records, shared = state.private.records, state.shared.records
    sums, start = (0.0, 0.0, 0.0), entries.unspread_count
    if settings.has_thresholds:
        for entry in range(start, entries.private_count):
            sums = _add_entry(sums, records[entries.private[entry]], settings, 1.0, private)
        for entry in range(entries.shared_count):
            sums = _add_entry(sums, shared[entries.shared[entry]], settings, 1.0, common)
    else:
        own = _sum_records(records, entries.private, start, entries.private_count, private)
        other = _sum_records(shared, entries.shared, 0, entries.shared_count, common)
        sums = own[0] + other[0], own[1] + other[1], own[2] + other[2]
    for entry in range(entries.unspread_count):
        number = entries.private[entry]
        progress = private if is_private(number, state.is_spread) else common
        sums = _add_entry(sums, _get_record(state, number), settings, 1.0, progress)
    for entry in range(entries.valued_count):
        number, value = entries.valued[entry], entries.values[entry]
        progress = private if is_private(number, state.is_spread) else common
        sums = _add_entry(sums, _get_record(state, number), settings, value, progress)
    return sums


@compile_inline_kernel
def _sum_records(records: Records, numbers: Any, start: int, stop: int, progress: float) -> Sums:
    """The same as _add_entry for values of 1 and thresholds of 0, in vectors."""
    margin, fields = 0.0, create_zeros(np.float32, 4)
    for entry in range(start, stop):
        margin += records[numbers[entry]].weight
        fields = fields + load_fields(records[numbers[entry]], "threshold")
    return margin, fields[_OFFSET] + progress * fields[_SLOPE], np.float64(fields[_GAIN])


@compile_inline_kernel
def _add_entry(
    sums: Sums, record: Any, settings: PassSettings, value: float, progress: float
) -> Sums:
    change, gain = record.offset + progress * record.slope, record.gain
    if settings.has_thresholds:
        threshold = np.float64(record.threshold)
        point = record.weight + np.sign(record.weight) * threshold + change
        change = apply_soft_threshold(point, threshold) - record.weight
        gain *= abs(point) >= settings.inactive_fraction * threshold
    margin, curvature = value * record.weight, value * value * gain
    return sums[0] + margin, sums[1] + value * change, sums[2] + curvature


@compile_inline_kernel
def _update_records(
    settings: PassSettings, entries: Entries, old_dual: float, change: float, state: ThreadState
) -> None:
    step, integer = np.float32(change * settings.rows.dual_unit), np.int64(change)
    for entry in range(entries.unspread_count):
        record = _get_record(state, entries.private[entry])
        record.offset += record.gain * step
        state.private.records[entries.private[entry]].change += integer
    for entry in range(entries.unspread_count, entries.private_count):
        record = state.private.records[entries.private[entry]]
        record.offset += record.gain * step
        record.change += integer
    for entry in range(entries.shared_count):
        number = np.int64(entries.shared[entry])
        record = state.shared.records[entries.shared[entry]]
        record.offset += record.gain * step
        add_element(state.shared.words, 4 * number + 1, integer, settings.rows.is_cross_thread)
    for entry in range(entries.valued_count):
        value, slot = entries.values[entry], np.int64(entries.slots[entry])
        record = _get_record(state, entries.valued[entry])
        record.offset += np.float32(record.gain * (step * value))
        sums = state.private.valued_sums if slot < PRIVATE_COUNT else state.shared.valued_sums
        is_cross_thread = settings.rows.is_cross_thread and slot >= PRIVATE_COUNT
        old = split_product(old_dual, value, settings.scales)
        new = split_product(old_dual + change, value, settings.scales)
        add_element(sums, 2 * slot, new[0] - old[0], is_cross_thread)
        if settings.scales.fraction_scale:
            add_element(sums, 2 * slot + 1, new[1] - old[1], is_cross_thread)


@compile_kernel(_nrt=False)
def _measure_steps(settings: PassSettings, size: int, batch: Floats, measures: Floats) -> None:
    loss = settings.rows.loss
    for index in range(size):
        weight, label = batch[WEIGHT + index], batch[LABEL + index]
        scale = batch[DUAL_SCALE + index]
        dual, curvature = batch[NEW_DUAL + index] * scale, batch[_CURVATURE + index]
        step = (batch[NEW_DUAL + index] - batch[DUAL + index]) * scale
        margin, error = batch[_LOCAL_MARGIN + index] + curvature * step, step - batch[_STEP + index]
        residual = estimate_rounding_residual(loss, dual, label, margin, curvature, error)
        curvature *= weight / settings.curvature_factor
        batch[_MEASURES + index] = curvature * step * step
        batch[_MEASURES + BATCH_SIZE + index] = curvature * compute_dual_slack(loss, dual, label)
        batch[_MEASURES + 2 * BATCH_SIZE + index] = weight * residual
    for index in range(MEASURE_COUNT):
        measures[index] += sum_elements(batch, _MEASURES + index * BATCH_SIZE, size)
