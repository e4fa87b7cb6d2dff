"""Sources that workers read from their own disks. No row passes through the client."""

import dataclasses
import math
from collections import Counter, defaultdict
from collections.abc import Awaitable, Iterable, Iterator, Mapping, Sequence
from functools import partial
from itertools import pairwise, starmap

from msgspec.structs import replace

from dualgap.client.datasets.sources import Listing, Source
from dualgap.client.datasets.table_mirrors import get_snapshot
from dualgap.client.datasets.worker_scheduler import MAX_OPEN_FILES, WorkerScheduler
from dualgap.client.session.connection import Connection
from dualgap.errors import InvalidInputError, UnavailableError
from dualgap.files.locations import AnyLocation, format_location, sort_naturally
from dualgap.ingest.file_parts import FilePart, write_file
from dualgap.ingest.import_planning import (
    PartitionPlan,
    SourceDescription,
    SourceFile,
    identify_data_files,
    recall_descriptions,
)
from dualgap.ingest.source_columns import unify_descriptions
from dualgap.lake.snapshots import TableListing
from dualgap.operations.import_requests import (
    DescribeWorkerFiles,
    FileListing,
    HashWorkerFile,
    ImportWorkerFile,
    ImportWorkerPart,
    ListedFile,
    ListWorkerFiles,
    SampleWorkerFile,
)
from dualgap.operations.worker_calls import create_operation_id, run_operation
from dualgap.protocol.api import NodeStatus
from dualgap.protocol.records import MAX_RECORDED_WORKERS, FilePath, Partition
from dualgap.rows.packed.dictionary import Dictionary, SampleCounts
from dualgap.runtime.concurrency import gather_results
from dualgap.runtime.retries import retry_unavailable
from dualgap.schema.specification import ReadOptions

MAX_BATCH_FILE_COUNT, MAX_SMALL_FILE_BYTES = 64, 2**20
# Relays cost the servers CPU time, so workers with an average share should not use them.
RELAY_MARGIN = 0.8
ABSENT_WORKER_REMEDY = "drain the worker to import without its files"


