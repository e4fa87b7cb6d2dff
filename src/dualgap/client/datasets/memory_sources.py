"""Sources that are rows in the client's memory."""

import asyncio
from collections.abc import Mapping
from functools import partial

import numpy as np
import xxhash
from msgspec.structs import replace

from dualgap.client.datasets.sources import Source
from dualgap.ingest.import_planning import PartitionPlan, SourceDescription
from dualgap.ingest.importer import write_segments
from dualgap.ingest.segments import encode_segments
from dualgap.protocol.records import Partition
from dualgap.rows.blocks import split_into_blocks
from dualgap.rows.packed.dictionary import Dictionary, SampleCounts, count_sample
from dualgap.rows.sparse_rows import Rows
from dualgap.runtime.concurrency import run_blocking
from dualgap.runtime.parallel import count_cores
from dualgap.schema.specification import FeatureSpecification
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.digests import compute_digest

# One partition is encoded while the last segment of another is written.
CONCURRENT_PARTITION_COUNT = 2


def open_rows(
    blobs: BlobClient, partitions: Mapping[str, Rows], feature_count: int
) -> list[Source]:
    semaphore = asyncio.Semaphore(CONCURRENT_PARTITION_COUNT)

    async def write_rows(rows: Rows, plan: PartitionPlan, dictionary: Dictionary) -> Partition:
        async with semaphore:
            segments = encode_segments([rows], plan, dictionary, count_cores())
            partition = await write_segments(blobs, segments, plan)
            return replace(partition, unterminated_length=0, is_appended=True)

    return [
        Source(
            _describe_rows(rows, name, feature_count),
            partial(_count_first_rows, rows),
            partial(write_rows, rows),
        )
        for name, rows in partitions.items()
    ]


async def _count_first_rows(rows: Rows, _start: int, row_count: int) -> SampleCounts:
    return await run_blocking(count_sample, next(split_into_blocks([rows], row_count)))


def _describe_rows(rows: Rows, name: str, feature_count: int) -> SourceDescription:
    arrays = np.diff(rows.binary_offsets), np.diff(rows.valued_offsets), rows.binary_indices
    numbers = rows.valued_indices, rows.values, rows.labels, rows.weights, rows.base_margins
    digests = (xxhash.xxh3_128_digest(item.data) for item in arrays + numbers if item is not None)
    content = f"{xxhash.xxh3_128_hexdigest(b''.join(digests))}x{feature_count}"
    digest = compute_digest(content.encode())
    return SourceDescription(name, digest, FeatureSpecification(), rows.row_count, feature_count)
