from types import SimpleNamespace

import pytest

from dualgap.training.attempt import Attempt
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
    return Attempt(
        SimpleNamespace(attempt_id=ATTEMPT_ID, base=BASE, phase="pass", is_evaluation=False), GROUPS
    )


def test_attempt_closes_after_all_reports(attempt):
    for worker_id, report in REPORTS.items():
        assert attempt.pending_tasks
        assert attempt.accept_report(worker_id, report)
    assert not attempt.pending_tasks
    assert attempt.included == REPORTS


@pytest.mark.parametrize("case_name", INVALID_REPORTS)
def test_invalid_report_is_rejected(attempt, case_name):
    assert not attempt.accept_report("a", INVALID_REPORTS[case_name])
    assert attempt.included == {}


def test_duplicate_late_and_unknown_workers_are_rejected(attempt):
    attempt.accept_report("a", REPORTS["a"])
    attempt.exclude_task("b")
    for worker_id, report in [("a", REPORTS["a"]), ("b", REPORTS["b"]), ("d", REPORTS["c"])]:
        assert not attempt.accept_report(worker_id, report)
    assert list(attempt.included) == ["a"]
