"""The lasso of docs/convergence.md, when each of many workers has the rows of a few advertisers."""

import pytest

from benchmarks.round_table import CASES, create_case_job, create_settings
from benchmarks.simulation import count_rounds, generate_partitions

pytestmark = pytest.mark.slow

LASSO = next(case for case in CASES if case.name.startswith("lasso"))


def create_lasso_job(row_count, worker_count):
    settings = create_settings(LASSO, row_count, partition_key="advertiser", seed=6002)
    return create_case_job(LASSO, dict(enumerate(generate_partitions(settings))), worker_count)


def test_row_residual_falls_steadily_on_400_workers():
    """The whole job takes minutes, but its first rounds decide whether it diverges."""
    job = create_lasso_job(2_000_000, 400)
    residuals = [job.head.state.row_residuals[1] for _ in job.run_rounds(21)][4:]
    peaks = [max(residuals[start : start + 3]) for start in range(0, len(residuals), 3)]
    assert peaks == sorted(peaks, reverse=True)
    assert peaks[-1] < peaks[0] / 30


def test_lasso_certifies_on_100_workers():
    assert count_rounds(create_lasso_job(200_000, 100), 60) <= 60
