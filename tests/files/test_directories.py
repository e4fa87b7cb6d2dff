"""Files and directories as Spark and pandas write them."""

import gzip
import io
import tarfile
import zipfile
import zlib
from pathlib import Path

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.feather
import pyarrow.parquet as pq
import pytest

from dualgap.errors import InvalidInputError
from dualgap.files.listing import list_partition_files
from dualgap.files.locations import sort_naturally
from dualgap.formats.csv import delimited
from dualgap.formats.readers import describe_source, read_rows
from dualgap.ingest import source_files
from dualgap.ingest.source_columns import unify_descriptions
from dualgap.ingest.source_files import describe_file
from dualgap.schema.specification import ReadOptions, require_same_specification
from dualgap.storage.digests import compute_digest
from tests.formats.comparison import VECTOR_TYPE, hash_key, list_entries, read_file, write_file

CSV = "label,site\n1,a\n"


@pytest.fixture(autouse=True)
def use_temporary_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def write_files(contents):
    for name, content in contents.items():
        Path(name).parent.mkdir(parents=True, exist_ok=True)
        if isinstance(content, dict):
            pq.write_table(pa.table(content), name, row_group_size=2)
        else:
            write_file(Path(name), content)


def read_directory(**options):
    """Return the entries of all rows, read as one import reads them."""
    options, paths = ReadOptions(**options), list_partition_files(["."])
    files, options = unify_descriptions([describe_file(p, str(p), options) for p in paths], options)
    for file in files:
        require_same_specification(file.specification, files[0].specification, file.name, "first")
    return [
        row for path in paths for rows in read_rows(path, options) for row in list_entries(rows)
    ]


def hash_row(*keys, **numbers):
    return {hash_key(key): value for key, value in (dict.fromkeys(keys, 1) | numbers).items()}


def test_partition_directories_that_pandas_writes_are_columns():
    frame = pd.DataFrame({"label": [0, 1], "City": ["a/b c", None], "price": [0.5, 2], "id": 7})
    frame.to_parquet("rows", partition_cols=["label", "City", "price"])
    assert read_directory() == [
        hash_row("id=7", "city=a/b c", price=0.5),
        hash_row("id=7", price=2),
    ]


@pytest.mark.parametrize(("content", "key"), [(CSV, "site=a"), ("1,a\n", "1=a")])
def test_partition_columns_are_part_of_the_identity(content, key):
    write_files({"run=1/rows/hour=03/part": content, "run=1/rows/hour=04/part": content})
    assert read_directory() == [hash_row(key, "hour=3"), hash_row(key, "hour=4")]
    paths = list_partition_files(["."])
    assert len({describe_file(path, "", ReadOptions()).content_digest for path in paths}) == 2
    assert read_directory(ignore_columns=("hour",)) == [hash_row(key)] * 2


def test_partition_column_may_start_with_an_underscore():
    write_files(dict.fromkeys(["_slot=3/a", "_slot=3/b._COPYING_", "_temporary/a"], CSV))
    assert read_directory() == [hash_row("site=a", "_slot=3")]


def test_directory_markers_of_hadoop_are_no_files():
    write_files({"day=1/a": CSV, "day=1_$folder$": "", "empty_$folder$": "", "day=1/_$folder$": ""})
    assert list_partition_files(["."]) == [Path("day=1/a")]


@pytest.mark.parametrize("name", [None, "__null_dask_index__"])
def test_unnamed_row_index_is_no_feature(name):
    frame = pd.DataFrame({"label": [1], "site": "a"}).rename_axis(name)
    frame.to_parquet("a.parquet", index=True)
    frame.to_csv("b.csv")
    assert read_directory() == [hash_row("site=a")] * 2


@pytest.mark.parametrize("file_format", [None, "libsvm"])
@pytest.mark.parametrize(
    "suffix", ["weight", "base_margin", "init", "group", "query", "position", "weight.gz"]
)
def test_side_file_of_xgboost_or_lightgbm_is_refused(suffix, file_format):
    write_files({"train": "1 3:1\n0\n", f"train.{suffix}": "1 \r\n1\r\n"})
    with pytest.raises(InvalidInputError, match=f"train.{suffix}: a side file of XGBoost"):
        read_directory(file_format=file_format)


@pytest.mark.parametrize("content", ["1 3:1\n", "label,site\n1,a\n", "1\ta\n"])
def test_rows_may_have_the_suffix_of_a_side_file(content):
    write_files({"search.query": content})
    assert len(read_directory()) == 1


