"""Decodes tiles into a chunk. Only the kernels that write copies also know the format of a block.

A block may be mapped from a failing disk, so each visit copies the tile and compares the copy's
checksum. Whatever its content, no access is out of bounds: every count, width and end is checked.
"""

from typing import Any

import numpy as np

from dualgap.rows.packed.arrays import (
    copy_with_checksum,
    find_array_end,
    read_width,
    unpack_array,
    unpack_numbers,
)
from dualgap.rows.packed.layout import (
    LIST_COUNT,
    MAX_WIDTH,
    TIER_BASES,
    TIER_COUNT,
    TILE_ROW_COUNT,
    UNCODED,
    VALUED,
)
from dualgap.runtime.intrinsics import (
    copy_line,
    create_pointer,
    get_array_address,
    load_word,
    prefetch_to_level_2,
    prevent_unrolling,
)
from dualgap.runtime.kernels import compile_inline_kernel, compile_kernel
from dualgap.solver.local.block_table import (
    DENSE,
    DENSE_FILTER_MASK,
    SHARED,
    TARGET_MASK,
    TILE_MASK,
    TILE_SHIFT,
    BlockTable,
)
from dualgap.solver.local.chunks import (
    CORRUPT_BLOCK,
    DENSE_VALUES,
    ENTRY_COUNTS,
    FEATURES,
    LABELS,
    MAX_LOOKAHEAD,
    MIXED,
    NEGATIVE_SCALES,
    OFFSETS,
    POSITIVE_SCALES,
    PRIVATE_ENDS,
    PRIVATE_GROUP_SIZE,
    RANKS,
    ROW_COUNT,
    SHARED_ENDS,
    SHARED_KIND,
    VALUED_ENDS,
    WEIGHTS,
    Chunk,
    Visits,
)

_ALL_ROWS = 2**TILE_ROW_COUNT - 1
_MAX_PREFETCH_BYTE_COUNT = 8192
_LINE_ITEM_COUNT = 16
_to_int64: Any = np.int64


@compile_kernel(_nrt=False)
def decode_chunk(table: BlockTable, visits: Visits, start: int, chunk: Chunk) -> int:
    """Decode the visits from start on until chunk is full, and return the index of the next one.

    After a corrupt tile, the chunk has no rows and no visit remains.
    """
    row_count, ends = 0, chunk.ends
    chunk.status[SHARED_KIND] = RANKS if table.has_ranks else FEATURES
    max_row_count = len(chunk.positions) - MAX_LOOKAHEAD - TILE_ROW_COUNT
    max_end = len(chunk.private) - MAX_LOOKAHEAD - chunk.buffers.entry_capacity
    while start < len(visits.tiles) and row_count <= max_row_count:
        end = max(ends[PRIVATE_ENDS, row_count], ends[SHARED_ENDS, row_count])
        if max(end, ends[VALUED_ENDS, row_count]) > max_end:
            break
        _prefetch_tiles(table, visits, start)
        mask = _to_int64(visits.masks[start]) if len(visits.masks) else _ALL_ROWS
        row_count = _decode_tile(table, visits.tiles[start], mask, chunk, row_count)
        if row_count < 0:
            chunk.status[ROW_COUNT] = 0
            chunk.status[CORRUPT_BLOCK] = 1 + (visits.tiles[start] >> TILE_SHIFT)
            return len(visits.tiles)
        start += 1
    chunk.status[ROW_COUNT] = row_count
    return start


