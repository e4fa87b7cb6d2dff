"""Lists a snapshot of an Iceberg table, as iceberg.apache.org/spec defines it."""

import io
import re
from collections.abc import Iterable, Iterator
from types import SimpleNamespace
from typing import Any

import pyarrow as pa
from pyiceberg.catalog.noop import NoopCatalog
from pyiceberg.exceptions import ValidationError
from pyiceberg.io.pyarrow import schema_to_pyarrow
from pyiceberg.manifest import FileFormat
from pyiceberg.schema import index_by_id
from pyiceberg.serializers import Compressor, FromByteStream
from pyiceberg.table import StaticTable
from pyiceberg.transforms import IdentityTransform
from pyiceberg.types import UUIDType

from dualgap.errors import InvalidInputError
from dualgap.files.locations import Location
from dualgap.lake.snapshots import (
    DataFile,
    DeleteFile,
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
DELETE_KINDS: dict[FileFormat, Any] = {FileFormat.PARQUET: "parquet", FileFormat.PUFFIN: "puffin"}
AVRO_MARKER_BYTE_COUNT = 16
METADATA_REMEDY = "name the metadata file that the catalog has for the table"


class _TableFiles:
    """The reading part of pyiceberg's FileIO, with the options and limits of every other read.

    pyiceberg's own would import a class that the table's properties name.
    """

    def __init__(self, directory: TableDirectory, stated_location: str) -> None:
        self.directory, self._prefix = directory, f"{stated_location.rstrip('/')}/"
        self.byte_counts: dict[str, int] = {}

    def locate_file(self, path: str) -> Location:
        """The table may be mounted at another path than its writer's, or have been copied."""
        return self.directory.locate_file(path.removeprefix(self._prefix))

    def format_name(self, path: str) -> str:
        return self.directory.format_name(self.locate_file(path))

    def new_input(self, location: str) -> Any:
        """Read an Avro file. pyiceberg would take the end of a truncated one for its last entry."""
        content = _read_content(path := self.locate_file(location))
        if location in self.byte_counts:
            is_complete = len(content) == self.byte_counts[location]
        else:  # One marker ends the header and each block. A manifest list has no stated size.
            is_complete = bool(content) and content.count(content[-AVRO_MARKER_BYTE_COUNT:]) > 1
        if not is_complete:
            raise InvalidInputError(f"{path.name} is truncated or corrupt")
        return SimpleNamespace(location=location, open=lambda **_: io.BytesIO(content))


def _read_content(path: Location) -> bytes:
    with path.open("rb") as file:
        return file.read()


def list_snapshot(path: Location, snapshot_id: int | None, root: Location | None) -> TableListing:
    if path.name.endswith(".metadata.json"):
        directory = TableDirectory(path.resolve().parents[1], root)
        metadata = _read_metadata(directory, path)
    else:
        directory = TableDirectory(path, root)
        metadata = _read_newest_metadata(directory, has_snapshot_id=snapshot_id is not None)
    files: Any = _TableFiles(directory, metadata.location)
    table = StaticTable(("table",), metadata, str(path), files, NoopCatalog("none"))
    scan = table.scan(snapshot_id=snapshot_id)
    snapshot = scan.snapshot()  # It takes the id 0 for none.
    if not snapshot or snapshot_id not in (None, snapshot.snapshot_id):
        suffix = "" if snapshot_id is None else f" {snapshot_id}"
        raise InvalidInputError(f"the Iceberg table has no snapshot{suffix}")
    schema = scan.projection()
    if names := [item.name for item in index_by_id(schema).values() if _has_default(item)]:
        raise create_feature_error(f"initial default values (in the columns {', '.join(names)})")
    if snapshot.summary and snapshot.summary.get("total-data-files") == "0":
        raise InvalidInputError(f"snapshot {snapshot.snapshot_id} has no rows")
    manifests = snapshot.manifests(files)
    files.byte_counts = {item.manifest_path: item.manifest_length for item in manifests}
    try:
        tasks = list(scan.plan_files())
    except ValueError as error:
        if "equality deletes" in str(error):
            raise create_feature_error("equality deletes") from None
        raise
    arrow_schema = schema_to_pyarrow(schema)
    columns = {
        field.field_id: arrow_field
        for field, arrow_field in zip(schema.fields, arrow_schema, strict=True)
        if field.field_type != UUIDType()  # Every writer stores it in the data file too.
    }
    specifications = metadata.specs()
    mapped_names = _list_mapped_names(metadata.name_mapping() or ())

    def convert_task(task: Any) -> DataFile:
        fields = enumerate(specifications[task.file.spec_id].fields)
        values = {
            column.name: pa.scalar(task.file.partition[index], column.type).as_py()
            for index, field in fields
            if field.transform == IdentityTransform() and (column := columns.get(field.source_id))
        }
        return _create_data_file(files, str(metadata.table_uuid), task, values)

    location = str(directory.path.resolve())
    return TableListing(
        Snapshot("iceberg", location, str(metadata.table_uuid), snapshot.snapshot_id),
        create_schema(arrow_schema, schema.model_dump_json(), "id", mapped_names),
        tuple(map(convert_task, reversed(tasks))),  # The newest manifest is the first.
    )


def _has_default(field: Any) -> bool:
    return field.initial_default is not None


def _create_data_file(
    files: _TableFiles, table_id: str, task: Any, partition_values: dict[str, Any]
) -> DataFile:
    file, deletes = task.file, sorted(task.delete_files, key=lambda item: item.file_path)
    if any(item.key_metadata for item in (file, *deletes)):
        raise create_feature_error("encrypted files")
    if file.file_format != FileFormat.PARQUET:
        raise create_feature_error(f"data files of the format {file.file_format.name}")
    if others := [item for item in deletes if item.file_format not in DELETE_KINDS]:
        raise create_feature_error(f"delete files of the format {others[0].file_format.name}")
    return create_data_file(
        files.format_name(file.file_path),
        file.file_size_in_bytes,
        (table_id, file.file_path, file.record_count, [item.file_path for item in deletes]),
        partition_values,
        tuple(
            DeleteFile(
                DELETE_KINDS[item.file_format], files.format_name(item.file_path), file.file_path
            )
            for item in deletes
        ),
    )


def _list_mapped_names(fields: Iterable[Any]) -> Iterator[tuple[int, str]]:
    for field in fields:
        yield from ((field.field_id, name) for name in field.names if field.field_id is not None)
        yield from _list_mapped_names(field.fields)


def _read_metadata(directory: TableDirectory, path: Location) -> Any:
    stream = io.BytesIO(_read_content(directory.require_inside(path)))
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
            and _read_metadata(directory, file).table_uuid != metadata.table_uuid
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
    return path.is_file() and _read_content(path).strip() in names