def test_indexed_formats_ignore_partition_directories():
    write_files({"day=1/a": "1 3:1\n", "day=2/a": "1 3:1\n"})
    assert read_directory() == [{3: 1}] * 2
    paths = list_partition_files(["."])
    assert len({describe_file(path, "", ReadOptions()).content_digest for path in paths}) == 1


def test_dataset_supplies_roles_and_options():
    write_files({"_first": "click,n,w,a,b\n1,2,1,x,y\n", "day=1/a": "b,a,w,n,click\ny,x,1,3,0\n"})
    options = ReadOptions(
        label_column="click",
        weight_column="w",
        numeric_columns=("n",),
        ignore_columns=("b",),
        crosses=(("a", "b"),),
        feature_count=99,
    )
    stored = describe_source("_first", options).specification
    options = ReadOptions(dataset_specification=stored)
    assert describe_source("day=1/a", options).specification == stored
    write_files({"extra": "click,n,w,a,b,new\n1,2,1,x,y,z\n", "b": "click,n,w,a,b\n1,2,1,0.5,y\n"})
    assert describe_source("extra", options).specification != stored
    assert describe_source("b", options).specification == stored
    with pytest.raises(InvalidInputError, match="not in the file: 'w'"):
        describe_source(write_file(Path("b"), "click,n,a,b\n1,2,x,y\n"), options)


@pytest.mark.parametrize(
    "first", ["label,price\n1,\n", "label,price\n1,3\n", {"label": [1], "price": [3.0]}]
)
def test_fraction_in_any_file_makes_a_column_numeric(first, caplog):
    write_files({"a": first, "b": {"label": [0] * 3, "price": [2, 2, 0.5]}})
    entries = read_directory(numeric_transform="identity")
    assert entries[1:] == [hash_row(price=2), hash_row(price=2), hash_row(price=0.5)]
    assert entries[0] in ({}, hash_row(price=3))
    assert not caplog.text


@pytest.mark.parametrize("cell", ["", "NA", "3"])
def test_fraction_after_the_sample_is_refused(cell):
    write_files({"a.csv": "label,price\n" + f"1,{cell}\n" * 1500 + "0,0.5\n"})
    with pytest.raises(InvalidInputError, match=r"'price' has '0\.5'.*--numeric-columns"):
        read_directory(max_invalid_rows=5)
    assert read_directory(numeric_columns=("price",))[-1] == hash_row(price=0.5)
    assert read_directory(categorical_columns=("price",))[-1] == hash_row("price=0.5")


@pytest.mark.parametrize("cells", [[7, None, 8.0], [7, 9, 8.0]])
def test_whole_floats_need_a_stated_role(cells):
    write_files({"a": {"label": [1] * 3, "slot": cells, "flag": [1.0, 0, None]}})
    with pytest.raises(InvalidInputError, match="missing value: 'slot';"):
        read_directory()
    assert read_directory(categorical_columns=("slot",))[0] == hash_row("slot=7", "flag=1")
    assert read_directory(numeric_columns=("slot",))[2] == hash_row(slot=8)
    stored = describe_source("a", ReadOptions()).specification
    assert read_directory(dataset_specification=stored)[2] == hash_row("slot=8")


@pytest.mark.parametrize("name", ["a", "a.csv", "a.parquet", "a.csv.gz"])
@pytest.mark.parametrize(
    "content", ["", "\ufeff\r\n", '""\n', gzip.compress(b"", mtime=0), "label,n\n\n"]
)
def test_file_without_rows_adds_none(name, content):
    if name == "a.parquet" and content == "label,n\n\n":
        content = {"label": pa.array([], pa.int64()), "n": pa.array([], pa.float64())}
    write_files({name: content, "b": "label,n\n1,1.5\n"})
    assert read_directory() == [hash_row(n=1.5)]
    assert read_directory(numeric_transform="log") == [pytest.approx(hash_row(n=np.log(2.5)))]


@pytest.mark.parametrize(
    ("log_file", "name"),
    [
        ("_delta_log/0.json", "Delta"),
        (".hoodie/hoodie.properties", "Hudi"),
        ("metadata/v1.metadata.json", "Iceberg"),
        ("_spark_metadata/0", "Structured Streaming"),
    ],
)
@pytest.mark.parametrize("path", [".", "table", "table/data/day=1", "table/data/day=1/a"])
def test_table_with_a_log_is_refused(log_file, name, path):
    write_files({f"table/{log_file}": "{}", "table/data/day=1/a": CSV, "_plain/metadata/a": CSV})
    with pytest.raises(InvalidInputError, match=name):
        list_partition_files([path])
    assert list_partition_files(["_plain"]) == [Path("_plain/metadata/a")]


