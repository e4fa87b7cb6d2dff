"""Rates as labels, offsets, calibration by bins and metrics by group."""

import json

import numpy as np
import pandas as pd
import pytest
from scipy.special import expit
from sklearn.metrics import log_loss, roc_auc_score

from dualgap.cli.main import main
from dualgap.errors import InvalidInputError
from dualgap.formats.readers import describe_source, read_rows
from dualgap.model.metrics import merge_metric_sums, report_metrics, sum_checked_metrics
from dualgap.model.model_file import save_model
from dualgap.rows.matrices import create_rows
from dualgap.rows.sampling import correct_rows, correct_summary
from dualgap.rows.sparse_rows import concatenate_rows, slice_rows
from dualgap.rows.summary import summarize_rows
from dualgap.schema.specification import ReadOptions
from dualgap.scoring import evaluation
from dualgap.scoring.evaluation import evaluate_files
from tests.formats.comparison import create_model


def compute_metric_sums(model, rows):
    columns = model.compute_margins(rows), rows.labels, rows.weights
    return sum_checked_metrics(model, columns, 1.0)[0]


@pytest.mark.parametrize("sampling_rate", [1, 0.1])
@pytest.mark.parametrize("loss", ["logistic", "hinge"])
def test_a_rate_is_evaluated_like_two_weighted_rows(tmp_path, loss, sampling_rate):
    generator = np.random.default_rng(0)
    values, impressions = generator.normal(size=200), generator.integers(1, 9, 200)
    clicks = generator.binomial(impressions, expit(values))
    rates = {"label": clicks / impressions, "weight": impressions, "value": values}
    pairs = {
        "label": np.repeat([1, 0], 200),
        "weight": np.append(clicks, impressions - clicks),
        "value": np.tile(values, 2),
    }
    options, results = ReadOptions(weight_column="weight", feature_count=1), []
    for columns in (rates, pairs):
        pd.DataFrame(columns).to_parquet(path := tmp_path / "rows.parquet")
        model = create_model([0.7], loss, describe_source(path, options).specification)
        results.append(evaluate_files([path], model, options, sampling_rate) | {"row_count": 0})
    assert results[0] == pytest.approx(results[1], rel=1e-12)
    assert results[0]["auc"] > 0.6


@pytest.mark.parametrize(
    ("class_labels", "labels", "expected_labels", "expected_weights"),
    [
        ((-1, 1), [-1, 1, -1, 1], [-1, 1, -1, 1], [12, 1, 8, 5]),
        ((-1, 0), [-1, 0, -1, 0], [-1, 0, -1, 0], [12, 1, 8, 5]),
        ((0, 0.5), [0, 0.5, 0, 0.5], [0, 0.5, 0, 0.5], [12, 1, 8, 5]),
        ((0, 1), [0, 1, 0.5, 0.2], [0, 1, 1 / 5, 1 / 17], [12, 1, 5, 17]),
        ((0, 1), [0.5, 0.5, 0.5, 0.2], [1 / 5, 1 / 5, 1 / 5, 1 / 17], [7.5, 2.5, 5, 17]),
    ],
)
def test_only_the_negative_fraction_of_a_weight_is_corrected(
    class_labels, labels, expected_labels, expected_weights
):
    rows = create_rows(np.eye(4), labels, [3, 1, 2, 5])
    corrected = correct_rows(rows, class_labels, 0.25)
    assert corrected.labels == pytest.approx(expected_labels)
    assert corrected.weights == pytest.approx(expected_weights)
    actual = correct_summary(summarize_rows(rows), class_labels, 0.25)
    expected = summarize_rows(corrected)
    for name in ("weight_sum", "label_sum", "min_label", "max_label", "label_weights"):
        np.testing.assert_allclose(getattr(actual, name), getattr(expected, name), err_msg=name)
    assert actual.max_weight >= expected.max_weight


@pytest.mark.parametrize("sampling_rate", [0, 1.5, np.nan])
def test_an_invalid_sampling_rate_is_refused(sampling_rate):
    with pytest.raises(InvalidInputError, match="negative-sampling-rate"):
        correct_rows(create_rows([[1]], [0]), (0, 1), sampling_rate)


