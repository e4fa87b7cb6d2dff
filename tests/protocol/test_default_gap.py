import itertools
import math

import numpy as np
import pytest

from dualgap.protocol.records import Dataset, JobOptions, Partition
from dualgap.rows.matrices import create_rows
from dualgap.rows.sparse_rows import slice_rows
from dualgap.rows.summary import merge_summaries, summarize_rows
from dualgap.schema.specification import FeatureSpecification
from dualgap.training.planning import create_plan
from tests.protocol.builders import compute_constant_loss

SIGNS = np.resize([1.0, -1.0], 1000)


def plan_gap(labels, offsets=None, sampling_rate=1.0, split_indices=(), weights=None, **options):
    rows = create_rows(np.eye(len(labels), 2), labels, weights, offsets=offsets)
    ranges = itertools.pairwise([0, *split_indices, len(labels)])
    summary = merge_summaries([summarize_rows(slice_rows(rows, *bounds)) for bounds in ranges])
    partition = Partition("id", "name", "", summary, 2, negative_sampling_rate=sampling_rate)
    dataset = Dataset(FeatureSpecification(), (partition,))
    options = JobOptions("job", "model", ("rows",), **options)
    return create_plan(options, {"rows": dataset}, 1, None).problem.target_gap


@pytest.mark.parametrize(
    ("labels", "expected_gap"),
    [
        (SIGNS, 1e-4),
        (0.01 * SIGNS, 1e-3 * 0.01**2 / 2),
        (3 + 0.01 * SIGNS, 1e-3 * 0.01**2 / 2),
        (1e6 * SIGNS, 1e-8 * 1e12 / 2),
        (1e9 + 0.125 * SIGNS, 1e-3 * 0.125**2 / 2),
        (np.full(1000, 0.1), 1e-4),
        (np.zeros(1000), 1e-4),
    ],
)
def test_default_gap_follows_the_variance_of_the_labels(labels, expected_gap):
    assert plan_gap(labels, loss="squared") == pytest.approx(expected_gap, rel=1e-6)
    assert plan_gap(labels, loss="squared", gap=0.25) == 0.25


@pytest.mark.parametrize(("label", "weight"), [(1e8, 1e-16), (2.0**31, 2.0**-48)])
def test_large_label_with_a_small_weight_does_not_raise_the_default_gap(label, weight):
    labels, weights = np.r_[label, SIGNS], np.r_[weight, np.ones(len(SIGNS))]
    assert plan_gap(labels, weights=weights, loss="squared") == pytest.approx(1e-4)


@pytest.mark.parametrize("rate", [0.001, 0.03])
def test_default_gap_follows_the_entropy_of_rare_clicks(rate):
    entropy = -rate * math.log(rate) - (1 - rate) * math.log(1 - rate)
    assert plan_gap(np.arange(1000) < 1000 * rate) == pytest.approx(min(1e-4, 1e-3 * entropy))


@pytest.mark.parametrize("loss", ["logistic", "hinge"])
@pytest.mark.parametrize("rate", [1.0, 0.2])
@pytest.mark.parametrize(
    ("deviation", "shift", "fit_intercept"),
    [(0, 0, True), (1.5, 0, False), (1.5, 1000, True), (1.5, -3, True)],
)
def test_default_gap_of_a_classification_includes_offsets(
    loss, rate, deviation, shift, fit_intercept
):
    generator = np.random.default_rng(0)
    margins = generator.choice([-7.0, 5.0], 20_000) + generator.normal(0, deviation, 20_000)
    margins[0] = 1e4
    labels = 1.0 * (margins + generator.logistic(size=20_000) > 0)
    gap = plan_gap(labels, margins + shift, rate, loss=loss, fit_intercept=fit_intercept)
    weights = np.where((labels == 0) & (loss == "hinge"), 1 / rate, 1)
    offsets = margins + shift - (loss == "logistic") * math.log(rate)
    expected = 1e-3 * compute_constant_loss(loss, labels, offsets, weights, fit_intercept)
    assert expected < 0.8e-4
    assert 0.85 * expected <= gap <= (1 + 1e-9) * expected


