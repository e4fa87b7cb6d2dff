"""Keeps the pages of a large array for its successor.

A virtual machine returns free pages to its host, and touching them again takes up to 3 ns per byte.
"""

import math
import mmap
import weakref
from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from dualgap.solver.kernels.arrays import (
    MIN_MAPPED_BYTE_COUNT,
    Bytes,
    allocate_aligned,
    map_huge_pages,
)
from dualgap.solver.kernels.threads import HUGE_PAGE_SIZE, Threads

# A mapping has room for this multiple of its first array. Untouched pages take no memory.
_CAPACITY_FACTOR = 1.25


class ReusableMemory:
    """An array gets the pages of the last one, unless that or any view of it still exists."""

    def __init__(self, threads: Threads) -> None:
        self.threads = threads
        self.release_pages()

    def release_pages(self) -> None:
        """An existing array keeps them."""
        self._mapping: mmap.mmap | None = None
        self._get_owner: Callable[[], Bytes | None] = lambda: None
        self._used_byte_count = 0

    def allocate_array(self, shape: tuple[int, ...], dtype: np.dtype[Any]) -> NDArray[Any]:
        """Return an aligned array with arbitrary content."""
        byte_count = math.prod(shape) * dtype.itemsize
        if byte_count < MIN_MAPPED_BYTE_COUNT:
            self.release_pages()
            return allocate_aligned(shape, dtype)
        if self._get_owner() is not None or not self._mapping or len(self._mapping) < byte_count:
            self.release_pages()
            page_count = math.ceil(_CAPACITY_FACTOR * byte_count / HUGE_PAGE_SIZE)
            self._mapping = map_huge_pages(page_count * HUGE_PAGE_SIZE)
        end = -(-byte_count // HUGE_PAGE_SIZE) * HUGE_PAGE_SIZE
        if end < self._used_byte_count:
            self._mapping.madvise(mmap.MADV_DONTNEED, end, self._used_byte_count - end)
        owner = np.frombuffer(self._mapping, np.uint8)
        self._get_owner, self._used_byte_count = weakref.ref(owner), end
        return owner[:byte_count].view(dtype).reshape(shape)

    def allocate_zeros(self, shape: tuple[int, ...], dtype: np.dtype[Any]) -> NDArray[Any]:
        array = self.allocate_array(shape, dtype)
        self.threads.copy_array(array.reshape(-1).view(np.uint8), np.uint8(0))
        return array

    def extend_array(self, array: NDArray[Any], length: int) -> NDArray[Any]:
        """Return length rows that start with those of array, which must not be used afterwards."""
        shape, owner = (length, *array.shape[1:]), self._get_owner()
        byte_count = math.prod(shape) * array.itemsize
        if (
            owner is not None
            and array.ctypes.data == owner.ctypes.data
            and byte_count <= len(owner)
        ):
            self._used_byte_count = -(-byte_count // HUGE_PAGE_SIZE) * HUGE_PAGE_SIZE
            return owner[:byte_count].view(array.dtype).reshape(shape)
        extended = self.allocate_array(shape, array.dtype)
        self.threads.copy_array(extended[: len(array)], array)
        return extended
