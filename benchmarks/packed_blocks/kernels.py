"""The load, the square sums, the evaluation and the coordinate pass, on decoded chunks.

The work for each batch of 64 rows and the coordinate step are the product's.
"""

from typing import NamedTuple

import numpy as np

from benchmarks.packed_blocks.decoder import (
    CHUNK_TILE_COUNT,
    DICTIONARY,
    PRIVATE_ENDS,
    SHARED,
    SHARED_ENDS,
    TARGET_MASK,
    VALUED_ENDS,
    copy_tile,
    create_chunk,
    decode_chunk,
    prefetch_tiles,
    unpack_lists,
)
from benchmarks.packed_blocks.encoder import (
    CODE_LIMIT,
    FIELD_COUNT,
    LANES,
    TIER_BASES,
    TIERS,
    TILE_ROW_COUNT,
    UNCODED,
    VALUED,
)
from benchmarks.packed_blocks.numbering import DIRECT, Numbering, find_rank, locate_word
from benchmarks.packed_blocks.primitives import (
    cast_to_single,
    get_address,
    prefetch_to_level_2,
    set_bits,
)
from dualgap.runtime.kernels import compile_inline_kernel, compile_kernel
from dualgap.solver.certificate.row_sums import SUM_COUNT
from dualgap.solver.kernels.fixed_point import ProductScales, split_product
from dualgap.solver.kernels.intrinsics import add_element, prefetch_element
from dualgap.solver.kernels.vectors import (
    LANE_COUNT,
    create_zeros,
    load_fields,
    load_vector,
    store_vector,
    sum_lanes,
)
from dualgap.solver.local import batches
from dualgap.solver.local.batches import (
    BASE_MARGIN,
    BATCH_SIZE,
    DUAL,
    DUAL_SCALE,
    LABEL,
    LOWER,
    MARGIN,
    NEW_DUAL,
    TERM_COUNT,
    UPPER,
    WEIGHT,
    add_row_sums,
    sum_dense_products,
    transform_dense,
)
from dualgap.solver.local.coordinate_pass import (
    _CURVATURE,
    _LOCAL_MARGIN,
    _MATCHING_MARGIN,
    _STEP,
    _add_entry,
    _match_margins,
    _measure_steps,
)
from dualgap.solver.method.losses import SQUARED, compute_coordinate_step, compute_dual_limits

BATCH_LENGTH = batches.FIELD_COUNT * BATCH_SIZE
# In entries: the distances from a word's prefetch to its use, and from a record's to its use.
WORD_DISTANCE, RECORD_DISTANCE = 48, 48
PRIVATE_DISTANCE = 2


class Shared(NamedTuple):
    """words has two int64 per compact record, or is records as int64 if is_wide.

    A compact record is the change, and the weight (float32), slope and gain (bfloat16).
    """

    numbering: Numbering
    slots: Numbering
    is_wide: bool
    words: np.ndarray
    records: np.ndarray
    slot_records: np.ndarray
    slot_sums: np.ndarray


class Private(NamedTuple):
    records: np.ndarray
    valued_sums: np.ndarray
    dense_offsets: np.ndarray
    dense_sums: np.ndarray
    row_sums: np.ndarray
    measures: np.ndarray


