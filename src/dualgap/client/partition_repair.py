"""Writes the rows of stored partitions again if their blobs are lost."""

from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from dualgap.client.import_changes import Source
from dualgap.protocol.duplicates import list_digests
from dualgap.protocol.import_planning import PartitionPlan
from dualgap.protocol.records import BlockList, Partition
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.blob_messages import ProtectedStamps
from dualgap.storage.digests import Digest
from dualgap.storage.durability import DurabilityCheck
from dualgap.storage.records import decode_record

READ_TIMEOUT = 30.0


async def find_damaged_partitions(
    blobs: BlobClient, partitions: Sequence[Partition]
) -> list[tuple[Partition, int | None]]:
    """Return the partitions with a lost blob, each with its rows_per_block if that is known."""
    digests = [partition.block_list for partition in partitions]
    damaged: dict[Digest, int | None] = dict.fromkeys(await _find_lost_blobs(blobs, digests))
    digests = [digest for digest in digests if digest not in damaged]
    contents = await blobs.get_available_blobs(digests, READ_TIMEOUT)
    block_lists = {
        digest: decode_record(content, BlockList).blocks
        for digest, content in zip(digests, contents, strict=True)
        if content is not None
    }
    segments = [block.location.blob for blocks in block_lists.values() for block in blocks]
    lost_segments = set(await _find_lost_blobs(blobs, segments))
    for digest, blocks in block_lists.items():
        if any(block.location.blob in lost_segments for block in blocks):
            damaged[digest] = max(block.row_count for block in blocks)
    return [(part, damaged[part.block_list]) for part in partitions if part.block_list in damaged]


async def _find_lost_blobs(blobs: BlobClient, digests: Sequence[Digest]) -> list[Digest]:
    check = DurabilityCheck(blobs.network, blobs.server_set, ProtectedStamps(0), digests)
    return await check.find_lost_blobs()


def find_source_indices(
    partitions: Sequence[Partition], source_partitions: Mapping[int, Partition]
) -> list[int]:
    """Return for each of partitions the index of a source with the same content or rows."""
    items = source_partitions.items()
    indices = {digest: index for index, part in items for digest in list_digests(part)}
    return [
        next(indices[digest] for digest in list_digests(part) if digest in indices)
        for part in partitions
    ]


async def rewrite_partition(
    partition: Partition, rows_per_block: int | None, source: Source, plan: PartitionPlan
) -> Partition:
    """The stored rows_per_block reproduces the lost blobs, which versions may also reference."""
    rows_per_block = rows_per_block or plan.rows_per_block
    written = await source.write_partition(
        replace(plan, identity=partition.identity, rows_per_block=rows_per_block)
    )
    return replace(
        partition,
        block_list=written.block_list,
        summary=written.summary,
        feature_count=written.feature_count,
        invalid_row_count=written.invalid_row_count,
    )
