import asyncio
import random

from dualgap.errors import StaleRequestError
from dualgap.protocol.api import DeleteDataset
from dualgap.protocol.changes import commit_planned_change
from tests.simulation.loop import Scheduler

CLIENT_COUNT = 256
PLANNING_SECONDS = 0.01


def test_competing_changes_need_few_attempts(monkeypatch):
    """All attempts share one processor."""
    generator, processor = random.Random(0), asyncio.Lock()
    monkeypatch.setattr(random, "SystemRandom", lambda: generator)
    attempts, commits = [], []

    async def count_responses():
        return len(commits)

    async def plan_change():
        attempts.append(len(commits))
        async with processor:
            await asyncio.sleep(PLANNING_SECONDS)
        return DeleteDataset("rows")

    async def send_change(change):
        if change.min_response_index < len(commits):
            raise StaleRequestError
        commits.append(change)

    async def run_clients():
        arguments = count_responses, plan_change, send_change
        await asyncio.gather(*(commit_planned_change(*arguments) for _ in range(CLIENT_COUNT)))

    Scheduler(generator, 0.0).run_coroutine(run_clients())
    assert len(commits) == CLIENT_COUNT
    assert len(attempts) < CLIENT_COUNT**2 / 8  # Without a backoff, it is half of that square.
