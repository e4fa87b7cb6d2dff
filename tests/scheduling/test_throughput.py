import numpy as np
import pytest

from dualgap.scheduling.assignment import BALANCE_TOLERANCE
from dualgap.scheduling.throughput import MIN_SHARE, AttemptTime, Throughput

NORMAL = dict.fromkeys("abcde", 1.0)
SLOW = NORMAL | {"a": 5.0}


def record_attempts(*attempts, seconds=(0.2, 2.8), deadline_seconds=10.0, pass_seconds=0.0):
    """Each attempt has the factor by which each worker is slower than seconds."""
    throughput = Throughput()
    for slowdowns in attempts:
        times = {key: AttemptTime(*np.multiply(seconds, item)) for key, item in slowdowns.items()}
        throughput.record_attempt(times, deadline_seconds, pass_seconds)
    return throughput


def compute_share(*attempts, **options):
    return record_attempts(*attempts, **options).compute_shares("abcde")["a"]


@pytest.mark.parametrize(("worker_count", "slow_count"), [(100, 1), (400, 4)])
@pytest.mark.parametrize("is_between_jobs", [False, True])
def test_lasting_differences_in_speed_are_equalized(worker_count, slow_count, is_between_jobs):
    """An attempt takes 1 s and a pass of 2.3 s, at speeds that differ up to 2x, or at a fifth."""
    slowdowns = np.geomspace(2**-0.5, 2**0.5, worker_count)
    slowdowns[:slow_count] = 5
    attempt = {str(index): slowdown for index, slowdown in enumerate(slowdowns)}
    first_shares, shares = (
        [*record_attempts(*[attempt] * count, seconds=(1, 2.3)).compute_shares(attempt).values()]
        for count in (2, 16)
    )
    assert first_shares == [MIN_SHARE] * slow_count + [1] * (worker_count - slow_count)
    if is_between_jobs:
        throughput = record_attempts(*[attempt] * 4, seconds=(1, 2.3), pass_seconds=2.3)
        throughput.adopt_recent_speeds()
        shares = [*throughput.compute_shares(attempt).values()]
    assert shares[:slow_count] == [MIN_SHARE] * slow_count
    times = (slowdowns * (1 + 2.3 * np.array(shares) / np.mean(shares)))[slow_count:]
    assert times.max() < 1.2 * np.median(times)


@pytest.mark.parametrize(("slowdown", "attempt_count"), [(5, 2), (2, 4), (1.5, 7), (1.25, 14)])
def test_share_falls_to_the_speed_once_delays_add_up_to_a_deadline(slowdown, attempt_count):
    attempts = [NORMAL | {"a": slowdown}] * attempt_count
    assert compute_share(*attempts[1:], NORMAL, *attempts[1:]) == 1
    assert slowdown * (0.2 + 2.8 * compute_share(*attempts)) == pytest.approx(3, rel=0.02)
    assert compute_share(*attempts * 9) == compute_share(*attempts)


@pytest.mark.parametrize(("worker_count", "attempt_count"), [(8, 2), (64, 4)])
def test_many_workers_with_long_passes_move_blocks_later(worker_count, attempt_count):
    attempts = [dict.fromkeys(map(str, range(worker_count - 5)), 1.0) | SLOW] * attempt_count
    assert compute_share(*attempts[1:], pass_seconds=2.8) == 1
    assert compute_share(*attempts, pass_seconds=2.8) < 0.2


@pytest.mark.parametrize(
    ("slowdowns", "expected"),
    [
        ([1.5] * 3, 1),
        ([1.5, 1.6, 1.0, 5.0, 1.5], 1 / 1.5),
        ([1.0, 5.0, 5.0, 5.0, 1.0], 1),
        ([1.1] * 5, 1),
        ([0.7] * 5, 1),
    ],
)
def test_speed_follows_the_recent_long_attempts_between_jobs(slowdowns, expected):
    attempts = [NORMAL | {"a": item} for item in slowdowns]
    throughput = record_attempts(*attempts, deadline_seconds=100.0, pass_seconds=2.8)
    assert throughput.adopt_recent_speeds() == (expected < 1)
    assert throughput.get_speed("a") == pytest.approx(expected, rel=0.01)
    assert not throughput.adopt_recent_speeds()


def test_wait_for_the_servers_hides_no_slow_machine():
    throughput, times = Throughput(), dict.fromkeys(NORMAL, AttemptTime(30.0, 4.0))
    for _ in range(4):
        throughput.record_attempt(times | {"a": AttemptTime(30.0, 8.0)}, 100.0, 2.8)
    assert throughput.adopt_recent_speeds()
    assert throughput.get_speed("a") == pytest.approx(0.5, rel=0.01)


def test_recovered_worker_regains_its_speed_between_jobs():
    throughput, normal = Throughput(), AttemptTime(0.0, 3.0)
    throughput.set_speed("a", 0.6)
    for _ in range(4):
        throughput.record_attempt(dict.fromkeys(NORMAL, normal), 100.0, 2.8)
    assert throughput.adopt_recent_speeds() and throughput.get_speed("a") > 0.95


def test_single_attempt_changes_no_share():
    assert compute_share(NORMAL | {"a": 1e3}) == compute_share(SLOW, NORMAL, SLOW) == 1


@pytest.mark.parametrize(("slowdown", "seconds"), [(1.1, (0.2, 2.8)), (2.5, (0.001, 0.001))])
def test_noise_changes_no_share(slowdown, seconds):
    assert compute_share(*[NORMAL | {"a": slowdown}] * 100, seconds=seconds) == 1


def test_few_shares_change_when_all_times_vary_by_chance():
    generator, keys = np.random.default_rng(0), list(map(str, range(100)))
    attempts = [{key: generator.uniform(0.5, 3) / 1.75 for key in keys} for _ in range(20)]
    shares = record_attempts(*attempts).compute_shares(keys).values()
    assert sum(abs(share - 1) > BALANCE_TOLERANCE for share in shares) <= 10


@pytest.mark.parametrize("slow_count", [2, 20])
@pytest.mark.parametrize("slowdown", [5, 1e3])
def test_recovered_worker_regains_its_share_in_two_attempts(slow_count, slowdown):
    attempts = [NORMAL | {"a": slowdown}] * slow_count
    assert MIN_SHARE <= compute_share(*attempts, NORMAL) <= 0.2
    assert compute_share(*attempts, NORMAL, NORMAL) == pytest.approx(1)


def test_only_worker_gets_a_share_however_slow():
    assert record_attempts(SLOW, SLOW).compute_shares("a") == {"a": 1}


def test_missed_attempts_lower_the_share():
    throughput = Throughput()
    for expected_share in 1, MIN_SHARE:
        throughput.record_missed_attempt("a", 0.6)
        assert throughput.compute_shares("abc")["a"] == expected_share


def test_load_time_is_that_of_the_median_worker():
    throughput = Throughput()
    for worker_id, slowdown in SLOW.items():
        throughput.record_load(worker_id, 10**9, 3 * slowdown)
    assert throughput.estimate_load_seconds(2e9) == pytest.approx(6)
