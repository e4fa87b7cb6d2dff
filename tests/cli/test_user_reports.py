"""Training faults that users have reported in other tools."""

from dataclasses import replace

import numpy as np
import pytest
import scipy.sparse
import scipy.special
from sklearn.linear_model import LogisticRegression

from benchmarks.hard_inputs import generate_table
from benchmarks.matrices import convert_to_csr
from dualgap import load_model
from tests.client.problems import compute_objective, create_problem, write_libsvm
from tests.solver.problems import compute_objective as compute_row_objective


@pytest.fixture
def train_model(run_on_cluster, unique_name):
    def train_model(arguments):
        run_on_cluster(f"train {arguments} --model {unique_name} --output model.npz")
        return load_model("model.npz")

    return train_model


def assert_optimal_for(model, matrix, labels, fit_intercept=True):
    """Check a logistic model with l2 = 1/n against unweighted rows."""
    reference = LogisticRegression(tol=1e-12, solver="newton-cg", fit_intercept=fit_intercept)
    reference.fit(matrix.toarray(), labels)
    penalties = ("logistic", 0, 1 / len(labels))
    optimum = compute_objective(
        matrix, labels, reference.coef_[0], reference.intercept_[0], *penalties
    )
    objective = compute_objective(matrix, labels, model.weights, model.intercept, *penalties)
    certificate = model.metadata.certificate
    assert certificate.dual <= optimum <= objective <= certificate.primal <= optimum + 1e-4


def test_round_limit_reports_gap_and_target(run_on_cluster, tmp_path, unique_name):
    write_libsvm(tmp_path / "rows", *create_problem())
    result = run_on_cluster(
        f"train rows --model {unique_name} --gap 1e-7 --max-rounds 3 --output model.npz --json",
        exit_status=3,
    )
    fields = result.fields
    assert not fields["certified"] and fields["rounds"] == 3
    assert 1e-7 < fields["gap"] == pytest.approx(fields["primal"] - fields["dual"])
    assert f"last gap={fields['gap']:.6g}" in result.stderr
    assert "target gap=1e-07" in result.stderr and fields["reason"] in result.stderr
    assert not (tmp_path / "model.npz").exists()


def test_unreachable_gap_for_prices_suggests_one_that_certifies(
    run_on_cluster, train_model, tmp_path, unique_name
):
    matrix, labels = create_problem()
    write_libsvm(tmp_path / "rows", matrix, 1e7 * labels)
    train_model("rows --loss squared --max-rounds 30")
    command = f"train rows --model {unique_name} --loss squared --max-rounds 30 --gap 1e-4"
    suggested_gap = run_on_cluster(command, exit_status=3).stderr.split("so try gap=")[1].strip()
    train_model(f"rows --loss squared --gap {suggested_gap}")


@pytest.mark.parametrize("options", ["", "--no-intercept"])
def test_years_prices_and_timestamps_certify(train_model, tmp_path, options):
    rows = generate_table(0, has_timestamps=True)
    write_libsvm(tmp_path / "rows", convert_to_csr(rows, 11), rows.labels)
    model = train_model(f"rows --max-rounds 300 {options}")
    objective = compute_row_objective(
        rows, model.metadata.objective, model.weights, model.intercept
    )
    certificate = model.metadata.certificate
    assert certificate.dual <= objective <= certificate.primal <= certificate.dual + 1e-4
    assert (model.intercept == 0) == bool(options)


@pytest.mark.parametrize("scale", [1, 10, 1000])
def test_separable_rows_give_finite_weights(train_model, tmp_path, scale):
    matrix = create_problem()[0] * scale
    labels = (matrix @ np.arange(20.0) > 0) * 1.0
    write_libsvm(tmp_path / "rows", matrix, labels)
    model = train_model("rows --max-rounds 300")
    assert np.isfinite(model.weights).all()
    assert_optimal_for(model, matrix, labels)


