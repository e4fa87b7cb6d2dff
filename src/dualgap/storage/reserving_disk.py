"""A server's disk, on which other programs cannot take the space that a deletion needs."""

import contextlib
import ctypes
import os
import threading
from collections.abc import Sequence
from pathlib import Path

from dualgap.storage.digests import Buffer
from dualgap.storage.disk import FULL_DISK_ERRNOS, Disk, FileDisk

RESERVE_FILE = "reserved-space"
ALLOCATED_SIZE = 16 << 20
# The space is allocated only from this much, so that a nearly full disk keeps what it has.
MIN_FREE_SIZE = 4 * ALLOCATED_SIZE
# A write may also need blocks for a directory entry and for the file system's own records.
METADATA_SIZE = 64 << 10
FALLOC_FL_KEEP_SIZE = 1


def _allocate_blocks(path: Path, byte_count: int) -> None:
    """The file's length is 0, so a copy of its directory reads and stores nothing for it."""
    with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "wb") as file:
        extent = ctypes.c_int64(0), ctypes.c_int64(byte_count)
        ctypes.CDLL(None).fallocate(file.fileno(), FALLOC_FL_KEEP_SIZE, *extent)


def get_unallocated_byte_count(disk: Disk) -> int:
    """Return the free space that `df` shows, which omits that of RESERVE_FILE."""
    if isinstance(disk, ReservingDisk):
        return FileDisk.get_free_byte_count(disk)
    return disk.get_free_byte_count()


class ReservingDisk(FileDisk):
    """Allocates space in RESERVE_FILE, counts it as free, and gives it to failed writes.

    The file outlasts the process, because a start on a full disk could not allocate it again. The
    first write creates it, so a server that refuses its directory changes nothing.
    """

    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        self._lock = threading.Lock()
        self._reserve_path = self._directory / RESERVE_FILE
        self._allocated_size = 0
        with contextlib.suppress(OSError):
            self._read_allocated_size()

    def list_files(self) -> dict[str, int]:
        return {name: size for name, size in super().list_files().items() if name != RESERVE_FILE}

    def write_file(self, name: str, offset: int, parts: Sequence[Buffer]) -> None:
        while True:
            try:
                super().write_file(name, offset, parts)
                return self._allocate_space()
            except OSError as error:
                size = sum(map(len, parts)) + METADATA_SIZE
                if error.errno not in FULL_DISK_ERRNOS or not self._release_space(size):
                    raise

    def get_free_byte_count(self) -> int:
        return super().get_free_byte_count() + self._allocated_size

    def _allocate_space(self) -> None:
        """A read-only disk must still serve its blobs, so the next write repeats a failure."""
        with self._lock, contextlib.suppress(OSError):
            is_incomplete = self._allocated_size < ALLOCATED_SIZE
            if is_incomplete and super().get_free_byte_count() >= MIN_FREE_SIZE:
                _allocate_blocks(self._reserve_path, ALLOCATED_SIZE)
                self._read_allocated_size()

    def _read_allocated_size(self) -> None:
        self._allocated_size = min(ALLOCATED_SIZE, 512 * self._reserve_path.stat().st_blocks)

    def _release_space(self, size: int) -> bool:
        """Return whether any was left."""
        with self._lock:
            if not self._allocated_size:
                return False
            self._allocated_size = max(0, self._allocated_size - size)
            with contextlib.suppress(FileNotFoundError):  # An operator has freed its space.
                # Only a truncation that shortens the file frees its blocks.
                os.truncate(self._reserve_path, ALLOCATED_SIZE)
                os.truncate(self._reserve_path, self._allocated_size)
            return True
