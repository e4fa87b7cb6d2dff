"""Array types that the solver's modules share."""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

Buffer = bytes | memoryview
Flags = NDArray[np.bool_]
Bytes = NDArray[np.uint8]
Indices = NDArray[np.uint32]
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
