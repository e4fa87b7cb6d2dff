"""A model has no features of a column or cross that none of its training rows has."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec import UNSET
from msgspec.structs import replace
from scipy.special import logit

from dualgap import ReadOptions, create_job_options, predict_row, predict_table
from dualgap.errors import ConflictError
from dualgap.operations.dataset_evaluation import validate_dataset
from dualgap.scoring.evaluation import evaluate_files
from tests.known_issues import KnownIssueError, mark_known_issue

ROW_COUNT, START_TIME = 800, 1_767_571_200
# Nearly every index has a weight, so that any further key changes a prediction.
OPTIONS = ReadOptions(
    feature_count=64,
    feature_columns=("user", "price", "tags"),
    time_column="time",
    attribute_columns=("market", "device"),
    extra_label_columns=("conversion",),
)
INDICES = np.arange(ROW_COUNT)
IS_GERMAN, IS_PHONE, IS_LATE, HAS_CONVERSION = (INDICES >> bit & 1 == 1 for bit in range(4))
EVERY_ROW = np.ones(ROW_COUNT, bool)


def create_table(seed, has_values=EVERY_ROW, hours=0):
    generator = np.random.default_rng(seed)
    times = START_TIME + 3600 * hours + INDICES
    return pa.table(
        {
            "label": generator.integers(0, 2, ROW_COUNT),
            "conversion": pa.array(generator.integers(0, 2, ROW_COUNT), mask=~HAS_CONVERSION),
            "time": pa.array(times, pa.timestamp("s")),
            "market": np.where(IS_GERMAN, "de", "fr"),
            "device": np.where(IS_PHONE, "phone", "tablet"),
            "user": [f"u{user}" for user in generator.integers(0, 500, ROW_COUNT)],
            "price": pa.array(1 + generator.random(ROW_COUNT), mask=~has_values),
            "tags": [["a", "b"] if flag else [] for flag in has_values],
        }
    )


def depends_on_columns(client, name):
    model, table = client.download_model(name), create_table(9)
    predictions = predict_table(table, model)
    assert predict_row(table.to_pylist()[0], model) == pytest.approx(predictions[0])
    return not np.array_equal(predictions, predict_table(create_table(9, ~EVERY_ROW), model))


@pytest.mark.parametrize(
    ("is_selected", "selection"),
    [
        (IS_GERMAN, {"where": {"market": "de"}}),
        (IS_GERMAN & IS_PHONE, {"where": {"market": "de", "device": "phone"}}),
        (HAS_CONVERSION, {"label_column": "conversion"}),
    ],
    ids=["condition", "conditions", "label"],
)
def test_column_of_unselected_rows_has_no_features(
    shared_client, unique_name, is_selected, selection
):
    client, name = shared_client, unique_name
    client.import_table(name, create_table(0, ~is_selected), OPTIONS)
    client.train_model(name, name, **selection)
    assert not depends_on_columns(client, name)
    assert client.evaluate_version(name, name, **selection)["row_count"] == is_selected.sum()

    client.import_table(name, create_table(1, np.flatnonzero(is_selected)[-1] == INDICES))
    with pytest.raises(ConflictError, match="features of price; tags, which had no values"):
        client.evaluate_version(name, name, **selection)
    client.train_model(name, name, warm_start=True, **selection)
    assert depends_on_columns(client, name)


@pytest.mark.parametrize("selection", [{"where": "market=de"}, {"label_column": "conversion"}])
def test_partition_without_selected_rows_refuses_no_evaluation(
    shared_client, unique_name, selection
):
    client, name = shared_client, unique_name
    client.import_table(name, create_table(0).filter(~IS_GERMAN & ~HAS_CONVERSION), OPTIONS)
    client.import_table(name, create_table(1, ~EVERY_ROW), OPTIONS)
    client.train_model(name, name, **selection)
    assert client.evaluate_version(name, name, **selection)["row_count"] == ROW_COUNT // 2
    with pytest.raises(ConflictError, match="features of price; tags"):
        client.evaluate_version(name, name, label_column="label", where="market=fr")


@pytest.mark.parametrize("is_one_file", [False, True])
def test_column_of_expired_rows_has_no_features(shared_client, unique_name, is_one_file):
    client, name = shared_client, unique_name
    first = create_table(0, ~IS_LATE, IS_LATE) if is_one_file else create_table(0)
    client.import_table(name, first, OPTIONS, window="2h")
    client.train_model(name, name)
    assert depends_on_columns(client, name)
    client.import_table(name, create_table(1, ~EVERY_ROW, 2), window="2h")
    client.train_model(name, name, warm_start=True)
    assert not depends_on_columns(client, name)
    assert client.evaluate_version(name, name)["row_count"] == ROW_COUNT * (2 + is_one_file) // 2


def test_features_that_no_partition_has_gained_are_omitted(shared_client, unique_name, tmp_path):
    client, name = shared_client, unique_name
    first = replace(OPTIONS, feature_columns=("user", "market"))
    extended = ReadOptions(
        feature_columns=("user", "market", "price"), crosses=[("market", "user")]
    )
    pq.write_table(create_table(0), path := tmp_path / "0.parquet")
    client.import_files(name, path, first)
    client.train_model(name, name)
    expected = predict_table(create_table(9), client.download_model(name))
    client.import_files(name, path, extended)
    client.train_model(name, name)
    actual = predict_table(create_table(9), client.download_model(name))
    assert actual == pytest.approx(expected, abs=0.01)

    job = client.submit_job(create_job_options(name, (), warm_start=True), path)
    assert client.wait_for_job(job.options.job_id).state == "certified"
    features = client.download_model(name).metadata.specification.list_typed_features()
    assert features == {("user",), ("market",), ("price",), ("market", "user")}


def test_cross_of_required_columns_is_omitted(shared_client, unique_name, tmp_path):
    client, name, table = shared_client, unique_name, create_table(0).select(["label", "user"])
    options = ReadOptions(feature_count=64, crosses=[("app", "page")])

    def add_columns(has_app, has_page):
        columns = {"app": np.where(has_app, "a", ""), "page": np.where(has_page, "p", "")}
        return pa.table(table.to_pydict() | columns)

    client.import_table(name, add_columns(IS_PHONE, ~IS_PHONE), options)
    client.train_model(name, name)
    client.train_model(name, name, warm_start=True)
    assert client.evaluate_version(name, name)["row_count"] == ROW_COUNT
    model, flags = client.download_model(name), (~EVERY_ROW, EVERY_ROW)
    neither, page, app, both = (
        logit(predict_table(add_columns(first, second), model))
        for first in flags
        for second in flags
    )
    assert both == pytest.approx(app + page - neither, abs=1e-5)

    pq.write_table(add_columns(EVERY_ROW, EVERY_ROW), path := tmp_path / "both.parquet")
    assert evaluate_files([path], model, options) == evaluate_files([path], model)
    job = client.submit_job(create_job_options(name, (), warm_start=True), path)
    assert client.wait_for_job(job.options.job_id).state == "certified"
    assert client.download_model(name).metadata.specification.hashing.crosses == (("app", "page"),)


def compute_log_loss(client, name, table):
    predictions = predict_table(table, client.download_model(name))
    return -np.log(np.where(table["label"], predictions, 1 - predictions)).mean()


def select_penalty(client, name, training_has_values, holdout_has_values):
    """Return the best holdout loss of the market de, and the published model's on the same rows."""
    holdout = create_table(1, holdout_has_values, 1)
    client.import_table(name, create_table(0, training_has_values), OPTIONS)
    client.import_table(f"{name}-holdout", holdout, OPTIONS)
    version = client.train_model(
        name, name, l2=["1/n", "9/n"], validation_dataset=f"{name}-holdout", where={"market": "de"}
    )
    loss = min(item.holdout_loss for item in client.get_job(version.job).job.candidates)
    return loss, compute_log_loss(client, name, holdout.filter(IS_GERMAN))


