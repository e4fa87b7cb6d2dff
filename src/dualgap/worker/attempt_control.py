"""The parts of a running attempt that the leader may revise: its time limit and its servers."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TypeVar

from dualgap.errors import InternalError, UnavailableError
from dualgap.protocol.messages import ReviseAttempt, RunAttempt

Reply = TypeVar("Reply")
RETRY_SECONDS = 0.1
# A pass stops at once if it would overrun its remaining time by this factor.
MAX_OVERRUN = 1.3
# The first rows of a pass are slow, so its duration is predicted only after this share of its time.
MIN_PREDICTION_SHARE = 0.15
# A small job repeats its pass for at most this long.
MAX_REPETITION_SECONDS = 1.0


class ShardUnavailableError(UnavailableError):
    def __init__(self, address: str, message: str) -> None:
        super().__init__(message)
        self.address = address


class AttemptControl:
    """Create it when request arrives. Only a stop check may be called from another thread."""

    def __init__(self, request: RunAttempt, get_time: Callable[[], float]) -> None:
        self.request = request
        self.is_superseded = False
        addresses = tuple(address for address, _ in request.shards)
        self._state = ReviseAttempt(request.attempt_id, 0, request.time_limit_seconds, addresses)
        self._get_time = get_time
        self._start_time = get_time()
        self._calls: dict[int, asyncio.Timeout] = {}

    def revise_attempt(self, revision: ReviseAttempt) -> None:
        previous = self._state
        if revision.attempt_id == previous.attempt_id and revision.revision > previous.revision:
            self._state = revision
            for index, call in self._calls.items():
                is_moved = revision.shard_addresses[index] != previous.shard_addresses[index]
                if is_moved and not call.expired():
                    call.reschedule(0)

    def create_stop_check(self) -> Callable[[float], bool]:
        """Return a function that tells from its progress whether to end a pass that starts now.

        A very slow worker stops early, because it also needs longer to send its update.
        """
        start_time = self._get_time()

        def should_stop(progress: float) -> bool:
            seconds = self._start_time + self._state.time_limit_seconds - start_time
            share = min(1.0, max(MIN_PREDICTION_SHARE, MAX_OVERRUN * progress))
            if progress == 1:
                seconds = min(seconds, MAX_REPETITION_SECONDS)
            return self.is_superseded or self._get_time() - start_time > share * seconds

        return should_stop

    async def call_shard(self, index: int, call: Callable[[str], Awaitable[Reply]]) -> Reply:
        """Repeat call with the shard's current address until it succeeds or the timeout ends."""
        end_time = self._get_time() + self.request.timeout
        while True:
            address = self._state.shard_addresses[index]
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
