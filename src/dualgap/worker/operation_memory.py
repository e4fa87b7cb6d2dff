"""The memory of a worker's evaluations, audits, selections and imports, beside that of its jobs."""

import contextlib
import logging
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable

from dualgap.runtime.concurrency import Notifier

logger = logging.getLogger(__name__)


class OperationMemory:
    """Operations run together while they fit the spare memory. One that does not fit runs alone,
    in memory that the jobs free. If the running ones need that, their next steps wait for its end.

    get_spare_bytes returns what no job holds, and get_free_bytes what the running ones leave.
    make_room frees memory for byte_count.
    """

    def __init__(
        self,
        get_spare_bytes: Callable[[], float],
        get_free_bytes: Callable[[], float],
        make_room: Callable[[], Awaitable[None]],
    ) -> None:
        self.byte_count, self._get_spare_bytes = 0, get_spare_bytes
        self._get_free_bytes, self._make_room = get_free_bytes, make_room
        self._counts = Counter[bool]()  # By is_dependent.
        self._waiting_job_count, self._changes = 0, Notifier()
        self._blocked_report_count = 0

    @contextlib.asynccontextmanager
    async def reserve_memory(
        self, byte_count: float, is_dependent: bool = False, is_prerequisite: bool = False
    ) -> AsyncIterator[None]:
        """Only a context that is_dependent may wait for an operation, which is_prerequisite.

        After report_blocked_dependent, a waiting prerequisite starts beside dependent operations
        even if it does not fit, which prevents a deadlock.
        """

        def must_wait() -> bool:
            is_awaited = is_prerequisite and self._blocked_report_count > report_count
            if is_awaited and self._counts[True] and not self._counts[False]:
                return False
            is_full = self.byte_count + byte_count > self._get_spare_bytes()
            return self._waiting_job_count > 0 or (is_full and self._counts.total() > 0)

        byte_count, report_count = int(byte_count), self._blocked_report_count
        await self._wait_while(must_wait, "operation")
        self.byte_count += byte_count
        self._counts[is_dependent] += 1
        try:
            await self._make_room()
            yield
        finally:
            self.byte_count -= byte_count
            self._counts[is_dependent] -= 1
            self._changes.notify_waiters()

    def report_blocked_dependent(self) -> None:
        """Call this periodically while an operation of any worker waits for a prerequisite here."""
        self._blocked_report_count += 1
        self._changes.notify_waiters()

    async def wait_for_operations(self) -> None:
        """Return once the running jobs fit beside the operations. No new one starts until then."""

        def must_wait() -> bool:
            return self.byte_count > max(0, self._get_free_bytes())

        if must_wait():
            self._waiting_job_count += 1
            try:
                await self._wait_while(must_wait, "job")
            finally:
                self._waiting_job_count -= 1
                self._changes.notify_waiters()

    async def _wait_while(self, must_wait: Callable[[], bool], kind: str) -> None:
        if must_wait():
            logger.info("memory_awaited by=%s operation_bytes=%d", kind, self.byte_count)
        while must_wait():
            await self._changes.wait_for_notification(None)
