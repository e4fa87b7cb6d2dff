"""Sources that workers read from their own disks. No row passes through the client."""

import dataclasses
import heapq
import math
from collections import Counter, defaultdict
from collections.abc import Awaitable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from itertools import pairwise, starmap
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from dualgap.client.datasets.sources import Listing, Source
from dualgap.client.datasets.table_mirrors import get_snapshot
from dualgap.client.datasets.worker_listings import WorkerGroup, list_cluster_files
from dualgap.client.datasets.worker_parts import Copies, WorkerParts
from dualgap.client.datasets.worker_scheduler import MAX_OPEN_FILES, WorkerScheduler
from dualgap.client.session.connection import Connection
from dualgap.errors import InvalidInputError
from dualgap.files.locations import AnyLocation, format_location, sort_naturally
from dualgap.ingest.import_planning import (
    PartitionPlan,
    SourceDescription,
    SourceFile,
    recall_descriptions,
)
from dualgap.ingest.source_columns import unify_descriptions
from dualgap.operations.import_requests import (
    DescribeWorkerFiles,
    HashWorkerFile,
    ImportWorkerFile,
    ListedFile,
    SampleWorkerFile,
)
from dualgap.operations.worker_calls import create_operation_id
from dualgap.protocol.api import NodeStatus
from dualgap.protocol.records import MAX_RECORDED_WORKERS, FilePath, Partition
from dualgap.rows.packed.dictionary import Dictionary, SampleCounts
from dualgap.runtime.concurrency import gather_results
from dualgap.runtime.tasks import TaskSet
from dualgap.schema.specification import ReadOptions

MAX_BATCH_FILE_COUNT, MAX_SMALL_FILE_BYTES = 64, 2**20


class _Holders(NamedTuple):
    """The workers that have a file, and the index of the one that reads it."""

    group: WorkerGroup
    reader_index: int

    def list_workers(self) -> list[NodeStatus]:
        workers = self.group.workers
        return [*workers[self.reader_index :], *workers[: self.reader_index]]


class WorkerFiles:
    """The files under paths on all workers. An unmodified file is described only once."""

    def __init__(
        self, connection: Connection, paths: Sequence[AnyLocation], snapshot_id: int | None = None
    ) -> None:
        self._connection, self._snapshot_id = connection, snapshot_id
        self._paths = tuple(map(format_location, paths))
        self._scheduler = WorkerScheduler(connection)
        self._parts = WorkerParts(connection.blobs, self._scheduler)
        self._samples: dict[bytes, SampleCounts] = {}
        self._run_operation = self._scheduler.run_on_first_worker
        self._options: ReadOptions | None = None
        self._descriptions: dict[SourceFile, SourceDescription] = {}

    async def list_sources(
        self, options: ReadOptions, expired_keys: frozenset[int], stored: Sequence[Partition]
    ) -> Listing:
        """Order the files by name, or as their table does.

        Copies with one name on several workers are one source.
        """
        listings = await list_cluster_files(self._connection, self._paths, self._snapshot_id)
        headers, table = listings.headers, listings.table
        snapshot = get_snapshot(table, self._snapshot_id)
        named_paths = {
            path: frozenset(form for item in headers for form in item.named_paths.get(path, ()))
            for path in self._paths
        }
        empty_paths = sorted(set(self._paths).intersection(*(item.empty_paths for item in headers)))
        keys = {listed: listed.file.compute_key() for listed in listings.files}
        expired = {key: listed for listed, key in keys.items() if key in expired_keys}

        async def inspect_files(
            names: Sequence[str], stored: Sequence[Partition]
        ) -> list[FilePath]:
            files = WorkerFiles(self._connection, names)
            found = await files.list_sources(options, frozenset(), stored)
            return (
                await found.complete_listing() if found.complete_listing else found
            ).list_paths()

        listing = Listing(
            (),
            named_paths,
            empty_paths,
            list(expired),
            snapshot,
            [FilePath(listed.resolved, listed.aliases, ()) for listed in expired.values()],
            lambda path: path.workers is not None,
            inspect_files,
            listings.directory_keys,
        )
        current = {listed: x for listed, x in listings.files.items() if keys[listed] not in expired}
        if not (locations := _assign_workers(current)):
            return listing
        if options != self._options:
            self._options, self._descriptions = options, {}

        async def describe_files(batch: list[ListedFile]) -> None:
            files, workers = [listed.file for listed in batch], locations[batch[0]].list_workers()
            request = DescribeWorkerFiles(create_operation_id(), files, options)
            for listed, reply in zip(
                batch, await self._run_operation(workers, request), strict=True
            ):
                if reply.unhashed_chunk_count:
                    unhashed[listed] = reply
                else:
                    self._descriptions[listed.file] = reply

        async def hash_file(listed: ListedFile) -> None:
            file, workers = listed.file, locations[listed].list_workers()
            # One worker's link would take longer for a file than all workers take to import it.
            piece_count = max(1, round(len(workers) * file.byte_count / max(1, new_byte_count)))
            description = await self._hash_chunks(file, workers, unhashed[listed], piece_count)
            self._descriptions[file] = description

        def create_sources(descriptions: Mapping[SourceFile, SourceDescription]) -> list[Source]:
            return self._create_sources(locations, {**known, **descriptions}, options, bool(table))

        async def complete_listing() -> Listing:
            await gather_results(map(hash_file, unhashed))
            return dataclasses.replace(listing, sources=create_sources(self._descriptions))

        known = recall_descriptions((listed.file for listed in locations), options, stored)
        known = {file: replace(item, name=file.name) for file, item in known.items()}
        known |= self._descriptions
        for file in _list_conflicting_files(listings.files):
            known.pop(file, None)  # Describing the outdated version fails the import.
        new = {key: item for key, item in locations.items() if key.file not in known}
        new_byte_count = sum(listed.file.byte_count for listed in new)
        unhashed: dict[ListedFile, SourceDescription] = {}
        await gather_results(map(describe_files, _batch_files(new)))
        if any(item.part_count > 1 for item in unhashed.values()):
            guesses = {
                listed.file: replace(item, content_digest=listed.file.fingerprint)
                for listed, item in unhashed.items()
            }
            with suppress(InvalidInputError):  # The complete listing raises the final error.
                sources = create_sources(self._descriptions | guesses)
                return dataclasses.replace(
                    listing, sources=sources, complete_listing=complete_listing
                )
        return await complete_listing()

    def _create_sources(
        self,
        locations: Mapping[ListedFile, _Holders],
        known: Mapping[SourceFile, SourceDescription],
        options: ReadOptions,
        is_table: bool,
    ) -> list[Source]:
        copies = defaultdict(list)
        for listed in locations:
            copies[listed.file.name, known[listed.file].content_digest].append(listed)
        groups = list(map(copies.__getitem__, copies if is_table else sorted(copies)))
        groups = groups if is_table else sort_naturally(groups, lambda group: group[0].file.name)
        descriptions, unified_options = unify_descriptions(
            [known[group[0].file] for group in groups], options
        )

        def create_paths(listed: ListedFile) -> Iterator[FilePath]:
            """Workers that mount one file system at different paths have different keys."""
            holders = locations[listed].group
            for key, (ids, is_remote) in holders.directories.items():
                yield FilePath(
                    listed.resolved,
                    listed.aliases,
                    () if is_remote or len(ids) > MAX_RECORDED_WORKERS else ids,
                    known[listed.file].content_digest,
                    read_key=known[listed.file].read_key,
                    directory_key=key,
                    is_shared=is_remote or len(holders.workers) > 1,
                )

        def create_source(group: list[ListedFile], description: SourceDescription) -> Source:
            file, list_workers = group[0].file, locations[group[0]].list_workers

            async def count_sample(start: int, row_count: int) -> SampleCounts:
                def create_request() -> SampleWorkerFile:
                    operation_id = create_operation_id()
                    return SampleWorkerFile(operation_id, file, unified_options, start, row_count)

                key = msgspec.msgpack.encode((file, unified_options, start, row_count))
                if key not in self._samples:
                    readers = [(list_workers(), create_request)]
                    self._samples[key] = await self._scheduler.run_on_any_worker("sample", readers)
                return self._samples[key]

            def list_copies() -> Copies:
                return [(item.file, locations[item].list_workers()) for item in group]

            def prefetch_parts(plan: PartitionPlan, tasks: TaskSet) -> None:
                self._parts.prefetch_parts(list_copies(), unified_options, plan, tasks)

            async def write_partition(plan: PartitionPlan, _: Dictionary) -> Partition:
                if plan.source.part_count > 1:
                    return await self._parts.write_parts(list_copies(), unified_options, plan)

                def create_request() -> ImportWorkerFile:
                    return ImportWorkerFile(create_operation_id(), file, unified_options, plan)

                # The worker that has described the file probably has it in its page cache.
                workers = list_workers()
                partition: Partition = await self._scheduler.run_on_any_worker(
                    "file", [(workers, create_request)], workers[0].node_id, file.byte_count
                )
                return partition

            paths = _merge_local_copies(path for listed in group for path in create_paths(listed))
            file_keys = tuple(listed.file.compute_key() for listed in group)
            return Source(
                description, count_sample, write_partition, paths, file_keys, prefetch_parts
            )

        return list(map(create_source, groups, descriptions))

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


