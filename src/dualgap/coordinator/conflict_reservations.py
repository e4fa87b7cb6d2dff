"""Delays the additions of clients up to release 0.2.0 while another client retries a change.

Those additions have no conflicts with each other, so several such clients can leave no interval in
which a retry could commit. Safety does not depend on this.
"""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from typing import Any
from weakref import WeakValueDictionary

from dualgap.concurrency import get_loop_time
from dualgap.errors import StaleRequestError
from dualgap.protocol.api import AddPartitions, Change

RESERVATION_SECONDS, POLL_SECONDS = 3.0, 0.02
# Of one addition. It is a third of the default retry_timeout.
MAX_DELAY_SECONDS = 5.0


class ConflictReservations:
    """A conflict reserves a dataset until it expires, or a change that can be retried commits."""

    def __init__(self) -> None:
        self._expiry_times: dict[str, float] = {}
        self._addition_locks = WeakValueDictionary[str, asyncio.Lock]()

    @asynccontextmanager
    async def admit_change(self, request: Change[Any]) -> AsyncIterator[None]:
        if request.retries_conflicts:
            names = [name for kind, name in request.list_accessed_names() if kind == "dataset"]
            try:
                yield
            except StaleRequestError:
                self._set_expiry_time(names, get_loop_time() + RESERVATION_SECONDS)
                raise
            self._set_expiry_time(names, 0.0)
        elif isinstance(request, AddPartitions) and request.kept_identities is None:
            name, deadline = request.dataset, get_loop_time() + MAX_DELAY_SECONDS
            # With the lock, at most one admitted addition precedes a retry.
            async with self._addition_locks.setdefault(name, asyncio.Lock()):
                while get_loop_time() < min(deadline, self._expiry_times.get(name, 0.0)):
                    await asyncio.sleep(POLL_SECONDS)
                yield
        else:
            yield

    def _set_expiry_time(self, names: list[str], expiry_time: float) -> None:
        times, now = self._expiry_times | dict.fromkeys(names, expiry_time), get_loop_time()
        self._expiry_times = {name: time for name, time in times.items() if time > now}
