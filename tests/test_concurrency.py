import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor

from dualgap.concurrency import SLICE_WORK, run_blocking, run_disk_operation, run_in_slices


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
