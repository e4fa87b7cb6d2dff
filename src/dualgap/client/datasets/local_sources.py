"""Sources that are files on the client's machine."""

import asyncio
import math
import os
from collections.abc import AsyncGenerator, Iterator, Mapping, Sequence
from contextlib import aclosing
from functools import partial

from msgspec.structs import replace

from dualgap.client.datasets.dictionaries import Sampler, compute_sample_size, sample_sources
from dualgap.client.datasets.sources import Source
from dualgap.cluster.fork_server import fork_server
from dualgap.files.locations import AnyLocation, format_location, parse_location
from dualgap.ingest.import_planning import PartitionPlan, SourceDescription, SourceFile
from dualgap.ingest.importer import Segment, write_partition
from dualgap.ingest.parser_pool import (
    DescribeFiles,
    ListFiles,
    ParseFile,
    ParseResult,
    ParserPool,
    SampleFile,
)
from dualgap.ingest.source_columns import unify_descriptions
from dualgap.protocol.records import FilePath, Partition
from dualgap.rows.packed.dictionary import Dictionary, SampleCounts, select_dictionary
from dualgap.runtime.concurrency import gather_results, run_blocking, start_shared_task
from dualgap.runtime.parallel import count_cores
from dualgap.schema.specification import ReadOptions
from dualgap.storage.blob_client import BlobClient

# A parser starts its next files while the servers sync the last segments of its previous ones.
OPEN_FILES_PER_PARSER = 3
DESCRIBE_REQUESTS_PER_PARSER = 4
MAX_PREFETCHED_FILE_BYTES = 2**29


