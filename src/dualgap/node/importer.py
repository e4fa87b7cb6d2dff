"""Stores a file or in-memory rows as a partition: blocks, packed into segment blobs."""

import dataclasses
from collections.abc import Generator, Iterable, Iterator
from functools import partial
from pathlib import Path

import xxhash

from dualgap.concurrency import gather_results, run_blocking
from dualgap.data.blocks import encode_block, split_into_blocks
from dualgap.data.parallel import run_in_order
from dualgap.data.rows import Rows
from dualgap.data.specification import FeatureSpecification, ReadOptions
from dualgap.data.summary import RowSummary, merge_summaries, summarize_rows
from dualgap.errors import InvalidInputError
from dualgap.node.retries import retry_unavailable
from dualgap.protocol.import_planning import PartitionPlan, SourceDescription
from dualgap.protocol.records import BlockList, BlockReference, Partition
from dualgap.storage.blob_client import BlobClient, BlobRange
from dualgap.storage.digests import Digest, compute_digest

MAX_SEGMENT_BYTES = 16 * 2**20
HASH_CHUNK_BYTES = 2**20
FINGERPRINT_SAMPLE_BYTES = 2**16
PUT_TIMEOUT = 120.0
PUT_RETRY_SECONDS = 30.0


def compute_fingerprint(path: Path) -> Digest:
    """Return a cheap digest that changes when the file is modified or replaced.

    It includes both ends of the content, because machines that were started from one image can
    give different files the same inode number and times.
    """
    try:
        status = path.stat()
        with path.open("rb") as file:
            head = file.read(FINGERPRINT_SAMPLE_BYTES)
            file.seek(max(0, status.st_size - FINGERPRINT_SAMPLE_BYTES))
            tail = file.read(FINGERPRINT_SAMPLE_BYTES)
    except OSError as error:
        raise InvalidInputError(f"cannot read {path}: {error}") from error
    attributes = (status.st_ino, status.st_size, status.st_mtime_ns)
    return compute_digest(repr(attributes).encode() + head + tail)


def describe_file(path: Path, name: str, options: ReadOptions) -> SourceDescription:
    # Most workers never read a file, and do not pay for importing the readers.
    from dualgap.data.readers import estimate_row_count, read_feature_count, resolve_specification

    specification = resolve_specification(path, options)
    hasher = xxhash.xxh3_128()
    with path.open("rb", buffering=0) as file:
        buffer = memoryview(bytearray(HASH_CHUNK_BYTES))
        while byte_count := file.readinto(buffer):
            hasher.update(buffer[:byte_count])
    return SourceDescription(
        name.encode(errors="replace").decode(),
        hasher.hexdigest(),
        specification,
        estimate_row_count(path, options),
        read_feature_count(path, options),
    )


def read_unmodified_file(
    path: Path, options: ReadOptions, fingerprint: Digest, thread_count: int
) -> Iterator[Rows]:
    """Yield the file's rows, and raise at the end if they are not those that were described."""
    from dualgap.data.readers import read_rows

    yield from read_rows(path, options, thread_count)
    if compute_fingerprint(path) != fingerprint:
        raise InvalidInputError(f"{path} was modified during the import")


def describe_rows(rows: Rows, name: str, feature_count: int) -> SourceDescription:
    hasher = xxhash.xxh3_128(f"{rows.row_count}x{feature_count}".encode())
    for field in dataclasses.fields(rows):
        hasher.update(getattr(rows, field.name))
    return SourceDescription(
        name, hasher.hexdigest(), FeatureSpecification(), rows.row_count, feature_count
    )


async def write_partition(
    blobs: BlobClient, batches: Iterable[Rows], plan: PartitionPlan, thread_count: int
) -> Partition:
    """Store batches, encoding each segment while the previous one is written.

    The blobs are garbage unless AddPartitions commits the result.
    """
    encoder = _SegmentEncoder()
    segments = encoder.encode_segments(batches, plan.rows_per_block, thread_count)

    async def encode_segment() -> bytes | None:
        return await run_blocking(lambda: next(segments, None))

    async def put_segment(content: bytes) -> None:
        await retry_unavailable(
            lambda: blobs.put_blob(content, plan.stamp, PUT_TIMEOUT), PUT_RETRY_SECONDS
        )

    try:
        segment = await encode_segment()
        while segment is not None:
            segment, _ = await gather_results([encode_segment(), put_segment(segment)])
    finally:
        await run_blocking(segments.close)
    block_list = BlockList(tuple(encoder.blocks))
    digest = await retry_unavailable(
        lambda: blobs.put_record(block_list, plan.stamp, PUT_TIMEOUT), PUT_RETRY_SECONDS
    )
    summary = merge_summaries(encoder.summaries)
    feature_count = max(plan.source.feature_count, summary.feature_count)
    return Partition(
        plan.identity, plan.source.name, digest, summary, feature_count, plan.negative_sampling_rate
    )


@dataclasses.dataclass(frozen=True)
class _EncodedBlock:
    content: bytes
    row_count: int
    nonzero_count: int


def _encode_rows(rows: Rows) -> _EncodedBlock:
    return _EncodedBlock(encode_block(rows), rows.row_count, rows.nonzero_count)


class _SegmentEncoder:
    """blocks and summaries are complete once encode_segments is exhausted."""

    def __init__(self) -> None:
        self.blocks: list[BlockReference] = []
        self.summaries: list[RowSummary] = []

    def encode_segments(
        self, batches: Iterable[Rows], rows_per_block: int, thread_count: int
    ) -> Generator[bytes, None, None]:
        """A segment exceeds MAX_SEGMENT_BYTES only if it consists of one block."""
        members: list[_EncodedBlock] = []
        byte_count = 0
        blocks = split_into_blocks(self._summarize_batches(batches), rows_per_block)
        for block in run_in_order((partial(_encode_rows, rows) for rows in blocks), thread_count):
            if members and byte_count + len(block.content) > MAX_SEGMENT_BYTES:
                yield self._pack_segment(members)
                members, byte_count = [], 0
            members.append(block)
            byte_count += len(block.content)
        if members:
            yield self._pack_segment(members)

    def _summarize_batches(self, batches: Iterable[Rows]) -> Iterator[Rows]:
        for rows in batches:
            self.summaries.append(summarize_rows(rows))
            yield rows

    def _pack_segment(self, members: list[_EncodedBlock]) -> bytes:
        segment = b"".join(block.content for block in members)
        digest = compute_digest(segment)
        offset = 0
        for block in members:
            location = BlobRange(digest, offset, len(block.content), compute_digest(block.content))
            self.blocks.append(BlockReference(location, block.row_count, block.nonzero_count))
            offset += location.length
        return segment