def test_unread_containers_and_codecs_are_named():
    write_files({"a.csv": CSV, "table": {"label": [1]}})
    with tarfile.open("tar", "w:gz") as archive:
        archive.add("a.csv")
    for name, member in (("ZIP", "a.csv"), ("Excel", "[Content_Types].xml")):
        with zipfile.ZipFile(name, "w") as archive:
            archive.writestr(member, CSV)
    pyarrow.feather.write_feather(pa.table({"label": [1]}), "Feather")
    write_files({"compressed Parquet": gzip.compress(Path("table").read_bytes())})
    write_files({"ORC": b"ORC\n\x06", "Avro": b"Obj\x01\x04", "a.deflate": zlib.compress(b"1,a")})
    write_files(dict.fromkeys(["a.csv.snappy", "a.lz4", "a.lzo"], b"\0\0\0\x0f\0\0\0\x11label,a"))
    for path in set(Path().iterdir()) - {Path("a.csv"), Path("table")}:
        with pytest.raises(InvalidInputError, match=f": .*{path.name.split('.')[-1]}.* not read"):
            read_file(path)


def test_spark_vectors_are_indexed_rows():
    vectors = [
        {"type": 0, "size": 9, "indices": [2, 5], "values": [1, 0.5]},
        {"type": 1, "values": [3, 0, 4]},
        {"type": 0, "size": 9, "indices": [], "values": []},
    ]
    columns = {"label": [1.0, 0, 1], "site": ["a"] * 3, "x": pa.array(vectors, VECTOR_TYPE)}
    write_files({"a": columns})
    assert read_directory() == [{2: 1, 5: 0.5}, {0: 3, 2: 4}, {}]
    assert describe_source("a", ReadOptions()).feature_count == 9
    assert read_directory(ignore_columns=("x",)) == [hash_row("site=a")] * 3
    write_files({"a": columns | {"y": columns["x"]}})
    with pytest.raises(InvalidInputError, match="none of the vector columns"):
        read_directory()
    write_files({"a": columns | {"features": pa.array([*vectors[:2], None], VECTOR_TYPE)}})
    with pytest.raises(InvalidInputError, match="row 3: the vector is null"):
        read_directory()


@pytest.mark.parametrize("chunk_byte_count", [29, 41, 10_000])
@pytest.mark.parametrize("dialect", ["spark", "standard"])
@pytest.mark.parametrize("cell", ['5"', '"a", b', 'a",b', 'c:\\d\\"', '{"a":"\\""}', 'x "y"\nz'])
def test_both_escapings_give_the_same_cell(monkeypatch, cell, dialect, chunk_byte_count):
    monkeypatch.setattr(delimited, "CHUNK_BYTE_COUNT", chunk_byte_count)
    escaped = cell.replace("\\", "\\\\").replace('"', '\\"')
    quoted = escaped if dialect == "spark" else cell.replace('"', '""')
    write_files({"a.csv": "label,a,b\n" + f'1,"{quoted}",c:\\d\n0,"",\\M\n' * 3})
    assert read_directory() == [hash_row(f"a={cell}", "b=c:\\d"), hash_row("b=\\M")] * 3


def test_backslash_before_a_closing_quote_is_text():
    stream = io.StringIO()
    pd.DataFrame({"label": 1, "a": ["x,\\"] * 3, "b": "y,z"}).to_csv(stream, index=False)
    write_files({"a.csv": stream.getvalue()})
    assert read_directory() == [hash_row("a=x,\\", "b=y,z")] * 3


def test_files_are_ordered_by_their_numbers():
    names = [f"day={day}/hour={hour}/part-f{day}e" for day in (9, 10) for hour in (2, 10, 11)]
    write_files(dict.fromkeys(names, CSV))
    for paths in (["."], sorted(names), ["day=10", "day=9"]):
        assert list(map(str, list_partition_files(paths))) == names
    assert list(map(str, list_partition_files(["."], keep_duplicates=True))) == sorted(names)
    assert sort_naturally(["mon", "tue", "fri"], str) == ["mon", "tue", "fri"]


@pytest.mark.parametrize("thread_count", [1, 3])
def test_content_digest_covers_every_chunk_in_order(tmp_path, monkeypatch, thread_count):
    monkeypatch.setattr(source_files, "HASH_CHUNK_BYTES", 7)
    path = tmp_path / "rows.libsvm"
    path.write_text("".join(f"1 {index}:1\n" for index in range(1, 30)))
    description = describe_file(path, "", ReadOptions(), thread_count)
    assert description.content_digest == compute_digest(path.read_bytes())
