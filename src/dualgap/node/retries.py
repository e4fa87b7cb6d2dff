"""Repeats an idempotent operation while the cluster recovers from a fault."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TypeVar

from dualgap.concurrency import get_loop_time
from dualgap.errors import (
    DiskFailureError,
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
SLOW_ATTEMPT_SECONDS = 6.0  # Longer than a connect timeout, during which nothing is transferred.
MAX_SLOW_RETRY_COUNT = 2  # A rolling restart of three replicas can fail two attempts.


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

    For transfer_timeout seconds, slow attempts do not count, because a transfer over a slow link
    can outlast timeout before a server restarts. That allows MAX_SLOW_RETRY_COUNT slow failures.
    After more, timeout counts from the first of them.
    """
    deadline = min_deadline = fallback_deadline = get_loop_time() + timeout
    max_deadline = max(deadline, get_loop_time() + transfer_timeout - TIMER_TOLERANCE_SECONDS)
    backoff_seconds, slow_attempt_count = MIN_BACKOFF_SECONDS, 0
    while True:
        start_time = get_loop_time()
        try:
            return await operation()
        except UnavailableError as error:
            attempt_seconds = get_loop_time() - start_time
            if attempt_seconds >= min(SLOW_ATTEMPT_SECONDS, timeout / 2):
                slow_attempt_count += 1
                deadline = min(deadline + attempt_seconds, max_deadline)
                if slow_attempt_count == 1:
                    fallback_deadline = deadline
            if slow_attempt_count > MAX_SLOW_RETRY_COUNT:
                deadline = min(deadline, fallback_deadline)
            if isinstance(error, DiskFailureError):
                deadline = min_deadline
            if not is_retryable(error) or get_loop_time() >= deadline:
                raise
        await asyncio.sleep(backoff_seconds)
        backoff_seconds = min(2 * backoff_seconds, MAX_BACKOFF_SECONDS)