@pytest.mark.parametrize("loss", ["logistic", "squared"])
def test_offsets_are_added_to_the_margins_without_a_transform(tmp_path, loss):
    (path := tmp_path / "rows.csv").write_text("label,value,base\n1,3,-2.5\n0,1,4\n")
    options = ReadOptions(
        offset_column="base", numeric_columns=("value",), numeric_transform="log", feature_count=1
    )
    model = create_model([2], loss, describe_source(path, options).specification)
    margins = 2 * np.log1p([3, 1]) + model.intercept + [-2.5, 4]
    fields = evaluate_files([path], model)
    if loss == "logistic":
        assert fields["log_loss"] == pytest.approx(log_loss([1, 0], expit(margins)))
        assert fields["auc"] == 0
    else:
        assert fields["rmse"] == pytest.approx(np.sqrt(np.mean((margins - [1, 0]) ** 2)))
    path.write_text("label,value\n1,3\n0,1\n")
    with pytest.raises(InvalidInputError, match="base"):
        evaluate_files([path], model)


def test_bins_reveal_miscalibration_that_the_total_hides():
    generator = np.random.default_rng(0)
    scores, model = generator.normal(-3, 1, 200_000), create_model([1])
    probabilities = expit(scores + model.intercept)
    labels = generator.random(len(scores)) < probabilities.mean()
    rows = create_rows(scores[:, None], labels)
    parts = [
        compute_metric_sums(model, slice_rows(rows, start, start + 10**5)) for start in (0, 10**5)
    ]
    fields = report_metrics(model.metadata, merge_metric_sums(parts), calibration_bins=4)
    assert fields["calibration_ratio"] == pytest.approx(1, abs=0.03)
    order = np.argsort(probabilities)
    starts = np.searchsorted(probabilities[order].cumsum(), probabilities.sum() * np.r_[1:4] / 4)
    for actual, indices in zip(fields["calibration_bins"], np.split(order, starts), strict=True):
        expected = {
            "mean_prediction": probabilities[indices].mean(),
            "predicted_positives": probabilities.sum() / 4,
            "observed_positives": labels[indices].sum(),
            "calibration_ratio": probabilities[indices].sum() / labels[indices].sum(),
        }
        assert actual == pytest.approx(expected, rel=0.01)
    assert fields["calibration_bins"][-1]["calibration_ratio"] > 3


def test_equal_predictions_share_one_bin():
    model = create_model([0])
    sums = compute_metric_sums(model, create_rows([[1], [2]], [0, 0]))
    (only_bin,) = report_metrics(model.metadata, sums, calibration_bins=10)["calibration_bins"]
    assert only_bin["calibration_ratio"] is None


@pytest.mark.parametrize(("loss", "bin_count"), [("hinge", 10), ("logistic", 0), ("logistic", 101)])
def test_invalid_calibration_bins_are_refused_before_reading(tmp_path, loss, bin_count):
    with pytest.raises(InvalidInputError, match="--calibration-bins"):
        evaluate_files([tmp_path], create_model([1], loss), calibration_bins=bin_count)


@pytest.fixture
def grouped_files(tmp_path):
    """Return the rows with their predictions, the directory of their files, and the model."""
    generator = np.random.default_rng(0)
    table = pd.DataFrame(
        {
            "label": generator.integers(0, 2, 900),
            "weight": generator.integers(0, 3, 900),
            "price": generator.normal(size=900),
            "slot": generator.integers(0, 3, 900),
            "country": generator.choice(["de", "fr", "", "a,b"], 900, p=[0.5, 0.3, 0.15, 0.05]),
        }
    )
    table.loc[:4, ["country", "weight"]] = "only zero weights", 0
    table.loc[890:, ["country", "label"]] = "only negatives", 0
    (directory := tmp_path / "rows").mkdir()
    table[:300].to_csv(directory / "0.csv", index=False)
    table[300:600].to_parquet(directory / "1.parquet", index=False)
    table[600:].to_csv(directory / "2.csv", index=False)
    options = ReadOptions(
        weight_column="weight",
        numeric_columns=("price",),
        ignore_columns=("country",),
        feature_count=64,
    )
    specification = describe_source(directory / "0.csv", options).specification
    model = create_model(generator.normal(size=64), specification=specification)
    parts = [rows for path in sorted(directory.iterdir()) for rows in read_rows(path, options)]
    table = table[table.weight > 0].assign(prediction=model.predict(concatenate_rows(parts)))
    return table, directory, model


