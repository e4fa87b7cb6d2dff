import os

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from dualgap.errors import InvalidInputError
from dualgap.formats import npz, parquet
from dualgap.formats.readers import list_partition_files
from tests.formats.comparison import list_entries, read_file, write_file

ARRAYS = {
    "data": [1, 2, 3, 1],
    "indices": [2, 0, 1, 1],
    "indptr": [0, 2, 2, 3, 4],
    "shape": [4, 3],
    "labels": [1, 0, 1, 0],
    "sample_weights": [1, 2, 0, 4],
}
COLUMNS = {
    "label": [1, 0, 1, 0],
    "weight": [1, 2, 0, 4],
    "indices": [[2, 0], None, [1], [1]],
    "values": [[1, 2], [], [3], [1]],
}


def assert_expected_rows(rows):
    assert list_entries(rows) == [{0: 2, 2: 1}, {}, {1: 1}]
    assert (rows.labels.tolist(), rows.weights.tolist()) == ([1, 0, 0], [1, 2, 4])


@pytest.fixture(autouse=True, params=["one_batch", "many_batches"])
def set_batch_size(request, monkeypatch):
    if request.param == "many_batches":
        monkeypatch.setattr(npz, "OFFSET_READ_COUNT", 3)
        monkeypatch.setattr(npz, "BATCH_ENTRY_COUNT", 1)
        monkeypatch.setattr(parquet, "MAX_WHOLE_GROUP_VALUE_COUNT", 1)
        monkeypatch.setattr(parquet, "BATCH_VALUE_COUNT", 1)


@pytest.mark.parametrize("dtype", ["<i8", ">i4", "u1", "<u8"])
@pytest.mark.parametrize("save_arrays", [np.savez, np.savez_compressed])
def test_npz_is_read(tmp_path, save_arrays, dtype):
    save_arrays(tmp_path / "a.npz", **{name: np.array(ARRAYS[name], dtype) for name in ARRAYS})
    assert_expected_rows(read_file(tmp_path / "a.npz"))


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"labels": None}, "no array 'labels'"),
        ({"labels": [1, 0]}, "'labels' has shape"),
        ({"labels": [[1, 0], [1, 0]]}, "'labels' has shape"),
        ({"labels": np.array([1, 0, 1, 0], object)}, "dtype object"),
        ({"indices": [2, 0, 1, 3]}, "row 4: feature index 3"),
        ({"indices": [2, 0, 1, -1]}, "row 4: feature index -1"),
        ({"indices": [2, 0, 1, 2**32]}, "row 4: feature index 4294967296"),
        ({"indptr": [0, 2, 1, 3, 4]}, "row 2: indptr"),
        ({"indptr": [1, 2, 2, 3, 4]}, "indptr starts at 1"),
        ({"indptr": [0, 2, 2, 3, 3]}, "indptr ends at 3"),
        ({"indptr": [0, 2, 2, 3, 9]}, "shorter than indptr"),
        ({"data": [1, 2, 3, np.nan]}, "row 4: feature value NaN"),
        ({"format": b"csc"}, "format is csc"),
        ({"shape": [4, 2**40]}, "exceeds the limit"),
    ],
)
def test_invalid_npz_is_refused(tmp_path, changes, message):
    arrays = {name: array for name, array in (ARRAYS | changes).items() if array is not None}
    np.savez(tmp_path / "a.npz", **arrays)
    with pytest.raises(InvalidInputError, match=f"a.npz.*{message}"):
        read_file(tmp_path / "a.npz", thread_count=2)


def test_sparse_parquet_is_read(tmp_path):
    pq.write_table(pa.table(COLUMNS), tmp_path / "a", row_group_size=3)
    assert_expected_rows(read_file(tmp_path / "a", weight_column="weight"))
    pq.write_table(pa.table(COLUMNS).drop_columns("values"), tmp_path / "a")
    assert list_entries(read_file(tmp_path / "a")) == [{0: 1, 2: 1}, {}, {1: 1}, {1: 1}]
    pq.write_table(pa.table(COLUMNS).slice(0, 0), tmp_path / "a")
    assert read_file(tmp_path / "a").row_count == 0


