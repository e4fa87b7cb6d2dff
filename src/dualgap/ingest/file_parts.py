"""Joins the parts of a large file, which several processes or workers write, into one partition."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import aclosing

import msgspec
from msgspec.structs import replace

from dualgap.errors import InvalidInputError
from dualgap.ingest.import_planning import PartitionPlan
from dualgap.ingest.importer import BlockRun, PartitionWriter, Segment, write_part
from dualgap.ingest.parser_pool import ParseReplies, ParseResult
from dualgap.protocol.records import Partition
from dualgap.rows.feature_presence import encode_presence, merge_presence
from dualgap.rows.row_identity import (
    decode_sketch,
    encode_sketch,
    load_merge_kernels,
    merge_digests,
    merge_sketches,
)
from dualgap.runtime.concurrency import gather_results, run_blocking
from dualgap.runtime.tasks import TaskSet
from dualgap.storage.blob_client import BlobClient

KERNEL_LOAD_DELAY = 0.1


class FilePart(msgspec.Struct, frozen=True):
    """Its segments are stored."""

    run: BlockRun
    result: ParseResult


async def write_replies(blobs: BlobClient, plan: PartitionPlan, replies: ParseReplies) -> FilePart:
    results = []

    async def read_segment() -> Segment | None:
        async for reply in replies:
            if isinstance(reply, Segment):
                return reply
            results.append(reply)
        return None

    async with aclosing(replies):
        return FilePart(await write_part(blobs, read_segment, plan), *results)


async def write_file(
    blobs: BlobClient, plan: PartitionPlan, write_file_part: Callable[[int], Awaitable[FilePart]]
) -> Partition:
    """Call write_file_part concurrently for each index.

    A block's key depends on its index, so a part is announced only after all earlier ones.
    """
    writer, part_count = PartitionWriter(blobs, plan), plan.source.part_count
    turns = [asyncio.Event() for _ in range(part_count + 1)]
    turns[0].set()

    async def add_part(index: int) -> ParseResult:
        try:
            part = await write_file_part(index)
        except InvalidInputError:
            await turns[index].wait()  # An earlier part may have the file's first invalid row.
            raise
        await turns[index].wait()
        run = part.run
        if run.blocks and writer.sketch:
            run = await run_blocking(_continue_run, writer.sketch, run)
        announce_blocks = writer.add_run(run)
        turns[index + 1].set()
        if part_count > 1:
            await announce_blocks()
        return part.result

    with TaskSet() as tasks:
        if part_count > 1:
            tasks.start_background_task(_preload_kernels())
        results = await gather_results(map(add_part, range(part_count)))
    presence = await run_blocking(merge_presence, [result.presence for result in results])
    return replace(
        await writer.write_block_list(),
        invalid_row_count=sum(result.invalid_row_count for result in results),
        stated_feature_count=results[-1].stated_feature_count,
        unterminated_length=results[-1].unterminated_length,
        feature_presence=encode_presence(presence) if presence else msgspec.UNSET,
    )


async def _preload_kernels() -> None:
    """This holds a client's GIL for 0.5 s, so the requests for the parts are sent first."""
    await asyncio.sleep(KERNEL_LOAD_DELAY)
    await run_blocking(load_merge_kernels)


def _continue_run(earlier_sketch: bytes, run: BlockRun) -> BlockRun:
    """Return run with the row_digests and the sketch that include the earlier rows."""
    earlier, row_count, digests = decode_sketch(earlier_sketch), 0, []
    for block, digest in zip(run.blocks, run.row_digests, strict=True):
        row_count += block.row_count
        digests.append(merge_digests(earlier.digest, digest, row_count))
    sketch = merge_sketches(earlier, decode_sketch(run.sketch))
    return replace(run, row_digests=digests, sketch=encode_sketch(sketch))
