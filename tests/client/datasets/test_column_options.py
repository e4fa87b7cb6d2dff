"""The columns, types and labels that one import or model has stated hold for later files."""

import uuid

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from dualgap import ReadOptions, create_job_options
from dualgap.errors import ConflictError, InvalidInputError
from dualgap.scoring.evaluation import evaluate_files
from tests.known_issues import KnownIssueError, mark_known_issue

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


def test_new_feature_keeps_the_type_of_its_attribute(shared_client, unique_name, write_hour):
    client, name = shared_client, unique_name
    path = write_hour(0, ".csv", version=["17.1", "17.10", "17.1.2"])
    client.import_files(
        name, path, ReadOptions(feature_columns="site", attribute_columns="version")
    )
    path = write_hour(1, ".csv", version=["17.1", "16.4"])
    options = ReadOptions(feature_columns=("site", "version"))
    with pytest.raises(ConflictError, match="has the type number, expected string"):
        client.import_files(name, path, options)
    client.import_files(name, path, replace(options, string_columns="version"))
    client.train_model(name, name)
    assert client.evaluate_version(name, name, where="version=17.10")["row_count"] == ROW_COUNT // 3


@mark_known_issue("attribute-cannot-become-a-feature")
@pytest.mark.parametrize("suffix", [".csv", ".parquet"])
def test_attribute_becomes_a_numeric_feature(shared_client, unique_name, write_hour, suffix):
    client, name = shared_client, unique_name
    paths = [write_hour(hour, suffix, floor=[0.25, 1.5]) for hour in range(2)]
    client.import_files(
        name, paths[0], ReadOptions(feature_columns="site", attribute_columns="floor")
    )
    client.train_model(name, name, where={"floor": "0.25"})
    try:
        client.import_files(name, paths, ReadOptions(feature_columns=("site", "floor")))
    except ConflictError as error:
        raise KnownIssueError(str(error)) from error
    client.train_model(name, name, where={"floor": "0.25"}, warm_start=True)
    assert (
        client.download_model(name).metadata.specification.get_column_types()["floor"] == "number"
    )
    groups = client.evaluate_version(name, name, group_by="floor")["groups"]
    assert {item["group"]: item["row_count"] for item in groups} == {"0.25": 300, "1.5": 300}


@pytest.mark.parametrize(
    "values",
    [["01067", "10115"], [{"spend": [("a", 1.5)]}]],
    ids=["string", "struct-of-maps"],
)
def test_warm_start_on_files_keeps_the_type_of_an_empty_column(
    shared_client, unique_name, write_hour, values
):
    def train_hour(hour, path):
        options = create_job_options(name, (), job_id=f"{name}-{hour}", warm_start=True)
        job = client.submit_job(options, path)
        assert client.wait_for_job(job.options.job_id).state == "certified"
        return client.download_model(name).metadata.specification

    def write_cells(hour, cells):
        if isinstance(values[0], str):
            return write_hour(hour, ".csv", zip=cells)
        cell_type = pa.struct({"spend": pa.map_(pa.string(), pa.float64())})
        table = pq.read_table(path := write_hour(hour))
        pq.write_table(table.append_column("zip", pa.array(cells * ROW_COUNT, cell_type)), path)
        return path

    client, name = shared_client, unique_name
    expected = train_hour(0, write_cells(0, values))
    empty_path = write_cells(1, [None])
    for _ in range(2):  # The second submission repeats the job id.
        assert train_hour(1, empty_path).get_column_types().keys() == {"site", "time"}
    actual = train_hour(2, write_cells(2, values[-1:]))
    assert (actual.column_types, actual.map_paths) == (expected.column_types, expected.map_paths)


def test_warm_start_keeps_the_role_of_an_empty_column(shared_client, unique_name, write_hour):
    def submit_hour(hour, values):
        options = create_job_options(unique_name, (), warm_start=True)
        job = shared_client.submit_job(options, write_hour(hour, ".csv", version=values))
        assert shared_client.wait_for_job(job.options.job_id).state == "certified"

    submit_hour(0, ["17.1.2", "17"])
    submit_hour(1, [None])
    with pytest.raises(ConflictError, match="--categorical-columns version"):
        submit_hour(2, ["17.1", "16.4"])
    submit_hour(3, ["17.1.2"])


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
