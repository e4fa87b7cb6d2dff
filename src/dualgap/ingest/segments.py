"""Encodes a stream of rows as blocks, and packs the blocks into segments."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from functools import partial
from itertools import accumulate

from dualgap.formats.readers import MAX_THREAD_COUNT
from dualgap.ingest.import_planning import PartitionPlan
from dualgap.ingest.importer import Segment, Segments, join_summaries, limit_interval_count
from dualgap.protocol.records import BlockReference
from dualgap.rows.blocks import split_into_blocks
from dualgap.rows.packed.dictionary import Dictionary
from dualgap.rows.packed.encoder import EncodedBlock, encode_blocks
from dualgap.rows.row_identity import (
    RowSketch,
    encode_sketch,
    merge_digests,
    merge_sketches,
    sketch_rows,
)
from dualgap.rows.sparse_rows import Rows
from dualgap.rows.summary import (
    RowSummary,
    summarize_intervals,
    summarize_rows,
)
from dualgap.runtime.parallel import run_in_order
from dualgap.storage.blob_client import BlobRange
from dualgap.storage.digests import compute_digest

MAX_SEGMENT_BYTES = 16 * 2**20
# Small blocks are summarized and handed to a thread in runs of about this many rows.
RUN_ROW_COUNT = 32_768


@dataclass(frozen=True)
class _EncodedRun:
    """digests cover the run up to the end of each block."""

    blocks: list[EncodedBlock]
    summary: RowSummary
    sketch: RowSketch
    digests: list[int]
    interval_summaries: dict[int, RowSummary]


def encode_segments(
    batches: Iterable[Rows], plan: PartitionPlan, dictionary: Dictionary, thread_count: int
) -> Segments:
    """A segment exceeds MAX_SEGMENT_BYTES only if it is one run, which has a block's size limit."""
    assert dictionary.digest == plan.dictionary
    rows_per_block = plan.rows_per_block
    runs = split_into_blocks(batches, rows_per_block * max(1, RUN_ROW_COUNT // rows_per_block))
    tasks = (partial(_encode_run, rows, plan, dictionary) for rows in runs)
    members: list[_EncodedRun] = []
    digests: list[int] = []
    byte_count, sketch = 0, None
    for run in run_in_order(tasks, min(thread_count, MAX_THREAD_COUNT)):
        run_byte_count = sum(len(content) for content, _, _ in run.blocks)
        if sketch and members and byte_count + run_byte_count > MAX_SEGMENT_BYTES:
            yield _pack_segment(members, digests, sketch)
            members, digests, byte_count = [], [], 0
        members.append(run)
        byte_count += run_byte_count
        stops = accumulate(row_count for _, row_count, _ in run.blocks)
        digests += map(partial(merge_digests, sketch.digest if sketch else 0), run.digests, stops)
        sketch = merge_sketches(sketch, run.sketch) if sketch else run.sketch
        if byte_count + run_byte_count > MAX_SEGMENT_BYTES:  # The next run is unlikely to fit.
            yield _pack_segment(members, digests, sketch)
            members, digests, byte_count = [], [], 0
    if sketch and members:
        yield _pack_segment(members, digests, sketch)


def _encode_run(rows: Rows, plan: PartitionPlan, dictionary: Dictionary) -> _EncodedRun:
    summary = summarize_rows(rows)
    interval_summaries = summarize_intervals(rows, summary)
    limit_interval_count(len(interval_summaries), plan)
    starts = range(0, rows.row_count, plan.rows_per_block)
    blocks = encode_blocks(rows, dictionary, plan.rows_per_block)
    sketch, digests = sketch_rows(rows, plan.source.specification)
    block_digests = digests[[*starts[1:], rows.row_count]].tolist()
    return _EncodedRun(blocks, summary, sketch, block_digests, interval_summaries)


def _pack_segment(runs: list[_EncodedRun], digests: list[int], sketch: RowSketch) -> Segment:
    blocks = [block for run in runs for block in run.blocks]
    segment = b"".join(content for content, _, _ in blocks)
    digest = compute_digest(segment)
    references = []
    offset = 0
    for content, row_count, nonzero_count in blocks:
        location = BlobRange(digest, offset, len(content), compute_digest(content))
        references.append(BlockReference(location, row_count, nonzero_count))
        offset += len(content)
    summary = join_summaries([run.summary for run in runs])
    groups = defaultdict(list)
    for run in runs:
        for interval, interval_summary in run.interval_summaries.items():
            groups[interval].append(interval_summary)
    intervals = {interval: join_summaries(group) for interval, group in groups.items()}
    return Segment(
        tuple(references), summary, intervals, digests, encode_sketch(sketch), memoryview(segment)
    )
