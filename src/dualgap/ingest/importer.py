"""Stores the segments of a file or matrix as a partition."""

from collections.abc import Awaitable, Callable, Generator

import msgspec

from dualgap.concurrency import PrioritySemaphore, run_blocking
from dualgap.data.summary import RowSummary, merge_summaries
from dualgap.node.retries import retry_unavailable
from dualgap.protocol.import_planning import PartitionPlan
from dualgap.protocol.records import BlockList, BlockReference, Partition
from dualgap.storage.blob_client import BlobClient
from dualgap.tasks import CompletionQueue, TaskSet

PUT_TIMEOUT = 120.0
PUT_RETRY_SECONDS = 30.0
# With one, the network would be idle during each fsync, and behind each momentarily busy server.
MAX_CONCURRENT_PUTS = 4


class Segment(msgspec.Struct, frozen=True):
    """A blob of consecutive encoded blocks, and the summary of their rows.

    rows_digest covers the rows of this segment and of all earlier ones.
    """

    content: memoryview
    blocks: tuple[BlockReference, ...]
    summary: RowSummary
    rows_digest: str


Segments = Generator[Segment, None, None]


async def write_partition(
    blobs: BlobClient,
    read_segment: Callable[[], Awaitable[Segment | None]],
    plan: PartitionPlan,
    put_semaphore: PrioritySemaphore | None = None,
) -> Partition:
    """Store segments until read_segment returns None, reading each while earlier ones are written.

    The blobs are garbage unless AddPartitions commits the result. Concurrent calls can share
    their limit on puts through put_semaphore.
    """
    semaphore = put_semaphore or PrioritySemaphore(MAX_CONCURRENT_PUTS)
    blocks: list[BlockReference] = []
    summaries = []
    rows_digest = ""

    async def put_segment(segment: Segment) -> None:
        # Workers preload each complete partition, so only small ones should end with the import.
        async with semaphore.acquire_permit(plan.source.estimated_row_count):
            await retry_unavailable(
                lambda: blobs.put_blob(segment.content, plan.stamp, PUT_TIMEOUT), PUT_RETRY_SECONDS
            )

    with TaskSet() as tasks:
        puts = CompletionQueue[None](tasks)
        while (segment := await read_segment()) is not None:
            rows_digest = segment.rows_digest
            blocks.extend(segment.blocks)
            summaries.append(segment.summary)
            if puts.pending_count > MAX_CONCURRENT_PUTS:  # One more waits for the next permit.
                await (await puts.pop_task())
            puts.start_task(put_segment(segment))
        while puts.pending_count:
            await (await puts.pop_task())
    block_list = BlockList(tuple(blocks))
    digest = await retry_unavailable(
        lambda: blobs.put_record(block_list, plan.stamp, PUT_TIMEOUT), PUT_RETRY_SECONDS
    )
    summary = merge_summaries(summaries)
    feature_count = max(plan.source.feature_count, summary.feature_count)
    return Partition(
        plan.identity,
        plan.source.name,
        digest,
        summary,
        feature_count,
        plan.negative_sampling_rate,
        rows_digest,
    )


async def write_segments(blobs: BlobClient, segments: Segments, plan: PartitionPlan) -> Partition:
    """Like write_partition, for a generator that runs in a thread of this process."""
    try:
        return await write_partition(
            blobs, lambda: run_blocking(lambda: next(segments, None)), plan
        )
    finally:
        await run_blocking(segments.close)
