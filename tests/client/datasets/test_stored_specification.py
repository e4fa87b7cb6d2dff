"""Datasets and models store whatever decides their rows, and later commands apply it."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from dualgap import ReadOptions, predict_row, predict_table
from dualgap.errors import InvalidInputError
from dualgap.formats.readers import describe_source
from dualgap.scoring.evaluation import evaluate_files
from tests.formats.comparison import SPARSE_COLUMNS, VECTOR_TYPE, create_model, write_file


@pytest.fixture
def sparse_path(tmp_path):
    pq.write_table(pa.table(SPARSE_COLUMNS), tmp_path / "a.parquet")
    return tmp_path / "a.parquet"


def test_vector_column_is_stored(shared_client, tmp_path, unique_name):
    vectors = {
        name: pa.array([{"type": 1, "values": [sign * scale]} for sign in (1, -1)], VECTOR_TYPE)
        for name, scale in {"features": -50, "scaled": 1}.items()
    }
    path, options = tmp_path / "a.parquet", ReadOptions(ignore_columns=("features",))
    pq.write_table(pa.table({"label": [1, 0], **vectors}), path)
    shared_client.import_files(unique_name, path, options)
    assert not shared_client.import_files(unique_name, path).added
    shared_client.train_model(unique_name, [unique_name])
    model = shared_client.download_model(unique_name)
    assert evaluate_files([path], model) == evaluate_files([path], model, options)
    assert model.metadata.format_version == 3

    other_dataset = f"{unique_name}-unscaled"
    shared_client.import_files(other_dataset, path)
    for run_command in (
        lambda: shared_client.import_files(other_dataset, path, options, replace=True),
        lambda: shared_client.train_model(unique_name, [unique_name, other_dataset]),
        lambda: evaluate_files([path], model, ReadOptions(ignore_columns=("scaled",))),
    ):
        with pytest.raises(InvalidInputError, match="the vector column is"):
            run_command()


@pytest.mark.parametrize("has_older_partition", [False, True])
def test_label_and_weight_columns_of_sparse_rows_are_stored(
    shared_client, tmp_path, sparse_path, unique_name, has_older_partition
):
    if has_older_partition:
        shared_client.import_files(unique_name, write_file(tmp_path / "a.svm", "1 1:1\n"))
    options = ReadOptions(label_column="click", weight_column="weight")
    shared_client.import_files(unique_name, sparse_path, options)
    assert not shared_client.import_files(unique_name, sparse_path).added
    shared_client.train_model(unique_name, [unique_name])
    model = shared_client.download_model(unique_name)
    assert evaluate_files([sparse_path], model) == evaluate_files([sparse_path], model, options)


def test_only_a_replacement_changes_the_weight_column(shared_client, sparse_path, unique_name):
    shared_client.import_files(unique_name, sparse_path)
    options = ReadOptions(weight_column="weight")
    with pytest.raises(InvalidInputError, match="--weight-column 'weight'"):
        shared_client.import_files(unique_name, sparse_path, options)
    shared_client.import_files(unique_name, sparse_path, options, replace=True)
    (partition,) = shared_client.import_files(unique_name, sparse_path).list_partitions()
    assert partition.summary.weight_sum == 6


@pytest.mark.parametrize(
    ("options", "cell"),
    [
        (ReadOptions(numeric_columns=("a-c",)), "2"),
        (ReadOptions(numeric_columns=("2",)), "2"),
        (ReadOptions(categorical_columns=("a-c",)), "2.5"),
    ],
)
def test_range_that_differs_between_files_is_refused(
    shared_client, tmp_path, unique_name, options, cell
):
    for order in ("abc", "acb"):
        write_file(tmp_path / f"{order}.csv", f"label,{','.join(order)}\n1,{cell},{cell},{cell}\n")
    with pytest.raises(InvalidInputError, match="another column order"):
        shared_client.import_files(unique_name, tmp_path, options)


@pytest.mark.parametrize(
    ("options", "template"),
    [
        (ReadOptions(index_base=1), "{} 1:1\n"),
        (ReadOptions(ignore_columns=("id",)), "label,id,site\n{},7,a\n"),
        (ReadOptions(categorical_columns=("os",)), "label,os\n{},1.5\n"),
        (ReadOptions(categorical_columns=("day",)), "label,day\n{},1/2/2024\n"),
        (ReadOptions(numeric_columns=("count",)), "label,count,os\n{},3,1.5\n"),
    ],
)
def test_later_import_needs_no_options(shared_client, tmp_path, unique_name, options, template):
    first, second = (write_file(tmp_path / label, template.format(label)) for label in "01")
    shared_client.import_files(unique_name, first, options)
    (actual,) = shared_client.import_files(unique_name, second).added
    (expected,) = shared_client.import_files(f"{unique_name}-stated", second, options).added
    assert actual.row_identity.digest == expected.row_identity.digest


def test_fraction_in_an_inferred_categorical_column_is_refused(
    shared_client, tmp_path, unique_name
):
    shared_client.import_files(unique_name, write_file(tmp_path / "a", "label,bid\n1,2\n"))
    with pytest.raises(InvalidInputError, match="numeric_columns"):
        shared_client.import_files(unique_name, write_file(tmp_path / "b", "label,bid\n1,2.5\n"))


def test_feature_count_must_equal_the_modulus(shared_client, tmp_path, unique_name):
    path = write_file(tmp_path / "a.csv", "label,site\n1,a\n0,b\n")
    shared_client.import_files(unique_name, path, ReadOptions(feature_count=1000))
    for feature_count in (999, 1001):
        with pytest.raises(InvalidInputError, match="modulus 1000"):
            shared_client.train_model(unique_name, [unique_name], features=feature_count)


def test_row_is_scored_with_fewer_weights_than_the_modulus(tmp_path):
    path = write_file(tmp_path / "a.csv", "label,site\n1,a\n")
    specification = describe_source(path, ReadOptions(feature_count=8)).specification
    model, sites = create_model(np.ones(4), specification=specification), list("abcdefghij")
    expected = predict_table({"site": sites}, model).tolist()
    assert [predict_row({"site": site}, model) for site in sites] == pytest.approx(expected)


def test_dataset_is_not_created_without_rows(shared_client, tmp_path, unique_name):
    with pytest.raises(InvalidInputError, match="neither this file nor another"):
        shared_client.import_files(unique_name, write_file(tmp_path / "a.csv", "label,bid\n\n"))


def test_empty_files_have_no_sampling_rate(shared_client, tmp_path, unique_name):
    for index, rate in enumerate((0.5, 0.25)):
        paths = [
            write_file(tmp_path / f"{index}-rows", f"1 {index}:1\n"),
            write_file(tmp_path / f"{index}-empty", ""),
        ]
        result = shared_client.import_files(unique_name, paths, negative_sampling_rate=rate)
    assert sum(part.summary.row_count for part in result.list_partitions()) == 2


def test_columns_may_be_integer_positions(shared_client, tmp_path, unique_name):
    path = write_file(tmp_path / "a.csv", "click,count,a,b,id\n1,2,x,y,7\n")
    options = ReadOptions(
        label_column=0, numeric_columns=[1], ignore_columns="id", crosses=[(2, 3)]
    )
    shared_client.import_files(unique_name, path, options)
    hashing = shared_client.get_dataset(unique_name).specification.hashing
    assert (hashing.label_column, hashing.numeric_columns) == ("click", ("count",))
    assert (hashing.categorical_columns,) == hashing.crosses == (("a", "b"),)


@pytest.mark.parametrize("feature_count", [None, 10])
def test_larger_feature_count_does_not_keep_a_partial_file(
    shared_client, tmp_path, unique_name, feature_count
):
    malformed = write_file(tmp_path / "a.svm", "0 1:1\nx 0:1\n")
    partial = write_file(tmp_path / "b.svm", "1 1:1\n0 5:1\n")
    shared_client.import_files(unique_name, tmp_path, ReadOptions(None, 2, max_invalid_rows=2))
    options = ReadOptions(feature_count=feature_count, max_invalid_rows=2)
    assert shared_client.import_files(unique_name, malformed, options).skipped
    with pytest.raises(InvalidInputError, match="without 1 rows that exceeded --features 2"):
        shared_client.import_files(unique_name, partial, options, replace=True)
