import math
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from dualgap.scheduling.deadlines import AttemptTimes
from dualgap.scheduling.timing import Timing, compute_time_limit
from dualgap.solver.parameters import StepKind
from dualgap.training.attempt import Attempt
from tests.protocol.builders import ATTEMPT_ID, BASE, create_group, create_report


def compute_deadlines(seconds, worker_count, phase="pass", last_weight=1.0):
    """The first workers have reported after seconds, and the others are pending."""
    request = SimpleNamespace(
        attempt_id=ATTEMPT_ID,
        base=BASE,
        phase=phase,
        is_evaluation=phase == "evaluation",
        parameters=SimpleNamespace(kind=StepKind.SOLVE, resets_metric=False),
    )
    groups = {
        str(index): (replace(create_group("state", [index]), worker_id=str(index)),)
        for index in range(worker_count)
    }
    attempt, weights = Attempt(request, groups), dict.fromkeys(groups, 1.0)
    weights[str(worker_count - 1)] = last_weight
    times = AttemptTimes(attempt, Timing(None, 0.0), weights, worker_count)
    for worker_id, time in zip(groups, seconds, strict=False):
        report = replace(create_report(groups[worker_id]), phase_seconds={"pass": time})
        attempt.accept_report(worker_id, report)
        times.record_report(worker_id, time)
    return times.compute_deadlines()


def test_nobody_is_late_before_two_thirds_have_reported():
    assert compute_deadlines([10.0] * 66, 100) == (math.inf, math.inf)
    assert compute_deadlines([10.0] * 67, 100).limit_seconds < 18


@pytest.mark.parametrize(("count", "worker_count"), [(7, 8), (95, 100), (399, 400)])
def test_pass_closes_near_the_median_without_a_few_workers(count, worker_count):
    limit, late = compute_deadlines([10.0] * count, worker_count)
    assert 10 < limit < 12.5
    assert limit < late < 14.5


@pytest.mark.parametrize(("count", "worker_count"), [(1, 2), (2, 3), (3, 4), (80, 100)])
def test_pass_waits_for_a_large_fraction_of_the_rows(count, worker_count):
    assert compute_deadlines([10.0] * count, worker_count).limit_seconds > 13.5


def test_worker_with_more_rows_gets_more_time():
    assert compute_deadlines([10.0] * 99, 100, last_weight=3.0).limit_seconds > 30


@pytest.mark.parametrize("phase", ["statistics", "evaluation"])
def test_backup_tasks_start_before_a_scan_is_interrupted(phase):
    limit, late = compute_deadlines([10.0] * 99, 100, phase)
    assert 15 <= late < 16 < limit < 21


def test_time_limit_needs_two_thirds_and_spares_workers_that_queue():
    assert compute_time_limit([1.0] * 6, 10) == math.inf
    assert 1 < compute_time_limit([1.0] * 7, 10) < 1.3
    assert 1 < compute_time_limit([1.0] * 7 + [5.0] * 3, 10) < 1.3
    assert compute_time_limit(range(1, 68), 100) > 100
