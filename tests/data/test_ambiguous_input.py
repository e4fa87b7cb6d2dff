"""Input with two interpretations is read as it was meant, or refused."""

import csv
import enum

import pandas as pd
import pytest

from dualgap import predict_row, predict_table
from dualgap.errors import InvalidInputError
from tests.data.comparison import hash_key, list_entries, read_file, write_file
from tests.data.test_row_accounting import create_table_model, predict_content


@pytest.fixture
def path(tmp_path):
    return tmp_path / "rows"


def mark_open_bug(name, raises=AssertionError):
    return pytest.mark.xfail(strict=True, raises=raises, reason=f"journal/bug-{name}.md")


@pytest.mark.parametrize(("label", "line_count"), [("1", 4), ("1", 100), ("?", 16)])
@pytest.mark.parametrize(
    ("index", "line"), [(1, "1,a,x,extra"), (1, "1"), (1, ",a,x"), (0, '1,"red, or,x')]
)
def test_stray_quotes_around_an_irregular_line_are_refused(path, label, line_count, index, line):
    model = create_table_model(path, "label,query,site\n1,a,x\n")
    lines = [f"{label},{cell},x" for cell in ('"red', *"a" * (line_count - 2), '27"')]
    lines[index] = line
    with pytest.raises(InvalidInputError, match=f"line 2: .* joins {line_count} lines"):
        predict_content(path, "\n".join(["label,query,site", *lines, ""]), model)


@pytest.mark.parametrize("line_count", [pytest.param(2, marks=mark_open_bug("stray-quotes")), 3])
def test_stray_quotes_over_few_lines_are_invalid(path, line_count):
    write_file(path, 'label,query\n0,a\n1,"red\n' + "1,b\n" * (line_count - 2) + '0,27"\n')
    assert read_file(path, max_invalid_rows=line_count).row_count == 1


def test_prose_with_commas_is_one_cell(path):
    cell = "\n".join(["one, two", "three,", "four", "5, six"] * 10)
    with path.open("w", newline="") as stream:
        csv.writer(stream).writerows([("label", "text"), (1, cell)])
    assert list_entries(read_file(path)) == [{hash_key(f"text={cell}"): 1}]


@pytest.mark.parametrize(
    ("header", "row", "is_label_absent"),
    [
        ("0,1,2,3", "1,us,5,web", False),
        ("0,1,2,3", "1,7,5,9", False),
        ("0,1,2", "1,us,5", False),
        ("0,1", "1,us", False),
        ("0,1,2", "us,5,web", True),
        ("1,2,3", "us,5,web", True),
        ("geo,slot,2024", "us,5,web", True),
        ("geo,slot,2024", "us,5,7", True),
    ],
)
def test_header_with_numbers_is_not_scored(path, header, row, is_label_absent):
    model = create_table_model(path, "1," * is_label_absent + f"{row}\n")
    content, options = f"{header}\n" + f"{row}\n" * 30, {"is_label_absent": is_label_absent}
    with pytest.raises(InvalidInputError, match="remove line 1, or use --no-header"):
        predict_content(path, content, model, **options)
    assert len(predict_content(path, content, model, header=False, **options)) == 31


def test_title_of_a_headerless_file_is_not_scored(path):
    content = "1,us,5,web\n0,de,6,app\n"
    model = create_table_model(path, content)
    with pytest.raises(InvalidInputError, match="remove line 1"):
        predict_content(path, "Report,,,\n" + content, model)
    assert len(predict_content(path, "?,,,\n" + content, model)) == 3


@mark_open_bug("ambiguous-first-row", InvalidInputError)
def test_first_row_of_unique_words_is_scored(path):
    model = create_table_model(path, "1,us,6\n")
    assert len(predict_content(path, "de,unknown\nus,2\n", model, is_label_absent=True)) == 2


@mark_open_bug("ambiguous-first-row", pytest.fail.Exception)
def test_header_above_text_columns_is_not_scored(path):
    model = create_table_model(path, "1,us,web\n")
    with pytest.raises(InvalidInputError):
        predict_content(path, "geo,site\nus,web\n", model, is_label_absent=True)


def test_table_model_scores_tab_separated_times(path):
    model = create_table_model(path, "1,12:30\n")
    assert predict_content(path, "1\t12:30\n", model) == predict_content(path, "1,12:30\n", model)
    for content in ("1 12:30\n", "1\t12:1\n", "1\t12:30 13:30\n"):
        with pytest.raises(InvalidInputError, match="found feature indices"):
            predict_content(path, content, model)


@mark_open_bug("times-resemble-libsvm")
def test_tab_separated_times_are_a_table(path):
    rows = read_file(write_file(path, "1\t12:30\n"))
    assert list_entries(rows) == [{hash_key("1=12:30:00"): 1}]


@mark_open_bug("version-2-spellings")
@pytest.mark.parametrize(
    "cells", [("7,5", 7.5), (".50", 0.5), ("12:30", "12:30:00"), ("NaN", None), (r"a\\b", r"a\b")]
)
def test_hashing_version_2_gives_a_value_one_key(path, cells):
    model = create_table_model(path, "label,a\n1,x\n", hashing_version=2)
    assert len({predict_row({"a": cell}, model) for cell in cells}) == 1


@pytest.mark.parametrize("separator", [b"\n", b"\r\n", bytes(2**20 + 5)], ids=len)
def test_separated_parquet_files_are_refused(path, separator):
    parts = [pd.DataFrame({"label": [0, 1], "site": site}).to_parquet() for site in "ab"]
    with pytest.raises(InvalidInputError, match=f"starts at byte {len(parts[0])};"):
        read_file(write_file(path, separator.join(parts)))


def test_parquet_signature_in_a_cell_is_valid(path):
    sites = ["", "PAR1", "", "PAR1PAR1", "", "PAR1" + "x" * 60]
    frame = pd.DataFrame({"label": 1, "site": sites})
    frame.to_parquet(path, compression=None, use_dictionary=False)
    assert read_file(path).row_count == len(sites)


@pytest.mark.parametrize("version", [1, 2, 3])
@pytest.mark.parametrize("value", [3, 2.5, "top"])
def test_enumeration_member_has_the_key_of_its_value(path, value, version):
    model = create_table_model(path, "label,a\n1,x\n", hashing_version=version)
    member = enum.Enum("Slot", {"TOP": value}, type=type(value)).TOP
    expected = predict_row({"a": value}, model)
    assert predict_table({"a": [member]}, model)[0] == predict_row({"a": member}, model) == expected


@pytest.mark.parametrize("cells", [{0: "x", 1: "y"}, {"x", "y"}, "xy", b"xy"], ids=type)
def test_column_that_is_no_sequence_of_cells_is_refused(path, cells):
    model = create_table_model(path, "label,a\n1,x\n")
    with pytest.raises(InvalidInputError, match="column 'a' has the type"):
        predict_table({"a": cells}, model)
