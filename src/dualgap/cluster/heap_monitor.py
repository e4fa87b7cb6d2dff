"""Returns the allocator's free pages to the operating system before a node reaches its limit.

Nodes keep them for reuse, which is faster. They can exceed 1 GB, and no estimate counts them.
"""

import contextlib
import sys
import threading
from collections.abc import Callable, Iterator

from dualgap.worker.free_memory import get_anonymous_bytes, trim_heap

# Above this fraction of the limit, the heap is trimmed after each growth by the second fraction.
MIN_TRIMMED_FRACTION, MAX_GROWTH_FRACTION = 0.8, 0.02
# The monitor sleeps for as long as this growth would take to reach the next trim.
MAX_BYTES_PER_SECOND = 4e9
MIN_INTERVAL_SECONDS, MAX_INTERVAL_SECONDS = 0.02, 1.0


@contextlib.contextmanager
def run_heap_monitor(max_byte_count: int, get_reserved_bytes: Callable[[], int]) -> Iterator[None]:
    """get_reserved_bytes includes the memory of child processes. Another thread calls it."""

    def monitor_heap() -> None:
        trimmed_size, seconds = 0, 0.0
        while not is_stopped.wait(min(MAX_INTERVAL_SECONDS, max(MIN_INTERVAL_SECONDS, seconds))):
            trimmed_size = min(trimmed_size, size := get_anonymous_bytes())
            threshold = max(
                MIN_TRIMMED_FRACTION * max_byte_count - get_reserved_bytes(),
                trimmed_size + MAX_GROWTH_FRACTION * max_byte_count,
            )
            if size > threshold:
                trim_heap()
                trimmed_size = get_anonymous_bytes()
            seconds = (threshold - size) / MAX_BYTES_PER_SECOND

    is_stopped = threading.Event()
    if sys.platform == "linux":
        threading.Thread(target=monitor_heap, name="heap-monitor", daemon=True).start()
    try:
        yield
    finally:
        is_stopped.set()
