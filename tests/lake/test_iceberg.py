"""A dataset has exactly the rows that pyiceberg's own reader returns."""

import json
import re
import shutil
import uuid
from datetime import date, datetime
from decimal import Decimal
from pathlib import Path
from unittest import mock

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg.types import DoubleType, LongType, StringType

from dualgap import ReadOptions
from dualgap.errors import InvalidInputError
from tests.lake.support import (
    START_TIME,
    add_delete_file,
    add_file_entry,
    create_iceberg_table,
    create_rows,
    get_metadata_path,
    list_data_paths,
    require_rows,
)


@pytest.fixture
def table(tmp_path):
    return create_iceberg_table(tmp_path, create_rows(0).schema)


@pytest.fixture
def mirror_table(shared_client, unique_name):
    def mirror_table(table, *options, snapshot=None):
        result = shared_client.import_table(
            unique_name, table, *options, replace=True, snapshot=snapshot
        )
        expected = table.scan(snapshot_id=snapshot).to_arrow()
        require_rows(shared_client, unique_name, expected, *options)
        assert result.snapshot.snapshot_id == (snapshot or table.current_snapshot().snapshot_id)
        return len(result.added), len(result.skipped), len(result.deleted)

    return mirror_table


@pytest.fixture
def require_refusal(shared_client, unique_name, table, tmp_path):
    def require_refusal(message, is_directory=False, **options):
        source = tmp_path / "logs/clicks" if is_directory else table
        with pytest.raises(InvalidInputError, match=message):
            shared_client.import_table(unique_name, source, **options)

    return require_refusal


def test_appends_deletes_and_rewrites_are_mirrored(mirror_table, table):
    table.append(create_rows(0))
    first_id = table.current_snapshot().snapshot_id
    assert mirror_table(table) == (1, 0, 0)
    assert mirror_table(table) == (0, 1, 0)
    with table.update_spec() as update:
        update.add_identity("market")
    table.append(create_rows(100))
    assert mirror_table(table) == (4, 1, 0)
    table.delete("id = 104")
    assert mirror_table(table) == (1, 4, 1)
    table.overwrite(table.scan().to_arrow())
    assert mirror_table(table) == (4, 0, 5)
    assert mirror_table(table, snapshot=first_id) == (1, 0, 4)
    table.manage_snapshots().rollback_to_snapshot(first_id).commit()
    assert mirror_table(table) == (0, 1, 0)


@pytest.mark.parametrize("file_format", ["PARQUET", "PUFFIN"])
def test_position_deletes_apply_to_their_files(
    shared_client, unique_name, mirror_table, table, file_format
):
    table.transaction().set_properties({"write.parquet.row-group-limit": "16"}).commit_transaction()
    table.append(create_rows(0))
    table.append(create_rows(100))
    second, first = list_data_paths(table)
    add_delete_file(table, {first: [0, 16, 59], second: [1]}, file_format)
    assert mirror_table(table) == (2, 0, 0)
    add_delete_file(table, {first: [0, 16, 17, 59]}, file_format)
    mirror_table(table)
    table.append(create_rows(200))
    assert mirror_table(table) == (1, 2, 0)
    partitions = shared_client.get_dataset(unique_name).partitions
    assert [part.summary.row_count for part in partitions] == [56, 59, 60]


def test_columns_are_found_by_field_id(shared_client, unique_name, mirror_table, table):
    options = ReadOptions(feature_columns=("id", "market", "user", "price"))
    table.append(create_rows(0))
    mirror_table(table, options)
    with table.update_schema() as update:
        update.add_column("device", StringType())
    assert mirror_table(table, options) == (0, 1, 0)
    with table.update_schema() as update:
        update.delete_column("market")
        update.delete_column("user.age")
    with table.update_schema() as update:  # Neither has the values of its predecessor.
        update.add_column("market", StringType())
        update.add_column(("user", "age"), LongType())
    assert mirror_table(table, options) == (1, 0, 1)
    with table.update_schema() as update:
        update.rename_column("id", "number")
        update.rename_column("user.tags", "labels")
    shared_client.delete_dataset(unique_name)
    mirror_table(table)


