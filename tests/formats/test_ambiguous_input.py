"""Input with two interpretations is read as it was meant, or refused."""

import csv
import enum
from datetime import time

import numpy as np
import pandas as pd
import pytest

from dualgap import ReadOptions, predict_row, predict_table
from dualgap.errors import InvalidInputError
from dualgap.formats.readers import describe_source
from dualgap.schema.specification import FeatureSpecification
from tests.formats.comparison import (
    create_file_model,
    create_model,
    hash_key,
    hash_legacy_key,
    list_entries,
    predict_content,
    read_file,
    write_file,
)


@pytest.fixture
def path(tmp_path):
    return tmp_path / "rows"


def create_trained_model(path, content, keys, **options):
    """Return a model in which only keys have weights."""
    specification = describe_source(write_file(path, content), ReadOptions(**options)).specification
    weights = np.zeros(specification.hashing.modulus)
    find_index = hash_key if specification.hashing.version > 3 else hash_legacy_key
    weights[list(map(find_index, keys))] = 1
    return create_model(weights, "squared", specification)


@pytest.mark.parametrize(("label", "line_count"), [("1", 4), ("1", 100), ("?", 16)])
@pytest.mark.parametrize(
    ("index", "line"), [(1, "1,a,x,extra"), (1, "1"), (1, ",a,x"), (0, '1,"red, or,x')]
)
def test_stray_quotes_around_an_irregular_line_are_refused(path, label, line_count, index, line):
    model = create_file_model(path, "label,query,site\n1,a,x\n")
    lines = [f"{label},{cell},x" for cell in ('"red', *"a" * (line_count - 2), '27"')]
    lines[index] = line
    with pytest.raises(InvalidInputError, match=f"line 2: .* joins {line_count} lines"):
        predict_content(path, "\n".join(["label,query,site", *lines, ""]), model)


def test_stray_quotes_over_three_lines_are_invalid(path):
    write_file(path, 'label,query\n0,a\n1,"red\n1,b\n0,27"\n')
    assert read_file(path, max_invalid_rows=3).row_count == 1


def test_cell_of_two_lines_is_valid_in_a_standard_file(path):
    cells = ['5" disk', "red\n0,27"]
    with path.open("w", newline="") as stream:
        csv.writer(stream).writerows([("label", "query"), *((1, cell) for cell in cells)])
    assert list_entries(read_file(path)) == [{hash_key(f"query={cell}"): 1} for cell in cells]


@pytest.mark.parametrize(("label", "line_count"), [("1", 2), ("?", 2), ("?", 15)])
def test_stray_quotes_are_refused_in_a_file_with_unescaped_quotes(path, label, line_count):
    model = create_file_model(path, "label,query\n1,a\n")
    cells = '"red', *"a" * (line_count - 2), '27"', '5" disk'
    content = "label,query\n" + "".join(f"{label},{cell}\n" for cell in cells)
    with pytest.raises(InvalidInputError, match=f"line 2: .* joins {line_count} lines"):
        predict_content(path, content, model)
    assert len(predict_content(path, 'label,query\n1,"a\nb, c"\n1,5" disk\n', model)) == 2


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
    model = create_file_model(path, "1," * is_label_absent + f"{row}\n")
    content, options = f"{header}\n" + f"{row}\n" * 30, {"is_label_absent": is_label_absent}
    with pytest.raises(InvalidInputError, match="remove line 1, or use --no-header"):
        predict_content(path, content, model, **options)
    assert len(predict_content(path, content, model, header=False, **options)) == 31


def test_title_of_a_headerless_file_is_not_scored(path):
    content = "1,us,5,web\n0,de,6,app\n"
    model = create_file_model(path, content)
    with pytest.raises(InvalidInputError, match="remove line 1"):
        predict_content(path, "Report,,,\n" + content, model)
    assert len(predict_content(path, "?,,,\n" + content, model)) == 3


@pytest.mark.parametrize("row", ["us,2", "us,web"])
@pytest.mark.parametrize("keys", [[], ["1=de", "2=unknown"]])
def test_first_row_of_unique_words_needs_no_header_whatever_the_weights(path, row, keys):
    model = create_trained_model(path, f"1,{row}\n", keys)
    content, options = "de,unknown\n" + f"{row}\n" * 30, {"is_label_absent": True}
    with pytest.raises(InvalidInputError, match="remove line 1, or use --no-header"):
        predict_content(path, content, model, **options)
    assert len(predict_content(path, content, model, header=False, **options)) == 31


def test_single_row_with_a_number_in_a_numeric_column_is_scored(path):
    model = create_file_model(path, "1,us,web,0.5\n")
    assert len(predict_content(path, "de,app,7\n", model, is_label_absent=True)) == 1


