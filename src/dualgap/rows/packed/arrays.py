"""Kernels for packed arrays and the checksum of a section.

position, source, target and the like are addresses. No kernel checks a bound, and each may access
up to BUFFER_PADDING bytes after the end of its input and of its output.
"""

from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.extending import intrinsic

from dualgap.rows.packed.layout import DOUBLE_LITERAL, LITERAL_FLAG, SINGLE_LITERAL, WIDTH_MASK
from dualgap.runtime.intrinsics import (
    INT32,
    INT64,
    build_broadcast,
    build_load,
    build_store,
    cast_to_float,
    cast_to_single,
    count_leading_zeros,
    create_pointer,
    load_word,
    store_word,
)
from dualgap.runtime.kernels import compile_inline_kernel, compile_kernel

BUFFER_PADDING = 64
_KEY_STEP = np.uint64(0x9E3779B97F4A7C15)


def _type_unpack_group(
    typing_context: Any, target: Any, source: Any, width: Any, base: Any, load_count: Any
) -> Any:
    lanes_per_load = 4 // load_count.literal_value

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        """Each 64-bit lane is shifted to start with a pair of values."""
        target, source, width, base, _ = arguments
        words = shifts = ir.VectorType(INT64, 4)(None)
        for lane in range(4):
            bit = builder.mul(width, INT64(2 * (lane - lane % lanes_per_load)))
            if lane % lanes_per_load == 0:
                word = build_load(builder, builder.add(source, builder.lshr(bit, INT64(3))), INT64)
            shift = builder.mul(width, INT64(2 * (lane % lanes_per_load)))
            shift = builder.add(shift, builder.and_(bit, INT64(7)))
            words = builder.insert_element(words, word, INT32(lane))
            shifts = builder.insert_element(shifts, shift, INT32(lane))
        even, result_type = builder.lshr(words, shifts), ir.VectorType(INT32, 8)
        odd = builder.shl(even, build_broadcast(builder, builder.sub(INT64(32), width), 4))
        halves = builder.bitcast(even, result_type), builder.bitcast(odd, result_type)
        values = builder.shuffle_vector(*halves, result_type([0, 9, 2, 11, 4, 13, 6, 15]))
        mask = builder.trunc(builder.sub(builder.shl(INT64(1), width), INT64(1)), INT32)
        values = builder.and_(values, build_broadcast(builder, mask, 8))
        bases = build_broadcast(builder, builder.trunc(base, INT32), 8)
        build_store(builder, target, builder.add(values, bases))

    return types.void(*[types.int64] * 4, load_count), generate_code


# _unpack_group(target, source, width, base, load_count) stores 8 uint32 values, plus base.
# The constant load_count is 1 for a width of up to 8, 2 for up to 16, and 4 for up to 30.
_unpack_group = intrinsic(prefer_literal=True)(_type_unpack_group)


@compile_inline_kernel
def read_width(position: int) -> int:
    return load_word(position) & WIDTH_MASK


@compile_inline_kernel
def find_array_end(position: int, count: int) -> int:
    """Return the position after an array of count values, which excludes any literals."""
    return position + 1 + (count * read_width(position) + 7 >> 3)


@compile_inline_kernel
def _append_bits(state: tuple[int, int, int], bits: Any, count: int) -> tuple[int, int, int]:
    """state is the address of the incomplete last byte, its value and its bit count."""
    target, pending, pending_count = state
    pending, pending_count = pending | bits << pending_count, pending_count + count
    store_word(target, pending)
    return target + (pending_count >> 3), pending >> (pending_count & 56), pending_count & 7


@compile_kernel(_nrt=False)
def pack_array(position: int, source: int, count: int) -> int:
    """Pack count uint32 values below 2**31, and return the position after them."""
    values, union = create_pointer(source, np.uint32), np.uint32(0)
    for index in range(count):
        union = np.uint32(union | values[index])
    width = 64 - count_leading_zeros(union)
    store_word(position, width)
    state, start = (position + 1, 0, 0), 0
    # Each append depends on the last, so values are first combined to at most 56 bits.
    if 0 < width <= 14:
        start = count & -4
        for index in range(0, start, 4):
            low = values[index] | np.int64(values[index + 1]) << width
            high = values[index + 2] | np.int64(values[index + 3]) << width
            state = _append_bits(state, low | high << 2 * width, 4 * width)
    elif 0 < width <= 28:
        start = count & -2
        for index in range(0, start, 2):
            pair = values[index] | np.int64(values[index + 1]) << width
            state = _append_bits(state, pair, 2 * width)
    for index in range(start, count if width else 0):
        state = _append_bits(state, np.int64(values[index]), width)
    return position + 1 + (count * width + 7 >> 3)


@compile_inline_kernel
def unpack_array(position: int, target: int, count: int, base: int) -> int:
    """Store base plus each of count values as uint32, and return the position after the array."""
    width, group_count = read_width(position), count + 7 >> 3
    if width <= 8:
        for group in range(group_count):
            _unpack_group(target + 32 * group, position + 1 + width * group, width, base, 1)
    elif width <= 16:
        for group in range(group_count):
            _unpack_group(target + 32 * group, position + 1 + width * group, width, base, 2)
    elif width <= 30:
        for group in range(group_count):
            _unpack_group(target + 32 * group, position + 1 + width * group, width, base, 4)
    else:
        values, mask, bit = create_pointer(target, np.uint32), (1 << width) - 1, 8
        for index in range(count):
            values[index] = base + (load_word(position + (bit >> 3)) >> (bit & 7) & mask)
            bit += width
    return position + 1 + (count * width + 7 >> 3)


@compile_inline_kernel
def unpack_numbers(position: int, table: int, scratch: int, target: int, count: int) -> int:
    """Store count float64 values, and return the position after their literals.

    table has the float64 of every code that the array's width allows. scratch receives the codes as
    uint32. The literals take at most 8 * count bytes.
    """
    end, values = unpack_array(position, scratch, count, 0), create_pointer(target, np.float64)
    codes, numbers = create_pointer(scratch, np.uint32), create_pointer(table, np.float64)
    for index in range(count):
        values[index] = numbers[codes[index]]
    if load_word(position) & LITERAL_FLAG:
        for index in range(count):
            if codes[index] == SINGLE_LITERAL:
                values[index], end = cast_to_single(load_word(end)), end + 4
            elif codes[index] == DOUBLE_LITERAL:
                values[index], end = cast_to_float(load_word(end)), end + 8
    return end


@compile_inline_kernel
def copy_with_checksum(target: int, source: int, word_count: int, seed: int) -> Any:
    """Copy a section's content, and return its checksum as an int64.

    seed is the block's plus the section's index. The checksum is that of the copy, so a concurrent
    change of source is detected.
    """
    sources, targets = create_pointer(source, np.uint64), create_pointer(target, np.uint64)
    total, key, half = np.uint64(seed), np.uint64(seed), np.uint64(32)
    for index in range(word_count):
        key += _KEY_STEP
        targets[index] = word = sources[index]
        mixed = word ^ key
        total += (mixed & np.uint64(0xFFFFFFFF)) * (mixed >> half) + word
    return np.int64(total)