def test_nested_and_promoted_columns_are_converted(mirror_table, tmp_path):
    item = pa.struct({"a": pa.int32(), "b": pa.string()})
    cells = [{"a": 1, "b": "x"}, None, {"a": None, "b": "y"}]
    rows = pa.table(
        {
            "label": [0, 1, 1],
            "ratio": pa.array([0.1, 0.2, None], pa.float32()),
            "items": pa.array([cells, None, []], pa.list_(item)),
            "slots": pa.array([None, {"k": cells[0]}, {}], pa.map_(pa.string(), item)),
            "key": pa.array([uuid.UUID(int=5).bytes, None, bytes(16)], pa.uuid()),
        }
    )
    table = create_iceberg_table(tmp_path, rows.schema)
    table.append(rows)
    with table.update_schema() as update:
        update.update_column("ratio", DoubleType())
        update.update_column("items.element.a", LongType())
        update.rename_column("items.element.b", "c")
        update.rename_column("slots.value.a", "d")
    mirror_table(table, ReadOptions(categorical_columns=("ratio",)))


@pytest.mark.parametrize(
    "value",
    [7, True, "007", b"\xff", date(2026, 1, 2), START_TIME, datetime(2026, 1, 2), Decimal("1.50")],
    ids=repr,
)
def test_partition_value_has_its_columns_type(mirror_table, tmp_path, value):
    rows = create_rows(0, 4).append_column("part", pa.array([value, value, None, value]))
    table = create_iceberg_table(tmp_path, rows.schema)
    with table.update_spec() as update:
        update.add_identity("part")
    table.append(rows)
    mirror_table(table)


@pytest.mark.parametrize(
    ("source", "absent", "values"),
    [
        ("geo.country", "geo.country", ["de", None]),
        ("geo.country", "geo", ["de", "fr"]),
        ("geo.country", None, ["de", "fr"]),
        ("geo.day", "geo.day", [date(2026, 1, 2), date(2026, 1, 3)]),
        ("key", "key", [uuid.UUID(int=5), uuid.UUID(int=6)]),
    ],
    ids=repr,
)
def test_identity_value_fills_a_field_that_the_file_lacks(
    shared_client, unique_name, tmp_path, source, absent, values
):
    geo_type = pa.struct({"country": pa.string(), "day": pa.date32(), "city": pa.string()})
    schema = pa.schema({"label": pa.int64(), "geo": geo_type, "key": pa.uuid()})
    table = create_iceberg_table(tmp_path, schema)
    with table.update_spec() as update:
        update.add_identity(source)
    stored_schema = table.schema().select(
        *{"label", "geo.country", "geo.day", "geo.city", "key"}.difference(
            [absent, *(f"{absent}.{name}" for name in geo_type.names)]
        )
    )
    expected_rows = []
    for index, value in enumerate(values):
        row = {"label": index, "geo": {"city": None if absent == "geo" else "x"}}
        cell = value.bytes if source == "key" else value
        (row if source == "key" else row["geo"])[source.rpartition(".")[2]] = cell
        expected_rows.append(row)
        path = tmp_path / f"{index}.parquet"
        pq.write_table(pa.Table.from_pylist([row], stored_schema.as_arrow()), path)
        stated_value = (value - date(1970, 1, 1)).days if source == "geo.day" else cell
        add_file_entry(table, str(path), (stated_value,))
    shared_client.import_table(unique_name, table)
    require_rows(shared_client, unique_name, pa.Table.from_pylist(expected_rows, schema))


def test_position_beyond_the_file_is_refused(require_refusal, table):
    table.append(create_rows(0))
    add_delete_file(table, {list_data_paths(table)[0]: [1, 60]})
    require_refusal("deletes the positions 1 to 60, but the file has 60 rows")


def test_file_without_field_ids_is_read_by_the_name_mapping(mirror_table, table, tmp_path):
    pq.write_table(create_rows(0), path := tmp_path / "added.parquet")
    table.add_files([str(path)])
    with table.update_schema() as update:
        update.rename_column("id", "number")
    mirror_table(table)


def test_copied_table_is_read_at_its_new_location(shared_client, unique_name, table, tmp_path):
    table.append(create_rows(0))
    shared_client.import_files(unique_name, f"file:{get_metadata_path(table)}")
    (tmp_path / "logs/clicks").rename(tmp_path / "copy")
    path = tmp_path / "copy/metadata" / get_metadata_path(table).name
    result = shared_client.import_files(unique_name, path)
    assert (len(result.skipped), result.snapshot.location) == (1, str(tmp_path / "copy"))
    shared_client.import_files(f"{unique_name}-copy", path)
    require_rows(shared_client, f"{unique_name}-copy", create_rows(0))