@pytest.mark.parametrize(
    ("header", "row", "row_count"),
    [
        ("geo,site", "us,web", 1),
        ("geo,site", "us,web", 10),
        ("id,url", "us,web", 20),
        ("geo", "us", 100),
        ("C1,C2", "a1,b2", 10),
        (",Report", "a,b", 10),
        ("sep=,", "a,b", 10),
    ],
)
def test_header_above_text_columns_is_not_scored(path, header, row, row_count):
    model = create_trained_model(path, f"1,{row}\n", ["1=us", "2=web"])
    content, options = f"{header}\n" + f"{row}\n" * row_count, {"is_label_absent": True}
    with pytest.raises(InvalidInputError, match="remove line 1, or use --no-header"):
        predict_content(path, content, model, **options)
    assert len(predict_content(path, content, model, header=False, **options)) == row_count + 1


@pytest.mark.parametrize(
    "content",
    [
        "fr,web\n" + "us,web\n" * 200 + "de,web\nit,web\n",
        "".join(f"u{index},s{index}\n" for index in range(200)),
        "u9,s9\n" + "u1,s1\n" * 200,
    ],
    ids=range(3),
)
def test_first_row_with_new_categories_is_scored(path, content):
    model = create_trained_model(path, "1,us,web\n", ["1=us", "2=web"])
    assert len(predict_content(path, content, model, is_label_absent=True)) == content.count("\n")


@pytest.mark.parametrize("row_count", [1, 2, 30])
@pytest.mark.parametrize(
    ("header", "row"),
    [("geo,site", "us,site"), ("geo,device,site", "us,phone,site"), ("geo,site", "geo,web")],
)
def test_header_that_names_a_column_like_one_of_its_values_is_not_scored(
    path, header, row, row_count
):
    model = create_file_model(path, f"1,{row}\n")
    content = f"{header}\n" + f"{row}\n" * row_count
    with pytest.raises(InvalidInputError, match="remove line 1, or use --no-header"):
        predict_content(path, content, model, is_label_absent=True)


@pytest.mark.parametrize(
    ("header", "row", "row_count"),
    [
        ("geo,2023,2024", "us,5,7", 1),
        ("geo,2020,2025", "us,0.5,7.25", 1),
        ("2023,2024", "5,7", 3),
        ("geo,2023,2024", "us,1500.5,1700.5", 30),
        ("geo,7,8,9", "us,5,3,1", 30),
    ],
)
def test_header_of_mostly_numbers_is_not_scored(path, header, row, row_count):
    model = create_file_model(path, f"1,{row}\n")
    content = f"{header}\n" + f"{row}\n" * row_count
    with pytest.raises(InvalidInputError, match="remove line 1, or use --no-header"):
        predict_content(path, content, model, is_label_absent=True)


@pytest.mark.parametrize("total", ["Total,,3", "Grand total,,3.5", ",SUM:,3"])
def test_total_row_is_neither_trained_nor_scored(path, total):
    content = "geo,site,label\nus,web,1\nde,app,2\n"
    model = create_file_model(path, content)
    with pytest.raises(InvalidInputError, match=r"line 4: .* may be a total"):
        predict_content(path, f"{content}{total}\n", model)
    with pytest.raises(InvalidInputError, match=r"line 4: .* may be a total"):
        read_file(path)


@pytest.mark.parametrize("rows", ["Total,web,3\n", "Total,,3\nTotal,,1\n", "Total,,3\nus,,1\n"])
def test_total_may_be_a_category(path, rows):
    content = f"advertiser,site,label\nus,web,1\n{rows}"
    assert read_file(write_file(path, content)).row_count == content.count("\n") - 1


def test_table_model_scores_tab_separated_times(path):
    model = create_file_model(path, "1,12:30\n")
    assert predict_content(path, "1\t12:30\n", model) == predict_content(path, "1,12:30\n", model)
    for content in ("1 12:30\n", "1\t12:1\n", "1\t12:30 13:30\n"):
        with pytest.raises(InvalidInputError, match="found feature indices"):
            predict_content(path, content, model)


@pytest.mark.parametrize(
    "content", ["1\t12:30\n", "1\t09:05\t13:00\r\n0\t\t45:10\r\n", "1\t\n" * 30 + "0\t12:30\n"]
)
def test_tab_separated_times_need_a_format(path, content):
    with pytest.raises(InvalidInputError, match="--format csv or --format libsvm"):
        read_file(write_file(path, content))
    assert describe_source(path, ReadOptions(file_format="csv")).specification.hashing


