"""Headerless rows that several delimiters fit are split like the rows of the model or dataset."""

import pytest
from msgspec import UNSET, structs

from dualgap.errors import InvalidInputError
from dualgap.formats.readers import describe_source
from dualgap.schema.specification import ReadOptions, merge_specifications
from tests.formats.comparison import create_file_model, create_model, predict_content, write_file


@pytest.fixture
def path(tmp_path):
    return tmp_path / "rows.csv"


@pytest.mark.parametrize("options", [{}, {"delimiter": ","}])
@pytest.mark.parametrize("content", ["a,x; y\n", "a,x; y; z\n", "a,x; y\nb,x; z\n"])
@pytest.mark.parametrize("is_label_absent", [False, True])
def test_semicolons_in_cells_are_not_delimiters(path, options, content, is_label_absent):
    model = create_file_model(path, "1,a,x\n0,b,y\n", **options)
    content *= 2  # A single line of words could be a header.
    expected = predict_content(path, content, model, is_label_absent=True, delimiter=",")
    if not is_label_absent:
        content = "".join(f"1,{line}\n" for line in content.splitlines())
    assert predict_content(path, content, model, is_label_absent=is_label_absent) == expected


@pytest.mark.parametrize("header", ["", "label^site^agent\n"])
def test_undetectable_delimiter_need_not_be_repeated(path, header):
    content = header + "1^a^x,y\n0^b^x,z\n"
    model = create_file_model(path, content, delimiter="^")
    expected = predict_content(path, content, model, delimiter="^")
    assert predict_content(path, content, model) == expected
    stored = model.metadata.specification
    assert describe_source(path, ReadOptions(dataset_specification=stored)).specification == stored


@pytest.mark.parametrize(
    ("content", "delimiter", "is_label_absent"),
    [("a\tx,y\n", "\t", True), ("a;x\n", ";", True), ("1;a,b;x,y\n", ";", False)],
)
def test_another_delimiter_is_still_detected(path, content, delimiter, is_label_absent):
    model = create_file_model(path, "1,a,x\n0,b,y\n")
    options = {"is_label_absent": is_label_absent, "header": False}
    expected = predict_content(path, content, model, delimiter=delimiter, **options)
    assert predict_content(path, content, model, **options) == expected


def test_model_without_a_stored_delimiter_refuses_rows_that_two_delimiters_fit(path):
    model = create_file_model(path, "1,a,x\n0,b,y\n")
    content, options = "a,x; y\n" * 2, {"is_label_absent": True}
    expected = predict_content(path, content, model, **options)
    specification = structs.replace(model.metadata.specification, delimiter=UNSET)
    model = create_model(model.weights, specification=specification)
    with pytest.raises(InvalidInputError, match=r"';' and ','.* --delimiter"):
        predict_content(path, content, model, **options)
    assert predict_content(path, content, model, delimiter=",", **options) == expected
    assert len(predict_content(path, "1,a,x; y; z\n", model)) == 1


def test_files_with_different_delimiters_form_one_dataset(path):
    specifications = [
        (content, describe_source(write_file(path, content), ReadOptions()).specification)
        for content in ("1,a\n", "1;a\n")
    ]
    assert merge_specifications(specifications).delimiter == ";"


@pytest.mark.parametrize(("delimiter", "cell"), [("\t", "Washington, DC"), (",", "a;b")])
def test_single_column_has_the_stored_delimiter(path, delimiter, cell):
    model = create_file_model(path, f"1{delimiter}{cell}\n0{delimiter}Rome\n", delimiter=delimiter)
    content = f"Rome\n{cell}\nRome\n"
    expected = predict_content(path, content, model, is_label_absent=True, delimiter=delimiter)
    assert predict_content(path, content, model, is_label_absent=True) == expected


def test_error_of_an_ambiguous_single_column_names_both_remedies(path):
    model = create_file_model(path, "1\tWashington, DC\n0\tRome\n", delimiter="\t")
    content, options = "Washington, DC\nAustin, TX\n", {"is_label_absent": True, "header": False}
    with pytest.raises(InvalidInputError, match=r"--delimiter.*omit --no-label"):
        predict_content(path, content, model, **options)
    expected = predict_content(path, "1\tWashington, DC\n0\tAustin, TX\n", model)
    assert predict_content(path, content, model, delimiter="\t", **options) == expected
