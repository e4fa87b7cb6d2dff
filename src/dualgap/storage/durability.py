"""Confirms that blobs are durable on enough servers for a commit to reference them."""

import contextlib
from collections.abc import Container, Sequence

from dualgap.errors import (
    DiskFailureError,
    DiskFullError,
    ExpiredWriteSequenceError,
    UnavailableError,
)
from dualgap.runtime.concurrency import gather_results
from dualgap.runtime.tasks import CompletionQueue, TaskSet
from dualgap.storage.blob_messages import (
    FindBlobs,
    ProtectedWriteSequences,
    PutBlob,
    ReplicateBlobs,
)
from dualgap.storage.digests import Buffer, Digest
from dualgap.storage.placement import ServerInfo, ServerSet, rank_servers, select_servers
from dualgap.storage.range_stream import create_whole_range, stream_ranges
from dualgap.transport.calls import Network

# Absent servers, and those that have not answered by then, are awaited only for blobs that no other
# server has.
HEDGE_DELAY = 0.25
QUERY_TIMEOUT = 5.0
COPY_TIMEOUT = 15.0
COPY_BATCH_SIZE = 16

# The servers that have each blob, by address.
ReplicasByDigest = dict[Digest, dict[str, ServerInfo]]


async def has_lost_blob(
    network: Network, server_set: ServerSet, digests: Sequence[Digest], timeout: float
) -> bool:
    """Return whether no server can recover one of digests. Raise if a server does not answer."""
    request = FindBlobs(list(digests), includes_recoverable=True)
    replies = await gather_results(
        network.call(server.address, request, timeout) for server in server_set.servers
    )
    return bool(set(digests).difference(*replies))


