"""A data directory belongs to one node, and to one process at a time."""

import fcntl
import os
import re
import stat
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

from dualgap.cluster.settings import NodeRole, NodeSettings
from dualgap.cluster.versioned_files import (
    DIRECTORY_FORMAT_VERSION,
    VersionedRecord,
    read_versioned_file,
    write_versioned_file,
)
from dualgap.errors import ConflictError, InvalidInputError

NODE_FILE = "node.json"
LOCK_FILE = "lock"
_SYSTEM_DIRECTORIES = "/tmp", "/var/tmp", "/dev/shm", "/run/lock"
_NODE_ID_PATTERN = r"[A-Za-z0-9][A-Za-z0-9._-]{0,127}"


class _NodeRecord(VersionedRecord):
    """member_address is the advertised address of a metadata node, which cannot change."""

    role: NodeRole
    node_id: str
    member_address: str | None = None


def open_lock_file(directory: Path, name: str = LOCK_FILE) -> BinaryIO:
    """Create directory if necessary, readable only by this user, and open its lock file."""
    try:
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        return (directory / name).open("ab")
    except OSError as error:
        raise InvalidInputError(f"cannot write to {directory}: {error.strerror}") from error


def _is_shared_directory(directory: Path) -> bool:
    """A new tmpfs has the same mode as /tmp, but no other program depends on it."""
    return str(directory.resolve()) in _SYSTEM_DIRECTORIES or any(
        path.lstat().st_uid != os.geteuid() for path in directory.iterdir()
    )


def restrict_directory(directory: Path) -> None:
    """Revoke the access of other users. A volume of another owner may keep that of its group."""
    mode = directory.stat().st_mode
    with suppress(OSError):
        if not (mode & stat.S_ISVTX and _is_shared_directory(directory)):
            directory.chmod(0o700)
            return
    if mode & stat.S_IRWXO:
        raise InvalidInputError(
            f"all users have access to {directory} (mode={stat.S_IMODE(mode):04o}): use a "
            "subdirectory of it, or have its owner run `chmod o-rwx` on it"
        )


@contextmanager
def open_data_directory(settings: NodeSettings) -> Iterator[str]:
    """Lock and validate settings.data_directory, and yield the node id."""
    directory = settings.data_directory
    if settings.node_id is not None and not re.fullmatch(_NODE_ID_PATTERN, settings.node_id):
        raise InvalidInputError(f"--node-id {settings.node_id!r} does not match {_NODE_ID_PATTERN}")
    with open_lock_file(directory) as lock_file:
        restrict_directory(directory)
        try:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise ConflictError(f"another process is using data directory {directory}") from None
        record = read_versioned_file(directory / NODE_FILE, _NodeRecord)
        if record is None:
            # A node that returns with an empty disk at the same address gets the same id.
            default_id = re.sub(r"[^A-Za-z0-9.]+", "-", f"{settings.role}-{settings.advertise}")
            record = _NodeRecord(settings.role, settings.node_id or default_id)
            write_versioned_file(directory / NODE_FILE, record)
        elif record.role != settings.role or settings.node_id not in (None, record.node_id):
            raise ConflictError(
                f"data directory {directory} belongs to the node with role={record.role} "
                f"node_id={record.node_id}"
            )
        if record.format_version < DIRECTORY_FORMAT_VERSION:
            with suppress(InvalidInputError):  # A server with a full or read-only disk must start.
                write_versioned_file(directory / NODE_FILE, record)
        if settings.role == "metadata":
            _bind_member_address(settings, record)
        yield record.node_id


def _bind_member_address(settings: NodeSettings, record: _NodeRecord) -> None:
    """etcd's data names its peers, so a copy at another address would vote in their cluster."""
    if record.member_address is None:
        record.member_address = settings.advertise
        write_versioned_file(settings.data_directory / NODE_FILE, record)
    elif record.member_address != settings.advertise:
        raise ConflictError(
            f"data directory {settings.data_directory} belongs to the etcd member at "
            f"{record.member_address}: a member at {settings.advertise} needs an empty directory"
        )
