"""The files that a worker may import: those under one local directory or URI."""

import math
import os
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager, contextmanager
from functools import partial

from msgspec.structs import replace

from dualgap.errors import (
    ExpiredWriteSequenceError,
    InvalidInputError,
    MissingBlobError,
    PermissionDeniedError,
    UnavailableError,
)
from dualgap.files.locations import Location, RemotePath, format_location, parse_location
from dualgap.ingest.file_parts import FilePart, write_file, write_replies
from dualgap.ingest.import_planning import SourceDescription, SourceFile
from dualgap.ingest.parser_pool import (
    DescribeFiles,
    HashFile,
    ListTable,
    ParseFile,
    ParserPool,
    SampleFile,
)
from dualgap.lake.tables import find_table_format
from dualgap.node.context import NodeContext
from dualgap.operations.block_groups import ReserveMemory, reserve_nothing
from dualgap.operations.import_requests import (
    ChunkedListing,
    DescribeWorkerFiles,
    FileListing,
    HashWorkerFile,
    ImportWorkerFile,
    ImportWorkerPart,
    ListWorkerFiles,
    SampleWorkerFile,
)
from dualgap.protocol.records import Partition
from dualgap.rows.packed.dictionary import SampleCounts
from dualgap.runtime.concurrency import run_blocking
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.stored_blocks import BlockReader
from dualgap.worker.file_listing import create_listing, locate_path, split_listing
from dualgap.worker.free_memory import get_anonymous_bytes, trim_heap

READ_TIMEOUT = 60.0
# A larger part always gets several threads, or the last one would leave most cores idle for long.
LARGE_PART_BYTE_COUNT = 2**28


