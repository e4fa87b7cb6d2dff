import numpy as np
import pytest

from dualgap.scheduling.assignment import BALANCE_TOLERANCE
from dualgap.scheduling.throughput import IDLE_ROUNDS, MAX_SAMPLE_COUNT, SAMPLE_COUNT, Throughput

NORMAL = dict.fromkeys("abcde", 3.0)


def record_attempts(*attempts):
    throughput = Throughput()
    for seconds in attempts:
        throughput.record_attempt(seconds)
    return throughput


@pytest.mark.parametrize(("worker_count", "slow_count"), [(100, 1), (400, 4)])
def test_lasting_differences_in_speed_are_equalized(worker_count, slow_count):
    """An attempt takes 1 s and a pass of 2.3 s, at speeds that differ up to 2x, or at a fifth."""
    slowdowns = np.geomspace(2**-0.5, 2**0.5, worker_count)
    slowdowns[:slow_count] = 5
    seconds = {str(index): 3.3 * slowdown for index, slowdown in enumerate(slowdowns)}
    shares = np.array(
        [*record_attempts(*[seconds] * MAX_SAMPLE_COUNT).compute_shares(seconds).values()]
    )
    assert not shares[:slow_count].any()
    first_shares = record_attempts(seconds).compute_shares(seconds)
    assert [*first_shares.values()] == [0] * slow_count + [1] * (worker_count - slow_count)
    times = (slowdowns * (1 + 2.3 * shares / shares.mean()))[slow_count:]
    assert times.max() < 1.2 * np.median(times)


def test_share_falls_only_after_consecutive_slow_attempts():
    normal, slow = [NORMAL] * MAX_SAMPLE_COUNT, [NORMAL | {"a": 15.0}] * (SAMPLE_COUNT - 1)
    assert record_attempts(*normal, *slow, NORMAL, *slow).compute_shares("abcde")["a"] == 1
    assert record_attempts(*normal, *slow, NORMAL | {"a": 1e3}).compute_shares("abcde")["a"] == 0


@pytest.mark.parametrize(
    "seconds", [NORMAL | {"a": 3.2}, dict.fromkeys("bcde", 0.002) | {"a": 0.005}]
)
def test_noise_changes_no_share(seconds):
    assert set(record_attempts(seconds).compute_shares("abcde").values()) == {1}


def test_few_shares_change_when_all_times_vary_by_chance():
    throughput, generator = Throughput(), np.random.default_rng(0)
    for _ in range(20):
        seconds = {str(index): generator.uniform(0.5, 3) for index in range(100)}
        throughput.record_attempt(seconds)
    shares = throughput.compute_shares(seconds).values()
    assert sum(abs(share - 1) > BALANCE_TOLERANCE for share in shares) <= 10


@pytest.mark.parametrize("slow_count", [1, 4])
def test_worker_without_a_share_gets_probes_until_it_has_recovered(slow_count):
    """The worker is slow in its first slow_count attempts."""
    throughput, idle_count, probes = record_attempts(NORMAL | {"a": 15.0}), 0, []
    while (share := throughput.compute_shares("abcde")["a"]) < 1:
        if share:
            probes.append(idle_count / 4)
            throughput.record_attempt(NORMAL | {"a": 15.0} if len(probes) < slow_count else NORMAL)
        else:
            idle_count += 1
            throughput.record_attempt(dict.fromkeys("bcde", 3.0))
    assert probes == [IDLE_ROUNDS * (index + 1) for index in range(slow_count)]


def test_only_worker_gets_a_share_however_slow():
    assert record_attempts(NORMAL | {"a": 1e3}).compute_shares("a") == {"a": 1}


def test_loads_set_the_share_until_the_first_attempt():
    throughput = Throughput()
    for worker_id, seconds in (NORMAL | {"a": 15.0}).items():
        throughput.record_load(worker_id, 10**9, seconds)
    assert throughput.compute_shares("abcde")["a"] == 0
    assert throughput.estimate_load_seconds(2e9) == pytest.approx(6)
    throughput.record_attempt(NORMAL)
    assert throughput.compute_shares("abcde")["a"] == 1
