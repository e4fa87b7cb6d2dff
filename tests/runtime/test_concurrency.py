import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from dualgap.runtime.concurrency import (
    CALLS_PER_SLICE,
    SLICE_WORK,
    SendWindow,
    gather_results,
    get_loop_time,
    map_in_slices,
    run_blocking,
    run_disk_operation,
    run_in_slices,
)
from dualgap.runtime.tasks import Batcher
from tests.storage.fakes import use_virtual_time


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


def test_send_window_admits_in_order_and_survives_cancellation():
    window, in_flight, admissions = SendWindow(10), [], []

    async def send_bytes(byte_count):
        release = await window.acquire_bytes(byte_count)
        in_flight.append(byte_count)
        admissions.append(list(in_flight))
        await asyncio.sleep(0)
        in_flight.remove(byte_count)
        release(None)

    async def run_tasks():
        release = await window.acquire_bytes(10)
        tasks = [asyncio.create_task(send_bytes(count)) for count in (9, 8, 25, 1)]
        await asyncio.sleep(0)
        tasks[0].cancel()
        release(None)
        await asyncio.wait(tasks, timeout=60)
        await window.acquire_bytes(4)
        await asyncio.wait_for(window.acquire_bytes(6), 60)

    asyncio.run(run_tasks())
    assert admissions == [[8], [25], [1]]


@pytest.mark.parametrize(("overlap_seconds", "expected_start"), [(None, 5.0), (1.25, 1.25)])
@use_virtual_time
async def test_batch_waits_for_the_previous_one_up_to_overlap_seconds(
    overlap_seconds, expected_start
):
    origin = get_loop_time()

    async def process_batch(items):
        start_time = get_loop_time() - origin
        await asyncio.sleep(5.0)
        return items, start_time

    async def submit_item(item, delay):
        await asyncio.sleep(delay)
        return await batcher.submit_item(item)

    batcher = Batcher(process_batch, overlap_seconds)
    results = await asyncio.gather(*map(submit_item, "abc", [0.0, 1.0, 1.1]))
    assert [items for items, _ in results] == [["a"], ["b", "c"], ["b", "c"]]
    assert results[1][1] == pytest.approx(expected_start, abs=0.01)


def test_gather_results_is_cancelled_although_a_task_fails_at_the_same_time():
    async def cancel_during_failure():
        failing = asyncio.get_running_loop().create_future()
        task = asyncio.create_task(gather_results([failing, asyncio.sleep(60)]))
        await asyncio.sleep(0)
        failing.set_exception(ValueError())
        task.cancel()
        await asyncio.wait([task])
        assert task.cancelled()

    asyncio.run(cancel_during_failure())


@use_virtual_time
async def test_map_in_slices_lets_a_request_of_many_iterations_pass():
    started, release = [], asyncio.Event()

    async def call_node(index):
        started.append(index)
        await release.wait()
        return -index

    task = asyncio.create_task(map_in_slices(call_node, range(400)))
    for _ in range(25):
        await asyncio.sleep(0)
    assert 0 < len(started) <= 3 * CALLS_PER_SLICE
    await asyncio.sleep(1)
    assert started == list(range(400))  # No call waits for the end of another.
    release.set()
    assert await task == [-index for index in range(400)]


@use_virtual_time
async def test_map_in_slices_cancels_the_other_calls_after_an_error():
    running = set()

    async def call_node(index):
        if index == 2 * CALLS_PER_SLICE:
            raise ValueError(index)
        running.add(index)
        try:
            await asyncio.sleep(60)
        finally:
            running.remove(index)

    with pytest.raises(ValueError, match=str(2 * CALLS_PER_SLICE)):
        await map_in_slices(call_node, range(400))
    assert not running
