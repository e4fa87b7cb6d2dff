import gzip
import re
from decimal import Decimal
from pathlib import Path

import msgspec
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from dualgap.errors import InvalidInputError
from dualgap.formats.csv import delimited
from dualgap.formats.readers import describe_source, open_source, read_source
from dualgap.schema.specification import FeatureSpecification, ReadOptions
from tests.formats.comparison import (
    assert_rows_equal,
    hash_key,
    hash_legacy_key,
    list_entries,
    read_file,
    write_file,
)

REPOSITORY = Path(__file__).parents[2]
CRITEO = REPOSITORY.parent / "shared" / "data" / "criteo_tiny.csv"
HEADER = "label,price,city,slot\n"
BODY = "1,0.5,Zürich,7\n0,,Paris,\n0,-2.25,,12345678901\n"
CLEAN = HEADER + BODY
QUOTED = re.sub(r"([^,\n]*)([,\n])", r'"\1"\2', CLEAN)
VARIANTS = {
    "clean": CLEAN,
    "crlf": CLEAN.replace("\n", "\r\n"),
    "cr": CLEAN.replace("\n", "\r"),
    "no_final_newline": CLEAN.rstrip(),
    "tabs": CLEAN.replace(",", "\t"),
    "pipes": CLEAN.replace(",", "|"),
    "decimal_comma": "sep=;\n" + CLEAN.replace(",", ";").replace(".", ","),
    "quotes": QUOTED,
    "quoted_tabs": QUOTED.replace(",", "\t"),
    "padding": CLEAN.replace(",", " , "),
    "uppercase_header": HEADER.upper() + BODY,
    "title": "Click report\nExported,2024,,\n\n" + CLEAN,
    "blank_rows": CLEAN.replace("\n", "\n\n,,,\n  \n"),
    "trailing_delimiter": CLEAN.replace("\n", ",\n"),
    "utf8_bom": CLEAN.encode("utf-8-sig"),
    "utf16": CLEAN.encode("utf-16"),
    "gzip": gzip.compress(CLEAN.encode()),
    "pandas": ",slot,city,price,label\n0,7.0,Zürich,0.5,True\n1,,Paris,NA,False\n"
    "2,12345678901.0,,-2.25,False\n",
}


EXPECTED = [
    {hash_key("price"): 0.5, hash_key("city=Zürich"): 1, hash_key("slot=7"): 1},
    {hash_key("city=Paris"): 1},
    {hash_key("price"): -2.25, hash_key("slot=12345678901"): 1},
]


@pytest.fixture
def path(tmp_path):
    return tmp_path / "train.csv"


@pytest.mark.parametrize("chunk_byte_count", [3, 1000])
@pytest.mark.parametrize("variant", VARIANTS)
def test_variants_give_the_same_rows(path, monkeypatch, variant, chunk_byte_count):
    monkeypatch.setattr(delimited, "CHUNK_BYTE_COUNT", chunk_byte_count)
    specification = describe_source(write_file(path, CLEAN), ReadOptions()).specification
    rows = read_file(write_file(path, VARIANTS[variant]))
    assert list_entries(rows) == EXPECTED
    assert rows.labels.tolist() == [1, 0, 0]
    assert describe_source(path, ReadOptions()).specification == specification


@pytest.mark.parametrize(
    "changes",
    [
        {},
        {"label": [True, False, False]},
        {"price": [Decimal("0.5"), None, Decimal("-2.25")]},
        {"price": ["0.5", "", "-2.25"]},
        {"city": pa.array(["Zürich", "Paris", None]).dictionary_encode()},
        {"city": pa.array(["Zürich", "Paris", ""], pa.large_string())},
        {"slot": [7.0, np.nan, 12345678901.0]},
    ],
)
def test_parquet_columns_hash_like_text(path, changes):
    columns = {
        "label": [1, 0, 0],
        "price": [0.5, None, -2.25],
        "city": ["Zürich", "Paris", None],
        "slot": [7, None, 12345678901],
        "empty": [None] * 3,
    }
    pq.write_table(pa.table(columns | changes), path)
    assert list_entries(read_file(path, numeric_columns=("price",))) == EXPECTED


