import asyncio
import random
from types import SimpleNamespace

import pytest

from dualgap.training.messages import ShardServers
from dualgap.worker.attempt_control import AttemptControl
from tests.simulation.loop import Scheduler


@pytest.mark.parametrize(("last_fraction", "row_seconds"), [(1.0, 10.0), (0.9, 60.0)])
def test_time_without_progress_lowers_the_speed_only_before_the_last_row(
    last_fraction, row_seconds
):
    """Statistics encode their sums before their rows end."""
    state = SimpleNamespace(time=0.0, fraction=0.0)
    request = SimpleNamespace(attempt_id=(1, 1), shards=ShardServers((), b""))
    control = AttemptControl(request, lambda: state.time)
    clock = control.start_rows(lambda: state.fraction, 0.0)
    for index in range(1, round(10 * last_fraction) + 1):
        state.time, state.fraction = float(index), index / 10
        assert index == 10 or clock() == 0  # No call follows the last rows.
    state.time += 5
    progress = control.get_progress()
    assert (progress.seconds, progress.fraction) == ((0.0, state.time), last_fraction)
    assert progress.row_seconds == pytest.approx(row_seconds)


@pytest.mark.parametrize(("shard_count", "expected"), [(10, 0.0), (200, 8.0), (1000, 0.005)])
def test_remaining_time_of_the_encoding_follows_the_recent_shards(shard_count, expected):
    state, servers = SimpleNamespace(time=0.0), ShardServers.create(["server"] * 1000)
    control = AttemptControl(SimpleNamespace(attempt_id=(1, 1), shards=servers), lambda: state.time)
    control.start_rows(lambda: 1.0, 0.0)()
    control.end_rows()
    for index in range(shard_count):
        state.time += 0.002 if index < 100 else 0.01
        assert not control.start_shard()
    state.time += 0.005
    assert control.get_progress().remaining_seconds == pytest.approx(expected, rel=0.02)


def test_progress_has_the_time_in_which_any_shard_is_awaited():
    async def run_calls():
        request = SimpleNamespace(attempt_id=(1, 1), shards=ShardServers.create("ab"), timeout=9)
        control = AttemptControl(request, lambda: scheduler.time)
        await asyncio.sleep(1)
        first = asyncio.create_task(control.call_shard(0, lambda _: asyncio.sleep(2)))
        await asyncio.sleep(1)
        assert control.get_progress().pull_seconds == pytest.approx(1, abs=0.01)
        await asyncio.gather(first, control.call_shard(1, lambda _: asyncio.sleep(2)))
        await asyncio.sleep(5)
        assert control.get_progress().pull_seconds == pytest.approx(3, abs=0.01)

    scheduler = Scheduler(random.Random(0), 0.0)
    scheduler.run_coroutine(run_calls())
