"""pyarrow removes a byte order mark from the start of every chunk that it parses."""

from dualgap import ReadOptions
from dualgap.formats.readers import read_rows


def read_indices(path, text):
    path.write_text(text, encoding="utf-8")
    (rows,) = read_rows(str(path), ReadOptions(label_column="clicked"))
    return rows.binary_indices.tolist()


def test_equal_cells_with_a_byte_order_mark_have_one_key(tmp_path):
    first, second = read_indices(tmp_path / "rows.csv", "site,clicked\n" + "\ufeffa,1\n" * 2)
    assert first == second


def test_rows_with_a_byte_order_mark_can_be_appended_to_a_header(tmp_path):
    first, second = read_indices(tmp_path / "rows.csv", "clicked,site\n\ufeff1,a\n0,a\n")
    assert first == second
