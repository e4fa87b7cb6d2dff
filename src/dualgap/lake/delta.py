"""Lists a version of a Delta Lake table, as PROTOCOL.md of delta-io/delta defines it."""

import base64
import os
import re
import string
import uuid
from pathlib import Path
from typing import Any
from urllib.parse import parse_qsl, unquote

import pyarrow as pa
import pyroaring  # noqa: F401  # deletes.py needs it, and its absence must show before any read.
from deltalake import DeltaTable
from deltalake.exceptions import DeltaError

from dualgap.errors import InvalidInputError, UnavailableError
from dualgap.files.locations import Location, RemotePath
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
OUTAGE_PATTERN = re.compile(r"error sending request|status code: (429|50[0234])")
Z85_TO_BASE85 = str.maketrans(
    f"{string.digits}{string.ascii_letters}.-:+=^!/*?&<>()[]{{}}@%$#",
    f"{string.digits}{string.ascii_uppercase}{string.ascii_lowercase}!#$%&()*+-;<=>?@^_`{{|}}~",
)
ENCODED_UUID_LENGTH = 20


def list_snapshot(path: Location, version: int | None, root: Location | None) -> TableListing:
    directory = TableDirectory(path, root)
    if root and isinstance(path, Path):  # deltalake follows symbolic links.
        for file in (path / "_delta_log", *(path / "_delta_log").rglob("*")):
            directory.require_inside(file)
    try:
        table = _open_table(path, version)
        features, metadata = set(table.protocol().reader_features or ()), table.metadata()
        if unsupported := sorted(features - READER_FEATURES):
            raise create_feature_error(f"the reader features {', '.join(unsupported)}")
        if re.search(r'"(type|elementType|valueType)":"variant"', table.schema().to_json()):
            raise create_feature_error("a column of the type variant")
        schema, actions = pa.schema(table.schema().to_arrow()), pa.table(table.get_add_actions())
    except (DeltaError, OSError) as error:
        error_type = UnavailableError if OUTAGE_PATTERN.search(str(error)) else InvalidInputError
        raise error_type(f"cannot read the log of the Delta Lake table: {error}") from None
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
        Snapshot("delta", str(path.resolve()), str(metadata.id), table.version()),
        create_schema(schema, table.schema().to_json(), MAPPING_MODES[mode.lower()]),
        tuple(files),
    )


def _open_table(path: Location, version: int | None) -> DeltaTable:
    if version is not None and version < 0:
        raise InvalidInputError(f"--snapshot {version} is no version of a Delta Lake table")
    if isinstance(path, Path):
        return DeltaTable(path.resolve().as_uri(), version)
    return DeltaTable(str(path), version, _convert_options(path))


def _convert_options(path: RemotePath) -> dict[str, str]:
    """deltalake has its own client, which must reach the store from which pyarrow reads rows."""
    options, converted = dict(parse_qsl(path.query.removeprefix("?"))), {}
    if path.origin.startswith("s3://"):
        options.pop("region", None)
        converted["aws_region"], scheme = path.get_region(), options.pop("scheme", "https")
        variables = map(os.environ.get, ("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"))
        if endpoint := options.pop("endpoint_override", None) or next(filter(None, variables), ""):
            endpoint = endpoint if "://" in endpoint else f"{scheme}://{endpoint}"
            converted["aws_endpoint_url"] = endpoint
            converted["allow_http"] = str(endpoint.startswith("http:")).lower()
    if options:
        raise InvalidInputError(
            f"the URI options {', '.join(options)} do not apply to a Delta Lake table; set the "
            "environment variables of deltalake instead"
        )
    return converted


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