def test_nested_parquet_column_must_be_ignored_in_hashing_version_3(path):
    pq.write_table(pa.table({"label": [1], "site": ["a"], "tags": [["b"]]}), path)
    with pytest.raises(InvalidInputError, match="'tags' has the unsupported type"):
        read_file(path, hashing_version=3)
    rows = read_file(path, ignore_columns=("tags",), hashing_version=3)
    assert list_entries(rows) == [{hash_legacy_key("site=a"): 1}]


def test_column_options_are_applied_and_stored(path):
    write_file(path, "id,a,b,click,count,c\n9,3,-1,1,2,0.5\n8,1,1,0,0,0.5\n")
    options = ReadOptions(
        label_column="Click",
        weight_column="4",
        numeric_columns=("a-b",),
        ignore_columns=("id",),
        numeric_transform="log",
        feature_count=1000,
    )
    rows = read_file(path, **msgspec.structs.asdict(options))
    expected = {"a": np.log(4), "b": -np.log(2), "c=0.5": 1}
    assert list_entries(rows) == [
        pytest.approx({hash_key(key, 1000): value for key, value in expected.items()})
    ]
    assert (rows.labels.tolist(), rows.weights.tolist()) == ([1], [2])
    assert describe_source(path, options).row_count == 2
    specification = describe_source(path, options).specification
    encoded = msgspec.msgpack.encode(specification)
    assert msgspec.msgpack.decode(encoded, type=FeatureSpecification) == specification


def test_hash_collisions_are_summed(path):
    rows = read_file(write_file(path, CLEAN), feature_count=1)
    assert list_entries(rows) == [{0: 2.5}, {0: 1}, {0: -1.25}]


def test_headerless_log_keeps_rows_with_unbalanced_quotes(tmp_path):
    path = write_file(tmp_path / "day_0", '1\t5\t"red\n0\t\tshoes"\n')
    assert list_entries(read_file(path, numeric_columns=("1",))) == [
        {hash_key("1"): 5, hash_key('2="red'): 1},
        {hash_key('2=shoes"'): 1},
    ]


@pytest.mark.parametrize("chunk_byte_count", [1, 5, 1000])
def test_quoted_line_breaks_span_chunks(path, monkeypatch, chunk_byte_count):
    monkeypatch.setattr(delimited, "CHUNK_BYTE_COUNT", chunk_byte_count)
    content = 'label,query\n0,5" disk\n1,"a,""b""\nc"\n'
    expected = [{hash_key('query=5" disk'): 1}, {hash_key('query=a,"b"\nc'): 1}]
    assert list_entries(read_file(write_file(path, content))) == expected
    with pytest.raises(InvalidInputError, match="line 5: column 'label' has 'x'"):
        read_file(write_file(path, content + "x,y\n"))


@pytest.mark.parametrize("chunk_byte_count", [40, 10_000])
@pytest.mark.parametrize(
    ("line", "message"),
    [
        (b"1,abc,x,1", "column 'price' has 'abc'"),
        (b'1,"1,234.5",x,1', "column 'price' has '1,234.5'"),
        ("1,1\u202f234.5,x,1".encode(), "column 'price' has '1"),
        (b"1,inf,x,1", "feature value inf"),
        (b",1,x,1", "column 'label' has no value"),
        (b"1,1,x", "expected 4 cells separated by ',', found 3"),
        (b"1,1,Z\xfcrich", "expected 4 cells separated by ',', found 3"),
        (b"1,1,Z\xfcrich,1", "column 'city' is not valid UTF-8"),
        (b'1,1,x,"1', "a quoted cell has no closing quote"),
        (HEADER.strip().encode(), "column 'label' has 'label'"),
    ],
)
@pytest.mark.filterwarnings("error")
def test_errors_name_file_line_and_cause(path, monkeypatch, chunk_byte_count, line, message):
    monkeypatch.setattr(delimited, "CHUNK_BYTE_COUNT", chunk_byte_count)
    write_file(path, f"Title\n{CLEAN}\n,,,\n{BODY}".encode() + line + f"\n{BODY}".encode())
    with pytest.raises(InvalidInputError, match=f"train.csv, line 11: {message}"):
        read_file(path, thread_count=2)