@pytest.mark.parametrize("column", ["country", "slot"])
@pytest.mark.parametrize("chunk_row_count", [1, 10**6])
def test_groups_match_scikit_learn(grouped_files, monkeypatch, column, chunk_row_count):
    monkeypatch.setattr(evaluation, "CHUNK_ROW_COUNT", chunk_row_count)
    table, directory, model = grouped_files
    fields = evaluate_files([directory], model, group_column=column.upper())
    groups = fields.pop("groups")
    assert fields == evaluate_files([directory], model)
    assert [group["row_count"] for group in groups] == table[column].value_counts().tolist()
    for group in groups:
        rows = table[table[column].astype(str) == group["group"]]
        arguments = rows.label, rows.prediction
        loss = log_loss(*arguments, sample_weight=rows.weight, labels=[0, 1])
        auc = roc_auc_score(*arguments, sample_weight=rows.weight) if rows.label.any() else None
        assert (group["log_loss"], group["auc"]) == pytest.approx((loss, auc))
        assert group["predicted_positives"] == pytest.approx(rows.weight @ rows.prediction)
        assert group["observed_positives"] == rows.weight @ rows.label


def test_empty_file_needs_no_column_of_a_condition(grouped_files):
    table, directory, model = grouped_files
    (directory / "3.csv").touch()
    fields = evaluate_files([directory], model, group_column="slot", where='country="a,b",de')
    assert fields["row_count"] == table.country.isin(["a,b", "de"]).sum()


def test_an_identifier_column_is_refused_as_group_column(grouped_files, monkeypatch):
    monkeypatch.setattr("dualgap.model.group_metrics.MAX_GROUP_COUNT", 100)
    _, directory, model = grouped_files
    with pytest.raises(InvalidInputError, match="more than 100 values"):
        evaluate_files([directory], model, group_column="price")


def test_the_command_prints_bins_and_groups(grouped_files, tmp_path, capsys):
    _, directory, model = grouped_files
    save_model(tmp_path / "model.npz", model)
    command = ["evaluate", str(directory), "--weights", str(tmp_path / "model.npz")]
    options = ["--calibration-bins", "3", "--group-by", "country"]
    assert main([*command, *options, "--json"]) == 0
    fields = json.loads(capsys.readouterr().out)
    assert (len(fields["calibration_bins"]), fields["groups"][0]["group"]) == (3, "de")
    assert main([*command, *options]) == 0
    _, bins, groups = (text.splitlines() for text in capsys.readouterr().out.split("\n\n"))
    assert len(bins) == 4 and groups[1].split()[:2] == ["de", str(fields["groups"][0]["row_count"])]
    assert main([*command, "--group-by", "region"]) == 2
    assert "region" in capsys.readouterr().err


def test_auc_of_a_large_group_is_exact_among_many_groups(tmp_path):
    generator = np.random.default_rng(0)
    values = generator.normal(size=12_000) * generator.choice([1e-3, 10], 12_000, p=[0.95, 0.05])
    labels, groups = generator.random(12_000) < expit(1e3 * values), np.arange(12_000).clip(7000)
    table = pd.DataFrame({"label": labels * 1, "value": values + 1, "group": groups})
    table[["label", "value"]].to_parquet(path := tmp_path / "rows.parquet")
    specification = describe_source(path, ReadOptions(feature_count=1)).specification
    table.to_parquet(path)
    model = create_model([1], "logistic", specification)
    group = evaluate_files([path], model, group_column="group")["groups"][0]
    assert group["auc"] == pytest.approx(roc_auc_score(labels[:7001], values[:7001]), abs=1e-12)