class DurabilityCheck:
    """A blob is *durable* if majority_count remaining servers have it with a protected write
    sequence.

    Neither the removal of a drained server nor a delayed deletion can then lose it.
    """

    def __init__(
        self,
        network: Network,
        server_set: ServerSet,
        protected_write_sequences: ProtectedWriteSequences,
        digests: Sequence[Digest],
    ) -> None:
        self._network = network
        self._server_set = server_set
        self._protected_write_sequences = protected_write_sequences
        self._servers = server_set.list_remaining_servers()
        self._replicas: ReplicasByDigest = {digest: {} for digest in digests}
        self._responsive: dict[str, ServerInfo] = {}

    async def query_servers(self) -> bool:
        """Return whether all blobs are durable."""
        count = self._server_set.majority_count
        await self._find_replicas(
            self._replicas, self._servers, count, self._protected_write_sequences
        )
        return not self._list_deficient_blobs()

    async def find_lost_blobs(self) -> list[Digest]:
        """Return the blobs that no live server has, or none if too many of those do not answer."""
        digests = await self.find_unconfirmed_blobs()
        silent_ids = self.list_silent_ids(
            [item for item in self._server_set.servers if item.is_live]
        )
        return [] if len(silent_ids) >= self._server_set.majority_count else digests

    async def find_unconfirmed_blobs(self) -> list[Digest]:
        """Return the blobs that no live server has reported, whatever the cause."""
        servers = [server for server in self._server_set.servers if server.is_live]
        await self._find_replicas(
            self._replicas, servers, 1, self._protected_write_sequences, includes_unsynced=True
        )
        return [digest for digest, replicas in self._replicas.items() if not replicas]

    def list_replica_ids(self) -> set[str]:
        return {item.node_id for replicas in self._replicas.values() for item in replicas.values()}

    def list_silent_ids(self, servers: Sequence[ServerInfo]) -> list[str]:
        return [server.node_id for server in servers if server.address not in self._responsive]

    async def add_replicas(self, write_sequence: int) -> None:
        """Copy the blobs that query_servers did not find durable from any server that has them.

        Raises ExpiredWriteSequenceError if a blob is lost, and UnavailableError if that is unknown.
        """
        majority_count = self._server_set.majority_count
        sources: ReplicasByDigest = {digest: {} for digest in self._list_deficient_blobs()}
        await self._find_replicas(sources, self._server_set.servers, 1, None)
        targets = [server for server in self._responsive.values() if server in self._servers]
        copies: dict[tuple[str, str], list[Digest]] = {}
        for digest, addresses in sources.items():
            if not addresses or len(targets) < majority_count:
                raise self._create_error(digest, is_found=bool(addresses))
            for target in self._select_targets(digest, targets, addresses):
                copies.setdefault((target.address, next(iter(addresses))), []).append(digest)
        await gather_results(self._copy_blobs(*key, copies[key], write_sequence) for key in copies)

    def _select_targets(
        self, digest: Digest, servers: Sequence[ServerInfo], source_addresses: Container[str]
    ) -> list[ServerInfo]:
        """Prefer servers whose copy lacks only the write sequence, and then those that accept
        blobs.
        """
        replicas = self._replicas[digest]
        ranked = rank_servers((item for item in servers if item.address not in replicas), digest)
        ranked = select_servers(ranked, len(ranked), replicas.values())
        ranked.sort(key=lambda item: (item.address not in source_addresses, not item.accepts_blobs))
        return ranked[: self._server_set.majority_count - len(replicas)]

    def _list_deficient_blobs(self) -> list[Digest]:
        count = self._server_set.majority_count
        return [digest for digest, replicas in self._replicas.items() if len(replicas) < count]

    async def _find_replicas(
        self,
        replicas: ReplicasByDigest,
        servers: Sequence[ServerInfo],
        replica_count: int,
        write_sequences: ProtectedWriteSequences | None,
        includes_unsynced: bool = False,
    ) -> None:
        """Fill replicas until each blob has replica_count, or no further answer is due."""
        request = FindBlobs(
            list(replicas),
            write_sequences,
            includes_recoverable=False,
            includes_unsynced=includes_unsynced,
        )

        async def query_server(server: ServerInfo) -> None:
            with contextlib.suppress(UnavailableError):
                for digest in await self._network.call(server.address, request, QUERY_TIMEOUT):
                    replicas[digest][server.address] = server
                self._responsive[server.address] = server

        with TaskSet() as tasks:
            queries = CompletionQueue[None](tasks)
            for server in servers if replicas else ():
                queries.start_task(query_server(server))
            min_count = 0
            while queries.pending_count and min_count < replica_count:
                can_copy = min_count and len(self._responsive) >= replica_count
                if can_copy and not self.list_silent_ids(
                    [item for item in servers if item.is_live]
                ):
                    return
                query = await queries.poll_task(HEDGE_DELAY if can_copy else QUERY_TIMEOUT)
                if query is None:
                    return
                query.result()
                min_count = min(map(len, replicas.values()))

    async def _copy_blobs(
        self, target: str, source: str, digests: list[Digest], write_sequence: int
    ) -> None:
        for start in range(0, len(digests), COPY_BATCH_SIZE):
            request = ReplicateBlobs(
                digests[start : start + COPY_BATCH_SIZE], source, write_sequence
            )
            try:
                await self._network.call(target, request, COPY_TIMEOUT)
            except UnavailableError as error:
                if target == source or isinstance(error, DiskFailureError | DiskFullError):
                    raise
                return await self._relay_blobs(target, source, digests[start:], write_sequence)

    async def _relay_blobs(
        self, target: str, source: str, digests: list[Digest], write_sequence: int
    ) -> None:
        """Both servers have answered this node, but may not reach each other."""
        call_server = self._network.call
        for digest in digests:
            contents: dict[Digest, Buffer] = {}
            ranges = [create_whole_range(digest)]
            await stream_ranges(
                lambda read: call_server(source, read, QUERY_TIMEOUT), ranges, contents
            )
            if digest in contents:
                request = PutBlob(digest, write_sequence, False, memoryview(contents[digest]))
                await call_server(target, request, QUERY_TIMEOUT)

    def _create_error(self, digest: Digest, is_found: bool) -> UnavailableError:
        majority_count = self._server_set.majority_count
        silent = self.list_silent_ids(self._servers)
        if not is_found and len(silent) < majority_count:
            return ExpiredWriteSequenceError(f"blob {digest} was lost before its commit; retry")
        return UnavailableError(
            f"blob {digest} is not confirmed by {majority_count} servers that are not draining; "
            f"start the servers that do not answer ({', '.join(silent)})"
        )
