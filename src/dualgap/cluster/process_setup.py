"""Process-wide settings of nodes and parsers."""

import contextlib
import ctypes
import sys
from collections.abc import Iterator
from typing import Any

# Parameter numbers from malloc.h.
M_TRIM_THRESHOLD, M_MMAP_THRESHOLD, M_ARENA_MAX = -1, -3, -8
BLAS_MODULE = "scipy.linalg"


def configure_allocator(max_reused_bytes: int, max_free_bytes: int, arena_count: int = 0) -> None:
    """Make glibc reuse freed memory. Call this before any thread starts.

    By default each large array is mapped and unmapped, and in a virtual machine its page faults
    can take 30 times as long as the arithmetic on it (journal/round-overhead.md). An arena_count
    of 0 keeps the default.
    """
    if sys.platform == "linux":
        libc = ctypes.CDLL(None)
        libc.mallopt(M_MMAP_THRESHOLD, max_reused_bytes)
        libc.mallopt(M_TRIM_THRESHOLD, max_free_bytes)
        libc.mallopt(M_ARENA_MAX, arena_count)


@contextlib.contextmanager
def hide_blas() -> Iterator[None]:
    """Make an import of SciPy's BLAS raise ImportError, unless it has already been imported.

    Numba imports it only to test whether it is installed. No kernel calls it, and it adds a fifth
    to the start-up time.
    """
    modules: dict[str, Any] = sys.modules
    modules.setdefault(BLAS_MODULE, None)
    try:
        yield
    finally:
        if modules.get(BLAS_MODULE, True) is None:  # A nested use has already removed it.
            del modules[BLAS_MODULE]