@pytest.mark.parametrize(
    ("name", "last_cell", "message"),
    [
        ("indices", [None], "index is null"),
        ("indices", [2**32], "index 4294967296"),
        ("values", [1, 2], "differ in length"),
        ("values", [None], "value NaN"),
        ("label", None, "'label' has no value"),
    ],
)
def test_invalid_sparse_parquet_is_refused(tmp_path, name, last_cell, message):
    pq.write_table(pa.table(COLUMNS | {name: [*COLUMNS[name][:-1], last_cell]}), tmp_path / "a")
    with pytest.raises(InvalidInputError, match=f"a, row 4: .*{message}"):
        read_file(tmp_path / "a")


def test_text_value_that_is_no_number_is_reported_with_its_row(tmp_path):
    columns = {"label": [1, 0], "indices": [[0, 1]] * 2, "values": [["1", "2"], ["3", "x"]]}
    pq.write_table(pa.table(columns), tmp_path / "a")
    with pytest.raises(InvalidInputError, match="a, row 2: column 'values' has 'x'"):
        read_file(tmp_path / "a")


@pytest.mark.parametrize("create_type", [pa.large_list, pa.list_view, pa.large_list_view])
def test_every_list_type_is_read(tmp_path, create_type):
    lists = {
        name: pa.array(COLUMNS[name], create_type(pa.int32())) for name in ("indices", "values")
    }
    try:
        pq.write_table(pa.table(COLUMNS | lists), tmp_path / "a")
    except pa.ArrowNotImplementedError:
        pytest.skip(f"pyarrow {pa.__version__} does not write this type")
    assert_expected_rows(read_file(tmp_path / "a", weight_column="weight"))


@pytest.mark.parametrize("name", ["a.npz", "a.parquet"])
def test_corrupt_files_raise_only_invalid_input(tmp_path, name):
    np.savez(tmp_path / "a.npz", **ARRAYS)
    pq.write_table(pa.table(COLUMNS), tmp_path / "a.parquet", store_schema=False)
    content = (tmp_path / name).read_bytes()
    with pytest.raises(InvalidInputError, match=name):
        read_file(write_file(tmp_path / name, content[:-10]))
    for position in range(0, len(content), 3):
        path = tmp_path / f"{position}-{name}"
        try:
            rows = read_file(
                write_file(path, content[:position] + b"\x0f" + content[position + 1 :])
            )
        except InvalidInputError as error:
            assert name in str(error)
        else:
            assert rows.row_count >= 3


def test_directories_are_expanded(tmp_path):
    for name in ("b", "day=1/a", "_SUCCESS", ".b.crc", "_temporary/c"):
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).touch()
    assert list_partition_files([tmp_path, tmp_path / "b"]) == [
        tmp_path / "b",
        tmp_path / "day=1/a",
    ]


def test_unusable_paths_are_refused(tmp_path):
    with pytest.raises(InvalidInputError, match="no data files"):
        list_partition_files([tmp_path])
    with pytest.raises(InvalidInputError, match="missing: cannot read: No such file"):
        list_partition_files([tmp_path / "missing"])
    os.mkfifo(tmp_path / "pipe")
    with pytest.raises(InvalidInputError, match="pipe is not a regular file"):
        list_partition_files([tmp_path])


def test_row_groups_count_if_the_footer_has_no_row_count(tmp_path):
    pq.write_table(pa.table({"label": [1] * 21, "a": ["x"] * 21}), path := tmp_path / "rows")
    content, count_field = path.read_bytes(), b"\x16\x2a\x19"  # Thrift: the i64 21, then a list.
    footer_start = len(content) - 8 - int.from_bytes(content[-8:-4], "little")
    position = content.index(count_field, footer_start) + 1
    path.write_bytes(content[:position] + b"\0" + content[position + 1 :])
    assert pq.read_metadata(path).num_rows == 0
    assert read_file(path).row_count == 21
