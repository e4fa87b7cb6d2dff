"""A flat directory of files, behind an interface that a simulator can implement in memory."""

import contextlib
import errno
import os
import shutil
from collections.abc import Sequence
from pathlib import Path
from typing import Protocol

from dualgap.runtime.output_files import sync_directory
from dualgap.storage.digests import Buffer

FULL_DISK_ERRNOS = errno.ENOSPC, errno.EDQUOT


class Disk(Protocol):
    """Methods block, may run in parallel threads, and raise OSError (ENOSPC on a full disk)."""

    def list_files(self) -> dict[str, int]:
        """Return the size in bytes of each file, by name."""
        ...

    def read_file(self, name: str, offset: int, length: int) -> bytes:
        """Return length bytes from offset, or fewer at the end of the file."""
        ...

    def write_file(self, name: str, offset: int, parts: Sequence[Buffer]) -> None:
        """Write the concatenated parts at offset. Creates the file, and never truncates it."""
        ...

    def sync_file(self, name: str) -> None:
        """Make the content and the directory entry of the file survive a power loss."""
        ...

    def evict_file(self, name: str) -> None:
        """Make the next reads of a synced file return what the device has stored.

        Linux reports a failed write-back only once, and keeps its pages in the cache as clean ones.
        """
        ...

    def truncate_file(self, name: str, size: int) -> None:
        """Remove the bytes from offset size on. They may reappear after a power loss."""
        ...

    def delete_file(self, name: str) -> None:
        """Delete the file if it exists. It may reappear after a power loss."""
        ...

    def get_free_byte_count(self) -> int: ...


class FileDisk:
    """A Disk in a directory of the local file system."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory.absolute()
        self._directory.mkdir(parents=True, exist_ok=True)
        self._durable_names: set[str] = set()
        self._is_directory_durable = False

    def list_files(self) -> dict[str, int]:
        sizes = {}
        with os.scandir(self._directory) as entries:
            for entry in entries:
                with contextlib.suppress(FileNotFoundError):  # Another thread has deleted it.
                    if entry.is_file():
                        sizes[entry.name] = entry.stat().st_size
        return sizes

    def read_file(self, name: str, offset: int, length: int) -> bytes:
        descriptor = os.open(self._get_path(name), os.O_RDONLY)
        try:
            return os.pread(descriptor, length, offset)
        finally:
            os.close(descriptor)

    def write_file(self, name: str, offset: int, parts: Sequence[Buffer]) -> None:
        with open(os.open(self._get_path(name), os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
            file.seek(offset)
            file.writelines(parts)

    def sync_file(self, name: str) -> None:
        descriptor = os.open(self._get_path(name), os.O_WRONLY)
        try:
            os.fdatasync(descriptor)
        finally:
            os.close(descriptor)
        if name not in self._durable_names:
            sync_directory(self._directory)
            self._durable_names.add(name)
        if not self._is_directory_durable:
            # This directory and the node's data directory, which contains it, may both be new.
            for parent in self._directory.parents[:2]:
                if os.access(parent, os.R_OK | os.W_OK):
                    sync_directory(parent)
            self._is_directory_durable = True

    def evict_file(self, name: str) -> None:
        with open(self._get_path(name), "rb", buffering=0) as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def truncate_file(self, name: str, size: int) -> None:
        os.truncate(self._get_path(name), size)

    def delete_file(self, name: str) -> None:
        self._durable_names.discard(name)
        (self._directory / name).unlink(missing_ok=True)

    def get_free_byte_count(self) -> int:
        return shutil.disk_usage(self._directory).free

    def _get_path(self, name: str) -> str:
        return f"{self._directory}/{name}"
