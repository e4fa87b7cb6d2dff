import numpy as np
import pytest

from dualgap.errors import NotCertifiedError
from dualgap.solver.certificate.row_sums import SUM_COUNT
from tests.protocol.builders import BASE, create_report
from tests.training.support import create_evaluation

# The base and block values of each report, the expected sum, and the expected missing blocks.
CASES = {
    "no_report": ([], 0, {0, 1, 2}),
    "partial": ([(BASE, {0: 1, 2: 100})], 101, {1}),
    "complete": ([(BASE, {2: 100, 0: 1}), (BASE, {1: 10})], 111, set()),
    "report_without_blocks": ([(BASE, {}), (BASE, {1: 10})], 10, {0, 2}),
    "duplicate_report": ([(BASE, {0: 1, 1: 10}), (BASE, {0: 1, 1: 10})], 11, {2}),
    "block_of_two_owners": ([(BASE, {0: 1, 1: 10}), (BASE, {1: 10, 2: 100})], 11, {2}),
    "other_manifest": ([(BASE, {0: 1}), ("other", {0: 5, 1: 10, 2: 100})], 1, {1, 2}),
}


@pytest.mark.parametrize("case_name", CASES)
def test_bounds_need_every_block_exactly_once(case_name):
    reports, expected_sum, expected_missing = CASES[case_name]
    evaluation = create_evaluation()
    for base, block_values in reports:
        evaluation.add_report(create_report(base=base, block_values=block_values))
    assert evaluation.row_sums.tolist() == [expected_sum] * SUM_COUNT
    assert evaluation.get_missing_blocks() == expected_missing
    assert (evaluation.compute_bounds() is None) == bool(expected_missing)


def test_version_without_evaluated_rows_is_not_expected_to_be_certified():
    assert not create_evaluation().is_probably_certified()


@pytest.mark.parametrize("penalty", [np.nan, np.inf])
def test_model_that_is_not_finite_has_no_bounds(penalty):
    """max(0.0, NaN) is 0.0, so such bounds would certify the model."""
    evaluation = create_evaluation(penalty)
    evaluation.add_report(create_report(block_values={0: 1, 1: 1, 2: 1}))
    with pytest.raises(NotCertifiedError, match="primal"):
        evaluation.compute_bounds()
