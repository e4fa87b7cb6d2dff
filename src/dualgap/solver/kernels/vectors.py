"""SIMD vectors for kernels, with the operators + and *, and indexing.

Numba vectorizes only simple loops, and the entries of one row are too few for them. These are
LLVM's portable vectors: a CPU with narrower registers splits them, and computes the same bits.
The right operand of an operator may be a scalar, which is converted to the type of the lanes.
"""

import operator
from collections.abc import Callable, Iterable
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic, models, overload, register_model

from dualgap.runtime.intrinsics import (
    INT64,
    build_broadcast,
    build_load,
    build_store,
    call_llvm,
    get_address,
)
from dualgap.runtime.kernels import compile_inline_kernel
from dualgap.solver.kernels.arrays import Floats

LANE_COUNT = 8
_define_intrinsic: Callable[[Callable[..., Any]], Callable[..., Any]] = intrinsic(
    prefer_literal=True
)


class _VectorType(types.Type):  # type: ignore[misc]
    def __init__(self, dtype: Any, count: int = LANE_COUNT) -> None:
        self.dtype, self.count = dtype, count
        super().__init__(f"Vector({dtype}, {count})")


def _create_model(manager: Any, vector: _VectorType) -> Any:
    lane_type = manager.lookup(vector.dtype).get_value_type()
    return models.PrimitiveModel(manager, vector, ir.VectorType(lane_type, vector.count))


register_model(_VectorType)(_create_model)


def _create_constant(lane_type: Any, values: Iterable[int]) -> Any:
    lanes = list(values)
    return ir.VectorType(lane_type, len(lanes))(lanes)


def _shuffle_lanes(builder: Any, first: Any, second: Any, lanes: Iterable[int]) -> Any:
    return builder.shuffle_vector(first, second, _create_constant(cgutils.int32_t, lanes))


