"""Changes of read options that a dataset of release 0.2.0 did not store."""

import contextlib

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from dualgap import ReadOptions
from dualgap.errors import InvalidInputError
from tests.formats.comparison import VECTOR_TYPE, write_file


def write_row(path, **values):
    types = dict.fromkeys(("features", "scaled"), VECTOR_TYPE)
    columns = {name: pa.array([value], types.get(name)) for name, value in values.items()}
    pq.write_table(pa.table(columns), path)
    return path


def test_new_file_does_not_use_another_label_column(
    shared_client, tmp_path, unique_name, import_like_second_release
):
    old_path = write_row(tmp_path / "a.parquet", label=0, click=1, indices=[1])
    new_path = write_row(tmp_path / "b.parquet", label=0, click=1, indices=[2])
    import_like_second_release(old_path, ReadOptions(label_column="click"))
    with contextlib.suppress(InvalidInputError):
        (partition,) = shared_client.import_files(unique_name, new_path).added
        assert partition.summary.label_sum == 1


def test_new_file_does_not_use_an_ignored_column(
    shared_client, tmp_path, unique_name, import_like_second_release
):
    vectors = {"features": {"type": 1, "values": [50]}, "scaled": {"type": 1, "values": [2]}}
    old_path = write_row(tmp_path / "a.parquet", label=0, **vectors)
    new_path = write_row(tmp_path / "b.parquet", label=1, **vectors)
    import_like_second_release(old_path, ReadOptions(ignore_columns=("features",)))
    with contextlib.suppress(InvalidInputError):
        (partition,) = shared_client.import_files(unique_name, new_path).added
        assert partition.summary.max_absolute_value == 2


def test_file_with_many_numeric_columns_does_not_count_twice(
    shared_client, tmp_path, unique_name, import_like_second_release
):
    values = {f"column_{index}": index for index in range(10, 22)}
    path = write_row(tmp_path / "a.parquet", label=0, indices=[1], **values)
    options = ReadOptions(label_column="column_21", weight_column="column_20")
    import_like_second_release(path, options)
    other_options = ReadOptions(weight_column="")
    with contextlib.suppress(InvalidInputError):
        assert not shared_client.import_files(unique_name, path, other_options).added


def test_omitted_feature_count_does_not_keep_a_partial_file_with_a_malformed_row(
    shared_client, tmp_path, unique_name, import_like_second_release
):
    path = write_file(tmp_path / "a.svm", "0 0:1\n1 1:1\n0 5:1\nx 0:1\n")
    import_like_second_release(path, ReadOptions(None, 2, max_invalid_rows=2))
    with contextlib.suppress(InvalidInputError):
        (partition,) = shared_client.import_files(unique_name, path).list_partitions()
        assert partition.summary.row_count == 3


@pytest.mark.parametrize(
    ("values", "options"),
    [
        ({"indices": [1], "click": 1}, ReadOptions(label_column="label")),
        (
            {name: {"type": 1, "values": [len(name)]} for name in ("features", "scaled")},
            ReadOptions(ignore_columns="scaled"),
        ),
    ],
)
@pytest.mark.parametrize("has_old_file", [False, True])
def test_default_column_is_stated_once_unless_an_old_file_confirms_it(
    shared_client, tmp_path, unique_name, import_like_second_release, values, options, has_old_file
):
    paths = [tmp_path / f"{index}.parquet" for index in range(3)]
    for row_count, path in enumerate(paths, 1):
        table = pq.read_table(write_row(path, label=1, **values))
        pq.write_table(pa.concat_tables([table] * row_count), path)
    import_like_second_release(paths[0])
    if not has_old_file:
        paths[0].unlink()
        with pytest.raises(InvalidInputError, match="does not store"):
            shared_client.import_files(unique_name, paths[1])
    assert shared_client.import_files(
        unique_name, paths[1], ReadOptions() if has_old_file else options
    ).added
    paths[0].unlink(missing_ok=True)
    assert shared_client.import_files(unique_name, paths[2]).added


def test_columns_that_do_not_fit_the_stored_rows_need_no_option(
    shared_client, tmp_path, unique_name, import_like_second_release
):
    values = {"id": 7, "site": "a", "raw": {"type": 1, "values": [1, 2]}}
    path = write_row(tmp_path / "a.parquet", label=1, features={"type": 1, "values": [1]}, **values)
    import_like_second_release(path)
    path.unlink()
    path = write_row(tmp_path / "b.parquet", label=1, features={"type": 1, "values": [2]}, **values)
    assert shared_client.import_files(unique_name, path).added


def test_digest_without_the_label_column_does_not_confirm_the_default(
    shared_client, tmp_path, unique_name, import_like_second_release
):
    """For a vector, the fixture stores the digest of the content alone, as release 0.1.0 did."""
    path = write_row(tmp_path / "a.parquet", label=0, click=1, features={"type": 1, "values": [1]})
    options = ReadOptions(label_column="click")
    import_like_second_release(path, options)
    with pytest.raises(InvalidInputError, match="state --label-column"):
        shared_client.import_files(unique_name, path)
    assert not shared_client.import_files(unique_name, path, options).added
