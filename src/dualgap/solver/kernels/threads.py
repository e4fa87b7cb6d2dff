"""Runs kernels, which release the GIL, on all of a worker's threads."""

from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor, wait
from typing import TypeVar

Item = TypeVar("Item")
Result = TypeVar("Result")


class Threads:
    """The calling thread is one of count threads, so a count of 1 starts none."""

    def __init__(self, count: int = 1) -> None:
        self.count = count
        self._executor = ThreadPoolExecutor(max(1, count - 1), "solver")

    def run_tasks(self, function: Callable[[int], Result], task_count: int) -> list[Result]:
        """Return function(index) for up to count indices. All have ended when this raises."""
        futures = [self._executor.submit(function, index) for index in range(1, task_count)]
        try:
            first = function(0)
        finally:
            wait(futures)
        return [first, *(future.result() for future in futures)]

    def map_items(self, function: Callable[[Item], Result], items: Iterable[Item]) -> list[Result]:
        """Return the results in the order of items."""
        pending = list(enumerate(items))[::-1]
        results: dict[int, Result] = {}

        def process_items(_: int) -> None:
            while True:
                try:
                    index, item = pending.pop()
                except IndexError:
                    return
                results[index] = function(item)

        self.run_tasks(process_items, min(self.count, len(pending)))
        return [results[index] for index in range(len(results))]
