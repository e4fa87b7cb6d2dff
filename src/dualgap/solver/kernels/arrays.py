"""Array types that the solver's modules share."""

import contextlib
import math
import mmap
import sys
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
MIN_MAPPED_BYTE_COUNT = 2**25


def allocate_aligned(shape: tuple[int, ...], dtype: np.dtype[Any]) -> NDArray[Any]:
    """Return zeros that start at a cache line, so that no row of 32 or 64 bytes straddles two."""
    byte_count = math.prod(shape) * dtype.itemsize
    memory = _allocate_zeros(byte_count + 2 * _CACHE_LINE_SIZE)
    return memory[-memory.ctypes.data % _CACHE_LINE_SIZE :][:byte_count].view(dtype).reshape(shape)


def _allocate_zeros(byte_count: int) -> Bytes:
    """Map a large array, so that it gets huge pages, which the threads that use them clear.

    A node's np.zeros would clear it on the heap, in one thread, before it requests huge pages.
    """
    if byte_count < MIN_MAPPED_BYTE_COUNT:
        return np.zeros(byte_count, np.uint8)
    return np.frombuffer(map_huge_pages(byte_count), np.uint8)


def map_huge_pages(byte_count: int) -> mmap.mmap:
    try:
        memory = mmap.mmap(-1, byte_count, mmap.MAP_PRIVATE)
    except OSError as error:
        raise MemoryError(f"cannot allocate {byte_count} bytes: {error}") from error
    if sys.platform == "linux":
        with contextlib.suppress(OSError):  # The kernel has no transparent huge pages.
            memory.madvise(mmap.MADV_HUGEPAGE)
    return memory
