"""Garbage collection, replica repair and removal of surplus replicas, run by the leader.

Every deletion is conditional on an unprotected write sequence, evaluated by the server. Before a
surplus replica is deleted, the retained replicas are verified, and their write sequence is raised
to at least that GC watermark. The replicas retained by the pass with the highest GC watermark
therefore survive every delayed deletion.

A later pass may count a replica that an earlier one found surplus, as after a drain. So its listing
makes the server refuse the earlier pass's deletions. A restarted server refuses them too, unless
their listing followed the restart, in which case a deposed leader fails confirm_references.

A late write can raise a leased write sequence to an expired one, even after the blob's commit. So
garbage is deleted only with its listed write sequence, and if that exceeds a leased one, only if it
is still unreferenced after the listing.
"""

import asyncio
import logging
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Collection, Sequence
from itertools import filterfalse
from typing import NamedTuple

import msgspec
from xxhash import xxh3_64_intdigest

from dualgap.errors import UnavailableError
from dualgap.runtime.concurrency import (
    Steps,
    gather_results,
    get_loop_time,
    map_concurrently,
    run_in_slices,
)
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.blob_messages import (
    NO_SCAN_ID,
    UNREADABLE_LENGTH,
    BlobRange,
    DeleteBlobs,
    ListBlobs,
    ProtectedWriteSequences,
    ReplicateBlobs,
    ScanId,
)
from dualgap.storage.digests import Digest
from dualgap.storage.hedged_read import split_into_batches
from dualgap.storage.placement import ServerInfo, rank_servers, select_servers
from dualgap.transport.calls import Reply, Request

logger = logging.getLogger(__name__)

LIST_TIMEOUT = 3.0
UPDATE_TIMEOUT = 15.0
# Bounds the duration of a pass, and the traffic that a short outage of one server causes.
MAX_COPY_SIZE_PER_SERVER = 512 << 20
CONCURRENT_COPY_COUNT = 4

ReferenceReader = Callable[[], Awaitable[Collection[Digest]]]


class MaintenanceReport(msgspec.Struct, frozen=True):
    """The state after a pass.

    A referenced blob is missing if no server that answered has it, and under-replicated if fewer
    than replica_count of those that are not draining have it, or if its replicas could be in more
    zones. The other counts are of replicas. has_all_listings is false if a live server was skipped.
    """

    under_replicated_count: int = 0
    missing_count: int = 0
    deleted_count: int = 0
    stored_byte_count: int = 0
    has_all_listings: bool = True


class _Replicas(msgspec.Struct, gc=False):
    length: int
    write_sequences: dict[str, int] = {}  # by server address


class _CopyGroup(NamedTuple):
    """Copies to one target that can share a request. A full target accepts only rewrites.

    sources are tried in order.
    """

    sources: tuple[str, ...]
    is_rewrite: bool
    write_sequence: int


async def maintain_blobs(
    blobs: BlobClient,
    referenced: Collection[Digest],
    gc_watermark: int,
    leased_write_sequences: tuple[int, ...] = (),
    repairs_staged: bool = False,
    scan_id: ScanId = NO_SCAN_ID,
    confirm_references: ReferenceReader | None = None,
) -> MaintenanceReport:
    """Run one pass. Unreachable servers are skipped.

    The caller has committed gc_watermark and leased_write_sequences, and later commits add only
    blobs that are in referenced or have a protected write sequence. Unreferenced blobs with such a
    write sequence are *staged*: an open import or attempt may still commit them. With
    repairs_staged they count as referenced. confirm_references returns the references once all
    commits that have begun are complete, and raises UnavailableError in a deposed leader.
    """
    write_sequences = ProtectedWriteSequences(gc_watermark, leased_write_sequences)
    maintenance = _MaintenancePass(blobs, referenced, write_sequences, repairs_staged, scan_id)
    return await maintenance.run_pass(confirm_references)


