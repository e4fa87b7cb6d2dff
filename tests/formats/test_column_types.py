"""The types of hashing version 4: how they are inferred and stored, and which cells they accept."""

import subprocess
import sys
from datetime import date, datetime
from pathlib import Path
from uuid import UUID

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from dualgap import predict_row, predict_table
from dualgap.errors import ConflictError, InvalidInputError
from dualgap.formats.csv import delimited
from dualgap.formats.readers import describe_source, open_source, read_batches, read_rows
from dualgap.ingest.source_columns import unify_descriptions
from dualgap.ingest.source_files import describe_file
from dualgap.model.model_file import save_model
from dualgap.schema.specification import ReadOptions, merge_specifications
from dualgap.scoring.evaluation import evaluate_files
from tests.formats.comparison import (
    MODULUS,
    compute_key,
    create_table_model,
    hash_key,
    list_entries,
    predict_file,
    read_file,
    write_file,
)

DISTINCT_TEXTS = ["17.1", "17.10", "7", "007", "7.0", "True", "true", "nan", "a", " a", "\ufeffa"]
DISTINCT_TEXTS += ["\u00fc", "u\u0308", "a\\b", "a\\\\b", "2024-01-02", "2024-01-02 00:00:00"]


@pytest.fixture(autouse=True)
def use_temporary_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def write_column(name, cells):
    """Write the column a. The cells of a CSV file are written as they are."""
    if name.endswith(".csv"):
        return write_file(Path(name), "label,a\n" + "".join(f"1,{cell}\n" for cell in cells))
    pq.write_table(pa.table({"label": [1] * len(cells), "a": cells}), name)
    return Path(name)


def import_files(*paths, **options):
    """Return the specification and the entries of one import."""
    options = ReadOptions(**options)
    files, options = unify_descriptions([describe_file(p, str(p), options) for p in paths], options)
    specification = merge_specifications((file.name, file.specification) for file in files)
    batches = (rows for path in paths for rows in read_rows(path, options))
    return specification, [row for rows in batches for row in list_entries(rows)]


def hash_texts(*texts):
    return [{hash_key(f"a={text}"): 1} if text else {} for text in texts]


@pytest.mark.parametrize("name", ["rows.csv", "rows.parquet"])
def test_strings_are_hashed_as_their_bytes(name):
    specification, entries = import_files(write_column(name, DISTINCT_TEXTS), string_columns="a")
    assert specification.column_types == (("a", "string"),)
    assert entries == hash_texts(*DISTINCT_TEXTS)
    model = create_table_model(Path("model"), "label,a\n1,x\n")
    expected = [hash_key(f"a={text}", MODULUS) + model.intercept for text in DISTINCT_TEXTS]
    assert len(set(expected)) == len(expected)
    assert predict_file(name, model) == expected
    assert predict_table({"a": DISTINCT_TEXTS}, model).tolist() == expected
    assert [predict_row({"a": text}, model) for text in DISTINCT_TEXTS] == expected


def test_kernel_equals_the_xxhash_library_at_every_length():
    cells = [np.random.default_rng(length).bytes(length) for length in range(1, 200)]
    rows = read_file(write_column("rows", cells), feature_count=2**30 - 35)
    assert list_entries(rows) == [{compute_key("a", cell) % (2**30 - 35): 1} for cell in cells]


@pytest.mark.parametrize(
    ("cells", "column_type", "texts"),
    [
        (["7", "-3.0", "", "NA", "1.2345678E7"], "integer", ["7", "-3", "", "", "12345678"]),
        (["7", "007"], "string", ["7", "007"]),
        (["True", "FALSE", "\\N"], "boolean", ["1", "0", ""]),
        (["true", "1"], "string", ["true", "1"]),
        (["1970-01-02", "1970-01-01T01:00+01"], "timestamp", ["86400000000000", "0"]),
        (["NA", ""], "string", ["NA", ""]),
        (["", "\\N"], None, ["", ""]),
    ],
)
def test_type_of_a_text_column(cells, column_type, texts):
    specification, entries = import_files(write_column("rows.csv", cells))
    assert specification.get_column_types().get("a") == column_type
    assert entries == hash_texts(*texts)


