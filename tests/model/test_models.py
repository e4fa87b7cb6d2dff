import json
import time

import msgspec
import numpy as np
import pyarrow.parquet as pq
import pytest
from scipy.special import expit
from sklearn.metrics import hinge_loss, log_loss, mean_squared_error, roc_auc_score

from dualgap.cli.main import main
from dualgap.errors import FormatVersionError, InvalidInputError
from dualgap.formats.readers import describe_source
from dualgap.model.metrics import MetricSums, merge_metric_sums, report_metrics, sum_checked_metrics
from dualgap.model.model_file import (
    decode_model,
    load_model,
    save_model,
)
from dualgap.rows.matrices import create_rows
from dualgap.rows.sparse_rows import slice_rows
from dualgap.runtime.output_files import open_output
from dualgap.schema.specification import FeatureSpecification, ReadOptions
from dualgap.scoring.evaluation import evaluate_files
from tests.formats.comparison import create_model, encode_model, read_file, write_file


def compute_metric_sums(model, rows):
    columns = model.compute_margins(rows), rows.labels, rows.weights
    return sum_checked_metrics(model, columns, 1.0)[0]


def compute_metrics(model, rows):
    return report_metrics(model.metadata, compute_metric_sums(model, rows))


@pytest.fixture
def run_predict(tmp_path, capfd):
    """Return a function that gives the predictions, or the error message for exit status 2."""

    def run_command(model, content, *options):
        save_model(tmp_path / "model.npz", model)
        path = write_file(tmp_path / "input", content)
        status = main(["predict", str(path), "--weights", str(tmp_path / "model.npz"), *options])
        output = capfd.readouterr()
        assert status in (0, 2)
        return output.err if status else [float(line) for line in output.out.splitlines()]

    return run_command


def test_model_file_is_deterministic_and_loads_with_numpy(tmp_path, monkeypatch):
    model = create_model([0, 1.5, -2])
    content = encode_model(model)
    save_model(tmp_path / "model.npz", model)
    assert load_model(tmp_path / "model.npz").metadata == model.metadata
    with np.load(tmp_path / "model.npz", allow_pickle=False) as archive:
        arrays = {name: archive[name].tolist() for name in archive}
    expected = {"weights": [0, 1.5, -2], "intercept": 0.25, "l1": 0.01, "l2": 0.1, "gap": 1e-5}
    assert {name: arrays[name] for name in expected} == expected
    assert json.loads(arrays["metadata"])["row_count"] == 10
    with monkeypatch.context() as patch:
        patch.setattr(time, "time", lambda: 1e9)
        assert encode_model(decode_model(memoryview(content))) == content


def test_invalid_model_files_are_refused(tmp_path):
    content = encode_model(create_model([1.5]))
    flipped = content.replace(np.float64(1.5).tobytes(), np.float64(2.5).tobytes())
    for invalid in (b"", b"1 1:1\n", content[:-30], flipped, encode_model(create_model([np.nan]))):
        with pytest.raises(InvalidInputError, match="not a valid model"):
            decode_model(invalid)
    np.savez(tmp_path / "model.npz", format_version=5)
    with pytest.raises(FormatVersionError, match="version 5"):
        load_model(tmp_path / "model.npz")


def test_sparse_parquet_export(tmp_path):
    save_model(tmp_path / "model.parquet", create_model([0, 1.5, 0, -2, 0]))
    table = pq.read_table(tmp_path / "model.parquet")
    assert table.to_pydict() == {"index": [1, 3], "weight": [1.5, -2]}
    metadata = {key: json.loads(value) for key, value in table.schema.metadata.items()}
    assert (metadata[b"intercept"], metadata[b"feature_count"]) == (0.25, 5)
    assert metadata[b"metadata"]["certificate"]["gap"] == 1e-5


def test_failed_write_keeps_the_previous_file(tmp_path):
    path = write_file(tmp_path / "model.npz", "previous")
    with pytest.raises(InvalidInputError, match="disk full"), open_output(path) as stream:
        stream.write(b"partial")
        raise OSError("disk full")
    assert list(tmp_path.iterdir()) == [path]
    assert path.read_text() == "previous"


