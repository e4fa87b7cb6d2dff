"""Sources that are files on the client's machine."""

import asyncio
import math
import os
from collections.abc import AsyncGenerator, Iterator, Mapping, Sequence
from contextlib import aclosing
from functools import partial

from msgspec.structs import replace

from dualgap.client.import_changes import Source
from dualgap.cluster.fork_server import fork_server
from dualgap.concurrency import gather_results, start_shared_task
from dualgap.data.locations import AnyLocation, format_location, parse_location
from dualgap.data.parallel import count_cores
from dualgap.data.specification import ReadOptions
from dualgap.ingest.importer import Segment, write_partition
from dualgap.ingest.parser_pool import (
    DescribeFiles,
    HashFirstRow,
    ListFiles,
    ParseFile,
    ParseResult,
    ParserPool,
)
from dualgap.ingest.source_columns import unify_descriptions
from dualgap.protocol.import_planning import PartitionPlan, SourceDescription, SourceFile
from dualgap.protocol.records import Partition
from dualgap.storage.blob_client import BlobClient

# A parser starts its next files while the servers sync the last segments of its previous ones.
OPEN_FILES_PER_PARSER = 3
DESCRIBE_REQUESTS_PER_PARSER = 4
MAX_PREFETCHED_FILE_BYTES = 2**29


class LocalFiles:
    """The files of one import, and the processes that parse them."""

    def __init__(self, options: ReadOptions) -> None:
        self.descriptions: list[SourceDescription] = []
        self._options = options
        self._pool = ParserPool(count_cores(), fork_server.fork_parser)
        self._files: list[SourceFile] = []
        self._results: dict[int, ParseResult] = {}
        self._bytes_per_core = 1.0
        self._file_semaphore = asyncio.Semaphore(OPEN_FILES_PER_PARSER * self._pool.process_count)
        self._prefetch_semaphore = asyncio.Semaphore(2 * self._pool.process_count)
        self._prefetch_loops: list[asyncio.Task[None]] = []
        self._prefetches: dict[tuple[object, ...], asyncio.Task[list[Segment]]] = {}

    async def describe_files(self, paths: Sequence[AnyLocation]) -> None:
        for file, description in await self._describe_new_files(paths):
            self._files.append(file)
            self.descriptions.append(description)
        self.descriptions, self._options = unify_descriptions(self.descriptions, self._options)
        byte_count = sum(file.byte_count for file in self._files)
        self._bytes_per_core = max(1, byte_count / self._pool.process_count)

    async def describe_changed_files(
        self, paths: Sequence[AnyLocation], skip_invalid: bool
    ) -> list[tuple[SourceFile, SourceDescription]]:
        """Return the files that were added or modified since describe_files."""
        return await self._describe_new_files(paths, allow_missing=True, skip_invalid=skip_invalid)

    async def shares_first_row(self, file: SourceFile, partitions: Sequence[Partition]) -> bool:
        digests = await self._pool.collect_replies(HashFirstRow(file, self._options))
        return any(part.first_row_digest in digests for part in partitions)

    async def _describe_new_files(
        self, paths: Sequence[AnyLocation], allow_missing: bool = False, skip_invalid: bool = False
    ) -> list[tuple[SourceFile, SourceDescription]]:
        pool = self._pool
        fork_server.start_process(next(map(parse_location, paths), None))
        locations = [os.fsencode(format_location(path)) for path in paths]
        (states,) = await pool.collect_replies(ListFiles(locations, allow_missing))
        names = list(states)
        batch_size = len(names) // (DESCRIBE_REQUESTS_PER_PARSER * pool.process_count) + 1
        thread_count = math.ceil(pool.process_count / max(1, len(names)))
        listed = frozenset(self._files)
        groups = (names[start : start + batch_size] for start in range(0, len(names), batch_size))
        requests = (
            DescribeFiles(
                group,
                self._options,
                thread_count,
                listed,
                skip_invalid,
                {name: states[name] for name in group},
            )
            for group in groups
        )
        batches = await gather_results(map(pool.collect_replies, requests))
        return [reply for batch in batches for reply in batch]

    def start_prefetch(self, expected_plans: Mapping[int, PartitionPlan]) -> None:
        """Parse the first files into memory until the first partition is written.

        A file is parsed again if its actual plan has another rows_per_block or other prefixes.
        """

        def select_files() -> Iterator[tuple[int, PartitionPlan]]:
            byte_count = 0
            for index, plan in expected_plans.items():
                byte_count += self._files[index].byte_count
                if byte_count <= MAX_PREFETCHED_FILE_BYTES:
                    yield index, plan

        async def collect_segments(index: int, plan: PartitionPlan) -> list[Segment]:
            return [segment async for segment in self._parse_file(index, plan)]

        async def prefetch_files(plans: Iterator[tuple[int, PartitionPlan]]) -> None:
            for index, plan in plans:
                task = start_shared_task(collect_segments(index, plan))
                self._prefetches[index, plan.rows_per_block, plan.prefixes] = task
                await asyncio.wait([task])

        shared_plans = select_files()
        self._prefetch_loops = [
            asyncio.create_task(prefetch_files(shared_plans))
            for _ in range(self._pool.process_count)
        ]

    def create_sources(self, blobs: BlobClient) -> list[Source]:
        return [
            Source(description, partial(self._write_file, blobs, index))
            for index, description in enumerate(self.descriptions)
        ]

    async def close(self) -> None:
        tasks = [*self._prefetch_loops, *self._prefetches.values()]
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        self._pool.close()

    async def _write_file(self, blobs: BlobClient, index: int, plan: PartitionPlan) -> Partition:
        partition = await self._write_segments(blobs, index, replace(plan, traffic_share=1.0))
        return replace(self._results[index].complete_partition(partition), volume_id=None)

    async def _write_segments(
        self, blobs: BlobClient, index: int, plan: PartitionPlan
    ) -> Partition:
        for task in self._prefetch_loops:
            task.cancel()
        if prefetch := self._prefetches.pop((index, plan.rows_per_block, plan.prefixes), None):
            prefetched = await prefetch

            async def pop_segment() -> Segment | None:
                return prefetched.pop(0) if prefetched else None

            # These writes have a semaphore of their own, so that they leave no parser idle.
            async with self._prefetch_semaphore:
                return await write_partition(blobs, pop_segment, plan)
        segments = self._parse_file(index, plan)
        async with self._file_semaphore, aclosing(segments):
            return await write_partition(blobs, lambda: anext(segments, None), plan)

    def _parse_file(self, index: int, plan: PartitionPlan) -> AsyncGenerator[Segment, None]:
        """A file with more than one core's share of the bytes is parsed by several threads."""
        file = self._files[index]
        thread_count = max(1, math.ceil(file.byte_count / self._bytes_per_core))
        request = ParseFile(file, self._options, plan, thread_count)
        return self._pool.parse_file(request, partial(self._results.__setitem__, index))
