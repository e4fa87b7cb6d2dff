"""Configures glibc's allocator for arrays that every round allocates again."""

import ctypes
import sys

# Parameter numbers from malloc.h.
M_TRIM_THRESHOLD, M_MMAP_THRESHOLD, M_ARENA_MAX = -1, -3, -8
MAX_REUSED_ARRAY_BYTES = 192 * 2**20
MAX_FREE_HEAP_BYTES = 512 * 2**20


def configure_allocator() -> None:
    """Reuse freed memory. Call this before any thread starts.

    By default each large array is mapped and unmapped, and in a virtual machine its page faults
    can take 30 times as long as the arithmetic on it (journal/round-overhead.md).
    """
    if sys.platform == "linux":
        libc = ctypes.CDLL(None)
        libc.mallopt(M_MMAP_THRESHOLD, MAX_REUSED_ARRAY_BYTES)
        libc.mallopt(M_TRIM_THRESHOLD, MAX_FREE_HEAP_BYTES)
        libc.mallopt(M_ARENA_MAX, 1)