class WorkerFiles:
    """The files under paths on all workers. An unmodified file is described only once."""

    def __init__(
        self, connection: Connection, paths: Sequence[AnyLocation], snapshot_id: int | None = None
    ) -> None:
        self._connection, self._snapshot_id = connection, snapshot_id
        self._paths = tuple(map(format_location, paths))
        self._unwritten_rows = Counter[frozenset[str]]()  # Of parts, by the workers that have them.
        self._scheduler = WorkerScheduler(connection)
        self._run_operation = self._scheduler.run_on_first_worker
        self._options: ReadOptions | None = None
        self._descriptions: dict[SourceFile, SourceDescription] = {}

    async def list_sources(
        self, options: ReadOptions, expired_keys: frozenset[int], stored: Sequence[Partition]
    ) -> Listing:
        """Order the files by name, or as their table does.

        Copies with one name on several workers are one source.
        """
        listings, table = await self._list_files()
        snapshot = get_snapshot(table, self._snapshot_id)
        named_paths = {
            path: frozenset(form for _, item in listings for form in item.named_paths.get(path, ()))
            for path in self._paths
        }
        empty_paths = sorted(
            set(self._paths).intersection(*(item.empty_paths for _, item in listings))
        )
        keys = {listed: listed.file.compute_key() for _, item in listings for listed in item.files}
        directory_keys = {worker.node_id: item.directory_key for worker, item in listings}
        expired = {key: listed for listed, key in keys.items() if key in expired_keys}

        async def inspect_files(
            names: Sequence[str], stored: Sequence[Partition]
        ) -> list[FilePath]:
            files = WorkerFiles(self._connection, names)
            return (await files.list_sources(options, frozenset(), stored)).list_paths()

        listing = Listing(
            (),
            named_paths,
            empty_paths,
            list(expired),
            snapshot,
            [FilePath(listed.resolved, listed.aliases, ()) for listed in expired.values()],
            lambda path: path.workers is not None,
            inspect_files,
            directory_keys,
        )
        if not (locations := _assign_workers(listings, expired_keys)):
            return listing
        if options != self._options:
            self._options, self._descriptions = options, {}

        async def describe_files(batch: list[ListedFile]) -> None:
            files, workers = [listed.file for listed in batch], locations[batch[0]]
            # One worker's link would take longer for a file than all workers take to import it.
            piece_count = round(len(workers) * files[0].byte_count / max(1, new_byte_count))
            request = DescribeWorkerFiles(create_operation_id(), files, options, piece_count > 1)
            for file, reply in zip(files, await self._run_operation(workers, request), strict=True):
                if reply.unhashed_chunk_count:
                    reply = await self._hash_chunks(file, workers, reply, piece_count)
                self._descriptions[file] = reply

        known = recall_descriptions((listed.file for listed in locations), options, stored)
        known = {file: replace(item, name=file.name) for file, item in known.items()}
        known |= self._descriptions
        for file in _list_conflicting_files(listings):
            known.pop(file, None)  # Describing the outdated version fails the import.
        new = {key: item for key, item in locations.items() if key.file not in known}
        new_byte_count = sum(listed.file.byte_count for listed in new)
        await gather_results(map(describe_files, _batch_files(new)))
        known |= self._descriptions
        copies = defaultdict(list)
        for listed in locations:
            copies[listed.file.name, known[listed.file].content_digest].append(listed)
        groups = list(map(copies.__getitem__, copies if table else sorted(copies)))
        groups = groups if table else sort_naturally(groups, lambda group: group[0].file.name)
        descriptions, unified_options = unify_descriptions(
            [known[group[0].file] for group in groups], options
        )
        remote_ids = {worker.node_id for worker, item in listings if item.is_remote}

        def create_paths(listed: ListedFile) -> Iterator[FilePath]:
            """Workers that mount one file system at different paths have different keys."""
            node_ids = defaultdict[int, list[str]](list)
            for worker in locations[listed]:
                node_ids[directory_keys[worker.node_id]].append(worker.node_id)
            for key, ids in sorted(node_ids.items()):
                is_remote = not remote_ids.isdisjoint(ids)
                yield FilePath(
                    listed.resolved,
                    listed.aliases,
                    () if is_remote or len(ids) > MAX_RECORDED_WORKERS else tuple(ids),
                    known[listed.file].content_digest,
                    read_key=known[listed.file].read_key,
                    directory_key=key,
                    is_shared=is_remote or len(locations[listed]) > 1,
                )

        def create_source(group: list[ListedFile], description: SourceDescription) -> Source:
            file = group[0].file

            async def count_sample(start: int, row_count: int) -> SampleCounts:
                def create_request() -> SampleWorkerFile:
                    operation_id = create_operation_id()
                    return SampleWorkerFile(operation_id, file, unified_options, start, row_count)

                readers = [(locations[group[0]], create_request)]
                counts: SampleCounts = await self._scheduler.run_on_any_worker("sample", readers)
                return counts

            async def write_partition(plan: PartitionPlan, _: Dictionary) -> Partition:
                if plan.source.part_count > 1:
                    holders = [(item.file, locations[item]) for item in group]
                    return await self._write_parts(holders, unified_options, plan)
                request = ImportWorkerFile(create_operation_id(), file, unified_options, plan)
                partition: Partition = await self._run_operation(locations[group[0]], request)
                return partition

            paths = _merge_local_copies(path for listed in group for path in create_paths(listed))
            file_keys = tuple(listed.file.compute_key() for listed in group)
            return Source(description, count_sample, write_partition, paths, file_keys)

        sources = list(map(create_source, groups, descriptions))
        return dataclasses.replace(listing, sources=sources)

    async def _list_files(self) -> tuple[list[tuple[NodeStatus, FileListing]], TableListing | None]:
        """Each worker that has a table reads its log, so that a differing copy is noticed."""
        listings = await _list_all_files(self._connection, self._paths, self._snapshot_id)
        tables = [listing.table for _, listing in listings if listing.table]
        if (
            len({table.snapshot.table_id for table in tables})
            == 1
            < len(set(map(_get_key, tables)))
        ):
            snapshot_id = tables[0].snapshot.snapshot_id  # A writer may have committed meanwhile.
            listings = await _list_all_files(self._connection, self._paths, snapshot_id)
            tables = [listing.table for _, listing in listings if listing.table]
        if not tables:
            return listings, None
        if len(set(map(_get_key, tables))) > 1 or any(listing.files for _, listing in listings):
            raise InvalidInputError(
                f"the workers have different tables or files at {self._paths[0]!r}; import each "
                "table into a dataset of its own"
            )
        files = tuple(ListedFile(file, file.name, ()) for file in identify_data_files(tables[0]))
        return [(node, replace(x, files=files)) for node, x in listings if x.table], tables[0]

    async def _hash_chunks(
        self,
        file: SourceFile,
        workers: list[NodeStatus],
        description: SourceDescription,
        piece_count: int,
    ) -> SourceDescription:
        def hash_piece(start: int, stop: int) -> Awaitable[bytes]:
            def create_request() -> HashWorkerFile:
                return HashWorkerFile(create_operation_id(), file, start, stop)

            return self._scheduler.run_on_any_worker("hash", [(workers, create_request)])

        count = description.unhashed_chunk_count
        bounds = sorted({count * index // piece_count for index in range(piece_count + 1)})
        digests = await gather_results(starmap(hash_piece, pairwise(bounds)))
        return description.add_chunk_digests(b"".join(digests))

    async def _write_parts(
        self,
        copies: Sequence[tuple[SourceFile, list[NodeStatus]]],
        options: ReadOptions,
        plan: PartitionPlan,
    ) -> Partition:
        """A worker that falls behind the others gets a larger traffic_fraction, and so relays."""
        node_ids = frozenset(worker.node_id for _, workers in copies for worker in workers)
        rows, row_count = (
            self._unwritten_rows,
            plan.source.estimated_row_count // plan.source.part_count,
        )
        rows[node_ids] += row_count * plan.source.part_count

        def create_request(file: SourceFile, index: int) -> ImportWorkerPart:
            fraction = RELAY_MARGIN * rows[node_ids] / len(node_ids) / max(1, rows.total())
            part_plan = replace(plan, traffic_fraction=fraction)
            return ImportWorkerPart(create_operation_id(), file, options, part_plan, index)

        async def write_part(index: int) -> FilePart:
            readers = [(workers, partial(create_request, file, index)) for file, workers in copies]
            part: FilePart = await self._scheduler.run_on_any_worker("part", readers)
            rows[node_ids] -= row_count
            return part

        return await write_file(self._connection.blobs, plan, write_part)


def _get_key(table: TableListing) -> object:
    return table.snapshot.get_key(), table.schema.key, tuple(file.key for file in table.files)


def _list_conflicting_files(listings: Sequence[tuple[NodeStatus, FileListing]]) -> list[SourceFile]:
    """Return the files at a path that has several fingerprints under one directory_key."""
    versions = defaultdict[tuple[int, str], set[SourceFile]](set)
    for _, listing in listings:
        for listed in listing.files:
            versions[listing.directory_key, listed.resolved].add(listed.file)
    return [file for files in versions.values() if len(files) > 1 for file in files]


def _merge_local_copies(paths: Iterable[FilePath]) -> tuple[FilePath, ...]:
    """Store the unshared copies at one path as one FilePath, which names all their workers."""
    groups = defaultdict[FilePath, list[FilePath]](list)
    for path in paths:
        groups[path if path.is_shared else replace(path, workers=(), directory_key=0)].append(path)
    return tuple(
        replace(
            min(group, key=lambda path: path.directory_key),
            workers=tuple(sorted({node_id for path in group for node_id in path.workers or ()})),
        )
        for group in groups.values()
    )


def _assign_workers(
    listings: Sequence[tuple[NodeStatus, FileListing]], expired_keys: frozenset[int]
) -> dict[ListedFile, list[NodeStatus]]:
    """Return the workers that have each file. The first reads it, which balances their loads."""
    locations = defaultdict(list)
    for worker, listing in listings:
        for listed in listing.files:
            if listed.file.compute_key() not in expired_keys:
                locations[listed].append(worker)
    file_counts = Counter[str]()
    for workers in sorted(locations.values(), key=len):
        workers.sort(key=lambda worker: file_counts[worker.node_id])
        file_counts[workers[0].node_id] += 1
    return locations


def _batch_files(locations: Mapping[ListedFile, list[NodeStatus]]) -> Iterator[list[ListedFile]]:
    """Group small files that the same workers have and the same one reads."""
    groups = defaultdict(list)
    for listed, workers in locations.items():
        groups[workers[0].node_id, frozenset(worker.node_id for worker in workers)].append(listed)
    for group in groups.values():
        size = min(MAX_BATCH_FILE_COUNT, math.ceil(len(group) / MAX_OPEN_FILES))
        small = [listed for listed in group if listed.file.byte_count <= MAX_SMALL_FILE_BYTES]
        yield from ([listed] for listed in group if listed.file.byte_count > MAX_SMALL_FILE_BYTES)
        yield from (small[start : start + size] for start in range(0, len(small), size))


async def _list_all_files(
    connection: Connection, paths: tuple[str, ...], snapshot_id: int | None
) -> list[tuple[NodeStatus, FileListing]]:
    async def list_files(worker: NodeStatus) -> tuple[NodeStatus, FileListing]:
        request = ListWorkerFiles(create_operation_id(), paths, worker.node_id, snapshot_id)
        timeout = connection.retry_timeout
        return worker, await run_operation(connection.network, [worker], request, timeout)

    workers = await retry_unavailable(partial(_list_workers, connection), connection.retry_timeout)
    while True:
        try:
            return await gather_results(map(list_files, workers))
        except UnavailableError as error:
            node_ids = {worker.node_id for worker in workers}
            # A worker that has stopped is listed until its heartbeat expires.
            if any(worker.is_draining or worker.import_uri_digest for worker in workers):
                workers = await _list_workers(connection)
            if node_ids <= {worker.node_id for worker in workers}:
                raise UnavailableError(f"{error}; {ABSENT_WORKER_REMEDY}") from error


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
