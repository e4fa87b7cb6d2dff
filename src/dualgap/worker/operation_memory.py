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

    @contextlib.asynccontextmanager
    async def reserve_memory(
        self, byte_count: float, is_dependent: bool = False
    ) -> AsyncIterator[None]:
        """The context may wait for another operation only if it is_dependent.

        Others never wait for such a one, which would be a deadlock.
        """

        def must_wait() -> bool:
            if self._counts[True] and not (is_dependent or self._counts[False]):
                return False
            is_full = self.byte_count + byte_count > self._get_spare_bytes()
            return self._waiting_job_count > 0 or (is_full and self._counts.total() > 0)

        byte_count = int(byte_count)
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
