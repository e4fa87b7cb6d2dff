"""LLVM operations that Numba does not expose, for use in kernels only."""

from collections.abc import Callable
from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from dualgap.runtime.kernels import compile_inline_kernel

INT32, INT64 = ir.IntType(32), ir.IntType(64)


def call_llvm(builder: Any, name: str, result_type: Any, *arguments: Any) -> Any:
    function_type = ir.FunctionType(result_type, [argument.type for argument in arguments])
    function = cgutils.get_or_insert_function(builder.module, function_type, name)
    return builder.call(function, arguments)


def get_address(context: Any, builder: Any, signature: Any, arguments: Any, pointee: Any) -> Any:
    """Return the address of array.flat[index], which are the first two arguments."""
    assert signature.args[0].layout == "C"
    array = context.make_array(signature.args[0])(context, builder, arguments[0])
    return builder.bitcast(builder.gep(array.data, [arguments[1]]), pointee.as_pointer())


def build_load(builder: Any, address: Any, value_type: Any) -> Any:
    """Emit an unaligned load from an integer address."""
    return builder.load(builder.inttoptr(address, value_type.as_pointer()), align=1)


def build_store(builder: Any, address: Any, value: Any) -> None:
    """Emit an unaligned store to an integer address."""
    builder.store(value, builder.inttoptr(address, value.type.as_pointer()), align=1)


def build_broadcast(builder: Any, scalar: Any, count: int) -> Any:
    vector = builder.insert_element(ir.VectorType(scalar.type, count)(None), scalar, INT32(0))
    return builder.shuffle_vector(vector, vector, ir.VectorType(INT32, count)([0] * count))


def _build_prefetch(builder: Any, address: Any, is_write: bool, locality: int) -> None:
    """A locality of 3 fills every cache level, and 2 omits the first. 1 selects the data cache."""
    pointer = builder.inttoptr(address, cgutils.voidptr_t)
    constants = map(INT32, (int(is_write), locality, 1))
    call_llvm(builder, "llvm.prefetch.p0", ir.VoidType(), pointer, *constants)


def _build_atomic_or(builder: Any, address: Any, bits: Any) -> None:
    builder.atomic_rmw("or", builder.inttoptr(address, INT64.as_pointer()), bits, "monotonic")