@compile_kernel()
def mark_features(table, visits, words, tile_counts, stride):
    """Set the bit of each uncoded feature, and return those of valued entries.

    Also count, in every stride-th tile, the tiles in which each code occurs.
    """
    chunk, valued = create_chunk(table), [np.uint32(0)][:0]
    pending, pending_count = np.zeros(table.capacity, np.uint32), 0
    last_tiles = np.zeros(CODE_LIMIT + 1, np.uint16)
    for index in range(len(visits) + 1):
        count, features = 0, chunk.lists[UNCODED]
        if index < len(visits):
            prefetch_tiles(table, visits, index)
            position, size = copy_tile(table, visits[index], chunk)
            unpack_lists(table, position, chunk, size)
            count = chunk.totals[UNCODED]
            for entry in range(chunk.totals[VALUED]):
                if chunk.lists[VALUED, entry] & 1:
                    valued.append(np.uint32(chunk.lists[VALUED, entry] >> 1))
            counts = tile_counts[table.blocks[visits[index] >> 32, DICTIONARY]]
            for kind in range(0 if index % stride else VALUED + 1):
                if kind == UNCODED or (table.layout != TIERS and 0 < kind < UNCODED):
                    continue
                base = (TIER_BASES[kind] if kind < UNCODED else 0) + 1
                base -= table.layout == LANES and kind == 0
                for entry in range(chunk.totals[kind]):
                    item = np.int64(chunk.lists[kind, entry])
                    if kind == VALUED:
                        item = CODE_LIMIT - base if item & 1 else item >> 1
                    code = np.uint64(base + item)
                    if counts[code] < 255 and last_tiles[code] != np.uint16(index + 1):
                        counts[code], last_tiles[code] = counts[code] + 1, index + 1
        for entry in range(max(count, pending_count)):
            if entry < pending_count:
                feature = pending[entry]
                set_bits(get_address(words) + 8 * (feature >> 5), 1 << (feature & 31))
            if entry < count:
                pending[entry] = features[entry]
                prefetch_to_level_2(get_address(words) + 8 * (features[entry] >> 5))
        pending_count = count
    return np.array(valued)


@compile_inline_kernel
def resolve_entries(numbering, entries, cursor, stop, base, stride):
    """Replace features by ranks up to stop, and prefetch their records and later words."""
    for entry in range(np.uint64(cursor), np.uint64(stop)):
        if numbering.kind != DIRECT:
            word = locate_word(numbering, entries[entry + np.uint64(WORD_DISTANCE)])
            prefetch_to_level_2(get_address(numbering.words) + 8 * np.int64(word))
        entries[entry] = rank = find_rank(numbering, entries[entry])
        prefetch_to_level_2(base + stride * rank)
    return stop