def test_holdout_may_have_a_new_column_in_unselected_rows(shared_client, unique_name):
    actual, expected = select_penalty(shared_client, unique_name, ~EVERY_ROW, ~IS_GERMAN)
    assert actual == pytest.approx(expected)


def test_refused_holdout_is_accepted_without_its_new_columns(shared_client, unique_name):
    client, name, holdout = shared_client, unique_name, create_table(1, hours=1)
    options = ReadOptions(feature_count=64, time_column="time", ignore_columns="conversion")
    client.import_table(name, create_table(0, ~EVERY_ROW), options)
    client.import_table(f"{name}-all", holdout, options)
    with pytest.raises(ConflictError, match=r"features of price; tags.*--feature-columns"):
        client.train_model(name, name, l2=["1/n", "9/n"], validation_dataset=f"{name}-all")
    options = replace(options, feature_columns=("user", "market", "device"))
    client.import_table(f"{name}-old", holdout, options)
    version = client.train_model(name, name, l2=["1/n", "9/n"], validation_dataset=f"{name}-old")
    actual = min(item.holdout_loss for item in client.get_job(version.job).job.candidates)
    assert actual == pytest.approx(compute_log_loss(client, name, holdout))


def validate_earlier_holdout(client, name):
    """Release 0.4.0 stored the type of an empty Parquet column, and no feature_presence."""
    client.import_table(name, create_table(0, ~EVERY_ROW), OPTIONS)
    dataset = client.get_dataset(name)
    types = (("tags", "list<string>"), *dataset.specification.column_types)
    holdout = replace(
        dataset,
        specification=replace(dataset.specification, column_types=tuple(sorted(types))),
        partitions=tuple(replace(part, feature_presence=UNSET) for part in dataset.partitions),
    )
    validate_dataset("holdout", holdout, dataset.specification, "logistic")


