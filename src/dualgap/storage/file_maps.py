"""Read-only memory maps of files, which hold no descriptor and survive a truncated file."""

import ctypes
import functools
import mmap
import os
import signal
import weakref
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
from numpy.typing import NDArray

from dualgap.storage.digests import Buffer

# Linux allows a process 65,530 maps by default. Only temporary files get the spare ones.
MAX_MAP_COUNT, SPARE_MAP_COUNT = 30_000, 30_000
# Linux reads at most the device's readahead size for one MADV_WILLNEED.
PREFETCH_BYTE_COUNT = 128 << 10
_MAP_FIXED, _MAP_FAILED, _MADV_PAGEOUT, _SA_SIGINFO = 0x10, 2**64 - 1, 21, 4
_SIGNAL_ADDRESS_INDEX = 2  # The word of siginfo_t that is si_addr.

_libc = ctypes.CDLL(None, use_errno=True)
_libc.mmap.restype = ctypes.c_size_t
_libc.mmap.argtypes = *[ctypes.c_size_t] * 2, *[ctypes.c_int] * 3, ctypes.c_long
_libc.munmap.argtypes = ctypes.c_size_t, ctypes.c_size_t
_libc.madvise.argtypes = ctypes.c_size_t, ctypes.c_size_t, ctypes.c_int
_SignalHandler = ctypes.CFUNCTYPE(None, ctypes.c_int, ctypes.POINTER(ctypes.c_size_t))
_PREFETCH_EXECUTOR = ThreadPoolExecutor(2, "dualgap-prefetch")
_map_sizes: dict[int, int] = {}  # By address.


class FileMap:
    """It is unmapped with the last reference. A failed read turns all its bytes into zeros."""

    def __init__(self, descriptor: int) -> None:
        if len(_map_sizes) >= MAX_MAP_COUNT + SPARE_MAP_COUNT:
            raise OSError(f"the process has {len(_map_sizes)} mapped files")
        _install_signal_handler()
        self._size = size = os.fstat(descriptor).st_size
        self._address = _libc.mmap(0, size, mmap.PROT_READ, mmap.MAP_SHARED, descriptor, 0)
        if self._address == _MAP_FAILED:
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
        _map_sizes[self._address] = size
        weakref.finalize(self, _unmap_file, self._address).atexit = False

    @property
    def __array_interface__(self) -> dict[str, Any]:
        return {"version": 3, "shape": (self._size,), "typestr": "u1", "data": (self._address, 1)}

    def prefetch_pages(self, addresses: range | None = None) -> None:
        """Read addresses, or else the file, into the page cache, in the background."""
        _PREFETCH_EXECUTOR.submit(self._request_pages, *self._find_pages(addresses))

    def set_readahead(self, is_enabled: bool) -> None:
        """With readahead, a fault on a page that is not cached can read the whole file."""
        _libc.madvise(
            self._address, self._size, mmap.MADV_NORMAL if is_enabled else mmap.MADV_RANDOM
        )

    def unmap_pages(self) -> None:
        """Remove the pages from this process. The next access maps or reads them again."""
        _libc.madvise(self._address, self._size, mmap.MADV_DONTNEED)

    def release_pages(self, addresses: range | None = None) -> None:
        """Also free the page cache. Otherwise Linux evicts resident files for streamed ones."""
        for advice in _MADV_PAGEOUT, mmap.MADV_DONTNEED:
            _libc.madvise(*self._find_pages(addresses), advice)

    def _find_pages(self, addresses: range | None) -> tuple[int, int]:
        """Return the page-aligned address and the size of the part of addresses in this map."""
        start, stop = self._address, self._address + self._size
        if addresses is not None:
            start = max(start, addresses.start - addresses.start % mmap.PAGESIZE)
            stop = min(stop, addresses.stop)
        return start, max(0, stop - start)

    def _request_pages(self, address: int, size: int) -> None:
        for offset in range(0, size, PREFETCH_BYTE_COUNT):
            count = min(PREFETCH_BYTE_COUNT, size - offset)
            _libc.madvise(address + offset, count, mmap.MADV_WILLNEED)


def has_max_map_count() -> bool:
    return len(_map_sizes) >= MAX_MAP_COUNT


def map_descriptor(descriptor: int) -> NDArray[np.uint8]:
    return np.asarray(FileMap(descriptor))


def find_map(content: Buffer) -> FileMap | None:
    """Return None unless content is a view of a result of map_descriptor."""
    owner = getattr(memoryview(content).obj, "base", None)
    return owner if isinstance(owner, FileMap) else None


def _unmap_file(address: int) -> None:
    _libc.munmap(address, _map_sizes.pop(address))


class _SignalAction(ctypes.Structure):
    """struct sigaction of x86-64 and arm64."""

    _fields_ = (
        ("handler", _SignalHandler),
        ("mask", ctypes.c_uint64 * 16),
        ("flags", ctypes.c_int),
        ("restorer", ctypes.c_void_p),
    )


@functools.cache
def _install_signal_handler() -> _SignalAction:
    """Reading a page that is truncated or unreadable raises SIGBUS in the reading thread.

    The handler replaces the map by zeros, so the read continues and its checksum fails.
    Any other SIGBUS ends the process as usual. The result keeps the handler alive.
    """

    def replace_map(signal_number: int, information: Any) -> None:
        for address, size in _map_sizes.copy().items():
            if address <= information[_SIGNAL_ADDRESS_INDEX] < address + size:
                flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | _MAP_FIXED
                if _libc.mmap(address, size, mmap.PROT_READ, flags, -1, 0) == address:
                    return
        _libc.sigaction(signal_number, ctypes.byref(_SignalAction()), None)
        os.kill(os.getpid(), signal_number)

    action = _SignalAction(_SignalHandler(replace_map), flags=_SA_SIGINFO)
    _libc.sigaction(signal.SIGBUS, ctypes.byref(action), None)
    return action
