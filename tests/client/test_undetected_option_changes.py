"""Changes of read options that an import into a dataset of release 0.2.0 does not detect.

Each test accepts either a refusal or a correct import.
"""

import contextlib

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from dualgap import ReadOptions
from dualgap.errors import InvalidInputError
from tests.client import test_unrecorded_options
from tests.data.comparison import write_file
from tests.data.test_directories import VECTOR_TYPE

import_like_second_release = test_unrecorded_options.import_like_second_release


def write_row(path, **values):
    types = dict.fromkeys(("features", "scaled"), VECTOR_TYPE)
    columns = {name: pa.array([value], types.get(name)) for name, value in values.items()}
    pq.write_table(pa.table(columns), path)
    return path


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="0.2.0 stored no label column")
def test_new_file_does_not_use_another_label_column(
    shared_client, tmp_path, unique_name, import_like_second_release
):
    old_path = write_row(tmp_path / "a.parquet", label=0, click=1, indices=[1])
    new_path = write_row(tmp_path / "b.parquet", label=0, click=1, indices=[2])
    import_like_second_release(old_path, ReadOptions(label_column="click"))
    with contextlib.suppress(InvalidInputError):
        (partition,) = shared_client.import_files(unique_name, new_path).added
        assert partition.summary.label_sum == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="0.2.0 stored no vector column")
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only 64 choices are compared")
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a failed parse skips the file")
def test_omitted_feature_count_does_not_keep_a_partial_file_with_a_malformed_row(
    shared_client, tmp_path, unique_name, import_like_second_release
):
    path = write_file(tmp_path / "a.svm", "0 0:1\n1 1:1\n0 5:1\nx 0:1\n")
    import_like_second_release(path, ReadOptions(None, 2, max_invalid_rows=2))
    with contextlib.suppress(InvalidInputError):
        (partition,) = shared_client.import_files(unique_name, path).list_partitions()
        assert partition.summary.row_count == 3
