import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor

from dualgap.concurrency import (
    SLICE_WORK,
    PrioritySemaphore,
    run_blocking,
    run_disk_operation,
    run_in_slices,
)


def test_other_callbacks_run_between_slices():
    events = []

    def compute_result():
        for _ in range(4):
            events.append("step")
            yield SLICE_WORK // 2
        return "result"

    async def run_computation():
        asyncio.get_running_loop().call_soon(events.append, "callback")
        return await run_in_slices(compute_result())

    assert asyncio.run(run_computation()) == "result"
    assert events == ["step", "step", "callback", "step", "step"]


def test_disk_operation_runs_while_computation_occupies_every_thread():
    async def run_both():
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(1))
        event = threading.Event()
        return await asyncio.gather(run_blocking(event.wait, 60), run_disk_operation(event.set))

    assert asyncio.run(run_both()) == [True, None]


def test_priority_semaphore_admits_by_priority_and_survives_cancellation():
    semaphore, admitted = PrioritySemaphore(1), []

    async def use_permit(priority):
        async with semaphore.acquire_permit(priority):
            admitted.append(priority)
            await asyncio.sleep(0)

    async def run_tasks():
        async with semaphore.acquire_permit(0):
            tasks = [asyncio.create_task(use_permit(priority)) for priority in (9, 1, 3, 2, 3)]
            await asyncio.sleep(0)
        tasks[0].cancel()
        await asyncio.wait(tasks, timeout=60)

    asyncio.run(run_tasks())
    assert admitted == [3, 3, 2, 1]
