"""Thread pools that also work if gevent has patched queue, but not threading."""

from _queue import SimpleQueue
from concurrent.futures import ThreadPoolExecutor


def create_thread_pool(thread_count: int, name_prefix: str = "") -> ThreadPoolExecutor:
    executor = ThreadPoolExecutor(thread_count, name_prefix)
    # On gevent's SimpleQueue, an idle thread would die of LoopExit and still count as idle.
    executor._work_queue = SimpleQueue()
    return executor
