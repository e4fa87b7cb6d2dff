"""Repeats an idempotent operation while the cluster recovers from a fault."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TypeVar

from dualgap.errors import (
    ConnectError,
    DiskFailureError,
    DiskFullError,
    ExpiredWriteSequenceError,
    LostRecordError,
    RequestPendingError,
    RetryTimeoutError,
    UnavailableError,
)
from dualgap.runtime.concurrency import get_loop_time

Result = TypeVar("Result")
Failure = TypeVar("Failure", bound=Exception)
# Takes an attempt's error and duration. Returns the seconds until the next attempt, or None.
RetryPolicy = Callable[[Failure, float], float | None]
MIN_BACKOFF_SECONDS = 0.02
MAX_BACKOFF_SECONDS = 0.3
TIMER_TOLERANCE_SECONDS = 0.5  # A timeout can expire slightly early.
SLOW_ATTEMPT_SECONDS = 1.0
MAX_CONNECT_SECONDS = 6.0  # Longer than a connect timeout, during which nothing is transferred.
MAX_SLOW_RETRY_COUNT = 2  # A rolling restart of three replicas can fail two attempts.


async def retry_operation(
    operation: Callable[[], Awaitable[Result]],
    error_types: type[Failure] | tuple[type[Failure], ...],
    compute_delay: RetryPolicy[Failure],
) -> Result:
    """Call operation until it succeeds, or until compute_delay returns None for its error."""
    while True:
        start_time = get_loop_time()
        try:
            return await operation()
        except error_types as error:
            if (delay := compute_delay(error, get_loop_time() - start_time)) is None:
                raise
        await asyncio.sleep(delay)


def create_interval_policy(
    interval: float, timeout: float, is_transient: Callable[[Failure], bool]
) -> RetryPolicy[Failure]:
    """Retry transient errors after interval seconds, until timeout seconds from now."""
    deadline = get_loop_time() + timeout
    return lambda error, _: interval if is_transient(error) and get_loop_time() < deadline else None


def is_retryable(error: BaseException | None) -> bool:
    """Return whether the same request may soon succeed, at this node or at another."""
    is_final = isinstance(
        error,
        DiskFullError
        | LostRecordError
        | ExpiredWriteSequenceError
        | RetryTimeoutError
        | RequestPendingError,
    )
    return isinstance(error, UnavailableError) and not is_final


async def retry_unavailable(
    operation: Callable[[], Awaitable[Result]], timeout: float, transfer_timeout: float = 0.0
) -> Result:
    """Raises the first error that occurs after timeout seconds, or that is not retryable.

    For transfer_timeout seconds, slow attempts do not count, because a transfer over a slow link
    can outlast timeout before a server restarts.
    """
    min_deadline = get_loop_time() + timeout
    max_deadline = max(min_deadline, get_loop_time() + transfer_timeout - TIMER_TOLERANCE_SECONDS)
    backoff_seconds = MIN_BACKOFF_SECONDS / 2
    slow_durations: list[float] = []

    def compute_delay(error: UnavailableError, attempt_seconds: float) -> float | None:
        nonlocal backoff_seconds
        min_seconds = min(SLOW_ATTEMPT_SECONDS, timeout / 2)
        if isinstance(error, ConnectError):
            min_seconds = MAX_CONNECT_SECONDS
        if isinstance(error, DiskFailureError):
            slow_durations.clear()
        elif attempt_seconds >= min_seconds:
            slow_durations.append(attempt_seconds)
        deadline = min_deadline + _compute_exempt_seconds(slow_durations, timeout)
        if not is_retryable(error) or get_loop_time() >= min(deadline, max_deadline):
            return None
        backoff_seconds = min(2 * backoff_seconds, MAX_BACKOFF_SECONDS)
        return backoff_seconds

    return await retry_operation(operation, UnavailableError, compute_delay)


def _compute_exempt_seconds(durations: list[float], timeout: float) -> float:
    """Return how much of the durations of slow attempts does not count towards timeout.

    Beyond MAX_SLOW_RETRY_COUNT attempts, those that may be connect timeouts count. If too many
    remain, timeout counts from the failure of the first of them.
    """
    if len(durations) > MAX_SLOW_RETRY_COUNT:
        min_seconds = min(MAX_CONNECT_SECONDS, timeout / 2)
        durations = [seconds for seconds in durations if seconds >= min_seconds]
    return durations[0] if len(durations) > MAX_SLOW_RETRY_COUNT else sum(durations)
