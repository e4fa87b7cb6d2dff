"""Reads a range of rows from each of many partitions, with few requests."""

import bisect
import itertools
from collections.abc import Callable, Sequence
from typing import NamedTuple, TypeVar

from dualgap.concurrency import map_concurrently, run_blocking
from dualgap.data.blocks import decode_blocks
from dualgap.data.rows import Rows, slice_rows
from dualgap.errors import MissingBlobError
from dualgap.ingest.stored_rows import BATCH_BYTE_COUNT, READ_TIMEOUT
from dualgap.protocol.records import BlockList, Partition
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.blob_messages import BlobRange
from dualgap.storage.digests import Buffer
from dualgap.storage.range_stream import create_whole_range
from dualgap.storage.records import decode_record

BATCH_PARTITION_COUNT = 128
CONCURRENT_BATCH_COUNT = 2
Result = TypeVar("Result")


class RowRange(NamedTuple):
    """rows[start:stop] of partition, which must not be empty."""

    partition: Partition
    start: int
    stop: int


class _BlockRange(NamedTuple):
    """start and stop are relative to the first row of the blocks at locations."""

    locations: list[BlobRange]
    start: int
    stop: int


async def map_row_ranges(
    blobs: BlobClient, function: Callable[[Rows], Result], ranges: Sequence[RowRange]
) -> list[Result | None]:
    """Call function in a thread with the rows of each range. The result for lost rows is None."""

    def decode_ranges(items: Sequence[_BlockRange], buffers: Sequence[Buffer]) -> list[Result]:
        remaining = iter(buffers)
        groups = ((list(itertools.islice(remaining, len(item.locations))), item) for item in items)
        return [
            function(slice_rows(decode_blocks(group), item.start, item.stop))
            for group, item in groups
        ]

    async def read_batch(batch: Sequence[RowRange]) -> Sequence[Result | None]:
        try:
            locations = [create_whole_range(item.partition.block_list) for item in batch]
            block_lists = await blobs.get_ranges(locations, READ_TIMEOUT)
            results = []
            for items in await run_blocking(_plan_requests, batch, block_lists):
                locations = [location for item in items for location in item.locations]
                buffers = await blobs.get_ranges(locations, READ_TIMEOUT)
                results += await run_blocking(decode_ranges, items, buffers)
            return results
        except MissingBlobError:
            if len(batch) == 1:
                return [None]
        return [result for item in batch for result in await read_batch([item])]

    starts = range(0, len(ranges), BATCH_PARTITION_COUNT)
    batches = [ranges[start : start + BATCH_PARTITION_COUNT] for start in starts]
    return list(
        itertools.chain(*await map_concurrently(read_batch, batches, CONCURRENT_BATCH_COUNT))
    )


def _plan_requests(
    ranges: Sequence[RowRange], block_lists: Sequence[Buffer]
) -> list[list[_BlockRange]]:
    """A request ends with the range in which it reaches BATCH_BYTE_COUNT."""
    requests: list[list[_BlockRange]] = []
    byte_count = BATCH_BYTE_COUNT
    for (_, start, stop), content in zip(ranges, block_lists, strict=True):
        blocks = decode_record(content, BlockList).blocks
        offsets = [0, *itertools.accumulate(block.row_count for block in blocks)]
        first = bisect.bisect_right(offsets, start) - 1
        locations = [block.location for block in blocks[first : bisect.bisect_left(offsets, stop)]]
        if byte_count >= BATCH_BYTE_COUNT:
            requests.append([])
            byte_count = 0
        requests[-1].append(_BlockRange(locations, start - offsets[first], stop - offsets[first]))
        byte_count += sum(location.length for location in locations)
    return requests
