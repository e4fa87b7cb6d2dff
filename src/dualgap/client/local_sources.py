"""Sources that are files on the client's machine."""

import asyncio
import math
import os
from collections.abc import AsyncGenerator, Sequence
from contextlib import aclosing
from pathlib import Path

from dualgap.client.imports import Source
from dualgap.client.parser_messages import DescribeFile, ListFiles, OpenFile, ReadSegment
from dualgap.client.parser_pool import ParserPool
from dualgap.concurrency import gather_results
from dualgap.data.specification import ReadOptions
from dualgap.node.importer import Segment, write_partition
from dualgap.protocol.import_planning import PartitionPlan, SourceFile
from dualgap.protocol.records import Partition
from dualgap.storage.blob_client import BlobClient

# A parser starts its next file while the servers sync the last segment of its previous one.
OPEN_FILES_PER_PARSER = 2


async def open_files(
    blobs: BlobClient, pool: ParserPool, paths: Sequence[Path], options: ReadOptions
) -> list[Source]:
    """A file with more than one core's share of the bytes is parsed by several threads."""
    async with pool.acquire_parser() as parser:
        files = await parser.send_request(ListFiles(list(map(os.fsencode, paths))))
    core_share = max(1, sum(file.byte_count for file in files) / pool.process_count)
    file_semaphore = asyncio.Semaphore(OPEN_FILES_PER_PARSER * pool.process_count)

    async def open_file(file: SourceFile) -> Source:
        thread_count = max(1, math.ceil(file.byte_count / core_share))

        async def write_file(plan: PartitionPlan) -> Partition:
            request = OpenFile(file, options, plan.rows_per_block, thread_count)
            async with file_semaphore, aclosing(_read_segments(pool, request)) as segments:
                return await write_partition(blobs, lambda: anext(segments, None), plan)

        async with pool.acquire_parser() as parser:
            return Source(await parser.send_request(DescribeFile(file, options)), write_file)

    return await gather_results(map(open_file, files))


async def _read_segments(pool: ParserPool, request: OpenFile) -> AsyncGenerator[Segment, None]:
    async with pool.acquire_parser() as parser:
        await parser.send_request(request)
        while (segment := await parser.send_request(ReadSegment())) is not None:
            yield segment
