"""A server loses its shards only if many workers repeatedly wait much longer for it."""

import pytest

from dualgap.scheduling.slow_servers import (
    MAX_EXCLUDED_ATTEMPT_COUNT,
    MIN_EXCLUDED_ATTEMPT_COUNT,
    PullReplies,
    SlowServers,
)

SERVER_COUNT, WORKER_COUNT = 64, 400


def list_slow_servers(times, byte_counts=(), earlier_seconds=0.0, usual_seconds=1.0):
    """The servers without a time answer one after another, until usual_seconds."""
    replies = PullReplies()
    for index in range(SERVER_COUNT):
        time = times.get(index, usual_seconds * (index + 1) / SERVER_COUNT)
        replies.record_reply(str(index), time, dict(byte_counts).get(index, 1000))
    return replies.list_slow_servers(0.0, earlier_seconds)


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        ({"times": {6: 4.0}}, ["6"]),
        ({"times": {6: 4.0, 34: 5.0, 7: 1.5}}, ["6", "34"]),
        ({"times": {}, "usual_seconds": 20.0}, []),
        ({"times": {6: 2.0}}, []),
        ({"times": {6: 0.4}, "usual_seconds": 0.01}, []),
        ({"times": {6: 4.0}, "byte_counts": {6: 2000}}, []),
        ({"times": {6: 8.0}, "byte_counts": {6: 2000}}, ["6"]),
        ({"times": {6: 1.2}, "usual_seconds": 0.1, "earlier_seconds": 1.0}, []),
        ({"times": {6: 4.0}, "usual_seconds": 0.1, "earlier_seconds": 1.0}, ["6"]),
        ({"times": dict.fromkeys(range(20), 9.0)}, []),
    ],
)
def test_worker_reports_only_servers_whose_move_would_pay(arguments, expected):
    assert list_slow_servers(**arguments) == expected


def run_attempt(servers, slow_ids=(), report_count=WORKER_COUNT):
    servers.record_attempt([slow_ids] * report_count + [()] * (WORKER_COUNT - report_count))
    servers.readmit_servers()
    servers.exclude_servers(SERVER_COUNT)
    return list(servers.excluded_ids)


def test_rare_delays_and_those_of_few_workers_move_nothing():
    servers = SlowServers()
    for index in range(40):
        assert not run_attempt(servers, [str(index % 4)])
    for _ in range(40):
        assert not run_attempt(servers, ["other"], WORKER_COUNT // 10)


def test_exclusions_end_and_grow_with_each_relapse():
    servers, durations = SlowServers(), []
    for _ in range(6):
        assert not run_attempt(servers, ["slow"], WORKER_COUNT // 5)
        assert run_attempt(servers, ["slow"], WORKER_COUNT // 5) == ["slow"]
        durations.append(next(count for count in range(1, 999) if not run_attempt(servers)))
    assert durations[:2] == [MIN_EXCLUDED_ATTEMPT_COUNT, 2 * MIN_EXCLUDED_ATTEMPT_COUNT]
    assert durations[-2:] == [MAX_EXCLUDED_ATTEMPT_COUNT] * 2


def test_at_most_an_eighth_of_the_servers_is_excluded():
    servers = SlowServers()
    for prefix in "aabb":
        excluded_ids = run_attempt(servers, [f"{prefix}{index}" for index in range(6)])
    assert excluded_ids == ["a4", "a5", *(f"b{index}" for index in range(6))]
