import pytest

from dualgap.protocol.attempt import Attempt
from tests.protocol.builders import ATTEMPT_ID, BASE, create_group, create_report

GROUPS = {
    "a": (create_group("state-a", [0, 1]),),
    "b": (create_group("state-b", [2]), create_group(None, [3])),
    "c": (create_group("state-c", [4]),),
}
REPORTS = {worker_id: create_report(groups) for worker_id, groups in GROUPS.items()}
INVALID_REPORTS = {
    "earlier_attempt": create_report(GROUPS["a"], attempt_id=(2, 4)),
    "earlier_leader": create_report(GROUPS["a"], attempt_id=(1, 5)),
    "other_base": create_report(GROUPS["a"], base="other"),
    "stale_duals": create_report([create_group("stale", [0, 1])]),
    "unset_duals": create_report([create_group(None, [0, 1])]),
    "missing_block": create_report([create_group("state-a", [0])]),
    "additional_block": create_report(GROUPS["a"] + GROUPS["c"]),
    "blocks_of_another_worker": REPORTS["c"],
}


@pytest.fixture
def attempt():
    return Attempt(ATTEMPT_ID, BASE, GROUPS, deadline_seconds=1.0)


def test_attempt_closes_after_all_reports(attempt):
    for worker_id, report in REPORTS.items():
        assert attempt.pending_workers
        assert attempt.accept_report(worker_id, report, 0.1)
    assert not attempt.pending_workers
    assert attempt.included == REPORTS


@pytest.mark.parametrize("case_name", INVALID_REPORTS)
def test_invalid_report_is_rejected(attempt, case_name):
    assert not attempt.accept_report("a", INVALID_REPORTS[case_name], 0.1)
    assert attempt.included == {}


def test_duplicate_late_and_unknown_workers_are_rejected(attempt):
    attempt.accept_report("a", REPORTS["a"], 0.1)
    attempt.exclude_worker("b")
    for worker_id, report in [("a", REPORTS["a"]), ("b", REPORTS["b"]), ("d", REPORTS["c"])]:
        assert not attempt.accept_report(worker_id, report, 0.1)
    assert list(attempt.included) == ["a"]


# The time of each report, the elapsed time, the attempt in the heartbeat, and the expected result.
DEADLINE_CASES = {
    "before_deadline": ({"a": 0.1, "b": 0.1}, 0.9, None, False),
    "slower_than_majority": ({"a": 0.1, "b": 0.1}, 1.1, ATTEMPT_ID, True),
    "majority_is_still_running": ({"a": 0.1}, 9.0, ATTEMPT_ID, False),
    "announcement_was_lost": ({}, 1.1, None, True),
    "running_an_earlier_attempt": ({}, 1.1, (2, 4), True),
    "slow_majority_extends_deadline": ({"a": 3.0, "b": 4.0}, 7.9, ATTEMPT_ID, False),
    "after_extended_deadline": ({"a": 3.0, "b": 4.0}, 8.1, ATTEMPT_ID, True),
}


@pytest.mark.parametrize("case_name", DEADLINE_CASES)
def test_deadline(attempt, case_name):
    report_times, elapsed_seconds, running_attempt, expected = DEADLINE_CASES[case_name]
    for worker_id, seconds in report_times.items():
        attempt.accept_report(worker_id, REPORTS[worker_id], seconds)
    assert attempt.is_worker_late(elapsed_seconds, running_attempt) == expected
