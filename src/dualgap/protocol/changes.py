"""Sends a change under optimistic concurrency control, for clients and for the HTTP API."""

import itertools
import logging
import random
import secrets
from collections.abc import Awaitable, Callable
from functools import partial

from msgspec.structs import replace

from dualgap.errors import (
    ForgottenRequestError,
    RequestPendingError,
    RetryTimeoutError,
    StaleRequestError,
    UnavailableError,
)
from dualgap.protocol.api import Change, SubmitJob
from dualgap.runtime.concurrency import get_loop_time
from dualgap.runtime.retries import retry_operation
from dualgap.transport.calls import Reply

logger = logging.getLogger(__name__)
# A pending submission logs what it waits for after this time, and whenever its wait has doubled.
FIRST_REPORT_SECONDS = 30.0
# Each conflict means that another change has committed, so the cluster is available.
MAX_CONFLICT_COUNT = 200
# Only one of the overlapping attempts commits, and they slow each other. The backoff is therefore
# a multiple of an attempt's duration, which adapts it to the number of competitors.
BACKOFF_FACTOR_PER_CONFLICT, MAX_BACKOFF_SECONDS = 3, 15.0


def identify_change(
    change: Change[Reply], response_count: int, command_id: str = ""
) -> Change[Reply]:
    return replace(
        change,
        request_id=secrets.token_hex(8),
        min_response_index=response_count,
        command_id=command_id,
    )


async def repeat_while_pending(
    create_change: Callable[[], Awaitable[Change[Reply]]],
    send_change: Callable[[Change[Reply]], Awaitable[Reply]],
) -> Reply:
    """Only SubmitJob can be pending. Its job id makes copies with other request ids harmless."""
    start_time, report_seconds = get_loop_time(), FIRST_REPORT_SECONDS
    while True:
        change = await create_change()
        try:
            return await send_change(change)
        except RequestPendingError as error:
            seconds = get_loop_time() - start_time
            timeout = change.options.timeout if isinstance(change, SubmitJob) else None
            if timeout and seconds > timeout:
                message = f"the job was not queued within {timeout=:g} s: {error}"
                raise RetryTimeoutError(message) from error
            if seconds > report_seconds:
                report_seconds = 2 * seconds
                logger.warning("the submission has waited for %.0f s: %s", seconds, error)


async def commit_planned_change(
    count_responses: Callable[[], Awaitable[int]],
    plan_change: Callable[[], Awaitable[Change[Reply]]],
    send_change: Callable[[Change[Reply]], Awaitable[Reply]],
) -> Reply:
    """Commit a result of plan_change, at most once, in the state that plan_change has read.

    plan_change is called again after a conflict, and while the change is pending.
    """

    async def create_change() -> Change[Reply]:
        response_count = await count_responses()
        return identify_change(await plan_change(), response_count, command_id)

    def compute_delay(error: StaleRequestError, attempt_seconds: float) -> float:
        if (conflict_count := next(conflict_counts)) + 1 == MAX_CONFLICT_COUNT:
            message = f"the request conflicted with {MAX_CONFLICT_COUNT} concurrent changes"
            raise UnavailableError(message) from error
        max_seconds = conflict_count * BACKOFF_FACTOR_PER_CONFLICT * attempt_seconds
        return random.SystemRandom().uniform(0, min(max_seconds, MAX_BACKOFF_SECONDS))

    command_id, conflict_counts = secrets.token_hex(8), itertools.count()
    send_until_final = partial(repeat_while_pending, create_change, send_change)
    try:
        return await retry_operation(send_until_final, StaleRequestError, compute_delay)
    except ForgottenRequestError as error:
        raise UnavailableError(str(error)) from error
