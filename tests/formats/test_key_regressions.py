"""Keys and roles do not depend on chunks, neighboring cells or containers."""

import contextlib
import csv
import io
from datetime import date, datetime, time, timedelta, timezone
from decimal import Decimal

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from dualgap import predict_files, predict_row, predict_table
from dualgap.errors import InvalidInputError
from dualgap.formats.csv import delimited
from dualgap.formats.readers import describe_source
from dualgap.schema.specification import ReadOptions
from tests.formats.comparison import (
    MODULUS,
    create_model,
    create_table_model,
    hash_key,
    hash_legacy_key,
    list_entries,
    predict_file,
    read_file,
    write_file,
)

HOURS = [datetime(2024, 1, 2) + timedelta(hours=hour) for hour in range(48)]
# The texts of hashing versions 1 and 2 at f43e12c, in a file with semicolons.
RELEASED_TEXTS = {
    "08.00": ("08", "08"),
    "08.30": ("08.30", "8.3"),
    "-0.0": ("-0", "0"),
    "12:30 UTC": ("12:30 UTC", "12:30"),
    **{text: (text, text) for text in ("7,5", ".50", "+1.0", "12e+3", "NaN", r"a\\b")},
}


@pytest.fixture
def path(tmp_path):
    return tmp_path / "rows"


def list_expected_entries(*texts):
    return [{hash_key(f"a={text}"): 1} for text in texts]


@pytest.mark.parametrize("version", [1, 2])
@pytest.mark.parametrize("cell", RELEASED_TEXTS)
def test_stored_models_keep_their_keys(path, cell, version):
    model = create_table_model(path, "label,a\n1,x\n", hashing_version=version)
    expected = hash_legacy_key(f"a={RELEASED_TEXTS[cell][version - 1]}", MODULUS) + model.intercept
    assert predict_file(write_file(path, f'label;a\n1;"{cell}"\n'), model) == [expected]
    assert predict_table({"a": [cell]}, model)[0] == predict_row({"a": cell}, model) == expected


def test_quoted_crlf_at_a_block_boundary_is_kept(path):
    row = '1,"a\r\nb"\n'
    row_count, padding = divmod(2**20 - len('1,"a\r'), len(row))
    rows = read_file(write_file(path, "label,a\n" + "0" * padding + row * (row_count + 9)))
    assert list_entries(rows)[-10:] == list_expected_entries("a\r\nb") * 10


@pytest.mark.parametrize("version", [2, None])
def test_chunk_boundary_does_not_decide_the_dialect(path, monkeypatch, version):
    cells, stream = ["x", 'monitor 27\\"\n1, more text', "y"], io.StringIO()
    csv.writer(stream).writerows([("label", "a"), *((1, cell) for cell in cells)])
    write_file(path, stream.getvalue())
    for chunk_byte_count in range(1, 50):
        monkeypatch.setattr(delimited, "CHUNK_BYTE_COUNT", chunk_byte_count)
        rows = read_file(path, hashing_version=version)
        find_index = hash_legacy_key if version else hash_key
        assert list_entries(rows) == [{find_index(f"a={cell}"): 1} for cell in cells]


@pytest.mark.parametrize("cell", ['5"', 'say "hi"', 'a",b'])
@pytest.mark.parametrize("row_count", [1, 2])
def test_unterminated_last_row_has_escapes(path, cell, row_count):
    escaped = cell.replace('"', '\\"')
    write_file(path, "label,a,price" + f'\n1,"{escaped}",0.5' * row_count)
    expected = {hash_key(f"a={cell}"): 1, hash_key("price"): 0.5}
    assert list_entries(read_file(path)) == [expected] * row_count


def test_first_escape_follows_megabytes_of_other_rows(path):
    write_file(path, 'label,a\n1,5" disk\n' + f"1,{'x' * 999}\n" * 7000 + '1,"a\\",b"\n1,"c""d"\n')
    assert list_entries(read_file(path))[-2:] == list_expected_entries('a",b', 'c"d')


def create_legacy_model(path, texts, other_weight_count, version=1):
    options = ReadOptions(hashing_version=version)
    specification = describe_source(write_file(path, "label,a\n1,x\n"), options).specification
    weights = np.zeros(2**20)
    weights[np.random.default_rng(0).choice(2**20, other_weight_count, replace=False)] = 0.5
    weights[[hash_legacy_key(f"a={text}") for text in texts]] = 1
    return create_model(weights, "squared", specification)