def _type_prefetch(typing_context: Any, address: Any, is_write: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        _build_prefetch(builder, arguments[0], is_write.literal_value, 3)
        return context.get_dummy_value()

    return types.void(types.int64, is_write), generate_code


def _type_pointer(typing_context: Any, address: Any, dtype: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.inttoptr(arguments[0], context.get_value_type(signature.return_type))

    return types.CPointer(dtype.dtype)(types.int64, dtype), generate_code


def _type_shared_add(typing_context: Any, array: Any, index: Any, value: Any, flag: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        address = get_address(context, builder, signature, arguments, arguments[2].type)
        operation = "add" if isinstance(array.dtype, types.Integer) else "fadd"
        with builder.if_else(arguments[3]) as (is_cross_thread, is_private):
            with is_cross_thread:
                builder.atomic_rmw(operation, address, arguments[2], "monotonic")
            with is_private:
                total = getattr(builder, operation)(builder.load(address), arguments[2])
                builder.store(total, address)
        return context.get_dummy_value()

    return types.void(array, types.int64, array.dtype, types.boolean), generate_code


def _type_element_address(typing_context: Any, array: Any, index: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.ptrtoint(get_address(context, builder, signature, arguments, INT64), INT64)

    return types.int64(array, types.int64), generate_code


def _type_unrolling_barrier(typing_context: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        builder.asm(ir.FunctionType(ir.VoidType(), []), "", "", [], side_effect=True)

    return types.void(), generate_code


def _define_unary(signature: Any, build: Callable[[Any, Any], Any]) -> Any:
    def type_operation(typing_context: Any, value: Any) -> Any:
        return signature, lambda context, builder, _, arguments: build(builder, arguments[0])

    return intrinsic(type_operation)


def _define_binary(signature: Any, build: Callable[[Any, Any, Any], Any]) -> Any:
    def type_operation(typing_context: Any, left: Any, right: Any) -> Any:
        return signature, lambda context, builder, _, arguments: build(builder, *arguments)

    return intrinsic(type_operation)


def _type_multiply_add(typing_context: Any, left: Any, right: Any, addend: Any) -> Any:
    signature = types.float64(types.float64, types.float64, types.float64)
    return signature, lambda context, builder, _, arguments: builder.fma(*arguments)


def _type_move(typing_context: Any, target: Any, source: Any, byte_count: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        pointers = (builder.inttoptr(address, cgutils.voidptr_t) for address in arguments[:2])
        cgutils.raw_memmove(builder, *pointers, arguments[2], 1)

    return types.void(types.int64, types.int64, types.int64), generate_code


# move_bytes(target, source, byte_count) copies between addresses whose ranges may overlap.
move_bytes: Callable[[Any, Any, Any], None] = intrinsic(_type_move)
# left * right + addend with one rounding, also on a CPU that has no instruction for it.
fuse_multiply_add: Callable[[float, float, float], float] = intrinsic(_type_multiply_add)
# prefetch_address(address, is_write) never faults. With is_write, which must be a constant, it
# takes the line from other cores before it is needed.
prefetch_address: Callable[[Any, bool], None] = intrinsic(prefer_literal=True)(_type_prefetch)
# prevent_unrolling() emits no instruction, but LLVM does not unroll a loop that calls it. An
# unrolled loop over the few entries of a row mispredicts its exit twice.
prevent_unrolling: Callable[[], None] = intrinsic(_type_unrolling_barrier)
# get_element_address(array, index) locates array.flat[index], with a constant stride.
get_element_address: Callable[[Any, Any], int] = intrinsic(_type_element_address)
# create_pointer(address, dtype) can be indexed like an array, without any check.
create_pointer: Callable[[Any, Any], Any] = intrinsic(_type_pointer)
# add_element(array, index, value, is_cross_thread) adds to array.flat[index], atomically if
# is_cross_thread.
add_element: Callable[[Any, Any, Any, Any], None] = intrinsic(_type_shared_add)
count_trailing_zeros: Callable[[Any], int] = _define_unary(
    types.int64(types.int64), lambda builder, value: builder.cttz(value, cgutils.false_bit)
)
cast_to_bits: Callable[[float], int] = _define_unary(
    types.int64(types.float64), lambda builder, value: builder.bitcast(value, ir.IntType(64))
)
cast_to_float: Callable[[Any], float] = _define_unary(
    types.float64(types.int64), lambda builder, value: builder.bitcast(value, ir.DoubleType())
)
# cast_to_single(bits) is the float32 in the low 32 bits.
cast_to_single: Callable[[Any], float] = _define_unary(
    types.float32(types.int64),
    lambda builder, bits: builder.bitcast(builder.trunc(bits, INT32), ir.FloatType()),
)
count_leading_zeros: Callable[[Any], int] = _define_unary(
    types.int64(types.int64), lambda builder, value: builder.ctlz(value, cgutils.false_bit)
)
count_ones: Callable[[Any], int] = _define_unary(
    types.int64(types.int64), lambda builder, value: builder.ctpop(value)
)
prefetch_to_level_2: Callable[[Any], None] = _define_unary(
    types.void(types.int64), lambda builder, address: _build_prefetch(builder, address, False, 2)
)
# load_word(address) and store_word(address, word) access an unaligned int64.
load_word: Callable[[Any], int] = _define_unary(
    types.int64(types.int64), lambda builder, address: build_load(builder, address, INT64)
)
store_word: Callable[[Any, Any], None] = _define_binary(
    types.void(types.int64, types.int64), build_store
)
# set_bits(address, bits) is an atomic OR on an aligned int64.
set_bits: Callable[[Any, Any], None] = _define_binary(
    types.void(types.int64, types.int64), _build_atomic_or
)
# copy_line(target, source) copies 64 bytes.
copy_line: Callable[[Any, Any], None] = _define_binary(
    types.void(types.int64, types.int64),
    lambda builder, target, source: build_store(
        builder, target, build_load(builder, source, ir.VectorType(INT64, 8))
    ),
)


@compile_inline_kernel
def get_array_address(array: Any) -> int:
    """The caller must keep a reference to array for as long as it uses the address."""
    return np.int64(array.ctypes.data)  # type: ignore[return-value]


@compile_inline_kernel
def prefetch_element(array: Any, index: Any) -> None:
    """index counts in the flattened array, and may be out of bounds."""
    prefetch_address(np.int64(array.ctypes.data) + array.itemsize * np.int64(index), False)