@pytest.mark.parametrize("classes", [(0, 1), (-1, 1), (1, 2)])
def test_larger_label_is_positive_across_partitions(train_model, tmp_path, classes):
    matrix, labels = create_problem()
    for index, label in enumerate(classes):
        members = np.flatnonzero(labels == index)
        write_libsvm(tmp_path / "rows" / f"class-{index}", matrix[members], [label] * len(members))
    model = train_model("rows")
    assert model.metadata.class_labels == classes
    assert_optimal_for(model, matrix, labels)


def test_third_class_in_another_partition_is_refused(run_on_cluster, tmp_path, unique_name):
    (tmp_path / "first").write_text("0 1:1\n1 2:1\n")
    (tmp_path / "second").write_text("1 1:1\n2 2:1\n")
    result = run_on_cluster(f"train first second --model {unique_name}", exit_status=2)
    assert "label" in result.stderr


def test_rows_without_features_count_and_penalties_are_recorded(train_model, tmp_path):
    matrix, labels = create_problem()
    matrix = scipy.sparse.csr_array(matrix.toarray() * (np.arange(600) % 2)[:, None])
    write_libsvm(tmp_path / "rows", matrix, labels)
    model = train_model("rows")
    assert model.metadata.row_count == 600
    assert (model.metadata.objective.l1, model.metadata.objective.l2) == (0, 1 / 600)
    assert_optimal_for(model, matrix, labels)


def test_index_base_is_stored_and_applied_by_predict(train_model, run_on_cluster, tmp_path):
    matrix, labels = create_problem()
    write_libsvm(tmp_path / "rows", matrix, labels, index_base=1)
    model = train_model("rows --index-base 1")
    assert_optimal_for(model, matrix, labels)
    predictions = np.array(run_on_cluster("predict rows --weights model.npz").stdout.split(), float)
    expected = scipy.special.expit(matrix @ model.weights + model.intercept)
    np.testing.assert_allclose(predictions, expected, rtol=1e-6)


def test_strong_penalty_does_not_shrink_intercept(train_model, tmp_path):
    write_libsvm(tmp_path / "rows", create_problem()[0], (np.arange(600) % 20 == 0) * 1.0)
    model = train_model("rows --l2 1e4 --gap 1e-7")
    assert model.intercept == pytest.approx(scipy.special.logit(0.05), abs=0.01)


def test_constant_column_is_penalized(train_model, tmp_path):
    matrix, labels = create_problem()
    matrix = scipy.sparse.hstack([matrix, np.full((600, 1), 0.1)], format="csr")
    write_libsvm(tmp_path / "rows", matrix, labels)
    assert_optimal_for(train_model("rows --no-intercept"), matrix, labels, fit_intercept=False)


def test_row_weight_equals_copies(train_model):
    matrix, labels = create_problem()
    counts = np.random.default_rng(0).integers(0, 3, 600) * (1 + 2 * (labels == 0))
    arrays = {name: getattr(matrix, name) for name in ("data", "indices", "indptr", "shape")}
    np.savez("rows.npz", labels=labels, sample_weights=counts, **arrays)
    copies = np.repeat(np.arange(600), counts)
    assert_optimal_for(train_model("rows.npz"), matrix[copies], labels[copies])


def test_negative_sampling_rate_lowers_the_intercept(train_model, tmp_path):
    matrix, labels = create_problem()
    write_libsvm(tmp_path / "rows", matrix, labels)
    model = train_model("rows --negative-sampling-rate 0.25")
    assert_optimal_for(replace(model, intercept=model.intercept + np.log(4)), matrix, labels)


def test_warm_start_restores_duals(run_on_cluster, tmp_path, unique_name):
    write_libsvm(tmp_path / "rows", *create_problem())
    command = f"train rows --model {unique_name} --l2 0.1/n --gap 1e-6 --json"
    cold = run_on_cluster(command).fields
    warm = run_on_cluster(f"{command} --warm-start").fields
    assert warm["version"] > cold["version"]
    assert warm["rounds"] <= cold["rounds"] / 2
