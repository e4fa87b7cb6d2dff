"""A file of one column gets a prediction for each line, even if all its cells are missing."""

import pytest

from tests.formats.comparison import create_file_model, predict_content


@pytest.mark.parametrize("name", ["rows.csv", "rows.tsv"])
@pytest.mark.parametrize("content", ["", "\n", "\n\n\n", "\r\n\r\n", '""\n', '""\n""\n'])
def test_each_blank_line_is_scored(tmp_path, name, content):
    model = create_file_model(tmp_path / name, "1,a\n0,b\n")
    expected = predict_content(tmp_path / name, "a\na\n" + content, model, is_label_absent=True)[2:]
    assert len(expected) == content.count("\n")
    assert predict_content(tmp_path / name, content, model, is_label_absent=True) == expected
