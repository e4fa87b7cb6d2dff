"""Tables with the features that their Python libraries read but cannot write."""

import base64
import json
import time
import uuid
import zlib
from collections import Counter
from datetime import UTC, datetime, timedelta
from pathlib import Path
from unittest import mock

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from deltalake import DeltaTable
from pyiceberg import manifest
from pyiceberg.catalog.sql import SqlCatalog
from pyroaring import BitMap64

from tests.ingest.support import download_rows

START_TIME = datetime(2026, 1, 1, tzinfo=UTC)
BASE85 = b"0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz!#$%&()*+-;<=>?@^_`{|}~"
Z85 = b"0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ.-:+=^!/*?&<>()[]{}@%$#"


def create_rows(start, row_count=60, hour=0):
    """Each row has its own id, so that any wrong row changes the stored features."""
    ids = np.arange(start, start + row_count)
    return pa.table(
        {
            "label": ids % 3 // 2,
            "id": ids,
            "price": ids / 7 + 0.01,
            "market": [["de", "a/b %20=", "03", None][index % 4] for index in ids],
            "time": pa.array([START_TIME + timedelta(hours=hour)] * row_count),
            "user": [{"age": int(index % 5), "tags": [f"t{index % 3}"]} for index in ids],
        }
    )


def count_stored_rows(client, dataset):
    counts = Counter()
    for partition in client.get_dataset(dataset).partitions:
        rows = download_rows(client, partition)
        for index in range(rows.row_count):
            binary = slice(*rows.binary_offsets[index : index + 2])
            valued = slice(*rows.valued_offsets[index : index + 2])
            key = (
                (rows.labels[index], rows.weights[index]),
                frozenset(rows.binary_indices[binary]),
                frozenset(zip(rows.valued_indices[valued], rows.values[valued], strict=True)),
                None if rows.times is None else rows.times[index],
                tuple(item.values[item.indices[index]] for item in rows.attributes),
                tuple(repr(labels[index]) for labels in rows.extra_labels),
            )
            counts[key] += 1
    return counts


def require_rows(client, dataset, expected, *options):
    """Compare with the import of the Arrow table expected, in any order."""
    reference = f"{dataset}-{uuid.uuid4().hex[:8]}"
    client.import_table(reference, expected, *options)
    counts = count_stored_rows(client, dataset)
    assert counts.total() == len(expected)
    assert counts == count_stored_rows(client, reference)


def encode_vector(positions):
    return (1681511377).to_bytes(4, "little") + BitMap64(positions).serialize()


def frame_vector(positions):
    content = encode_vector(positions)
    return len(content).to_bytes(4, "big") + content + zlib.crc32(content).to_bytes(4, "big")


def encode_z85(content):
    padded = content + bytes(-len(content) % 4)
    return base64.b85encode(padded).translate(bytes.maketrans(BASE85, Z85)).decode()


def list_actions(path, kind):
    lines = (
        line
        for file in sorted((path / "_delta_log").glob("*.json"))
        for line in file.read_text().splitlines()
    )
    return [action[kind] for action in map(json.loads, lines) if kind in action]


def commit_actions(path, *actions):
    file = path / f"_delta_log/{DeltaTable(path).version() + 1:020}.json"
    file.write_text("".join(f"{json.dumps(action)}\n" for action in actions))


def add_deletion_vector(path, positions, storage_type="u", index=-1):
    """Set the deleted positions of the data file of the add action at index."""
    add, file_id = list_actions(path, "add")[index], uuid.uuid4()
    vector = {
        "storageType": storage_type,
        "pathOrInlineDv": encode_z85(encode_vector(positions)),
        "sizeInBytes": len(encode_vector(positions)),
        "cardinality": len(positions),
    }
    if storage_type != "i":
        file, other = path / f"ab/deletion_vector_{file_id}.bin", frame_vector([0])
        file.parent.mkdir(exist_ok=True)
        file.write_bytes(b"\1" + other + frame_vector(positions))
        name = file.as_uri() if storage_type == "p" else f"ab{encode_z85(file_id.bytes)}"
        vector |= {"pathOrInlineDv": name, "offset": 1 + len(other)}
    remove = {key: add[key] for key in ("path", "deletionVector") if add.get(key)}
    remove |= {"dataChange": True, "deletionTimestamp": int(1000 * time.time())}
    commit_actions(path, {"remove": remove}, {"add": add | {"deletionVector": vector}})


def create_iceberg_table(directory, schema, **properties):
    """The table is at directory/logs/clicks."""
    directory.mkdir(exist_ok=True)
    catalog = SqlCatalog("test", uri=f"sqlite:///{directory}/catalog", warehouse=directory.as_uri())
    catalog.create_namespace_if_not_exists("logs")
    return catalog.create_table("logs.clicks", schema, properties=properties)


def list_data_paths(table):
    return [task.file.file_path for task in table.scan().plan_files()]


def get_metadata_path(table):
    return Path(table.metadata_location.removeprefix("file://"))


def edit_metadata(table, edit):
    """Call edit with the content of the current metadata file, and store the result."""
    metadata = json.loads(get_metadata_path(table).read_text())
    edit(metadata)
    get_metadata_path(table).write_text(json.dumps(metadata))


def add_delete_file(
    table,
    positions,
    file_format="PARQUET",
    content="POSITION_DELETES",
    partition=(),
    states_reference=False,
):
    """positions has those of some data files, by path, or with states_reference of one."""
    path = f"{table.location()}/data/deletes-{uuid.uuid4()}"
    with table.io.new_output(path).create() as stream:
        if file_format == "PUFFIN":
            stream.write(_create_puffin_file(positions))
        else:
            pairs = [{"file_path": key, "pos": pos} for key in positions for pos in positions[key]]
            pq.write_table(pa.Table.from_pylist(pairs), stream)
    fields = {"record_count": sum(map(len, positions.values()))}
    if states_reference:
        (fields["referenced_data_file"],) = positions
        fields["content_offset"] = 4 if file_format == "PUFFIN" else None
    with mock.patch.object(
        manifest.ManifestWriterV2, "content", lambda _: manifest.ManifestContent.DELETES
    ):
        add_file_entry(table, path, partition, file_format, content, **fields)


def add_file_entry(table, path, partition=(), file_format="PARQUET", content="DATA", **fields):
    """Commit an existing file, in a manifest that has the fields of format version 3."""
    file = manifest.DataFile.from_args(
        3,
        content=manifest.DataFileContent[content],
        file_path=path,
        file_format=manifest.FileFormat[file_format],
        partition=manifest.Record(*partition),
        file_size_in_bytes=len(table.io.new_input(path)),
        **{"record_count": 1} | fields,
    )
    file.spec_id = table.spec().spec_id
    with (
        mock.patch.dict(manifest.DATA_FILE_TYPE, {2: manifest.DATA_FILE_TYPE[3]}),
        table.transaction() as transaction,
        transaction.update_snapshot().fast_append() as append,
    ):
        append.append_data_file(file)


def _create_puffin_file(positions):
    content, blobs = b"PFA1", []
    for path, deleted in positions.items():
        blob = frame_vector(deleted)
        blobs.append(
            {"type": "deletion-vector-v1", "fields": [], "snapshot-id": -1, "sequence-number": -1}
            | {"offset": len(content), "length": len(blob)}
            | {"properties": {"referenced-data-file": path}}
        )
        content += blob
    footer = json.dumps({"blobs": blobs}).encode()
    return content + b"PFA1" + footer + len(footer).to_bytes(4, "little") + bytes(4) + b"PFA1"
