"""A job certifies the documented objective, whatever its options do to the row weights."""

import itertools

import numpy as np
import pytest
from msgspec.structs import replace
from scipy.special import expit

from benchmarks.matrices import convert_to_csr
from dualgap.client.models import audits
from dualgap.synthetic.generator import GeneratorSettings, generate_partition
from tests.client.problems import assert_logistic_certificate, create_problem

L2 = 1e-3


@pytest.fixture
def import_partition(shared_client, unique_name, tmp_path):
    paths = (tmp_path / f"{index}.npz" for index in itertools.count())

    def import_partition(matrix, labels, rate=1.0, dataset=unique_name, **arrays):
        arrays |= {name: getattr(matrix, name) for name in ("data", "indices", "indptr", "shape")}
        np.savez(path := next(paths), labels=labels, **arrays)
        shared_client.import_files(dataset, path, negative_sampling_rate=rate)

    return import_partition


@pytest.mark.parametrize("classes", [(0.1, 0.9), (0.0, 0.5), (0.0, 1.0)])
@pytest.mark.parametrize(("half_life", "rates"), [(1, (1, 1)), (None, (0.5, 1)), (1, (0.2, 0.5))])
def test_decay_and_sampling_keep_the_classes(
    shared_client, unique_name, import_partition, classes, half_life, rates
):
    matrix, fractions = create_problem()
    for rows, rate in zip((slice(300), slice(300, None)), rates, strict=True):
        import_partition(matrix[rows], np.where(fractions[rows], classes[1], classes[0]), rate)
    shared_client.train_model(unique_name, unique_name, l2=L2, half_life=half_life)
    model = shared_client.download_model(unique_name)
    assert model.metadata.class_labels == classes
    row_weights = np.repeat([0.5 if half_life else 1.0, 1.0], 300)
    assert_logistic_certificate(
        model, matrix, fractions, row_weights, -np.log(np.repeat(rates, 300))
    )
    assert shared_client.audit_version(unique_name).mismatches == []


def test_audit_detects_classes_that_were_trained_as_rates(
    shared_client, unique_name, import_partition, monkeypatch
):
    matrix, fractions = create_problem()
    import_partition(matrix, np.where(fractions, 0.9, 0.1), sample_weights=np.full(600, 2.0))
    shared_client.train_model(unique_name, unique_name)
    read_manifest = audits.read_manifest

    async def read_unweighted_plan(*arguments):
        manifest, plan = await read_manifest(*arguments)
        (partition,) = plan.partitions
        summary = replace(partition.summary, max_weight=1.0, weight_sum=600.0)
        return manifest, replace(plan, partitions=(replace(partition, summary=summary),))

    assert shared_client.audit_version(unique_name).mismatches == []
    monkeypatch.setattr(audits, "read_manifest", read_unweighted_plan)
    assert "its rows have (0.1, 0.9)" in str(shared_client.audit_version(unique_name).mismatches)


def test_each_loss_has_its_own_correction_of_the_same_blocks(
    shared_client, unique_name, import_partition
):
    matrix, labels = create_problem()
    import_partition(matrix, labels, 0.25)
    for loss in ("logistic", "hinge", "logistic"):
        version = shared_client.train_model(unique_name, unique_name, loss=loss, l2=L2)
        model = shared_client.download_model(unique_name)
        assert shared_client.audit_version(unique_name, on_workers=True).mismatches == []
        if loss == "logistic":
            assert_logistic_certificate(model, matrix, labels, np.ones(600), np.log(4))
            continue
        margins = (2 * labels - 1) * (matrix @ model.weights + model.intercept)
        mean_loss = np.average(np.maximum(0, 1 - margins), weights=4 - 3 * labels)
        assert version.primal == pytest.approx(mean_loss + model.penalty, rel=1e-9)


def test_sampled_clicks_give_calibrated_predictions(shared_client, unique_name, import_partition):
    rows = generate_partition(GeneratorSettings(100_000, 100_000, 1, positive_rate=0.2), 0)
    matrix, labels = convert_to_csr(rows, 100_000), rows.labels
    draws = np.random.default_rng(0).random((2, len(labels)))
    is_holdout = draws[0] < 0.3
    is_kept = ~is_holdout & ((labels == 1) | (draws[1] < 0.1))
    import_partition(matrix[is_kept], labels[is_kept], 0.1)
    shared_client.train_model(unique_name, unique_name, l2="10/n")
    model = shared_client.download_model(unique_name)
    predictions = expit(matrix[is_holdout] @ model.weights + model.intercept)
    assert predictions.sum() / labels[is_holdout].sum() == pytest.approx(1, abs=0.05)


@pytest.mark.parametrize(
    ("rate", "options", "expected_order"),
    [(1, {"half_life": 0.5}, ["6/n", 0.01]), (0.1, {"loss": "hinge"}, [0.01, "6/n"])],
)
def test_selection_resolves_penalties_with_the_weight_sum_of_the_job(
    shared_client, unique_name, import_partition, rate, options, expected_order
):
    for seed, dataset in enumerate([unique_name, unique_name, holdout := f"{unique_name}-holdout"]):
        import_partition(*create_problem(300, seed=seed), rate, dataset)
    version = shared_client.train_model(
        unique_name, unique_name, l2_path=("6/n", 0.01), validation_dataset=holdout, **options
    )
    candidates = shared_client.get_job(version.job).job.candidates
    assert [candidate.l2 for candidate in candidates] == expected_order


@pytest.mark.parametrize("start", [1.7e9, 1.7e12])
@pytest.mark.parametrize("fit_intercept", [True, False])
def test_regression_with_large_offsets_certifies(shared_client, unique_name, start, fit_intercept):
    matrix, durations = create_problem(is_regression=True)
    offsets = start + np.random.default_rng(0).integers(0, 86_400, 600)
    labels = offsets + 10 + durations
    shared_client.import_matrix(unique_name, matrix, labels, offsets=offsets)
    version = shared_client.train_model(
        unique_name, unique_name, loss="squared", max_rounds=100, fit_intercept=fit_intercept
    )
    model = shared_client.download_model(unique_name)
    errors = matrix @ model.weights + model.intercept - (labels - offsets)
    assert version.dual <= (errors**2).mean() / 2 + model.penalty <= version.primal
    assert version.target_gap == 1e-4
    assert shared_client.audit_version(unique_name).mismatches == []


@pytest.mark.parametrize("loss", ["logistic", "hinge"])
@pytest.mark.parametrize(("magnitude", "shift"), [(6, 0), (15, 2), (50, 0), (1000, 0)])
def test_classification_with_accurate_offsets_certifies(
    shared_client, unique_name, loss, magnitude, shift
):
    matrix, _ = create_problem(5000)
    generator = np.random.default_rng(0)
    margins = generator.choice([-magnitude, magnitude], 5000, p=[0.8, 0.2])
    labels = margins + generator.logistic(size=5000) > 0
    shared_client.import_matrix(unique_name, matrix, labels, offsets=margins + shift)
    assert shared_client.train_model(unique_name, unique_name, loss=loss, max_rounds=500).certified
