"""Collects the listings of all workers. What several have in common is received and held once."""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from functools import cache, partial

import msgspec

from dualgap.client.session.connection import Connection
from dualgap.errors import InvalidInputError, UnavailableError
from dualgap.ingest.import_planning import identify_data_files
from dualgap.lake.snapshots import TableListing
from dualgap.operations.import_requests import (
    ChunkedListing,
    FileListing,
    ListedFile,
    ListWorkerFiles,
)
from dualgap.operations.worker_calls import create_operation_id, run_operation
from dualgap.protocol.api import NodeStatus
from dualgap.runtime.concurrency import gather_results
from dualgap.runtime.retries import retry_unavailable
from dualgap.storage.digests import Digest

ABSENT_WORKER_REMEDY = "drain the worker to import without its files"


@dataclass(frozen=True, eq=False)
class WorkerGroup:
    """The workers that have a file. All files of the same workers have the same instance.

    directories has their node ids by directory_key, and whether the directory is a URI.
    """

    workers: Sequence[NodeStatus]
    directories: Mapping[int, tuple[tuple[str, ...], bool]]


@dataclass(frozen=True)
class ClusterListing:
    """headers are the distinct listings without their files. directory_keys is by node id."""

    headers: Sequence[FileListing]
    files: Mapping[ListedFile, WorkerGroup]
    directory_keys: Mapping[str, int]
    table: TableListing | None


async def list_cluster_files(
    connection: Connection, paths: tuple[str, ...], snapshot_id: int | None
) -> ClusterListing:
    """Each worker that has a table reads its log, so that a differing copy is noticed."""
    listings = _Listings(await _list_all_files(connection, paths, snapshot_id))
    tables = listings.list_tables()
    if len({table.snapshot.table_id for table in tables}) == 1 < len(set(map(_get_key, tables))):
        snapshot_id = tables[0].snapshot.snapshot_id  # A writer may have committed meanwhile.
        listings = _Listings(await _list_all_files(connection, paths, snapshot_id))
        tables = listings.list_tables()
    if tables and (len(set(map(_get_key, tables))) > 1 or listings.chunk_holders):
        raise InvalidInputError(
            f"the workers have different tables or files at {paths[0]!r}; import each table into "
            "a dataset of its own"
        )
    return listings.join_tables(tables[0]) if tables else listings.join_files()


def _get_key(table: TableListing) -> object:
    return table.snapshot.get_key(), table.schema.key, tuple(file.key for file in table.files)


class _Listings:
    """A worker is identified by its index in replies."""

    def __init__(self, replies: Sequence[tuple[NodeStatus, ChunkedListing]]) -> None:
        self._replies = replies
        self._chunks = {key: chunk for _, reply in replies for key, chunk in reply.chunks.items()}
        self._headers = {
            digest: msgspec.msgpack.decode(self._chunks[digest], type=FileListing)
            for digest in dict.fromkeys(reply.digests[0] for _, reply in replies)
        }
        self.chunk_holders = defaultdict[Digest, list[int]](list)
        for index, (_, reply) in enumerate(replies):
            for digest in reply.digests[1:]:
                self.chunk_holders[digest].append(index)

    def list_tables(self) -> list[TableListing]:
        return [header.table for header in self._headers.values() if header.table]

    def join_tables(self, table: TableListing) -> ClusterListing:
        indices = [index for index in range(len(self._replies)) if self._get_header(index).table]
        files = (ListedFile(file, file.name, ()) for file in identify_data_files(table))
        headers = [header for header in self._headers.values() if header.table]
        groups = dict.fromkeys(files, self._create_group(indices))
        return ClusterListing(headers, groups, self._get_directory_keys(indices), table)

    def join_files(self) -> ClusterListing:
        file_digests = defaultdict[ListedFile, list[Digest]](list)
        for digest in self.chunk_holders:
            for file in msgspec.msgpack.decode(self._chunks[digest], type=list[ListedFile]):
                file_digests[file].append(digest)
        get_group = cache(self._create_group)

        @cache
        def unite_holders(*digests: Digest) -> WorkerGroup:
            return get_group(tuple(sorted(x for key in digests for x in self.chunk_holders[key])))

        return ClusterListing(
            list(self._headers.values()),
            {file: unite_holders(*digests) for file, digests in file_digests.items()},
            self._get_directory_keys(range(len(self._replies))),
            None,
        )

    def _get_header(self, index: int) -> FileListing:
        return self._headers[self._replies[index][1].digests[0]]

    def _get_directory_keys(self, indices: Iterable[int]) -> dict[str, int]:
        replies = map(self._replies.__getitem__, indices)
        return {worker.node_id: reply.directory_key for worker, reply in replies}

    def _create_group(self, indices: Sequence[int]) -> WorkerGroup:
        indices_by_key = defaultdict[int, list[int]](list)
        for index in indices:
            indices_by_key[self._replies[index][1].directory_key].append(index)
        directories = {
            key: (
                tuple(self._replies[index][0].node_id for index in members),
                any(self._get_header(index).is_remote for index in members),
            )
            for key, members in sorted(indices_by_key.items())
        }
        return WorkerGroup([self._replies[index][0] for index in indices], directories)


