"""Imports into datasets of release 0.2.0, which stored only some of their read options."""

import shutil

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from dualgap import ReadOptions
from dualgap.errors import InvalidInputError
from tests.formats.comparison import SPARSE_COLUMNS, VECTOR_TYPE, write_file

WEIGHTED = ReadOptions(weight_column="weight")


def write_sparse_file(directory, index, names=tuple(SPARSE_COLUMNS)):
    table = pa.table(SPARSE_COLUMNS | {"indices": [[index]] * 3}).select(names)
    pq.write_table(table, directory / f"{index}.parquet")
    return directory / f"{index}.parquet"


@pytest.mark.parametrize(
    ("options", "other_options"),
    [
        (WEIGHTED, ReadOptions()),
        (ReadOptions(), WEIGHTED),
        (ReadOptions(label_column="click"), ReadOptions()),
        (ReadOptions(label_column="click", weight_column="weight"), ReadOptions()),
    ],
)
def test_file_with_other_targets_does_not_count_twice(
    shared_client, tmp_path, unique_name, import_like_second_release, options, other_options
):
    path = write_sparse_file(tmp_path, 1)
    import_like_second_release(path, options)
    with pytest.raises(InvalidInputError, match="from this path with other rows"):
        shared_client.import_files(unique_name, path, other_options)
    with pytest.raises(InvalidInputError, match="has this file with other"):
        shared_client.import_files(unique_name, path, other_options, append=True)
    assert not shared_client.import_files(unique_name, path, options).added
    assert not shared_client.import_files(unique_name, path).added


def test_file_with_another_vector_column_does_not_count_twice(
    shared_client, tmp_path, unique_name, import_like_second_release
):
    vectors = {
        name: pa.array([{"type": 1, "values": [value]}], VECTOR_TYPE)
        for name, value in {"features": 50, "scaled": 2}.items()
    }
    path, options = tmp_path / "a.parquet", ReadOptions(ignore_columns=("features",))
    pq.write_table(pa.table({"label": [1], **vectors}), path)
    import_like_second_release(path, options)
    with pytest.raises(InvalidInputError, match="has this file with other"):
        shared_client.import_files(unique_name, path, append=True)
    assert not shared_client.import_files(unique_name, path, options).added


@pytest.mark.parametrize(("weight_column", "weight_sum"), [("weight", 6), ("", 3)])
def test_weighted_dataset_needs_its_weight_column_once(
    shared_client, tmp_path, unique_name, import_like_second_release, weight_column, weight_sum
):
    paths = [write_sparse_file(tmp_path, index) for index in range(3)]
    import_like_second_release(paths[0], WEIGHTED)
    with pytest.raises(InvalidInputError, match="state --weight-column"):
        shared_client.import_files(unique_name, paths[1])
    shared_client.import_files(unique_name, paths[1], ReadOptions(weight_column=weight_column))
    (partition,) = shared_client.import_files(unique_name, paths[2]).added
    assert partition.summary.weight_sum == weight_sum


def test_unconfirmed_default_columns_are_not_stored(
    shared_client, tmp_path, unique_name, import_like_second_release
):
    options = ReadOptions(label_column="click")
    import_like_second_release(write_sparse_file(tmp_path, 1), options)
    shared_client.import_files(unique_name, write_sparse_file(tmp_path, 2, ["label", "indices"]))
    assert shared_client.import_files(unique_name, write_sparse_file(tmp_path, 3), options).added


@pytest.mark.parametrize("has_column", [False, True])
def test_only_a_replacement_removes_the_weight_column(
    shared_client, tmp_path, unique_name, has_column
):
    shared_client.import_files(unique_name, write_sparse_file(tmp_path, 1), WEIGHTED)
    path = write_sparse_file(tmp_path, 2, ["label", "indices"] + ["weight"] * has_column)
    options = ReadOptions(weight_column="" if has_column else None)
    with pytest.raises(InvalidInputError, match="--weight-column 'weight'"):
        shared_client.import_files(unique_name, path, options)
    result = shared_client.import_files(unique_name, path, options, replace=True)
    assert [part.summary.weight_sum for part in result.list_partitions()] == [3]


def test_fractions_among_words_keep_their_stored_role(
    shared_client, tmp_path, unique_name, import_like_second_release
):
    content = "label,os\n" + "1,unknown\n" * 7 + "0,14.1\n0,15.2\n"
    options = ReadOptions(hashing_version=2, categorical_columns=("os",))
    import_like_second_release(write_file(tmp_path / "a", content), options)
    path = write_file(tmp_path / "b", content + "1,14.1\n")
    assert shared_client.import_files(unique_name, path).added


@pytest.mark.parametrize("max_invalid_rows", [0, 2])
def test_omitted_feature_count_does_not_keep_a_partial_file(
    shared_client, tmp_path, unique_name, import_like_second_release, max_invalid_rows
):
    malformed = write_file(tmp_path / "a.svm", "0 1:1\nx 0:1\n")
    partial = write_file(tmp_path / "b.svm", "1 1:1\n0 5:1\n")
    import_like_second_release(tmp_path, ReadOptions(None, 2, max_invalid_rows=2))
    options = ReadOptions(max_invalid_rows=max_invalid_rows)
    assert shared_client.import_files(unique_name, malformed, options).skipped
    with pytest.raises(InvalidInputError, match="without 1 rows that exceeded --features 2"):
        shared_client.import_files(unique_name, partial, options)


def test_file_with_many_numeric_columns_does_not_count_twice(
    shared_client, tmp_path, unique_name, import_like_second_release
):
    columns = {f"c{index}": [1.0, index + 2.0, 3.0] for index in range(12)}
    pq.write_table(pa.table({"indices": [[1]] * 3, **columns}), path := tmp_path / "rows.parquet")
    import_like_second_release(path, ReadOptions(label_column="c11", weight_column="c10"))
    other_options = ReadOptions(label_column="c0", weight_column="c1")
    copy = shutil.copy(path, tmp_path / "copy.parquet")
    for file in (path, copy):
        with pytest.raises(InvalidInputError, match=r"other rows|the same features"):
            shared_client.import_files(unique_name, file, other_options)