@compile_kernel(_nrt=False)
def list_uncoded_items(
    table: BlockTable, visits: Visits, start: int, chunk: Chunk
) -> tuple[int, int, int]:
    """Like decode_chunk, but only fill shared with the uncoded features, and valued with the
    targets of the valued items. Both can have dense features. Also return the length of each."""
    counts, shared_count, valued_count = chunk.buffers.counts, 0, 0
    max_count = len(chunk.shared) - MAX_LOOKAHEAD - chunk.buffers.entry_capacity
    while start < len(visits.tiles) and max(shared_count, valued_count) <= max_count:
        _prefetch_tiles(table, visits, start)
        tile, start = visits.tiles[start], start + 1
        block, count = table.blocks[np.uint64(tile >> TILE_SHIFT)], 0
        position, end = copy_tile(table, tile, chunk)
        size = min(TILE_ROW_COUNT, block.row_count - TILE_ROW_COUNT * (tile & TILE_MASK))
        for kind in range(LIST_COUNT):
            if position < end:
                position, count = unpack_array(position, get_array_address(counts), size, 0), 0
                for row in range(size):
                    count += counts[0, row]
            if not (
                position < end
                and count <= table.max_tile_nonzero_count
                and read_width(position) <= MAX_WIDTH - (kind != VALUED)
            ):
                chunk.status[CORRUPT_BLOCK] = 1 + (tile >> TILE_SHIFT)
                return len(visits.tiles), 0, 0
            if kind >= UNCODED:
                items = chunk.shared if kind == UNCODED else chunk.valued
                first = shared_count if kind == UNCODED else valued_count
                unpack_array(position, get_array_address(items) + 4 * first, count, 0)
            shared_count += count * (kind == UNCODED)
            position = find_array_end(position, count)
        for entry in range(valued_count, valued_count + count):
            chunk.valued[entry] = _find_valued_target(table, block, chunk.valued[entry] + 0)
        valued_count += count
    return start, shared_count, valued_count


@compile_inline_kernel
def _find_valued_target(table: BlockTable, block: Any, item: int) -> int:
    if item & 1:
        return _find_target(table, item >> 1) if block.has_uncoded_dense else SHARED + (item >> 1)
    index = block.column_start + block.column_count + min(item >> 1, block.target_count - 1)
    return _to_int64(table.targets[np.uint64(index)])  # type: ignore[no-any-return]


@compile_inline_kernel
def _locate_offsets(table: BlockTable, tile: int) -> Any:
    return table.blocks[np.uint64(tile >> TILE_SHIFT)].offsets_address + 4 * (tile & TILE_MASK)


@compile_inline_kernel
def _prefetch_tiles(table: BlockTable, visits: Visits, index: int) -> None:
    """Each of the three stages reads what an earlier call has fetched."""
    tiles, last = visits.tiles, len(visits.tiles) - 1
    record = get_array_address(table.blocks)
    record += table.blocks.itemsize * (tiles[np.uint64(min(last, index + 5))] >> TILE_SHIFT)
    for line in range(3):
        prefetch_to_level_2(record + 64 * line)
    prefetch_to_level_2(_locate_offsets(table, tiles[np.uint64(min(last, index + 3))]))
    tile = tiles[np.uint64(min(last, index + 1))]
    offsets = load_word(_locate_offsets(table, tile))
    first, address = offsets & 2**32 - 1, table.blocks[np.uint64(tile >> TILE_SHIFT)].address
    for line in range(0, min(_MAX_PREFETCH_BYTE_COUNT, (offsets >> 32) - first) + 63, 64):
        prevent_unrolling()
        prefetch_to_level_2(address + first + line)


