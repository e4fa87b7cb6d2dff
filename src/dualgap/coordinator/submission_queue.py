"""Admits one submission of each priority to planning, so that other changes wait for few."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from weakref import WeakValueDictionary

from dualgap.errors import RequestPendingError
from dualgap.protocol.records import JobOptions

# A submission that waits is answered after this time, which is below any useful retry_timeout.
PENDING_SECONDS = 0.75


class _PlanningLock(asyncio.Lock):
    job_id = ""


class SubmissionQueue:
    def __init__(self) -> None:
        self._locks = WeakValueDictionary[int, _PlanningLock]()

    @asynccontextmanager
    async def admit_submission(self, options: JobOptions) -> AsyncIterator[None]:
        """A hedged copy of the admitted submission waits for it, because that may be stalled."""
        lock = self._locks.setdefault(options.priority, _PlanningLock())
        try:
            async with asyncio.timeout(None if lock.job_id == options.job_id else PENDING_SECONDS):
                await lock.acquire()
        except TimeoutError:
            raise RequestPendingError(f"job {lock.job_id} is still being planned") from None
        lock.job_id = options.job_id
        try:
            yield
        finally:
            lock.release()