def _list_conflicting_files(files: Mapping[ListedFile, WorkerGroup]) -> list[SourceFile]:
    """Return the files at a path that has several fingerprints under one directory_key."""
    path_counts = Counter(listed.resolved for listed in files)
    versions = defaultdict[tuple[int, str], set[SourceFile]](set)
    for listed, group in files.items():
        for key in group.directories if path_counts[listed.resolved] > 1 else ():
            versions[key, listed.resolved].add(listed.file)
    return [file for items in versions.values() if len(items) > 1 for file in items]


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


def _assign_workers(files: Mapping[ListedFile, WorkerGroup]) -> dict[ListedFile, _Holders]:
    """Each file goes to the worker that has the fewest, starting with those of small groups."""
    group_files = defaultdict[WorkerGroup, list[ListedFile]](list)
    for listed, group in files.items():
        group_files[group].append(listed)
    locations, file_counts = {}, Counter[str]()
    for group in sorted(group_files, key=lambda group: len(group.workers)):
        loads = sorted((file_counts[item.node_id], i) for i, item in enumerate(group.workers))
        for listed in group_files[group]:
            count, index = loads[0]
            heapq.heapreplace(loads, (count + 1, index))
            file_counts[group.workers[index].node_id] += 1
            locations[listed] = _Holders(group, index)
    return {listed: locations[listed] for listed in files}


def _batch_files(locations: Mapping[ListedFile, _Holders]) -> Iterator[list[ListedFile]]:
    """Group small files that the same workers have and the same one reads."""
    groups = defaultdict(list)
    for listed, holders in locations.items():
        groups[holders].append(listed)
    for group in groups.values():
        size = min(MAX_BATCH_FILE_COUNT, math.ceil(len(group) / MAX_OPEN_FILES))
        small = [listed for listed in group if listed.file.byte_count <= MAX_SMALL_FILE_BYTES]
        yield from ([listed] for listed in group if listed.file.byte_count > MAX_SMALL_FILE_BYTES)
        yield from (small[start : start + size] for start in range(0, len(small), size))
