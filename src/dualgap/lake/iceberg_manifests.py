"""Lists the live files of an Iceberg snapshot, and assigns each delete file to its data files.

pyiceberg's planner is not used: it reads no referenced_data_file, and returns no sequence numbers.
"""

import contextlib
import io
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from typing import Any, NamedTuple

import pyarrow.parquet as pq
from pyiceberg import manifest
from pyiceberg.avro.file import AvroFile
from pyiceberg.manifest import DataFileContent, FileFormat, ManifestContent, ManifestEntryStatus
from pyiceberg.table.puffin import PuffinFile
from pyiceberg.table.snapshots import Operation

from dualgap.errors import InvalidInputError
from dualgap.files.locations import Location
from dualgap.lake.logs import READ_THREAD_COUNT, create_truncation_error
from dualgap.lake.snapshots import ABSOLUTE_PATH, DeleteFile, TableDirectory, create_feature_error

AVRO_MARKER_BYTE_COUNT = 16
DELETED_PATH_FIELD_ID = 2147483546
# The schema of format version 3 reads all earlier ones. pyiceberg's DataFile has no properties
# for the fields that it added.
ENTRY_SCHEMA = manifest.MANIFEST_ENTRY_SCHEMAS[3]
FILE_FIELD_NAMES = [field.name for field in manifest.DATA_FILE_TYPE[3].fields]
# The keys of a snapshot's summary with the numbers of all, of added and of removed files.
SUMMARY_KEYS = {
    ManifestContent.DATA: ("total-data-files", "added-data-files", "deleted-data-files"),
    ManifestContent.DELETES: ("total-delete-files", "added-delete-files", "removed-delete-files"),
}


class Entry(NamedTuple):
    """A live data or delete file. sequence_number is its data sequence number."""

    file: Any
    specification_id: int
    sequence_number: int
    snapshot_id: int

    def get_field(self, name: str) -> Any:
        return self.file[FILE_FIELD_NAMES.index(name)]

    def get_partition_key(self) -> tuple[int, str]:
        """As text, NaN equals NaN, and 0.0 differs from -0.0, which the specification requires."""
        return self.specification_id, repr(self.file.partition)


Deletes = list[tuple[Entry, DeleteFile]]


class TableFiles:
    """Replaces pyiceberg's FileIO, which would import a class that the table's properties name."""

    def __init__(self, directory: TableDirectory, stated_location: str) -> None:
        self.directory, self._prefix = directory, f"{stated_location.rstrip('/')}/"

    def locate_file(self, path: str) -> Location:
        """The table may be mounted at another path than its writer's, or have been copied."""
        return self.directory.locate_file(path.removeprefix(self._prefix))

    def format_name(self, path: str) -> str:
        return self.directory.format_name(self.locate_file(path))

    def open_avro(self, location: str, byte_count: int | None = None) -> Any:
        """pyiceberg would take the end of a truncated file for its last entry."""
        content = (path := self.locate_file(location)).read_bytes()
        if byte_count is not None and len(content) != byte_count:
            raise create_truncation_error(path.name, f"it has {len(content)} of {byte_count} bytes")
        # One marker ends the header and each block. A manifest list has no stated size.
        if byte_count is None and not (
            content and content.count(content[-AVRO_MARKER_BYTE_COUNT:]) > 1
        ):
            raise create_truncation_error(path.name, "it does not end with a block")
        return SimpleNamespace(location=location, open=lambda **_: io.BytesIO(content))


def list_data_files(files: TableFiles, metadata: Any, snapshot: Any) -> list[tuple[Entry, Deletes]]:
    """Return the data files in the order of their commits, each with the deletes that apply."""
    manifests = _read_manifest_list(files, snapshot)
    with ThreadPoolExecutor(READ_THREAD_COUNT) as pool:
        groups = pool.map(lambda item: _read_entries(files, item), manifests)
        entries = [entry for group in groups for entry in group]
        data_entries = [entry for entry in entries if entry.file.content == DataFileContent.DATA]
        delete_entries = [entry for entry in entries if entry.file.content != DataFileContent.DATA]
        counts = {ManifestContent.DATA: len(data_entries)}
        counts[ManifestContent.DELETES] = len(delete_entries)
        _require_complete_list(files, metadata, snapshot, counts)
        for entry in entries:
            _require_supported_file(entry.file)
        targets = pool.map(lambda entry: _list_targets(files, entry), delete_entries)
        deletes = defaultdict(list)
        for entry, items in zip(delete_entries, targets, strict=True):
            for item in items:
                deletes[_remove_origin(item.data_path)].append((entry, item))
    # A delete of a file that is not live is normal after a compaction.
    return [
        (entry, _select_deletes(entry, deletes.get(_remove_origin(entry.file.file_path), [])))
        for entry in _sort_by_commit(data_entries, metadata, snapshot)
    ]


def _remove_origin(path: str) -> str:
    """Paths that differ only in their scheme or bucket were meant to name one file."""
    return match[2] if (match := ABSOLUTE_PATH.fullmatch(path)) else path


def _read_manifest_list(files: TableFiles, snapshot: Any) -> list[Any]:
    return list(manifest.read_manifest_list(files.open_avro(snapshot.manifest_list)))


def _read_entries(files: TableFiles, item: Any) -> list[Entry]:
    """An entry without a sequence number or a snapshot id inherits that of its manifest."""
    with AvroFile[Any](
        files.open_avro(item.manifest_path, item.manifest_length),
        ENTRY_SCHEMA,
        read_types={-1: manifest.ManifestEntry, 2: manifest.DataFile},
        read_enums={0: ManifestEntryStatus, 101: FileFormat, 134: DataFileContent},
    ) as reader:
        return [
            Entry(
                entry.data_file,
                item.partition_spec_id,
                item.sequence_number if entry.sequence_number is None else entry.sequence_number,
                item.added_snapshot_id if entry.snapshot_id is None else entry.snapshot_id,
            )
            for entry in reader
            if entry.status != ManifestEntryStatus.DELETED
        ]