@pytest.mark.parametrize("loss", ["logistic", "hinge", "squared"])
def test_metrics_match_scikit_learn_and_repeated_rows(loss):
    generator = np.random.default_rng(0)
    matrix = generator.integers(-3, 4, (500, 3))
    model = create_model([0.5, -1, 0.25], loss)
    margins = matrix @ model.weights + model.intercept
    labels = (generator.random(500) < expit(margins)).astype(float)
    counts = generator.integers(1, 5, 500)
    if loss == "squared":
        mean_loss = mean_squared_error(labels, margins, sample_weight=counts) / 2
        expected = {"rmse": np.sqrt(2 * mean_loss)}
    else:
        expected = {"auc": roc_auc_score(labels, margins, sample_weight=counts)}
    if loss == "hinge":
        mean_loss = expected["hinge_loss"] = hinge_loss(labels, margins, sample_weight=counts)
    if loss == "logistic":
        mean_loss = expected["log_loss"] = log_loss(labels, expit(margins), sample_weight=counts)
        expected["calibration_ratio"] = counts @ expit(margins) / (counts @ labels)
    expected["objective"] = mean_loss + 0.01 * 1.75 + 0.1 / 2 * 1.3125
    weighted = create_rows(matrix, labels, counts)
    repeated = create_rows(matrix.repeat(counts, axis=0), labels.repeat(counts))
    for rows in (weighted, repeated):
        expected["row_count"] = rows.row_count
        assert compute_metrics(model, rows) == pytest.approx(expected, rel=1e-12)


@pytest.mark.parametrize("scale", [1e-9, 1, 1e6])
def test_merged_histogram_is_bounded_and_accurate_at_any_scale(scale):
    generator = np.random.default_rng(0)
    scores = generator.normal(size=50_000)
    labels = generator.random(50_000) < expit(scores - 3)
    rows, model = create_rows(scores[:, None], labels), create_model([scale])
    parts = [
        msgspec.msgpack.encode(compute_metric_sums(model, slice_rows(rows, start, stop)))
        for start, stop in [(0, 0), (0, 100), (100, 9000), (9000, 50_000)]
    ]
    sums = merge_metric_sums(msgspec.msgpack.decode(part, type=MetricSums) for part in parts)
    assert len(sums.bins) <= 4096
    np.testing.assert_allclose(sums.bins.tolist(), compute_metric_sums(model, rows).bins.tolist())
    auc = report_metrics(model.metadata, sums)["auc"]
    assert auc == pytest.approx(roc_auc_score(labels, scores), abs=5e-5)


@pytest.mark.filterwarnings("error")
def test_extreme_margins_do_not_overflow():
    model, rows = create_model([1e6]), create_rows([[1], [-1]], [0, 0])
    assert model.predict(rows).tolist() == [1, 0]
    metrics = compute_metrics(model, rows)
    assert metrics["log_loss"] == pytest.approx(5e5)
    assert metrics["auc"] is None and metrics["calibration_ratio"] is None


@pytest.mark.parametrize(
    ("class_labels", "file_labels"), [((0, 1), (0, 1)), ((0, 1), (-1, 1)), ((1, 2), (1, 2))]
)
def test_evaluate_takes_the_positive_label_from_the_model(tmp_path, class_labels, file_labels):
    write_file(tmp_path / "negatives", f"{file_labels[0]} 0:-1\n")
    write_file(tmp_path / "positives", f"{file_labels[1]} 0:1\n")
    model = create_model([1], class_labels=class_labels)
    metrics = evaluate_files([tmp_path], model, negative_sampling_rate=0.1)
    assert metrics["auc"] == 1
    assert metrics["calibration_ratio"] == pytest.approx(10 * expit(-0.75) + expit(1.25))
    write_file(tmp_path / "third", "3 0:1\n")
    with pytest.raises(
        InvalidInputError, match="third, line 1: label 3 is not one of the model's classes"
    ):
        evaluate_files([tmp_path], model)


def test_predict_uses_the_stored_index_base(run_predict):
    model = create_model([1, 10], "squared", FeatureSpecification(index_base=1))
    assert run_predict(model, "5 1:1\n2:2 99:1\n0\n") == [1.25, 20.25, 0.25]
    assert "index_base is 0, expected 1" in run_predict(model, "0 1:1\n", "--index-base=0")
    assert "expected feature indices" in run_predict(model, "label,a\n1,b\n")


