"""LLVM operations that Numba does not expose. They can be called only from kernels."""

from collections.abc import Callable
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic


def _type_prefetch(typing_context: Any, array: Any, index: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        data = context.make_array(array)(context, builder, arguments[0]).data
        address = builder.bitcast(builder.gep(data, [arguments[1]]), cgutils.voidptr_t)
        function_type = ir.FunctionType(ir.VoidType(), [address.type] + 3 * [cgutils.int32_t])
        function = cgutils.get_or_insert_function(builder.module, function_type, "llvm.prefetch.p0")
        # The constants mean: for reading, into every cache level, data cache.
        builder.call(function, [address, *map(cgutils.int32_t, (0, 3, 1))])
        return context.get_dummy_value()

    return types.void(array, types.int64), generate_code


def _define_unary(signature: Any, build: Callable[[Any, Any], Any]) -> Any:
    def type_operation(typing_context: Any, value: Any) -> Any:
        return signature, lambda context, builder, _, arguments: build(builder, arguments[0])

    return intrinsic(type_operation)


# prefetch_element(array, flat_index) never faults, so flat_index may be out of bounds.
prefetch_element: Callable[[Any, Any], None] = intrinsic(_type_prefetch)
count_set_bits: Callable[[Any], int] = _define_unary(
    types.int64(types.int64), lambda builder, value: builder.ctpop(value)
)
count_trailing_zeros: Callable[[Any], int] = _define_unary(
    types.int64(types.int64), lambda builder, value: builder.cttz(value, cgutils.false_bit)
)
cast_to_bits: Callable[[float], int] = _define_unary(
    types.int64(types.float64), lambda builder, value: builder.bitcast(value, ir.IntType(64))
)
cast_to_float: Callable[[Any], float] = _define_unary(
    types.float64(types.int64), lambda builder, value: builder.bitcast(value, ir.DoubleType())
)
