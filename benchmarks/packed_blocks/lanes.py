"""Portable vector operations on raw addresses, for flat.py."""

from llvmlite import ir
from numba import types
from numba.extending import intrinsic

from benchmarks.packed_blocks.primitives import INT32, INT64, broadcast_word, load_from, store_to
from dualgap.solver.kernels.intrinsics import call_llvm
from dualgap.solver.kernels.vectors import _broadcast_scalar, _VectorType


@intrinsic(prefer_literal=True)
def load_at(typing_context, address, dtype, count):
    result = _VectorType(dtype.dtype, count.literal_value)

    def generate_code(context, builder, signature, arguments):
        return load_from(builder, arguments[0], context.get_value_type(result))

    return result(types.int64, dtype, count), generate_code


@intrinsic
def store_at(typing_context, address, vector):
    def generate_code(context, builder, signature, arguments):
        store_to(builder, *arguments)

    return types.void(types.int64, vector), generate_code


@intrinsic
def multiply_add(typing_context, vector, factor, addend):
    """factor is a vector or a scalar."""

    def generate_code(context, builder, signature, arguments):
        left, right, total = arguments
        right = right if factor == vector else _broadcast_scalar(builder, right, vector.count)
        name = f"llvm.fmuladd.v{vector.count}f{vector.dtype.bitwidth}"
        return call_llvm(builder, name, left.type, left, right, total)

    return vector(vector, vector if factor == vector else vector.dtype, vector), generate_code


@intrinsic
def fill_bytes(typing_context, address, value):
    """Store 16 copies of a byte."""

    def generate_code(context, builder, signature, arguments):
        store_to(builder, arguments[0], _broadcast_scalar(builder, arguments[1], 16))

    return types.void(types.int64, types.uint8), generate_code


@intrinsic(prefer_literal=True)
def unpack_pairs(typing_context, target, source, width, base, load_count):
    """Store base plus each of 8 values. load_count is 1 up to 8 bits, 2 up to 16, 4 up to 30."""
    lane_count = 4 // load_count.literal_value

    def generate_code(context, builder, signature, arguments):
        target, source, width, base, _ = arguments
        words = shifts = ir.VectorType(INT64, 4)(None)
        for lane in range(4):
            first = builder.mul(width, INT64(2 * (lane - lane % lane_count)))
            if lane % lane_count == 0:
                word = load_from(builder, builder.add(source, builder.lshr(first, INT64(3))), INT64)
            shift = builder.mul(width, INT64(2 * (lane % lane_count)))
            shift = builder.add(shift, builder.and_(first, INT64(7)))
            words = builder.insert_element(words, word, INT32(lane))
            shifts = builder.insert_element(shifts, shift, INT32(lane))
        even, result = builder.lshr(words, shifts), ir.VectorType(INT32, 8)
        odd = builder.shl(even, broadcast_word(builder, builder.sub(INT64(32), width)))
        halves = builder.bitcast(even, result), builder.bitcast(odd, result)
        values = builder.shuffle_vector(*halves, result([0, 9, 2, 11, 4, 13, 6, 15]))
        mask = builder.trunc(builder.sub(builder.shl(INT64(1), width), INT64(1)), INT32)
        values = builder.and_(values, _broadcast_scalar(builder, mask, 8))
        bases = _broadcast_scalar(builder, builder.trunc(base, INT32), 8)
        store_to(builder, target, builder.add(values, bases))

    return types.void(*[types.int64] * 4, load_count), generate_code


@intrinsic(prefer_literal=True)
def convert_lanes(typing_context, vector, dtype):
    result = _VectorType(dtype.dtype, vector.count)

    def generate_code(context, builder, signature, arguments):
        convert = builder.fpext if dtype.dtype == types.float64 else builder.fptrunc
        return convert(arguments[0], context.get_value_type(result))

    return result(vector, dtype), generate_code
