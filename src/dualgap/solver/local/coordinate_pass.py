"""The local solver: coordinate ascent on a worker's duals.

For row i, with each sparse feature's record as in RECORD_TYPE,

    margin    = sum_j x_ij * soft(start_j + offset_j + progress * slope_j, threshold_j)
    start_j   = weight_j + sign(weight_j) * threshold_j
    curvature = sum_j x_ij^2 * gain_j,      gain_j = sigma_j / (l2 + rho_j)

where offset_j grows by gain_j times this worker's own change of v_j, and progress rises from 0 to 1
during the pass. The dense block adds a linear term in the coordinates T x, in which its gain is a
scalar. The step is rounded to a multiple of the quantum. The same loads give the base margin.

Sums are exact: each thread has its own for private records, and adds atomically to the others.
For the dense block and for private records, each thread acts as a worker of its own. Other offsets
are shared without atomics: they only steer the steps.
"""

from typing import Any, NamedTuple

import numpy as np

from dualgap.runtime.intrinsics import (
    add_element,
    fuse_multiply_add,
    get_element_address,
    prefetch_address,
    prevent_unrolling,
)
from dualgap.runtime.kernels import compile_inline_kernel, compile_kernel
from dualgap.solver.kernels.arrays import Floats, Integers, Records
from dualgap.solver.kernels.fixed_point import ProductScales, split_product
from dualgap.solver.kernels.vectors import (
    LANE_COUNT,
    create_zeros,
    load_fields,
    load_short_fields,
    load_vector,
    multiply_add,
    store_vector,
    sum_elements,
    sum_lanes,
    sum_products,
)
from dualgap.solver.local.batches import (
    BATCH_SIZE,
    DUAL,
    DUAL_SCALE,
    LABEL,
    LOWER,
    MARGIN,
    NEW_DUAL,
    SCRATCH_FIELDS,
    UPPER,
    WEIGHT,
    RowSettings,
    add_probe_sums,
    add_row_sums,
    load_batch,
    stack_probes,
    transform_dense,
)
from dualgap.solver.local.block_table import SHARED, BlockTable
from dualgap.solver.local.chunks import (
    PRIVATE_ENDS,
    PRIVATE_GROUP_SIZE,
    ROW_COUNT,
    SHARED_ENDS,
    VALUED_ENDS,
    Chunk,
    Visits,
    shuffle_chunk,
)
from dualgap.solver.local.decoder import decode_chunk
from dualgap.solver.local.feature_space import rank_chunk
from dualgap.solver.local.records import (
    SparseRecords,
    is_compact_alias,
    is_wide_alias,
    read_compact_alias,
    read_wide_alias,
)
from dualgap.solver.losses.kernels import (
    compute_coordinate_step,
    compute_dual_slack,
    compute_matching_margin,
    estimate_rounding_residual,
)
from dualgap.solver.losses.logistic import bound_dual_curvature
from dualgap.solver.method.penalty import apply_soft_threshold
from dualgap.solver.parameters import DualRepair

# Lanes of load_fields(record, "threshold"), and of load_short_fields(record, "weight").
_SLOPE, _OFFSET, _GAIN = 1, 2, 3
_SHORT_GAIN, _SHORT_SLOPE, _SHORT_WEIGHT = range(3)
# _STEP is the unrounded step per unit of row weight. The last three are terms of PassMeasures.
_MATCHING_MARGIN, _LOCAL_MARGIN, _CURVATURE, _STEP, _MEASURES = SCRATCH_FIELDS[:5]
MEASURE_COUNT = 3
# The rows of ThreadState.probe_sums: after every visit, before first visits, and before others.
AFTER_VISITS, BEFORE_FIRST_VISITS, BEFORE_LATER_VISITS = range(3)
_GOLDEN_RATIO = (1 + 5**0.5) / 2
# A step reduces the local margin's error if its curvature and the dual term's sum to more than half
# of the row's curvature.
_STABLE_CURVATURE_FACTOR = 0.51
# Shared and valued records are prefetched this many entries ahead, and so are the first private
# records of the row that is this many rows ahead.
_ENTRY_DISTANCE, _ROW_DISTANCE, _UNCACHED_ENTRY_COUNT = 32, 3, 12
Sums = tuple[float, float, float]


