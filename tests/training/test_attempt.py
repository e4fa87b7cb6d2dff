import itertools
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from dualgap.training.attempt import Attempt, Task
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


class Scan:
    """Worker a is late. Its blocks are 0 to 3, of which b and c each repeat two."""

    def __init__(self, phase):
        request = SimpleNamespace(
            attempt_id=ATTEMPT_ID, base=BASE, phase=phase, is_evaluation=phase == "evaluation"
        )
        self.attempt = Attempt(request, {"a": (create_group("state", range(4)),)})

    def divide_task(self):
        self.attempt.divided_ids.add("a")
        return [
            self.attempt.add_task(Task(worker_id, "a", (create_group("state", block_ids),)))
            for worker_id, block_ids in [("b", [0, 1]), ("c", [2, 3])]
        ]

    def send_report(self, task_id, block_count=None):
        task = self.attempt.tasks[task_id]
        block_ids = list(task.list_blocks())
        report = create_report(task.groups, block_values=dict.fromkeys(block_ids[:block_count], 1))
        fraction = len(report.evaluated_block_ids) / len(block_ids)
        assert self.attempt.accept_report(task_id, replace(report, completed_fraction=fraction))


@pytest.mark.parametrize("phase", ["statistics", "pass", "evaluation"])
@pytest.mark.parametrize("order", list(itertools.permutations(range(3))))
def test_each_block_is_included_once_in_any_order(phase, order):
    scan = Scan(phase)
    task_ids = ["a", *scan.divide_task()]
    for count, index in enumerate(order, 1):
        scan.send_report(task_ids[index])
        results = scan.attempt.included.values()
        block_ids = [key for result in results for key in result.evaluated_block_ids]
        assert sorted(block_ids + scan.attempt.list_missing_blocks("a")) == [0, 1, 2, 3]
        assert scan.attempt.has_missing_blocks() == (count == 1 and index != 0)


@pytest.mark.parametrize("phase", ["statistics", "evaluation"])
def test_interrupted_scan_does_not_count(phase):
    scan = Scan(phase)
    scan.send_report("a", block_count=1)
    scan.attempt.close()
    assert scan.attempt.list_missing_blocks("a") == [0, 1, 2, 3]
    assert list(scan.attempt.reports) == ["a"]


@pytest.mark.parametrize("is_interrupted", [False, True])
@pytest.mark.parametrize("finished_count", range(3))
def test_pass_includes_all_backup_tasks_of_an_owner_or_none(finished_count, is_interrupted):
    scan = Scan("pass")
    task_ids = scan.divide_task()
    if is_interrupted:
        scan.send_report("a", block_count=0)
    for task_id in task_ids[:finished_count]:
        scan.send_report(task_id)
    scan.attempt.close()
    is_replaced = finished_count == len(task_ids)
    assert list(scan.attempt.included) == (task_ids if is_replaced else ["a"] * is_interrupted)
    assert list(scan.attempt.list_replacements()) == ["a"] * is_replaced
