"""Reads blocks of any release with their dictionaries, and decodes or converts them."""

import asyncio
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager
from functools import partial
from typing import NamedTuple

from dualgap.errors import DualgapError, UnavailableError
from dualgap.migrations.blocks.decoder import OLD_VERSIONS, decode_old_blocks
from dualgap.rows.blocks import split_into_blocks
from dualgap.rows.packed.dictionary import (
    EMPTY_DICTIONARY,
    MAX_SAMPLE_ROW_COUNT,
    Dictionary,
    create_dictionary,
    decode_dictionary,
)
from dualgap.rows.packed.encoder import encode_block
from dualgap.rows.packed.layout import read_header, read_version
from dualgap.rows.packed.reader import decode_block
from dualgap.rows.row_filter import Condition, ConditionList
from dualgap.rows.sparse_rows import Rows, concatenate_rows
from dualgap.runtime.concurrency import run_blocking
from dualgap.runtime.tasks import TaskCache
from dualgap.storage.blob_client import BlobClient, BlobRange
from dualgap.storage.digests import Buffer, Digest, compute_digest
from dualgap.storage.file_maps import find_map
from dualgap.storage.range_stream import create_whole_range

MAX_CACHED_DICTIONARY_COUNT, MAX_CACHED_CONDITION_LIST_COUNT = 64, 64
# A batch that is decoded has no more rows than if each had this stored size.
MIN_DECODED_ROW_BYTES = 32


class StoredBlock(NamedTuple):
    """dictionary is None for a block of format 1 or 3."""

    content: Buffer
    dictionary: Dictionary | None


class BlockReader:
    """Caches the dictionaries and the conditions that were used last."""

    def __init__(self, blobs: BlobClient) -> None:
        self._blobs = blobs
        self._dictionaries: dict[Digest, Dictionary] = {}
        self._read_lock = asyncio.Lock()
        self._condition_lists = TaskCache[Digest, ConditionList](MAX_CACHED_CONDITION_LIST_COUNT)

    async def read_conditions(self, digest: Digest, timeout: float) -> tuple[Condition, ...]:
        read_record = partial(self._blobs.get_record, digest, ConditionList, timeout)
        return (await self._condition_lists.get_result(digest, read_record)).conditions

    async def read_blocks(
        self, locations: Sequence[BlobRange], timeout: float
    ) -> list[StoredBlock]:
        contents = await self._blobs.get_ranges(locations, timeout)
        return await self.attach_dictionaries(contents, timeout)

    async def attach_dictionaries(
        self, contents: Sequence[Buffer], timeout: float
    ) -> list[StoredBlock]:
        """contents are blocks whose digests have been verified."""
        digests = list(map(read_dictionary_digest, contents))
        found = await self.read_dictionaries(list(filter(None, dict.fromkeys(digests))), timeout)
        return list(map(StoredBlock, contents, map(found.get, digests)))

    async def read_dictionaries(
        self, digests: Sequence[Digest], timeout: float
    ) -> dict[Digest, Dictionary]:
        cache = self._dictionaries
        async with self._read_lock:  # Concurrent batches usually need the same dictionary.
            found = {EMPTY_DICTIONARY.digest: EMPTY_DICTIONARY} | cache
            if missing := [create_whole_range(item) for item in digests if item not in found]:
                for content in await self._blobs.get_ranges(missing, timeout):
                    dictionary = await run_blocking(decode_dictionary, content)
                    found[dictionary.digest] = dictionary
            for digest in digests:
                cache.pop(digest, None)
                cache[digest] = found[digest]
            for digest in list(cache)[:-MAX_CACHED_DICTIONARY_COUNT]:
                del cache[digest]
        return {digest: found[digest] for digest in digests}


async def verify_maps(locations: Sequence[BlobRange], contents: Sequence[Buffer]) -> None:
    """Raise UnavailableError if a mapped content has changed since it was read."""

    def has_changed() -> bool:
        return any(compute_digest(content) != location.digest for location, content in pairs)

    pairs = [pair for pair in zip(locations, contents, strict=True) if find_map(pair[1])]
    if len(pairs) > 0 and await run_blocking(has_changed):
        raise UnavailableError("a cache file was damaged while its blocks were read")


@asynccontextmanager
async def verify_afterwards(
    locations: Sequence[BlobRange], blocks: Sequence[StoredBlock]
) -> AsyncIterator[None]:
    """Guard the reading of headers and of earlier formats, which have no checksum as tiles do."""
    contents = [block.content for block in blocks]
    try:
        yield
    except DualgapError:
        await verify_maps(locations, contents)
        raise
    await verify_maps(locations, contents)


def read_dictionary_digest(content: Buffer) -> Digest:
    """Return an empty digest for a block of format 1 or 3."""
    return "" if read_version(content) in OLD_VERSIONS else read_header(content).dictionary


def decode_stored_blocks(blocks: Sequence[StoredBlock]) -> Rows:
    """Return the rows of all blocks in order, or raise InvalidInputError."""
    if not any(block.dictionary for block in blocks):
        return decode_old_blocks([block.content for block in blocks])
    return concatenate_rows(
        [
            decode_block(content, dictionary) if dictionary else decode_old_blocks([content])
            for content, dictionary in blocks
        ]
    )


def create_local_dictionary(blocks: Sequence[StoredBlock]) -> Dictionary:
    """Return one for convert_blocks, from the first rows of the blocks of formats 1 and 3."""
    batches = (decode_old_blocks([item.content]) for item in blocks if not item.dictionary)
    sample = next(split_into_blocks(batches, MAX_SAMPLE_ROW_COUNT), None)
    return create_dictionary(sample) if sample else EMPTY_DICTIONARY


def convert_blocks(
    blocks: Sequence[StoredBlock], dictionary: Dictionary | None = None
) -> list[StoredBlock]:
    """Return the same rows in format 4. Older blocks are encoded with dictionary, or a new one."""
    local = dictionary or create_local_dictionary(blocks)
    return [
        block
        if block.dictionary
        else StoredBlock(encode_block(decode_old_blocks([block.content]), local), local)
        for block in blocks
    ]
