"""Sends a change under optimistic concurrency control, for clients and for the HTTP API."""

import asyncio
import random
import secrets
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from dualgap.errors import ForgottenRequestError, StaleRequestError, UnavailableError
from dualgap.protocol.api import Change
from dualgap.transport.calls import Reply

# Each conflict means that another change has committed, so the cluster is available.
MAX_CONFLICT_COUNT = 200
BACKOFF_SECONDS_PER_CONFLICT, MAX_BACKOFF_SECONDS = 0.02, 0.5


def identify_change(change: Change[Reply], response_count: int) -> Change[Reply]:
    return replace(change, request_id=secrets.token_hex(8), min_response_index=response_count)


async def commit_planned_change(
    count_responses: Callable[[], Awaitable[int]],
    plan_change: Callable[[], Awaitable[Change[Reply] | None]],
    send_change: Callable[[Change[Reply]], Awaitable[Reply]],
) -> Reply:
    """Commit a result of plan_change, at most once, in the state that plan_change has read.

    plan_change is called again after a conflict, and if it returns None because its reads are old.
    """
    for conflict_count in range(MAX_CONFLICT_COUNT):
        response_count = await count_responses()
        if (change := await plan_change()) is None:
            continue
        try:
            return await send_change(identify_change(change, response_count))
        except ForgottenRequestError as error:
            raise UnavailableError(str(error)) from error
        except StaleRequestError:
            max_seconds = min(conflict_count * BACKOFF_SECONDS_PER_CONFLICT, MAX_BACKOFF_SECONDS)
            await asyncio.sleep(random.SystemRandom().uniform(0, max_seconds))
    raise UnavailableError(f"the request conflicted with {MAX_CONFLICT_COUNT} concurrent changes")
