"""A coordinator collects old reference cycles on a timer, and at no other time."""

import asyncio
import gc
import weakref

import psutil

from dualgap.cluster.process_setup import FULL_COLLECTION_SECONDS, run_rare_collections
from dualgap.runtime.tasks import TaskSet
from dualgap.worker.free_memory import trim_heap
from tests.storage.fakes import use_virtual_time


class Cycle:
    def __init__(self):
        self.target = self


@use_virtual_time
async def test_old_cycles_are_collected_only_after_the_interval():
    thresholds = gc.get_threshold()
    with TaskSet() as tasks:
        tasks.start_task(run_rare_collections())
        await asyncio.sleep(1)
        cycle = Cycle()
        gc.collect()
        reference, cycle = weakref.ref(cycle), None
        containers = [[] for _ in range(max(10**6, len(gc.get_objects())))]
        assert reference() is not None
        del containers
        await asyncio.sleep(FULL_COLLECTION_SECONDS)
        assert reference() is None
    await asyncio.sleep(0)
    assert gc.get_threshold() == thresholds


@use_virtual_time
async def test_freed_pages_between_live_allocations_are_returned_after_a_collection():
    """Each allocation is too small to be mapped, and every 64th stays."""
    process = psutil.Process()
    with TaskSet() as tasks:
        tasks.start_task(run_rare_collections(trim_heap))
        chunks = [b"x" * (2**16 + index % 2) for index in range(2**11)]
        chunks = chunks[63::64]
        size = process.memory_info().rss
        await asyncio.sleep(FULL_COLLECTION_SECONDS + 1)
        assert process.memory_info().rss < size - 2**26