class PassSettings(NamedTuple):
    """quantum is in units of dual_unit. With is_repair, a row's step is its slack times the product
    of its dense values and DenseModel.slopes, in place of a coordinate step."""

    rows: RowSettings
    has_thresholds: bool
    is_repair: bool
    quantum: float
    curvature_factor: float
    inactive_fraction: float
    scales: ProductScales
    repair: DualRepair
    probes: Floats = stack_probes(())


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


class ThreadState(NamedTuple):
    """A thread's copy of the private records, its sums and its buffers.

    private_sums and dense_sums have both limbs of each valued change.
    """

    private: Records
    private_sums: Integers
    dense_offsets: Floats
    dense_sums: Integers
    row_sums: Floats
    probe_sums: Floats
    measures: Floats
    batch: Floats
    dense: Floats
    transformed: Floats


class Progress(NamedTuple):
    """The progress of the shared and of the private slopes before some rows, and its increases."""

    shared: float
    shared_increase: float
    private: float
    private_increase: float


class Call(NamedTuple):
    """Unless shuffle_seed is 0, the rows of each chunk are visited in random order."""

    visits: Visits
    progress: Progress
    has_row_sums: bool = False
    shuffle_seed: int = 0


@compile_kernel(_nrt=False)
def visit_tiles(
    settings: PassSettings,
    table: BlockTable,
    call: Call,
    duals: Integers,
    model: DenseModel,
    records: SparseRecords,
    state: ThreadState,
    chunks: tuple[Chunk, Chunk],
) -> int:
    """Take a step for each row of the call, none of which may repeat, and return their number."""
    stop = row_count = 0
    tile_count, batch, dense = len(call.visits.tiles), state.batch, state.dense
    while stop < tile_count:
        first, stop = stop, decode_chunk(table, call.visits, stop, chunks[0])
        rank_chunk(records.numbering, records.slots, chunks[0], False)
        if call.shuffle_seed:
            shuffle_chunk(chunks[0], call.shuffle_seed + first, chunks[1])
        chunk = chunks[1 if call.shuffle_seed else 0]
        count = chunk.status[ROW_COUNT]
        for entry in range(_ENTRY_DISTANCE):
            _prefetch_record(records.words, chunk.shared[entry] * (4 if records.is_wide else 2))
            _prefetch_record(state.private, chunk.private[entry])
        for start in range(0, count, BATCH_SIZE):
            size = min(BATCH_SIZE, count - start)
            load_batch(settings.rows, chunk, start, size, duals, model.weights, batch, dense)
            transform_dense(model.transform, dense, size, state.transformed)
            _match_margins(settings.rows.loss, size, batch)
            fraction = (stop - first) / (tile_count * count)
            progress = _select_progress(
                call.progress, first / tile_count + start * fraction, fraction
            )
            rows = start, size, row_count
            _take_steps(settings, chunk, rows, progress, model, records, state)
            for index in range(size):
                position = np.uint64(chunk.positions[np.uint64(start + index)])
                duals[position] = batch[NEW_DUAL + index]
            _add_dense_changes(model.scales, size, batch, dense, state.dense_sums)
            if call.has_row_sums:
                add_row_sums(settings.rows, settings.repair, size, batch, state.row_sums)
            before = BEFORE_FIRST_VISITS if call.has_row_sums else BEFORE_LATER_VISITS
            for field, sums in (NEW_DUAL, AFTER_VISITS), (DUAL, before):
                probe_sums = state.probe_sums[sums]
                add_probe_sums(settings.rows, settings.probes, field, size, batch, probe_sums)
            _measure_steps(settings, size, batch, state.measures)
            row_count += size
    return row_count