@pytest.mark.parametrize("other_weight_count", [0, 10_000])
@pytest.mark.parametrize("cells", [[True, False], HOURS], ids=["boolean", "timestamp"])
def test_version_1_refuses_another_spelling(path, cells, other_weight_count):
    model = create_legacy_model(path, map(str, cells), other_weight_count)
    assert set(predict_table({"a": list(map(str, cells))}, model)) == {1 + model.intercept}
    pq.write_table(pa.table({"a": cells}), path)
    for predict, argument in (
        (predict_file, path),
        (predict_table, {"a": cells}),
        (predict_row, {"a": cells[0]}),
    ):
        with pytest.raises(InvalidInputError, match=f"version 1 and was trained on '{cells[0]}'"):
            predict(argument, model)


@pytest.mark.parametrize("cells", [[True, False], HOURS], ids=["boolean", "timestamp"])
def test_version_1_refuses_typed_cells_if_every_spelling_has_a_weight(path, cells):
    model = create_legacy_model(path, map(str, cells), 2**20)
    assert set(predict_table({"a": list(map(str, cells))}, model)) == {1 + model.intercept}
    assert predict_row({"a": str(cells[0])}, model) == 1 + model.intercept
    pq.write_table(pa.table({"a": cells}), path)
    for predict, argument in (
        (predict_file, path),
        (predict_table, {"a": cells}),
        (predict_row, {"a": cells[0]}),
    ):
        with pytest.raises(InvalidInputError, match="do not show how training spelled"):
            predict(argument, model)
    assert len(next(predict_files(path, model, ReadOptions(hashing_version=1)))) == len(cells)


def test_version_1_refuses_another_spelling_of_a_zone(path):
    cells = [hour.replace(tzinfo=timezone(timedelta(hours=9))) for hour in HOURS]
    model = create_legacy_model(path, map(str, cells), 0)
    with pytest.raises(InvalidInputError, match=r"trained on '2024-01-02 00:00:00\+09:00'"):
        predict_table({"a": cells}, model)


def test_version_1_does_not_lose_an_isolated_timestamp(path):
    model = create_legacy_model(path, [str(HOURS[1])], 10_000)
    with contextlib.suppress(InvalidInputError):
        assert predict_row({"a": HOURS[1]}, model) == 1 + model.intercept


@pytest.mark.parametrize("other_weight_count", [0, 10_000, 500_000])
def test_version_1_scores_the_trained_spelling_and_new_timestamps(path, other_weight_count):
    texts = ["true", "false", *(f"{hour}.000000" for hour in HOURS)]
    model = create_legacy_model(path, texts, other_weight_count)
    for cells in [True, False], HOURS:
        assert set(predict_table({"a": cells}, model)) == {1 + model.intercept}
    later = [hour + timedelta(days=2) for hour in HOURS]
    expected = [
        model.weights[hash_legacy_key(f"a={hour}.000000")] + model.intercept for hour in later
    ]
    assert predict_table({"a": HOURS + later}, model).tolist()[len(HOURS) :] == expected
    assert {predict_row({"a": hour}, model) for hour in HOURS} == {1 + model.intercept}
    assert [predict_row({"a": f"{hour}.000000"}, model) for hour in later] == expected
    pq.write_table(pa.table({"a": later}), path)
    assert next(predict_files(path, model, ReadOptions(hashing_version=1))).tolist() == expected


@pytest.mark.parametrize("other_weight_count", [0, 10_000])
@pytest.mark.parametrize(
    ("version", "cell", "text"),
    [
        (1, True, "TRUE"),
        (1, HOURS[1], "2024-01-02T01:00Z"),
        (1, HOURS[0].date(), "2024-01-02 00:00:00"),
        (1, 7.5, "7.50"),
        (2, 7.5, "7,5"),
        (2, Decimal("0.50"), ".50"),
        (2, time(12, 30), "12:30"),
    ],
)
def test_typed_cell_is_refused_if_training_had_another_spelling(
    path, version, cell, text, other_weight_count
):
    model = create_legacy_model(path, [text], other_weight_count, version)
    assert predict_row({"a": text}, model) == 1 + model.intercept
    pq.write_table(pa.table({"a": [cell]}), path)
    for predict, argument in (
        (predict_file, path),
        (predict_table, {"a": [cell]}),
        (predict_table, {"a": [cell, "x"]}),
        (predict_row, {"a": cell}),
    ):
        with pytest.raises(InvalidInputError, match=r"pass (it|the column) as text in that spell"):
            predict(argument, model)


@pytest.mark.parametrize(
    "texts", [("7,5", "7.5"), (".50", "0.5"), ("12:30", "12:30:00"), ("NaN", ""), (r"a\\b", r"a\b")]
)
def test_version_2_scores_each_trained_text_with_its_own_weight(path, texts):
    model = create_table_model(path, "label,a\n1,x\n", hashing_version=2)
    margins = [hash_legacy_key(f"a={text}", MODULUS) if text else 0 for text in texts]
    expected = [margin + model.intercept for margin in margins]
    assert [predict_row({"a": text}, model) for text in texts] == expected
    assert predict_table({"a": texts}, model).tolist() == expected


