"""Writes the rows of stored partitions again if their blobs are lost."""

from collections.abc import Callable, Mapping, Sequence

from msgspec.structs import replace

from dualgap.client.datasets.sources import Source
from dualgap.ingest.import_planning import PartitionPlan
from dualgap.protocol.duplicates import get_rows_key
from dualgap.protocol.records import BlockList, Partition
from dualgap.runtime.concurrency import gather_results
from dualgap.schema.specification import FeatureSpecification
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.blob_messages import ProtectedWriteSequences
from dualgap.storage.digests import Digest
from dualgap.storage.durability import DurabilityCheck
from dualgap.storage.records import decode_record

READ_TIMEOUT = 30.0


class PartitionRepair:
    """Checks an intact partition once, and remembers what it has written under one lease."""

    def __init__(self, blobs: BlobClient) -> None:
        self._blobs = blobs
        self._intact_block_lists = set[Digest]()
        self._written: dict[str, Partition] = {}

    async def restore_partitions(
        self,
        partitions: Sequence[Partition],
        sources: Sequence[Source],
        files: Sequence[Partition],
        create_plans: Callable[[], Mapping[int, PartitionPlan]],
        earlier_specifications: Mapping[str, FeatureSpecification],
    ) -> dict[str, Partition]:
        """Return the restored ones by identity. files has the partition of each source."""
        indices = {get_rows_key(file): index for index, file in enumerate(files)}
        unchecked = [
            self._apply_repair(part)
            for part in partitions
            if part.block_list not in self._intact_block_lists and get_rows_key(part) in indices
        ]
        damaged = await find_damaged_partitions(self._blobs, unchecked)
        plans = create_plans() if damaged else {}
        keys = {part.identity: get_rows_key(part) for part in partitions}

        async def write_partition(part: Partition, rows_per_block: int | None) -> None:
            """The stored rows_per_block reproduces the lost blobs, which versions may reference."""
            index = indices[keys[part.identity]]
            rows_per_block = rows_per_block or plans[index].rows_per_block
            plan = replace(
                plans[index],
                identity=part.identity,
                rows_per_block=rows_per_block,
                earlier_specification=earlier_specifications.get(part.options_digest),
            )
            self._written[part.identity] = await sources[index].write_partition(plan)

        await gather_results(write_partition(*item) for item in damaged)
        self._intact_block_lists.update(
            part.block_list for part in unchecked if part.identity not in self._written
        )
        restored = (part for part in partitions if part.identity in self._written)
        return {part.identity: self._apply_repair(part) for part in restored}

    def _apply_repair(self, partition: Partition) -> Partition:
        if not (written := self._written.get(partition.identity)):
            return partition
        return replace(
            partition,
            block_list=written.block_list,
            summary=written.summary,
            feature_count=written.feature_count,
            invalid_row_count=written.invalid_row_count,
            row_identity=written.row_identity,
        )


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
    check = DurabilityCheck(blobs.network, blobs.server_set, ProtectedWriteSequences(0), digests)
    return await check.find_lost_blobs()
