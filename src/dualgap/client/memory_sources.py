"""Sources that are rows in the client's memory."""

import asyncio
from collections.abc import Mapping
from functools import partial

from msgspec.structs import replace

from dualgap.client.sources import Source
from dualgap.data.parallel import count_cores
from dualgap.data.row_digest import RowHasher
from dualgap.data.rows import Rows
from dualgap.data.specification import FeatureSpecification
from dualgap.ingest.importer import write_segments
from dualgap.ingest.segments import encode_segments
from dualgap.protocol.import_planning import PartitionPlan, SourceDescription
from dualgap.protocol.records import Partition
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.digests import compute_digest

# One partition is encoded while the last segment of another is written.
CONCURRENT_PARTITION_COUNT = 2


def open_rows(
    blobs: BlobClient, partitions: Mapping[str, Rows], feature_count: int
) -> list[Source]:
    semaphore = asyncio.Semaphore(CONCURRENT_PARTITION_COUNT)

    async def write_rows(rows: Rows, plan: PartitionPlan) -> Partition:
        async with semaphore:
            segments = encode_segments([rows], plan, count_cores())
            partition = await write_segments(blobs, segments, plan)
            return replace(partition, unterminated_byte_count=0, is_appended=True)

    return [
        Source(_describe_rows(rows, name, feature_count), partial(write_rows, rows))
        for name, rows in partitions.items()
    ]


def _describe_rows(rows: Rows, name: str, feature_count: int) -> SourceDescription:
    hasher = RowHasher()
    hasher.add_rows(rows)
    digest = compute_digest(f"{hasher.get_digest()}x{feature_count}".encode())
    return SourceDescription(name, digest, FeatureSpecification(), rows.row_count, feature_count)
