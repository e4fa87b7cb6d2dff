"""An empty column option does not select the unnamed index column that pandas writes."""

import pytest

from dualgap.formats.readers import describe_source
from dualgap.schema.specification import ReadOptions
from tests.formats.comparison import write_file


@pytest.mark.parametrize("option", ["label_column", "weight_column"])
def test_empty_option_selects_no_column(tmp_path, option):
    path = write_file(tmp_path / "rows.csv", ",label,site\n0,1,a\n1,0,b\n")
    hashing = describe_source(path, ReadOptions(**{option: ""})).specification.hashing
    assert (hashing.label_column, hashing.weight_column) == ("label", None)
