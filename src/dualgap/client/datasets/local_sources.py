"""Sources that are files on the client's machine."""

import asyncio
import math
import os
from collections.abc import Iterator, Mapping, Sequence
from functools import partial

from msgspec.structs import replace

from dualgap.client.datasets.dictionaries import compute_sample_size, sample_sources
from dualgap.client.datasets.sources import Listing, Source
from dualgap.client.datasets.table_mirrors import get_snapshot
from dualgap.cluster.fork_server import fork_server
from dualgap.files.listing import FileState
from dualgap.files.locations import (
    AnyLocation,
    Location,
    RemotePath,
    format_location,
    parse_location,
)
from dualgap.ingest.file_parts import FilePart, write_file, write_replies
from dualgap.ingest.import_planning import (
    PartitionPlan,
    SourceDescription,
    SourceFile,
    identify_data_files,
    identify_object,
    recall_descriptions,
)
from dualgap.ingest.importer import Segment
from dualgap.ingest.parser_pool import (
    DescribeFiles,
    ListFiles,
    ListTable,
    ParseFile,
    ParseReplies,
    ParseResult,
    ParserPool,
    SampleFile,
)
from dualgap.ingest.source_columns import unify_descriptions
from dualgap.lake.snapshots import Snapshot
from dualgap.protocol.file_paths import list_names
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
# The indices of a file and of its part, rows_per_block and the dictionary.
_PartKey = tuple[int, int, int, str]


