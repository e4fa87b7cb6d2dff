"""Computes the row identity and the feature sketch, which releases before 0.4.0 did not store."""

import functools
import itertools

from dualgap.protocol.records import BlockList, Partition
from dualgap.rows.feature_sketch import merge_feature_sketches, sketch_features
from dualgap.rows.row_identity import RowIdentity, RowSketch, merge_sketches, sketch_rows
from dualgap.runtime.concurrency import run_blocking
from dualgap.schema.specification import FeatureSpecification
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.stored_blocks import (
    MIN_DECODED_ROW_BYTES,
    BlockReader,
    StoredBlock,
    decode_stored_blocks,
)

READ_TIMEOUT = 120.0
BATCH_BYTE_COUNT = 2**22


async def sketch_partition(
    blobs: BlobClient, specification: FeatureSpecification, partition: Partition
) -> tuple[RowIdentity, bytes]:
    """Read all blocks of a partition that has rows."""

    def sketch_blocks(blocks: list[StoredBlock]) -> tuple[RowSketch, bytes]:
        rows = decode_stored_blocks(blocks)
        features = sketch_features(rows.binary_indices, rows.valued_indices)
        return sketch_rows(rows, specification)[0], features

    block_list = await blobs.get_record(partition.block_list, BlockList, READ_TIMEOUT)
    locations = [block.location for block in block_list.blocks]
    stops = itertools.accumulate(
        max(block.location.length, MIN_DECODED_ROW_BYTES * block.row_count)
        for block in block_list.blocks
    )
    batches = itertools.groupby(locations, lambda _: next(stops) // BATCH_BYTE_COUNT)
    reader = BlockReader(blobs)
    sketches = [
        await run_blocking(sketch_blocks, await reader.read_blocks(list(batch), READ_TIMEOUT))
        for _, batch in batches
    ]
    sketch = await run_blocking(functools.reduce, merge_sketches, [rows for rows, _ in sketches])
    features = merge_feature_sketches([features for _, features in sketches])
    return sketch.create_identity(specification), features