async def _list_all_files(
    connection: Connection, paths: tuple[str, ...], snapshot_id: int | None
) -> list[tuple[NodeStatus, ChunkedListing]]:
    workers = await retry_unavailable(partial(_list_workers, connection), connection.retry_timeout)
    while True:
        try:
            return await _fetch_listings(connection, workers, paths, snapshot_id)
        except UnavailableError as error:
            node_ids = {worker.node_id for worker in workers}
            # A worker that has stopped is listed until its heartbeat expires.
            if any(worker.is_draining or worker.import_uri_digest for worker in workers):
                workers = await _list_workers(connection)
            if node_ids <= {worker.node_id for worker in workers}:
                raise UnavailableError(f"{error}; {ABSENT_WORKER_REMEDY}") from error


async def _fetch_listings(
    connection: Connection,
    workers: Sequence[NodeStatus],
    paths: tuple[str, ...],
    snapshot_id: int | None,
) -> list[tuple[NodeStatus, ChunkedListing]]:
    """Return each worker's reply. The content of each chunk is in one of them."""
    claimed_digests = set[Digest]()

    async def fetch_listing(worker: NodeStatus) -> ChunkedListing:
        """A worker that has restarted lists again, and may then lack the requested chunks."""
        request = ListWorkerFiles(create_operation_id(), paths, worker.node_id, snapshot_id)
        call_worker = partial(run_operation, connection.network, [worker])
        reply = await call_worker(request, connection.retry_timeout)
        if digests := frozenset(reply.digests) - claimed_digests:
            claimed_digests.update(digests)
            request = msgspec.structs.replace(request, requested_digests=digests)
            reply = await call_worker(request, connection.retry_timeout)
        return reply

    while True:
        replies = await gather_results(map(fetch_listing, workers))
        received = {digest for reply in replies for digest in reply.chunks}
        if all(received.issuperset(reply.digests) for reply in replies):
            return list(zip(workers, replies, strict=True))
        claimed_digests.clear()


async def _list_workers(connection: Connection) -> list[NodeStatus]:
    """Return the workers that must answer, because each could hold files that no other has."""
    nodes = [node for node in (await connection.get_status()).nodes if node.role == "worker"]
    listed_uris = {node.import_uri_digest for node in nodes if node.is_live} - {""}
    workers = [
        node
        for node in nodes
        if node.is_live or not (node.is_draining or node.import_uri_digest in listed_uris)
    ]
    if not workers:
        raise UnavailableError("the cluster has no worker")
    for worker in workers:
        if not worker.address:
            raise UnavailableError(f"{worker.node_id} is absent; {ABSENT_WORKER_REMEDY}")
    return workers
