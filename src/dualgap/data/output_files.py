"""Atomic and durable replacement of files."""

import contextlib
import os
import secrets
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

from dualgap.errors import InvalidInputError


@contextlib.contextmanager
def open_output(path: Path) -> Iterator[BinaryIO]:
    """Yield a stream whose content replaces path on success. Readers never see a partial file."""
    try:
        if path.exists() and not path.is_file():  # A rename would replace a device or a pipe.
            with path.open("wb") as stream:
                yield stream
            return
        target = path.resolve()
        # Directory listings of partitions skip names that start with a period.
        temporary_path = target.with_name(f".dualgap-{secrets.token_hex(8)}.tmp")
        try:
            with temporary_path.open("xb") as stream:
                yield stream
                stream.flush()
                os.fsync(stream.fileno())
            temporary_path.replace(target)
            with contextlib.suppress(OSError):  # Some file systems cannot sync a directory.
                sync_directory(target.parent)
        finally:
            temporary_path.unlink(missing_ok=True)
    except OSError as error:
        raise InvalidInputError(f"{path}: cannot write: {error.strerror or error}") from error


def sync_directory(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