@pytest.mark.parametrize("start", [1.7e9, 1.7e12])
@pytest.mark.parametrize("seed", range(4))
def test_default_gap_of_a_regression_is_independent_of_large_offsets(start, seed):
    offsets = start + np.random.default_rng(seed).integers(0, 86_400, 1000)
    gap = plan_gap(offsets + 10 + SIGNS / 8, offsets, loss="squared")
    assert gap == pytest.approx(1e-3 / 128, rel=1e-6)


@pytest.mark.parametrize("loss", ["logistic", "hinge"])
@pytest.mark.parametrize("scale", [10, 30])
@pytest.mark.parametrize("shift", [0, 2.5])
def test_default_gap_is_independent_of_an_offset_outlier(loss, scale, shift):
    generator = np.random.default_rng(0)
    offsets = scale * (generator.normal(size=20_000) - shift)
    labels = 1.0 * (offsets + generator.logistic(size=20_000) > 0)
    offsets[offsets.argmin()] = -9999
    expected = min(1e-4, 1e-3 * compute_constant_loss(loss, labels, offsets, None, True))
    assert 0.85 * expected <= plan_gap(labels, offsets, loss=loss) <= (1 + 1e-9) * expected


@pytest.mark.parametrize("loss", ["logistic", "hinge"])
def test_partition_without_offsets_does_not_raise_the_default_gap(loss):
    labels = np.r_[np.resize([0.0, 1.0], 20_000), np.resize([1.0, 0, 1, 0, 1], 30)]
    offsets = 100 * (2 * labels - 1)
    offsets[:210], offsets[20_000:] = -np.random.default_rng(0).random(210), 0
    expected = 1e-3 * compute_constant_loss(loss, labels, offsets, None, True)
    gap = plan_gap(labels, offsets, split_indices=[20_000], loss=loss)
    assert 0.5 * expected <= gap <= (1 + 1e-6) * expected


@pytest.mark.parametrize("label", [0, 1])
@pytest.mark.parametrize("weight", [1e-4, 1e-7, 1e-20])
def test_default_gap_of_the_hinge_loss_includes_rare_misclassified_rows(label, weight):
    labels, weights = np.resize([0.0, 1.0], 2000), np.ones(2000)
    offsets = 50 * (2 * labels - 1)
    offsets[label], weights[label] = -offsets[label], weight
    gap = plan_gap(labels, offsets, split_indices=[500], weights=weights, loss="hinge")
    # The best intercept leaves that row a loss of 2. The rounding error limits the gap near 2e-12.
    assert gap == pytest.approx(1e-3 * 2 * weight / weights.sum(), rel=1e-3, abs=3e-12)


@pytest.mark.parametrize("loss", ["logistic", "hinge"])
@pytest.mark.parametrize("has_rates", [False, True])
def test_default_gap_follows_the_rule_for_any_mix_of_partitions(loss, has_rates):
    for seed in range(40):
        generator, partitions, tables = np.random.default_rng(seed), [], []
        for index, row_count in enumerate([5000, *generator.integers(1, 40, 3)]):
            labels = 1.0 * (generator.random(row_count) < generator.uniform(0.1, 0.9))
            scale = generator.choice([0, 0, 1, 100] if index else [8, 100])
            offsets = scale * (2 * labels - 1 + generator.normal(0, 0.1, row_count))
            offsets[:20] = -generator.random(row_count)[:20] * bool(scale)
            if has_rates:
                labels[:5] = generator.integers(1, 8, row_count)[:5] / 8
            rate, weights = generator.choice([1, 0.9, 0.1]), generator.uniform(1, 3, row_count)
            summary = summarize_rows(create_rows(np.eye(row_count, 2), labels, weights, offsets))
            partitions.append(
                Partition(str(index), "", "", summary, 2, negative_sampling_rate=rate)
            )
            offsets = offsets - (loss == "logistic") * math.log(rate)
            negative_weights = weights * (1 - labels) / (rate if loss == "hinge" else 1)
            tables.append(np.c_[np.zeros(row_count), offsets, negative_weights])
            tables.append(np.c_[np.ones(row_count), offsets, weights * labels])
        datasets = {"rows": Dataset(FeatureSpecification(), tuple(partitions))}
        plan = create_plan(JobOptions("job", "model", ("rows",), loss), datasets, 1, None)
        expected = min(1e-4, 1e-3 * compute_constant_loss(loss, *np.vstack(tables).T, True))
        assert 0.5 * expected <= plan.problem.target_gap <= (1 + 1e-6) * expected, f"{seed=}"
