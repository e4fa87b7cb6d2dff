"""An empty column option does not select the unnamed index column that pandas writes."""

import argparse

import pytest

from dualgap.cli.read_options import add_read_arguments
from dualgap.formats.readers import describe_source
from dualgap.schema.specification import ReadOptions
from tests.formats.comparison import write_file


@pytest.mark.parametrize("option", ["label_column", "weight_column"])
def test_empty_option_selects_no_column(tmp_path, option):
    path = write_file(tmp_path / "rows.csv", ",label,site\n0,1,a\n1,0,b\n")
    hashing = describe_source(path, ReadOptions(**{option: ""})).specification.hashing
    assert (hashing.label_column, hashing.weight_column) == ("label", None)


@pytest.mark.parametrize("text", ["", " , "])
def test_empty_feature_columns_are_refused(capsys, text):
    parser = argparse.ArgumentParser()
    add_read_arguments(parser)
    with pytest.raises(SystemExit):
        parser.parse_args(["--feature-columns", text])
    assert "lists no column" in capsys.readouterr().err
