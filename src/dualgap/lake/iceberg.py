"""Lists a snapshot of an Iceberg table, as iceberg.apache.org/spec defines it."""

import io
import re
import uuid
from collections.abc import Iterable, Iterator
from pathlib import PurePosixPath
from typing import Any

import pyarrow as pa
from pyiceberg.exceptions import ValidationError
from pyiceberg.io.pyarrow import schema_to_pyarrow
from pyiceberg.schema import index_by_id
from pyiceberg.serializers import Compressor, FromByteStream
from pyiceberg.transforms import IdentityTransform
from pyiceberg.types import UUIDType

from dualgap.errors import InvalidInputError
from dualgap.files.locations import Location
from dualgap.lake.iceberg_manifests import Deletes, Entry, TableFiles, list_data_files
from dualgap.lake.logs import require_single_log
from dualgap.lake.snapshots import (
    DataFile,
    Snapshot,
    TableDirectory,
    TableListing,
    create_data_file,
    create_feature_error,
    create_schema,
)

# v3.metadata.json without a catalog, and 00003-UUID.metadata.json with one. A writer without a
# catalog commits by renaming UUID.metadata.json, which must not match.
METADATA_NAME = re.compile(r"v?(\d+)(-[\w-]{36})?(\.gz)?\.metadata\.json")
METADATA_REMEDY = "name the metadata file that the catalog has for the table"


def list_snapshot(path: Location, snapshot_id: int | None, root: Location | None) -> TableListing:
    directory = TableDirectory(path, root)
    if names_file := path.name.endswith(".metadata.json"):
        metadata = _read_metadata(directory, path)
    else:
        require_single_log(path, "metadata")
        metadata = _read_newest_metadata(directory, has_snapshot_id=snapshot_id is not None)
    snapshot, schema = _select_snapshot(metadata, snapshot_id)
    if names_file:
        directory = _locate_table(path.resolve(), metadata.location, snapshot.manifest_list, root)
    fields_by_id = index_by_id(schema)
    if names := [item.name for item in fields_by_id.values() if _has_default(item)]:
        raise create_feature_error(f"initial default values (in the columns {', '.join(names)})")
    if snapshot.summary and snapshot.summary.get("total-data-files") == "0":
        raise InvalidInputError(f"snapshot {snapshot.snapshot_id} has no rows")
    files, table_id = TableFiles(directory, metadata.location), _get_table_id(metadata)
    arrow_schema = schema_to_pyarrow(schema)
    columns = {
        field.field_id: field.name for field in schema.fields if field.field_type != UUIDType()
    }
    value_types = {key: schema_to_pyarrow(item.field_type) for key, item in fields_by_id.items()}
    specifications = metadata.specs()
    mapped_names = _list_mapped_names(metadata.name_mapping() or ())

    def convert_entry(entry: Entry, deletes: Deletes) -> DataFile:
        file, fields = entry.file, enumerate(specifications[entry.specification_id].fields)
        values = {
            field.source_id: _convert_value(file.partition[index], value_types[field.source_id])
            for index, field in fields
            if field.transform == IdentityTransform() and field.source_id in value_types
        }
        delete_paths = [delete_entry.file.file_path for delete_entry, _ in deletes]
        return create_data_file(
            files.format_name(file.file_path),
            file.file_size_in_bytes,
            (table_id, file.file_path, file.record_count, delete_paths),
            {columns[key]: value for key, value in values.items() if key in columns},
            tuple(item for _, item in deletes),
            {key: value for key, value in values.items() if key not in columns},
        )

    return TableListing(
        Snapshot("iceberg", str(directory.path.resolve()), table_id, snapshot.snapshot_id),
        create_schema(arrow_schema, schema.model_dump_json(), "id", mapped_names),
        tuple(convert_entry(*pair) for pair in list_data_files(files, metadata, snapshot)),
    )


def _select_snapshot(metadata: Any, snapshot_id: int | None) -> tuple[Any, Any]:
    """Return the snapshot and its schema. The current snapshot has the table's current schema."""
    if snapshot_id is None:
        snapshot = metadata.current_snapshot()
    else:
        snapshot = metadata.snapshot_by_id(snapshot_id)
    if not snapshot:
        suffix = "" if snapshot_id is None else f" {snapshot_id}"
        raise InvalidInputError(f"the Iceberg table has no snapshot{suffix}")
    schema = snapshot_id is not None and metadata.schema_by_id(snapshot.schema_id)
    return snapshot, schema or metadata.schema()