class ImportDirectory:
    """Files are parsed in other processes, which leaves the GIL to the worker's own rows."""

    def __init__(
        self,
        context: NodeContext,
        blobs: BlobClient,
        reserve_memory: ReserveMemory = reserve_nothing,
    ) -> None:
        self._reserve_memory = reserve_memory
        directory = context.import_directory
        self._directory = None if directory is None else parse_location(directory)
        self._context = context
        self._blobs, self._reader = blobs, BlockReader(blobs)
        self._pools: dict[bool, ParserPool] = {}
        self._operation_count, self._parser_byte_count = 0, 0

    async def list_files(self, request: ListWorkerFiles) -> ChunkedListing:
        """Return all chunks."""
        return await run_blocking(split_listing, await self._create_listing(request))

    async def _create_listing(self, request: ListWorkerFiles) -> FileListing:
        context = self._context
        if request.node_id != context.node_id:
            raise UnavailableError(f"worker {context.node_id} has its address {context.address}")
        if self._directory is None:
            return FileListing((), {}, request.paths)
        if len(request.paths) == 1:
            path = await run_blocking(self._locate_path, request.paths[0])
            if await run_blocking(find_table_format, path):
                name, root = (os.fsencode(format_location(x)) for x in (path, self._directory))
                with self._use_pool() as pool:
                    (table,) = await pool.collect_replies(
                        ListTable([name], request.snapshot_id, root)
                    )
                return FileListing((), {}, (), isinstance(path, RemotePath), table)
        return await run_blocking(create_listing, self._directory, request.paths)

    async def describe_files(self, request: DescribeWorkerFiles) -> list[SourceDescription]:
        files = await run_blocking(lambda: list(map(self._locate_file, request.files)))
        names = [os.fsencode(file.name) for file in files]
        with self._use_pool() as pool:
            description_request = DescribeFiles(
                names,
                request.options,
                self._count_threads(),
                defers_chunks=True,
                data_files={os.fsencode(file.name): file for file in files if file.lake_file},
            )
            replies = await pool.collect_replies(description_request)
        descriptions = []
        for listed, (file, description) in zip(request.files, replies, strict=True):
            if file.fingerprint != listed.fingerprint:
                path = parse_location(file.name)
                raise InvalidInputError(f"{path} was modified during the import")
            assert description is not None
            descriptions.append(replace(description, name=listed.name))
        return descriptions

    async def hash_file(self, request: HashWorkerFile) -> bytes:
        file = self._locate_file(request.file)
        with self._use_pool(is_hashing=True) as pool:
            hashing = HashFile(file, request.start, request.stop, self._count_threads())
            (digests,) = await pool.collect_replies(hashing)
        return digests

    async def sample_file(self, request: SampleWorkerFile) -> SampleCounts:
        file = self._locate_file(request.file)
        sampling = SampleFile(file, request.options, request.start, request.row_count)
        with self._use_pool() as pool:
            (counts,) = await pool.collect_replies(sampling)
        return counts

    async def import_file(self, request: ImportWorkerFile) -> Partition:
        return await write_file(self._blobs, request.plan, partial(self._write_part, request))

    async def import_part(self, request: ImportWorkerPart) -> FilePart:
        return await self._write_part(request, request.part_index)

    async def _write_part(
        self, request: ImportWorkerFile | ImportWorkerPart, part_index: int
    ) -> FilePart:
        plan, file = request.plan, self._locate_file(request.file)
        with self._use_pool() as pool:
            try:
                found = await self._reader.read_dictionaries([plan.dictionary], READ_TIMEOUT)
            except MissingBlobError as error:
                raise ExpiredWriteSequenceError(f"the dictionary is lost: {error}") from None
            content, thread_count = found[plan.dictionary].content, self._count_threads()
            if file.byte_count > LARGE_PART_BYTE_COUNT * plan.source.part_count:
                thread_count = max(thread_count, self._context.thread_count // 2)
            parsing = ParseFile(file, request.options, plan, content, thread_count, part_index)
            return await write_replies(self._blobs, plan, pool.stream_replies(parsing))

    def _count_threads(self) -> int:
        """Threads contend for the GIL, so they only fill the cores that have no parser."""
        return math.ceil(self._context.thread_count / self._operation_count)

    @contextmanager
    def _use_pool(self, is_hashing: bool = False) -> Iterator[ParserPool]:
        """The last operation ends the parsers, and releases the dictionaries.

        Hashing has its own processes, because it waits for the disk while a parser computes.
        """
        assert self._context.fork_parser is not None
        memory = self._reserve_parser_memory, self._context.memory_byte_count or math.inf
        pool = ParserPool(self._context.thread_count, self._context.fork_parser, *memory)
        self._operation_count += 1
        try:
            yield self._pools.setdefault(is_hashing, pool)
        finally:
            self._operation_count -= 1
            if not self._operation_count:
                for pool in self._pools.values():
                    pool.close()
                self._reader = BlockReader(self._blobs)

    @asynccontextmanager
    async def _reserve_parser_memory(self, byte_count: float) -> AsyncIterator[None]:
        """A parser is another process, so it cannot reuse the free pages of the worker's heap."""
        async with self._reserve_memory(byte_count):
            self._parser_byte_count += int(byte_count)
            try:
                required = get_anonymous_bytes() + self._parser_byte_count
                if required > (self._context.memory_byte_count or math.inf):
                    await run_blocking(trim_heap)
                yield
            finally:
                self._parser_byte_count -= int(byte_count)

    def _locate_file(self, file: SourceFile) -> SourceFile:
        def locate_name(name: str) -> str:
            return format_location(self._locate_path(name))

        if lake_file := file.lake_file:
            deletes = lake_file.data_file.deletes
            deletes = tuple(replace(x, name=x.name and locate_name(x.name)) for x in deletes)
            lake_file = replace(lake_file, data_file=replace(lake_file.data_file, deletes=deletes))
        return replace(file, name=locate_name(file.name), lake_file=lake_file)

    def _locate_path(self, name: str) -> Location:
        if self._directory is None:
            raise PermissionDeniedError("the worker was started without --import-directory")
        return locate_path(self._directory, name)
