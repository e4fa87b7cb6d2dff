"""Runs kernels, which release the GIL, on all of a worker's threads."""

import threading
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import wait
from typing import Any, TypeVar

import numpy as np
from numpy.typing import ArrayLike, NDArray

from dualgap.runtime.thread_pools import create_thread_pool

HUGE_PAGE_SIZE = 2**21
Item = TypeVar("Item")
Result = TypeVar("Result")


class Threads:
    """The calling thread is one of count threads, so a count of 1 starts none.

    progress is the fraction of its rows that the running pass or scan has started.
    """

    def __init__(self, count: int = 1) -> None:
        self.count, self.progress = count, 0.0
        self._executor = create_thread_pool(max(1, count - 1), "solver")

    def map_items(self, function: Callable[[Item], Result], items: Iterable[Item]) -> list[Result]:
        """Return the results in the order of items."""
        pending = list(items)
        return self.deal_items(lambda _, item: function(item), pending, len(pending))

    def copy_array(self, target: NDArray[Any], source: ArrayLike) -> None:
        """Use all threads: in a virtual machine, the first touch of 1 GB can take 4 s."""
        count = min(self.count, 1 + target.nbytes // HUGE_PAGE_SIZE)
        parts = (
            np.array_split(item, count) for item in (target, np.broadcast_to(source, target.shape))
        )
        self.map_items(lambda pair: np.copyto(*pair), zip(*parts, strict=True))

    def deal_items(
        self, function: Callable[[int, Item], Result], items: Iterable[Item], max_thread_count: int
    ) -> list[Result]:
        """Return each function(thread index, item) in order. All have ended when this raises.

        items advances, under a lock, only when a thread is ready for its next element.
        """
        if min(self.count, max_thread_count) <= 1:
            return [function(0, item) for item in items]
        pending: Iterator[tuple[int, Item]] = iter(())
        lock, results = threading.Lock(), dict[int, Result]()

        def run_thread(thread: int) -> None:
            while True:
                with lock:
                    task = next(pending, None)
                if task is None:
                    return
                results[task[0]] = function(thread, task[1])

        others = range(1, min(self.count, max_thread_count))
        with lock:  # If submit raises, the calls that it has queued find no item.
            futures = [self._executor.submit(run_thread, thread) for thread in others]
            pending = enumerate(items)
        try:
            run_thread(0)
        finally:
            wait(futures)
        for future in futures:
            future.result()
        return [results[index] for index in range(len(results))]


ONE_THREAD = Threads()
