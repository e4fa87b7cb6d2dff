"""Jobs that end without a certificate. Each test names its file in journal/."""

import numpy as np
import pytest

from benchmarks.hard_inputs import Case, count_verified_rounds, create_case_job
from benchmarks.simulation import create_job
from dualgap.model.objective import Objective
from dualgap.rows.matrices import create_rows
from tests.known_issues import KnownIssueError, mark_known_issue

pytestmark = pytest.mark.slow

MAX_ROUND_COUNT = 1500


def train_to_certificate(job, rows):
    """Tell whether job certifies within MAX_ROUND_COUNT rounds of one pass each."""
    return count_verified_rounds(job, rows, True, MAX_ROUND_COUNT) <= MAX_ROUND_COUNT


@mark_known_issue("warm-start-fails-with-sentinels")
def test_warm_start_with_a_sentinel_certifies_if_the_cold_job_does():
    """A stall counts too, because the cold restart that follows it in a cluster can also fail."""
    for seed in (44, 18, 16, 1, 20, 40, 47, 7, 34, *range(60, 100)):
        case = Case("999999999 in one class", "hinge", "l2", False, worker_count=1, seed=seed)
        previous_job, rows = create_case_job(case)
        cold_job, _ = create_case_job(case._replace(penalty="l1"))
        if train_to_certificate(previous_job, rows) and train_to_certificate(cold_job, rows):
            warm_job = create_job([rows], cold_job.problem.objective, 1, previous=previous_job)
            if not train_to_certificate(warm_job, rows):
                raise KnownIssueError(f"only the warm start with seed={seed} did not certify")


@pytest.mark.parametrize(
    ("column_count", "gap"),
    [
        (150, 1e-6),
        (400, 1e-6),
        pytest.param(
            400, 1e-8, marks=mark_known_issue("squared-loss-on-hundreds-of-large-columns")
        ),
    ],
)
def test_lasso_certifies_with_only_large_columns(column_count, gap):
    generator, shape = np.random.default_rng(6), (3001, column_count)
    factors = generator.normal(5, size=shape) * (generator.random(shape) < 0.005)
    labels = factors @ generator.normal(size=column_count) / 5 + generator.normal(size=shape[0])
    rows = create_rows(1e12 * factors, labels)
    job = create_job([rows], Objective("squared", 1e-3, 0.0, True), 3, target_gap=gap)
    if count_verified_rounds(job, rows, False, 100) > 100:
        raise KnownIssueError("the job did not certify within 100 rounds")
