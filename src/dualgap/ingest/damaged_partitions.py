"""Finds the partitions that have lost a blob."""

from collections.abc import Sequence

from dualgap.protocol.records import BlockList, Partition
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.blob_messages import ProtectedWriteSequences
from dualgap.storage.digests import Digest
from dualgap.storage.durability import DurabilityCheck
from dualgap.storage.records import decode_record

READ_TIMEOUT = 30.0


async def find_damaged_partitions(
    blobs: BlobClient, partitions: Sequence[Partition], needs_confirmation: bool = False
) -> list[tuple[Partition, int | None]]:
    """Return the partitions with a lost blob, each with its rows_per_block if that is known.

    With needs_confirmation, a blob is also lost if only a server that does not answer may have it.
    """
    find_blobs = _find_unconfirmed_blobs if needs_confirmation else find_lost_blobs
    digests = [partition.block_list for partition in partitions]
    damaged: dict[Digest, int | None] = dict.fromkeys(await find_blobs(blobs, digests))
    digests = [digest for digest in digests if digest not in damaged]
    contents = await blobs.get_available_blobs(digests, READ_TIMEOUT)
    block_lists = {
        digest: decode_record(content, BlockList)
        for digest, content in zip(digests, contents, strict=True)
        if content is not None
    }
    references = {digest: record.list_blobs() for digest, record in block_lists.items()}
    lost_blobs = set(await find_blobs(blobs, sorted(set().union(*references.values()))))
    for digest, record in block_lists.items():
        if not lost_blobs.isdisjoint(references[digest]):
            damaged[digest] = max(block.row_count for block in record.blocks)
    return [(part, damaged[part.block_list]) for part in partitions if part.block_list in damaged]


async def find_lost_blobs(blobs: BlobClient, digests: Sequence[Digest]) -> list[Digest]:
    return await _create_check(blobs, digests).find_lost_blobs()


async def _find_unconfirmed_blobs(blobs: BlobClient, digests: Sequence[Digest]) -> list[Digest]:
    return await _create_check(blobs, digests).find_unconfirmed_blobs()


def _create_check(blobs: BlobClient, digests: Sequence[Digest]) -> DurabilityCheck:
    return DurabilityCheck(blobs.network, blobs.server_set, ProtectedWriteSequences(0), digests)
