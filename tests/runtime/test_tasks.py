"""The exceptions of tasks that nobody awaits."""

import asyncio
import logging

import pytest

from dualgap.errors import UnavailableError
from dualgap.runtime.tasks import TaskSet


@pytest.mark.parametrize(
    ("error", "levels"),
    [(KeyError("key"), ["ERROR"]), (UnavailableError("refused"), ["DEBUG"]), (None, [])],
)
def test_exception_of_a_background_task_is_logged(caplog, error, levels):
    async def discard_rows():
        if error is None:
            await asyncio.sleep(60)
        raise error

    async def run_task():
        with TaskSet() as tasks:
            tasks.start_background_task(discard_rows())
            await asyncio.sleep(0)
        await tasks.join_tasks()

    with caplog.at_level(logging.DEBUG, "dualgap.runtime.tasks"):
        asyncio.run(run_task())
    assert [record.levelname for record in caplog.records] == levels
    assert all("discard_rows" in message for message in caplog.messages)
    assert ("Traceback" in caplog.text) == (levels == ["ERROR"])
