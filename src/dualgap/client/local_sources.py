"""Sources that are files on the client's machine."""

import math
import os
from collections.abc import Sequence
from pathlib import Path

from dualgap.client.imports import Source
from dualgap.client.parser_messages import DescribeFile, ListFiles, OpenFile, ReadSegment
from dualgap.client.parser_pool import ParserPool
from dualgap.concurrency import gather_results
from dualgap.data.specification import ReadOptions
from dualgap.node.importer import write_partition
from dualgap.protocol.import_planning import PartitionPlan, SourceFile
from dualgap.protocol.records import Partition
from dualgap.storage.blob_client import BlobClient


async def open_files(
    blobs: BlobClient, pool: ParserPool, paths: Sequence[Path], options: ReadOptions
) -> list[Source]:
    """A file with more than one core's share of the bytes is parsed by several threads."""
    async with pool.acquire_parser() as parser:
        files = await parser.send_request(ListFiles(list(map(os.fsencode, paths))))
    core_share = max(1, sum(file.byte_count for file in files) / pool.process_count)

    async def open_file(file: SourceFile) -> Source:
        thread_count = max(1, math.ceil(file.byte_count / core_share))

        async def write_file(plan: PartitionPlan) -> Partition:
            async with pool.acquire_parser() as parser:
                request = OpenFile(file, options, plan.rows_per_block, thread_count)
                await parser.send_request(request)
                return await write_partition(
                    blobs, lambda: parser.send_request(ReadSegment()), plan
                )

        async with pool.acquire_parser() as parser:
            return Source(await parser.send_request(DescribeFile(file, options)), write_file)

    return await gather_results(map(open_file, files))
