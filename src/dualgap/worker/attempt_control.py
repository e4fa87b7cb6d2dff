"""A running task's progress, and what the leader may revise: its time limit and its servers."""

import asyncio
import math
from bisect import bisect_left
from collections.abc import Awaitable, Callable, Sequence
from itertools import pairwise
from typing import TypeVar

from dualgap.errors import InternalError, UnavailableError
from dualgap.membership.heartbeats import RECENT_FRACTION, TaskProgress
from dualgap.runtime.concurrency import Notifier
from dualgap.solver.exchange.updates import ShardUpdate
from dualgap.training.messages import ReviseAttempt, RunAttempt

Reply = TypeVar("Reply")
RETRY_SECONDS = 0.1
MIN_PASS_FRACTION = 0.2
# Several threads start their shards at once, so fewer show no speed.
MIN_MEASURED_SHARD_COUNT = 32


class ShardUnavailableError(UnavailableError):
    def __init__(self, address: str, message: str) -> None:
        super().__init__(message)
        self.address = address


class AttemptControl:
    """Create it when request arrives. Only start_rows, its result, end_rows and start_shard may be
    called from another thread.

    updates are those that the task has staged, which the new server of a shard needs again.
    addresses has the current one of each shard. is_replaced means that the attempt continues
    without this task. is_solver_active tells whether the solver is running, and has ended a call
    since the task's start.
    """

    def __init__(self, request: RunAttempt, get_time: Callable[[], float]) -> None:
        self.request = request
        self.is_cancelled = self.is_replaced = False
        self.is_solver_active: Callable[[], bool] = lambda: False
        self.updates: Sequence[ShardUpdate] | None = None
        self.addresses = request.shards.list_addresses()
        self._state = ReviseAttempt(request.attempt_id, 0, math.inf, request.shards)
        self._get_time = get_time
        self._stage_times = [get_time()]
        # A time, and the fraction of the rows that had been started before it.
        self._samples: list[tuple[float, float]] = []
        self._get_fraction: Callable[[], float] = float
        self._shard_times: list[float] = []
        # The time in which any call was running, until _call_time.
        self._call_seconds = self._call_time = 0.0
        self._calls: dict[int, asyncio.Timeout] = {}
        self._moves = Notifier()

    def revise_attempt(self, revision: ReviseAttempt) -> None:
        previous = self._state
        if revision.attempt_id == previous.attempt_id and revision.revision > previous.revision:
            self._state, addresses = revision, self.addresses
            self.addresses = revision.shards.list_addresses()
            for index, call in self._calls.items():
                if self.addresses[index] != addresses[index] and not call.expired():
                    call.reschedule(0)
            if self.addresses != addresses:
                self._moves.notify_waiters()

    def start_rows(
        self, get_fraction: Callable[[], float], reserved_seconds: float
    ) -> Callable[[], float]:
        """Return a function for the elapsed fraction of the time of a pass that starts now.

        The pass ends reserved_seconds before the time limit, but gets MIN_PASS_FRACTION of the
        limit. get_fraction returns the fraction of its rows that it has started.
        """
        self._stage_times.append(start_time := self._get_time())
        self._get_fraction = get_fraction
        samples = self._samples = [(start_time, 0.0)]

        def get_elapsed_fraction() -> float:
            time, limit = self._get_time(), self._state.time_limit_seconds
            if (fraction := get_fraction()) > samples[-1][1]:
                samples.append((time, fraction))
            end_time = self._stage_times[0] + limit - reserved_seconds
            seconds = max(MIN_PASS_FRACTION * limit, end_time - start_time)
            return math.inf if self.is_cancelled else (time - start_time) / seconds

        return get_elapsed_fraction

    def end_rows(self) -> None:
        self._stage_times.append(self._get_time())

    def start_shard(self) -> bool:
        """Note that the encoding of an update starts. Return whether the task is cancelled."""
        if len(self.addresses) >= MIN_MEASURED_SHARD_COUNT:
            self._shard_times.append(self._get_time())
        return self.is_cancelled

    def is_computing(self) -> bool:
        """A slow worker mostly is. One that is cut off from the servers, or hangs, is not."""
        return not self._calls and self.is_solver_active()

    def get_progress(self) -> TaskProgress:
        times, samples = [*self._stage_times, self._get_time()], list(self._samples)
        seconds = tuple(max(0.0, end - start) for start, end in pairwise(times))
        if len(samples) < 2 or len(seconds) < 2:
            self._update_call_seconds()
            return TaskProgress(self.request.attempt_id, seconds, pull_seconds=self._call_seconds)
        end_time, fraction = samples[-1]
        # The work after the last row says nothing about the speed. It may include another scan.
        is_complete = len(seconds) > 2 or not fraction <= self._get_fraction() < 1
        if not is_complete:
            end_time = max(end_time, times[2])
        index = bisect_left(samples, (end_time - RECENT_FRACTION * seconds[1],))
        start_time, start_fraction = samples[max(0, index - 2)]
        row_seconds = (end_time - start_time) / (fraction - start_fraction)
        fraction = 1.0 if is_complete else fraction
        remaining_seconds = self._estimate_encoding_seconds(times[-1])
        return TaskProgress(
            self.request.attempt_id, seconds, fraction, row_seconds, remaining_seconds
        )

    def _update_call_seconds(self) -> None:
        time = self._get_time()
        self._call_seconds += time - self._call_time if self._calls else 0.0
        self._call_time = time

    def _estimate_encoding_seconds(self, time: float) -> float:
        """After the last shard, the pushes are expected to take as long again as so far."""
        if len(times := list(self._shard_times)) < MIN_MEASURED_SHARD_COUNT:
            return 0.0
        index = bisect_left(times, time - RECENT_FRACTION * (time - times[0]))
        count = max(MIN_MEASURED_SHARD_COUNT, len(times) - index)
        seconds = (time - times[-count]) / count * (len(self.addresses) - len(times))
        return max(seconds, time - times[-1])

    async def call_shard(self, index: int, call: Callable[[str], Awaitable[Reply]]) -> Reply:
        """Repeat call with the shard's current address until it succeeds or the timeout ends."""
        end_time = self._get_time() + self.request.timeout
        while True:
            address = self.addresses[index]
            self._update_call_seconds()
            try:
                async with asyncio.timeout(None) as self._calls[index]:
                    return await call(address)
            except UnavailableError as error:
                if isinstance(error, InternalError) or self._get_time() >= end_time:
                    raise ShardUnavailableError(address, str(error)) from error
            except TimeoutError:
                continue  # The shard has moved.
            finally:
                self._update_call_seconds()
                del self._calls[index]
            if self.addresses[index] == address:
                await self._moves.wait_for_notification(RETRY_SECONDS)
