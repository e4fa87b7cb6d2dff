import math

import numpy as np
import pytest

from dualgap.data.matrices import create_rows
from dualgap.data.specification import FeatureSpecification
from dualgap.data.summary import summarize_rows
from dualgap.protocol.planning import create_plan
from dualgap.protocol.records import Dataset, JobOptions, Partition

SIGNS = np.resize([1.0, -1.0], 1000)


def plan_gap(labels, **options):
    summary = summarize_rows(create_rows(np.eye(len(labels), 2), labels, None))
    dataset = Dataset(FeatureSpecification(), (Partition("id", "name", "", summary, 2),))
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


@pytest.mark.parametrize("rate", [0.001, 0.03])
def test_default_gap_follows_the_entropy_of_rare_clicks(rate):
    entropy = -rate * math.log(rate) - (1 - rate) * math.log(1 - rate)
    assert plan_gap(np.arange(1000) < 1000 * rate) == pytest.approx(min(1e-4, 1e-3 * entropy))