@_define_intrinsic
def create_zeros(typing_context: Any, dtype: Any, lane_count: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return context.get_value_type(signature.return_type)(None)

    return _VectorType(dtype.dtype, lane_count.literal_value)(dtype, lane_count), generate_code


@_define_intrinsic
def load_lanes(typing_context: Any, array: Any, start: Any, count: Any) -> Any:
    """Return the float64 elements from start on in the first count lanes, and 0 in the others."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        vector = context.get_value_type(signature.return_type)
        address = get_address(context, builder, signature, arguments, vector)
        lanes, alignment = _create_constant(cgutils.intp_t, range(LANE_COUNT)), cgutils.int32_t(1)
        mask = builder.icmp_signed("<", lanes, build_broadcast(builder, arguments[2], LANE_COUNT))
        name = f"llvm.masked.load.v{LANE_COUNT}f64.p0"
        return call_llvm(builder, name, vector, address, alignment, mask, vector(None))

    assert array.dtype == types.float64
    return _VectorType(types.float64)(array, types.int64, types.int64), generate_code


@_define_intrinsic
def load_vector(typing_context: Any, array: Any, start: Any) -> Any:
    """Return LANE_COUNT float64 elements from start on, counted in the flattened array."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        vector = context.get_value_type(signature.return_type)
        return builder.load(get_address(context, builder, signature, arguments, vector), align=1)

    return _VectorType(types.float64)(array, types.int64), generate_code


@_define_intrinsic
def store_vector(typing_context: Any, array: Any, start: Any, vector: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        address = get_address(context, builder, signature, arguments, arguments[2].type)
        builder.store(arguments[2], address, align=1)
        return context.get_dummy_value()

    return types.void(array, types.int64, vector), generate_code


@_define_intrinsic
def load_fields(typing_context: Any, record: Any, first_field: Any) -> Any:
    """Return the fields of record from first_field on, which must have the same type."""
    dtype = record.typeof(first_field.literal_value)
    offset = record.offset(first_field.literal_value)
    result = _VectorType(dtype, 8 * (record.size - offset) // dtype.bitwidth)

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        address = builder.gep(
            builder.bitcast(arguments[0], cgutils.voidptr_t), [cgutils.intp_t(offset)]
        )
        pointer_type = context.get_value_type(result).as_pointer()
        return builder.load(builder.bitcast(address, pointer_type), align=1)

    return result(record, first_field), generate_code


@_define_intrinsic
def load_short_fields(typing_context: Any, record: Any, first_field: Any) -> Any:
    """Read a float32 and two bfloat16. Return them in reverse order and a 0, as float64."""
    offset = record.offset(first_field.literal_value)

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        address = builder.add(builder.ptrtoint(arguments[0], INT64), INT64(offset))
        halves = build_load(builder, address, ir.VectorType(ir.IntType(16), 4))
        halves = _shuffle_lanes(builder, halves, halves.type(None), [4, 3, 4, 2, 0, 1, 4, 4])
        singles = builder.bitcast(halves, ir.VectorType(ir.FloatType(), 4))
        return builder.fpext(singles, ir.VectorType(ir.DoubleType(), 4))

    return _VectorType(types.float64, 4)(record, first_field), generate_code


@_define_intrinsic
def add_integer_pair(typing_context: Any, address: Any, first: Any, second: Any) -> Any:
    """Add to the two int64 at address, with one load and one store."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        pair = ir.VectorType(INT64, 2)(None)
        for lane in range(2):
            pair = builder.insert_element(pair, arguments[1 + lane], cgutils.int32_t(lane))
        total = builder.add(build_load(builder, arguments[0], pair.type), pair)
        build_store(builder, arguments[0], total)

    return types.void(types.int64, types.int64, types.int64), generate_code


@_define_intrinsic
def sum_lanes(typing_context: Any, vector: Any) -> Any:
    """Return the sum of floats, in an order that does not depend on the CPU."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        (sums,) = arguments
        while count := sums.type.count // 2:
            halves = range(count), range(count, 2 * count)
            sums = builder.fadd(*(_shuffle_lanes(builder, sums, sums, half) for half in halves))
        return builder.extract_element(sums, cgutils.int32_t(0))

    return vector.dtype(vector), generate_code


@_define_intrinsic
def _get_lane(typing_context: Any, vector: Any, lane: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.extract_element(*arguments)

    return vector.dtype(vector, types.int64), generate_code


@_define_intrinsic
def multiply_add(typing_context: Any, left: Any, right: Any, addend: Any) -> Any:
    """Return left * right + addend with one rounding. The lanes are float64."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        first, second, third = arguments
        if right != left:
            second = build_broadcast(builder, second, left.count)
        return call_llvm(builder, f"llvm.fma.v{left.count}f64", first.type, first, second, third)

    return left(left, left if right == left else left.dtype, left), generate_code


def _define_arithmetic(build: Callable[[Any, Any, Any], Any]) -> Any:
    def type_operation(typing_context: Any, left: Any, right: Any) -> Any:
        def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
            first, second = arguments
            if right != left:
                second = build_broadcast(builder, second, left.count)
            return build(builder, first, second)

        return left(left, left if right == left else left.dtype), generate_code

    return _define_intrinsic(type_operation)


def _register_operator(function: Any, implementation: Any) -> None:
    def select_implementation(left, right):  # type: ignore[no-untyped-def]
        is_vector = isinstance(left, _VectorType)
        return (lambda left, right: implementation(left, right)) if is_vector else None

    overload(function, jit_options={"forceinline": True})(select_implementation)


_register_operator(operator.add, _define_arithmetic(ir.IRBuilder.fadd))
_register_operator(operator.mul, _define_arithmetic(ir.IRBuilder.fmul))
_register_operator(operator.getitem, _get_lane)


@compile_inline_kernel
def sum_elements(array: Floats, start: int, count: int) -> float:
    """Return the sum of array[start : start + count], with the same bits on every CPU."""
    sums = create_zeros(types.float64, LANE_COUNT)
    for index in range(0, count, LANE_COUNT):
        sums = sums + load_lanes(array, start + index, count - index)
    return float(sum_lanes(sums))


@compile_inline_kernel
def sum_products(
    left: Floats, left_start: int, right: Floats, right_start: int, count: int
) -> float:
    """Return the dot product of count elements, counted in the flattened arrays."""
    sums = create_zeros(types.float64, LANE_COUNT)
    for index in range(0, count, LANE_COUNT):
        factors = load_lanes(left, left_start + index, count - index)
        sums = sums + factors * load_lanes(right, right_start + index, count - index)
    return float(sum_lanes(sums))
