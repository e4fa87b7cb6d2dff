"""The parts of a running attempt that the leader may revise: its time limit and its servers."""

import asyncio
import math
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

from dualgap.errors import InternalError, UnavailableError
from dualgap.solver.exchange.updates import ShardUpdate
from dualgap.training.messages import ReviseAttempt, RunAttempt

Reply = TypeVar("Reply")
RETRY_SECONDS = 0.1
MIN_PASS_FRACTION = 0.2


class ShardUnavailableError(UnavailableError):
    def __init__(self, address: str, message: str) -> None:
        super().__init__(message)
        self.address = address


class AttemptControl:
    """Create it when request arrives. Only a clock may be called from another thread.

    updates are those that the task has staged, which the new server of a shard needs again.
    addresses has the current one of each shard.
    """

    def __init__(self, request: RunAttempt, get_time: Callable[[], float]) -> None:
        self.request = request
        self.is_cancelled = False
        self.updates: Sequence[ShardUpdate] | None = None
        self.addresses = request.shards.list_addresses()
        limit = request.time_limit_seconds
        self._state = ReviseAttempt(request.attempt_id, 0, limit, request.shards)
        self._get_time = get_time
        self._start_time = get_time()
        self._calls: dict[int, asyncio.Timeout] = {}

    def revise_attempt(self, revision: ReviseAttempt) -> None:
        previous = self._state
        if revision.attempt_id == previous.attempt_id and revision.revision > previous.revision:
            self._state, addresses = revision, self.addresses
            self.addresses = revision.shards.list_addresses()
            for index, call in self._calls.items():
                if self.addresses[index] != addresses[index] and not call.expired():
                    call.reschedule(0)

    def create_clock(self, reserved_seconds: float) -> Callable[[], float]:
        """Return a function for the elapsed fraction of the time of a pass that starts now.

        The pass ends reserved_seconds before the time limit, but gets MIN_PASS_FRACTION of the
        limit.
        """
        start_time = self._get_time()

        def get_elapsed_fraction() -> float:
            limit = self._state.time_limit_seconds
            seconds = max(
                MIN_PASS_FRACTION * limit, self._start_time + limit - reserved_seconds - start_time
            )
            return math.inf if self.is_cancelled else (self._get_time() - start_time) / seconds

        return get_elapsed_fraction

    async def call_shard(self, index: int, call: Callable[[str], Awaitable[Reply]]) -> Reply:
        """Repeat call with the shard's current address until it succeeds or the timeout ends."""
        end_time = self._get_time() + self.request.timeout
        while True:
            address = self.addresses[index]
            try:
                async with asyncio.timeout(None) as self._calls[index]:
                    return await call(address)
            except UnavailableError as error:
                if isinstance(error, InternalError) or self._get_time() >= end_time:
                    raise ShardUnavailableError(address, str(error)) from error
            except TimeoutError:
                continue  # The shard has moved.
            finally:
                del self._calls[index]
            await asyncio.sleep(RETRY_SECONDS)
