"""Replicated, verified reads and writes of blobs."""

import contextlib
from collections import Counter
from collections.abc import Sequence

import msgspec

from dualgap.errors import UnavailableError
from dualgap.runtime.concurrency import SendWindow, get_loop_time
from dualgap.storage.blob_messages import MAX_RELAY_TIMEOUT, BlobRange, PutBlob, RelayPutBlob
from dualgap.storage.digests import Buffer, Digest, compute_digest
from dualgap.storage.hedged_read import HedgedRead
from dualgap.storage.placement import ServerSet, rank_servers
from dualgap.storage.quorum_write import QuorumWrite, compute_size_factor
from dualgap.storage.range_stream import create_whole_range
from dualgap.storage.records import EncodedRecord, Record, decode_record
from dualgap.storage.server_health import HedgeTimer, ServerHealth
from dualgap.transport.calls import Network, Reply, Request

__all__ = ["BlobClient", "BlobRange"]

MIN_READ_HEDGE_DELAY = 0.1
MIN_WRITE_HEDGE_DELAY = 0.2
# A relay has time to hedge its own write.
MIN_RELAY_HEDGE_DELAY = 2 * MIN_WRITE_HEDGE_DELAY
# With less, the network would be idle during each fsync, and behind each momentarily busy server.
IMPORT_WINDOW_SIZE = 192 << 20


class BlobClient:
    """The owner assigns server_set whenever it changes.

    An operation tries each server at most once, and raises UnavailableError as soon as none is
    left, which can be before its timeout.
    """

    def __init__(self, network: Network) -> None:
        self.network = network
        self.server_set = ServerSet((), 1)
        self.import_window = SendWindow(IMPORT_WINDOW_SIZE)
        self._health = ServerHealth(network)
        self._read_timer = HedgeTimer(MIN_READ_HEDGE_DELAY)
        self._write_timer = HedgeTimer(MIN_WRITE_HEDGE_DELAY)
        self._relay_timer = HedgeTimer(MIN_RELAY_HEDGE_DELAY)

    async def put_blob(self, content: Buffer, write_sequence: int, timeout: float) -> Digest:
        """Return the digest of content once it is durable on a majority of replica_count."""
        request = PutBlob(compute_digest(content), write_sequence, False, memoryview(content))
        return await self.send_put(request, timeout)

    async def relay_blob(self, content: Buffer, write_sequence: int, timeout: float) -> Digest:
        """Like put_blob, but send content once, unless the relaying server fails or is late."""
        request = PutBlob(compute_digest(content), write_sequence, False, memoryview(content))
        size_factor, start_time = compute_size_factor(request), get_loop_time()
        relay_timeout = min(self._relay_timer.delay * size_factor, timeout / 2, MAX_RELAY_TIMEOUT)
        self._health.probe_suspects(self.server_set.servers)
        ranked = rank_servers(self.server_set.servers, request.digest)
        usable = (
            item for item in ranked if item.accepts_blobs and self._health.is_responsive(item)
        )
        if relay := next(usable, None):
            with contextlib.suppress(UnavailableError):
                try:
                    relayed = RelayPutBlob(request, relay_timeout)
                    await self._health.call_server(relay.address, relayed, relay_timeout)
                    return request.digest
                finally:  # Timeouts count too, or a slow link would never complete a relay.
                    self._relay_timer.record_latency((get_loop_time() - start_time) / size_factor)
        return await self.send_put(request, start_time + timeout - get_loop_time())

    async def put_record(
        self, record: msgspec.Struct, write_sequence: int, timeout: float
    ) -> Digest:
        """Like put_blob, but full servers still accept it, so that deletions can be committed."""
        content, digest = EncodedRecord.create(record)
        return await self.send_put(
            PutBlob(digest, write_sequence, True, memoryview(content)), timeout
        )

    async def send_put(self, request: PutBlob, timeout: float) -> Digest:
        await self.write_replicas(request, timeout, self.server_set)
        return request.digest

    async def write_replicas(
        self, request: PutBlob, timeout: float, server_set: ServerSet
    ) -> list[str]:
        """Return the node ids of the servers that have acknowledged request."""
        self._health.probe_suspects(server_set.servers)
        write = QuorumWrite(self._health, self._write_timer, server_set, request, timeout)
        return await write.write_blob()

    async def get_blob(self, digest: Digest, timeout: float) -> Buffer:
        """Raises NotFoundError only if every server reports that it lacks the blob."""
        (content,) = await self.get_ranges([create_whole_range(digest)], timeout)
        return content

    async def get_balanced_blob(
        self, digest: Digest, timeout: float, read_counts: Counter[str]
    ) -> Buffer:
        """Like get_blob. Calls that share read_counts load all servers about equally."""
        (content,) = await self.get_ranges([create_whole_range(digest)], timeout, read_counts)
        return content

    async def call_any_server(self, request: Request[Reply], index: int, timeout: float) -> Reply:
        """Call the live server with this index, modulo their number, unless it is suspected."""
        self._health.probe_suspects(self.server_set.servers)
        servers = [server for server in self.server_set.servers if server.is_live]
        if not (servers and self._health.is_responsive(server := servers[index % len(servers)])):
            raise UnavailableError(f"the server with {index=} does not answer")
        return await self._health.call_server(server.address, request, timeout)

    async def get_record(self, digest: Digest, record_type: type[Record], timeout: float) -> Record:
        return decode_record(await self.get_blob(digest, timeout), record_type)

    async def get_ranges(
        self, ranges: Sequence[BlobRange], timeout: float, read_counts: Counter[str] | None = None
    ) -> list[Buffer]:
        return await self._create_read(timeout, read_counts).read_ranges(ranges)

    async def get_available_blobs(
        self, digests: Sequence[Digest], timeout: float
    ) -> list[Buffer | None]:
        """Return None for each blob that is missing, or cannot be read within timeout."""
        ranges = list(map(create_whole_range, digests))
        return await self._create_read(timeout).read_available_ranges(ranges)

    def _create_read(self, timeout: float, read_counts: Counter[str] | None = None) -> HedgedRead:
        self._health.probe_suspects(self.server_set.servers)
        return HedgedRead(self._health, self._read_timer, self.server_set, timeout, read_counts)