@pytest.mark.parametrize("last_cell", ["007", "unknown"])
@pytest.mark.parametrize("first_cell", ["7.0", "True", ""])
def test_last_cell_of_a_long_file_makes_a_string_column(monkeypatch, first_cell, last_cell):
    monkeypatch.setattr(delimited, "CHUNK_BYTE_COUNT", 1000)
    specification, entries = import_files(
        write_column("rows.csv", [first_cell] * 3000 + [last_cell])
    )
    assert specification.column_types == (("a", "string"),)
    assert entries[-2:] == hash_texts(first_cell, last_cell)


def test_skipped_rows_decide_no_type():
    path = write_file(Path("rows.csv"), "label,a\n1,7.0\nlabel,a\n1,x,y\n0,7\n")
    assert import_files(path, max_invalid_rows=2)[1] == hash_texts("7", "7")


def test_files_of_one_import_share_a_type():
    paths = [write_column("1.csv", ["7.0", ""]), write_column("2.parquet", [7, None])]
    paths.append(write_column("3.parquet", pa.nulls(1)))
    specification, entries = import_files(*paths)
    assert specification.column_types == (("a", "integer"),)
    assert entries == hash_texts("7", "", "7", "", "")
    specification, entries = import_files(*paths, write_column("4.csv", ["x7", "7"]))
    assert specification.column_types == (("a", "string"),)
    assert entries == hash_texts("7.0", "", "7", "", "", "x7", "7")


@pytest.mark.parametrize(
    ("name", "cells", "texts"),
    [
        ("later.csv", ["7.0", "0", "unknown", "-0", "0x7"], ["7", "0", "unknown", "0", "0x7"]),
        ("later.parquet", [7.0, np.nan], ["7", ""]),
        ("later.parquet", pa.nulls(1, pa.timestamp("s")), [""]),
    ],
)
def test_later_import_keeps_the_stored_type(name, cells, texts):
    stored = import_files(write_column("first.parquet", [7]))[0]
    specification, entries = import_files(write_column(name, cells), dataset_specification=stored)
    assert (specification, entries) == (stored, hash_texts(*texts))


@pytest.mark.parametrize("name", ["later.csv", "later.parquet"])
@pytest.mark.parametrize("cell", ["007", "+7", "-07", " 07.0", "00"])
def test_padded_number_is_refused_in_an_integer_column(name, cell):
    model = create_table_model(Path("model"), {"label": [1], "a": [7]})
    path, message = write_column(name, ["7", cell]), "'a' .* leading zero .* --string-columns"
    with pytest.raises(InvalidInputError, match=f"(line 3|row 2): column {message}"):
        import_files(path, dataset_specification=model.metadata.specification)
    for predict, argument in (
        (predict_row, {"a": cell}),
        (predict_table, {"a": ["7", cell]}),
        (predict_file, path),
    ):
        with pytest.raises(InvalidInputError, match=message):
            predict(argument, model)


def test_column_without_values_gets_its_type_later():
    stored = import_files(write_column("first.parquet", [np.nan]))[0]
    later, entries = import_files(write_column("later.csv", ["7.0"]), dataset_specification=stored)
    assert entries == hash_texts("7")
    merged = merge_specifications([("first", stored), ("later", later)])
    assert (stored.get_column_types(), merged.get_column_types()) == ({}, {"a": "integer"})


@pytest.mark.parametrize("name", ["later.csv", "later.parquet"])
def test_text_of_another_type_is_refused(name):
    stored = import_files(write_column("first.parquet", [7]))[0]
    path = write_column(name, ["x7", "x8"])
    with pytest.raises(InvalidInputError, match="'x7', but its stored type is integer"):
        import_files(path, dataset_specification=stored)
    with pytest.raises(ConflictError, match="'a' has the type string, expected integer"):
        merge_specifications([("first", stored), ("later", import_files(path)[0])])