def test_refusal_of_an_earlier_holdout_names_its_cause(shared_client, unique_name):
    with pytest.raises(ConflictError, match=r"may have features of tags.*did not record"):
        validate_earlier_holdout(shared_client, unique_name)


@mark_known_issue("earlier-holdout-with-empty-column-is-refused")
def test_earlier_holdout_may_have_an_empty_column(shared_client, unique_name):
    try:
        validate_earlier_holdout(shared_client, unique_name)
    except ConflictError as error:
        raise KnownIssueError(str(error)) from error


@mark_known_issue("earlier-holdout-with-empty-column-is-refused")
def test_earlier_holdout_may_have_a_column_of_zeros(shared_client, unique_name):
    table = create_table(0).drop_columns("price").append_column("price", [np.zeros(ROW_COUNT)])
    shared_client.import_table(unique_name, table, replace(OPTIONS, numeric_columns="price"))
    shared_client.train_model(unique_name, unique_name)
    model, dataset = (
        shared_client.download_model(unique_name),
        shared_client.get_dataset(unique_name),
    )
    partitions = tuple(replace(part, feature_presence=UNSET) for part in dataset.partitions)
    holdout = replace(dataset, partitions=partitions)
    try:
        validate_dataset("holdout", holdout, model.metadata.specification, "logistic")
    except ConflictError as error:
        assert "may have features of price," in str(error)
        raise KnownIssueError(str(error)) from error


def test_holdout_is_refused_for_a_column_that_only_unselected_training_rows_have(
    shared_client, unique_name
):
    with pytest.raises(ConflictError, match=r"features of price; tags.*--feature-columns"):
        select_penalty(shared_client, unique_name, ~IS_GERMAN, EVERY_ROW)


def test_holdout_may_have_an_untrained_column_in_unselected_rows(shared_client, unique_name):
    actual, expected = select_penalty(shared_client, unique_name, ~IS_GERMAN, ~IS_GERMAN)
    assert actual == pytest.approx(expected)


def test_holdout_is_refused_until_it_omits_a_column_of_expired_rows(shared_client, unique_name):
    client, name, holdout = shared_client, unique_name, create_table(2, hours=2)
    for hour, has_values in enumerate([EVERY_ROW, ~EVERY_ROW]):
        client.import_table(name, create_table(hour, has_values, hour), OPTIONS, window="1h")
    client.import_table(f"{name}-all", holdout, OPTIONS)
    with pytest.raises(ConflictError, match="features of price; tags"):
        client.train_model(name, name, l2=["1/n", "9/n"], validation_dataset=f"{name}-all")
    client.import_table(f"{name}-user", holdout, replace(OPTIONS, feature_columns=("user",)))
    version = client.train_model(name, name, l2=["1/n", "9/n"], validation_dataset=f"{name}-user")
    actual = min(item.holdout_loss for item in client.get_job(version.job).job.candidates)
    assert actual == pytest.approx(compute_log_loss(client, name, holdout))
