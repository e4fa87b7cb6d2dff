"""A mapped cache file stays on the disk after its deletion, so no task may retain its rows."""

import asyncio
import gc
import time
import weakref
from types import SimpleNamespace

import numpy as np
import pytest

from dualgap.errors import MemoryFullError, UnavailableError
from dualgap.training.messages import CancelTask, ShardServers
from dualgap.worker.tasks import WorkerTasks

REQUEST = SimpleNamespace(attempt_id=(1, 1), task_id="worker/1", shards=ShardServers((), b""))


@pytest.mark.parametrize("ending", ["cancel_task", "cancel_tasks", "failure"])
def test_ended_task_releases_its_rows_and_does_not_run_again(ending):
    async def compute_reply(control):
        references.append(weakref.ref(rows := np.zeros(1)))
        await asyncio.sleep(0 if ending == "failure" else 1000)
        raise MemoryFullError(f"{len(rows)} rows do not fit")

    async def send_request(tasks):
        try:
            await tasks.run_task(REQUEST, compute_reply)
        except (MemoryFullError, UnavailableError) as error:
            return type(error)

    async def run_test():
        tasks = WorkerTasks(SimpleNamespace(node_id="worker", get_monotonic_time=time.monotonic))
        call = asyncio.create_task(send_request(tasks))
        while not (references or call.done()):
            await asyncio.sleep(0)
        if ending == "failure":
            assert await call is MemoryFullError
        if ending == "cancel_task":
            await tasks.cancel_task(CancelTask(REQUEST.attempt_id, REQUEST.task_id))
        else:
            tasks.cancel_tasks()
        await call
        await asyncio.sleep(0)
        gc.collect()
        assert references[0]() is None
        assert await send_request(tasks) is UnavailableError
        assert len(references) == 1

    references = []
    asyncio.run(run_test())
