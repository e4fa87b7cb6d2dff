"""Which files of a Delta Lake log are read, and which logs are refused."""

import json
import uuid

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake

from dualgap.errors import InvalidInputError
from dualgap.lake.tables import list_table
from tests.known_issues import KnownIssueError, mark_known_issue
from tests.lake.support import (
    add_deletion_vector,
    commit_actions,
    create_iceberg_table,
    create_rows,
    list_actions,
    require_rows,
)


@pytest.fixture
def path(tmp_path):
    return tmp_path / "logs/clicks"


def get_log_path(path, version, suffix="json"):
    return path / f"_delta_log/{version:020}.{suffix}"


def append_rows(path, start, **options):
    write_deltalake(path, create_rows(start, 8), mode="append", partition_by="market", **options)


def merge_rows(path):
    merger = DeltaTable(path).merge(create_rows(4, 8), "s.id = t.id", "s", "t")
    merger.when_matched_update_all().when_not_matched_insert_all().execute()


def repair_table(path):
    for file in sorted(path.glob("market=*/*.parquet"))[:2]:
        file.unlink()
    DeltaTable(path).repair()


OPERATIONS = {
    "append": lambda path: append_rows(path, 200),
    "overwrite": lambda path: write_deltalake(path, create_rows(200, 8), mode="overwrite"),
    "replace": lambda path: write_deltalake(
        path, create_rows(0, 2), mode="overwrite", predicate="id < 3"
    ),
    "delete": lambda path: DeltaTable(path).delete("id < 3"),
    "update": lambda path: DeltaTable(path).update({"label": "1"}, predicate="id < 3"),
    "merge": merge_rows,
    "compact": lambda path: DeltaTable(path).optimize.compact(),
    "restore": lambda path: DeltaTable(path).restore(0),
    "repair": repair_table,
}


@pytest.mark.parametrize("operation", OPERATIONS)
def test_commit_that_ends_after_a_line_is_refused(path, operation):
    append_rows(path, 0)
    append_rows(path, 100)
    OPERATIONS[operation](path)
    append_rows(path, 300)
    expected_files = list_table(path, None).files
    lines = get_log_path(path, 2).read_text().splitlines(keepends=True)
    for line_count in range(len(lines)):
        get_log_path(path, 2).write_text("".join(lines[:line_count]))
        if any(json.loads(line).keys() & {"add", "remove"} for line in lines[line_count:]):
            with pytest.raises(InvalidInputError, match=r"02\.json is truncated"):
                list_table(path, None)
        else:
            assert list_table(path, None).files == expected_files
    assert len(list_table(path, 1).files) == 8


@pytest.mark.parametrize("operation", OPERATIONS)
def test_complete_commit_with_change_data_is_accepted(path, operation):
    append_rows(path, 0, configuration={"delta.enableChangeDataFeed": "true"})
    append_rows(path, 100)
    OPERATIONS[operation](path)
    assert len(list_table(path, None).files) == len(DeltaTable(path).file_uris())


def commit_two_vectors(path):
    """Write version 2 without metrics, and return its lines."""
    configuration = {"delta.enableDeletionVectors": "true"}
    lines = []
    for start in (0, 100):
        write_deltalake(path, create_rows(start), mode="append", configuration=configuration)
    for index in (0, 1):
        add_deletion_vector(path, [1, 2], index=index)
        lines += get_log_path(path, 2).read_text().splitlines(keepends=True)
        get_log_path(path, 2).unlink()
    get_log_path(path, 2).write_text("".join(lines))
    return lines


def test_version_checksum_reveals_a_truncated_commit(path):
    lines = commit_two_vectors(path)
    byte_count = sum(file.byte_count for file in list_table(path, None).files)
    checksum = {"numFiles": 2, "tableSizeBytes": byte_count, "numDeletedRecordsOpt": 4}
    for text in ("", json.dumps(checksum)):
        get_log_path(path, 2, "crc").write_text(text)
        assert len(list_table(path, None).files) == 2
    for line_count in range(1, len(lines)):
        get_log_path(path, 2).write_text("".join(lines[:line_count]))
        with pytest.raises(InvalidInputError, match=r"is truncated.*02\.crc states"):
            list_table(path, None)


@mark_known_issue("truncated-table-log")
def test_truncated_commit_without_metrics_or_a_checksum_is_refused(path):
    lines = commit_two_vectors(path)
    get_log_path(path, 2).write_text("".join(lines[:2]))
    try:
        list_table(path, None)
    except InvalidInputError:
        return
    raise KnownIssueError("the deletion vector of the second file was omitted")


