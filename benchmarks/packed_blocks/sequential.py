"""A pass with sequential steps on the ring of flat.py, with the same restrictions.

A private record is four float32: the weight, the slope, the offset and the gain. The exact changes
are another array.
"""

import numpy as np

from benchmarks.packed_blocks.decoder import append_list
from benchmarks.packed_blocks.flat import (
    PRIVATE_COUNT,
    SIZE,
    STARTS,
    create_ring,
    decode_lists,
    get_list,
    load_batch,
    resolve_entry,
    start_prefetches,
)
from benchmarks.packed_blocks.kernels import BATCH_LENGTH
from benchmarks.packed_blocks.lanes import convert_lanes, load_at, multiply_add, store_at
from benchmarks.packed_blocks.primitives import cast_to_single, get_address, load_word
from dualgap.runtime.kernels import compile_inline_kernel, compile_kernel
from dualgap.solver.kernels.fixed_point import ProductScales
from dualgap.solver.kernels.intrinsics import add_element, create_pointer, prefetch_address
from dualgap.solver.kernels.vectors import create_zeros, sum_lanes
from dualgap.solver.local.batches import (
    BATCH_SIZE,
    DUAL,
    DUAL_SCALE,
    LABEL,
    LOWER,
    MARGIN,
    NEW_DUAL,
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
from dualgap.solver.method.losses import compute_coordinate_step


@compile_kernel(_nrt=False)
def merge_tiers(ring, slot, merged, ends):
    """Pad each row to a multiple of 4 with the number 0."""
    starts = create_pointer(get_address(ring.slots[slot]) + 8 * STARTS, np.int64)
    items, base, end = get_address(ring.items[2 * slot]), get_address(merged), 0
    for row in range(ring.slots[slot, SIZE]):
        target = base + 4 * end
        for tier in range(3, -1, -1):
            first = starts[33 * tier + row]
            target, _ = append_list(target, items + 4 * first, starts[33 * tier + row + 1] - first)
        store_at(target, create_zeros(np.float32, 4))
        ends[row + 1] = end = (target - base >> 2) + 3 & -4


@compile_kernel(_nrt=False)
def transform_rows(transform, dense, singles, transformed):
    """Store T x as 16 float32 for each row."""
    values, factors = create_pointer(get_address(singles), np.float32), get_address(transform)
    for column in range(len(dense)):
        doubles = load_at(get_address(dense) + 8 * BATCH_SIZE * column, np.float64, 32)
        store_at(get_address(singles) + 128 * column, convert_lanes(doubles, np.float32))
    for row in range(0, 32, 4):
        first = second = third = fourth = create_zeros(np.float32, 16)
        for column in range(len(dense)):
            own, index = load_at(factors + 64 * column, np.float32, 16), 32 * column + row
            first = multiply_add(own, values[index], first)
            second = multiply_add(own, values[index + 1], second)
            third = multiply_add(own, values[index + 2], third)
            fourth = multiply_add(own, values[index + 3], fourth)
        target = get_address(transformed) + 64 * row
        store_at(target, first)
        store_at(target + 64, second)
        store_at(target + 128, third)
        store_at(target + 192, fourth)


@compile_inline_kernel
def load_record(records, number):
    return convert_lanes(load_at(records + 16 * np.int64(number), np.float32, 4), np.float64)


@compile_inline_kernel
def resolve_entries(state, cursor, count, limit):
    stop = min(limit, cursor + count)
    while cursor < stop:
        resolve_entry(state, cursor)
        cursor += 1
    return cursor


@compile_kernel(_nrt=False)
def take_steps(options, settings, ring, index, progress, gain, shared, buffers, own_batch):
    merged, ends, transformed, vectors, private_records, integers = buffers
    state, limit = start_prefetches(options, ring, index, shared[0], get_address(shared[1]), 4)
    slot, unit, quantum = index & 3, settings.rows.dual_unit, settings.quantum
    numbers, words = create_pointer(get_address(merged), np.uint32), get_address(shared[1])
    records, batch = (
        get_address(private_records),
        create_pointer(get_address(own_batch), np.float64),
    )
    fields, (ranks, _) = create_pointer(records, np.float32), get_list(ring, 2 * slot + 1)
    starts = create_pointer(get_address(ring.slots[slot]) + 8 * (STARTS + 33 * 4), np.int64)
    offsets = load_at(get_address(vectors), np.float32, 16)
    slopes, (private, common) = load_at(get_address(vectors) + 64, np.float32, 16), progress
    offsets_now = multiply_add(slopes, np.float32(private), offsets)
    cursor, inverse, rate = 0, 1.0 / quantum, 0 if options.is_interleaved else limit + 63 >> 6
    inner_limit = limit if options.is_interleaved else 0
    changes = create_pointer(records + len(private_records) // 3 * 16, np.int64)
    for row in range(ring.slots[slot, SIZE]):
        margin, change, slope, curvature = 0.0, np.float32(0), np.float32(0), np.float32(0)
        for entry in range(starts[row], starts[row + 1]):
            address = words + 16 * np.int64(ranks[entry])
            word = load_word(address + 8)
            own_gain = cast_to_single(word >> 32 & 0xFFFF0000)
            margin += cast_to_single(word)
            slope += cast_to_single(word >> 16 & 0xFFFF0000)
            curvature += own_gain
            change += own_gain * np.float32(load_word(address))
        sums, first, stop = create_zeros(np.float64, 4), ends[row], ends[row + 1]
        for group in range(first >> 2, stop >> 2):
            entry = 4 * group
            if cursor < inner_limit:
                resolve_entry(state, cursor)
                cursor += 1
            pair = load_record(records, numbers[entry]) + load_record(records, numbers[entry + 1])
            other = load_record(records, numbers[entry + 2])
            sums = sums + (pair + (other + load_record(records, numbers[entry + 3])))
        cursor = resolve_entries(state, cursor, rate, limit)
        values = load_at(get_address(transformed) + 64 * row, np.float32, 16)
        margin += batch[MARGIN + row] + sums[0]
        local = margin + unit * change + common * slope + private * sums[1] + sums[2]
        local += sum_lanes(values * offsets_now)
        weight, old, label = batch[WEIGHT + row], batch[DUAL + row], batch[LABEL + row]
        total = gain * sum_lanes(values * values) + curvature + sums[3]
        total *= weight * settings.curvature_factor
        dual, matching = old * batch[DUAL_SCALE + row], batch[_MATCHING_MARGIN + row]
        step = compute_coordinate_step(settings.rows.loss, dual, label, matching, local, total)
        count = np.rint(step * (weight * (inverse / unit)))
        min_count = np.ceil((batch[LOWER + row] - old) * inverse)
        max_count = np.floor((batch[UPPER + row] - old) * inverse)
        count = min(max_count, max(min_count, count)) if count == count else 0.0
        batch[MARGIN + row], batch[_LOCAL_MARGIN + row] = margin, local
        batch[_CURVATURE + row], batch[_STEP + row] = total, step
        batch[NEW_DUAL + row] = old + quantum * count
        integers[row] = integer = np.int64(quantum * count)
        for entry in range(8):
            prefetch_address(records + 16 * np.int64(numbers[stop + entry]), False)
        cursor = resolve_entries(state, cursor, rate, limit)
        single = np.float32(quantum * unit * count)
        offsets = multiply_add(values, np.float32(gain * single), offsets)
        offsets_now = multiply_add(slopes, np.float32(private), offsets)
        for entry in range(starts[row], starts[row + 1]):
            is_atomic = settings.rows.is_cross_thread and options.has_atomics
            add_element(shared[1], 2 * np.int64(ranks[entry]), integer, is_atomic)
        for group in range(first >> 2, stop >> 2):
            if (cursor < inner_limit) & (64 * cursor < (2 * row + 2) * limit):
                resolve_entry(state, cursor)
                cursor += 1
            for lane in range(4):
                number = np.int64(numbers[4 * group + lane])
                fields[4 * number + 2] += fields[4 * number + 3] * single
                if not options.delays_changes:
                    changes[number] += integer
    store_at(get_address(vectors), offsets)
    return cursor


@compile_kernel()
def visit_tiles(options, settings, table, visits, progress, is_first, duals, model, shared, state):
    """state.valued_sums has the private records, and then their changes. T has 16 columns."""
    ring, column_count, words = create_ring(table), len(model.weights), shared.numbering.words
    batch, dense = np.zeros(BATCH_LENGTH), np.zeros((column_count, BATCH_SIZE))
    singles, transformed = np.zeros((column_count, 32), np.float32), np.zeros(512, np.float32)
    merged, ends = np.zeros(table.capacity + 256, np.uint32), np.zeros(33, np.int64)
    integers, transform = np.zeros(32, np.int64), model.transform.astype(np.float32)
    vectors, rows = np.zeros((2, 16), np.float32), settings.rows
    vectors[0], vectors[1] = state.dense_offsets, model.slopes
    changes = create_pointer(get_address(state.valued_sums) + 16 * len(state.records), np.int64)
    buffers = merged, ends, transformed, vectors, state.valued_sums, integers
    decode_lists(table, visits, 0, duals, ring)
    for index in range(-1, len(visits)):
        decode_lists(table, visits, index + 2, duals, ring)
        cursor = 0
        if index >= 0:
            visit, slot, size = visits[index], index & 3, ring.slots[index & 3, SIZE]
            position = load_batch(
                rows, options, table, visit, slot, ring, duals, model.weights, batch, dense
            )
            merge_tiers(ring, slot, merged, ends)
            transform_rows(transform, dense, singles, transformed)
            _match_margins(rows.loss, size, batch)
            fraction = (index + 0.5) / len(visits)
            private = progress.private + fraction * progress.private_increase
            both = private, progress.shared + fraction * progress.shared_increase
            arrays = words, shared.words
            cursor = take_steps(
                options, settings, ring, index, both, model.gain, arrays, buffers, batch
            )
            items, owners = get_list(ring, 2 * slot)
            for entry in range(ring.slots[slot, PRIVATE_COUNT] if options.delays_changes else 0):
                changes[items[entry]] += integers[owners[entry]]
            for row in range(size):
                duals[np.uint64(position + row)] += integers[row]
            for column in range(column_count):
                scales = ProductScales(model.scales[column, 0], model.scales[column, 1])
                new_sums = sum_dense_products(batch, NEW_DUAL, size, dense[column], scales)
                old_sums = sum_dense_products(batch, DUAL, size, dense[column], scales)
                state.dense_sums[0, column] += new_sums[0] - old_sums[0]
                state.dense_sums[1, column] += new_sums[1] - old_sums[1]
            if is_first and options.has_row_sums:
                add_row_sums(rows, settings.repair, size, batch, state.row_sums)
            _measure_steps(settings, size, batch, state.measures)
        prefetches, limit = start_prefetches(
            options, ring, index, words, get_address(shared.words), 4
        )
        resolve_entries(prefetches, cursor, limit, limit)
    state.dense_offsets[:] = vectors[0]