@pytest.mark.parametrize(
    ("content", "options", "message"),
    [
        ("click,site\n1,a\n", {}, "set --label-column.*'click', 'site'"),
        (CLEAN, {"numeric_columns": ("cost",)}, "no column 'cost' for --numeric-columns"),
        (CLEAN, {"numeric_columns": ("0-1",)}, "only one of label.*'label'"),
        (CLEAN, {"index_base": 1}, "--index-base does not apply"),
        ("label,a,A\n1,x,y\n", {}, "more than once"),
        ("label\n1\n", {}, "no feature columns"),
        ("label" + ",a" * 10_000, {}, "10001 columns exceed the limit"),
        (",,\n", {"delimiter": ","}, "no complete row"),
    ],
    ids=range(8),
)
def test_ambiguous_columns_are_refused(path, content, options, message):
    with pytest.raises(InvalidInputError, match=f"train.csv: .*{message}"):
        read_file(write_file(path, content), **options)


def test_long_row_is_refused(path):
    with pytest.raises(InvalidInputError, match="line 5: the row exceeds the limit"):
        read_file(write_file(path, f"{CLEAN}1,1,{'x' * 2**22},1\n"))


@pytest.mark.skipif(not CRITEO.exists(), reason="the third-party data files are absent")
def test_criteo_reads_as_csv_parquet_and_raw_tsv(tmp_path):
    frame = pd.read_csv(CRITEO, dtype={f"C{number}": str for number in range(1, 27)})
    frame.to_parquet(tmp_path / "a.parquet")
    frame.convert_dtypes().to_csv(tmp_path / "day_0.gz", sep="\t", header=False, index=False)
    rows = read_file(CRITEO, numeric_columns=("I1-I13",))
    assert_rows_equal(read_file(tmp_path / "a.parquet", numeric_columns=("I1-I13",)), rows)
    raw_rows = read_file(tmp_path / "day_0.gz", numeric_columns=("1-13",))
    assert sorted(raw_rows.values) == sorted(rows.values)
    for path in (CRITEO, tmp_path / "day_0.gz"):
        default_rows = read_file(path, feature_count=2**30)  # No two cells of a row collide.
        assert (default_rows.row_count, default_rows.labels.sum()) == (200, 49)
        assert default_rows.nonzero_count == 200 * 39 - 1101


@pytest.mark.parametrize(
    "date", ["04/01/2024", "1/4/24 3:04 PM", "04.01.2024", "2024/01/04", "4-Jan-24", "Jan 4, 2024"]
)
def test_local_dates_are_refused_unless_stated(path, date):
    model_specification = describe_source(
        write_file(path, "label;day\n1;2024-01-04\n"), ReadOptions()
    ).specification
    write_file(path, f"label;day\n1;{date}\n0;\n")
    for specification in None, model_specification:
        with pytest.raises(InvalidInputError, match=r"dates in a local format.*'day'"):
            list(read_source(open_source(path, ReadOptions(), specification), 1))
    for options, find_index in (
        (ReadOptions(categorical_columns=("day",)), hash_key),
        (ReadOptions(hashing_version=1), hash_legacy_key),
    ):
        (rows,) = read_source(open_source(path, options), 1)
        assert list_entries(rows) == [{find_index(f"day={date}"): 1}, {}]


@pytest.mark.parametrize("cells", [("1.2.24", "2024.1.2"), ("1/2/24", "news/sport")])
def test_versions_and_paths_are_not_dates(path, cells):
    write_file(path, "label,tag\n" + "".join(f"1,{cell}\n" for cell in cells))
    (rows,) = read_source(open_source(path, ReadOptions()), 1)
    assert list_entries(rows) == [{hash_key(f"tag={cell}"): 1} for cell in cells]
