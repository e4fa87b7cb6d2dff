"""Renews the lease of a leader whose event loop is too busy to do so.

Followers cannot tell such a leader from a frozen one. Without this thread it loses its terms, and
then asks for longer expiries, which also delay the failover if it freezes.
"""

import asyncio
import contextlib
import logging
import threading
import time
from collections.abc import Callable, Iterator

from dualgap.consensus.lease import OVERLOAD_FRACTION, RENEWAL_INTERVAL, LeaderLease
from dualgap.consensus.metadata import MetadataStore
from dualgap.errors import DualgapError

logger = logging.getLogger(__name__)
MIN_STALL_SECONDS = 1.5 * RENEWAL_INTERVAL
# An event loop that is busy for longer, as in an endless loop, loses the lease.
MAX_STALL_SECONDS = 25.0
CHECK_INTERVAL = RENEWAL_INTERVAL / 2


@contextlib.contextmanager
def run_renewal_thread(
    lease: LeaderLease,
    open_store: Callable[[], MetadataStore],
    get_runnable_time: Callable[[], float],
) -> Iterator[None]:
    """An event loop that is blocked without using a core gets no renewals."""

    async def renew_during_stalls() -> None:
        store, count = open_store(), None
        start_time = runnable_start_time = 0.0
        while not is_stopped.is_set():
            await asyncio.sleep(CHECK_INTERVAL)
            if count is None or count != lease.term_renewal_count:
                count = lease.term_renewal_count
                start_time, runnable_start_time = time.monotonic(), get_runnable_time()
            seconds = time.monotonic() - start_time
            if MIN_STALL_SECONDS < seconds < MAX_STALL_SECONDS and (
                get_runnable_time() - runnable_start_time > OVERLOAD_FRACTION * seconds
            ):
                try:
                    await lease.extend_lease(store)
                except DualgapError as error:
                    logger.warning("lease_renewal_failed error=%s", error)
        await store.close()

    is_stopped = threading.Event()
    threading.Thread(
        target=lambda: asyncio.run(renew_during_stalls()), name="lease-renewal", daemon=True
    ).start()
    try:
        yield
    finally:
        is_stopped.set()
