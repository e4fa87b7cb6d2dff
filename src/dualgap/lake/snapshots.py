"""What the log of a table states about one snapshot, in the same form for both formats."""

import re
from collections.abc import Iterable, Mapping
from pathlib import Path, PurePosixPath
from typing import Any, Literal

import msgspec
import xxhash

from dualgap.errors import InvalidInputError, PermissionDeniedError
from dualgap.files.locations import Location, RemotePath, format_location

TableFormat = Literal["delta", "iceberg"]
# Hadoop writes file:/path, and s3a:// for the objects of s3://.
ABSOLUTE_PATH = re.compile(r"(?:file:(?://)?|([a-z][a-z0-9]*://[^/]*))?(/.*)", re.DOTALL)


class Snapshot(msgspec.Struct, frozen=True):
    """Stored with datasets and versions. snapshot_id is the version of a Delta Lake table."""

    table_format: TableFormat
    location: str
    table_id: str
    snapshot_id: int

    def get_key(self) -> tuple[str, int]:
        """It does not depend on the path under which the table is named."""
        return self.table_id, self.snapshot_id

    def __str__(self) -> str:
        return f"snapshot {self.snapshot_id} of {self.location}"


class LakeSchema(msgspec.Struct, frozen=True):
    """The serialized Arrow schema of a snapshot, and how its fields are found in a data file.

    mapped_names has a field id and one name of it, for the files that have no field ids.
    key hashes all of that. content is not reproducible, because its metadata have no order.
    """

    content: bytes
    key: str
    mapping_mode: Literal["name", "physical_name", "id"]
    mapped_names: tuple[tuple[int, str], ...] = ()


class DeleteFile(msgspec.Struct, frozen=True):
    """A source of the deleted positions of one data file.

    Iceberg's "parquet" files have those of many, and data_path selects them. A "vector" is at
    offset in a file, or if name is empty is inline_vector.
    """

    kind: Literal["parquet", "vector"]
    name: str
    data_path: str = ""
    offset: int = 0
    inline_vector: bytes = b""


class DataFile(msgspec.Struct, frozen=True):
    """key hashes what decides its rows apart from the schema, wherever the table is mounted.

    partition_values is a MessagePack map of column names to values. absent_values is one of
    field ids to the values of other partition fields, which apply if the file lacks the field.
    """

    name: str
    byte_count: int
    key: str
    partition_values: bytes
    deletes: tuple[DeleteFile, ...]
    absent_values: bytes = b""

    def decode_absent_values(self) -> dict[int, Any]:
        return msgspec.msgpack.decode(self.absent_values) if self.absent_values else {}

    def decode_partition_values(self) -> dict[str, Any]:
        """Dates, times, decimals and timestamps without a zone are text."""
        return msgspec.msgpack.decode(self.partition_values, type=dict[str, Any])

    def format_partition_values(self) -> dict[str, str]:
        values = self.decode_partition_values()
        return {name: "" if value is None else str(value) for name, value in values.items()}


class TableListing(msgspec.Struct, frozen=True):
    snapshot: Snapshot
    schema: LakeSchema
    files: tuple[DataFile, ...]

    def sample_partitions(self) -> tuple[tuple[str, str], ...]:
        """Return each partition column of any file, with its last text that is not empty."""
        samples: dict[str, str] = {}
        for file in self.files:
            for name, text in file.format_partition_values().items():
                samples[name] = text or samples.get(name, "")
        return tuple(samples.items())


class LakeFile(msgspec.Struct, frozen=True):
    """All that a reader of a data file needs from the log.

    partition_samples is the result of TableListing.sample_partitions.
    """

    data_file: DataFile
    schema: LakeSchema
    partition_samples: tuple[tuple[str, str], ...] = ()


def create_schema(
    arrow_schema: Any, json_schema: str, mode: Any, mapped_names: Iterable[tuple[int, str]] = ()
) -> LakeSchema:
    names = tuple(mapped_names)
    text = msgspec.json.encode([msgspec.json.decode(json_schema), mode, names], order="sorted")
    content = arrow_schema.serialize().to_pybytes()
    return LakeSchema(content, xxhash.xxh3_128_hexdigest(text), mode, names)


def create_data_file(
    name: str,
    byte_count: int,
    log_entry: object,
    partition_values: Mapping[str, Any],
    deletes: tuple[DeleteFile, ...],
    absent_values: Mapping[int, Any] | None = None,
) -> DataFile:
    """log_entry identifies the table, the file and its deletes, as the log states them."""
    values = msgspec.msgpack.encode(partition_values)
    absent = msgspec.msgpack.encode(absent_values) if absent_values else b""
    content = msgspec.msgpack.encode([log_entry, byte_count, values + absent])
    return DataFile(name, byte_count, xxhash.xxh3_128_hexdigest(content), values, deletes, absent)


def create_feature_error(feature: str) -> InvalidInputError:
    return InvalidInputError(f"the table has {feature}, which dualgap does not support")


class TableDirectory:
    """Locates the files that a log names. With root, they must be under it."""

    def __init__(self, path: Location, root: Location | None) -> None:
        self.path = path
        self._root: Any = root and root.resolve()

    def locate_file(self, path: str) -> Location:
        """path is absolute or relative to the table, and has no percent-encoding."""
        if match := ABSOLUTE_PATH.fullmatch(path):
            origin, absolute_path = match.groups("")
            own_origin = self.path.origin if isinstance(self.path, RemotePath) else ""
            if _normalize_origin(origin) != _normalize_origin(own_origin):
                raise create_feature_error(f"a file in another bucket or file system ({path})")
            path = absolute_path
        return self.require_inside(self.path / path)

    def require_inside(self, path: Location) -> Location:
        if self._root and not path.resolve().is_relative_to(self._root):
            raise PermissionDeniedError(f"the table's file {path} is outside the import directory")
        return path

    def format_name(self, path: Location) -> str:
        """Return the name by which a parser finds path, or with root by which a worker does."""
        if not self._root:
            return format_location(path)
        relative_path: Path | PurePosixPath = path.resolve().relative_to(self._root)
        return str(relative_path)


def _normalize_origin(origin: str) -> str:
    return re.sub(r"^(s3)[an]:|^(abfs)s:", r"\1\2:", origin)