@pytest.mark.parametrize(
    ("trained_cell", "cell"),
    [
        ("17.10", 17.1),
        ("x", True),
        ("x", date(2024, 1, 2)),
        (7, 2.0**53),
        (7, datetime(2024, 1, 2)),
        (datetime(2024, 1, 2), 7),
        (0.1, np.float32(0.1)),
    ],
)
def test_value_of_a_conflicting_type_is_refused_everywhere(trained_cell, cell):
    columns = {"label": [1], "a": [trained_cell]}
    model = create_table_model(Path("model"), columns, categorical_columns="a")
    for predict, argument in (
        (predict_row, {"a": cell}),
        (predict_table, {"a": [cell]}),
        (predict_table, pd.DataFrame({"a": [cell]})),
        (predict_file, write_column("rows", [cell])),
    ):
        with pytest.raises(InvalidInputError, match=r"column 'a' has .*, but its type is"):
            predict(argument, model)


def test_text_of_a_float_that_lost_digits_is_refused():
    path = write_column("rows.csv", [5, "", float(2**60 + 1)])
    with pytest.raises(InvalidInputError, match=r"line 4: column 'a' .* may have lost digits"):
        import_files(path)


@pytest.mark.parametrize(("string_columns", "text"), [((), "3"), (("a",), "03")])
def test_hive_directory_has_the_key_of_its_text(string_columns, text):
    Path("a=03").mkdir()
    path = Path("a=03/rows.csv")
    model = create_table_model(path, "label,b\n1,\n", string_columns=string_columns)
    expected = hash_key(f"a={text}", MODULUS) + model.intercept
    assert predict_file(path, model) == [expected] == [predict_row({"a": text, "b": ""}, model)]


def test_spark_dialect_of_training_applies_to_a_file_that_fits_both():
    row = '1,"a,b\\\\c"\n'
    ambiguous = write_file(Path("ambiguous.csv"), "label,a\n" + row)
    assert import_files(ambiguous)[1] == hash_texts("a,b\\\\c")
    stored, entries = import_files(write_file(Path("spark.csv"), f'label,a\n{row}0,"5\\""\n'))
    assert entries == hash_texts("a,b\\c", '5"')
    assert import_files(ambiguous, dataset_specification=stored)[1] == hash_texts("a,b\\c")


def test_spark_dialect_applies_to_every_chunk(monkeypatch):
    monkeypatch.setattr(delimited, "CHUNK_BYTE_COUNT", 7)
    path = write_file(Path("spark.csv"), 'label,a\n1,"a\\\\b"\n0,"5\\""\n1,"a\\\\b"\n')
    assert import_files(path)[1] == hash_texts("a\\b", '5"', "a\\b")


@pytest.mark.parametrize("content", ["label, 1\n1, x\n0,y \n", "1, x\n0, y\n", "1,x \n0,y \n"])
def test_padding_of_a_whole_file_is_not_text(content):
    entries = import_files(write_file(Path("rows.csv"), content))[1]
    assert entries == [{hash_key("1=x"): 1}, {hash_key("1=y"): 1}]


@pytest.mark.parametrize("name", ["rows.csv", "rows.parquet"])
def test_groups_of_strings_stay_apart(name):
    path, options = write_column(name, ["17.1", "17.10"]), ReadOptions(string_columns="a")
    (batch,) = read_batches(open_source(path, options, group_column="a"), 1)
    assert batch.groups.to_pylist() == ["17.1", "17.10"]


def test_earlier_hashing_version_stores_no_types():
    path = write_column("rows.csv", ["7"])
    assert not describe_source(path, ReadOptions(hashing_version=3)).specification.column_types
    with pytest.raises(InvalidInputError, match="--string-columns does not apply"):
        read_file(path, hashing_version=3, string_columns="a")


