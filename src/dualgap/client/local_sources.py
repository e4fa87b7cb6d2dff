"""Sources that the client's own process reads."""

import asyncio
import math
from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import partial
from pathlib import Path

from dualgap.client.imports import Source
from dualgap.concurrency import map_concurrently, run_blocking
from dualgap.data.parallel import count_cores
from dualgap.data.readers import list_partition_files
from dualgap.data.rows import Rows
from dualgap.data.specification import ReadOptions
from dualgap.node.importer import (
    compute_fingerprint,
    describe_file,
    describe_rows,
    read_unmodified_file,
    write_partition,
)
from dualgap.protocol.import_planning import PartitionPlan, SourceDescription
from dualgap.protocol.records import Partition
from dualgap.storage.blob_client import BlobClient


async def open_files(
    blobs: BlobClient, paths: Sequence[Path], options: ReadOptions
) -> list[Source]:
    core_count = count_cores()
    semaphore = asyncio.Semaphore(core_count)
    files = await run_blocking(list_partition_files, paths)
    thread_count = math.ceil(core_count / max(1, len(files)))

    def open_file(path: Path) -> Source:
        fingerprint = compute_fingerprint(path)
        description = describe_file(path, str(path), options)
        read_batches = partial(read_unmodified_file, path, options, fingerprint, thread_count)
        return _create_source(blobs, semaphore, description, read_batches, thread_count)

    return await map_concurrently(lambda path: run_blocking(open_file, path), files, core_count)


async def open_rows(
    blobs: BlobClient, partitions: Mapping[str, Rows], feature_count: int
) -> list[Source]:
    core_count = count_cores()
    semaphore = asyncio.Semaphore(core_count)

    async def open_partition(name: str) -> Source:
        thread_count = math.ceil(core_count / len(partitions))
        description = await run_blocking(describe_rows, partitions[name], name, feature_count)
        return _create_source(
            blobs, semaphore, description, lambda: [partitions[name]], thread_count
        )

    return await map_concurrently(open_partition, partitions, core_count)


def _create_source(
    blobs: BlobClient,
    semaphore: asyncio.Semaphore,
    description: SourceDescription,
    read_batches: Callable[[], Iterable[Rows]],
    thread_count: int,
) -> Source:
    async def write_source(plan: PartitionPlan) -> Partition:
        async with semaphore:
            return await write_partition(blobs, read_batches(), plan, thread_count)

    return Source(description, write_source)
