"""Repairs the blobs that the root references, and deletes the others."""

import asyncio
import contextlib
import logging
from collections import deque
from collections.abc import Callable, Collection

from dualgap.consensus.stored_record import read_root_record
from dualgap.coordinator.state.term import Term
from dualgap.errors import DiskFullError, UnavailableError
from dualgap.membership.heartbeats import GetIdentity, NodeIdentity
from dualgap.runtime.concurrency import gather_results, get_loop_time
from dualgap.runtime.tasks import Batcher
from dualgap.storage.digests import Digest
from dualgap.storage.maintenance import MaintenanceReport, maintain_blobs
from dualgap.storage.placement import ServerSet

logger = logging.getLogger(__name__)

# The integers reveal a drain that ended and began again, and a removed server that has returned.
ServerStates = tuple[ServerSet, list[NodeIdentity], int, int]
POLL_SECONDS = 0.5
PROBE_TIMEOUT = 1.0
SCAN_SECONDS = 3.0
MAX_SCAN_SECONDS = 30.0
# While blobs need repair, the interval grows by at most this fraction of that time, because a scan
# may have been slow only through timeouts.
REPAIR_BACKOFF_FRACTION = 0.25
# Lets downloads of a just superseded version start, and imports renew a lease with a new leader.
GRACE_SECONDS = 15.0


class GarbageCollector:
    """The results of list_retained_blobs are not deleted, but unless referenced not repaired."""

    def __init__(self, term: Term, list_retained_blobs: Callable[[], list[Digest]]) -> None:
        self._list_retained_blobs = list_retained_blobs
        self._report: tuple[ServerStates, MaintenanceReport] | None = None
        self._term = term
        self._recent_write_sequences: deque[tuple[float, int]] = deque()
        self._gc_watermark_limit = 0
        self._repaired_states: ServerStates | None = None
        self._probes = Batcher[None, None](lambda _: self._probe_servers())

    @property
    def report(self) -> MaintenanceReport | None:
        """The last scan's result, or None if a server has changed since that scan began."""
        if self._report is None or self._report[0] != self._get_server_states():
            return None
        return self._report[1]

    async def confirm_report(self) -> MaintenanceReport | None:
        """Like report, but None if it finds nothing to repair and a server has stopped since.

        Operators remove the next server on that result, so it cannot rest on heartbeat timeouts.
        """
        report, states = self.report, self._get_server_states()
        if report is not None and report.under_replicated_count == 0:
            try:
                async with asyncio.timeout(PROBE_TIMEOUT):
                    await self._probes.submit_item(None)
            except (UnavailableError, TimeoutError):
                return None
        return report if states == self._get_server_states() else None

    async def _probe_servers(self) -> None:
        async def probe_server(server: NodeIdentity) -> None:
            network = self._term.context.network
            if await network.call(server.address, GetIdentity(), PROBE_TIMEOUT) != server:
                raise UnavailableError(f"server {server.node_id} has restarted")

        async def require_moved_witnesses() -> None:
            record = await read_root_record(self._term.context.metadata)
            witnesses = record.queried_witnesses + record.members
            if any(item.node_id in writer.root.drained_nodes for item in witnesses):
                raise UnavailableError("a draining server is still a witness")

        writer = self._term.writer
        server_set, identities, *_ = self._get_server_states()
        live_ids = {server.node_id for server in server_set.servers if server.is_live}
        probes = (probe_server(server) for server in identities if server.node_id in live_ids)
        witness_checks = writer.register.require_all_witnesses(), require_moved_witnesses()
        await gather_results([self._term.confirm_leadership(), *witness_checks, *probes])

    def _get_server_states(self) -> ServerStates:
        servers = self._term.membership.list_members("server")
        identities = [server.identity for server in servers]
        counters = self._term.writer.drain_sequence, self._term.registry.removed_server_count
        return self._term.blobs.server_set, identities, *counters

    async def run(self) -> None:
        clean_time = get_loop_time()
        while True:
            start_time, states = get_loop_time(), self._get_server_states()
            is_clean = False
            try:
                await self._scan_blobs()
                is_clean = self.report is not None and not self.report.under_replicated_count
            except UnavailableError as error:
                logger.warning("storage_scan_failed error=%r", str(error))
            now = get_loop_time()
            delay = 10 * (now - start_time)
            if is_clean:
                clean_time = now
            else:
                delay = min(delay, REPAIR_BACKOFF_FRACTION * (now - clean_time))
            next_time = now + min(MAX_SCAN_SECONDS, SCAN_SECONDS + delay)
            await asyncio.sleep(POLL_SECONDS)
            while get_loop_time() < next_time and states == self._get_server_states():
                await asyncio.sleep(POLL_SECONDS)

    async def _confirm_references(self) -> Collection[Digest]:
        writer = self._term.writer
        await writer.advance_gc_watermark(0)  # Changes nothing, but waits for pending commits.
        await self._term.confirm_leadership()
        referenced, is_complete = await writer.references.find_referenced_blobs(writer.root)
        if not is_complete:
            raise UnavailableError("a record that the root references cannot be read")
        return referenced + self._list_retained_blobs()

    async def _scan_blobs(self) -> None:
        """Commit the GC watermark first: later commits reference only this scan's or newer
        blobs. That also holds for the last committed one, which serves while no root fits.
        """
        writer, now = self._term.writer, get_loop_time()
        self._recent_write_sequences.append((now, writer.last_write_sequence))
        while self._recent_write_sequences[0][0] < now - GRACE_SECONDS:
            self._gc_watermark_limit = self._recent_write_sequences.popleft()[1] + 1
        initial_states = self._get_server_states()
        with contextlib.suppress(DiskFullError):
            await writer.advance_gc_watermark(self._gc_watermark_limit)
        root = writer.root
        referenced, is_complete = await writer.references.find_referenced_blobs(root)
        root_digest = writer.pointer.digest  # A full server may already have deleted an older one.
        assert root_digest is not None
        states = self._get_server_states()
        # An incomplete list of references allows repairs, but no deletion and no clean report.
        report = await maintain_blobs(
            self._term.blobs,
            [root_digest, *referenced],
            root.gc_watermark if is_complete else 0,
            root.leased_write_sequences,
            repairs_staged=is_complete and states != self._repaired_states,
            scan_id=self._term.create_id(),
            confirm_references=self._confirm_references,
        )
        if states != initial_states:  # A commit after root may still use the earlier server set.
            self._report = None
            return
        if is_complete and report.under_replicated_count == 0:
            if not report.has_all_listings:  # That server may have the only copy of a staged blob.
                self._report = None
                return
            self._repaired_states = states
        if is_complete or report.missing_count:
            self._report = states, report
