"""Encodes a stream of rows as blocks, and packs the blocks into segments."""

from collections.abc import Iterable
from dataclasses import dataclass
from functools import partial

from dualgap.data.blocks import encode_block, split_into_blocks
from dualgap.data.parallel import run_in_order
from dualgap.data.readers import MAX_THREAD_COUNT
from dualgap.data.row_digest import RowHasher
from dualgap.data.rows import Rows, slice_rows
from dualgap.data.summary import RowSummary, merge_summaries, summarize_rows
from dualgap.ingest.importer import Segment, Segments
from dualgap.protocol.records import BlockReference
from dualgap.storage.blob_client import BlobRange
from dualgap.storage.digests import compute_digest

MAX_SEGMENT_BYTES = 16 * 2**20
# Small blocks are summarized and handed to a thread in runs of about this many rows.
RUN_ROW_COUNT = 32_768


@dataclass(frozen=True)
class _EncodedRun:
    """Each block is (content, row count, nonzero count)."""

    blocks: list[tuple[bytes, int, int]]
    summary: RowSummary


def encode_segments(batches: Iterable[Rows], rows_per_block: int, thread_count: int) -> Segments:
    """A segment exceeds MAX_SEGMENT_BYTES only if it is one run, which has a block's size limit."""
    runs = split_into_blocks(batches, rows_per_block * max(1, RUN_ROW_COUNT // rows_per_block))
    tasks = (partial(_encode_run, rows, rows_per_block) for rows in runs)
    members: list[_EncodedRun] = []
    byte_count = 0
    hasher = RowHasher()
    for rows, run in run_in_order(tasks, min(thread_count, MAX_THREAD_COUNT)):
        run_byte_count = sum(len(content) for content, _, _ in run.blocks)
        if members and byte_count + run_byte_count > MAX_SEGMENT_BYTES:
            yield _pack_segment(members, hasher.get_digest())
            members, byte_count = [], 0
        members.append(run)
        hasher.add_rows(rows)
        byte_count += run_byte_count
    if members:
        yield _pack_segment(members, hasher.get_digest())


def _encode_run(rows: Rows, rows_per_block: int) -> tuple[Rows, _EncodedRun]:
    starts = range(0, rows.row_count, rows_per_block)
    parts = (slice_rows(rows, start, start + rows_per_block) for start in starts)
    blocks = [(encode_block(part), part.row_count, part.nonzero_count) for part in parts]
    return rows, _EncodedRun(blocks, summarize_rows(rows))


def _pack_segment(runs: list[_EncodedRun], rows_digest: str) -> Segment:
    blocks = [block for run in runs for block in run.blocks]
    segment = b"".join(content for content, _, _ in blocks)
    digest = compute_digest(segment)
    references = []
    offset = 0
    for content, row_count, nonzero_count in blocks:
        location = BlobRange(digest, offset, len(content), compute_digest(content))
        references.append(BlockReference(location, row_count, nonzero_count))
        offset += len(content)
    summary = merge_summaries(run.summary for run in runs)
    return Segment(memoryview(segment), tuple(references), summary, rows_digest)