@pytest.mark.parametrize("column_type", [pa.decimal128(38, 9), pa.decimal256(40, 2)])
def test_decimal_column_is_numeric_only_with_a_fraction(path, column_type):
    for text, expected in ("7", {hash_key("a=7"): 1}), ("7.5", {hash_key("a"): 7.5}):
        cells = pa.array([Decimal(text), None], column_type)
        pq.write_table(pa.table({"label": [1, 0], "a": cells}), path)
        assert list_entries(read_file(path)) == [expected, {}]


@pytest.mark.parametrize(("placeholder", "count"), [("-", 9), ("?", 2000), ("unknown", 9)])
def test_fractions_among_placeholders_are_refused(path, placeholder, count):
    write_file(path, "label,a\n" + f"1,{placeholder}\n" * count + "0,1.25\n0,2.5\n")
    with pytest.raises(InvalidInputError, match=r"'a'.*--categorical-columns"):
        read_file(path, max_invalid_rows=10_000)
    assert list_entries(read_file(path, categorical_columns="a"))[-1] == {hash_key("a=2.5"): 1}


def test_fraction_among_words_is_a_category(path):
    write_file(path, "label,a\n1,shoes\n1,hat\n0,2.5\n")
    assert list_entries(read_file(path)) == list_expected_entries("shoes", "hat", "2.5")


@pytest.mark.parametrize(
    "cells",
    [
        [date(2024, 1, 2), datetime(2024, 1, 2, 3, 4)],
        [pd.Timestamp("2024-01-03"), pd.Timestamp("2024-01-03 03:04:05.123456789"), pd.NaT],
        [0.2, np.float32(0.1)],
        [2**63 + 5, -1, None],
        [17, "a17", True, 0.5, pd.NA],
        [np.datetime64("2024-01-02"), np.datetime64("2024-01-02T03:04:05")],
        pd.cut([1, 15, 99], [0.5, 10, 20]),
        pd.period_range("2024-01", periods=2, freq="M"),
    ],
    ids=range(8),
)
def test_cell_is_independent_of_other_cells_and_columns(path, cells):
    model = create_table_model(path, "label,a\n1,x\n", hashing_version=3)
    expected = [predict_row({"a": None if pd.isna(cell) else str(cell)}, model) for cell in cells]
    assert [predict_row({"a": cell}, model) for cell in cells] == expected
    column = pd.Series(cells, dtype=object if isinstance(cells, list) else None)
    frame = pd.DataFrame({"a": column, "unused": object()})
    for table in {"a": cells}, frame:
        assert predict_table(table, model).tolist() == expected


def test_named_index_is_a_column(path):
    model = create_table_model(path, "label,a\n1,x\n")
    frame = pd.DataFrame({"a": ["x"], "b": 1}).set_index("a")
    assert predict_table(frame, model)[0] == predict_row({"a": "x"}, model)


def test_parquet_intervals_are_refused_with_the_column(path):
    pd.DataFrame({"label": 1, "a": pd.interval_range(0, 2)}).to_parquet(path)
    with pytest.raises(InvalidInputError, match="'a' has the unsupported type"):
        read_file(path)


def test_dictionary_of_string_views_is_scored(path):
    model = create_table_model(path, "label,a,price\n1,x,0.5\n")
    cells = pa.DictionaryArray.from_arrays([1, None], pa.array(["x", "2.5"], pa.string_view()))
    expected = [predict_row({"a": cell, "price": cell}, model) for cell in ("2.5", None)]
    assert predict_table(pa.table({"a": cells, "price": cells}), model).tolist() == expected


def test_polars_columns_are_scored(path):
    polars = pytest.importorskip("polars")
    model, cells = create_table_model(path, "label,a\n1,x\n"), ["x", None, "True"]
    expected = [predict_row({"a": cell}, model) for cell in cells]
    for dtype in polars.String, polars.Categorical, polars.Enum(["True", "x"]), polars.Object:
        frame = polars.DataFrame({"a": polars.Series(cells, dtype=dtype), "b": [object()] * 3})
        assert predict_table(frame, model).tolist() == expected


@pytest.mark.parametrize("version", [1, 2])
@pytest.mark.parametrize("other_weight_count", [0, 500_000, 2**20])
def test_typed_rows_of_training_are_scored(path, version, other_weight_count):
    cells = [0.5, 7.5, 12.25]
    model = create_legacy_model(path, map(str, cells), other_weight_count, version)
    pq.write_table(pa.table({"a": cells}), path)
    expected = [1 + model.intercept] * len(cells)
    assert predict_file(path, model) == [predict_row({"a": x}, model) for x in cells] == expected