@pytest.mark.parametrize(
    "line", ["1\t12\t13:45", "1\t12:30\t13;45", "x\t12:30\t13:45", "1\t12\t13"]
)
@pytest.mark.parametrize(
    ("line_count", "indices"), [(2, [0]), (3, [1]), (40, [0]), (40, [25]), (40, [3, 4, 30])]
)
def test_malformed_libsvm_lines_do_not_select_tsv(path, line, line_count, indices):
    lines = [line if index in indices else "0\t12:30\t13:45" for index in range(line_count)]
    with pytest.raises(InvalidInputError, match="--format csv or --format libsvm"):
        read_file(write_file(path, "\n".join(lines) + "\n"))
    with pytest.raises(InvalidInputError, match=f"line {indices[0] + 1}:"):
        read_file(path, file_format="libsvm")


def test_truncated_libsvm_line_does_not_select_tsv(path):
    with pytest.raises(InvalidInputError, match="--format csv or --format libsvm"):
        read_file(write_file(path, "\N{BYTE ORDER MARK}+1\t12:30\n-1e0\t12:30\n1\t12"))


@pytest.mark.parametrize(
    ("content", "options", "is_table"),
    [
        ("label\ttime\n1\t12:30\n", {}, True),
        ("1\t12:30\t13:00\tus\n", {}, True),
        ("1\t5\t12:30\n", {}, True),
        ("1\t/p/5\t12:30\n", {}, True),
        ("1\t12:30\t東京\n", {}, True),
        ("true\t12:30\n", {}, True),
        ("label\ttime\n" + "1\t12:30\n" * 40, {}, True),
        ("1\t12:30\t\n" * 40 + "0\t12:30\tus\n" * 2, {}, True),
        ("1\t\t12:30\n0\t5\t12:30\n" * 2, {}, True),
        ("1\t12:30\n", {"header": False}, True),
        ("1\t12:30\n", {"label_column": "0"}, True),
        ("1\t12:30\n", {"index_base": 0}, False),
        ("1\t12:30\n", {"dataset_specification": FeatureSpecification()}, False),
        ("1\t12:30\n" * 50 + "0\t12:1\n", {}, False),
        ("1\t12:30\n0\t12:30\t13:30\n", {}, False),
        ("1\tqid:1\t12:30\n", {}, False),
        ("# rows\n1\t12:30\n", {}, False),
        ("1 12:30\n", {}, False),
    ],
)
def test_content_or_options_decide_the_format_of_times(path, content, options, is_table):
    properties = describe_source(write_file(path, content), ReadOptions(**options))
    assert bool(properties.specification.hashing) == is_table


@pytest.mark.parametrize(
    ("trained_format", "convert_digit"),
    [
        ("7,{}", lambda digit: float(f"7.{digit}")),
        ("7,{}0", "7.{}".format),
        ("7.{}", "7,{}".format),
        (".{}0", lambda digit: digit / 10),
        ("1{}:30", lambda digit: time(10 + digit, 30)),
        ("1{}:30:00", "1{}:30".format),
        (r"a\\{}", r"a\{}".format),
    ],
)
def test_hashing_version_2_refuses_another_spelling(path, trained_format, convert_digit):
    texts = [trained_format.format(digit) for digit in range(1, 10)]
    cells = [convert_digit(digit) for digit in range(1, 10)]
    keys = [f"a={text}" for text in texts]
    model = create_trained_model(path, "label,a\n1,x\n", keys, hashing_version=2)
    assert set(predict_table({"a": texts}, model)) == {1 + model.intercept}
    pd.DataFrame({"a": cells}).to_parquet(path)
    with pytest.raises(InvalidInputError, match="version 2 and was trained on"):
        predict_content(path, path.read_bytes(), model)
    with pytest.raises(InvalidInputError, match="version 2 and was trained on"):
        predict_table({"a": cells}, model)
    if not isinstance(cells[0], str):
        with pytest.raises(InvalidInputError, match="version 2 and was trained on"):
            predict_row({"a": cells[0]}, model)

    # One such cell of free text is a new category, and training may have had both spellings.
    assert predict_table({"a": [str(cells[0]), *texts]}, model)[0] == model.intercept
    keys += [f"a={cell}" for cell in cells[1:]]
    model = create_trained_model(path, "label,a\n1,x\n", keys, hashing_version=2)
    assert predict_table({"a": [str(cells[0])]}, model)[0] == model.intercept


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
    model = create_file_model(path, "label,a\n1,x\n", hashing_version=version)
    member = enum.Enum("Slot", {"TOP": value}, type=type(value)).TOP
    expected = predict_row({"a": value}, model)
    assert predict_table({"a": [member]}, model)[0] == predict_row({"a": member}, model) == expected


@pytest.mark.parametrize("cells", [{0: "x", 1: "y"}, {"x", "y"}, "xy", b"xy"], ids=type)
def test_column_that_is_no_sequence_of_cells_is_refused(path, cells):
    model = create_file_model(path, "label,a\n1,x\n")
    with pytest.raises(InvalidInputError, match="column 'a' has the type"):
        predict_table({"a": cells}, model)