def _require_complete_list(
    files: TableFiles, metadata: Any, snapshot: Any, counts: dict[ManifestContent, int]
) -> None:
    """A manifest list that ends after any of its blocks is valid Avro, so count its files.

    A writer adds its changes to the totals of the parent, so one wrong total persists in all later
    snapshots. The parent's own list is therefore preferred to them.
    """
    if (summary := snapshot.summary) is None:
        return
    parent_counts = _count_files(files, metadata.snapshot_by_id(snapshot.parent_snapshot_id))
    for content, keys in SUMMARY_KEYS.items():
        total, added, removed = (summary.get(key) for key in keys)
        # A summary may omit its removals. Then only a total that is not reached is evidence.
        is_append = summary.operation == Operation.APPEND
        lacks_total = total is not None and counts[content] < int(total)
        if parent_counts and (is_append or removed or lacks_total):
            expected_count = parent_counts[content] + int(added or 0) - int(removed or 0)
        else:
            expected_count = int(total or added or 0)
        if counts[content] < expected_count:
            raise create_truncation_error(
                snapshot.manifest_list.rpartition("/")[2],
                f"it has {counts[content]} of the {expected_count} "
                f"{keys[0].split('-')[1]} files of snapshot {snapshot.snapshot_id}",
            )


def _count_files(files: TableFiles, snapshot: Any) -> dict[ManifestContent, int] | None:
    """Return None if snapshot has expired, or its list is unreadable or has no counts."""
    manifests = []
    with contextlib.suppress(FileNotFoundError, InvalidInputError):
        manifests = _read_manifest_list(files, snapshot) if snapshot else []
    counts = dict.fromkeys(SUMMARY_KEYS, 0)
    for item in manifests:
        if item.added_files_count is None or item.existing_files_count is None:
            return None
        counts[item.content] += item.added_files_count + item.existing_files_count
    return counts if manifests else None


def _require_supported_file(file: Any) -> None:
    if file.content == DataFileContent.EQUALITY_DELETES:
        raise create_feature_error("equality deletes")
    if file.key_metadata:
        raise create_feature_error("encrypted files")
    is_data = file.content == DataFileContent.DATA
    if file.file_format not in (FileFormat.PARQUET, *[FileFormat.PUFFIN] * (not is_data)):
        kind = "data" if is_data else "delete"
        raise create_feature_error(f"{kind} files of the format {file.file_format.name}")


def _list_targets(files: TableFiles, entry: Entry) -> list[DeleteFile]:
    """Return an item for each data file that a delete file names. Read it if the entry has none."""
    file, path = entry.file, entry.get_field("referenced_data_file")
    name, location = files.format_name(file.file_path), files.locate_file(file.file_path)
    if file.file_format == FileFormat.PUFFIN:
        offsets = [(path, entry.get_field("content_offset"))]
        if None in offsets[0]:
            blobs = PuffinFile(location.read_bytes()).footer.blobs
            offsets = [(blob.properties.get("referenced-data-file"), blob.offset) for blob in blobs]
        return [DeleteFile("vector", name, target, offset) for target, offset in offsets if target]
    lower, upper = (
        (bounds or {}).get(DELETED_PATH_FIELD_ID)
        for bounds in (file.lower_bounds, file.upper_bounds)
    )
    if path or (lower and lower == upper):
        return [DeleteFile("parquet", name, path or bytes(lower or b"").decode())]
    with location.open("rb") as stream:
        table = pq.ParquetFile(stream, read_dictionary=["file_path"]).read(["file_path"])
    return [DeleteFile("parquet", name, path) for path in table["file_path"].unique().to_pylist()]


def _select_deletes(data_entry: Entry, deletes: Deletes) -> Deletes:
    """deletes name this data file. Refuse one that the rules of scan planning would not apply."""
    path, selected = data_entry.file.file_path, []
    for entry, item in deletes:
        if entry.sequence_number < data_entry.sequence_number:
            if item.kind == "parquet":  # It belongs to an earlier, removed file with this path.
                continue
            cause = "has a lower sequence number"
        elif entry.get_partition_key() != data_entry.get_partition_key():
            cause = "is in another partition"
        elif item.data_path != path:
            cause = f"spells its path as {item.data_path}"
        else:
            selected.append((entry, item))
            continue
        raise InvalidInputError(
            f"{entry.file.file_path} deletes rows of {path}, but {cause}, so it would not be "
            "applied; rewrite that data file, or import an earlier --snapshot"
        )
    vectors = [pair for pair in selected if pair[1].kind == "vector"]  # They replace the others.
    return sorted(vectors or selected, key=lambda pair: pair[0].file.file_path)


def _sort_by_commit(entries: list[Entry], metadata: Any, snapshot: Any) -> list[Entry]:
    """The files of one commit keep their order.

    Format version 1 has no sequence numbers, so the snapshot's ancestors decide. The order of
    expired ones is known only from the manifest list, in which its writers put the newest first.
    """
    parent_ids = {item.snapshot_id: item.parent_snapshot_id for item in metadata.snapshots}
    ages: dict[int, int] = {}
    snapshot_id = snapshot.snapshot_id
    while snapshot_id is not None and snapshot_id not in ages:
        ages[snapshot_id] = len(ages)
        snapshot_id = parent_ids.get(snapshot_id)
    for entry in entries:
        ages.setdefault(entry.snapshot_id, len(ages))
    return sorted(entries, key=lambda entry: (entry.sequence_number, -ages[entry.snapshot_id]))
