"""Chooses the dictionary of an import before any file is parsed, so that parsers never coordinate.

A poor choice costs only bytes and time. The choice depends only on the rows, so a repeated import
can reproduce a lost dictionary.
"""

import math
from collections.abc import Sequence
from contextlib import suppress
from functools import partial

from dualgap.client.datasets.sources import SampleCounter, Source
from dualgap.errors import MissingBlobError
from dualgap.ingest.import_planning import SourceDescription
from dualgap.ingest.importer import retry_put
from dualgap.protocol.records import BlockList, Partition
from dualgap.rows.packed.dictionary import (
    MAX_SAMPLE_ROW_COUNT,
    Dictionary,
    SampleCounts,
    count_sample,
    decode_dictionary,
    select_dictionary,
)
from dualgap.runtime.concurrency import gather_results, run_blocking
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.digests import Digest
from dualgap.storage.stored_blocks import BlockReader, decode_stored_blocks

# A dictionary serves this fraction of a dataset, so a sliding window has about 8 recent ones.
MAX_REUSED_FRACTION = 1 / 8
SAMPLE_FRACTION = 1 / 16
MIN_SAMPLE_ROW_COUNT = 1024
# A sample has equal pieces from the starts of files or of their parts. It has more if those are
# shorter. A reader parses at least a chunk, and reads each piece in one thread.
PIECE_ROW_COUNT, MAX_PIECE_ROW_COUNT, MAX_PIECE_COUNT = 2**15, 2**16, 256
READ_TIMEOUT = 30.0


class ImportDictionaries:
    """Puts each dictionary that it returns with the import's write sequence.

    That includes one of a stored partition, because a concurrent deletion can release it.
    """

    def __init__(self, blobs: BlobClient, write_sequence: int) -> None:
        self._blobs, self._write_sequence = blobs, write_sequence
        self._written: dict[Digest, Dictionary | None] = {"": None}

    async def reuse_dictionary(self, digest: Digest) -> Dictionary | None:
        """Return None if no server supplies it."""
        if digest not in self._written:
            (content,) = await self._blobs.get_available_blobs([digest], READ_TIMEOUT)
            if content is None:
                self._written[digest] = None
            else:
                await self._write_dictionary(decode_dictionary(content))
        return self._written[digest]

    async def choose_dictionary(
        self, stored: Sequence[Partition], sources: Sequence[Source]
    ) -> Dictionary:
        """Return the dictionary for sources, which follow stored."""
        stored = [part for part in stored if part.summary.row_count]
        samplers = [(source.description, source.count_sample) for source in sources]
        new_count = sum(source.description.estimated_row_count for source in sources)
        total_count = new_count + sum(part.summary.row_count for part in stored)
        digest = stored[-1].dictionary if stored else ""
        used_count = sum(part.summary.row_count for part in stored if part.dictionary == digest)
        is_reusable = used_count + new_count <= MAX_REUSED_FRACTION * total_count
        if is_reusable and (dictionary := await self.reuse_dictionary(digest)):
            return dictionary
        row_count = compute_sample_size(total_count)
        samples = await sample_sources(samplers, row_count)
        if stored and new_count < row_count:
            with suppress(MissingBlobError):
                samples.append(
                    await _sample_last_blocks(self._blobs, stored, row_count - new_count)
                )
        return await self._write_dictionary(await run_blocking(select_dictionary, samples))

    async def _write_dictionary(self, dictionary: Dictionary) -> Dictionary:
        put = partial(self._blobs.put_blob, dictionary.content, self._write_sequence)
        await retry_put(self._blobs, put)
        self._written[dictionary.digest] = dictionary
        return dictionary


def compute_sample_size(row_count: int) -> int:
    return min(MAX_SAMPLE_ROW_COUNT, max(MIN_SAMPLE_ROW_COUNT, int(SAMPLE_FRACTION * row_count)))


async def sample_sources(
    samplers: Sequence[tuple[SourceDescription, SampleCounter]], row_count: int
) -> list[SampleCounts]:
    parts = [
        partial(count_rows, start)
        for source, count_rows in samplers
        for start in source.part_bounds[:-1] or (0,)
        if source.estimated_row_count
    ]
    if not parts:
        return []
    mean_row_count = sum(source.estimated_row_count for source, _ in samplers) / len(parts)
    count = math.ceil(row_count / min(mean_row_count, PIECE_ROW_COUNT))
    count = min(count, len(parts), MAX_PIECE_COUNT)
    selected = (parts[(2 * index + 1) * len(parts) // (2 * count)] for index in range(count))
    piece_row_count = min(row_count // count, MAX_PIECE_ROW_COUNT)
    return await gather_results(count_rows(piece_row_count) for count_rows in selected)


async def _sample_last_blocks(
    blobs: BlobClient, partitions: Sequence[Partition], row_count: int
) -> SampleCounts:
    """Read about row_count rows, or fewer if they have many nonzeros."""
    locations, nonzero_count = [], 64 * row_count
    for partition in reversed(partitions[-MAX_PIECE_COUNT:]):
        if min(row_count, nonzero_count) > 0:
            block_list = await blobs.get_record(partition.block_list, BlockList, READ_TIMEOUT)
            for block in reversed(block_list.blocks):
                if min(row_count, nonzero_count) > 0:
                    locations.append(block.location)
                    row_count -= block.row_count
                    nonzero_count -= block.nonzero_count
    blocks = await BlockReader(blobs).read_blocks(locations, READ_TIMEOUT)
    return await run_blocking(lambda: count_sample(decode_stored_blocks(blocks)))
