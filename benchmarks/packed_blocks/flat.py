"""An evaluation and a pass that loop over a tile's lists, with a row index for each entry.

No loop ends at a row, and no lists are merged. A ring holds three tiles: the words of the last and
the records of the second are prefetched while the first is consumed. These kernels take only binary
entries, dense columns, private codes and compact records, and no L1. They skip the valued entries
that hash collisions within a row create.
"""

from typing import NamedTuple

import numpy as np

from benchmarks.packed_blocks.decoder import (
    DENSE,
    DICTIONARY,
    FIRST_ROW,
    ROW_COUNT,
    SEED,
    TARGET_MASK,
    locate_tile,
    prefetch_tiles,
)
from benchmarks.packed_blocks.encoder import (
    DOUBLE_LITERAL,
    LITERAL_FLAG,
    SINGLE_LITERAL,
    TIER_BASES,
    UNCODED,
)
from benchmarks.packed_blocks.kernels import BATCH_LENGTH, update_record
from benchmarks.packed_blocks.lanes import (
    convert_lanes,
    fill_bytes,
    load_at,
    multiply_add,
    store_at,
    unpack_pairs,
)
from benchmarks.packed_blocks.primitives import (
    cast_to_single,
    copy_with_checksum,
    count_ones,
    get_address,
    load_word,
    prefetch_to_level_2,
)
from dualgap.runtime.kernels import compile_inline_kernel, compile_kernel
from dualgap.solver.certificate.row_sums import SUM_COUNT
from dualgap.solver.kernels.fixed_point import ProductScales
from dualgap.solver.kernels.intrinsics import (
    add_element,
    cast_to_float,
    create_pointer,
    prefetch_element,
)
from dualgap.solver.kernels.vectors import create_zeros, load_fields, sum_lanes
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
)
from dualgap.solver.local.coordinate_pass import (
    _CURVATURE,
    _LOCAL_MARGIN,
    _MATCHING_MARGIN,
    _STEP,
    _match_margins,
    _measure_steps,
)
from dualgap.solver.method.losses import LOGISTIC, compute_coordinate_step, compute_dual_limits

# The fields of a slot, which are followed by the start of each row in each list.
POSITION, UNCODED_POSITION, SIZE, PRIVATE_COUNT, SHARED_COUNT, STARTS = range(6)


class Options(NamedTuple):
    """group_size rows take their steps at once. is_direct uses a feature as its rank.

    rank_mask is -1, or limits the ranks and words to a cached range, which gives wrong sums.
    """

    group_size: int = 32
    is_interleaved: bool = True
    has_targets: bool = False
    is_direct: bool = False
    has_row_sums: bool = True
    rank_mask: int = -1
    has_atomics: bool = True
    delays_changes: bool = False


class Ring(NamedTuple):
    """items and rows have the private and then the shared list of each slot."""

    slots: np.ndarray
    content: np.ndarray
    items: np.ndarray
    rows: np.ndarray
    codes: np.ndarray


@compile_kernel()
def create_ring(table):
    capacity = table.capacity + 64
    return Ring(
        np.zeros((4, STARTS + 5 * 33), np.int64),
        np.empty((4, 2 * capacity), np.int64),
        np.zeros((8, capacity), np.uint32),
        np.zeros((8, capacity), np.uint8),
        np.zeros(1024, np.uint32),
    )


@compile_inline_kernel
def unpack_array(position, values, count, base):
    width, group_count = load_word(position) & 63, count + 7 >> 3
    if width <= 8:
        for group in range(group_count):
            unpack_pairs(values + 32 * group, position + 1 + width * group, width, base, 1)
    elif width <= 16:
        for group in range(group_count):
            unpack_pairs(values + 32 * group, position + 1 + width * group, width, base, 2)
    else:
        for group in range(group_count):
            unpack_pairs(values + 32 * group, position + 1 + width * group, width, base, 4)
    return position + 1 + (count * width + 7 >> 3)


