"""Returns freed memory to the operating system."""

import ctypes
import sys

import psutil


def get_anonymous_bytes() -> int:
    """Only Linux reports the shared part of the resident memory."""
    sizes = psutil.Process().memory_info()
    return int(sizes.rss - getattr(sizes, "shared", 0))


def trim_heap() -> None:
    """Nodes make glibc keep freed pages for reuse, and those still hold the released rows."""
    if sys.platform == "linux":
        ctypes.CDLL(None).malloc_trim(0)