def _locate_table(
    metadata_path: Location, stated_location: str, manifest_list: str, root: Location | None
) -> TableDirectory:
    """Return the directory of a table that was moved with its metadata, or else the stated one."""
    parts = PurePosixPath(manifest_list.removeprefix(f"{stated_location.rstrip('/')}/")).parts
    parents: list[Location] = list(metadata_path.parents)
    if len(parts) <= len(parents):
        moved_path = parents[len(parts) - 1]
        moved_list = moved_path / "/".join(parts)
        is_inside = manifest_list.startswith(stated_location)
        if is_inside and moved_list == parents[0] / parts[-1] and moved_list.is_file():
            return TableDirectory(moved_path, root)
    return TableDirectory(TableDirectory(parents[0], root).locate_file(stated_location), root)


def _get_table_id(metadata: Any) -> str:
    """table-uuid is optional in format version 1, and pyiceberg draws a random one without it."""
    if "table_uuid" in metadata.model_fields_set:
        return str(metadata.table_uuid)
    return str(uuid.uuid5(uuid.NAMESPACE_URL, metadata.location.rstrip("/")))


def _convert_value(value: Any, value_type: Any) -> Any:
    converted = pa.scalar(value, value_type).as_py()
    return converted.bytes if isinstance(converted, uuid.UUID) else converted


def _has_default(field: Any) -> bool:
    return field.initial_default is not None


def _list_mapped_names(fields: Iterable[Any]) -> Iterator[tuple[int, str]]:
    for field in fields:
        yield from ((field.field_id, name) for name in field.names if field.field_id is not None)
        yield from _list_mapped_names(field.fields)


def _read_metadata(directory: TableDirectory, path: Location) -> Any:
    stream = io.BytesIO(directory.require_inside(path).read_bytes())
    try:
        return FromByteStream.table_metadata(stream, "utf-8", Compressor.get_compressor(path.name))
    except ValidationError as error:
        raise InvalidInputError(f"pyiceberg cannot read {path.name}: {error}") from None


def _read_newest_metadata(directory: TableDirectory, has_snapshot_id: bool) -> Any:
    """With a catalog, the file may be uncommitted, so its current snapshot must not be used."""
    numbers = {
        file: int(match[1])
        for file in (directory.path / "metadata").iterdir()
        if (match := METADATA_NAME.fullmatch(file.name))
    }
    max_number = max(numbers.values(), default=0)
    newest = [file for file in numbers if numbers[file] == max_number]
    if len(newest) != 1:
        raise InvalidInputError(
            f"{len(newest)} metadata files have the highest version, {max_number}, as after a "
            f"failed commit; {METADATA_REMEDY}"
        )
    metadata = _read_metadata(directory, newest[0])
    history = {entry.metadata_file.rpartition("/")[2] for entry in metadata.metadata_log}
    for file in numbers.keys() - newest:
        if (
            file.name not in history
            and file.stat().st_mtime >= newest[0].stat().st_mtime
            and _get_table_id(_read_metadata(directory, file)) != _get_table_id(metadata)
        ):
            raise InvalidInputError(
                f"{file.name} belongs to a later table than {newest[0].name}; {METADATA_REMEDY}"
            )
    has_catalog = any(not file.name.startswith("v") for file in numbers)
    if has_catalog and not (has_snapshot_id or _has_version_hint(directory, newest[0])):
        raise InvalidInputError(
            "only the catalog of this Iceberg table knows which snapshot is committed; "
            f"{METADATA_REMEDY}, or import with --snapshot. The newest file, which a running or "
            f"failed write may have left, is {directory.format_name(newest[0])}"
        )
    return metadata


def _has_version_hint(directory: TableDirectory, file: Location) -> bool:
    """A hint is written after the commit of the file that it names."""
    path = directory.require_inside(file.parents[0] / "version-hint.text")
    names = (file.name.encode(), file.name.partition(".")[0].encode())
    return path.is_file() and path.read_bytes().strip() in names
