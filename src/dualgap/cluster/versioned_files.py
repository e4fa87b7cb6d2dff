"""The small JSON files that identify a data directory or a local cluster."""

from pathlib import Path
from typing import TypeVar

import msgspec

from dualgap.errors import FormatVersionError, InvalidInputError
from dualgap.runtime.output_files import open_output

# Versions 2 and 3 add only optional fields. They keep earlier releases out of a directory.
DIRECTORY_FORMAT_VERSION = 3


class VersionedRecord(msgspec.Struct, kw_only=True):
    format_version: int = DIRECTORY_FORMAT_VERSION


Record = TypeVar("Record", bound=VersionedRecord)


def read_versioned_file(path: Path, record_type: type[Record]) -> Record | None:
    """Return the record in path, or None if path does not exist."""
    if not path.exists():
        return None
    try:
        content = path.read_bytes()
        version = msgspec.json.decode(content, type=VersionedRecord).format_version
        if not 1 <= version <= DIRECTORY_FORMAT_VERSION:
            raise FormatVersionError(
                f"{path} has format version {version}, "
                f"this release reads up to {DIRECTORY_FORMAT_VERSION}"
            )
        return msgspec.json.decode(content, type=record_type)
    except (OSError, UnicodeDecodeError, msgspec.DecodeError) as error:
        raise InvalidInputError(f"cannot read {path}: {error}") from error


def write_versioned_file(path: Path, record: VersionedRecord) -> None:
    """Replace path atomically and durably. The caller holds the lock of its directory."""
    record.format_version = DIRECTORY_FORMAT_VERSION
    with open_output(path) as stream:
        stream.write(msgspec.json.format(msgspec.json.encode(record)))
