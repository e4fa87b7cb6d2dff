"""In hashing version 3, one logical value gives one feature, however it arrives."""

import re
from datetime import UTC, date, datetime, time, timedelta, timezone
from decimal import Decimal

import msgspec
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import xxhash

from dualgap import predict_row, predict_table
from dualgap.errors import InvalidInputError
from dualgap.formats.readers import describe_source
from dualgap.model.model_file import decode_model
from dualgap.schema.specification import FeatureSpecification, ReadOptions
from tests.formats.comparison import (
    MODULUS,
    create_model,
    create_table_model,
    encode_model,
    hash_legacy_key,
    list_entries,
    predict_file,
    read_file,
    write_file,
)

INSTANT = datetime(2024, 1, 2, 3, 4, 5, 600_000)
TOKYO_INSTANT = INSTANT.replace(tzinfo=UTC).astimezone(timezone(timedelta(hours=9)))
RELEASED_SPECIFICATION = (
    b'{"index_base":0,"hashing":{"function":"murmur3_x86_32","seed":0,"modulus":1048576,'
    b'"label_column":"label","weight_column":null,"numeric_columns":[],"categorical_columns":["a"],'
    b'"numeric_transform":"identity","positional_column_count":null}}'
)
SPELLINGS = {
    "true": ["True", "TRUE", " true ", True, np.True_],
    "7": ["7", "7.0", "7.00", 7, 7.0, np.int8(7), np.float32(7), Decimal("7.00")],
    "0": ["-0.0", 0, -0.0, Decimal("0E-10")],
    "12345678": ["1.2345678E7", 12345678.0],
    "10000000000000000": ["1e+16", 1e16, 10**16],
    "0.1": ["0.10", 0.1, np.float32(0.1), Decimal("0.100")],
    "0.0000001": ["1e-07", "1.0E-7", 1e-7],
    "12e4": ["12e4"],
    "Z\u00fcrich": ["Z\u00fcrich", "Zu\u0308rich"],
    "\ud55c" * 3: ["\u1112\u1161\u11ab" * 3],
    "007": ["007"],
    "2024-01-02": [
        "2024-01-02",
        "2024-01-02 00:00:00",
        "2024-01-02T00:00:00.000Z",
        date(2024, 1, 2),
        datetime(2024, 1, 2),
        pd.Timestamp("2024-01-02"),
    ],
    "2024-01-02 03:04:05.6": [
        "2024-01-02 03:04:05.600000",
        "2024-01-02T12:04:05.600+09:00",
        "2024-01-01 22:04:05.6-0500",
        "2024-01-02 03:04:05.600 UTC",
        INSTANT,
        TOKYO_INSTANT,
        pd.Timestamp(TOKYO_INSTANT),
    ],
    "03:04:00": ["03:04:00.000", time(3, 4)],
    "2024-13-01 00:00:00": ["2024-13-01 00:00:00"],
}


@pytest.fixture
def path(tmp_path):
    return tmp_path / "rows"


@pytest.mark.parametrize("text", SPELLINGS)
def test_every_route_gives_the_same_key(path, text):
    model = create_table_model(path, "label,a\n1,x\n", hashing_version=3)
    expected = [hash_legacy_key(f"a={text}", MODULUS) + model.intercept]
    for cell in SPELLINGS[text]:
        frame = pd.DataFrame({"label": [1], "a": [cell]})
        frame.to_csv(path, index=False)
        assert predict_file(path, model) == expected, cell
        frame.to_parquet(path)
        assert predict_file(path, model) == expected, cell
        assert predict_table(frame, model).tolist() == expected, cell
        assert predict_table({"A": [cell]}, model).tolist() == expected, cell
        assert [predict_row({"A": cell}, model)] == expected, cell


@pytest.mark.parametrize("is_int96", [False, True])
@pytest.mark.parametrize("zone", [None, "UTC", "Asia/Tokyo"])
@pytest.mark.parametrize("unit", ["ms", "us", "ns"])
def test_timestamp_key_depends_only_on_the_instant(path, unit, zone, is_int96):
    instants = {"2024-01-02 03:04:05.6": INSTANT}
    if unit != "ns":
        instants["9999-12-31"] = datetime(9999, 12, 31)
    cells = pa.array(instants.values(), pa.timestamp(unit, zone))
    table = pa.table({"label": [1] * len(cells), "a": cells})
    pq.write_table(table, path, use_deprecated_int96_timestamps=is_int96, store_schema=not is_int96)
    assert list_entries(read_file(path, hashing_version=3)) == [
        {hash_legacy_key(f"a={text}"): 1} for text in instants
    ]


@pytest.mark.parametrize("cell", [None, "", " ", r"\N", np.nan, pd.NA, pd.NaT])
def test_missing_cells_add_no_feature(path, cell):
    model = create_table_model(path, "label,a,b\n1,x,0.5\n", hashing_version=3)
    assert predict_row({"a": cell, "b": cell}, model) == model.intercept
    table = {"a": [cell, "x"], "b": [cell, None]}
    assert predict_table(table, model)[0] == model.intercept


def test_duration_is_refused(path):
    model = create_table_model(path, "label,a\n1,x\n", hashing_version=3)
    with pytest.raises(InvalidInputError, match="'a' has the unsupported type duration"):
        predict_row({"a": timedelta(1)}, model)


