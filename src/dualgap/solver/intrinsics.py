"""LLVM operations that Numba does not expose, for use in kernels only."""

from collections.abc import Callable
from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from dualgap.kernels import compile_inline_kernel
from dualgap.solver.arrays import Indices

# In entries. A miss with a nested page walk takes as long as hundreds of hits.
_LOOKAHEAD = np.uint64(384)
# A smaller array stays in the cache, where a prefetch only costs instructions.
_MIN_PREFETCHED_BYTES = 2**18


def _type_prefetch(typing_context: Any, array: Any, index: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        structure = context.make_array(array)(context, builder, arguments[0])
        if array.ndim == 1 and array.layout == "C":
            address = builder.gep(structure.data, [arguments[1]])
        else:
            offset = builder.mul(arguments[1], builder.extract_value(structure.strides, 0))
            address = cgutils.pointer_add(builder, structure.data, offset)
        address = builder.bitcast(address, cgutils.voidptr_t)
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


def _type_multiply_add(typing_context: Any, left: Any, right: Any, addend: Any) -> Any:
    signature = types.float64(types.float64, types.float64, types.float64)
    return signature, lambda context, builder, _, arguments: builder.fma(*arguments)


# left * right + addend with one rounding, also on a CPU that has no instruction for it.
fuse_multiply_add: Callable[[float, float, float], float] = intrinsic(_type_multiply_add)
# prefetch_element(array, index) never faults, so index may be out of bounds.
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


@compile_inline_kernel
def prefetch_upcoming(array: Any, indices: Indices, entry: int) -> None:
    """Prefetch for a loop that accesses array[indices[entry]] at ascending entries."""
    upcoming = np.uint64(entry) + _LOOKAHEAD
    is_large = len(array) * array.strides[0] >= _MIN_PREFETCHED_BYTES
    if is_large and upcoming < np.uint64(len(indices)):
        prefetch_element(array, indices[upcoming])