@pytest.mark.parametrize("layout", ["single", "parts", "sidecar"])
def test_checkpoint_replaces_the_earlier_commits(path, layout):
    append_rows(path, 0)
    append_rows(path, 100)
    DeltaTable(path).create_checkpoint()
    append_rows(path, 200)
    expected_files = list_table(path, None).files
    actions = pq.read_table(checkpoint := get_log_path(path, 1, "checkpoint.parquet"))
    if layout == "parts":
        for index, part in enumerate((actions[:5], actions[5:]), 1):
            pq.write_table(part, get_log_path(path, 1, f"checkpoint.{index:010}.{2:010}.parquet"))
    elif layout == "sidecar":
        protocol = {"minReaderVersion": 3, "minWriterVersion": 7}
        protocol |= {"readerFeatures": ["v2Checkpoint"], "writerFeatures": ["v2Checkpoint"]}
        (sidecar := path / "_delta_log/_sidecars/files.parquet").parent.mkdir()
        pq.write_table(actions.filter(pc.is_valid(actions["add"])).select(["add"]), sidecar)
        entry = {"path": sidecar.name, "sizeInBytes": sidecar.stat().st_size, "modificationTime": 0}
        lines = [{"checkpointMetadata": {"version": 1}}, {"protocol": protocol}, {"sidecar": entry}]
        lines.append({"metaData": list_actions(path, "metaData")[0]})
        text = "\n".join(map(json.dumps, lines))
        get_log_path(path, 1, f"checkpoint.{uuid.uuid4()}.json").write_text(text)
    if layout != "single":
        checkpoint.unlink()
    get_log_path(path, 0).unlink()
    # A writer has stored only the first part of the next checkpoint.
    pq.write_table(actions[:1], get_log_path(path, 2, f"checkpoint.{1:010}.{2:010}.parquet"))
    assert list_table(path, None).files == expected_files
    assert list_table(path, 1).files == expected_files[:8]
    with pytest.raises(InvalidInputError, match=r"version 0 needs the commit 0+\.json"):
        list_table(path, 0)


@pytest.mark.parametrize("has_earlier_checkpoint", [False, True])
def test_empty_checkpoint_is_ignored(path, has_earlier_checkpoint):
    append_rows(path, 0)
    if has_earlier_checkpoint:
        DeltaTable(path).create_checkpoint()
    append_rows(path, 100)
    expected_files = list_table(path, None).files
    if has_earlier_checkpoint:
        get_log_path(path, 0).unlink()
    get_log_path(path, 1, "checkpoint.parquet").touch()
    assert list_table(path, None).files == expected_files


@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_spark_vector_is_read_as_its_sql_type(shared_client, unique_name, path, has_checkpoint):
    fields = {"type": pa.int8(), "size": pa.int32()}
    fields |= {"indices": pa.list_(pa.int32()), "values": pa.list_(pa.float64())}
    vectors = [
        {"type": 0, "size": 3, "indices": [2], "values": [0.5]},
        {"type": 1, "values": [1.5, 2.5, 3.5]},
    ]
    rows = pa.table({"label": [0, 1], "features": pa.array(vectors, pa.struct(fields))})
    write_deltalake(path, rows)
    if has_checkpoint:
        DeltaTable(path).create_checkpoint()
    metadata = list_actions(path, "metaData")[0]
    schema = json.loads(metadata["schemaString"])
    vector_type = {"type": "udt", "class": "org.apache.spark.ml.linalg.VectorUDT"}
    schema["fields"][1]["type"] = vector_type | {"sqlType": schema["fields"][1]["type"]}
    if has_checkpoint:
        actions = pq.read_table(checkpoint := get_log_path(path, 0, "checkpoint.parquet"))
        items = actions.to_pylist()
        for item in filter(None, (item["metaData"] for item in items)):
            item["schemaString"] = json.dumps(schema)
        pq.write_table(pa.Table.from_pylist(items, actions.schema), checkpoint)
    else:
        commit_actions(path, {"metaData": metadata | {"schemaString": json.dumps(schema)}})
    result = shared_client.import_files(unique_name, path)
    assert result.snapshot.snapshot_id == (0 if has_checkpoint else 1)
    require_rows(shared_client, unique_name, rows)


def test_directory_with_two_logs_needs_the_current_one(shared_client, unique_name, path, tmp_path):
    write_deltalake(path, create_rows(0))
    table = create_iceberg_table(tmp_path, create_rows(0).schema)
    table.append(create_rows(100))
    with pytest.raises(InvalidInputError, match="logs of Delta Lake and of Apache Iceberg"):
        shared_client.import_files(unique_name, path)
    for source, start in (path / "_delta_log", 0), (table, 100), (DeltaTable(path), 0):
        result = shared_client.import_table(unique_name, source, replace=True)
        assert result.snapshot.location == str(path)
        require_rows(shared_client, unique_name, create_rows(start))


@pytest.mark.parametrize(
    ("name", "table_format"), [("metadata/v1.metadata.json", "iceberg"), (".hoodie/a", "hudi")]
)
def test_log_that_uniform_derives_is_ignored(path, name, table_format):
    write_deltalake(path, create_rows(0))
    (path / name).parent.mkdir()
    (path / name).touch()
    with pytest.raises(InvalidInputError, match=f"(?i)Delta Lake and of Apache {table_format}"):
        list_table(path, None)
    configuration = {"delta.universalFormat.enabledFormats": f"other, {table_format}"}
    metadata = list_actions(path, "metaData")[0] | {"configuration": configuration}
    commit_actions(path, {"metaData": metadata})
    assert list_table(path, None).snapshot.table_format == "delta"


def test_file_that_is_live_with_two_vectors_is_refused(path):
    """Its commit has lost the remove action, so each row would count twice."""
    lines = commit_two_vectors(path)
    get_log_path(path, 2).write_text(lines[1])
    with pytest.raises(InvalidInputError, match=r"is truncated.*\.parquet is added twice"):
        list_table(path, None)
