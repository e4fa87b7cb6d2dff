"""Sorts the entries of each row, sums those with equal indices, and splits them into two parts."""

from typing import Any, NamedTuple

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic
from numpy import uint64
from numpy.typing import NDArray

from dualgap.runtime.intrinsics import (
    INT32,
    INT64,
    build_broadcast,
    build_load,
    build_store,
    call_llvm,
    get_array_address,
)
from dualgap.runtime.kernels import compile_inline_kernel, compile_lazy_kernel

LANE_COUNT = 16
MAX_COUNTED_LENGTH = 1024  # A longer row is sorted, because counting takes quadratic time.


class Entries(NamedTuple):
    """The first five fields of Rows."""

    binary_offsets: NDArray[np.int64]
    binary_indices: NDArray[np.int32]
    valued_offsets: NDArray[np.int64]
    valued_indices: NDArray[np.int32]
    values: NDArray[np.float64]

    @classmethod
    def allocate(cls, row_count: int, entry_count: int) -> "Entries":
        """The kernels write one element past the last entry."""
        offsets = np.zeros((2, row_count + 1), np.int64)
        binary, valued = np.empty(entry_count + 1, np.int32), np.empty(entry_count + 1, np.int32)
        return cls(offsets[0], binary, offsets[1], valued, np.empty(entry_count + 1))

    def truncate(self) -> "Entries":
        """Release the unused capacity. No view of the arrays may exist."""
        self.binary_indices.resize(self.binary_offsets[-1], refcheck=False)
        for array in self.valued_indices, self.values:
            array.resize(self.valued_offsets[-1], refcheck=False)
        return self


def _define_count(operator: str) -> Any:
    def type_count(typing_context: Any, counts: Any, lanes: Any, others: Any, length: Any) -> Any:
        return types.int64(*[types.int64] * 4), generate_code

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        vector_type = ir.VectorType(INT32, LANE_COUNT)
        lanes = build_load(builder, arguments[1], vector_type)
        counts = cgutils.alloca_once_value(builder, vector_type(None))
        others = builder.inttoptr(arguments[2], INT32.as_pointer())
        with cgutils.for_range(builder, arguments[3]) as loop:
            other = builder.load(builder.gep(others, [loop.index]))
            flags = builder.icmp_signed(
                operator, build_broadcast(builder, other, LANE_COUNT), lanes
            )
            total = builder.sub(builder.load(counts), builder.sext(flags, vector_type))
            builder.store(total, counts)
        build_store(builder, arguments[0], total := builder.load(counts))
        total = call_llvm(builder, f"llvm.vector.reduce.add.v{LANE_COUNT}i32", INT32, total)
        return builder.zext(total, INT64)

    return intrinsic(type_count)


# The arguments are the addresses of counts, lanes and others, and the length of others. For each of
# LANE_COUNT int32 lanes, they store how many others are smaller or equal to it, and return the sum.
count_smaller, count_equal = _define_count("<"), _define_count("==")


def create_scratch(max_length: int) -> tuple[NDArray[Any], ...]:
    """Return the ranks, the indices and sums by rank, and the order, for rows up to max_length."""
    size = max_length + LANE_COUNT
    ranks, order = np.empty(size, np.int32), np.empty(size, np.int64)
    return ranks, np.full(size, -1, np.int32), np.zeros(size), order


@compile_inline_kernel
def _rank_by_sorting(indices: NDArray[np.int32], order: Any, ranks: NDArray[np.int32]) -> None:
    """This is Shellsort, because np.argsort takes 5 s to compile."""
    for entry in range(len(indices)):
        order[entry] = np.int64(indices[entry]) << 32 | entry
    gap, rank = len(indices), 0
    while gap > 1:
        gap = gap * 5 // 11 | 1
        for entry in range(gap, len(indices)):
            key, position = order[entry], entry
            while position >= gap and order[position - gap] > key:
                order[position] = order[position - gap]
                position -= gap
            order[position] = key
    for position in range(len(indices)):
        rank = rank if order[position] >> 32 == order[rank] >> 32 else position
        ranks[order[position] & 0xFFFFFFFF] = rank


@compile_inline_kernel
def merge_row(indices: Any, values: Any, row: int, scratch: Any, output: Entries) -> int:
    """Append a row to output, and return its number of distinct indices.

    LANE_COUNT - 1 elements after indices must be readable. An entry's rank is the number of smaller
    indices, which takes no branches, and equal indices share one.
    """
    ranks, sorted_indices, sums, order = scratch
    length, address = len(indices), get_array_address(indices)
    if length > MAX_COUNTED_LENGTH:
        _rank_by_sorting(indices, order, ranks)
    else:
        for start in range(0, 4 * length, 4 * LANE_COUNT):
            count_smaller(get_array_address(ranks) + start, address + start, address, length)
    for entry in range(uint64(length)):
        slot = np.uint32(ranks[entry])
        sorted_indices[slot] = indices[entry]
        sums[slot] += values[entry]
    binary, valued = uint64(output.binary_offsets[row]), uint64(output.valued_offsets[row])
    distinct_count = 0
    for rank in range(uint64(length)):
        index, value = sorted_indices[rank], sums[rank]
        sorted_indices[rank], sums[rank] = -1, 0
        output.binary_indices[binary] = output.valued_indices[valued] = index
        output.values[valued] = value
        binary += uint64(value == 1)
        valued += uint64((value != 1) & (value != 0))
        distinct_count += index >= 0
    output.binary_offsets[row + 1], output.valued_offsets[row + 1] = binary, valued
    return distinct_count


@compile_lazy_kernel
def merge_rows(
    offsets: NDArray[np.int64],
    indices: NDArray[np.int32],
    values: Any,
    scratch: Any,
    output: Entries,
) -> int:
    """Write CSR arrays to output, and return the number of duplicate entries."""
    padded = np.empty(len(scratch[0]), np.int32)
    duplicate_count = 0
    for row in range(len(offsets) - 1):
        start, stop = uint64(offsets[row]), uint64(offsets[row + 1])
        binary, valued = uint64(output.binary_offsets[row]), uint64(output.valued_offsets[row])
        previous_index, is_sorted = np.int32(-1), True
        for entry in range(start, stop):
            index, value = indices[entry], values[entry]
            if index <= previous_index:
                is_sorted = False
                break
            output.binary_indices[binary] = output.valued_indices[valued] = previous_index = index
            output.values[valued] = value
            binary += uint64(value == 1)
            valued += uint64((value != 1) & (value != 0))
        output.binary_offsets[row + 1], output.valued_offsets[row + 1] = binary, valued
        if not is_sorted:
            length = offsets[row + 1] - offsets[row]
            for entry in range(stop - start):
                padded[entry] = indices[start + entry]
            duplicate_count += length - merge_row(
                padded[:length], values[start:stop], row, scratch, output
            )
    return duplicate_count
