"""Atomic and durable replacement of files."""

import contextlib
import functools
import importlib.util
import os
import secrets
import stat
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

from dualgap.errors import InvalidInputError

# A path without a suffix, such as /dev/stdout, receives the npz format.
MODEL_SUFFIXES = ".npz", ".sparse", ".parquet", ".onnx"


def validate_model_suffix(path: Path) -> None:
    if path.suffix and path.suffix.lower() not in MODEL_SUFFIXES:
        raise InvalidInputError(
            f"{path}: the suffix {path.suffix!r} names no model format; use "
            + " or ".join(MODEL_SUFFIXES)
        )
    if path.suffix.lower() == ".onnx" and importlib.util.find_spec("onnx") is None:
        raise InvalidInputError(f"{path}: the ONNX format needs the extra dualgap[onnx]")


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
            with _create_replacement(temporary_path, target) as stream:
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


@contextlib.contextmanager
def _create_replacement(path: Path, target: Path) -> Iterator[BinaryIO]:
    """Create path with the mode of target if that exists and, where permitted, its ownership."""
    status = target.stat() if target.exists() else None
    initial_mode = 0o666 if status is None else 0o600
    with open(path, "xb", opener=functools.partial(os.open, mode=initial_mode)) as stream:
        if status is not None:
            mode = stat.S_IMODE(status.st_mode) & 0o777
            try:
                os.fchown(stream.fileno(), -1, status.st_gid)
            except OSError:  # A different group gets no more access than other users.
                mode &= ~stat.S_IRWXG | (mode << 3)
            with contextlib.suppress(OSError):  # Only root may change the owner.
                os.fchmod(stream.fileno(), mode)
                os.fchown(stream.fileno(), status.st_uid, -1)
        yield stream


def sync_directory(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
