"""Array types that the solver's modules share."""

import math
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

Buffer = bytes | memoryview
Bytes = NDArray[np.uint8]
Indices = NDArray[np.uint32]
Words = NDArray[np.uint64]
Integers = NDArray[np.int64]
Singles = NDArray[np.float32]
Floats = NDArray[np.float64]
Records = NDArray[np.void]

_CACHE_LINE_SIZE = 64


def allocate_aligned(shape: tuple[int, ...], dtype: np.dtype[Any]) -> NDArray[Any]:
    """Return zeros that start at a cache line, so that no row of 32 or 64 bytes straddles two."""
    byte_count = math.prod(shape) * dtype.itemsize
    memory = np.zeros(byte_count + 2 * _CACHE_LINE_SIZE, np.uint8)
    return memory[-memory.ctypes.data % _CACHE_LINE_SIZE :][:byte_count].view(dtype).reshape(shape)


def extend_array(array: NDArray[Any], length: int) -> NDArray[Any]:
    """Return array, or a copy that zeros extend to at least length rows."""
    if length <= len(array):
        return array
    extended = allocate_aligned((max(length, len(array) * 3 // 2), *array.shape[1:]), array.dtype)
    extended[: len(array)] = array
    return extended


def join_views(parts: Sequence[Integers]) -> list[Integers]:
    """Replace consecutive views of one array by a single view.

    NumPy releases the GIL for each array that it copies, and threads then queue to get it back.
    """
    ranges: list[tuple[Integers, int, int]] = []
    for part in parts:
        base, start = part, 0
        if isinstance(part.base, np.ndarray) and part.base.strides == part.strides == (8,):
            base, start = part.base, (part.ctypes.data - part.base.ctypes.data) // 8
        if ranges and ranges[-1][0] is base and ranges[-1][2] == start:
            ranges[-1] = base, ranges[-1][1], start + len(part)
        else:
            ranges.append((base, start, start + len(part)))
    return [base[start:stop] for base, start, stop in ranges]
