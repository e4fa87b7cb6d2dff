"""Leader election. It provides liveness only: the root swap fences a deposed leader."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable
from typing import Literal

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
# Replaces EXPIRY_POLL_COUNT and any backoff if the owner refuses connections. It exceeds
# RENEWAL_INTERVAL, so a coordinator whose calls a firewall rejects deposes no healthy leader.
EXIT_POLL_COUNT = 3
# A coordinator that released the lease lets the others poll first.
REACQUIRE_POLL_COUNT = 3
# A coordinator that keeps losing the lease to overload within this time asks for longer expiries at
# the start of its next terms, because each successor would repeat the same work.
SHORT_TERM_SECONDS = 30.0
MAX_BACKOFF_EXPONENT = 4
# An overloaded leader was runnable for at least this fraction of the time since its last renewal.
OVERLOAD_FRACTION = 1 / 3
_ProbeResult = Literal["reply", "refusal", "timeout"]


class _Lease(msgspec.Struct, frozen=True, omit_defaults=True):
    address: str
    renewal_count: int
    is_released: bool
    extra_poll_count: int = 0


class LeaderLease:
    """A counter in the metadata store that the leader increments and the others watch.

    probe_address calls an address with a timeout. get_runnable_time is a clock that stops while
    this process is paused or idle. term_renewal_count is None except during hold_lease.
    """

    def __init__(
        self,
        metadata: MetadataStore,
        address: str,
        probe_address: Callable[[str, float], Awaitable[object]] | None = None,
        get_runnable_time: Callable[[], float] = get_loop_time,
    ) -> None:
        self.owner_changes = Notifier()
        self.term_renewal_count: int | None = None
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
        unchanged_count = 0
        probes: list[_ProbeResult] = []  # Of the owner, since its last renewal.
        while True:
            previous = self._lease
            try:
                self._observe_value(await self._metadata.read_value(LEASE_KEY))
                unchanged_count = unchanged_count + 1 if self._lease == previous else 0
                if unchanged_count >= self._get_required_poll_count(probes):
                    if await self._write_lease(is_released=False):
                        return
                    unchanged_count = 0
            except UnavailableError as error:
                logger.info("lease_poll_failed error=%s", error)
                unchanged_count = 0
            end_time = get_loop_time() + POLL_INTERVAL
            is_late = unchanged_count + 1 >= EXIT_POLL_COUNT
            probes = [*probes, await self._probe_owner()] if is_late else []
            await asyncio.sleep(end_time - get_loop_time())

    async def hold_lease(self) -> None:
        """Renew until another coordinator holds the lease, or renewals fail for RENEWAL_TIMEOUT."""
        self.term_renewal_count = 0
        try:
            await self._renew_until_lost()
        finally:
            self.term_renewal_count = None

    async def extend_lease(self, metadata: MetadataStore) -> None:
        """Renew once if this coordinator is the owner. Another thread may call this."""
        value = await metadata.read_value(LEASE_KEY)
        lease = None if value is None else decode_record(value, _Lease)
        if lease and lease.address == self._address and not lease.is_released:
            renewed = msgspec.structs.replace(lease, renewal_count=lease.renewal_count + 1)
            await metadata.swap_value(LEASE_KEY, value, encode_record(renewed))

    async def _renew_until_lost(self) -> None:
        start_time = renewal_time = get_loop_time()
        while self.leader_address == self._address:
            await asyncio.sleep(RENEWAL_INTERVAL)
            if renewal_time - start_time > SHORT_TERM_SECONDS:
                self._short_term_count = 0
            try:
                if self.leader_address == self._address:
                    await self._write_lease(is_released=False)
                renewal_time = get_loop_time()
                self.term_renewal_count = (self.term_renewal_count or 0) + 1
            except UnavailableError as error:
                logger.warning("lease_renewal_failed error=%s", error)
                if get_loop_time() - renewal_time > RENEWAL_TIMEOUT:
                    self._lease = None
        self._short_term_count += self._get_overload_seconds() > self._renewal_overload_seconds

    async def release_lease(self, successor_address: str | None = None) -> None:
        """Let successor_address, or else any other coordinator, acquire at once.

        If the store is unavailable, the lease expires.
        """
        self._has_released = True
        with contextlib.suppress(UnavailableError):
            # The first swap fails if a cancelled renewal was applied.
            while self.leader_address == self._address:
                await self._write_lease(successor_address is None, successor_address)

    async def _probe_owner(self) -> _ProbeResult:
        """A call to a busy process only times out, and so does one to a frozen process."""
        if not (self._probe_address and self.leader_address):
            return "timeout"
        try:
            async with asyncio.timeout(POLL_INTERVAL):
                await self._probe_address(self.leader_address, POLL_INTERVAL)
        except (CallTimeoutError, TimeoutError):
            return "timeout"
        except DualgapError:
            return "refusal"
        return "reply"

    def _get_overload_seconds(self) -> float:
        """Return a value that rises only while the load exceeds OVERLOAD_FRACTION."""
        return self._get_runnable_time() - OVERLOAD_FRACTION * get_loop_time()

    def _get_required_poll_count(self, probes: list[_ProbeResult]) -> int:
        if self._lease is None:
            return 0
        if self._lease.address == self._address:
            return REACQUIRE_POLL_COUNT if self._lease.is_released and self._has_released else 0
        if self._lease.is_released:
            return 0
        if probes[-1:] == ["refusal"]:
            return EXIT_POLL_COUNT
        # An owner that answers at once is not overloaded, but cut off from the store.
        return EXPIRY_POLL_COUNT + self._lease.extra_poll_count * ("timeout" in probes)

    def _count_extra_polls(self) -> int:
        exponent = min(MAX_BACKOFF_EXPONENT, max(0, self._short_term_count - 1))
        return EXPIRY_POLL_COUNT * ((1 << exponent) - 1)

    def _observe_value(self, value: bytes | None) -> None:
        previous_address = self.leader_address
        self._lease = None if value is None else decode_record(value, _Lease)
        if self.leader_address != previous_address:
            self.owner_changes.notify_waiters()

    async def _write_lease(self, is_released: bool, address: str | None = None) -> bool:
        """Replace the lease that was last observed, and return whether this node now holds it."""
        expected = None if self._lease is None else encode_record(self._lease)
        renewal_count = 0 if self._lease is None else self._lease.renewal_count + 1
        extra_poll_count = 0 if address else self._count_extra_polls()
        lease = _Lease(address or self._address, renewal_count, is_released, extra_poll_count)
        value = encode_record(lease)
        overload_seconds = self._get_overload_seconds()  # A stall may delay the swap's reply.
        self._observe_value(await self._metadata.swap_value(LEASE_KEY, expected, value))
        if is_owner := self.leader_address == self._address:
            self._renewal_overload_seconds = overload_seconds
        return is_owner
