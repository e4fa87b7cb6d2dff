"""Computes the row identity of a partition that a release before 0.4.0 stored without one."""

import functools
import itertools

from dualgap.protocol.records import BlockList, Partition
from dualgap.rows.blocks import decode_blocks
from dualgap.rows.row_identity import RowIdentity, RowSketch, merge_sketches, sketch_rows
from dualgap.runtime.concurrency import run_blocking
from dualgap.schema.specification import FeatureSpecification
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.digests import Buffer

READ_TIMEOUT = 120.0
BATCH_BYTE_COUNT = 2**22


async def compute_row_identity(
    blobs: BlobClient, specification: FeatureSpecification, partition: Partition
) -> RowIdentity:
    """Read all blocks of a partition that has rows."""

    def sketch_blocks(buffers: list[Buffer]) -> RowSketch:
        return sketch_rows(decode_blocks(buffers), specification)[0]

    block_list = await blobs.get_record(partition.block_list, BlockList, READ_TIMEOUT)
    locations = [block.location for block in block_list.blocks]
    stops = itertools.accumulate(location.length for location in locations)
    batches = itertools.groupby(locations, lambda _: next(stops) // BATCH_BYTE_COUNT)
    sketches = [
        await run_blocking(sketch_blocks, await blobs.get_ranges(list(batch), READ_TIMEOUT))
        for _, batch in batches
    ]
    sketch = await run_blocking(functools.reduce, merge_sketches, sketches)
    return sketch.create_identity(specification)