@compile_kernel(_nrt=False)
def decode_lists(table, visits, index, duals, ring):
    slot = index & 3
    fields, codes = create_pointer(get_address(ring.slots[slot]), np.int64), ring.codes
    fields[SHARED_COUNT] = 0
    if index >= len(visits):
        return
    prefetch_tiles(table, visits, index)
    block, tile = table.blocks[np.uint64(visits[index] >> 32)], visits[index] & 0xFFFFFFFF
    address, byte_count = locate_tile(table, visits[index])
    position, seed = get_address(ring.content[slot]), block[SEED] + tile
    if copy_with_checksum(position, address + 8, byte_count // 8 - 1, seed) != load_word(address):
        raise ValueError("a tile is corrupt")
    size, total = min(32, block[ROW_COUNT] - 32 * tile), 0
    for line in range(5):
        prefetch_element(duals, block[FIRST_ROW] + 32 * tile + 8 * line)
    for kind in range(UNCODED + 1):
        side = 2 * slot + (kind == UNCODED)
        if kind == UNCODED:
            fields[PRIVATE_COUNT], total = total, 0
        first, rows, starts = total, get_address(ring.rows[side]), STARTS + 33 * kind
        is_long = load_word(position) & 63 > 4
        position = unpack_array(position, get_address(codes), size, 0)
        for row in range(size):
            fields[starts + row] = total
            fill_bytes(rows + total, np.uint8(row))
            if is_long:
                for entry in range(16, np.int64(codes[row]), 16):
                    fill_bytes(rows + total + entry, np.uint8(row))
            total += codes[row]
        fields[starts + size] = total
        base = TIER_BASES[kind] + 1 if kind < UNCODED else 0
        items = get_address(ring.items[side]) + 4 * first
        fields[UNCODED_POSITION] = position
        position = unpack_array(position, items, total - first, base)
    if load_word(position) & 0xFFFFFF:
        position, count = unpack_array(position, get_address(codes), size, 0), 0
        for row in range(size):
            count += codes[row]
        scratch = get_address(codes)
        position = unpack_array(position, scratch, count, 0)
        numbers = get_address(table.numbers)
        position = unpack_numbers(position, numbers, scratch, scratch + 1024, count) - 3
    fields[POSITION], fields[SIZE], fields[SHARED_COUNT] = position + 3, size, total


@compile_inline_kernel
def unpack_numbers(position, numbers, codes, target, count):
    values, known = create_pointer(target, np.float64), create_pointer(numbers, np.float64)
    items, end = create_pointer(codes, np.uint32), unpack_array(position, codes, count, 0)
    for index in range(count):
        values[index] = known[items[index]]
    if load_word(position) & LITERAL_FLAG:
        for index in range(count):
            if items[index] == SINGLE_LITERAL:
                values[index], end = cast_to_single(load_word(end)), end + 4
            elif items[index] == DOUBLE_LITERAL:
                values[index], end = cast_to_float(load_word(end)), end + 8
    return end


@compile_kernel(_nrt=False)
def load_batch(settings, options, table, visit, slot, ring, duals, dense_weights, batch, dense):
    """Unpack the numbers straight into batch and dense, and return the first row's position."""
    block, fields = table.blocks[np.uint64(visit >> 32)], ring.slots[slot]
    position, size, dictionary = fields[POSITION], fields[SIZE], block[DICTIONARY]
    numbers, codes = get_address(table.numbers[dictionary]), get_address(ring.codes)
    intercept_count = len(dense) - settings.stored_dense_count
    for column in range(intercept_count if table.has_plain_columns else len(dense)):
        for index in range(32):
            dense[column, index] = column < intercept_count
    for field in range(3 + table.column_targets.shape[1]):
        target = get_address(batch) + 8 * BATCH_SIZE * field
        if field >= 3:
            column = table.column_targets[dictionary, field - 3] - DENSE + intercept_count
            target = get_address(dense) + 8 * BATCH_SIZE * column
        position = unpack_numbers(position, numbers, codes, target, size)
    if options.has_targets:
        items, targets, union = ring.items[2 * slot], table.targets[dictionary], np.uint32(0)
        for entry in range(fields[PRIVATE_COUNT]):
            items[entry] = number = targets[items[entry]]
            union = np.uint32(union | number)
        for entry in range(fields[PRIVATE_COUNT] if union >= DENSE else 0):
            if items[entry] >= DENSE:
                column = intercept_count + (items[entry] & TARGET_MASK)
                dense[column, ring.rows[2 * slot, entry]], items[entry] = 1.0, 0
    first = block[FIRST_ROW] + 32 * (visit & 0xFFFFFFFF)
    own = create_pointer(get_address(duals) + 8 * first, np.int64)
    for index in range(size):
        batch[DUAL + index] = own[index]
    starts = create_pointer(get_address(fields) + 8 * STARTS, np.int64)
    for index in range(size):
        count = len(dense) + 2
        for kind in range(5):
            count += starts[33 * kind + index + 1] - starts[33 * kind + index]
        batch[TERM_COUNT + index] = np.int32(count)
    for index in range(size):
        weight = batch[WEIGHT + index]
        label = (batch[LABEL + index] - settings.label_offset) / settings.label_range
        limits = compute_dual_limits(settings.loss, label, weight * settings.limit_scale)
        batch[LABEL + index], batch[LOWER + index], batch[UPPER + index] = label, *limits
        batch[DUAL_SCALE + index] = min(settings.dual_unit / weight, 1e300)
    margins = load_at(get_address(batch) + 8 * BASE_MARGIN, np.float64, 32)
    for column in range(len(dense)):
        values = load_at(get_address(dense) + 8 * BATCH_SIZE * column, np.float64, 32)
        margins = multiply_add(values, dense_weights[column], margins)
    store_at(get_address(batch) + 8 * MARGIN, margins)
    return first


@compile_inline_kernel
def start_prefetches(options, ring, index, words, base, shift):
    """Return the state of resolve_entry for the two tiles after index, and its entry count."""
    near, far = index + 1 & 3, index + 2 & 3
    count = max(ring.slots[near, SHARED_COUNT], ring.slots[far, SHARED_COUNT])
    for slot in (near, far):
        padding = create_pointer(get_address(ring.items[2 * slot + 1]), np.uint32)
        for entry in range(ring.slots[slot, SHARED_COUNT], count):
            padding[entry] = 0
    near_items = create_pointer(get_address(ring.items[2 * near + 1]), np.uint32)
    far_items = create_pointer(get_address(ring.items[2 * far + 1]), np.uint32)
    mask = options.rank_mask
    return (near_items, far_items, get_address(words), base, shift, options.is_direct, mask), count


@compile_inline_kernel
def resolve_entry(state, entry):
    near, far, words, base, shift, is_direct, mask = state
    rank = np.int64(near[entry]) & mask
    if not is_direct:
        prefetch_to_level_2(words + 8 * ((np.int64(far[entry]) & mask) >> 5))
        word = load_word(words + 8 * (rank >> 5))
        rank = (word >> 32) + count_ones(word & (1 << (rank & 31)) - 1)
    near[entry] = rank
    prefetch_to_level_2(base + (rank << shift))


@compile_inline_kernel
def get_list(ring, side):
    items, rows = get_address(ring.items[side]), get_address(ring.rows[side])
    return create_pointer(items, np.uint32), create_pointer(rows, np.uint8)


@compile_kernel(_nrt=False)
def add_margins(options, ring, index, words, weights, batch):
    private, base, shift = weights
    state, limit = start_prefetches(options, ring, index, words, base, shift)
    margins, slot = create_pointer(get_address(batch) + 8 * MARGIN, np.float64), index & 3
    (items, rows), count = get_list(ring, 2 * slot), ring.slots[slot, PRIVATE_COUNT] * (index >= 0)
    # Four distant entries belong to different rows, so their additions are independent.
    quarter, cursor = count >> 2, 0
    for entry in range(quarter):
        if options.is_interleaved and cursor < limit:
            resolve_entry(state, cursor)
            cursor += 1
        for part in range(4):
            margins[rows[entry + part * quarter]] += private[items[entry + part * quarter]]
    for entry in range(4 * quarter, count):
        margins[rows[entry]] += private[items[entry]]
    items, rows = get_list(ring, 2 * slot + 1)
    for entry in range(ring.slots[slot, SHARED_COUNT] * (index >= 0)):
        if options.is_interleaved and cursor < limit:
            resolve_entry(state, cursor)
            cursor += 1
        margins[rows[entry]] += create_pointer(base + (items[entry] << shift), np.float32)[0]
    for entry in range(cursor, limit):
        resolve_entry(state, entry)


@compile_kernel()
def evaluate_tiles(settings, options, table, visits, duals, dense_weights, words, weights):
    """weights has the private ones, the address of the shared ones, and log2 of their stride."""
    ring, row_sums = create_ring(table), np.zeros(SUM_COUNT)
    batch, dense = np.zeros(BATCH_LENGTH), np.zeros((len(dense_weights), BATCH_SIZE))
    decode_lists(table, visits, 0, duals, ring)
    for index in range(-1, len(visits)):
        decode_lists(table, visits, index + 2, duals, ring)
        if index >= 0:
            visit, slot, rows = visits[index], index & 3, settings.rows
            load_batch(rows, options, table, visit, slot, ring, duals, dense_weights, batch, dense)
        add_margins(options, ring, index, words, weights, batch)
        if index >= 0 and options.has_row_sums:
            size = ring.slots[index & 3, SIZE]
            add_row_sums(settings.rows, settings.repair, size, batch, row_sums)
    return row_sums


@compile_kernel(_nrt=False)
def transform_columns(transform, dense, singles, transformed):
    """Store T x in float32, with a row for each coordinate and then one for the squared norms."""
    for column in range(len(dense)):
        doubles = load_at(get_address(dense) + 8 * BATCH_SIZE * column, np.float64, 32)
        store_at(get_address(singles) + 128 * column, convert_lanes(doubles, np.float32))
    squares = create_zeros(np.float32, 32)
    for coordinate in range(len(transformed) - 1):
        total = create_zeros(np.float32, 32)
        for column in range(len(dense)):
            values = load_at(get_address(singles) + 128 * column, np.float32, 32)
            total = multiply_add(values, transform[column, coordinate], total)
        store_at(get_address(transformed) + 128 * coordinate, total)
        squares = multiply_add(total, total, squares)
    store_at(get_address(transformed) + 128 * (len(transformed) - 1), squares)


@compile_kernel(_nrt=False)
def sum_group(options, ring, index, first, stop, cursor, words, shared, records, batch, sums):
    """sums has four float32 for each row's private records, and four for its shared ones."""
    state, limit = start_prefetches(options, ring, index, words, shared, 4)
    limit = limit if options.is_interleaved else 0
    margins, slot = create_pointer(get_address(batch) + 8 * MARGIN, np.float64), index & 3
    (items, rows), fields, base = get_list(ring, 2 * slot), ring.slots[slot], get_address(sums)
    for kind in range(UNCODED):
        start, end = fields[STARTS + 33 * kind + first], fields[STARTS + 33 * kind + stop]
        quarter = end - start >> 2
        for entry in range(start, start + quarter):
            if (cursor < limit) & (entry & 1 == 0):
                resolve_entry(state, cursor)
                cursor += 1
            for part in range(4):
                own = entry + part * quarter
                record, row = records[items[own]], np.int64(rows[own])
                margins[row] += record.weight
                total = load_at(base + 32 * row, np.float32, 4) + load_fields(record, "threshold")
                store_at(base + 32 * row, total)
        for entry in range(start + 4 * quarter, end):
            record, row = records[items[entry]], np.int64(rows[entry])
            margins[row] += record.weight
            total = load_at(base + 32 * row, np.float32, 4) + load_fields(record, "threshold")
            store_at(base + 32 * row, total)
    items, rows = get_list(ring, 2 * slot + 1)
    for entry in range(fields[STARTS + 33 * UNCODED + first], fields[STARTS + 33 * UNCODED + stop]):
        address, row = shared + 16 * np.int64(items[entry]), np.int64(rows[entry])
        word, own_sums = load_word(address + 8), create_pointer(base + 32 * row, np.float32)
        gain = cast_to_single(word >> 32 & 0xFFFF0000)
        margins[row] += cast_to_single(word)
        own_sums[4] += cast_to_single(word >> 16 & 0xFFFF0000)
        own_sums[5] += gain * np.float32(load_word(address))
        own_sums[3] += gain
        if (cursor < limit) & (entry & 3 == 0):
            resolve_entry(state, cursor)
            cursor += 1
    return cursor


@compile_kernel(_nrt=False)
def step_group(settings, first, stop, progress, model, state, batch, sums, transformed, steps):
    """Take logistic steps on rows first to stop at once, and update the dense offsets."""
    private, common = progress
    offsets, address, unit = state.dense_offsets, get_address(transformed), settings.rows.dual_unit
    for start in range(first, stop, 8):
        total = create_zeros(np.float32, 8)
        for coordinate in range(len(transformed) - 1):
            factor = np.float32(model.slopes[coordinate] * private + offsets[coordinate])
            values = load_at(address + 128 * coordinate + 4 * start, np.float32, 8)
            total = multiply_add(values, factor, total)
        store_at(get_address(steps) + 4 * start, total)
    own, count = create_pointer(get_address(batch) + 8 * first, np.float64), stop - first
    squares = transformed[len(transformed) - 1]
    for row in range(np.uint64(first), np.uint64(stop)):
        change = sums[row, 2] + private * sums[row, 1] + common * sums[row, 4] + unit * sums[row, 5]
        batch[np.uint64(_LOCAL_MARGIN) + row] = change + steps[row]
        batch[np.uint64(_CURVATURE) + row] = model.gain * squares[row] + sums[row, 3]
    for index in range(count):
        own[_LOCAL_MARGIN + index] = margin = own[_LOCAL_MARGIN + index] + own[MARGIN + index]
        curvature = own[_CURVATURE + index] * (own[WEIGHT + index] * settings.curvature_factor)
        dual, label = own[DUAL + index] * own[DUAL_SCALE + index], own[LABEL + index]
        positive = label - dual
        slope = positive * ((1.0 - label) + dual)
        damping = 1.0 / (1.0 + curvature * slope)
        change = (own[_MATCHING_MARGIN + index] - margin) * damping
        step = slope * change * (1.0 + (positive - 0.5) * damping * change)
        own[_CURVATURE + index] = curvature
        own[_STEP + index] = step if abs(change) < 0.75 else np.nan
    for index in range(count):
        if own[_STEP + index] != own[_STEP + index]:
            dual, label = own[DUAL + index] * own[DUAL_SCALE + index], own[LABEL + index]
            matching, margin = own[_MATCHING_MARGIN + index], own[_LOCAL_MARGIN + index]
            own[_STEP + index] = compute_coordinate_step(
                LOGISTIC, dual, label, matching, margin, own[_CURVATURE + index]
            )
    quantum, inverse = settings.quantum, 1.0 / settings.quantum
    for index in range(count):
        old = own[DUAL + index]
        rounded = np.rint(own[_STEP + index] * (own[WEIGHT + index] * (inverse / unit)))
        rounded = rounded if rounded == rounded else 0.0
        rounded = max(np.ceil((own[LOWER + index] - old) * inverse), rounded)
        rounded = min(np.floor((own[UPPER + index] - old) * inverse), rounded)
        own[NEW_DUAL + index] = old + quantum * rounded
    store_at(get_address(steps) + 4 * stop, create_zeros(np.float32, 8))
    for index in range(count):
        steps[np.uint64(first + index)] = (own[NEW_DUAL + index] - own[DUAL + index]) * unit
    for coordinate in range(len(transformed) - 1):
        total = create_zeros(np.float32, 8)
        for start in range(first, stop, 8):
            values = load_at(address + 128 * coordinate + 4 * start, np.float32, 8)
            factors = load_at(get_address(steps) + 4 * start, np.float32, 8)
            total = multiply_add(values, factors, total)
        offsets[coordinate] += model.gain * sum_lanes(total)


@compile_kernel(_nrt=False)
def update_group(options, ring, index, first, stop, cursor, words, shared, records, changes):
    steps, integers, is_cross_thread = changes
    state, limit = start_prefetches(options, ring, index, words, get_address(shared), 4)
    limit = limit if options.is_interleaved else 0
    (items, rows), fields = get_list(ring, 2 * (index & 3)), ring.slots[index & 3]
    for kind in range(UNCODED):
        start, end = fields[STARTS + 33 * kind + first], fields[STARTS + 33 * kind + stop]
        for entry in range(start, end - 3, 4):
            if (cursor < limit) & (entry & 4 == 0):
                resolve_entry(state, cursor)
                cursor += 1
            for part in range(4):
                row = rows[entry + part]
                update_record(records[items[entry + part]], steps[row], integers[row])
        for entry in range(end - (end - start & 3), end):
            update_record(records[items[entry]], steps[rows[entry]], integers[rows[entry]])
    items, rows = get_list(ring, 2 * (index & 3) + 1)
    for entry in range(fields[STARTS + 33 * UNCODED + first], fields[STARTS + 33 * UNCODED + stop]):
        add_element(shared, 2 * np.int64(items[entry]), integers[rows[entry]], is_cross_thread)
    return cursor


@compile_kernel()
def visit_tiles(options, settings, table, visits, progress, is_first, duals, model, shared, state):
    ring, column_count, words = create_ring(table), len(model.weights), shared.numbering.words
    batch, dense = np.zeros(BATCH_LENGTH), np.zeros((column_count, BATCH_SIZE))
    singles = np.zeros((column_count, 32), np.float32)
    transformed = np.zeros((column_count + 1, 32), np.float32)
    sums, steps = np.zeros((32, 8), np.float32), np.zeros(40, np.float32)
    integers, transform = np.zeros(32, np.int64), model.transform.astype(np.float32)
    base, records, rows = get_address(shared.words), state.records, settings.rows
    changes = steps, integers, rows.is_cross_thread and options.has_atomics
    decode_lists(table, visits, 0, duals, ring)
    for index in range(-1, len(visits)):
        decode_lists(table, visits, index + 2, duals, ring)
        cursor = 0
        if index >= 0:
            visit, slot, size = visits[index], index & 3, ring.slots[index & 3, SIZE]
            position = load_batch(
                rows, options, table, visit, slot, ring, duals, model.weights, batch, dense
            )
            transform_columns(transform, dense, singles, transformed)
            _match_margins(rows.loss, size, batch)
            for row in range(32):
                store_at(get_address(sums) + 32 * row, create_zeros(np.float32, 8))
            for first in range(0, size, options.group_size):
                stop = min(size, first + options.group_size)
                fraction = (index + (first + stop) / (2 * size)) / len(visits)
                private = progress.private + fraction * progress.private_increase
                both = private, progress.shared + fraction * progress.shared_increase
                cursor = sum_group(
                    options, ring, index, first, stop, cursor, words, base, records, batch, sums
                )
                step_group(
                    settings, first, stop, both, model, state, batch, sums, transformed, steps
                )
                for row in range(first, stop):
                    duals[np.uint64(position + row)] = new = np.int64(batch[NEW_DUAL + row])
                    integers[row] = new - np.int64(batch[DUAL + row])
                cursor = update_group(
                    options, ring, index, first, stop, cursor, words, shared.words, records, changes
                )
            for column in range(column_count):
                scales = ProductScales(model.scales[column, 0], model.scales[column, 1])
                new_sums = sum_dense_products(batch, NEW_DUAL, size, dense[column], scales)
                old_sums = sum_dense_products(batch, DUAL, size, dense[column], scales)
                state.dense_sums[0, column] += new_sums[0] - old_sums[0]
                state.dense_sums[1, column] += new_sums[1] - old_sums[1]
            if is_first and options.has_row_sums:
                add_row_sums(rows, settings.repair, size, batch, state.row_sums)
            _measure_steps(settings, size, batch, state.measures)
        prefetches, limit = start_prefetches(options, ring, index, words, base, 4)
        for entry in range(cursor, limit):
            resolve_entry(prefetches, entry)
