import math
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from dualgap.membership.heartbeats import TaskProgress
from dualgap.scheduling.deadlines import AttemptTimes
from dualgap.scheduling.progress import StageSeconds
from dualgap.scheduling.timing import Timing
from dualgap.solver.parameters import StepKind
from dualgap.training.attempt import Attempt, Task
from tests.protocol.builders import ATTEMPT_ID, BASE, create_group, create_report


def create_times(seconds, worker_count, last_weight=1.0, probes=("probe",)):
    """The first workers have reported after seconds, and the others are pending."""
    request = SimpleNamespace(attempt_id=ATTEMPT_ID, base=BASE, phase="pass")
    request.shards = SimpleNamespace(shard_count=1)
    request.parameters = SimpleNamespace(
        kind=StepKind.SOLVE, probes=probes, resets_metric=False, proximal=SimpleNamespace(sigma=0.0)
    )
    groups = {
        str(index): (replace(create_group("state", [index]), worker_id=str(index)),)
        for index in range(worker_count)
    }
    attempt, weights = Attempt(request, groups), dict.fromkeys(groups, 1.0)
    weights[str(worker_count - 1)] = last_weight
    times = AttemptTimes(attempt, Timing(None, 0.0), weights, worker_count)
    for worker_id, time in zip(groups, seconds, strict=False):
        phases = {"decode": 0.2 * time, "pass": 0.6 * time, "encode": 0.2 * time}
        report = replace(create_report(groups[worker_id]), phase_seconds=phases)
        attempt.accept_report(worker_id, report)
        times.record_report(worker_id, time)
    return times


def record_heartbeats(times, owner_id, progress, time):
    for _ in range(2):
        times.record_progress(owner_id, replace(progress), time)


def create_pull_progress(seconds):
    return TaskProgress(ATTEMPT_ID, (seconds,), pull_seconds=seconds)


def compute_deadlines(*arguments, **options):
    return create_times(*arguments, **options).compute_deadlines()


def test_nobody_is_late_without_progress_before_two_thirds_have_reported():
    assert compute_deadlines([10.0] * 66, 100) == (math.inf, math.inf)
    assert compute_deadlines([10.0] * 67, 100).late_seconds < 18


@pytest.mark.parametrize(("count", "worker_count"), [(7, 8), (95, 100), (399, 400)])
def test_backup_tasks_get_as_long_as_the_owners_before_a_pass_closes(count, worker_count):
    late, close = compute_deadlines([10.0] * count, worker_count)
    assert 15 <= late < 16 and close == 2 * late


@pytest.mark.parametrize(("count", "worker_count"), [(1, 2), (2, 3), (67, 100)])
def test_attempt_waits_longer_for_a_large_fraction_of_the_rows(count, worker_count):
    assert compute_deadlines([10.0] * count, worker_count).late_seconds > 17


def test_pass_of_few_workers_closes_near_the_median_unless_it_has_probes():
    limit, close = compute_deadlines([10.0] * 7, 8, probes=())
    assert 10 < limit < 12.5 and limit < close < 16.5
    assert create_times([], 8).allows_backups and create_times([], 16, probes=()).allows_backups
    assert not create_times([], 8, probes=()).allows_backups


@pytest.mark.parametrize("probes", [(), ("probe",)])
def test_pass_omits_the_rows_of_many_failed_workers_unless_it_has_probes(probes):
    times = create_times([], 64, probes=probes)
    times.record_missing_owners(8)
    assert times.allows_backups
    times.record_missing_owners(9)
    assert times.allows_backups == bool(probes)


def test_worker_with_more_rows_gets_more_time():
    assert compute_deadlines([10.0] * 99, 100, last_weight=3.0).late_seconds > 45


@pytest.mark.parametrize(
    ("seconds", "fraction", "row_seconds", "expected"),
    [
        ((2.0, 8.0), 0.9, 6.0, 12.6),  # It has recovered.
        ((2.0, 8.0), 0.9, 30.0, 23.0),  # It has become five times slower.
        ((7.0, 3.0), 0.5, 6.0, 15.0),  # It has started late.
        ((10.0,), 0.0, 0.0, 74.0),  # Its preparation is far overdue, so all stages are slow.
        ((2.5,), 0.0, 0.0, 21.79),  # It has started 7.5 s late, and is slightly overdue.
        ((2.0, 7.0, 1.0), 1.0, 6.0, 11.0),
    ],
)
def test_forecast_follows_the_recent_speed(seconds, fraction, row_seconds, expected):
    times = create_times([10.0] * 7, 64)
    record_heartbeats(times, "63", TaskProgress(ATTEMPT_ID, seconds, fraction, row_seconds), 10.0)
    assert times.forecast_owners(10.0) == {"63": pytest.approx(expected, abs=0.01)}


