"""Leader election. It provides liveness only: the root swap fences a deposed leader."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable

import msgspec

from dualgap.consensus.metadata import MetadataStore
from dualgap.errors import CallTimeoutError, DualgapError, UnavailableError
from dualgap.runtime.concurrency import Notifier, get_loop_time
from dualgap.storage.records import decode_record, encode_record

logger = logging.getLogger(__name__)

LEASE_KEY = "lease"
RENEWAL_INTERVAL = 0.25
RENEWAL_TIMEOUT = 5.0
POLL_INTERVAL = 0.2
# Expiry counts consecutive successful polls instead of seconds. It therefore takes longer when
# the machine or the store is slow, which is when renewals are late too.
EXPIRY_POLL_COUNT = 8
# A coordinator that released the lease lets the others poll first.
REACQUIRE_POLL_COUNT = 3
# A coordinator that keeps losing the lease to overload within this time asks for longer expiries at
# the start of its next terms, because each successor would repeat the same work.
SHORT_TERM_SECONDS = 30.0
MAX_BACKOFF_EXPONENT = 4
# An overloaded leader was runnable for at least this fraction of the time since its last renewal.
OVERLOAD_FRACTION = 1 / 3


class _Lease(msgspec.Struct, frozen=True, omit_defaults=True):
    address: str
    renewal_count: int
    is_released: bool
    extra_poll_count: int = 0


class LeaderLease:
    """A counter in the metadata store that the leader increments and the others watch.

    probe_address calls an address with a timeout. get_runnable_time is a clock that stops while
    this process is paused or idle.
    """

    def __init__(
        self,
        metadata: MetadataStore,
        address: str,
        probe_address: Callable[[str, float], Awaitable[object]] | None = None,
        get_runnable_time: Callable[[], float] = get_loop_time,
    ) -> None:
        self.owner_changes = Notifier()
        self._metadata = metadata
        self._address = address
        self._lease: _Lease | None = None
        self._has_released = False
        self._short_term_count = 0
        self._probe_address = probe_address
        self._get_runnable_time = get_runnable_time
        self._renewal_overload_seconds = 0.0

    @property
    def leader_address(self) -> str | None:
        """The lease owner that was last observed."""
        return None if self._lease is None or self._lease.is_released else self._lease.address

    async def acquire_lease(self) -> None:
        """Return once this coordinator holds the lease."""
        unchanged_count, has_owner_exited = 0, False
        while True:
            previous = self._lease
            try:
                self._observe_value(await self._metadata.read_value(LEASE_KEY))
                unchanged_count = unchanged_count + 1 if self._lease == previous else 0
                if unchanged_count >= self._get_required_poll_count(has_owner_exited):
                    if await self._write_lease(is_released=False):
                        return
                    unchanged_count = 0
            except UnavailableError as error:
                logger.info("lease_poll_failed error=%s", error)
                unchanged_count = 0
            delay, has_owner_exited = POLL_INTERVAL, False
            if unchanged_count >= EXPIRY_POLL_COUNT:
                start_time, has_owner_exited = get_loop_time(), await self._probe_exit()
                delay -= get_loop_time() - start_time
            await asyncio.sleep(delay)

    async def hold_lease(self) -> None:
        """Renew until another coordinator holds the lease, or renewals fail for RENEWAL_TIMEOUT."""
        start_time = renewal_time = get_loop_time()
        while self.leader_address == self._address:
            await asyncio.sleep(RENEWAL_INTERVAL)
            if renewal_time - start_time > SHORT_TERM_SECONDS:
                self._short_term_count = 0
            try:
                if self.leader_address == self._address:
                    await self._write_lease(is_released=False)
                renewal_time = get_loop_time()
            except UnavailableError as error:
                logger.warning("lease_renewal_failed error=%s", error)
                if get_loop_time() - renewal_time > RENEWAL_TIMEOUT:
                    self._lease = None
        self._short_term_count += self._get_overload_seconds() > self._renewal_overload_seconds

    async def release_lease(self) -> None:
        """Let another coordinator acquire at once. If the store is unavailable, it expires."""
        self._has_released = True
        with contextlib.suppress(UnavailableError):
            # The first swap fails if a cancelled renewal was applied.
            while self.leader_address == self._address:
                await self._write_lease(is_released=True)

    async def _probe_exit(self) -> bool:
        """Return whether a call to the lease owner fails.

        A call to a busy process only times out.
        """
        try:
            if self._probe_address and self.leader_address:
                await self._probe_address(self.leader_address, POLL_INTERVAL)
        except DualgapError as error:
            return not isinstance(error, CallTimeoutError)
        return False

    def _get_overload_seconds(self) -> float:
        """Return a value that rises only while the load exceeds OVERLOAD_FRACTION."""
        return self._get_runnable_time() - OVERLOAD_FRACTION * get_loop_time()

    def _get_required_poll_count(self, has_owner_exited: bool) -> int:
        if self._lease is None:
            return 0
        if self._lease.address == self._address:
            return REACQUIRE_POLL_COUNT if self._lease.is_released and self._has_released else 0
        extra_poll_count = 0 if has_owner_exited else self._lease.extra_poll_count
        return 0 if self._lease.is_released else EXPIRY_POLL_COUNT + extra_poll_count

    def _count_extra_polls(self) -> int:
        exponent = min(MAX_BACKOFF_EXPONENT, max(0, self._short_term_count - 1))
        return EXPIRY_POLL_COUNT * ((1 << exponent) - 1)

    def _observe_value(self, value: bytes | None) -> None:
        previous_address = self.leader_address
        self._lease = None if value is None else decode_record(value, _Lease)
        if self.leader_address != previous_address:
            self.owner_changes.notify_waiters()

    async def _write_lease(self, is_released: bool) -> bool:
        """Replace the lease that was last observed, and return whether this node now holds it."""
        expected = None if self._lease is None else encode_record(self._lease)
        renewal_count = 0 if self._lease is None else self._lease.renewal_count + 1
        extra_poll_count = self._count_extra_polls()
        value = encode_record(_Lease(self._address, renewal_count, is_released, extra_poll_count))
        overload_seconds = self._get_overload_seconds()  # A stall may delay the swap's reply.
        self._observe_value(await self._metadata.swap_value(LEASE_KEY, expected, value))
        if is_owner := self.leader_address == self._address:
            self._renewal_overload_seconds = overload_seconds
        return is_owner
