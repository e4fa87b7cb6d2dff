"""Client.import_table with rows in memory."""

import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from dualgap import ReadOptions
from dualgap.client.datasets import frames
from dualgap.errors import ConflictError, InvalidInputError
from tests.lake.support import count_stored_rows, create_rows

CONVERSIONS = {
    "arrow": lambda table: table,
    "batch": lambda table: table.to_batches()[0],
    "stream": lambda table: table.to_reader(7),
    "pandas": lambda table: table.to_pandas().set_axis(range(7, 7 + 2 * len(table), 2)),
    "pandas index": lambda table: table.to_pandas().astype({"market": "category"}).set_index("id"),
    "polars": pl.from_arrow,
    "polars categories": lambda table: pl.from_arrow(table).cast({"market": pl.Categorical}),
    "dict": pa.Table.to_pydict,
}


@pytest.mark.parametrize("kind", CONVERSIONS)
def test_table_has_the_rows_of_its_parquet_file(
    shared_client, unique_name, tmp_path, monkeypatch, kind
):
    monkeypatch.setattr(frames, "ROW_GROUP_ROW_COUNT", 16)
    rows, options = create_rows(0), ReadOptions(time_column="time", attribute_columns=("market",))
    pq.write_table(rows, path := tmp_path / "rows.parquet")
    shared_client.import_files(f"{unique_name}-file", path, options)
    (added,) = shared_client.import_table(unique_name, CONVERSIONS[kind](rows), options).added
    assert (added.name, added.paths) == ("table", ())
    expected = count_stored_rows(shared_client, f"{unique_name}-file")
    assert count_stored_rows(shared_client, unique_name) == expected
    assert not shared_client.import_table(unique_name, rows).added


def test_tables_follow_the_rules_of_files(shared_client, unique_name):
    def import_rows(*arguments, **options):
        result = shared_client.import_table(
            unique_name, create_rows(*arguments), ReadOptions(time_column="time"), **options
        )
        return [(part.name, part.summary.row_count) for part in result.partitions]

    assert import_rows(0) == [("table", 60)]
    assert import_rows(100, 50, 1) == [("table", 60), ("table", 50)]
    with pytest.raises(ConflictError, match="shares a run of rows"):
        import_rows(10, 50)
    assert import_rows(10, 50, name="copy", append=True, dry_run=True)[2:] == [("copy", 50)]
    assert import_rows(200, 40, 2, window="2h") == [("table", 50), ("table", 40)]
    assert import_rows(300, 30, replace=True) == [("table", 30)]


def fail_after_one_batch():
    yield create_rows(0).to_batches()[0]
    raise ValueError("the query was cancelled")


@pytest.mark.parametrize(
    ("table", "message"),
    [
        ([1, 2], "table has the type list"),
        (pd.DataFrame({"label": [0, 1], "a": [0.5, "x"]}), "^hour-1: column 'a' has cells of"),
        (pd.DataFrame({"label": [0, 1], "a": "x"}).to_dict(), r"to_dict\('list'\)"),
        ({"label": [0, 1], "a": ["x"]}, r"hour-1 is invalid: .* lengths \[1, 2\]"),
        (pd.DataFrame({"label": [0, None], "a": "x"}), "^hour-1, row 2: "),
        (pd.DataFrame({"click": [0, 1], "a": "x"}), "^hour-1: no column 'label'"),
        (create_rows(0).slice(0, 0), "^hour-1: neither this file nor another has rows"),
        (
            pa.RecordBatchReader.from_batches(create_rows(0).schema, fail_after_one_batch()),
            "cancel",
        ),
    ],
)
def test_invalid_table_is_refused_under_its_name(shared_client, unique_name, table, message):
    with pytest.raises(InvalidInputError, match=message):
        shared_client.import_table(unique_name, table, name="hour-1")
    assert unique_name not in shared_client.list_datasets()


def test_named_table_is_overwritten_in_its_position(shared_client, unique_name):
    def import_rows(start, conversion, **options):
        ids = list(range(start, start + 50))
        table = {"label": [0, 1] * 25, "id": ids, "conversion": [conversion] * 50}
        read_options = ReadOptions(extra_label_columns=("conversion",))
        return shared_client.import_table(unique_name, table, read_options, **options)

    first = import_rows(0, 0, name="hour-1").added
    second = import_rows(100, 0, name="hour-2").added
    for start, conversion in ((0, 1), (200, 0)):
        with pytest.raises(ConflictError, match="--overwrite"):
            import_rows(start, conversion, name="hour-1")
    with pytest.raises(InvalidInputError, match="overwrite needs the name"):
        import_rows(0, 1, overwrite=True)
    result = import_rows(0, 1, name="hour-1", overwrite=True)
    assert [part.identity for part in result.deleted] == [first[0].identity]
    assert result.partitions == (*result.added, *second)
    assert not import_rows(0, 1, name="hour-1", overwrite=True).added
    shared_client.delete_partitions(unique_name, ["hour-1"])
    assert shared_client.get_dataset(unique_name).partitions == second


def test_refusal_names_only_the_columns_that_differ(shared_client, unique_name):
    table = {"label": [0, 1], "site": ["a", "b"], "slot": ["a", "b"]}
    shared_client.import_table(unique_name, table)
    table["device"] = ["c", "d"]
    with pytest.raises(ConflictError, match=r"columns also has 'device'\. .*--ignore-columns"):
        shared_client.import_table(unique_name, table)
    options = ReadOptions(ignore_columns=("device",))
    assert len(shared_client.import_table(unique_name, table, options).partitions) == 1


def test_refusal_of_an_unknown_column_names_its_option(shared_client, unique_name):
    table = {"label": [0, 1], "conversion": [0, 1], "site": ["a", "b"]}
    options = ReadOptions(extra_label_columns=("conversion",), numeric_columns=("price",))
    with pytest.raises(InvalidInputError, match="no column 'price' for --numeric-columns"):
        shared_client.import_table(unique_name, table, options)


def test_mappings_are_maps_where_the_dataset_has_maps(shared_client, unique_name):
    table = {"label": [0, 1], "topics": [{"news": "a"}, {"games": "b"}]}
    cells = pa.array(table["topics"], pa.map_(pa.string(), pa.string()))
    assert shared_client.import_table(unique_name, table | {"topics": cells}).added
    assert not shared_client.import_table(unique_name, table).added


@pytest.mark.parametrize("overwrite", [False, True])
def test_consumed_stream_is_refused(shared_client, unique_name, overwrite):
    table = pa.table({"label": [0, 1], "site": ["a", "b"]})
    stream = table.to_reader()
    stored = shared_client.import_table(unique_name, stream, name="hour").partitions
    with pytest.raises(InvalidInputError, match="earlier call has consumed it"):
        shared_client.import_table(unique_name, stream, name="hour", overwrite=overwrite)
    assert shared_client.import_table(unique_name, table[:0], name="quiet").partitions == stored