class LocalFiles:
    """The files of one import, and the processes that parse them."""

    def __init__(
        self,
        options: ReadOptions,
        snapshot_id: int | None = None,
        allow_missing: bool = False,
        allow_empty: bool = False,
    ) -> None:
        self.descriptions: list[SourceDescription] = []
        self._locations: list[Location] = []
        self._expired: dict[bytes, int] = {}
        self._snapshot_id, self._allow_missing = snapshot_id, allow_missing
        self._allow_empty = allow_empty
        self._snapshot: Snapshot | None = None
        self._stated_options = self._options = options
        self._described: dict[bytes, tuple[SourceFile, SourceDescription]] = {}
        self._pool = ParserPool(count_cores(), fork_server.fork_parser)
        self._files: list[SourceFile] = []
        self._samples: dict[tuple[SourceFile, int, int], SampleCounts] = {}
        self._bytes_per_core = 1.0
        self._file_semaphore = asyncio.Semaphore(OPEN_FILES_PER_PARSER * self._pool.process_count)
        self._prefetch_semaphore = asyncio.Semaphore(2 * self._pool.process_count)
        self._prefetch_loops: list[asyncio.Task[None]] = []
        self._prefetches: dict[_PartKey, asyncio.Task[list[Segment | ParseResult]]] = {}

    async def describe_files(
        self,
        paths: Sequence[AnyLocation],
        options: ReadOptions | None = None,
        expired_keys: frozenset[int] = frozenset(),
        stored: Sequence[Partition] = (),
    ) -> None:
        """List the files under paths. A later call reads only those that are new or modified.

        Files with one of expired_keys are omitted. The other arguments are those of a SourceLister.
        """
        if options is not None and options != self._stated_options:
            self._stated_options, self._described = options, {}
        pool, options = self._pool, self._stated_options
        self._locations = list(map(parse_location, paths))
        fork_server.start_process(next(iter(self._locations), None))
        states, listed = await self._list_files(paths)
        recalled = recall_descriptions(listed.values(), options, stored)
        keys = {name: file.compute_key() for name, file in listed.items()}
        expired = {name: key for name, key in keys.items() if key in expired_keys}
        described = {name: item for name, item in self._described.items() if name in listed}
        described |= {name: (f, recalled[f]) for name, f in listed.items() if f in recalled}
        described = {name: item for name, item in described.items() if item[0] == listed[name]}
        new = [name for name in states or listed if not (name in expired or name in described)]
        batch_size = len(new) // (DESCRIBE_REQUESTS_PER_PARSER * pool.process_count) + 1
        thread_count = math.ceil(pool.process_count / max(1, len(new)))

        async def describe_batch(batch: list[bytes]) -> None:
            request = DescribeFiles(
                batch,
                options,
                thread_count,
                frozenset(self._described[name][0] for name in batch if name in self._described),
                listed_states={name: states[name] for name in batch if states},
                expired_keys=expired_keys,
                data_files={name: listed[name] for name in batch if self._snapshot},
            )
            for file, description in await pool.collect_replies(request):
                if description is None:
                    expired[os.fsencode(file.name)] = file.compute_key()
                else:
                    self._described[os.fsencode(file.name)] = file, description

        starts = range(0, len(new), batch_size)
        await gather_results(describe_batch(new[start : start + batch_size]) for start in starts)
        described = self._described | described
        items = [described[name] for name in states or listed if name not in expired]
        self._files = [file for file, _ in items]
        self.descriptions, self._options = unify_descriptions([item for _, item in items], options)
        byte_count = sum(file.byte_count for file in self._files if file not in recalled)
        self._bytes_per_core = max(1, byte_count / pool.process_count)
        self._expired = expired

    async def _list_files(
        self, paths: Sequence[AnyLocation]
    ) -> tuple[dict[bytes, FileState], dict[bytes, SourceFile]]:
        """Return the files of a walk, and those files whose fingerprints need no read."""
        locations, table = [os.fsencode(format_location(path)) for path in paths], None
        if len(locations) == 1:
            (table,) = await self._pool.collect_replies(ListTable(locations, self._snapshot_id))
        self._snapshot = get_snapshot(table, self._snapshot_id)
        if table:
            return {}, {os.fsencode(file.name): file for file in identify_data_files(table)}
        request = ListFiles(locations, self._allow_missing, self._allow_empty)
        (states,) = await self._pool.collect_replies(request)
        return states, {
            name: identify_object(
                path, os.fsdecode(name), state.byte_count, state.modification_time
            )
            for name, state in states.items()
            if b"://" in name and isinstance(path := parse_location(os.fsdecode(name)), RemotePath)
        }

    async def start_prefetch(self, expected_plans: Mapping[int, PartitionPlan]) -> None:
        """Parse the first files into memory until the first partition is written.

        A file is parsed again if its actual plan has another rows_per_block or dictionary.
        """
        samplers = [
            (plan.source, partial(self._count_sample, index))
            for index, plan in expected_plans.items()
        ]
        row_count = compute_sample_size(sum(item.estimated_row_count for item, _ in samplers))
        dictionary = await run_blocking(
            select_dictionary, await sample_sources(samplers, row_count)
        )

        def select_parts() -> Iterator[_PartKey]:
            byte_count = 0
            for index, plan in expected_plans.items():
                for part_index in range(plan.source.part_count):
                    byte_count += self._files[index].byte_count // plan.source.part_count
                    if byte_count <= MAX_PREFETCHED_FILE_BYTES:
                        yield index, part_index, plan.rows_per_block, dictionary.digest

        async def collect_replies(index: int, part_index: int) -> list[Segment | ParseResult]:
            plan = replace(expected_plans[index], dictionary=dictionary.digest)
            request = self._create_request(index, plan, dictionary, part_index)
            return await self._pool.collect_replies(request)

        async def prefetch_parts(keys: Iterator[_PartKey]) -> None:
            for key in keys:
                self._prefetches[key] = task = start_shared_task(collect_replies(*key[:2]))
                await asyncio.wait([task])

        shared_keys = select_parts()
        self._prefetch_loops = [
            asyncio.create_task(prefetch_parts(shared_keys))
            for _ in range(self._pool.process_count)
        ]

    def create_listing(self, blobs: BlobClient) -> Listing:
        sources = [
            Source(
                item,
                partial(self._count_sample, index),
                partial(self._write_file, blobs, index),
                (_create_path(item.name, item.content_digest, item.read_key),),
                (file.compute_key(),),
            )
            for index, (file, item) in enumerate(zip(self._files, self.descriptions, strict=True))
        ]
        return Listing(
            sources,
            {name: frozenset(list_names(_create_path(name))) for name in map(str, self._locations)},
            expired_keys=list(self._expired.values()),
            snapshot=self._snapshot,
            expired_paths=[
                _create_path(str(parse_location(os.fsdecode(x)))) for x in self._expired
            ],
            can_inspect=lambda path: path.workers is None and bool(self._locate(path.resolved)),
            inspect_files=self._inspect_files,
        )

    async def close(self) -> None:
        tasks = [*self._prefetch_loops, *self._prefetches.values()]
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        self._pool.close()

    def _locate(self, name: str) -> Location | None:
        """A stored URI lacks its file system's options, so it needs those of a named one."""
        location = parse_location(name)
        if not isinstance(location, RemotePath):
            return location if location.is_absolute() else None
        named = (item for item in self._locations if isinstance(item, RemotePath))
        return next((x / str(location.path) for x in named if x.origin == location.origin), None)

    async def _inspect_files(
        self, names: Sequence[str], stored: Sequence[Partition]
    ) -> list[FilePath]:
        files = LocalFiles(self._stated_options, allow_missing=True)
        try:
            await files.describe_files(list(filter(None, map(self._locate, names))), stored=stored)
        finally:
            await files.close()
        # A listing has only one of the names that lead to a file.
        found = {_create_path(item.name).resolved: item for item in files.descriptions}
        return [
            _create_path(name, item.content_digest, item.read_key)
            for name in names
            if (item := found.get(_create_path(name).resolved))
        ]

    async def _count_sample(self, index: int, start: int, row_count: int) -> SampleCounts:
        key = self._files[index], start, row_count
        if key not in self._samples:  # A prefetch has read it.
            request = SampleFile(self._files[index], self._options, start, row_count)
            (self._samples[key],) = await self._pool.collect_replies(request)
        return self._samples[key]

    async def _write_file(
        self, blobs: BlobClient, index: int, plan: PartitionPlan, dictionary: Dictionary
    ) -> Partition:
        async def write_part(part_index: int) -> FilePart:
            key = index, part_index, plan.rows_per_block, plan.dictionary
            if prefetch := self._prefetches.pop(key, None):
                replies = _replay_replies(await prefetch)
            else:
                request = self._create_request(index, plan, dictionary, part_index)
                replies = self._pool.stream_replies(request)
            # Prefetched parts have a semaphore of their own, so that they leave no parser idle.
            async with self._prefetch_semaphore if prefetch else self._file_semaphore:
                return await write_replies(blobs, plan, replies)

        for task in self._prefetch_loops:
            task.cancel()
        plan = replace(plan, traffic_fraction=1.0)
        return await write_file(blobs, plan, write_part)

    def _create_request(
        self, index: int, plan: PartitionPlan, dictionary: Dictionary, part_index: int
    ) -> ParseFile:
        """A part with more than one core's share of the bytes is parsed by several threads."""
        file = self._files[index]
        byte_count = file.byte_count / plan.source.part_count
        thread_count = max(1, math.ceil(byte_count / self._bytes_per_core))
        return ParseFile(file, self._options, plan, dictionary.content, thread_count, part_index)


async def _replay_replies(replies: list[Segment | ParseResult]) -> ParseReplies:
    while replies:
        yield replies.pop(0)


def _create_path(name: str, content_digest: str = "", read_key: int = 0) -> FilePath:
    forms = [name] if "://" in name else [os.path.realpath(name), name, os.path.abspath(name)]
    resolved, *aliases = dict.fromkeys(
        os.fsencode(form).decode(errors="backslashreplace") for form in forms
    )
    return FilePath(resolved, tuple(aliases), None, content_digest, read_key=read_key)
