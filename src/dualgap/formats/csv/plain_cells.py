"""Splits text without quotes into columns, in a quarter of the time that pyarrow takes."""

import codecs
from typing import Any

import numpy as np
import pyarrow as pa
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic
from numpy import uint64
from numpy.typing import NDArray

from dualgap.formats.csv.escaping import QUOTE
from dualgap.formats.text import CARRIAGE_RETURN, LINE_FEED
from dualgap.runtime.intrinsics import (
    INT64,
    build_broadcast,
    build_load,
    count_ones,
    count_trailing_zeros,
    get_array_address,
)
from dualgap.runtime.kernels import compile_lazy_kernel
from dualgap.schema.limits import MAX_TABLE_ROW_BYTE_COUNT

WINDOW_BYTE_COUNT, COPY_BYTE_COUNT = 64, 32
TILE_ROW_COUNT = 256  # The text of these rows stays in the CPU's cache for all columns.


def split_plain_cells(text: NDArray[np.uint8], delimiter: str, column_count: int) -> list[Any]:
    """Return one binary array per column, with null for an empty cell. text ends with a line.

    Return none if the text has a quote or CR, or a line that is too long or has another cell count.
    """
    if not len(text) or text[:3].tobytes() == codecs.BOM_UTF8:  # The caller may have to remove it.
        return []
    bounds = _find_bounds(text, ord(delimiter), column_count)
    if not len(bounds):
        return []
    row_count = (len(bounds) - 1) // column_count
    offsets = np.zeros((column_count, row_count + 1), np.int32)
    content = np.empty(len(text) + column_count * COPY_BYTE_COUNT, np.uint8)
    starts = _copy_cells(text, bounds, offsets, content)
    bitmaps = np.packbits(offsets[:, 1:] != offsets[:, :-1], axis=1, bitorder="little")
    contents = (content[start:][:size] for start, size in zip(starts, offsets[:, -1], strict=True))
    return [
        pa.Array.from_buffers(pa.binary(), row_count, list(map(pa.py_buffer, buffers)))
        for buffers in zip(bitmaps, offsets, contents, strict=True)
    ]


def _type_match_byte(typing_context: Any, address: Any, byte: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        window = build_load(builder, arguments[0], ir.VectorType(ir.IntType(8), WINDOW_BYTE_COUNT))
        expected = build_broadcast(builder, arguments[1], WINDOW_BYTE_COUNT)
        return builder.bitcast(builder.icmp_unsigned("==", window, expected), INT64)

    return types.int64(types.int64, types.uint8), generate_code


def _type_copy_bytes(typing_context: Any, target: Any, source: Any, count: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        target, source = (builder.inttoptr(address, cgutils.voidptr_t) for address in arguments[:2])
        cgutils.raw_memcpy(builder, target, source, arguments[2], 1)
        return context.get_dummy_value()

    return types.void(types.int64, types.int64, types.int64), generate_code


_copy_bytes: Any = intrinsic(_type_copy_bytes)
# _match_byte(address, byte) has one bit for each of the bytes of the window at address.
_match_byte: Any = intrinsic(_type_match_byte)


@compile_lazy_kernel
def _find_bounds(text: NDArray[np.uint8], delimiter: int, column_count: int) -> NDArray[np.int32]:
    """Return -1 and the position after each cell, or nothing if a line is irregular."""
    separator_count = np.int32(0)
    for position in range(len(text)):
        is_separator = (text[position] == np.uint8(delimiter)) | (text[position] == LINE_FEED)
        separator_count = np.int32(separator_count + is_separator)
    bounds = np.empty(separator_count + 1 + 8, np.int32)
    bounds[0], count, line_count, special_bytes = -1, uint64(1), 0, 0
    tail = np.full(WINDOW_BYTE_COUNT, 255, np.uint8)  # A delimiter is ASCII.
    for start in range(0, len(text), WINDOW_BYTE_COUNT):
        address = get_array_address(text) + start
        if start + WINDOW_BYTE_COUNT > len(text):
            for position in range(start, len(text)):
                tail[position - start] = text[position]
            address = get_array_address(tail)
        line_ends = _match_byte(address, LINE_FEED)
        line_count += count_ones(line_ends)
        special_bytes |= _match_byte(address, CARRIAGE_RETURN) | _match_byte(address, QUOTE)
        mask = line_ends | _match_byte(address, delimiter)
        index, count = count, count + uint64(count_ones(mask))
        while mask:  # Groups of 8 spare most mispredictions of this branch.
            for step in range(8):
                bounds[index + uint64(step)] = start + count_trailing_zeros(mask)
                mask &= mask - 1
            index += uint64(8)
    if special_bytes or separator_count != line_count * column_count:
        return bounds[:0]
    for first in range(0, separator_count, column_count):
        end = bounds[first + column_count]
        if text[end] != LINE_FEED or end - bounds[first] > MAX_TABLE_ROW_BYTE_COUNT:
            return bounds[:0]
    return bounds[: separator_count + 1]


@compile_lazy_kernel
def _copy_cells(
    text: NDArray[np.uint8],
    bounds: NDArray[np.int32],
    offsets: NDArray[np.int32],
    content: NDArray[np.uint8],
) -> NDArray[np.int64]:
    """Return the start of each column in content. offsets[column] counts from there."""
    column_count, row_count = offsets.shape[0], offsets.shape[1] - 1
    sizes, starts = np.zeros(column_count, np.int32), np.zeros(column_count, np.int64)
    for first in range(0, row_count * column_count, column_count):
        for column in range(column_count):
            cell = uint64(first + column)
            sizes[column] += bounds[cell + uint64(1)] - bounds[cell] - 1
    for column in range(1, column_count):
        starts[column] = starts[column - 1] + sizes[column - 1] + COPY_BYTE_COUNT
    for first in range(0, row_count, TILE_ROW_COUNT):
        stop = min(first + TILE_ROW_COUNT, row_count)
        can_overread = bounds[stop * column_count] + COPY_BYTE_COUNT < len(text)
        for column in range(column_count):
            target, offset = get_array_address(content) + starts[column], offsets[column, first]
            cell = uint64(first * column_count + column)
            for row in range(first + 1, stop + 1):
                length = bounds[cell + uint64(1)] - bounds[cell] - 1
                source = get_array_address(text) + bounds[cell] + 1
                if can_overread and length <= COPY_BYTE_COUNT:
                    _copy_bytes(target + offset, source, COPY_BYTE_COUNT)  # Two instructions.
                else:
                    _copy_bytes(target + offset, source, length)
                offsets[uint64(column), uint64(row)] = offset = offset + length
                cell += uint64(column_count)
    return starts