class LocalFiles:
    """The files of one import, and the processes that parse them."""

    def __init__(self, options: ReadOptions) -> None:
        self.descriptions: list[SourceDescription] = []
        self.omitted_keys: list[int] = []
        self._stated_options = self._options = options
        self._described: dict[bytes, tuple[SourceFile, SourceDescription]] = {}
        self._pool = ParserPool(count_cores(), fork_server.fork_parser)
        self._files: list[SourceFile] = []
        self._results: dict[int, ParseResult] = {}
        self._samples: dict[tuple[SourceFile, int], SampleCounts] = {}
        self._bytes_per_core = 1.0
        self._file_semaphore = asyncio.Semaphore(OPEN_FILES_PER_PARSER * self._pool.process_count)
        self._prefetch_semaphore = asyncio.Semaphore(2 * self._pool.process_count)
        self._prefetch_loops: list[asyncio.Task[None]] = []
        self._prefetches: dict[tuple[object, ...], asyncio.Task[list[Segment]]] = {}

    async def describe_files(
        self,
        paths: Sequence[AnyLocation],
        options: ReadOptions | None = None,
        expired_keys: frozenset[int] = frozenset(),
    ) -> None:
        """List the files under paths. A later call reads only those that are new or modified.

        Files with one of expired_keys are omitted, and their keys are kept in omitted_keys.
        """
        if options is not None and options != self._stated_options:
            self._stated_options, self._described = options, {}
        pool, options = self._pool, self._stated_options
        fork_server.start_process(next(map(parse_location, paths), None))
        locations = [os.fsencode(format_location(path)) for path in paths]
        (states,) = await pool.collect_replies(ListFiles(locations))
        names, expired = list(states), dict[bytes, int]()
        batch_size = len(names) // (DESCRIBE_REQUESTS_PER_PARSER * pool.process_count) + 1
        thread_count = math.ceil(pool.process_count / max(1, len(names)))

        async def describe_batch(batch: list[bytes]) -> None:
            request = DescribeFiles(
                batch,
                options,
                thread_count,
                frozenset(self._described[name][0] for name in batch if name in self._described),
                listed_states={name: states[name] for name in batch},
                expired_keys=expired_keys,
            )
            for file, description in await pool.collect_replies(request):
                if description is None:
                    expired[os.fsencode(file.name)] = file.compute_key()
                else:
                    self._described[os.fsencode(file.name)] = file, description

        starts = range(0, len(names), batch_size)
        await gather_results(describe_batch(names[start : start + batch_size]) for start in starts)
        names = [name for name in names if name not in expired]
        self._files = [self._described[name][0] for name in names]
        self.descriptions, self._options = unify_descriptions(
            [self._described[name][1] for name in names], options
        )
        byte_count = sum(file.byte_count for file in self._files)
        self._bytes_per_core = max(1, byte_count / pool.process_count)
        self.omitted_keys = list(expired.values())

    async def start_prefetch(self, expected_plans: Mapping[int, PartitionPlan]) -> None:
        """Parse the first files into memory until the first partition is written.

        A file is parsed again if its actual plan has another rows_per_block or dictionary.
        """
        samplers = [
            Sampler(plan.source.estimated_row_count, partial(self._count_sample, index))
            for index, plan in expected_plans.items()
        ]
        row_count = compute_sample_size(sum(item.row_count for item in samplers))
        dictionary = await run_blocking(
            select_dictionary, await sample_sources(samplers, row_count)
        )

        def select_files() -> Iterator[tuple[int, PartitionPlan]]:
            byte_count = 0
            for index, plan in expected_plans.items():
                byte_count += self._files[index].byte_count
                if byte_count <= MAX_PREFETCHED_FILE_BYTES:
                    yield index, replace(plan, dictionary=dictionary.digest)

        async def collect_segments(index: int, plan: PartitionPlan) -> list[Segment]:
            return [segment async for segment in self._parse_file(index, plan, dictionary)]

        async def prefetch_files(plans: Iterator[tuple[int, PartitionPlan]]) -> None:
            for index, plan in plans:
                task = start_shared_task(collect_segments(index, plan))
                self._prefetches[index, plan.rows_per_block, plan.dictionary] = task
                await asyncio.wait([task])

        shared_plans = select_files()
        self._prefetch_loops = [
            asyncio.create_task(prefetch_files(shared_plans))
            for _ in range(self._pool.process_count)
        ]

    def create_sources(self, blobs: BlobClient) -> list[Source]:
        return [
            Source(
                item,
                partial(self._count_sample, index),
                partial(self._write_file, blobs, index),
                (_create_path(item),),
                (file.compute_key(),),
            )
            for index, (file, item) in enumerate(zip(self._files, self.descriptions, strict=True))
        ]

    async def close(self) -> None:
        tasks = [*self._prefetch_loops, *self._prefetches.values()]
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        self._pool.close()

    async def _count_sample(self, index: int, row_count: int) -> SampleCounts:
        file = self._files[index]
        if (file, row_count) not in self._samples:  # A prefetch has read it.
            request = SampleFile(file, self._options, row_count)
            (self._samples[file, row_count],) = await self._pool.collect_replies(request)
        return self._samples[file, row_count]

    async def _write_file(
        self, blobs: BlobClient, index: int, plan: PartitionPlan, dictionary: Dictionary
    ) -> Partition:
        plan = replace(plan, traffic_fraction=1.0)
        partition = await self._write_segments(blobs, index, plan, dictionary)
        return self._results[index].complete_partition(partition)

    async def _write_segments(
        self, blobs: BlobClient, index: int, plan: PartitionPlan, dictionary: Dictionary
    ) -> Partition:
        for task in self._prefetch_loops:
            task.cancel()
        if prefetch := self._prefetches.pop((index, plan.rows_per_block, plan.dictionary), None):
            prefetched = await prefetch

            async def pop_segment() -> Segment | None:
                return prefetched.pop(0) if prefetched else None

            # These writes have a semaphore of their own, so that they leave no parser idle.
            async with self._prefetch_semaphore:
                return await write_partition(blobs, pop_segment, plan)
        segments = self._parse_file(index, plan, dictionary)
        async with self._file_semaphore, aclosing(segments):
            return await write_partition(blobs, lambda: anext(segments, None), plan)

    def _parse_file(
        self, index: int, plan: PartitionPlan, dictionary: Dictionary
    ) -> AsyncGenerator[Segment, None]:
        """A file with more than one core's share of the bytes is parsed by several threads."""
        file = self._files[index]
        thread_count = max(1, math.ceil(file.byte_count / self._bytes_per_core))
        request = ParseFile(file, self._options, plan, dictionary.content, thread_count)
        return self._pool.parse_file(request, partial(self._results.__setitem__, index))


def _create_path(description: SourceDescription) -> FilePath:
    name = description.name
    resolved = name if "://" in name else os.path.realpath(name)
    resolved = os.fsencode(resolved).decode(errors="backslashreplace")
    return FilePath(resolved, () if resolved == name else (name,), None, description.content_digest)
