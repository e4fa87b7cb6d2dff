"""Reads blocks and shards from blobs."""

from collections.abc import Iterator, Sequence
from itertools import chain

import msgspec

from dualgap.concurrency import gather_results, run_blocking
from dualgap.data.blocks import decode_block
from dualgap.data.rows import Rows
from dualgap.data.sampling import correct_rows
from dualgap.errors import FormatVersionError
from dualgap.node.stored_models import read_model as read_model
from dualgap.protocol.manifest import Block, Manifest, Plan, ShardParts, enumerate_blocks
from dualgap.protocol.records import BlockList, Partition
from dualgap.solver.problem import Problem
from dualgap.solver.shard import ShardState, decode_shard_state
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.digests import Digest
from dualgap.storage.range_stream import create_whole_range
from dualgap.storage.records import decode_record

RECORD_TIMEOUT = 10.0
SHARD_TIMEOUT = 60.0
CONCURRENT_SHARD_READS = 4


class PlanRows(msgspec.Struct, frozen=True):
    """The field that the plans of every release have."""

    partitions: tuple[Partition, ...]


async def read_manifest(blobs: BlobClient, digest: Digest) -> tuple[Manifest, Plan]:
    manifest = await blobs.get_record(digest, Manifest, RECORD_TIMEOUT)
    return manifest, await blobs.get_record(manifest.plan, Plan, RECORD_TIMEOUT)


async def read_blocks(blobs: BlobClient, partitions: Sequence[Partition]) -> list[Block]:
    """Return the references of all blocks, indexed by block id."""
    return list(chain.from_iterable(await read_partition_blocks(blobs, partitions)))


async def read_partition_blocks(
    blobs: BlobClient, partitions: Sequence[Partition]
) -> Iterator[list[Block]]:
    """Return an iterator that decodes the references of one partition at a time."""
    ranges = [create_whole_range(partition.block_list) for partition in partitions]
    contents = await blobs.get_ranges(ranges, RECORD_TIMEOUT)

    def decode_partitions() -> Iterator[list[Block]]:
        block_count = 0
        for partition, content in zip(partitions, contents, strict=True):
            block_list = decode_record(content, BlockList)
            yield enumerate_blocks([partition], [block_list], block_count)
            block_count += len(block_list.blocks)

    return decode_partitions()


def decode_rows(
    block: Block, content: bytes | memoryview, class_labels: tuple[float, float] | None
) -> Rows:
    """Decode a block and weight its negatives by the inverse of their sampling rate."""
    rows = decode_block(content)
    if block.negative_sampling_rate == 1 or class_labels is None:
        return rows
    return correct_rows(rows, class_labels, block.negative_sampling_rate)


async def read_shard(
    blobs: BlobClient, problem: Problem, shard_index: int, parts: ShardParts
) -> ShardState:
    contents = await gather_results(blobs.get_blob(part, SHARD_TIMEOUT) for part in parts)
    try:
        return await run_blocking(decode_shard_state, problem, shard_index, contents)
    except (msgspec.DecodeError, ValueError, IndexError) as error:
        # The contents match their digests, so they are not corrupt.
        raise FormatVersionError(
            f"shard {shard_index} has a state that this release cannot read: {error}"
        ) from error
