"""A dataset has exactly the rows that deltalake's own reader returns."""

import json
import shutil
from datetime import date, datetime
from decimal import Decimal

import pyarrow as pa
import pyarrow.compute as pc
import pytest
from deltalake import DeltaTable, WriterProperties, write_deltalake

from dualgap import ReadOptions
from dualgap.errors import InvalidInputError
from tests.lake.support import (
    START_TIME,
    add_deletion_vector,
    commit_actions,
    create_rows,
    list_actions,
    require_rows,
)

HAS_VECTORS = {"delta.enableDeletionVectors": "true"}


@pytest.fixture
def path(tmp_path):
    return tmp_path / "key=value" / "a b%20"


@pytest.fixture
def mirror_table(shared_client, unique_name, path):
    def mirror_table(*options, snapshot=None):
        result = shared_client.import_files(
            unique_name, path, *options, replace=True, snapshot=snapshot
        )
        expected = pa.table(DeltaTable(path.as_uri(), snapshot).scan())
        require_rows(shared_client, unique_name, expected, *options)
        return len(result.added), len(result.skipped), len(result.deleted)

    return mirror_table


def append_rows(path, rows, **options):
    write_deltalake(path.as_uri(), rows, mode="append", **options)


@pytest.mark.parametrize("mode", ["none", "name", "id"])
def test_appends_updates_deletes_and_compaction_are_mirrored(mirror_table, path, mode):
    options = {"partition_by": "market", "configuration": {"delta.columnMapping.mode": mode}}
    append_rows(path, create_rows(0), **options)
    assert mirror_table() == (4, 0, 0)
    assert mirror_table() == (0, 4, 0)
    append_rows(path, create_rows(100))
    assert mirror_table() == (4, 4, 0)
    DeltaTable(path.as_uri()).delete("id = 4")
    assert mirror_table() == (1, 7, 1)
    DeltaTable(path.as_uri()).update({"label": "1 - label"}, predicate="id = 101")
    assert mirror_table() == (1, 7, 1)
    DeltaTable(path.as_uri()).optimize.compact()
    DeltaTable(path.as_uri()).create_checkpoint()
    assert mirror_table() == (4, 0, 8)
    assert mirror_table(snapshot=0) == (4, 0, 4)


@pytest.mark.parametrize(
    "value",
    [
        *(7, -0.5, True, "007", "", date(2026, 1, 2), START_TIME, datetime(2026, 1, 2, 3, 4, 5, 6)),
        *(Decimal("1.50"), Decimal(12)),
    ],
    ids=repr,
)
def test_partition_value_has_its_columns_type(mirror_table, path, value):
    rows = create_rows(0, 4).append_column("part", pa.array([value, value, None, value]))
    append_rows(path, rows, partition_by="part")
    mirror_table()


@pytest.mark.parametrize("storage_type", "uip")
def test_deletion_vectors_apply_to_each_row_group(mirror_table, tmp_path, path, storage_type):
    properties = WriterProperties(max_row_group_size=16)
    append_rows(path, create_rows(100), configuration=HAS_VECTORS)
    append_rows(path, create_rows(0), writer_properties=properties)
    assert mirror_table() == (2, 0, 0)
    for positions in ([0, 15, 16, 59], [*range(33), 59]):
        add_deletion_vector(path, positions, storage_type)
        assert mirror_table() == (1, 1, 1)
    DeltaTable(path.as_uri()).create_checkpoint()
    assert mirror_table() == (0, 2, 0)
    add_deletion_vector(path, range(60), storage_type)
    assert mirror_table() == (0, 1, 1)


def test_deletion_vectors_remain_after_their_property_is_disabled(mirror_table, path):
    append_rows(path, create_rows(0), configuration=HAS_VECTORS)
    add_deletion_vector(path, [3])
    metadata = list_actions(path, "metaData")[-1]
    commit_actions(path, {"metaData": metadata | {"configuration": {}}})
    mirror_table()


@pytest.mark.parametrize("row_group_size", [2**18, 2**21])
def test_deletion_vector_applies_to_parts_and_to_batches(
    shared_client, unique_name, path, row_group_size
):
    ids = pa.array(range(1_500_000))
    labels = pc.bit_wise_and(ids, 1)
    rows = pa.table({"label": labels, "a": pc.divide(ids, 1000), "b": labels, "weight": ids})
    properties = WriterProperties(max_row_group_size=row_group_size)
    append_rows(path, rows, configuration=HAS_VECTORS, writer_properties=properties)
    deleted = [0, *range(2**18 - 5, 2**19 + 5), *range(600_001, 1_500_000, 7)]
    add_deletion_vector(path, deleted)
    options = ReadOptions(weight_column="weight")
    (partition,) = shared_client.import_files(unique_name, path, options).partitions
    assert partition.summary.row_count == len(ids) - len(deleted)
    assert partition.summary.weight_sum == pc.sum(ids).as_py() - sum(deleted)


