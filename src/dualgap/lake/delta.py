"""Lists a version of a Delta Lake table, as PROTOCOL.md of delta-io/delta defines it."""

import base64
import re
import string
import tempfile
import uuid
from collections import Counter
from pathlib import Path
from typing import Any
from urllib.parse import unquote

import pyarrow as pa
import pyroaring  # noqa: F401  # deletes.py needs it, and its absence must show before any read.
from deltalake import DeltaTable
from deltalake.exceptions import DeltaError

from dualgap.errors import InvalidInputError
from dualgap.files.locations import Location
from dualgap.lake.delta_log import LogCopy, copy_log
from dualgap.lake.logs import create_truncation_error, require_single_log
from dualgap.lake.snapshots import (
    DeleteFile,
    Snapshot,
    TableDirectory,
    TableListing,
    create_data_file,
    create_feature_error,
    create_schema,
)

# Some writers state variantType for a table without such a column.
READER_FEATURES = {
    *("columnMapping", "deletionVectors", "timestampNtz", "v2Checkpoint", "vacuumProtocolCheck"),
    *("variantType", "variantType-preview"),
}
MAPPING_MODES: dict[str, Any] = {"none": "name", "name": "physical_name", "id": "id"}
# deltalake breaks its messages at each colon, with a coloured arrow.
MESSAGE_BREAK = re.compile(r"\s*\x1b\[31m↳\x1b\[0m")
Z85_TO_BASE85 = str.maketrans(
    f"{string.digits}{string.ascii_letters}.-:+=^!/*?&<>()[]{{}}@%$#",
    f"{string.digits}{string.ascii_uppercase}{string.ascii_lowercase}!#$%&()*+-;<=>?@^_`{{|}}~",
)
ENCODED_UUID_LENGTH = 20
DERIVED_FORMATS_PROPERTY = "delta.universalFormat.enabledFormats"


def list_snapshot(path: Location, version: int | None, root: Location | None) -> TableListing:
    """path is the table's directory or its log."""
    names_log = path.name == "_delta_log"
    directory = TableDirectory(path.resolve().parents[0] if names_log else path, root)
    with tempfile.TemporaryDirectory(prefix="dualgap-") as name:
        log = copy_log(directory, version, Path(name))
        try:
            table = DeltaTable(Path(name).as_uri())
            if not names_log:
                formats = table.metadata().configuration.get(DERIVED_FORMATS_PROPERTY, "")
                require_single_log(path, "_delta_log", re.findall(r"\w+", formats.lower()))
            return _list_files(directory, table, log)
        except DeltaError as error:
            message = MESSAGE_BREAK.sub(":", str(error)).replace(name, "").strip()
            raise InvalidInputError(
                f"cannot read the log of the Delta Lake table: {message}"
            ) from None


def _list_files(directory: TableDirectory, table: DeltaTable, log: LogCopy) -> TableListing:
    features, metadata = set(table.protocol().reader_features or ()), table.metadata()
    if unsupported := sorted(features - READER_FEATURES):
        raise create_feature_error(f"the reader features {', '.join(unsupported)}")
    if re.search(r'"(type|elementType|valueType)":"variant"', table.schema().to_json()):
        raise create_feature_error("a column of the type variant")
    schema, actions = pa.schema(table.schema().to_arrow()), pa.table(table.get_add_actions())
    # The protocol ignores the mode of a table that does not state the feature.
    has_mapping = "columnMapping" in features or table.protocol().min_reader_version == 2
    mode = metadata.configuration.get("delta.columnMapping.mode", "none") if has_mapping else "none"
    if mode.lower() not in MAPPING_MODES:
        raise create_feature_error(f"the column mapping mode {mode!r}")
    names = ["path", "size_bytes", "modification_time"]
    names += ["partition"] * bool(metadata.partition_columns)
    names += ["deletion_vector"] * ("deletionVectors" in features)
    if len(actions) and (absent := set(names).difference(actions.column_names)):
        raise InvalidInputError(f"deltalake does not report the files' {absent}; upgrade it")
    entries = actions.select(names).to_pylist() if len(actions) else []
    _require_complete_state(log, entries)
    files = []
    for entry in sorted(entries, key=lambda entry: (entry["modification_time"], entry["path"])):
        vector = entry.get("deletion_vector")
        deletes = (_locate_vector(directory, vector),) if vector else ()
        vector_id = vector and (vector["pathOrInlineDv"], vector["offset"])
        files.append(
            create_data_file(
                directory.format_name(directory.locate_file(unquote(entry["path"]))),
                entry["size_bytes"],
                (metadata.id, entry["path"], entry["modification_time"], vector_id),
                {name: entry["partition"][name] for name in metadata.partition_columns},
                deletes,
            )
        )
    return TableListing(
        Snapshot("delta", str(directory.path.resolve()), str(metadata.id), log.version),
        create_schema(schema, table.schema().to_json(), MAPPING_MODES[mode.lower()]),
        tuple(files),
    )


def _require_complete_state(log: LogCopy, entries: list[dict[str, Any]]) -> None:
    """Detect a truncated commit by a lost removal, or by a version checksum such as Spark's."""
    name = f"a commit up to {log.version:020}.json"
    for path, count in Counter(entry["path"] for entry in entries).most_common(1):
        if count > 1:
            raise create_truncation_error(name, f"{path} is added twice")
    vectors = filter(None, (entry.get("deletion_vector") for entry in entries))
    totals = {
        "numFiles": len(entries),
        "tableSizeBytes": sum(entry["size_bytes"] for entry in entries),
        "numDeletedRecordsOpt": sum(vector["cardinality"] for vector in vectors),
    }
    for key, total in totals.items():
        if log.checksum.get(key) not in (None, total):
            raise create_truncation_error(
                name,
                f"{key} is {total}, but {log.version:020}.crc states {log.checksum[key]}",
            )


def _locate_vector(directory: TableDirectory, vector: dict[str, Any]) -> DeleteFile:
    text = vector["pathOrInlineDv"]
    match vector["storageType"]:
        case "i":
            return DeleteFile(
                "vector", "", inline_vector=_decode_z85(text)[: vector["sizeInBytes"]]
            )
        case "u":
            file_id = uuid.UUID(bytes=_decode_z85(text[-ENCODED_UUID_LENGTH:]))
            path = f"{text[:-ENCODED_UUID_LENGTH] or '.'}/deletion_vector_{file_id}.bin"
        case "p":
            path = unquote(text)
        case other:
            raise create_feature_error(f"a deletion vector of the storage type {other!r}")
    name = directory.format_name(directory.locate_file(path))
    return DeleteFile("vector", name, offset=vector["offset"] or 1)  # Byte 0 has the version.


def _decode_z85(text: str) -> bytes:
    return base64.b85decode(text.translate(Z85_TO_BASE85))
