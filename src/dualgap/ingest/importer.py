"""Stores the segments of a file or matrix as a partition."""

import contextlib
import math
from collections import defaultdict
from collections.abc import Awaitable, Callable, Generator
from functools import partial

import msgspec

from dualgap.errors import DualgapError, UnavailableError
from dualgap.ingest.import_planning import PartitionPlan
from dualgap.protocol.api import AnnounceBlocks
from dualgap.protocol.records import BlockList, BlockReference, Partition
from dualgap.rows.row_identity import RowIdentity
from dualgap.rows.summary import RowSummary, merge_summaries
from dualgap.runtime.concurrency import get_loop_time, run_blocking
from dualgap.runtime.retries import retry_unavailable
from dualgap.runtime.tasks import CompletionQueue, TaskSet
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.digests import Digest

PUT_TIMEOUT = 120.0
# On a slow link, a put waits for a full window of segments.
CONGESTED_PUT_TIMEOUT = 12 * PUT_TIMEOUT
PUT_RETRY_SECONDS = 30.0
ANNOUNCEMENT_TIMEOUT = 1.0
# Each announcement merges all summaries, and merging fewer at a time can lose a dense column.
MAX_SUMMARY_COUNT = 128


class Segment(msgspec.Struct, frozen=True):
    """A blob of consecutive encoded blocks, and the summary of their rows.

    Each of row_digests covers the partition up to the end of a block, and row_identity up to the
    end of the segment. interval_summaries has a summary for each time of the segment's rows.
    """

    content: memoryview
    blocks: tuple[BlockReference, ...]
    summary: RowSummary
    row_digests: list[int]
    row_identity: RowIdentity
    interval_summaries: dict[int, RowSummary]


Segments = Generator[Segment, None, None]


async def retry_put(blobs: BlobClient, put: Callable[[float], Awaitable[Digest]]) -> Digest:
    """A timeout while other puts complete is no outage: it expired in a slow link's send queue."""

    async def retry_with_timeout(timeout: float) -> Digest:
        return await retry_unavailable(partial(put, timeout), PUT_RETRY_SECONDS, timeout)

    window = blobs.import_window
    start_time, release_count = get_loop_time(), window.release_count
    if not window.is_congested:
        try:
            return await retry_with_timeout(PUT_TIMEOUT)
        except UnavailableError:
            has_timed_out = round(get_loop_time() - start_time) >= PUT_TIMEOUT
            has_progress = window.is_congested or window.release_count > release_count
            if not (has_timed_out and has_progress):
                raise
            window.is_congested = True
    return await retry_with_timeout(CONGESTED_PUT_TIMEOUT)


def _append_summary(summaries: list[RowSummary], summary: RowSummary) -> None:
    summaries.append(summary)
    if len(summaries) == MAX_SUMMARY_COUNT:
        summaries[:] = [merge_summaries(summaries)]


async def write_partition(
    blobs: BlobClient, read_segment: Callable[[], Awaitable[Segment | None]], plan: PartitionPlan
) -> Partition:
    """Store segments until read_segment returns None, reading each while earlier ones are written.

    The blobs are garbage unless AddPartitions commits the result.
    """
    is_relayed = blobs.server_set.is_relay_faster(plan.traffic_fraction)
    put_blob = blobs.relay_blob if is_relayed else blobs.put_blob
    copy_count = 1 if is_relayed else blobs.server_set.replica_count
    blocks: list[BlockReference] = []
    summaries: list[RowSummary] = []
    summaries_by_interval = defaultdict[int, list[RowSummary]](list)
    row_digests: list[int] = []
    row_identity = None

    async def announce_blocks(put: Awaitable[object], announcement: AnnounceBlocks) -> None:
        await put
        if plan.earlier_specification:  # These rows are only compared, or restore lost ones.
            return
        with contextlib.suppress(DualgapError):  # Preloading only saves time.
            await blobs.network.call(plan.leader_address, announcement, ANNOUNCEMENT_TIMEOUT)

    with TaskSet() as tasks:
        writes = CompletionQueue[None](tasks)
        while (segment := await read_segment()) is not None:
            _append_summary(summaries, segment.summary)
            for interval, summary in segment.interval_summaries.items():
                _append_summary(summaries_by_interval[interval], summary)
            announcement = AnnounceBlocks(
                plan.identity,
                plan.negative_sampling_rate,
                math.ceil(plan.source.estimated_row_count / plan.rows_per_block),
                len(blocks),
                segment.blocks,
                merge_summaries(summaries),
            )
            blocks.extend(segment.blocks)
            row_digests += segment.row_digests
            row_identity = segment.row_identity
            put_segment = partial(put_blob, segment.content, plan.write_sequence)
            release = await blobs.import_window.acquire_bytes(copy_count * len(segment.content))
            put = tasks.start_task(retry_put(blobs, put_segment))
            put.add_done_callback(release)
            writes.start_task(announce_blocks(put, announcement))
            while write := await writes.poll_task(0):
                write.result()
        while writes.pending_count:
            (await writes.pop_task()).result()
    intervals = sorted(summaries_by_interval)
    groups = [summaries_by_interval[interval] for interval in intervals]
    block_list = BlockList(tuple(blocks), tuple(row_digests), plan.dictionary if blocks else "")
    if len(intervals) > 1:
        interval_summaries = await run_blocking(lambda: tuple(map(merge_summaries, groups)))
        block_list = msgspec.structs.replace(block_list, interval_summaries=interval_summaries)
    row_counts = (sum(summary.row_count for summary in group) for group in groups)
    digest = await retry_put(blobs, partial(blobs.put_record, block_list, plan.write_sequence))
    summary = merge_summaries(summaries)
    feature_count = max(plan.source.feature_count, summary.feature_count)
    return Partition(
        plan.identity,
        plan.source.name,
        digest,
        summary,
        feature_count,
        plan.negative_sampling_rate,
        row_identity=row_identity,
        dictionary=block_list.dictionary,
        interval_row_counts=tuple(zip(intervals, row_counts, strict=True)),
    )


async def write_segments(blobs: BlobClient, segments: Segments, plan: PartitionPlan) -> Partition:
    """Like write_partition, for a generator that runs in a thread of this process."""
    try:
        return await write_partition(
            blobs, lambda: run_blocking(lambda: next(segments, None)), plan
        )
    finally:
        await run_blocking(segments.close)
