"""Chooses the dictionary of an import before any file is parsed, so that parsers never coordinate.

A poor choice costs only bytes and time. The choice depends only on the rows, so a repeated import
can reproduce a lost dictionary.
"""

import math
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from functools import partial
from typing import NamedTuple

from dualgap.client.datasets.sources import Source
from dualgap.errors import MissingBlobError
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
# A sample has equal parts from the starts of this many files, unless the parts would be shorter
# than MIN_SAMPLE_ROW_COUNT. It has more parts if the files are short.
SAMPLE_FILE_COUNT, MAX_SAMPLE_FILE_COUNT = 16, 256
READ_TIMEOUT = 30.0


class Sampler(NamedTuple):
    """The estimated size of a source, and its count_sample."""

    row_count: int
    count_sample: Callable[[int], Awaitable[SampleCounts]]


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
        samplers = [Sampler(x.description.estimated_row_count, x.count_sample) for x in sources]
        new_count = sum(item.row_count for item in samplers)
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


async def sample_sources(samplers: Sequence[Sampler], row_count: int) -> list[SampleCounts]:
    if not (samplers := [item for item in samplers if item.row_count]):
        return []
    mean_row_count = sum(item.row_count for item in samplers) / len(samplers)
    count = min(SAMPLE_FILE_COUNT, row_count // MIN_SAMPLE_ROW_COUNT)
    count = max(count, math.ceil(row_count / mean_row_count))
    count = min(count, len(samplers), MAX_SAMPLE_FILE_COUNT)
    selected = (samplers[(2 * index + 1) * len(samplers) // (2 * count)] for index in range(count))
    return await gather_results(item.count_sample(row_count // count) for item in selected)


async def _sample_last_blocks(
    blobs: BlobClient, partitions: Sequence[Partition], row_count: int
) -> SampleCounts:
    """Read about row_count rows, or fewer if they have many nonzeros."""
    locations, nonzero_count = [], 64 * row_count
    for partition in reversed(partitions[-MAX_SAMPLE_FILE_COUNT:]):
        if min(row_count, nonzero_count) > 0:
            block_list = await blobs.get_record(partition.block_list, BlockList, READ_TIMEOUT)
            for block in reversed(block_list.blocks):
                if min(row_count, nonzero_count) > 0:
                    locations.append(block.location)
                    row_count -= block.row_count
                    nonzero_count -= block.nonzero_count
    blocks = await BlockReader(blobs).read_blocks(locations, READ_TIMEOUT)
    return await run_blocking(lambda: count_sample(decode_stored_blocks(blocks)))