def test_corrupt_deletion_vector_is_refused(shared_client, unique_name, path):
    append_rows(path, create_rows(0), configuration=HAS_VECTORS)
    add_deletion_vector(path, [3])
    (file,) = path.glob("ab/*.bin")
    file.write_bytes(file.read_bytes()[:-6] + b"\4" + file.read_bytes()[-5:])
    with pytest.raises(InvalidInputError, match="wrong checksum"):
        shared_client.import_files(unique_name, path)


def test_added_columns_are_missing_in_earlier_files(shared_client, unique_name, mirror_table, path):
    append_rows(path, create_rows(0))
    mirror_table(ReadOptions(feature_columns=("id", "user")))
    rows = create_rows(100, 2).append_column("device", pa.array(["a", "b"]))
    users = pa.array([{"age": 1, "tags": ["a"], "city": "b"}] * 2)
    append_rows(path, rows.set_column(5, "user", users), schema_mode="merge")
    options = ReadOptions(feature_columns=("id", "user", "device"))
    assert mirror_table(options) == (1, 1, 0)
    shared_client.delete_dataset(unique_name)
    assert mirror_table() == (2, 0, 0)


@pytest.mark.parametrize("mode", ["name", "id"])
def test_columns_that_swap_their_names_are_read_again(mirror_table, path, mode):
    rows = create_rows(0).append_column("other", pa.array(range(500, 560)))
    append_rows(path, rows, configuration={"delta.columnMapping.mode": mode})
    mirror_table()
    metadata = list_actions(path, "metaData")[-1]
    schema = json.loads(metadata["schemaString"])
    schema["fields"][1]["name"], schema["fields"][-1]["name"] = "other", "id"
    commit_actions(path, {"metaData": metadata | {"schemaString": json.dumps(schema)}})
    assert mirror_table() == (1, 0, 1)


def test_equal_data_files_both_count(shared_client, unique_name, mirror_table, path):
    for row_count in (60, 60, 40):
        append_rows(path, create_rows(0, row_count))
    assert mirror_table() == (3, 0, 0)
    version = shared_client.train_model(unique_name, unique_name)
    partitions = shared_client.read_trained_partitions(version)
    assert [part.summary.row_count for part in partitions] == [60, 60, 40]


def test_sparse_rows_are_read(mirror_table, path):
    rows = {"label": [0, 1, 1], "indices": [[1], [], [2, 5]], "values": [[0.5], [], [1.0, 3.0]]}
    append_rows(path, pa.table(rows), configuration=HAS_VECTORS)
    add_deletion_vector(path, [0])
    mirror_table()


@pytest.mark.parametrize("feature", ["typeWidening", "catalogManaged", "futureFeature"])
def test_unsupported_reader_feature_is_refused_by_name(shared_client, unique_name, path, feature):
    append_rows(path, create_rows(0))
    protocol = {"minReaderVersion": 3, "minWriterVersion": 7}
    protocol |= {"readerFeatures": [feature], "writerFeatures": [feature]}
    commit_actions(path, {"protocol": protocol})
    with pytest.raises(InvalidInputError, match=f"(?i){feature}|catalog-managed"):
        shared_client.import_files(unique_name, path)


def test_damaged_table_is_refused(shared_client, unique_name, path):
    def require_refusal(message, **options):
        with pytest.raises(InvalidInputError, match=message):
            shared_client.import_files(unique_name, path, **options)

    append_rows(path, create_rows(0, 9))
    (first,) = path.glob("*.parquet")
    append_rows(path, create_rows(10))
    (second,) = {*path.glob("*.parquet")} - {first}
    require_refusal("cannot read the log", snapshot=2)
    require_refusal("is no version", snapshot=-1)
    shutil.copy(second, first)
    require_refusal("but the table's log states")
    first.unlink()
    require_refusal(f"{first.name}.*No such file")
    DeltaTable(path.as_uri()).delete()
    require_refusal("snapshot 2 of .* has no rows")
    (path / f"_delta_log/{3:020}.json").write_text("{")
    require_refusal("cannot read the log")
