"""Stores the segments of a file or matrix as a partition."""

import contextlib
import math
from collections import defaultdict
from collections.abc import Awaitable, Callable, Generator, Sequence
from functools import partial

import msgspec

from dualgap.errors import DualgapError, InvalidInputError, UnavailableError
from dualgap.ingest.import_planning import PartitionPlan
from dualgap.protocol.api import AnnounceBlocks
from dualgap.protocol.records import BlockList, BlockReference, Partition
from dualgap.rows.packed.layout import MAX_ATTRIBUTE_VALUE_COUNT
from dualgap.rows.row_identity import decode_sketch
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
# It bounds the memory of a partition's summaries. Merging fewer at a time can lose a dense column.
MAX_SUMMARY_COUNT = 128


class BlockRun(msgspec.Struct, frozen=True):
    """Consecutive blocks of one part of a source. interval_summaries has their rows by time.

    Each of row_digests covers the part up to the end of a block, and the encoded RowSketch up to
    the end of the run.
    """

    blocks: tuple[BlockReference, ...]
    summary: RowSummary
    interval_summaries: dict[int, RowSummary]
    row_digests: list[int]
    sketch: bytes


class Segment(BlockRun, frozen=True):
    content: memoryview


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


class PartitionWriter:
    """Collects the stored runs of a partition, in order."""

    def __init__(self, blobs: BlobClient, plan: PartitionPlan) -> None:
        self.sketch = b""
        self._blobs, self._plan = blobs, plan
        self._blocks: list[BlockReference] = []
        self._row_digests: list[int] = []
        self._summaries: list[RowSummary] = []
        self._interval_summaries = defaultdict[int, list[RowSummary]](list)

    def add_run(self, run: BlockRun) -> Callable[[], Awaitable[None]]:
        """Return a function that announces its blocks to the leader, once they are stored."""
        plan = self._plan
        _append_summary(self._summaries, run.summary)
        for interval, summary in run.interval_summaries.items():
            _append_summary(self._interval_summaries[interval], summary)
        limit_interval_count(len(self._interval_summaries), plan)
        announcement = AnnounceBlocks(
            plan.identity,
            plan.negative_sampling_rate,
            math.ceil(plan.source.estimated_row_count / plan.rows_per_block),
            len(self._blocks),
            run.blocks,
        )
        self._blocks += run.blocks
        self._row_digests += run.row_digests
        self.sketch = run.sketch or self.sketch
        return partial(self._send_announcement, announcement)

    async def get_run(self) -> BlockRun:
        intervals = await self._merge_intervals()
        summary = join_summaries(self._summaries)
        return BlockRun(tuple(self._blocks), summary, intervals, self._row_digests, self.sketch)

    async def write_block_list(self) -> Partition:
        """The blobs are garbage unless AddPartitions commits the result."""
        plan, run = self._plan, await self.get_run()
        intervals = run.interval_summaries
        block_list = BlockList(
            run.blocks,
            tuple(run.row_digests),
            plan.dictionary if run.blocks else "",
            interval_summaries=tuple(intervals.values()) if len(intervals) > 1 else (),
        )
        put = partial(self._blobs.put_record, block_list, plan.write_sequence)
        sketch = decode_sketch(run.sketch) if run.blocks else None
        specification = plan.get_specification()
        return Partition(
            plan.identity,
            plan.source.name,
            await retry_put(self._blobs, put),
            run.summary,
            max(plan.source.feature_count, run.summary.feature_count),
            plan.negative_sampling_rate,
            row_identity=sketch.create_identity(specification) if sketch else None,
            dictionary=block_list.dictionary,
            interval_row_counts=tuple((key, item.row_count) for key, item in intervals.items()),
            extra_columns=specification.extra_columns,
            byte_digest=plan.source.byte_digest or msgspec.UNSET,
        )

    async def _merge_intervals(self) -> dict[int, RowSummary]:
        def merge_groups() -> dict[int, RowSummary]:
            return {interval: join_summaries(group) for interval, group in groups}

        groups = sorted(self._interval_summaries.items())
        return await run_blocking(merge_groups) if len(groups) > 1 else merge_groups()

    async def _send_announcement(self, announcement: AnnounceBlocks) -> None:
        plan, network = self._plan, self._blobs.network
        # With earlier_specification, the rows are only compared, or restore lost ones.
        if announcement.blocks and plan.leader_address and not plan.earlier_specification:
            with contextlib.suppress(DualgapError):  # Preloading only saves time.
                await network.call(plan.leader_address, announcement, ANNOUNCEMENT_TIMEOUT)


def join_summaries(summaries: Sequence[RowSummary]) -> RowSummary:
    """Like merge_summaries, which would cost a small file as much as its summary did."""
    return summaries[0] if len(summaries) == 1 else merge_summaries(summaries)


def _append_summary(summaries: list[RowSummary], summary: RowSummary) -> None:
    summaries.append(summary)
    if len(summaries) == MAX_SUMMARY_COUNT:
        summaries[:] = [merge_summaries(summaries)]


def limit_interval_count(count: int, plan: PartitionPlan) -> None:
    if count > MAX_ATTRIBUTE_VALUE_COUNT:
        raise InvalidInputError(
            f"{plan.source.name}: the times of its rows are in over {MAX_ATTRIBUTE_VALUE_COUNT:,} "
            "intervals; use a coarser --time-resolution, or split the file"
        )


async def write_part(
    blobs: BlobClient, read_segment: Callable[[], Awaitable[Segment | None]], plan: PartitionPlan
) -> BlockRun:
    """Store segments until read_segment returns None, reading each while earlier ones are written.

    They are announced unless the source has several parts.
    """
    is_relayed = blobs.server_set.is_relay_faster(plan.traffic_fraction)
    put_blob = blobs.relay_blob if is_relayed else blobs.put_blob
    copy_count = 1 if is_relayed else blobs.server_set.replica_count
    writer = PartitionWriter(blobs, plan)

    async def finish_put(put: Awaitable[object], announce: Callable[[], Awaitable[None]]) -> None:
        await put
        if plan.source.part_count == 1:
            await announce()

    with TaskSet() as tasks:
        writes = CompletionQueue[None](tasks)
        while (segment := await read_segment()) is not None:
            announce_blocks = writer.add_run(segment)
            put_segment = partial(put_blob, segment.content, plan.write_sequence)
            release = await blobs.import_window.acquire_bytes(copy_count * len(segment.content))
            put = tasks.start_task(retry_put(blobs, put_segment))
            put.add_done_callback(release)
            writes.start_task(finish_put(put, announce_blocks))
            while write := await writes.poll_task(0):
                write.result()
        while writes.pending_count:
            (await writes.pop_task()).result()
    return await writer.get_run()


async def write_segments(blobs: BlobClient, segments: Segments, plan: PartitionPlan) -> Partition:
    """Store a source of one part, whose generator runs in a thread of this process."""
    writer = PartitionWriter(blobs, plan)
    try:
        read_segment = partial(run_blocking, lambda: next(segments, None))
        writer.add_run(await write_part(blobs, read_segment, plan))
    finally:
        await run_blocking(segments.close)
    return await writer.write_block_list()
