"""Returns freed memory to the operating system."""

import ctypes
import sys


def trim_heap() -> None:
    """Nodes make glibc keep freed pages for reuse, and those still hold the released rows."""
    if sys.platform == "linux":
        ctypes.CDLL(None).malloc_trim(0)