def test_released_specification_keeps_its_bytes_and_keys(path):
    specification = msgspec.json.decode(RELEASED_SPECIFICATION, type=FeatureSpecification)
    assert msgspec.json.encode(specification) == RELEASED_SPECIFICATION
    cells = {"True": "True", "true": True, "0.50": "0.50", "7": "7.0", "12345678901": 12345678901.0}
    cells["2024-01-02 03:04:05.600000"] = INSTANT
    weights = np.zeros(2**20)  # Typed cells are refused if every spelling has a weight.
    indices = [hash_legacy_key(f"a={text}") for text in cells]
    weights[[*indices, hash_legacy_key("a=false")]] = *indices, 1
    model = create_model(weights, "squared", specification)
    assert model.metadata.format_version == 1
    for text, cell in cells.items():
        expected = hash_legacy_key(f"a={text}") + model.intercept
        assert predict_table({"a": [cell]}, model)[0] == predict_row({"a": cell}, model) == expected
    write_file(path, 'label,a\n1,True\n1,"\\"x"\n')
    expected_entries = [{hash_legacy_key("a=True"): 1}, {hash_legacy_key('a=\\x"'): 1}]
    assert list_entries(read_file(path, dataset_specification=specification)) == expected_entries
    assert describe_source(path, ReadOptions(hashing_version=1)).specification == specification


@pytest.mark.parametrize(("hashing_version", "format_version"), [(2, 2), (3, 3), (None, 4)])
def test_released_reader_refuses_a_later_hashing_version(path, hashing_version, format_version):
    model = create_table_model(path, "label,a\n1,x\n", hashing_version=hashing_version)
    assert np.load(write_file(path, encode_model(model)))["format_version"] == format_version
    assert decode_model(encode_model(model)).metadata == model.metadata


def test_log_transform_is_accurate_and_has_the_same_bits_everywhere(path):
    numbers = np.concatenate([10 ** np.linspace(-300, 30, 3000), np.arange(1, 3000) / 7])
    expected = np.log1p(numbers)
    pq.write_table(pa.table({"label": numbers, "a": -numbers}), path)
    values = read_file(path, numeric_transform="log").values
    np.testing.assert_array_max_ulp(-values, expected, 2)
    pq.write_table(pa.table({"label": range(3000), "a": np.arange(3000) / 7}), path)
    values = read_file(path, numeric_transform="log").values
    assert xxhash.xxh3_64_hexdigest(values.data) == "93a73d9f7aa96d90"
    write_file(path, "label,a\n1,0.5\n1,inf\n")
    with pytest.raises(InvalidInputError, match="line 3: feature value"):
        read_file(path, numeric_transform="log")


def test_cross_has_the_documented_key(path):
    write_file(path, "label,Site,slot,os\n1,news,7.0,ios\n0,news,,web\n")
    crosses = ("slot", "Site"), ("site", "slot"), ("1-3",)
    rows = read_file(path, crosses=crosses, ignore_columns=("slot", "os"), hashing_version=3)
    keys = "site=news", "site=news\x1fslot=7", "os=ios\x1fsite=news\x1fslot=7"
    assert list_entries(rows) == [
        dict.fromkeys(map(hash_legacy_key, keys), 1),
        {hash_legacy_key(keys[0]): 1},
    ]


@pytest.mark.parametrize(
    ("cross", "message"),
    [
        (("a", "A"), "two or more columns"),
        (("a", "price"), "these are numeric: 'price'"),
        (("a", "label"), "only one of label.*'label'"),
        (("a", "b"), "no column 'b' for --cross"),
    ],
)
def test_invalid_cross_is_refused(path, cross, message):
    with pytest.raises(InvalidInputError, match=message):
        read_file(write_file(path, "label,a,price\n1,x,0.5\n"), crosses=(cross,))


@pytest.mark.parametrize("version", [3, 4])
@pytest.mark.parametrize("loss", ["logistic", "squared"])
def test_row_table_and_file_agree_with_crosses_and_offsets(path, loss, version):
    generator = np.random.default_rng(0)
    frame = pd.DataFrame(
        {
            "label": 1,
            "count": generator.choice([np.nan, 0, -3, 1000.5], 200),
            "a": generator.choice([None, "x", "Zürich", "True"], 200),
            "b": generator.integers(0, 50, 200),
            "Bias": generator.normal(size=200) * 5,
        }
    )
    options = {"numeric_transform": "log", "crosses": (("a", "b"),), "offset_column": "bias"}
    options["hashing_version"] = version
    model = create_table_model(path, frame.to_csv(index=False), loss, **options)
    expected = predict_file(path, model)
    assert predict_table(frame, model).tolist() == expected
    assert [predict_row(row, model) for row in frame.to_dict("records")] == pytest.approx(expected)
    margins = model.compute_margins(read_file(path, feature_count=MODULUS, **options))
    frame.assign(Bias=0).to_csv(path, index=False)
    plain_margins = model.compute_margins(read_file(path, feature_count=MODULUS, **options))
    np.testing.assert_allclose(margins - plain_margins, frame.Bias, atol=1e-9)


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"price": "cheap"}, "column 'price' has 'cheap'"),
        ({"price": np.inf}, "column 'price' has inf"),
        ({"bias": None}, "column 'bias' has no value"),
        ({"a": ["x"]}, "column 'a' has the list"),
        ({"A": "y"}, "2 columns named 'a'"),
    ],
)
def test_invalid_row_is_refused(path, changes, message):
    model = create_table_model(path, "label,a,price,bias\n1,x,0.5,0\n", offset_column="bias")
    with pytest.raises(InvalidInputError, match=re.escape(message)):
        predict_row({"a": "x", "price": 1, "bias": 0} | changes, model)
