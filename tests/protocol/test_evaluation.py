import numpy as np
import pytest
from msgspec.structs import replace

from dualgap.data.matrices import create_rows
from dualgap.data.objective import Objective
from dualgap.data.summary import summarize_rows
from dualgap.errors import NotCertifiedError
from dualgap.protocol.evaluation import Evaluation
from dualgap.solver.certificate import compute_bounds
from dualgap.solver.evaluation import SUM_COUNT, BlockSums, count_sums, encode_block_sums
from dualgap.solver.parameters import ShardSummary
from dualgap.solver.problem import create_problem
from tests.protocol.builders import BASE, create_report

ROW_COUNTS = np.array([1, 2, 4])
SUMMARIES = [ShardSummary(is_model=True)]
# The base and block values of each report, the expected sum, and the expected missing blocks.
CASES = {
    "no_report": ([], 0, {0, 1, 2}),
    "partial": ([(BASE, {0: 1, 2: 100})], 101, {1}),
    "complete": ([(BASE, {2: 100, 0: 1}), (BASE, {1: 10})], 111, set()),
    "report_without_blocks": ([(BASE, {}), (BASE, {1: 10})], 10, {0, 2}),
    "duplicate_report": ([(BASE, {0: 1, 1: 10}), (BASE, {0: 1, 1: 10})], 11, {2}),
    "block_of_two_owners": ([(BASE, {0: 1, 1: 10}), (BASE, {1: 10, 2: 100})], 111, set()),
    "other_manifest": ([(BASE, {0: 1}), ("other", {0: 5, 1: 10, 2: 100})], 1, {1, 2}),
}


@pytest.fixture
def problem():
    summary = summarize_rows(create_rows(np.ones((7, 1)), np.arange(7) % 2))
    return create_problem(
        Objective("logistic", 0.0, 0.1, False), "anchored", 1e-4, summary, 1, 1, None
    )


@pytest.mark.parametrize("case_name", CASES)
def test_bounds_need_every_block_exactly_once(problem, case_name):
    reports, expected_sum, expected_missing = CASES[case_name]
    evaluation = Evaluation(BASE, problem, SUMMARIES, ROW_COUNTS)
    for base, block_values in reports:
        evaluation.add_report(create_report(base=base, block_values=block_values))
    sums, row_count = evaluation.get_sums()
    assert sums.tolist() == [expected_sum] * SUM_COUNT
    assert row_count == np.delete(ROW_COUNTS, list(expected_missing)).sum()
    assert evaluation.get_missing_blocks() == expected_missing
    expected_bounds = None if expected_missing else compute_bounds(problem, SUMMARIES, sums)
    assert evaluation.compute_bounds() == expected_bounds


def create_block_sums(sums: np.ndarray) -> BlockSums:
    return BlockSums(sums[:, :SUM_COUNT], sums[:, SUM_COUNT:].sum(axis=0))


def test_sums_of_large_columns_count_each_block_once():
    summary = summarize_rows(create_rows(1e6 * np.eye(7), np.arange(7)))
    objective = Objective("squared", 0.0, 0.1, True)
    problem = create_problem(objective, "anchored", 1e-4, summary, 7, 1, None)
    evaluation = Evaluation(BASE, problem, SUMMARIES, ROW_COUNTS)
    block_sums = np.outer([1.0, 10.0, 100.0], np.arange(count_sums(problem)))
    for block_ids, expected_missing in [([0, 1], {2}), ([1, 2], {2}), ([2], set())]:
        report = create_report(block_values=dict.fromkeys(block_ids, 0))
        evaluation.add_report(
            replace(report, block_sums=encode_block_sums(create_block_sums(block_sums[block_ids])))
        )
        assert evaluation.get_missing_blocks() == expected_missing
    assert np.array_equal(evaluation.get_sums()[0], block_sums.sum(axis=0))


def test_version_without_evaluated_rows_is_not_pinned(problem):
    assert not Evaluation(BASE, problem, SUMMARIES, ROW_COUNTS).is_probably_certified(0.0)


@pytest.mark.parametrize("penalty", [np.nan, np.inf])
def test_model_that_is_not_finite_has_no_bounds(problem, penalty):
    """max(0.0, NaN) is 0.0, so such bounds would certify the model."""
    evaluation = Evaluation(BASE, problem, [ShardSummary(True, penalty=penalty)], ROW_COUNTS)
    evaluation.add_report(create_report(block_values={0: 1, 1: 1, 2: 1}))
    with pytest.raises(NotCertifiedError, match="primal"):
        evaluation.compute_bounds()