@compile_inline_kernel
def _select_progress(progress: Progress, start: float, length: float) -> Progress:
    shared, shared_increase, private, private_increase = progress
    return Progress(
        shared + start * shared_increase,
        length * shared_increase,
        private + start * private_increase,
        length * private_increase,
    )


@compile_kernel(_nrt=False)
def _match_margins(loss: int, size: int, batch: Floats) -> None:
    for index in range(size):
        dual = batch[DUAL + index] * batch[DUAL_SCALE + index]
        batch[_MATCHING_MARGIN + index] = compute_matching_margin(loss, dual, batch[LABEL + index])


@compile_kernel(_nrt=False)
def _add_dense_changes(
    scales: Floats, size: int, batch: Floats, dense: Floats, sums: Integers
) -> None:
    for column in range(len(dense)):
        column_scales = ProductScales(scales[column, 0], scales[column, 1])
        for limb in range(2 if column_scales.fraction_scale else 1):
            total = 0
            for index in range(size):
                new = split_product(batch[NEW_DUAL + index], dense[column, index], column_scales)
                old = split_product(batch[DUAL + index], dense[column, index], column_scales)
                total += new[1] - old[1] if limb else new[0] - old[0]
            sums[limb, column] += total


@compile_kernel(_nrt=False)
def _take_steps(
    settings: PassSettings,
    chunk: Chunk,
    rows: tuple[int, int, int],
    progress: Progress,
    model: DenseModel,
    records: SparseRecords,
    state: ThreadState,
) -> None:
    """rows has the batch's start in chunk, its size, and its start in the call.

    progress has the increases for one row.
    """
    (start, size, call_row), batch, transformed = rows, state.batch, state.transformed
    loss, offsets, width = settings.rows.loss, state.dense_offsets, len(model.slopes)
    inverse_quantum = 1.0 / settings.quantum
    for index in range(size):
        private = progress.private + (index + 1) * progress.private_increase
        common = progress.shared + (index + 1) * progress.shared_increase
        sums = _sum_row(settings, chunk, start + index, records, state, private, common)
        changes = squares = create_zeros(np.float64, LANE_COUNT)
        for lane in range(0, width, LANE_COUNT):
            prevent_unrolling()
            values = load_vector(transformed, index * width + lane)
            point = multiply_add(
                load_vector(model.slopes, lane), private, load_vector(offsets, lane)
            )
            changes = multiply_add(values, point, changes)
            squares = multiply_add(values, values, squares)
        margin, weight = batch[MARGIN + index] + sums[0], batch[WEIGHT + index]
        local_margin = margin + sums[1] + sum_lanes(changes)
        curvature = model.gain * sum_lanes(squares) + sums[2]
        min_curvature = _STABLE_CURVATURE_FACTOR * weight * curvature
        curvature *= weight * settings.curvature_factor
        old_dual, label = batch[DUAL + index], batch[LABEL + index]
        dual = old_dual * batch[DUAL_SCALE + index]
        if settings.is_repair:
            slope = sum_products(transformed, index * width, model.slopes, 0, width)
            # With this dither, steps below the quantum are rounded without bias.
            dither = ((call_row + index) * _GOLDEN_RATIO % 1.0 - 0.5) * batch[DUAL_SCALE + index]
            step = slope * compute_dual_slack(loss, dual, label) + dither * settings.quantum
            if len(model.dual_changes):
                step = model.dual_changes[call_row + index] * batch[DUAL_SCALE + index]
        else:
            matching = batch[_MATCHING_MARGIN + index]
            step_curvature = curvature
            if settings.curvature_factor < _STABLE_CURVATURE_FACTOR:
                min_curvature -= bound_dual_curvature(dual, label, matching, local_margin)
                step_curvature = max(curvature, min_curvature)
            step = compute_coordinate_step(
                loss, dual, label, matching, local_margin, step_curvature
            )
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
        upcoming = np.int64(chunk.ends[PRIVATE_ENDS, np.uint64(start + index + _ROW_DISTANCE)])
        for entry in range(_UNCACHED_ENTRY_COUNT):
            _prefetch_record(state.private, chunk.private[np.uint64(upcoming + entry)])
        if change != 0.0:
            dense_step = change * (settings.rows.dual_unit * model.gain)
            for lane in range(0, width, LANE_COUNT):
                prevent_unrolling()
                values = load_vector(transformed, index * width + lane)
                store_vector(
                    offsets, lane, multiply_add(values, dense_step, load_vector(offsets, lane))
                )
            _update_records(settings, chunk, start + index, old_dual, change, records, state)


