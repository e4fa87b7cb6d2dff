"""Garbage collection, replica repair and removal of surplus replicas, run by the leader.

Every deletion is conditional on `stamp < horizon`, evaluated by the server. Before a surplus
replica is deleted, the retained replicas are verified and stamped with that horizon or more. The
replicas retained by the pass with the highest horizon therefore survive every delayed deletion.
"""

import logging
from collections import Counter, defaultdict
from collections.abc import Collection, Sequence
from dataclasses import dataclass, field

import msgspec
from xxhash import xxh3_64_intdigest

from dualgap.concurrency import gather_results, get_loop_time, run_blocking
from dualgap.errors import UnavailableError
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.blob_messages import BlobRange, DeleteBlobs, ListBlobs, ReplicateBlobs
from dualgap.storage.digests import Digest
from dualgap.storage.hedged_read import split_into_batches
from dualgap.storage.placement import ServerInfo, rank_servers, select_servers
from dualgap.transport.calls import Reply, Request

logger = logging.getLogger(__name__)

LIST_TIMEOUT = 3.0
UPDATE_TIMEOUT = 15.0
# Bounds the duration of a pass, and the traffic that a short outage of one server causes.
MAX_COPY_SIZE_PER_SERVER = 512 << 20


class MaintenanceReport(msgspec.Struct, frozen=True):
    """The state after a pass.

    A referenced blob is missing if no server that answered has it, and under-replicated if fewer
    than replica_count of those that are not draining have it. The other fields count replicas.
    """

    under_replicated_count: int = 0
    missing_count: int = 0
    deleted_count: int = 0
    stored_byte_count: int = 0


@dataclass
class _Replicas:
    length: int
    stamps: dict[str, int] = field(default_factory=dict)  # by server address


async def maintain_blobs(
    blobs: BlobClient, referenced: Collection[Digest], horizon: int, repairs_staged: bool = False
) -> MaintenanceReport:
    """Run one pass. Unreachable servers are skipped.

    The caller has committed horizon, and no later commit adds a blob that is outside referenced
    and was put with a stamp below horizon. The other unreferenced blobs are *staged*: an open
    import or attempt may still commit them. With repairs_staged they count as referenced.
    """
    return await _MaintenancePass(blobs, referenced, horizon, repairs_staged).run_pass()


