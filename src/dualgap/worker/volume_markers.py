"""Hidden files that record which data files a file system has had.

A file that is recorded and absent was removed by its owner: a new or unmounted disk has no marker,
and a snapshot has the marker of its own time. A copy of a marker records nothing, because a restore
or a copy of the directory may be incomplete.
"""

import ctypes
import logging
import os
import struct
from collections.abc import Iterable, Mapping
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO

from dualgap.storage.digests import Digest, compute_digest

logger = logging.getLogger(__name__)

MARKER_NAME = ".dualgap-imported"
# From statx(2), which has the creation time that os.stat lacks.
AT_FDCWD, STATX_BTIME = -100, 0x800
STATX_FIELDS = struct.Struct("=I76xqI164x")


def record_files(directory: Path, paths: Mapping[Digest, Path]) -> None:
    """Append the missing fingerprints. Workers that share directory may do so concurrently."""
    try:
        with open(directory / MARKER_NAME, "a+b", opener=_open_without_links) as marker:
            entries = _find_missing_entries(marker, paths)
            for fingerprint in entries:  # Otherwise a power loss could pass for a removal.
                with suppress(FileNotFoundError), paths[fingerprint].open("rb") as file:
                    os.fsync(file)
            marker.write(b"".join(b"\n" + entry for entry in entries.values()))
    except OSError as error:
        logger.warning("marker_not_written directory=%r error=%r", str(directory), error.strerror)


def select_recorded_files(directory: Path, fingerprints: set[Digest]) -> set[Digest]:
    with suppress(OSError), open(directory / MARKER_NAME, "rb", opener=_open_without_links) as file:
        return fingerprints - _find_missing_entries(file, fingerprints).keys()
    return set()


def identify_inode(path: str | Path) -> str:
    """File systems reuse inode numbers, and chmod or touch alters every time but the creation's."""
    buffer = ctypes.create_string_buffer(STATX_FIELDS.size)
    ctypes.CDLL(None).statx(AT_FDCWD, os.fsencode(path), 0, STATX_BTIME, buffer)
    mask, *creation_time = STATX_FIELDS.unpack(buffer.raw)
    return f"{os.stat(path).st_ino} {creation_time if mask & STATX_BTIME else ''}"


def _open_without_links(path: str, flags: int) -> int:
    return os.open(path, flags | os.O_NOFOLLOW | os.O_NONBLOCK, 0o666)


def _find_missing_entries(marker: BinaryIO, fingerprints: Iterable[Digest]) -> dict[Digest, bytes]:
    marker.seek(0)
    entries, marker_id = set(marker.read().split()), identify_inode(marker.name)
    return {
        fingerprint: entry
        for fingerprint in fingerprints
        if (entry := compute_digest(f"{marker_id} {fingerprint}".encode()).encode()) not in entries
    }
