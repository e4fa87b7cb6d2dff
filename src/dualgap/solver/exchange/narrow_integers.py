"""Arrays of mostly small integers, in one byte each. Unlike varints, they allow random access."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.kernels.arrays import Indices, Integers

ESCAPE = -128
SignedBytes = NDArray[np.int8]


class NarrowIntegers(NamedTuple):
    """small has ESCAPE in place of each element of large, which kernels need as int64."""

    small: SignedBytes
    large: NDArray[Any]

    def widen_values(self) -> Integers:
        return widen_integers(self.convert_large())

    def convert_large(self, is_stored: bool = False) -> "NarrowIntegers":
        """Return large as int64, or in the smallest type if is_stored."""
        large = self.large
        limit = max(int(large.max(initial=0)), ~int(large.min(initial=0))) if is_stored else 2**62
        return NarrowIntegers(self.small, large.astype(np.min_scalar_type(~limit), copy=False))

    def take_values(self, indices: Indices) -> Integers:
        """indices ascends. This reads all bytes up to the last one, at the speed of the memory."""
        values = self.small.take(indices).astype(np.int64)
        if len(escapes := np.flatnonzero(values == ESCAPE)):
            values[escapes] = self.large.take(_count_escapes(self.small, indices[escapes]))
        return values


# The loops that move exceptions have no branch, which a tenth of the elements would mispredict.
@compile_kernel()
def narrow_integers(values: Integers) -> NarrowIntegers:
    small, large_count = np.empty(len(values), np.int8), 0
    for index in range(len(values)):
        is_large = np.uint64(values[index] - ESCAPE - 1) >= 255
        small[index] = ESCAPE if is_large else values[index]
        large_count += int(is_large)
    large, count = np.empty(large_count + 1, np.int64), np.uint64(0)
    for index in range(len(values) * (large_count > 0)):
        large[count] = values[index]
        count += np.uint64(small[index] == ESCAPE)
    return NarrowIntegers(small, large[:large_count])


@compile_kernel()
def widen_integers(narrow: NarrowIntegers) -> Integers:
    (small, large), count = narrow, np.uint64(0)
    values, indices = np.empty(len(small), np.int64), np.empty(len(large) + 1, np.int64)
    for index in range(len(small)):
        values[index] = small[index]
    for index in range(len(small) * (len(large) > 0)):
        indices[count] = index
        count += np.uint64(small[index] == ESCAPE)
    for item in range(len(large)):
        values[np.uint64(indices[item])] = large[item]
    return values


@compile_kernel()
def _count_escapes(small: SignedBytes, stops: Indices) -> Integers:
    counts, count, start = np.empty(len(stops), np.int64), np.uint32(0), np.int64(0)
    for item, stop in enumerate(stops):
        part, start = small[start:stop], np.int64(stop)
        for index in range(len(part)):
            count = np.uint32(count + np.uint32(part[index] == ESCAPE))
        counts[item] = count
    return counts