def test_predict_applies_the_stored_hashing(tmp_path, run_predict):
    options = {"feature_count": 97, "numeric_columns": ("age",), "weight_column": "w"}
    content = "label,age,site,w\n1,30,a,1\n0,40,b,2\n"
    path = write_file(tmp_path / "train.csv", content)
    specification = describe_source(path, ReadOptions(**options)).specification
    model = create_model(np.linspace(-0.1, 0.1, 97), specification=specification)
    expected = model.predict(read_file(path, **options)).tolist()
    assert run_predict(model, content, "--numeric-columns=age") == expected
    assert run_predict(model, "SITE\tid\tAge\na\t1\t30\nb\t2\t40\n") == expected
    assert run_predict(model, "label,age,site,w\n,30,a,0\n?,40,b,0\n") == expected
    assert "not in the file: 'site'" in run_predict(model, "label,age\n1,30\n")
    assert "modulus is 98, expected 97" in run_predict(model, content, "--features=98")
    assert "numeric_columns is ('site',)" in run_predict(model, content, "--numeric-columns=site")
    assert "expected hashed columns" in run_predict(model, "1 1:1\n")


def test_predict_reads_a_single_column(tmp_path, run_predict):
    path = write_file(tmp_path / "train.csv", "label,site\n1,a\n0,b\n")
    specification = describe_source(path, ReadOptions(feature_count=97)).specification
    model = create_model(np.linspace(-1, 1, 97), specification=specification)
    expected = model.predict(read_file(path, feature_count=97)).tolist()
    assert run_predict(model, "site\na\nb\n") == expected


def test_predict_keeps_a_row_whose_cells_are_all_missing(tmp_path, run_predict):
    path = write_file(tmp_path / "train.csv", "label,a,b\n1,x,y\n0,,\n1,z,\n")
    specification = describe_source(path, ReadOptions(feature_count=97)).specification
    model = create_model(np.linspace(-1, 1, 97), specification=specification)
    expected = model.predict(read_file(path, feature_count=97)).tolist()
    assert run_predict(model, "a,b\nx,y\n,\n\nz,\n") == expected
    assert run_predict(model, path.read_text() + ",,\n") == expected


def test_predict_never_shifts_positional_columns(tmp_path, run_predict):
    path = write_file(tmp_path / "train.tsv", "1\t5\ta\n0\t6\tb\n")
    specification = describe_source(path, ReadOptions(feature_count=97)).specification
    model = create_model(np.linspace(-1, 1, 97), specification=specification)
    expected = model.predict(read_file(path, feature_count=97)).tolist()
    assert run_predict(model, path.read_text()) == expected
    assert "--no-label" in run_predict(model, "5\ta\n6\tb\n")
    assert run_predict(model, "5\ta\n6\tb\n", "--no-label") == expected
    for header in ("label\tx\ty\n", "click\tx\ty\n"):
        assert "the training files had none" in run_predict(model, header + path.read_text())
    assert "had none" in run_predict(model, "x\ty\n5\ta\n6\tb\n", "--no-label")
    for label in ("", "?"):
        assert run_predict(model, f"{label}\t5\ta\n{label}\t6\tb\n") == expected


def test_weight_column_is_optional_in_evaluation(tmp_path):
    path = write_file(tmp_path / "a.csv", "label,site,w\n1,a,3\n0,b,1\n")
    specification = describe_source(path, ReadOptions(weight_column="w")).specification
    model = create_model([0], specification=specification)
    assert evaluate_files([path], model)["calibration_ratio"] == pytest.approx(expit(0.25) / 0.75)
    write_file(path, "label,site\n1,a\n0,b\n")
    assert evaluate_files([path], model)["calibration_ratio"] == pytest.approx(expit(0.25) / 0.5)


@pytest.mark.parametrize(
    ("name", "text"),
    [("rows.svm", "1 0:1\n# comment\n\n7 0:1\n"), ("rows.csv", "label,a\n1,x\n\n7,y\n")],
)
def test_evaluate_names_the_line_of_an_unknown_label(tmp_path, name, text):
    path = write_file(tmp_path / name, text)
    model = create_model([1], specification=describe_source(path, ReadOptions()).specification)
    with pytest.raises(InvalidInputError, match=f"{name}, line 4: label 7"):
        evaluate_files([path], model)