@compile_inline_kernel
def _prefetch_record(records: Any, number: Any) -> None:
    prefetch_address(get_element_address(records, number), True)


@compile_inline_kernel
def _list_entries(chunk: Chunk, kind: int, row: int) -> range:
    ends = chunk.ends
    return range(np.uint64(ends[kind, np.uint64(row)]), np.uint64(ends[kind, np.uint64(row + 1)]))


@compile_inline_kernel
def _list_groups(chunk: Chunk, row: int) -> range:
    start, stop = (
        chunk.ends[PRIVATE_ENDS, np.uint64(row)],
        chunk.ends[PRIVATE_ENDS, np.uint64(row + 1)],
    )
    return range(start // PRIVATE_GROUP_SIZE, stop // PRIVATE_GROUP_SIZE)


@compile_inline_kernel
def _sum_row(
    settings: PassSettings,
    chunk: Chunk,
    row: int,
    records: SparseRecords,
    state: ThreadState,
    private: float,
    common: float,
) -> Sums:
    """Return the base margin, its local change and the curvature."""
    sums, distance = (0.0, 0.0, 0.0), np.uint64(_ENTRY_DISTANCE)
    if records.is_wide:
        for entry in _list_entries(chunk, SHARED_ENDS, row):
            prevent_unrolling()
            _prefetch_record(records.wide, chunk.shared[entry + distance])
            record = records.wide[chunk.shared[entry]]
            if is_wide_alias(record):
                record = state.private[read_wide_alias(record)]
                sums = _add_entry(sums, record, settings, 1.0, private)
            else:
                sums = _add_entry(sums, record, settings, 1.0, common)
    else:
        totals, change = create_zeros(np.float64, 4), 0.0
        for entry in _list_entries(chunk, SHARED_ENDS, row):
            prevent_unrolling()
            _prefetch_record(records.compact, chunk.shared[entry + distance])
            short = records.compact[chunk.shared[entry]]
            if is_compact_alias(short):
                record = state.private[read_compact_alias(short)]
                sums = _add_entry(sums, record, settings, 1.0, private)
            else:
                fields = load_short_fields(short, "weight")
                totals = totals + fields
                change = fuse_multiply_add(fields[_SHORT_GAIN], np.float64(short.change), change)
        change = change * settings.rows.dual_unit + common * totals[_SHORT_SLOPE]
        sums = sums[0] + totals[_SHORT_WEIGHT], sums[1] + change, sums[2] + totals[_SHORT_GAIN]
    if settings.has_thresholds:
        for entry in _list_entries(chunk, PRIVATE_ENDS, row):
            prevent_unrolling()
            sums = _add_entry(sums, state.private[chunk.private[entry]], settings, 1.0, private)
    else:
        own = _sum_private(state.private, chunk, row, private)
        sums = sums[0] + own[0], sums[1] + own[1], sums[2] + own[2]
    for entry in _list_entries(chunk, VALUED_ENDS, row):
        prevent_unrolling()
        number = _resolve_valued_alias(records, chunk.valued[entry])
        upcoming = chunk.valued[entry + distance]
        _prefetch_record(_select_records(records, state, upcoming), upcoming % SHARED)
        is_slot = upcoming >= SHARED
        limbs = records.slot_sums if is_slot else state.private_sums
        _prefetch_record(limbs, 2 * (upcoming % SHARED))
        record = _select_records(records, state, number)[np.uint64(number % SHARED)]
        progress = common if number >= SHARED else private
        sums = _add_entry(sums, record, settings, chunk.values[entry], progress)
    return sums


@compile_inline_kernel
def _resolve_valued_alias(records: SparseRecords, number: Any) -> Any:
    if number >= SHARED:
        record = records.slot_records[np.uint64(number % SHARED)]
        if is_wide_alias(record):
            return read_wide_alias(record)
    return number


@compile_kernel(inline="always")
def _select_records(records: SparseRecords, state: ThreadState, number: Any) -> Records:
    return records.slot_records if number >= SHARED else state.private


@compile_inline_kernel
def _sum_private(records: Records, chunk: Chunk, row: int, progress: float) -> Sums:
    """The same as _add_entry for values of 1 and thresholds of 0, in vectors."""
    margin, fields, numbers = 0.0, create_zeros(np.float32, 4), chunk.private
    for group in _list_groups(chunk, row):
        prevent_unrolling()
        entry = PRIVATE_GROUP_SIZE * group
        first, second = records[numbers[np.uint64(entry)]], records[numbers[np.uint64(entry + 1)]]
        third = records[numbers[np.uint64(entry + 2)]]
        fourth = records[numbers[np.uint64(entry + 3)]]
        margin += (first.weight + second.weight) + (third.weight + fourth.weight)
        pair = load_fields(first, "threshold") + load_fields(second, "threshold")
        other_pair = load_fields(third, "threshold") + load_fields(fourth, "threshold")
        fields = fields + (pair + other_pair)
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
def _update_private_record(record: Any, step: Any, change: Any) -> None:
    record.offset += record.gain * step
    record.change += change


@compile_inline_kernel
def _update_records(
    settings: PassSettings,
    chunk: Chunk,
    row: int,
    old_dual: float,
    change: float,
    records: SparseRecords,
    state: ThreadState,
) -> None:
    step, integer = np.float32(change * settings.rows.dual_unit), np.int64(change)
    is_cross_thread = settings.rows.is_cross_thread
    for entry in _list_entries(chunk, SHARED_ENDS, row):
        prevent_unrolling()
        rank = np.int64(chunk.shared[entry])
        if records.is_wide:
            record = records.wide[chunk.shared[entry]]
            if is_wide_alias(record):
                _update_private_record(state.private[read_wide_alias(record)], step, integer)
                continue
            record.offset += record.gain * step
        else:
            short = records.compact[chunk.shared[entry]]
            if is_compact_alias(short):
                _update_private_record(state.private[read_compact_alias(short)], step, integer)
                continue
        word = 4 * rank + 1 if records.is_wide else 2 * rank
        add_element(records.words, word, integer, is_cross_thread)
    for group in _list_groups(chunk, row):
        prevent_unrolling()
        for lane in range(PRIVATE_GROUP_SIZE):
            record = state.private[chunk.private[np.uint64(PRIVATE_GROUP_SIZE * group + lane)]]
            _update_private_record(record, step, integer)
    for entry in _list_entries(chunk, VALUED_ENDS, row):
        prevent_unrolling()
        number, value = _resolve_valued_alias(records, chunk.valued[entry]), chunk.values[entry]
        index, is_slot = np.int64(number % SHARED), number >= SHARED
        record = _select_records(records, state, number)[np.uint64(index)]
        record.offset += np.float32(record.gain * (step * value))
        sums = records.slot_sums if is_slot else state.private_sums
        old = split_product(old_dual, value, settings.scales)
        new = split_product(old_dual + change, value, settings.scales)
        add_element(sums, 2 * index, new[0] - old[0], is_cross_thread and is_slot)
        if settings.scales.fraction_scale:
            add_element(sums, 2 * index + 1, new[1] - old[1], is_cross_thread and is_slot)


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
        batch[_MEASURES + 2 * BATCH_SIZE + index] = weight * residual if weight > 0 else 0.0
    for index in range(MEASURE_COUNT):
        measures[index] += sum_elements(batch, _MEASURES + index * BATCH_SIZE, size)