def test_owners_that_wait_for_the_servers_together_are_not_slow():
    times = create_times([10.0] * 7, 64)
    for index in range(7, 64):
        record_heartbeats(times, str(index), create_pull_progress(10.0), 10.0)
    assert set(times.forecast_owners(10.0).values()) == {18.0}
    record_heartbeats(times, "63", TaskProgress(ATTEMPT_ID, (10.0,)), 10.0)
    assert times.forecast_owners(10.0)["63"] > 50  # It computes, and does not wait.
    for index in range(7, 63):
        record_heartbeats(times, str(index), TaskProgress(ATTEMPT_ID, (12.0, 0.5)), 12.5)
    record_heartbeats(times, "63", create_pull_progress(12.5), 12.5)
    assert times.forecast_owners(12.5)["63"] < 24
    record_heartbeats(times, "63", create_pull_progress(18.0), 18.0)
    assert times.forecast_owners(18.0)["63"] > 50


def test_slow_worker_with_a_small_share_is_no_early_helper():
    times = create_times([10.0] * 43, 64, last_weight=0.1)
    record_heartbeats(times, "63", TaskProgress(ATTEMPT_ID, (2.0, 3.0), 1.0, 3.0), 5.0)
    free_times = times.compute_free_times(map(str, [63, *range(43)]), {}, 10.0)
    assert "63" not in times.plan_backups(1.0, 1.0, free_times).worker_ids


def test_race_starts_only_when_a_further_wait_would_delay_it():
    times = create_times([10.0] * 7, 64)
    plan = times.plan_backups(1.0, 1.0, dict.fromkeys(map(str, range(63)), 10.0))
    assert plan.start_time == pytest.approx(10 - 2 * 3.0, abs=0.01)


def test_earlier_races_raise_the_threshold_of_the_next():
    times, free_times = create_times([10.0] * 43, 64), dict.fromkeys(map(str, range(43)), 10.0)
    end_time = times.plan_backups(1.0, 1.0, free_times).end_time
    for index in range(4):
        times.record_start(times._attempt.add_task(Task("0", str(60 + index), ())), 10.0, 1.0)
    assert times.plan_backups(1.0, 1.0, free_times).end_time == pytest.approx(end_time + 30 / 16)


def test_own_backup_task_does_not_lower_the_measured_speed():
    times, stages = create_times([], 64), StageSeconds(2.0, 9.0, 1.0)
    record_heartbeats(times, "63", TaskProgress(ATTEMPT_ID, (2.0, 3.0), 0.5, 7.0), 5.0)
    assert times.remove_contention("63", stages) == stages
    times.record_start(times._attempt.add_task(Task("63", "62", ())), 5.0, 1 / 16)
    assert times.remove_contention("63", stages) == (2.0, 6.0, 1.0)


def test_single_slow_heartbeat_makes_nobody_late():
    times = create_times([10.0] * 7, 64)
    times.record_progress("63", TaskProgress(ATTEMPT_ID, (2.0, 8.0), 0.9, 30.0), 10.0)
    assert not times.forecast_owners(10.0)
    times.record_progress("63", TaskProgress(ATTEMPT_ID, (2.0, 8.3), 0.95, 6.0), 10.3)
    assert times.forecast_owners(10.3) == {"63": pytest.approx(12.6)}


def test_no_forecast_precedes_a_tenth_of_the_reports_or_follows_an_obstruction():
    for times in create_times([10.0] * 6, 64), (obstructed := create_times([10.0] * 7, 64)):
        obstructed.record_obstruction(6.0)
        record_heartbeats(times, "63", TaskProgress(ATTEMPT_ID, (10.0,)), 10.0)
        assert not times.forecast_owners(10.0)


def test_progress_of_most_owners_exposes_a_straggler_before_any_report():
    times = create_times([], 64)
    record_heartbeats(times, "63", TaskProgress(ATTEMPT_ID, (2.0, 4.0), 0.1, 40.0), 6.0)
    for index in range(32):
        assert not times.forecast_owners(6.0)
        record_heartbeats(times, str(index), TaskProgress(ATTEMPT_ID, (2.0, 4.0), 0.5, 8.0), 6.0)
    forecast = times.forecast_owners(6.0)
    assert (forecast["0"], forecast["63"]) == (10.0, 42.0)
    free_times = times.compute_free_times(map(str, range(32)), forecast, 6.0)
    assert 15 < times.plan_backups(1.0, 1.0, free_times).end_time < 16