@pytest.mark.parametrize("text", ["45293", "45293.5", "1704164645"])
def test_number_is_no_timestamp(text):
    model = create_table_model(Path("model"), "label,a\n1,2024-01-02\n")
    for predict, argument in (
        (predict_row, {"a": text}),
        (predict_table, {"a": [text]}),
        (predict_file, write_column("rows.csv", [text])),
    ):
        with pytest.raises(InvalidInputError, match=f"timestamp, but '{text}' is a number"):
            predict(argument, model)


def test_file_with_text_of_another_type_is_not_scored():
    model = create_table_model(Path("model"), "label,a\n1,true\n")
    with pytest.raises(InvalidInputError, match="'no', but its stored type is boolean"):
        predict_file(write_column("rows.csv", ["yes", "no"]), model)


@pytest.mark.parametrize(
    "cell", ["1_000", "\uff17", np.timedelta64(7, "ns"), np.datetime64(7, "ns")]
)
def test_invalid_number_is_refused_in_rows_and_tables(cell):
    model = create_table_model(Path("model"), "label,a\n1,0.5\n")
    for predict, argument in (predict_row, {"a": cell}), (predict_table, {"a": [cell]}):
        with pytest.raises(InvalidInputError, match="column 'a' has"):
            predict(argument, model)


def test_predict_row_does_not_import_numba():
    columns = {"label": [1], "a": ["x"], "b": [[0.5]], "c": [date(2024, 1, 2)]}
    model = create_table_model(Path("rows"), columns, crosses=[("a", "c")])
    save_model("model.npz", model)
    row = {"a": "x", "b": [0.5], "c": "2024-01-02"}
    program = (
        "import sys; from dualgap import load_model, predict_row\n"
        f"print(predict_row({row}, load_model('model.npz')), 'numba' in sys.modules)"
    )
    output = subprocess.check_output([sys.executable, "-c", program], text=True)
    assert output == f"{predict_row(row, model)} False\n"


def test_uuid_has_one_key_as_text_and_as_the_binary_cell_of_polars():
    uuids = [UUID(int=0), UUID(bytes=b"valid UTF-8 text"), UUID(int=3**80), UUID(int=2**128 - 1)]
    path, cells = Path("uuids.parquet"), pa.array([item.bytes for item in uuids], pa.uuid())
    model = create_table_model(path, {"label": [1] * len(uuids), "a": cells})
    expected = predict_file(path, model)
    assert len(set(expected)) == len(uuids)
    assert predict_table(pl.read_parquet(path), model) == pytest.approx(expected)
    assert predict_file(write_column("uuids.csv", uuids), model) == pytest.approx(expected)
    for cells in uuids, map(str, uuids), [item.bytes for item in uuids]:
        assert [predict_row({"a": cell}, model) for cell in cells] == pytest.approx(expected)


@pytest.mark.parametrize(
    "options", [{"ignore_columns": "a"}, {"hashing_version": 3, "categorical_columns": "a"}]
)
def test_text_without_a_stored_type_keeps_its_groups(options):
    cells = ["17.1", "17.10", "007", "7", "7.0", "True", "true"]
    path = write_file(Path("a.csv"), "label,b,a\n" + "".join(f"1,x,{cell}\n" for cell in cells))
    options = ReadOptions(**options)
    [batch] = read_batches(open_source(path, options, group_column="a"), 1)
    assert batch.groups.to_pylist() == ["17.1", "17.10", "007", "7", "7", "true", "true"]


def test_groups_have_the_names_of_their_values():
    uuid, directory = UUID(int=3**80), Path("logs/hour=03")
    directory.mkdir(parents=True)
    columns = {"label": [1], "id": [uuid.bytes], "tags": [["a"]]}
    model = create_table_model(directory / "polars.parquet", columns)
    pq.write_table(pa.table(columns | {"id": [str(uuid)]}), directory / "text.parquet")
    for column, expected in ("hour", "3"), ("id", str(uuid)):
        groups = evaluate_files([Path("logs")], model, group_column=column)["groups"]
        assert [(group["group"], group["row_count"]) for group in groups] == [(expected, 2)]
    with pytest.raises(InvalidInputError, match="--group-by needs one value per row"):
        evaluate_files([Path("logs")], model, group_column="tags")