@compile_inline_kernel
def copy_tile(table: BlockTable, tile: int, chunk: Chunk) -> tuple[int, int]:
    """Return the address and the end of a private copy, which is empty if the tile is corrupt."""
    block, content = table.blocks[np.uint64(tile >> TILE_SHIFT)], chunk.buffers.content
    offsets = load_word(_locate_offsets(table, tile))
    start, stop = offsets & 2**32 - 1, offsets >> 32
    word_count, position = (stop - start >> 3) - 1, get_array_address(content)
    if not (0 < word_count <= len(content) // 2 and stop <= block.byte_count):
        return 0, 0
    source, seed = block.address + start, _to_int64(block.seed) + (tile & TILE_MASK)
    if copy_with_checksum(position, source + 8, word_count, seed) != load_word(source):
        return 0, 0
    return position, position + 8 * word_count


@compile_inline_kernel
def _locate_field(chunk: Chunk, field: int, row: int) -> Any:
    address = get_array_address(chunk.fields) + chunk.fields.strides[0] * field + 8 * row
    return create_pointer(address, np.float64)


@compile_inline_kernel
def _decode_tile(table: BlockTable, tile: int, mask: int, chunk: Chunk, first: int) -> int:
    """Append the tile's rows to the first rows of chunk. Return their total, or -1."""
    block, index = table.blocks[np.uint64(tile >> TILE_SHIFT)], tile & TILE_MASK
    position, end = copy_tile(table, tile, chunk)
    if position >= end:
        return -1
    first_row = TILE_ROW_COUNT * index
    size = min(TILE_ROW_COUNT, block.row_count - first_row)
    position, starts, has_moved = unpack_lists(table, block, position, end, size, chunk)
    column_count = _unpack_fields(table, block, position, end, starts[-1], size, chunk, first)
    if column_count < 0:
        return -1
    first_position = table.first_rows[np.uint64(tile >> TILE_SHIFT)]
    intervals = create_pointer(block.interval_address + 2 * first_row, np.uint16)
    # Each loop has one array, and so it is vectorized.
    positions = create_pointer(get_array_address(chunk.positions) + 8 * first, np.int64)
    offsets = _locate_field(chunk, OFFSETS, first)
    margin_shift, factor_start = block.margin_shift, block.factor_start
    for row in range(TILE_ROW_COUNT):
        positions[row] = first_position + first_row + row
    for row in range(TILE_ROW_COUNT):
        offsets[row] += margin_shift
    for field in NEGATIVE_SCALES, POSITIVE_SCALES:
        scales = _locate_field(chunk, field, first)
        scale = block.negative_scale if field == NEGATIVE_SCALES else block.positive_scale
        for row in range(TILE_ROW_COUNT):
            scales[row] = scale
        for row in range(size if block.interval_address else 0):
            scales[row] *= table.factors[np.uint64(factor_start + intervals[row])]
    exceptions = has_moved, block.has_uncoded_dense != 0 and not table.has_ranks
    has_values = starts[-1] + column_count > 0
    if mask == _ALL_ROWS and not (exceptions[0] or exceptions[1] or has_values):
        return _merge_binary_lists(starts, size, chunk, first)
    return _merge_lists(table, starts, exceptions, column_count, mask, size, chunk, first)


@compile_inline_kernel
def unpack_lists(
    table: BlockTable, block: Any, position: int, end: int, size: int, chunk: Chunk
) -> tuple[int, tuple[int, ...], bool]:
    """Fill the buffers counts and items. Coded and valued items become targets.

    Return the next position, which exceeds end if the lists are invalid; the index of the first
    item of each list but tier 0, followed by the number of valued items; and whether the
    target of a binary item is not private.
    """
    counts, buffer, union = chunk.buffers.counts, chunk.buffers.items, np.uint32(0)
    table_address = get_array_address(table.targets) + 4 * (block.column_start + block.column_count)
    total = count = tier_1 = tier_2 = tier_3 = uncoded = valued = 0
    for kind in range(LIST_COUNT):
        tier_1, tier_2, tier_3, uncoded, valued = tier_2, tier_3, uncoded, valued, total
        position = unpack_array(position, get_array_address(counts) + 128 * kind, size, 0)
        count = 0
        for row in range(size):
            count += counts[kind, row]
        width, base = read_width(position), TIER_BASES[min(kind, TIER_COUNT - 1)]
        is_valid = width <= MAX_WIDTH - (kind != VALUED) and position < end
        if kind < TIER_COUNT and count:
            is_valid &= base + (1 << width) <= max(block.target_count, block.identity_count)
        if not is_valid or total + count > table.max_tile_nonzero_count:
            return end + 1, (0, 0, 0, 0, 0, 0), False
        address = get_array_address(buffer) + 4 * total
        position = unpack_array(position, address, count, (base + 1) * (kind < TIER_COUNT))
        total += count
        if position >= end:
            return end + 1, (0, 0, 0, 0, 0, 0), False
        items = create_pointer(address, np.uint32)
        if kind < TIER_COUNT:
            max_item = np.uint32(0)
            for entry in range(count if base + (1 << width) > block.identity_count else 0):
                max_item = max(max_item, items[entry])
            targets = create_pointer(table_address - 4, np.uint32)
            for entry in range(count if max_item > block.identity_count else 0):
                items[entry] = target = targets[items[entry]]
                union = np.uint32(union | target)
        elif kind == VALUED:
            targets = create_pointer(table_address, np.uint32)
            for entry in range(count):
                key = _to_int64(items[entry])
                target = targets[min(key >> 1, block.target_count - 1)]
                items[entry] = SHARED + (key >> 1) if key & 1 else _to_int64(target)
                if block.has_uncoded_dense and key & 1:
                    items[entry] = _find_target(table, key >> 1)
    starts = tier_1, tier_2, tier_3, uncoded, valued, count
    return position, starts, bool(union >= SHARED)


@compile_inline_kernel
def _unpack_fields(
    table: BlockTable,
    block: Any,
    position: int,
    end: int,
    valued_count: int,
    size: int,
    chunk: Chunk,
    first: int,
) -> int:
    """Unpack every array of numbers. Return the number of columns that are not dense, or -1.

    The buffer numbers receives the valued items' values, and then the target and the values of each
    of those columns.
    """
    fields, buffer, column_count = chunk.fields, chunk.buffers.numbers, 0
    numbers = get_array_address(table.numbers) + 8 * block.number_start
    for field in range(DENSE_VALUES, len(fields) if block.has_listed_dense else 0):
        for row in range(size):
            fields[field, np.uint64(first + row)] = 0.0
    array_count = block.label_count + 2 + block.column_count
    is_all_dense = block.column_count == len(table.dense_keys) and not block.has_listed_dense
    if is_all_dense and not table.has_dense_values:
        array_count -= block.column_count
    for array in range(-1, array_count):
        free, field = valued_count + (1 + TILE_ROW_COUNT) * column_count, -1
        if array == block.label_index:
            field = LABELS
        elif block.label_count <= array < block.label_count + 2:
            field = WEIGHTS + array - block.label_count
        elif array >= block.label_count:
            target = table.targets[np.uint64(block.column_start + array - block.label_count - 2)]
            if target >= DENSE:
                field = DENSE_VALUES + (target & TARGET_MASK)
            else:
                buffer[np.uint64(free)] = target
                column_count += 1
        address, count = get_array_address(buffer) + 8 * (free + 1), size
        if array < 0:
            address, count = get_array_address(buffer), valued_count
        elif field >= 0:
            address = get_array_address(fields) + fields.strides[0] * field + 8 * first
        width = read_width(position) if position < end else MAX_WIDTH
        if 1 << min(width, MAX_WIDTH) > block.number_count:
            return -1
        codes = get_array_address(chunk.buffers.codes)
        position = unpack_numbers(position, numbers, codes, address, count)
    return column_count if position <= end else -1


@compile_kernel(_nrt=False)
def _search_dense_keys(keys: Any, feature: int) -> int:
    low, high = 0, len(keys) - 1
    while low < high:
        middle = low + high >> 1
        low, high = (middle + 1, high) if keys[middle] >> 32 < feature else (low, middle)
    return DENSE + (keys[low] & TARGET_MASK) if keys[low] >> 32 == feature else SHARED + feature


@compile_inline_kernel
def _find_target(table: BlockTable, feature: int) -> int:
    """Return the target of an uncoded feature."""
    if table.dense_filter[np.uint64(feature & DENSE_FILTER_MASK)]:
        return _search_dense_keys(table.dense_keys, feature)
    return SHARED + feature


@compile_inline_kernel
def append_items(target: int, source: int, count: int) -> tuple[int, int]:
    """Copy count uint32, and up to 16 more. Return the addresses after them."""
    copy_line(target, source)
    if count > _LINE_ITEM_COUNT:
        for line in range(64, 4 * count, 64):
            prevent_unrolling()
            copy_line(target + line, source + line)
    return target + 4 * count, source + 4 * count


@compile_inline_kernel
def _add_entry(chunk: Chunk, row: int, ends: Any, target: int, value: float) -> Any:
    """Return the three ends after the entry."""
    private, shared, valued = ends
    if target >= DENSE:
        chunk.fields[np.uint64(DENSE_VALUES + (target & TARGET_MASK)), np.uint64(row)] = value
    elif value != 1:
        chunk.valued[np.uint64(valued)], chunk.values[np.uint64(valued)] = target, value
        valued += 1
    elif target >= SHARED:
        has_ranks = chunk.status[SHARED_KIND] != FEATURES
        chunk.shared[np.uint64(shared)] = target if has_ranks else target & TARGET_MASK
        chunk.status[SHARED_KIND] = MIXED if has_ranks else FEATURES
        shared += 1
    else:
        chunk.private[np.uint64(private)] = target
        private += 1
    return private, shared, valued


@compile_inline_kernel
def _remove_targets(chunk: Chunk, start: int, stop: int) -> int:
    """Move the private items that are no private numbers to the buffer codes, and count them."""
    count = 0
    for entry in range(start, stop):
        prevent_unrolling()
        # Writing every target to both lists avoids an unpredictable branch.
        target = chunk.private[np.uint64(entry)]
        chunk.private[np.uint64(entry - count)] = chunk.buffers.codes[np.uint64(count)] = target
        count += target >> 31
    return count


@compile_inline_kernel
def _merge_binary_lists(starts: tuple[int, ...], size: int, chunk: Chunk, first: int) -> int:
    """The same as _merge_lists for a whole tile without exceptions and values."""
    counts = create_pointer(get_array_address(chunk.buffers.counts), np.uint32)
    tier_0, entry_counts = (
        get_array_address(chunk.buffers.items),
        _locate_field(chunk, ENTRY_COUNTS, first),
    )
    tier_1, tier_2, tier_3 = tier_0 + 4 * starts[0], tier_0 + 4 * starts[1], tier_0 + 4 * starts[2]
    ends, stride = get_array_address(chunk.ends) + 4 * first, chunk.ends.strides[0]
    private_ends = create_pointer(ends + PRIVATE_ENDS * stride, np.uint32)
    shared_ends = create_pointer(ends + SHARED_ENDS * stride, np.uint32)
    valued_ends = create_pointer(ends + VALUED_ENDS * stride, np.uint32)
    private, valued_end, shared_end = (
        get_array_address(chunk.private),
        valued_ends[0],
        shared_ends[0] + 0,
    )
    shared = get_array_address(chunk.shared) + 4 * shared_end
    append_items(shared, tier_0 + 4 * starts[3], starts[4] - starts[3])
    for row in range(TILE_ROW_COUNT):
        count = np.int32(0)
        for kind in range(VALUED):
            count = np.int32(count + counts[TILE_ROW_COUNT * kind + row])
        entry_counts[row] = count
    for row in range(TILE_ROW_COUNT):
        valued_ends[row + 1] = valued_end
    for row in range(size):
        shared_end += counts[TILE_ROW_COUNT * UNCODED + row]
        shared_ends[row + 1] = shared_end
    end = _to_int64(private_ends[0])
    for row in range(size):
        prevent_unrolling()
        address = private + 4 * end
        address, tier_3 = append_items(address, tier_3, counts[3 * TILE_ROW_COUNT + row] + 0)
        address, tier_2 = append_items(address, tier_2, counts[2 * TILE_ROW_COUNT + row] + 0)
        address, tier_1 = append_items(address, tier_1, counts[TILE_ROW_COUNT + row] + 0)
        address, tier_0 = append_items(address, tier_0, counts[row] + 0)
        padding = create_pointer(address, np.uint32)
        for entry in range(PRIVATE_GROUP_SIZE):
            padding[entry] = 0
        end = (address - private >> 2) + PRIVATE_GROUP_SIZE - 1 & -PRIVATE_GROUP_SIZE
        private_ends[row + 1] = end
    return first + size


@compile_inline_kernel
def _merge_lists(
    table: BlockTable,
    starts: tuple[int, ...],
    exceptions: tuple[bool, bool],
    column_count: int,
    mask: int,
    size: int,
    chunk: Chunk,
    first: int,
) -> int:
    """Append the entries of the rows in mask, and return the chunk's row count.

    exceptions tells whether coded and whether uncoded binary items can belong elsewhere.
    """
    counts, items, numbers = chunk.buffers.counts, chunk.buffers.items, chunk.buffers.numbers
    tier_0, valued_entry, row = get_array_address(items), 0, first
    tier_1, tier_2, tier_3 = tier_0 + 4 * starts[0], tier_0 + 4 * starts[1], tier_0 + 4 * starts[2]
    uncoded, valued_start, valued_count = tier_0 + 4 * starts[3], starts[4], starts[5]
    private, shared = get_array_address(chunk.private), get_array_address(chunk.shared)
    firsts = (
        _to_int64(chunk.ends[PRIVATE_ENDS, np.uint64(first)]),
        _to_int64(chunk.ends[SHARED_ENDS, np.uint64(first)]),
        _to_int64(chunk.ends[VALUED_ENDS, np.uint64(first)]),
    )
    for index in range(size):
        address = private + 4 * firsts[PRIVATE_ENDS]
        address, tier_3 = append_items(address, tier_3, _to_int64(counts[3, index]))
        address, tier_2 = append_items(address, tier_2, _to_int64(counts[2, index]))
        address, tier_1 = append_items(address, tier_1, _to_int64(counts[1, index]))
        address, tier_0 = append_items(address, tier_0, _to_int64(counts[0, index]))
        count = _to_int64(counts[UNCODED, index])
        _, uncoded = append_items(shared + 4 * firsts[SHARED_ENDS], uncoded, count)
        ends = address - private >> 2, firsts[SHARED_ENDS] + count, firsts[VALUED_ENDS]
        valued_first, valued_entry = valued_entry, valued_entry + counts[VALUED, index]
        if not mask >> index & 1:
            continue
        if row < first + index:
            chunk.positions[np.uint64(row)] = chunk.positions[np.uint64(first + index)]
            for field in range(len(chunk.fields)):
                prevent_unrolling()
                chunk.fields[field, np.uint64(row)] = chunk.fields[field, np.uint64(first + index)]
        if exceptions[1]:
            stop, ends = ends[SHARED_ENDS], (ends[0], firsts[SHARED_ENDS], ends[2])
            for entry in range(firsts[SHARED_ENDS], stop):
                prevent_unrolling()
                target = _find_target(table, _to_int64(chunk.shared[np.uint64(entry)]))
                ends = _add_entry(chunk, row, ends, target, 1.0)
        if exceptions[0]:
            count = _remove_targets(chunk, firsts[PRIVATE_ENDS], ends[PRIVATE_ENDS])
            ends = ends[PRIVATE_ENDS] - count, ends[SHARED_ENDS], ends[VALUED_ENDS]
            for entry in range(count):
                prevent_unrolling()
                ends = _add_entry(chunk, row, ends, _to_int64(chunk.buffers.codes[entry]), 1.0)
        for entry in range(valued_first, valued_entry):
            prevent_unrolling()
            target = _to_int64(items[np.uint64(valued_start + entry)])
            ends = _add_entry(chunk, row, ends, target, numbers[np.uint64(entry)])
        for column in range(column_count):
            prevent_unrolling()
            start = valued_count + (1 + TILE_ROW_COUNT) * column
            value = numbers[np.uint64(start + 1 + index)]
            if value != 0:
                ends = _add_entry(chunk, row, ends, _to_int64(numbers[np.uint64(start)]), value)
        count = ends[0] + ends[1] + ends[2] - firsts[0] - firsts[1] - firsts[2]
        chunk.fields[ENTRY_COUNTS, np.uint64(row)] = count
        for entry in range(PRIVATE_GROUP_SIZE):
            chunk.private[np.uint64(ends[PRIVATE_ENDS] + entry)] = 0
        firsts = ends[0] + PRIVATE_GROUP_SIZE - 1 & -PRIVATE_GROUP_SIZE, ends[1], ends[2]
        row += 1
        for kind in range(3):
            chunk.ends[kind, np.uint64(row)] = firsts[kind]
    return row
