"""Repeats an idempotent operation while the cluster recovers from a fault."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TypeVar

from dualgap.concurrency import get_loop_time
from dualgap.errors import (
    DiskFullError,
    ExpiredStampError,
    LostRecordError,
    RetryTimeoutError,
    UnavailableError,
)

Result = TypeVar("Result")
MIN_BACKOFF_SECONDS = 0.02
MAX_BACKOFF_SECONDS = 0.3
TIMER_TOLERANCE_SECONDS = 0.5  # A timeout can expire slightly early.


def is_retryable(error: BaseException | None) -> bool:
    """Return whether the same request may soon succeed, at this node or at another."""
    is_final = isinstance(
        error, DiskFullError | LostRecordError | ExpiredStampError | RetryTimeoutError
    )
    return isinstance(error, UnavailableError) and not is_final


async def retry_unavailable(
    operation: Callable[[], Awaitable[Result]], timeout: float, transfer_timeout: float = 0.0
) -> Result:
    """Raises the first error that occurs after timeout seconds, or that is not retryable.

    For transfer_timeout seconds, only the time between attempts counts, because a transfer over a
    slow link can outlast timeout before a server fails.
    """
    deadline = get_loop_time() + timeout
    max_deadline = max(deadline, get_loop_time() + transfer_timeout - TIMER_TOLERANCE_SECONDS)
    backoff_seconds = MIN_BACKOFF_SECONDS
    while True:
        start_time = get_loop_time()
        try:
            return await operation()
        except UnavailableError as error:
            deadline = min(deadline + get_loop_time() - start_time, max_deadline)
            if not is_retryable(error) or get_loop_time() >= deadline:
                raise
        await asyncio.sleep(backoff_seconds)
        backoff_seconds = min(2 * backoff_seconds, MAX_BACKOFF_SECONDS)