def test_costly_backup_tasks_raise_the_threshold_of_a_race():
    times, free_times = create_times([10.0] * 43, 64), dict.fromkeys(map(str, range(43)), 12.0)
    assert times.plan_backups(1.0, 1.0, free_times).end_time < 17
    times._timing.backup_seconds.extend([9.0, 10.0, 25.0])
    assert times.plan_backups(1.0, 1.0, free_times).end_time > 23


@pytest.mark.parametrize(
    ("worker_count", "slow_count", "seconds", "row_seconds", "has_limit"),
    [
        (8, 1, (2.0, 4.0), 40.0, True),
        (8, 2, (2.0, 4.0), 40.0, True),
        (8, 3, (2.0, 4.0), 40.0, False),  # The cause is probably not in those workers.
        (8, 1, (2.0, 4.0), 12.0, False),
        (8, 1, (6.0,), 0.0, False),  # It may only be reading duals.
        (8, 1, (1.0,), 0.0, False),  # It has been silent since.
        (8, 1, (2.0, 1.0), 10.0, False),  # The same, after a part of its rows.
        (16, 1, (2.0, 4.0), 40.0, False),  # Backup tasks run its passes.
    ],
)
def test_very_slow_one_of_few_owners_gets_its_time_limit_before_any_report(
    worker_count, slow_count, seconds, row_seconds, has_limit
):
    times = create_times([], worker_count, probes=())
    for index in range(worker_count):
        progress = TaskProgress(ATTEMPT_ID, (2.0, 4.0), 0.5, 8.0)
        if index < slow_count:
            progress = TaskProgress(ATTEMPT_ID, seconds, 0.1 * bool(row_seconds), row_seconds)
        record_heartbeats(times, str(index), progress, 6.0)
    expected = {str(index): 10.0 for index in range(slow_count * has_limit)}
    assert times.compute_time_limits(times.forecast_owners(6.0)) == expected


def test_backup_tasks_go_to_the_workers_that_are_free_by_the_median():
    free_times = {str(index): 10.0 + index / 10 for index in range(63)}
    worker_ids, task_count, end_time, _ = create_times([10.0] * 7, 64).plan_backups(
        1.0, 1.0, free_times
    )
    assert worker_ids == list(free_times)[:32]
    assert 19 < end_time < 20 and task_count == 10
    assert create_times([], 64).plan_backups(1 / 16, 1 / 16, free_times).task_count == 1
    assert 17 < create_times([10.0] * 43, 64).plan_backups(1.0, 1.0, free_times).end_time < 18


def test_short_task_with_many_shards_gets_few_backup_tasks():
    times, free_times = create_times([2.0] * 43, 64), dict.fromkeys(map(str, range(43)), 2.0)
    times._attempt.request.shards.shard_count = 1024
    assert times.plan_backups(1.0, 1.0, free_times).task_count == 3


def test_blocks_of_many_failed_owners_give_each_survivor_two_tasks():
    times, free_times = create_times([], 64), dict.fromkeys(map(str, range(48)), 1.0)
    assert times.plan_backups(1.0, 1.0, free_times, failed_count=16).task_count == 6


def test_forecast_follows_the_speed_of_the_encoding():
    times = create_times([10.0] * 7, 64)
    record_heartbeats(times, "63", TaskProgress(ATTEMPT_ID, (2.0, 6.0, 1.0), 1.0, 6.0, 8.0), 9.0)
    assert times.forecast_owners(9.0) == {"63": pytest.approx(17.0)}


@pytest.mark.parametrize(("row_seconds", "expected"), [(12.0, 11.0), (60.0, 43.0)])
def test_forecast_discounts_the_contention_of_a_backup_task(row_seconds, expected):
    times = create_times([10.0] * 7, 64)
    times.record_start(times._attempt.add_task(Task("63", "62", ())), 4.0, 1 / 16)
    record_heartbeats(times, "63", TaskProgress(ATTEMPT_ID, (2.0, 4.0), 0.5, row_seconds), 6.0)
    assert times.forecast_owners(6.0) == {"63": pytest.approx(expected)}
