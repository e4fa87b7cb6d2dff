"""The columns, types and labels that one import or model has stated hold for later files."""

import uuid

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from dualgap import ReadOptions, create_job_options
from dualgap.errors import ConflictError, InvalidInputError
from dualgap.scoring.evaluation import evaluate_files

ROW_COUNT = 300


@pytest.fixture
def write_hour(tmp_path):
    def write_hour(hour, suffix=".parquet", **columns):
        generator = np.random.default_rng(hour)
        table = pa.table(
            {
                "label": generator.integers(0, 2, ROW_COUNT),
                "time": [f"2026-01-05T{hour:02}:00:00Z"] * ROW_COUNT,
                "site": [f"s{index}" for index in generator.integers(0, 20, ROW_COUNT)],
                **{name: values * (ROW_COUNT // len(values)) for name, values in columns.items()},
            }
        )
        path = tmp_path / f"{hour}{suffix}"
        (pq.write_table if suffix == ".parquet" else pyarrow.csv.write_csv)(table, path)
        return path

    return write_hour


@pytest.mark.parametrize("has_holdout", [False, True])
def test_files_of_a_job_have_the_features_of_all_its_sources(
    shared_client, unique_name, write_hour, has_holdout
):
    client, name, old = shared_client, unique_name, f"{unique_name}-old"
    columns = {"device": ["a", "b"], "weight": [2.5]}
    options = ReadOptions(feature_columns="site", time_column="time")
    client.import_files(old, write_hour(0, **columns), options)
    weight_column = "weight" if has_holdout else None
    options = ReadOptions(
        feature_columns=("site", "device"), time_column="time", weight_column=weight_column
    )
    client.import_files(name, write_hour(1, **columns), options)
    client.train_model(name, name)

    validation = {"validation_dataset": old, "l2": ["1/n", "9/n"]} if has_holdout else {}
    datasets = () if has_holdout else (old, name)
    path = write_hour(2, device=["c", "d"], weight=[2.5])
    job = client.submit_job(create_job_options(name, datasets, warm_start=True, **validation), path)
    assert client.wait_for_job(job.options.job_id).state == "certified"
    assert {"c", "d"} <= {item["value"] for item in client.explain_version(name, path, top=99)}
    assert client.download_model(name).metadata.specification.hashing.weight_column == weight_column


def test_string_columns_hold_for_a_column_that_appears_later(
    shared_client, unique_name, write_hour
):
    options = ReadOptions(feature_columns=("site", "zip"), string_columns="zip")
    shared_client.import_files(unique_name, write_hour(0, ".csv"), options)
    shared_client.import_files(unique_name, write_hour(1, ".csv", zip=[90210, 10115]))
    shared_client.import_files(unique_name, write_hour(2, ".csv", zip=["01067", "10115"]))
    types = shared_client.get_dataset(unique_name).specification.get_column_types()
    assert types["zip"] == "string"


@pytest.mark.parametrize("suffix", [".csv", ".parquet"])
def test_attribute_becomes_a_numeric_feature(shared_client, unique_name, write_hour, suffix):
    client, name = shared_client, unique_name
    paths = [write_hour(hour, suffix, floor=[0.25, 1.5]) for hour in range(2)]
    client.import_files(
        name, paths[0], ReadOptions(feature_columns="site", attribute_columns="floor")
    )
    client.train_model(name, name, where={"floor": "0.25"})
    client.import_files(name, paths, ReadOptions(feature_columns=("site", "floor")))
    client.train_model(name, name, where={"floor": "0.25"}, warm_start=True)
    assert (
        client.download_model(name).metadata.specification.get_column_types()["floor"] == "number"
    )
    groups = client.evaluate_version(name, name, group_by="floor")["groups"]
    assert {item["group"]: item["row_count"] for item in groups} == {"0.25": 300, "1.5": 300}


def test_binary_uuids_of_a_column_without_a_type_are_groups(shared_client, unique_name, write_hour):
    identifiers = [uuid.UUID(int=2**127 + index) for index in range(2)]
    path = write_hour(0, shop=[item.bytes for item in identifiers])
    shared_client.import_files(unique_name, path, ReadOptions(feature_columns="site"))
    shared_client.train_model(unique_name, unique_name)
    model = shared_client.download_model(unique_name)
    groups = evaluate_files([path], model, group_column="shop")["groups"]
    assert [item["group"] for item in groups] == list(map(str, identifiers))


@pytest.mark.parametrize("option", ["label_column", "extra_label_columns"])
def test_model_of_sparse_rows_is_evaluated_against_no_other_label(
    shared_client, unique_name, write_hour, option
):
    client, name, holdout = shared_client, unique_name, f"{unique_name}-holdout"
    path = write_hour(0, indices=[[0], [1], [2]], conversion=[0, 1])
    client.import_files(name, path, ReadOptions(**{option: "conversion"}))
    client.train_model(name, name, label_column="conversion")
    client.import_files(holdout, clicks := write_hour(1, indices=[[0], [1], [2]]))
    with pytest.raises(ConflictError, match="label column 'label', but the model has 'conversion'"):
        client.evaluate_version(name, holdout)
    model = client.download_model(name)
    with pytest.raises(InvalidInputError, match="no column 'conversion'"):
        evaluate_files([clicks], model)
    expected = evaluate_files([clicks], model, ReadOptions(label_column="label"))["auc"]
    actual = client.evaluate_version(name, holdout, label_column="label")["auc"]
    assert actual == pytest.approx(expected)
