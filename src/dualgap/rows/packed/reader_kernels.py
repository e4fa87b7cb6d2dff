"""Kernels that decode the sections of a block. No content makes them access other memory."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from dualgap.rows.packed.arrays import (
    BUFFER_PADDING,
    copy_with_checksum,
    find_array_end,
    read_width,
    unpack_array,
    unpack_numbers,
)
from dualgap.rows.packed.layout import (
    HEADER_SIZE,
    LIST_COUNT,
    MAX_ATTRIBUTE_VALUE_COUNT,
    MAX_WIDTH,
    TIER_BASES,
    TIER_COUNT,
    TILE_ROW_COUNT,
    UNCODED,
    VALUED,
)
from dualgap.runtime.intrinsics import create_pointer, get_array_address, load_word
from dualgap.runtime.kernels import compile_inline_kernel, compile_kernel

# A block is its address, and then these fields of its header.
ADDRESS, SEED, BYTE_COUNT, ROW_COUNT, NONZERO_COUNT, FEATURE_COUNT, MAX_TILE_NONZERO_COUNT = range(
    7
)
_MAX_NUMBER_WIDTH = 16
# It exceeds every feature, and replaces an item that has none.
_INVALID_FEATURE = 2**31 - 1


@compile_inline_kernel
def _is_valid_array(position: int, end: int, count: int, max_width: int) -> bool:
    is_within = 0 < position < end
    return (
        is_within and read_width(position) <= max_width and find_array_end(position, count) <= end
    )


@compile_kernel(_nrt=False)
def _read_array(position: int, end: int, target: int, count: int, base: int) -> int:
    """Like the next function, return the position after the array, or 0 if it is invalid."""
    if not _is_valid_array(position, end, count, MAX_WIDTH):
        return 0
    return unpack_array(position, target, count, base)


@compile_kernel(_nrt=False)
def _read_numbers(position: int, end: int, table: Any, codes: Any, target: Any, count: int) -> int:
    if not _is_valid_array(position, end, count, _MAX_NUMBER_WIDTH):
        return 0
    addresses = get_array_address(table), get_array_address(codes), get_array_address(target)
    return unpack_numbers(position, addresses[0], addresses[1], addresses[2], count)


@compile_inline_kernel
def _copy_section(section: int, byte_count: int, seed: int, content: NDArray[np.uint8]) -> bool:
    """Copy the content of the section at that address, and return whether its checksum matches."""
    checksum = copy_with_checksum(
        get_array_address(content), section + 8, byte_count // 8 - 1, seed
    )
    return bool(checksum == load_word(section))


@compile_kernel()
def _read_offsets(block: NDArray[np.int64], attribute_count: int) -> NDArray[np.int64]:
    """Return the offset of each section and the block's size, or none if one is out of range."""
    section_count = -(-block[ROW_COUNT] // TILE_ROW_COUNT) + attribute_count
    offsets = np.empty(section_count + 1, np.int64)
    table = create_pointer(block[ADDRESS] + HEADER_SIZE, np.uint32)
    is_valid = True
    for index in range(len(offsets)):
        offsets[index] = table[index]
        is_valid &= offsets[index] % 8 == 0 and (
            index == 0 or offsets[index] > offsets[index - 1] + 8
        )
    is_valid &= offsets[0] == HEADER_SIZE + 8 * (section_count // 2 + 1)
    return offsets[: len(offsets) if is_valid and offsets[-1] == block[BYTE_COUNT] else 0]


@compile_kernel()
def decode_attribute(blocks: NDArray[np.int64], attribute_count: int, index: int) -> Any:
    """Return whether all blocks are valid, their tables of values, the bounds of those tables, and
    each row's index in its block's table.
    """
    sections, bounds = np.empty((len(blocks), 3), np.int64), np.zeros(len(blocks) + 1, np.int64)
    indices = np.empty(blocks[:, ROW_COUNT].sum() + BUFFER_PADDING, np.int32)
    for block in range(len(blocks)):
        offsets = _read_offsets(blocks[block], attribute_count)
        if len(offsets) == 0:
            return False, np.empty(0, np.uint8), bounds, indices
        section = len(offsets) - 1 - attribute_count + index
        sections[block, 0] = blocks[block, ADDRESS] + offsets[section]
        sections[block, 1] = offsets[section + 1] - offsets[section]
        sections[block, 2] = blocks[block, SEED] + section
    tables = np.empty(sections[:, 1].sum(), np.uint8)
    content = np.zeros(sections[:, 1].max() + BUFFER_PADDING, np.uint8)
    address, first_row = get_array_address(content), 0
    for block in range(len(blocks)):
        size, row_count = sections[block, 1], blocks[block, ROW_COUNT]
        if not _copy_section(sections[block, 0], size, sections[block, 2], content):
            return False, tables, bounds, indices
        value_count, position = load_word(address) & 0xFFFFFFFF, 4
        for _ in range(min(value_count, MAX_ATTRIBUTE_VALUE_COUNT)):
            position += 1 + content[position] if position < size else 0
        target = get_array_address(indices) + 4 * first_row
        if (
            value_count > MAX_ATTRIBUTE_VALUE_COUNT
            or not _read_array(address + position, address + size - 8, target, row_count, 0)
            or indices[first_row : first_row + row_count].max() >= value_count
        ):
            return False, tables, bounds, indices
        for offset in range(position - 4):
            tables[bounds[block] + offset] = content[4 + offset]
        bounds[block + 1], first_row = bounds[block] + position - 4, first_row + row_count
    return True, tables[: bounds[-1]], bounds, indices[:first_row]


@compile_inline_kernel
def _merge_into(target: int, count: int, source: int, source_count: Any) -> Any:
    """Merge uint32 arrays from their ends. A result ascends only if both do."""
    left, right = create_pointer(target, np.uint32), create_pointer(source, np.uint32)
    left_count, right_count = count, source_count
    while (left_count > 0) & (right_count > 0):
        first, second = left[left_count - 1], right[right_count - 1]
        left[left_count + right_count - 1] = max(first, second)
        left_count, right_count = left_count - (first > second), right_count - (first <= second)
    for index in range(right_count):
        left[index] = right[index]
    return count + source_count


@compile_inline_kernel
def _is_valid_row(binary: Any, valued: Any, feature_count: int) -> bool:
    """Return whether both arrays ascend strictly below feature_count, and are disjoint."""
    is_valid = True
    for indices in (binary, valued):
        for entry in range(1, len(indices)):
            is_valid &= indices[entry - 1] < indices[entry]
        is_valid &= len(indices) == 0 or indices[-1] < feature_count
    left = right = 0
    while (left < len(binary)) & (right < len(valued)):
        first, second = binary[np.uint64(left)], valued[np.uint64(right)]
        is_valid &= first != second
        left, right = left + (first <= second), right + (first > second)
    return is_valid


@compile_kernel()
def _decode_tiles(
    block: NDArray[np.int64],
    offsets: NDArray[np.int64],
    dictionary: tuple[Any, Any, Any],
    selected: NDArray[np.bool_],
    label_index: int,
    entries: tuple[Any, ...],
    fields: NDArray[np.float64],
    output_row: int,
) -> int:
    """Append one block's selected rows to output_row rows. Return the new count, or -1."""
    address, seed, feature_count = block[ADDRESS], block[SEED], block[FEATURE_COUNT]
    capacity = block[MAX_TILE_NONZERO_COUNT]
    table, column_features, features = dictionary
    binary_offsets, binary, valued_offsets, valued, values = entries
    max_count = capacity + TILE_ROW_COUNT + BUFFER_PADDING
    # Literals are read before their end is checked.
    content = np.empty(np.diff(offsets).max() + 8 * max_count, np.uint8)
    lists, list_values = np.empty((LIST_COUNT, max_count), np.uint32), np.empty(max_count)
    counts, codes = np.empty((LIST_COUNT, TILE_ROW_COUNT), np.uint32), lists[0].copy()
    numbers = np.empty((len(fields) + len(column_features), TILE_ROW_COUNT))
    ones, cursors = np.empty(len(column_features), np.uint32), np.empty(LIST_COUNT, np.int64)
    binary_end, valued_end = binary_offsets[output_row], valued_offsets[output_row]
    max_end = binary_end + valued_end + block[NONZERO_COUNT]
    for tile, start in enumerate(range(0, len(selected), TILE_ROW_COUNT)):
        size = min(TILE_ROW_COUNT, len(selected) - start)
        if not selected[start : start + size].any():
            continue
        byte_count = offsets[tile + 1] - offsets[tile]
        if not _copy_section(address + offsets[tile], byte_count, seed + tile, content):
            return -1
        position = get_array_address(content)
        end = position + byte_count - 8
        for kind in range(LIST_COUNT):
            position = _read_array(position, end, get_array_address(counts[kind]), size, 0)
            count: Any = np.int64(counts[kind, :size].sum())
            if position == 0 or count > capacity:
                return -1
            items, base = lists[kind], TIER_BASES[kind] if kind < TIER_COUNT else 0
            position = _read_array(position, end, get_array_address(items), count, base)
            for entry in range(count if kind != UNCODED else 0):
                code = items[entry] >> (kind == VALUED)
                if kind == VALUED and items[entry] & 1:
                    items[entry] = code
                else:
                    items[entry] = features[code] if code < len(features) else _INVALID_FEATURE
        position = _read_numbers(position, end, table, codes, list_values, count)
        for field in range(len(numbers)):
            position = _read_numbers(position, end, table, codes, numbers[field], size)
        if not end - 8 < position <= end:
            return -1

        cursors[:] = 0
        for row in range(size):
            list_count = 0
            for kind in range(LIST_COUNT):
                list_count += counts[kind, row]
                cursors[kind] += counts[kind, row]
            if label_index and np.isnan(numbers[label_index, row]):
                selected[start + row] = False
            if not selected[start + row]:
                continue
            if binary_end + valued_end + list_count > max_end:
                return -1
            valued_start, entry = valued_end, cursors[VALUED] - counts[VALUED, row]
            one_count = 0
            for column in range(len(column_features) + 1):
                is_last = column == len(column_features)
                while entry < cursors[VALUED] and (
                    is_last or lists[VALUED, entry] < column_features[column]
                ):
                    valued[valued_end], values[valued_end] = (
                        lists[VALUED, entry],
                        list_values[entry],
                    )
                    valued_end, entry = valued_end + 1, entry + 1
                if not is_last:
                    feature, value = column_features[column], numbers[len(fields) + column, row]
                    ones[one_count] = valued[valued_end] = feature
                    values[valued_end] = value
                    one_count += value == 1
                    valued_end += (value != 0) & (value != 1)
            target = get_array_address(binary) + 4 * binary_end
            count = _merge_into(target, 0, get_array_address(ones), one_count)
            for kind in range(VALUED):
                source = get_array_address(lists[kind]) + 4 * (cursors[kind] - counts[kind, row])
                count = _merge_into(target, count, source, np.int64(counts[kind, row]))
            row_binary = binary[binary_end : binary_end + count]
            if not _is_valid_row(row_binary, valued[valued_start:valued_end], feature_count):
                return -1
            for field in range(len(fields)):
                fields[field, output_row] = numbers[field, row]
            output_row, binary_end = output_row + 1, binary_end + count
            binary_offsets[output_row], valued_offsets[output_row] = binary_end, valued_end
    return output_row


@compile_kernel()
def decode_blocks(
    blocks: NDArray[np.int64],
    attribute_count: int,
    dictionary: tuple[Any, Any, Any],
    selected: NDArray[np.bool_],
    label_index: int,
    entries: tuple[Any, ...],
    fields: NDArray[np.float64],
) -> bool:
    """Decode the selected rows, and return whether their tiles and their features are valid.

    dictionary is the number table, the columns and the features. entries are the first five arrays
    of Rows, with space for all nonzeros and the columns of one row. fields receives the labels, the
    weights and the offsets. Rows that lack the extra label label_index are removed from selected.
    """
    binary_offsets, _, valued_offsets, _, _ = entries
    binary_offsets[0] = valued_offsets[0] = 0
    row_count: Any = np.int64(0)
    first_row = max_end = 0
    for block in blocks:
        flags = selected[first_row : first_row + block[ROW_COUNT]]
        offsets = _read_offsets(block, attribute_count)
        if len(offsets) == 0:
            return False
        row_count = _decode_tiles(
            block, offsets, dictionary, flags, label_index, entries, fields, row_count
        )
        first_row, max_end = first_row + len(flags), max_end + block[NONZERO_COUNT]
        if row_count < 0 or binary_offsets[row_count] + valued_offsets[row_count] > max_end:
            return False
    return True
