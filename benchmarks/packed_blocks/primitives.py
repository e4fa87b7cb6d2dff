"""Packed arrays, the tile checksum, and the portable LLVM operations that they need."""

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from dualgap.runtime.kernels import compile_inline_kernel
from dualgap.solver.kernels.intrinsics import call_llvm, create_pointer

INT32, INT64 = ir.IntType(32), ir.IntType(64)
KEY_STEP = np.uint64(0x9E3779B97F4A7C15)


def load_from(builder, address, value_type):
    return builder.load(builder.inttoptr(address, value_type.as_pointer()), align=1)


def store_to(builder, address, value):
    builder.store(value, builder.inttoptr(address, value.type.as_pointer()), align=1)


def broadcast_word(builder, word):
    vector = builder.insert_element(ir.VectorType(INT64, 4)(None), word, INT32(0))
    return builder.shuffle_vector(vector, vector, ir.VectorType(INT32, 4)([0] * 4))


@intrinsic
def load_word(typing_context, address):
    def generate_code(context, builder, signature, arguments):
        return load_from(builder, arguments[0], INT64)

    return types.int64(types.int64), generate_code


@intrinsic
def store_word(typing_context, address, word):
    def generate_code(context, builder, signature, arguments):
        store_to(builder, *arguments)

    return types.void(types.int64, types.int64), generate_code


@intrinsic
def copy_line(typing_context, target, source):
    """Copy 64 bytes."""

    def generate_code(context, builder, signature, arguments):
        store_to(builder, arguments[0], load_from(builder, arguments[1], ir.VectorType(INT64, 8)))

    return types.void(types.int64, types.int64), generate_code


@intrinsic
def unpack_group(typing_context, target, source, width):
    """Store 8 values of up to 16 bits as uint32. They take width bytes."""

    def generate_code(context, builder, signature, arguments):
        target, source, width = arguments
        shifts = builder.mul(broadcast_word(builder, width), ir.VectorType(INT64, 4)([0, 1, 2, 3]))
        mask = broadcast_word(builder, builder.sub(builder.shl(INT64(1), width), INT64(1)))
        offset = broadcast_word(builder, builder.and_(builder.shl(width, INT64(2)), INT64(4)))
        middle = builder.add(source, builder.lshr(width, INT64(1)))
        halves = []
        for address, counts in (source, shifts), (middle, builder.add(shifts, offset)):
            words = broadcast_word(builder, load_from(builder, address, INT64))
            halves.append(builder.and_(builder.lshr(words, counts), mask))
        values = builder.shuffle_vector(*halves, ir.VectorType(INT32, 8)(list(range(8))))
        store_to(builder, target, builder.trunc(values, ir.VectorType(INT32, 8)))

    return types.void(types.int64, types.int64, types.int64), generate_code


@intrinsic
def count_ones(typing_context, word):
    return types.int64(types.int64), lambda _, builder, __, values: builder.ctpop(values[0])


@intrinsic
def count_leading_zeros(typing_context, word):
    def generate_code(context, builder, signature, arguments):
        return builder.ctlz(arguments[0], cgutils.false_bit)

    return types.int64(types.int64), generate_code


@intrinsic
def cast_to_single(typing_context, bits):
    def generate_code(context, builder, signature, arguments):
        return builder.bitcast(builder.trunc(arguments[0], INT32), ir.FloatType())

    return types.float32(types.int64), generate_code


@intrinsic
def set_bits(typing_context, address, bits):
    def generate_code(context, builder, signature, arguments):
        pointer = builder.inttoptr(arguments[0], INT64.as_pointer())
        builder.atomic_rmw("or", pointer, arguments[1], "monotonic")

    return types.void(types.int64, types.int64), generate_code


@intrinsic
def prefetch_to_level_2(typing_context, address):
    def generate_code(context, builder, signature, arguments):
        pointer = builder.inttoptr(arguments[0], cgutils.voidptr_t)
        call_llvm(builder, "llvm.prefetch.p0", ir.VoidType(), pointer, *map(INT32, (0, 2, 1)))

    return types.void(types.int64), generate_code


@compile_inline_kernel
def get_address(array):
    return np.int64(array.ctypes.data)


@compile_inline_kernel
def pack_array(position, values, count):
    """Write count uint32 from the address values, and return the position after them."""
    items, union = create_pointer(values, np.uint32), np.uint32(0)
    for index in range(count):
        union |= items[index]
    width = 64 - count_leading_zeros(union)
    store_word(position, width)
    target, pending, bit_count = position + 1, 0, 0
    for index in range(count if width else 0):
        pending |= np.int64(items[index]) << bit_count
        store_word(target, pending)
        bit_count += width
        target, pending = target + (bit_count >> 3), pending >> (bit_count & 56)
        bit_count &= 7
    return position + 1 + (count * width + 7 >> 3)


@compile_inline_kernel
def unpack_array(position, values, count):
    """The reverse of pack_array. It reads and writes up to 32 bytes past the ends."""
    width = load_word(position) & 63
    if width <= 16:
        for group in range(count + 7 >> 3):
            unpack_group(values + 32 * group, position + 1 + width * group, width)
    else:
        items, mask, bit = create_pointer(values, np.uint32), (1 << width) - 1, 8
        for index in range(count):
            items[index] = load_word(position + (bit >> 3)) >> (bit & 7) & mask
            bit += width
    return position + 1 + (count * width + 7 >> 3)


@compile_inline_kernel
def copy_with_checksum(target, source, word_count, seed):
    """The checksum is that of the copy, so a later change of source cannot go unnoticed."""
    sources, targets = create_pointer(source, np.uint64), create_pointer(target, np.uint64)
    total, key, half = np.uint64(seed), np.uint64(seed), np.uint64(32)
    for index in range(word_count):
        key += KEY_STEP
        targets[index] = word = sources[index]
        mixed = word ^ key
        total += (mixed & np.uint64(0xFFFFFFFF)) * (mixed >> half) + word
    return np.int64(total)
