"""LLVM operations that Numba does not expose, for use in kernels only."""

from collections.abc import Callable
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic


def _get_address(context: Any, builder: Any, array: Any, value: Any, index: Any) -> Any:
    """Return the address of array[index], counted in elements of a contiguous array."""
    assert array.layout == "C"
    return builder.gep(context.make_array(array)(context, builder, value).data, [index])


def _build_prefetch(builder: Any, address: Any, is_write: bool) -> None:
    function_type = ir.FunctionType(ir.VoidType(), [address.type] + 3 * [cgutils.int32_t])
    function = cgutils.get_or_insert_function(builder.module, function_type, "llvm.prefetch.p0")
    # The last two constants mean: into every cache level, data cache.
    builder.call(function, [address, *map(cgutils.int32_t, (int(is_write), 3, 1))])


def _type_prefetch_element(typing_context: Any, array: Any, index: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        address = _get_address(context, builder, array, *arguments)
        _build_prefetch(builder, builder.bitcast(address, cgutils.voidptr_t), False)
        return context.get_dummy_value()

    return types.void(array, types.int64), generate_code


def _type_prefetch_address(typing_context: Any, address: Any, is_write: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        pointer = builder.inttoptr(arguments[0], cgutils.voidptr_t)
        with builder.if_else(arguments[1]) as branches:
            for branch, writes in zip(branches, (True, False), strict=True):
                with branch:
                    _build_prefetch(builder, pointer, writes)
        return context.get_dummy_value()

    return types.void(types.int64, types.boolean), generate_code


def _type_pointer(typing_context: Any, address: Any, dtype: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.inttoptr(arguments[0], context.get_value_type(signature.return_type))

    return types.CPointer(dtype.dtype)(types.int64, dtype), generate_code


def _type_shared_add(typing_context: Any, array: Any, index: Any, value: Any, flag: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        address = _get_address(context, builder, array, *arguments[:2])
        operation = "add" if isinstance(array.dtype, types.Integer) else "fadd"
        with builder.if_else(arguments[3]) as (is_shared, is_private):
            with is_shared:
                builder.atomic_rmw(operation, address, arguments[2], "monotonic")
            with is_private:
                total = getattr(builder, operation)(builder.load(address), arguments[2])
                builder.store(total, address)
        return context.get_dummy_value()

    return types.void(array, types.int64, array.dtype, types.boolean), generate_code


def _define_unary(signature: Any, build: Callable[[Any, Any], Any]) -> Any:
    def type_operation(typing_context: Any, value: Any) -> Any:
        return signature, lambda context, builder, _, arguments: build(builder, arguments[0])

    return intrinsic(type_operation)


def _type_multiply_add(typing_context: Any, left: Any, right: Any, addend: Any) -> Any:
    signature = types.float64(types.float64, types.float64, types.float64)
    return signature, lambda context, builder, _, arguments: builder.fma(*arguments)


# left * right + addend with one rounding, also on a CPU that has no instruction for it.
fuse_multiply_add: Callable[[float, float, float], float] = intrinsic(_type_multiply_add)
# prefetch_element(array, index) never faults, so index may be out of bounds.
prefetch_element: Callable[[Any, Any], None] = intrinsic(_type_prefetch_element)
# prefetch_address(address, is_write) can take the line from other cores before it is needed.
prefetch_address: Callable[[Any, bool], None] = intrinsic(_type_prefetch_address)
# create_pointer(address, dtype) can be indexed like an array, without any check.
create_pointer: Callable[[Any, Any], Any] = intrinsic(_type_pointer)
# add_element(array, index, value, is_shared) adds to array.flat[index], atomically if is_shared.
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
