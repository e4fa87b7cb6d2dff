import pytest

from dualgap.protocol.pacing import MAX_IMBALANCED_ROUNDS, Pacing, PassBudget

LOADS = dict.fromkeys("abcde", 1000)


def record_round(pacing, **seconds):
    return pacing.update_speeds(dict.fromkeys(LOADS, 2.0) | seconds, LOADS)


def count_rounds_until_rebalance(imbalance):
    pacing = Pacing(0.0)
    pacing.rebuild_seconds = 2.0
    pacing.record_passes(dict.fromkeys(LOADS, 2.0), blocks_per_worker=64)
    return next(count for count in range(1, 100) if pacing.record_imbalance(imbalance))


def test_deadline_is_three_median_rounds_and_at_least_one_second():
    pacing = Pacing(0.0)
    assert pacing.get_deadline_seconds() == 1
    for seconds in (1.5, 1.5, 1.5, 5.0):
        pacing.record_round(seconds)
    assert pacing.get_deadline_seconds() == 4.5
    assert pacing.get_absence_seconds() == 2.25


@pytest.mark.parametrize(("nonzero_count", "expected_seconds"), [(1e6, 0.5), (8e6, 1), (4e8, 1.5)])
def test_only_the_first_round_of_a_large_job_has_a_longer_deadline(nonzero_count, expected_seconds):
    pacing = Pacing(0.0)
    pacing.extend_first_deadline(nonzero_count)
    assert pacing.get_absence_seconds() == expected_seconds
    pacing.record_round(0.1)
    assert pacing.get_absence_seconds() == 0.5


def test_deadline_covers_the_reload_of_thirty_percent():
    pacing = Pacing(0.0)
    pacing.load_seconds = 70.0
    assert pacing.get_deadline_seconds() == pytest.approx(30)
    assert pacing.get_absence_seconds() == 4


def test_budget_ignores_a_straggler_and_grows_with_the_load():
    pacing = Pacing(0.0)
    pacing.record_passes(dict.fromkeys(LOADS, 2.0) | {"a": 10.0}, blocks_per_worker=64)
    assert 2 < pacing.get_budget_seconds(64) < 3
    assert 4 < pacing.get_budget_seconds(128) < 6


def test_speed_falls_after_three_slow_rounds_and_recovers_after_one():
    pacing = Pacing(0.0)
    assert [record_round(pacing, a=10.0) for _ in range(4)] == [[], [], ["a"], []]
    assert pacing.speeds == {"a": pytest.approx(0.2, rel=0.02)}
    assert record_round(pacing)
    assert pacing.speeds == {"a": 1.0}


def test_rotating_stragglers_change_no_speed():
    pacing = Pacing(0.0)
    assert not any(record_round(pacing, **{worker_id: 10.0}) for worker_id in "aabbacdea")


def test_large_imbalance_moves_blocks_at_once_and_small_imbalance_eventually():
    assert count_rounds_until_rebalance(4.0) == 1
    assert 10 < count_rounds_until_rebalance(0.01) <= MAX_IMBALANCED_ROUNDS + 1
    assert not Pacing(0.0).record_imbalance(0.0)


@pytest.mark.parametrize(("slow_count", "expected_count"), [(1, 1), (2, 2), (3, 0)])
def test_one_slow_sweep_removes_at_most_a_tenth_of_the_workers(slow_count, expected_count):
    pacing, loads = Pacing(0.0), {str(index): 1000 for index in range(20)}
    seconds = {worker_id: 5.0 if int(worker_id) < slow_count else 1.0 for worker_id in loads}
    changed_ids = pacing.update_speeds(seconds | {"19": 2.0}, loads, is_sweep=True)
    assert len(changed_ids) == slow_count
    assert len(pacing.select_stragglers(changed_ids, len(loads))) == expected_count


@pytest.mark.parametrize(
    ("pass_seconds", "stall_seconds", "expected_progress"),
    [(0.7, 0.0, 1.0), (0.7, 0.25, 1.0), (1.2, 0.0, 0.84), (3.5, 0.0, 0.04)],
)
def test_only_a_very_slow_pass_stops_before_its_budget(
    pass_seconds, stall_seconds, expected_progress
):
    budget = PassBudget(1.0)
    for percent in range(1, 101):
        if budget.is_exhausted(stall_seconds + pass_seconds * percent / 100, percent / 100):
            break
    assert percent / 100 == expected_progress


def test_first_budget_follows_the_sweep_and_not_the_time_to_load():
    pacing = Pacing(0.0)
    pacing.load_seconds, pacing.sweep_seconds = 70.0, 2.0
    assert 4 < pacing.get_budget_seconds(64) < 7
    pacing.nonzeros_per_row = 2
    assert pacing.get_budget_seconds(64) > 9
