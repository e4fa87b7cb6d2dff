import asyncio
import random
from types import SimpleNamespace

import pytest

from dualgap.errors import UnavailableError
from dualgap.training.messages import CancelTask, ReviseAttempt, ShardServers
from dualgap.worker.attempt_control import RETRY_SECONDS, AttemptControl
from dualgap.worker.tasks import WorkerTasks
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


def test_moved_shard_ends_the_pause_between_two_calls():
    async def call_server(address):
        if address == "a":
            raise UnavailableError("connection refused")
        return scheduler.time

    async def move_shard():
        request = SimpleNamespace(attempt_id=(1, 1), shards=ShardServers.create("a"), timeout=9)
        control = AttemptControl(request, lambda: scheduler.time)
        call = asyncio.create_task(control.call_shard(0, call_server))
        await asyncio.sleep(RETRY_SECONDS / 10)
        control.revise_attempt(ReviseAttempt((1, 1), 1, 9.0, ShardServers.create("b")))
        move_time = scheduler.time
        assert await call - move_time < RETRY_SECONDS / 10

    scheduler = Scheduler(random.Random(0), 0.0)
    scheduler.run_coroutine(move_shard())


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


@pytest.mark.parametrize(
    ("is_solver_active", "call_seconds", "expected"),
    [(True, 0.5, True), (True, 5.0, False), (False, 0.5, False)],
)
def test_progress_tells_whether_the_last_task_was_cancelled_while_computing(
    is_solver_active, call_seconds, expected
):
    async def compute_reply(control):
        control.is_solver_active = lambda: is_solver_active
        await control.call_shard(0, lambda _: asyncio.sleep(call_seconds))
        await asyncio.sleep(10)

    async def run_attempts():
        context = SimpleNamespace(node_id="worker", get_monotonic_time=lambda: scheduler.time)
        tasks, results = WorkerTasks(context), []
        for attempt_id in (1, 1), (1, 2):
            fields = {"task_id": "worker", "shards": ShardServers.create("a"), "timeout": 9}
            request = SimpleNamespace(attempt_id=attempt_id, **fields)
            call = asyncio.create_task(tasks.run_task(request, compute_reply))
            await asyncio.sleep(1)
            results.append(tasks.get_progress().follows_computation)
            await tasks.cancel_task(CancelTask(attempt_id, "worker"))
            await asyncio.gather(call, return_exceptions=True)
        assert results == [False, expected]

    scheduler = Scheduler(random.Random(0), 0.0)
    scheduler.run_coroutine(run_attempts())
