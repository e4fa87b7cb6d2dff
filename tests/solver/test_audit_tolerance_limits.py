"""The audit accepts only tolerances that the safety factor of the certificate covers."""

from types import SimpleNamespace

import numpy as np

from dualgap.solver.dense.tolerances import (
    _SAFETY_FACTOR,
    compute_max_tolerances,
    compute_tolerances,
)
from tests.known_issues import KnownIssueError, mark_known_issue

ROW_COUNT = 100_000


@mark_known_issue("audit-accepts-large-tolerances")
def test_limit_for_start_and_end_timestamps_is_within_the_safety_factor():
    generator = np.random.default_rng(0)
    start = 1.7e12 + generator.integers(0, 86_400_000, ROW_COUNT)
    end = start + generator.integers(0, 1000, ROW_COUNT)
    factor = np.linalg.qr(np.column_stack([np.ones(ROW_COUNT), start, end]), mode="r")
    problem = SimpleNamespace(
        solution_norms=(ROW_COUNT**0.5, 1e3),
        objective=SimpleNamespace(fit_intercept=True),
        tolerance_cost=1e-6,
        weight_sum=ROW_COUNT,
        dense_features=range(len(factor)),
        row_count=ROW_COUNT,
    )
    ratio = compute_max_tolerances(problem, factor)[1] / compute_tolerances(problem, factor, 0)[1]
    assert 1 <= ratio < np.inf
    if ratio > _SAFETY_FACTOR:
        raise KnownIssueError(f"the limit is {ratio:.3g} times the proven tolerance")
