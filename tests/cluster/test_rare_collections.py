"""A coordinator collects old reference cycles on a timer, and at no other time."""

import asyncio
import gc
import weakref

from dualgap.cluster.process_setup import FULL_COLLECTION_SECONDS, run_rare_collections
from dualgap.runtime.tasks import TaskSet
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