@compile_inline_kernel
def start_chunk(numbering, chunk, row_count, base, stride):
    """Return the cursor of resolve_entries, and the entries by which each row advances it."""
    count = np.int64(chunk.ends[SHARED_ENDS, row_count])
    for entry in range(count, count + WORD_DISTANCE):
        chunk.shared[entry] = 0
    for entry in range(WORD_DISTANCE if numbering.kind != DIRECT else 0):
        prefetch_element(numbering.words, locate_word(numbering, chunk.shared[entry]))
    stop = min(count, max(RECORD_DISTANCE, np.int64(chunk.ends[SHARED_ENDS, 1])))
    return resolve_entries(numbering, chunk.shared, 0, stop, base, stride), -(-count // row_count)


@compile_inline_kernel
def advance_cursor(numbering, chunk, row, row_count, cursor, rate, base, stride):
    stop = max(cursor + rate, np.int64(chunk.ends[SHARED_ENDS, np.uint64(row + 2)]))
    stop = min(stop, np.int64(chunk.ends[SHARED_ENDS, np.uint64(row_count)]))
    return resolve_entries(numbering, chunk.shared, cursor, stop, base, stride)


@compile_inline_kernel
def get_range(chunk, kind, row):
    ends = chunk.ends[kind, np.uint64(row)], chunk.ends[kind, np.uint64(row + 1)]
    return np.uint64(ends[0]), np.uint64(ends[1])


@compile_inline_kernel
def prefetch_private(chunk, row, records, shared):
    start = np.int64(chunk.ends[PRIVATE_ENDS, np.uint64(row + PRIVATE_DISTANCE)])
    for entry in range(8):
        prefetch_element(records, chunk.private[np.uint64(start + entry)])
    for entry in range(*get_range(chunk, VALUED_ENDS, row + PRIVATE_DISTANCE)):
        number = chunk.valued[entry]
        prefetch_element(records if number < SHARED else shared.slot_records, number & TARGET_MASK)


@compile_kernel()
def add_square_sums(table, numbering, slots, visits, private, shared, slot_sums):
    """Concurrent additions to shared can be lost, which only raises a feature's sigma."""
    chunk, base = create_chunk(table), get_address(shared)
    for first in range(0, len(visits), CHUNK_TILE_COUNT):
        row_count = decode_chunk(table, slots, visits, first, chunk)
        cursor, rate = start_chunk(numbering, chunk, row_count, base, 4)
        for row in range(row_count):
            cursor = advance_cursor(numbering, chunk, row, row_count, cursor, rate, base, 4)
            weight = chunk.fields[1, row]
            for entry in range(*get_range(chunk, PRIVATE_ENDS, row)):
                private[chunk.private[entry]] += weight
            for entry in range(*get_range(chunk, SHARED_ENDS, row)):
                shared[chunk.shared[entry]] += weight
            for entry in range(*get_range(chunk, VALUED_ENDS, row)):
                number, square = chunk.valued[entry], weight * chunk.values[entry] ** 2
                (private if number < SHARED else slot_sums)[number & TARGET_MASK] += square


@compile_kernel(_nrt=False)
def load_batch(settings, chunk, start, size, duals, dense_weights, batch, dense):
    fields, ends, first = chunk.fields, chunk.ends, np.uint64(start)
    intercept_count = len(dense) - settings.stored_dense_count
    for index in range(np.uint64(size)):
        batch[np.uint64(DUAL) + index] = duals[np.uint64(chunk.positions[first + index])]
    for index in range(size):
        row = np.uint64(start + index)
        batch[LABEL + index] = (fields[0, row] - settings.label_offset) / settings.label_range
        batch[WEIGHT + index] = fields[1, row]
        batch[BASE_MARGIN + index] = batch[MARGIN + index] = fields[2, row]
    for index in range(size):
        row, count = np.uint64(start + index), np.int32(len(dense) + 2)
        for kind in range(3):
            count = np.int32(count + ends[kind, row + np.uint64(1)] - ends[kind, row])
        batch[TERM_COUNT + index] = count
    for index in range(size):
        weight = batch[WEIGHT + index]
        batch[LOWER + index], batch[UPPER + index] = compute_dual_limits(
            settings.loss, batch[LABEL + index], weight * settings.limit_scale
        )
        batch[DUAL_SCALE + index] = min(settings.dual_unit / weight, 1e300)
    for index in range(size if intercept_count else 0):
        dense[0, index] = 1.0
        batch[MARGIN + index] += dense_weights[0]
    for column in range(intercept_count, len(dense)):
        values, factor = fields[FIELD_COUNT + column - intercept_count], dense_weights[column]
        for index in range(size):
            dense[column, index] = value = values[np.uint64(start + index)]
            batch[MARGIN + index] += factor * value
    assert settings.loss != SQUARED or fields[2, first] == 0


@compile_inline_kernel
def prefetch_duals(chunk, row_count, duals):
    for row in range(0, row_count, 8):
        prefetch_element(duals, chunk.positions[row] + 7)


@compile_kernel(_nrt=False)
def add_margins(chunk, start, size, row_count, cursor, rate, shared, weights, batch):
    private_weights, shared_weights, stride = weights
    base = get_address(shared_weights)
    for index in range(size):
        row, numbers = start + index, chunk.private
        cursor = advance_cursor(shared.numbering, chunk, row, row_count, cursor, rate, base, stride)
        margin, (first, stop) = 0.0, get_range(chunk, PRIVATE_ENDS, row)
        for entry in range(first, stop, np.uint64(4)):
            one, two = numbers[entry], numbers[entry + np.uint64(1)]
            three, four = numbers[entry + np.uint64(2)], numbers[entry + np.uint64(3)]
            pair = private_weights[one] + private_weights[two]
            margin += pair + (private_weights[three] + private_weights[four])
        for entry in range(*get_range(chunk, SHARED_ENDS, row)):
            rank = np.int64(chunk.shared[entry])
            if shared.is_wide:
                margin += shared.records[np.uint64(rank)].weight
            else:
                margin += shared_weights[np.uint64((stride >> 2) * rank)]
        for entry in range(*get_range(chunk, VALUED_ENDS, row)):
            number = chunk.valued[entry]
            if number < SHARED:
                margin += chunk.values[entry] * private_weights[number]
            else:
                margin += chunk.values[entry] * shared.slot_records[number & TARGET_MASK].weight
        batch[MARGIN + index] += margin
    return cursor


@compile_kernel()
def evaluate_tiles(settings, table, visits, duals, dense_weights, shared, weights):
    """weights has those of the private numbers, those of the ranks, and the latter's stride."""
    chunk, row_sums = create_chunk(table), np.zeros(SUM_COUNT)
    batch, dense = np.empty(BATCH_LENGTH), np.empty((len(dense_weights), BATCH_SIZE))
    base, stride = get_address(weights[1]), weights[2]
    for first in range(0, len(visits), CHUNK_TILE_COUNT):
        row_count = decode_chunk(table, shared.slots, visits, first, chunk)
        prefetch_duals(chunk, row_count, duals)
        cursor, rate = start_chunk(shared.numbering, chunk, row_count, base, stride)
        for start in range(0, row_count, BATCH_SIZE):
            size = min(BATCH_SIZE, row_count - start)
            load_batch(settings.rows, chunk, start, size, duals, dense_weights, batch, dense)
            cursor = add_margins(
                chunk, start, size, row_count, cursor, rate, shared, weights, batch
            )
            add_row_sums(settings.rows, settings.repair, size, batch, row_sums)
    return row_sums


@compile_inline_kernel
def sum_row(settings, chunk, row, shared, records, private_progress, progress):
    """Return the base margin, its local change and the curvature."""
    sums, numbers, words = (0.0, 0.0, 0.0), chunk.private, shared.words
    first, stop = get_range(chunk, PRIVATE_ENDS, row)
    if shared.is_wide:
        for entry in range(*get_range(chunk, SHARED_ENDS, row)):
            sums = _add_entry(sums, shared.records[chunk.shared[entry]], settings, 1.0, progress)
    else:
        margin, change, slope, gain = 0.0, 0.0, np.float32(0), np.float32(0)
        for entry in range(*get_range(chunk, SHARED_ENDS, row)):
            index = np.uint64(2 * np.int64(chunk.shared[entry]))
            word = words[index + np.uint64(1)]
            own_gain = cast_to_single(word >> 32 & 0xFFFF0000)
            margin += cast_to_single(word)
            slope += cast_to_single(word >> 16 & 0xFFFF0000)
            gain += own_gain
            change += np.float64(own_gain) * words[index]
        sums = margin, change * settings.rows.dual_unit + progress * slope, np.float64(gain)
    if settings.has_thresholds:
        for entry in range(first, stop):
            sums = _add_entry(sums, records[numbers[entry]], settings, 1.0, private_progress)
    else:
        margin, fields = 0.0, create_zeros(np.float32, 4)
        for entry in range(first, stop, np.uint64(4)):
            one, two = records[numbers[entry]], records[numbers[entry + np.uint64(1)]]
            three = records[numbers[entry + np.uint64(2)]]
            four = records[numbers[entry + np.uint64(3)]]
            margin += (one.weight + two.weight) + (three.weight + four.weight)
            pair = load_fields(one, "threshold") + load_fields(two, "threshold")
            other = load_fields(three, "threshold") + load_fields(four, "threshold")
            fields = fields + (pair + other)
        change = fields[2] + private_progress * fields[1]
        sums = sums[0] + margin, sums[1] + change, sums[2] + fields[3]
    for entry in range(*get_range(chunk, VALUED_ENDS, row)):
        number, value = chunk.valued[entry], chunk.values[entry]
        record = (records if number < SHARED else shared.slot_records)[number & TARGET_MASK]
        own_progress = private_progress if number < SHARED else progress
        sums = _add_entry(sums, record, settings, value, own_progress)
    return sums


@compile_inline_kernel
def update_record(record, step, integer):
    record.offset += record.gain * step
    record.change += integer


@compile_inline_kernel
def update_row(settings, chunk, row, shared, state, old_dual, change):
    step, integer = np.float32(change * settings.rows.dual_unit), np.int64(change)
    is_cross_thread, records, numbers = settings.rows.is_cross_thread, state.records, chunk.private
    for entry in range(*get_range(chunk, SHARED_ENDS, row)):
        rank = np.int64(chunk.shared[entry])
        add_element(
            shared.words, 4 * rank + 1 if shared.is_wide else 2 * rank, integer, is_cross_thread
        )
        if shared.is_wide:
            record = shared.records[np.uint64(rank)]
            record.offset += record.gain * step
    first, stop = get_range(chunk, PRIVATE_ENDS, row)
    for entry in range(first, stop, np.uint64(4)):
        for lane in range(4):
            update_record(records[numbers[entry + np.uint64(lane)]], step, integer)
    for entry in range(*get_range(chunk, VALUED_ENDS, row)):
        value, is_private = chunk.values[entry], chunk.valued[entry] < SHARED
        slot = np.int64(chunk.valued[entry] & TARGET_MASK)
        record = (records if is_private else shared.slot_records)[np.uint64(slot)]
        record.offset += np.float32(record.gain * (step * value))
        sums = state.valued_sums if is_private else shared.slot_sums
        old = split_product(old_dual, value, settings.scales)
        new = split_product(old_dual + change, value, settings.scales)
        add_element(sums, 2 * slot, new[0] - old[0], is_cross_thread and not is_private)
        if settings.scales.fraction_scale:
            add_element(sums, 2 * slot + 1, new[1] - old[1], is_cross_thread and not is_private)


@compile_kernel(_nrt=False)
def delay_updates(
    settings, chunk, start, size, last, batch, transformed, model, duals, shared, state
):
    """Count the rounds of abs(run_length) steps at once. If negative, dense updates do not wait."""
    count, offsets = abs(settings.run_length), state.dense_offsets
    is_complete = (last + 1) % count == 0 or last + 1 == size
    for index in range(last - last % count, last + 1):
        old_dual, row = batch[DUAL + index], start + index
        change = batch[NEW_DUAL + index] - old_dual
        if index == last if settings.run_length < 0 else is_complete:
            dense_step = change * (settings.rows.dual_unit * model.gain)
            for lane in range(len(offsets)):
                offsets[lane] += transformed[index, lane] * dense_step
        if is_complete:
            duals[chunk.positions[row]] = np.int64(old_dual + change)
            update_row(settings, chunk, row, shared, state, old_dual, change)


@compile_inline_kernel
def take_steps(settings, chunk, rows, progress, batch, transformed, model, duals, shared, state):
    start, size, row_count, cursor, rate, done_count, row_fraction = rows
    loss, offsets, width = settings.rows.loss, state.dense_offsets, len(model.slopes)
    base, stride = get_address(shared.words), 32 if shared.is_wide else 16
    inverse_quantum = 1.0 / settings.quantum
    for index in range(size):
        row = start + index
        fraction = (done_count + row + 1) * row_fraction
        private = progress.private + fraction * progress.private_increase
        common = progress.shared + fraction * progress.shared_increase
        sums = sum_row(settings, chunk, row, shared, state.records, private, common)
        cursor = advance_cursor(shared.numbering, chunk, row, row_count, cursor, rate, base, stride)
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
        dual, matching = old_dual * batch[DUAL_SCALE + index], batch[_MATCHING_MARGIN + index]
        step = compute_coordinate_step(loss, dual, label, matching, local_margin, curvature)
        count = np.rint(step * (weight * (inverse_quantum / settings.rows.dual_unit)))
        min_count = np.ceil((batch[LOWER + index] - old_dual) * inverse_quantum)
        max_count = np.floor((batch[UPPER + index] - old_dual) * inverse_quantum)
        count = min(max_count, max(min_count, count)) if count == count else 0.0
        change = settings.quantum * count
        batch[MARGIN + index], batch[_LOCAL_MARGIN + index] = margin, local_margin
        batch[_CURVATURE + index], batch[_STEP + index] = curvature, step
        batch[NEW_DUAL + index] = old_dual + change
        cursor = advance_cursor(shared.numbering, chunk, row, row_count, cursor, rate, base, stride)
        prefetch_private(chunk, row, state.records, shared)
        if settings.run_length != 1:
            delay_updates(
                settings, chunk, start, size, index, batch, transformed, model, duals, shared, state
            )
        elif change != 0.0:
            duals[np.uint64(chunk.positions[np.uint64(row)])] = np.int64(old_dual + change)
            dense_step = change * (settings.rows.dual_unit * model.gain)
            for lane in range(0, width, LANE_COUNT):
                values = load_vector(transformed, index * width + lane)
                store_vector(offsets, lane, load_vector(offsets, lane) + values * dense_step)
            update_row(settings, chunk, row, shared, state, old_dual, change)
        cursor = advance_cursor(shared.numbering, chunk, row, row_count, cursor, rate, base, stride)
    return cursor


@compile_kernel()
def visit_tiles(settings, table, visits, progress, is_first_visit, duals, model, shared, state):
    chunk, done_count, total_count = create_chunk(table), 0, 0
    for visit in visits:
        remaining = table.blocks[visit >> 32, 2] - TILE_ROW_COUNT * (visit & 0xFFFFFFFF)
        total_count += min(TILE_ROW_COUNT, remaining)
    batch, dense = np.empty(BATCH_LENGTH), np.zeros((len(model.weights), BATCH_SIZE))
    transformed = np.empty((BATCH_SIZE, len(model.slopes)))
    base, stride = get_address(shared.words), 32 if shared.is_wide else 16
    for first in range(0, len(visits), CHUNK_TILE_COUNT):
        row_count = decode_chunk(table, shared.slots, visits, first, chunk)
        prefetch_duals(chunk, row_count, duals)
        cursor, rate = start_chunk(shared.numbering, chunk, row_count, base, stride)
        for start in range(0, row_count, BATCH_SIZE):
            size = min(BATCH_SIZE, row_count - start)
            load_batch(settings.rows, chunk, start, size, duals, model.weights, batch, dense)
            transform_dense(model.transform, dense, size, transformed)
            _match_margins(settings.rows.loss, size, batch)
            rows = start, size, row_count, cursor, -(-rate // 3), done_count, 1.0 / total_count
            cursor = take_steps(
                settings, chunk, rows, progress, batch, transformed, model, duals, shared, state
            )
            for column in range(len(dense)):
                scales = ProductScales(model.scales[column, 0], model.scales[column, 1])
                new = sum_dense_products(batch, NEW_DUAL, size, dense[column], scales)
                old = sum_dense_products(batch, DUAL, size, dense[column], scales)
                state.dense_sums[0, column] += new[0] - old[0]
                state.dense_sums[1, column] += new[1] - old[1]
            if is_first_visit:
                add_row_sums(settings.rows, settings.repair, size, batch, state.row_sums)
            _measure_steps(settings, size, batch, state.measures)
        done_count += row_count
    return done_count


@compile_kernel()
def decode_tiles(table, slots, visits):
    chunk, row_count = create_chunk(table), 0
    for first in range(0, len(visits), CHUNK_TILE_COUNT):
        row_count += decode_chunk(table, slots, visits, first, chunk)
    return row_count