class _MaintenancePass:
    def __init__(
        self, blobs: BlobClient, referenced: Collection[Digest], horizon: int, repairs_staged: bool
    ) -> None:
        self._network = blobs.network
        self._server_set = blobs.server_set
        self._referenced = frozenset(referenced)
        self._horizon = horizon
        self._repairs_staged = repairs_staged
        self._start_time = get_loop_time()
        self._servers: dict[str, ServerInfo] = {}  # Those that answered and are not draining.
        self._replicas: dict[Digest, _Replicas] = {}
        self._copies: dict[str, dict[str, list[BlobRange]]] = {}  # by target, then by source
        self._copy_sizes: Counter[str] = Counter()
        self._retained: dict[Digest, list[str]] = {}
        self._confirmed: set[tuple[Digest, str]] = set()
        self._deleted_count = 0
        self._stored_byte_count = 0

    async def run_pass(self) -> MaintenanceReport:
        servers = {server.address: server for server in self._server_set.servers if server.is_live}
        await gather_results(self._collect_garbage(server) for server in servers.values())
        deficient = await run_blocking(self._plan_copies)
        await gather_results(self._copy_blobs(address) for address in self._copies)
        await self._delete_surplus()
        missing_count = len(self._referenced - self._replicas.keys())
        unrepaired_count = sum(
            len(self._list_holders(digest)) < self._server_set.replica_count for digest in deficient
        )
        return MaintenanceReport(
            under_replicated_count=unrepaired_count + missing_count,
            missing_count=missing_count,
            deleted_count=self._deleted_count,
            stored_byte_count=self._stored_byte_count,
        )

    async def _call_server(
        self, address: str, request: Request[Reply], timeout: float
    ) -> Reply | None:
        try:
            return await self._network.call(address, request, timeout)
        except UnavailableError as error:
            logger.info("maintenance_call_failed address=%s error=%s", address, error)
            return None

    async def _collect_garbage(self, server: ServerInfo) -> None:
        listing = await self._call_server(server.address, ListBlobs(), LIST_TIMEOUT)
        if listing is None:
            return
        if not server.is_draining:
            self._servers[server.address] = server
        garbage = {}
        for digest, stamp, length in listing:
            self._stored_byte_count += length
            if digest in self._referenced or (self._repairs_staged and stamp >= self._horizon):
                if digest not in self._replicas:
                    self._replicas[digest] = _Replicas(length)
                self._replicas[digest].stamps[server.address] = stamp
            elif stamp < self._horizon:
                garbage[digest] = length
        if garbage:
            await self._delete_blobs(server.address, garbage)

    async def _delete_blobs(self, address: str, lengths: dict[Digest, int]) -> None:
        request = DeleteBlobs(list(lengths), self._horizon)
        if deleted_count := await self._call_server(address, request, UPDATE_TIMEOUT):
            self._deleted_count += deleted_count
            self._stored_byte_count -= sum(lengths.values())

    def _list_holders(self, digest: Digest) -> list[ServerInfo]:
        stamps = self._replicas[digest].stamps
        return [self._servers[address] for address in stamps if address in self._servers]

    def _plan_copies(self) -> list[Digest]:
        """Fill _copies and _retained, and return the under-replicated blobs."""
        replica_count = self._server_set.replica_count
        writable = [server for server in self._servers.values() if server.is_writable]
        counts = ((len(self._list_holders(digest)), digest) for digest in self._replicas)
        deficient = []
        # Blobs with the fewest replicas come first, because the size of a pass is limited.
        for count, digest in sorted(item for item in counts if item[0] != replica_count):
            holders = self._list_holders(digest)
            stamps = self._replicas[digest].stamps
            if count < replica_count:
                deficient.append(digest)
                others = (server for server in writable if server.address not in stamps)
                ranked = rank_servers(others, digest)
                self._add_copies(digest, select_servers(ranked, replica_count - count, holders))
            elif max(stamps.values()) < self._horizon:
                ranked = rank_servers(holders, digest)
                ranked.sort(key=lambda server: not server.is_writable)
                retained = select_servers(ranked, replica_count)
                self._retained[digest] = [server.address for server in retained]
                self._add_copies(digest, retained)
        return deficient

    def _add_copies(self, digest: Digest, targets: Sequence[ServerInfo]) -> None:
        replicas = self._replicas[digest]
        sizes = self._copy_sizes
        if any(sizes[target.address] >= MAX_COPY_SIZE_PER_SERVER for target in targets):
            return
        # The source varies between passes, so that one broken link cannot block a repair.
        sources = sorted(replicas.stamps)
        source = sources[xxh3_64_intdigest(f"{digest}{self._start_time}".encode()) % len(sources)]
        for target in targets:
            sizes[target.address] += replicas.length
            ranges = self._copies.setdefault(target.address, {}).setdefault(source, [])
            ranges.append(BlobRange(digest, 0, replicas.length, digest))

    async def _copy_blobs(self, target: str) -> None:
        failure_count = 0
        for source, ranges in self._copies[target].items():
            for batch in split_into_batches(ranges):
                digests = [item.blob for item in batch]
                # A copy of a staged blob must not expire before the original.
                stamps = (max(self._replicas[digest].stamps.values()) for digest in digests)
                request = ReplicateBlobs(digests, source, max(self._horizon, *stamps))
                stored = await self._call_server(target, request, UPDATE_TIMEOUT)
                if stored is None:
                    failure_count += 1
                    break
                for digest in stored:
                    self._confirm_replica(digest, target)
            if failure_count > 1:  # Failures with two sources indicate a faulty target.
                return

    def _confirm_replica(self, digest: Digest, address: str) -> None:
        replicas = self._replicas[digest]
        if address not in replicas.stamps:
            self._stored_byte_count += replicas.length
        replicas.stamps[address] = self._horizon
        self._confirmed.add((digest, address))

    async def _delete_surplus(self) -> None:
        surplus: defaultdict[str, dict[Digest, int]] = defaultdict(dict)
        for digest, retained in self._retained.items():
            if all((digest, address) in self._confirmed for address in retained):
                for server in self._list_holders(digest):
                    if server.address not in retained:
                        surplus[server.address][digest] = self._replicas[digest].length
        await gather_results(self._delete_blobs(*item) for item in surplus.items())