class _MaintenancePass:
    def __init__(
        self,
        blobs: BlobClient,
        referenced: Collection[Digest],
        protected_write_sequences: ProtectedWriteSequences,
        repairs_staged: bool,
        scan_id: ScanId,
    ) -> None:
        self._network = blobs.network
        self._server_set = blobs.server_set
        self._referenced = frozenset(referenced)
        self._protected_write_sequences = protected_write_sequences
        self._gc_watermark = protected_write_sequences.gc_watermark
        self._repairs_staged = repairs_staged
        self._scan_id = scan_id
        self._start_time = get_loop_time()
        self._servers: dict[str, ServerInfo] = {}  # Those that answered and are not draining.
        self._replicas: dict[Digest, _Replicas] = {}
        self._writable_zones: set[str] = set()
        self._unwritable = {
            item.address for item in blobs.server_set.servers if not item.is_writable
        }
        self._has_all_listings = True
        self._unreadable: dict[Digest, list[str]] = {}  # The addresses of such copies.
        self._unsynced: dict[Digest, list[str]] = {}  # Also in _unreadable and _replicas.
        self._copies: dict[str, dict[_CopyGroup, list[BlobRange]]] = {}  # by target
        self._copy_sizes: Counter[str] = Counter()
        self._unconfirmed_garbage: dict[str, list[tuple[Digest, int, int]]] = {}  # by address
        self._retained: dict[Digest, list[str]] = {}
        self._confirmed: set[tuple[Digest, str]] = set()
        self._deleted_count = 0
        self._stored_byte_count = 0
        self._listing_lock = asyncio.Lock()  # Otherwise each server would add a slice at a time.

    async def run_pass(self, confirm_references: ReferenceReader | None) -> MaintenanceReport:
        servers = {server.address: server for server in self._server_set.servers if server.is_live}
        await gather_results(self._collect_garbage(server) for server in servers.values())
        deficient = await run_in_slices(self._plan_copies())
        referenced = self._referenced
        if (self._retained or self._unconfirmed_garbage) and confirm_references is not None:
            referenced = frozenset(await confirm_references())
        await gather_results(
            self._delete_garbage(address, [item for item in listing if item[0] not in referenced])
            for address, listing in self._unconfirmed_garbage.items()
        )
        await gather_results(self._copy_blobs(address) for address in self._copies)
        await self._delete_surplus()
        missing_count = len(self._referenced - self._replicas.keys())
        unrepaired_count = sum(self._count_required_copies(digest) > 0 for digest in deficient)
        return MaintenanceReport(
            under_replicated_count=unrepaired_count + missing_count,
            missing_count=missing_count,
            deleted_count=self._deleted_count,
            stored_byte_count=self._stored_byte_count,
            has_all_listings=self._has_all_listings,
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
        is_removable = server in self._server_set.list_removable_servers()
        request = ListBlobs(
            includes_unreadable=True, awaits_drain=is_removable, scan_id=self._scan_id
        )
        listing = await self._call_server(server.address, request, LIST_TIMEOUT)
        if listing is None:
            self._has_all_listings = False
            return
        if not server.is_draining:
            self._servers[server.address] = server
        async with self._listing_lock:
            await run_in_slices(self._add_listing(server, listing))

    def _add_listing(
        self, server: ServerInfo, listing: list[tuple[Digest, int, int]]
    ) -> Steps[None]:
        for digest, write_sequence, length in listing:
            yield 1
            self._stored_byte_count += max(0, length)
            if digest not in self._referenced:
                if write_sequence not in self._protected_write_sequences:
                    unconfirmed = self._unconfirmed_garbage.setdefault(server.address, [])
                    unconfirmed.append((digest, write_sequence, length))
                    continue
                if not self._repairs_staged:
                    continue
            if length == UNREADABLE_LENGTH:
                self._unreadable.setdefault(digest, []).append(server.address)
                if (
                    digest in self._replicas
                    and server.address in self._replicas[digest].write_sequences
                ):
                    self._unsynced.setdefault(digest, []).append(server.address)
                continue
            if digest not in self._replicas:
                self._replicas[digest] = _Replicas(length)
            self._replicas[digest].write_sequences[server.address] = write_sequence

    async def _delete_garbage(self, address: str, listing: list[tuple[Digest, int, int]]) -> None:
        if listing:
            lengths = {digest: max(0, length) for digest, _, length in listing}
            write_sequences = {digest: write_sequence for digest, write_sequence, _ in listing}
            await self._delete_blobs(address, lengths, write_sequences)

    async def _delete_blobs(
        self, address: str, lengths: dict[Digest, int], listed_write_sequences: dict[Digest, int]
    ) -> None:
        request = DeleteBlobs(
            list(lengths), self._protected_write_sequences, self._scan_id, listed_write_sequences
        )
        if deleted_count := await self._call_server(address, request, UPDATE_TIMEOUT):
            self._deleted_count += deleted_count
            self._stored_byte_count -= sum(lengths.values())

    def _list_replicas(self, digest: Digest) -> list[ServerInfo]:
        """An unsynced copy can be the source of another one, but is no replica."""
        excluded = self._unsynced.get(digest, ())
        addresses = (
            item for item in self._replicas[digest].write_sequences if item not in excluded
        )
        return [self._servers[address] for address in addresses if address in self._servers]

    def _count_required_copies(self, digest: Digest) -> int:
        """Return how many more replicas give replica_count, in as many zones as possible."""
        replicas, replica_count = self._list_replicas(digest), self._server_set.replica_count
        zones = {server.zone for server in replicas}
        zone_count = min(replica_count, len(zones | self._writable_zones))
        return max(0, replica_count - len(replicas), zone_count - len(zones))

    def _find_protected_write_sequence(self, digest: Digest) -> int | None:
        write_sequences = self._replicas[digest].write_sequences.values()
        return max(
            (
                write_sequence
                for write_sequence in write_sequences
                if write_sequence in self._protected_write_sequences
            ),
            default=None,
        )

    def _plan_copies(self) -> Steps[list[Digest]]:
        """Fill _copies and _retained, and return the under-replicated blobs."""
        replica_count = self._server_set.replica_count
        writable = [server for server in self._servers.values() if server.is_writable]
        self._writable_zones = {server.zone for server in writable}
        counts, deficient = [], []
        for digest in self._replicas:
            yield 2
            count = len(self._list_replicas(digest))
            if (
                count != replica_count
                or digest in self._unreadable
                or self._count_required_copies(digest)
            ):
                counts.append((count, digest))
        # Blobs with the fewest replicas come first, because the size of a pass is limited.
        for _, digest in sorted(counts):
            yield len(writable) // 4
            replicas = self._list_replicas(digest)
            write_sequences = self._replicas[digest].write_sequences
            if copy_count := self._count_required_copies(digest):
                deficient.append(digest)
                others = (server for server in writable if server.address not in write_sequences)
                ranked = rank_servers(others, digest)
                self._add_copies(digest, select_servers(ranked, copy_count, replicas))
            elif self._find_protected_write_sequence(digest) is None:
                ranked = rank_servers(replicas, digest)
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
        # The sources vary between passes, so that one broken link cannot block a repair. The disk
        # of an unwritable server may hang, so it is only the second choice.
        holders = replicas.write_sequences.keys()
        seed = xxh3_64_intdigest(f"{digest}{self._start_time}".encode())
        classes = sorted(holders - self._unwritable), sorted(holders & self._unwritable)
        sources = tuple(addresses[seed % len(addresses)] for addresses in classes if addresses)
        # An import protects exactly its own write sequence, so a higher one would expire earlier.
        write_sequence = self._find_protected_write_sequence(digest) or self._gc_watermark
        for target in targets:
            sizes[target.address] += replicas.length
            group = _CopyGroup(sources, target.address in replicas.write_sequences, write_sequence)
            ranges = self._copies.setdefault(target.address, {}).setdefault(group, [])
            ranges.append(BlobRange(digest, 0, replicas.length, digest))

    async def _copy_blobs(self, target: str) -> None:
        failed_sources: set[str] = set()
        groups, failure_count = self._copies[target], 0

        async def copy_group(group: _CopyGroup) -> None:
            nonlocal failure_count
            for batch in split_into_batches(groups[group]):
                if failure_count > 1 and len(failed_sources) > 1:
                    return  # Consecutive failures with two sources indicate a faulty target.
                for source in filterfalse(failed_sources.__contains__, group.sources):
                    digests = [item.blob for item in batch]
                    request = ReplicateBlobs(digests, source, group.write_sequence)
                    stored = await self._call_server(target, request, UPDATE_TIMEOUT)
                    if stored is not None:
                        failure_count = 0
                        for digest in stored:
                            self._confirm_replica(digest, target)
                        break
                    failed_sources.add(source)
                    failure_count += 1

        for is_rewrite in True, False:
            selected = [group for group in groups if group.is_rewrite == is_rewrite]
            await map_concurrently(copy_group, selected, CONCURRENT_COPY_COUNT)

    def _confirm_replica(self, digest: Digest, address: str) -> None:
        replicas = self._replicas[digest]
        if address not in replicas.write_sequences:
            self._stored_byte_count += replicas.length
        replicas.write_sequences.setdefault(address, self._gc_watermark)
        self._confirmed.add((digest, address))

    async def _delete_surplus(self) -> None:
        surplus: defaultdict[str, dict[Digest, int]] = defaultdict(dict)
        for digest, retained in self._retained.items():
            if all((digest, address) in self._confirmed for address in retained):
                for server in self._list_replicas(digest):
                    if server.address not in retained:
                        surplus[server.address][digest] = self._replicas[digest].length
                for address in self._unreadable.get(digest, ()):
                    surplus[address][digest] = 0
        await gather_results(self._delete_blobs(*item, {}) for item in surplus.items())
