"""Enforces the budget of one attempt, which the leader may revise while the step runs."""

import asyncio
import contextlib
import math
from collections.abc import Iterator

from dualgap.concurrency import get_loop_time
from dualgap.protocol.pacing import PassBudget


class StepBudget(PassBudget):
    """The step's thread checks the budget between rows, but page faults can stall it for long.

    A sweep or an evaluation has no partial result to wait for, so a timer sets expiry at the end of
    its budget, and the worker replies while the thread is still running.
    """

    def __init__(self, budget_seconds: float) -> None:
        super().__init__(budget_seconds)
        self.expiry: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._start_time = math.inf
        self._timer: asyncio.TimerHandle | None = None

    def revise_seconds(self, budget_seconds: float) -> None:
        self.seconds = budget_seconds
        self._reset_timer(self._start_time)

    @contextlib.contextmanager
    def run_timer(self) -> Iterator[None]:
        """Enclose a step without a partial result, which gains nothing from running on."""
        self._max_overrun = 1.0
        self._reset_timer(get_loop_time())
        try:
            yield
        finally:
            self._reset_timer(math.inf)

    def _reset_timer(self, start_time: float) -> None:
        self._start_time, end_time = start_time, start_time + self.seconds
        if self._timer is not None:
            self._timer.cancel()
        if end_time < math.inf and not self.expiry.done():
            self._timer = self.expiry.get_loop().call_at(end_time, self.expiry.set_result, None)