@pytest.mark.parametrize(
    ("file_format", "content", "message"),
    [
        ("PARQUET", "EQUALITY_DELETES", "the table has equality deletes"),
        ("AVRO", "POSITION_DELETES", "delete files of the format AVRO"),
        ("ORC", "DATA", "data files of the format ORC"),
    ],
)
def test_unsupported_file_is_refused_by_name(require_refusal, table, file_format, content, message):
    table.append(create_rows(0))
    add_delete_file(table, {list_data_paths(table)[0]: [1]}, file_format, content)
    require_refusal(message)


def test_default_value_is_refused_by_name(require_refusal, table):
    table.append(create_rows(0))
    metadata = json.loads(get_metadata_path(table).read_text())
    field = {"id": 99, "name": "os", "type": "string", "required": False, "initial-default": "x"}
    metadata["schemas"][0]["fields"].append(field)
    get_metadata_path(table).write_text(json.dumps(metadata))
    require_refusal(r"initial default values \(in the columns os\)")


def test_ambiguous_or_absent_snapshot_is_refused(require_refusal, table, tmp_path):
    require_refusal("has no snapshot")
    table.append(create_rows(0))
    require_refusal("has no snapshot 5", snapshot=5)
    require_refusal("has no snapshot 0", snapshot=0)
    path = get_metadata_path(table)
    shutil.copy(path, failed := path.with_name(f"00001-{uuid.uuid4()}.metadata.json"))
    require_refusal("2 metadata files have the highest version", is_directory=True)
    failed.unlink()
    table.catalog.drop_table(table.name())
    create_iceberg_table(tmp_path, create_rows(0).schema)
    require_refusal("belongs to a later table", is_directory=True)
    path.write_text("{}")
    require_refusal("pyiceberg cannot read")


def test_truncated_manifest_is_refused(require_refusal, table):
    table.append(create_rows(0))
    table.append(create_rows(100))
    snapshot = table.current_snapshot()
    for location in (snapshot.manifests(table.io)[0].manifest_path, snapshot.manifest_list):
        path = Path(location.removeprefix("file://"))
        content = path.read_bytes()
        header_length = content.index(content[-16:]) + 16
        for length in (0, header_length, header_length + 2, len(content) - 1):
            path.write_bytes(content[:length])
            require_refusal(f"{path.name} is truncated")
        path.write_bytes(content)
    table.delete()
    require_refusal("has no rows")


def test_directory_does_not_stand_for_an_uncommitted_write(shared_client, unique_name, table):
    table.append(create_rows(0))
    committed_path = get_metadata_path(table)
    with (
        mock.patch("sqlalchemy.orm.Session.commit", side_effect=ConnectionError),
        pytest.raises(ConnectionError),
    ):
        table.append(create_rows(100))
    assert get_metadata_path(table.refresh()) == committed_path
    (newest_path,) = committed_path.parent.glob("00002-*.metadata.json")
    directory = committed_path.parents[1]
    with pytest.raises(InvalidInputError, match=f"only the catalog.*{re.escape(str(newest_path))}"):
        shared_client.import_files(unique_name, directory)
    shared_client.import_files(
        unique_name, directory, snapshot=table.current_snapshot().snapshot_id
    )
    require_rows(shared_client, unique_name, create_rows(0))
    assert len(shared_client.import_files(unique_name, committed_path).skipped) == 1


def test_directory_without_a_catalog_has_its_highest_version(
    shared_client, unique_name, require_refusal, table
):
    for start in (0, 100, 200):
        table.append(create_rows(start))
    directory = get_metadata_path(table).parent
    paths = sorted(directory.glob("*.metadata.json"))
    # The last writer has not renamed its temporary file, whose UUID may start with digits.
    names = ["v8", "v9", "v10", "12345678-90ab-4def-8123-4567890abcde"]
    for path, name in zip(paths, names, strict=True):
        path.rename(directory / f"{name}.metadata.json")
    (directory / "version-hint.text").write_text("9")  # It is written after the commit.
    shared_client.import_files(unique_name, directory.parent)
    require_rows(shared_client, unique_name, pa.concat_tables(map(create_rows, (0, 100))))
    shutil.copy(directory / "v10.metadata.json", paths[0])  # A catalog has registered the table.
    require_refusal("only the catalog", is_directory=True)


@pytest.mark.parametrize("suffix", ["", ".metadata.json\n"])
def test_version_hint_must_name_the_newest_file(
    shared_client, unique_name, require_refusal, table, suffix
):
    table.append(create_rows(0))
    path = get_metadata_path(table)
    path.with_name("version-hint.text").write_text(path.name.partition(".")[0] + suffix)
    assert len(shared_client.import_files(unique_name, path.parents[1]).added) == 1
    table.append(create_rows(100))
    require_refusal("only the catalog", is_directory=True)
