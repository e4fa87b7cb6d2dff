"""The stored form of duals: a snapshot followed by differences, one blob per worker and round.

A blob holds encoded chunks and then their index. Chunks are separate ranges, so the new owner of
one block reads about that block's duals and not all those of its previous owner.
"""

from collections.abc import Mapping, Sequence
from itertools import accumulate, pairwise

import msgspec
import numpy as np
from numpy.typing import NDArray

from dualgap.concurrency import run_blocking
from dualgap.protocol.manifest import Block, DualGroup
from dualgap.solver.codecs import decode_integers, encode_integers
from dualgap.solver.sweep import UNSET_DUAL
from dualgap.storage.blob_client import BlobClient, BlobRange
from dualgap.storage.digests import Digest, compute_digest

Duals = NDArray[np.int64]
MIN_CHUNK_ROWS = 65_536


class DualChunk(msgspec.Struct, frozen=True, array_like=True):
    block_keys: tuple[int, ...]
    row_counts: tuple[int, ...]
    offset: int
    length: int
    digest: Digest


class DualIndex(msgspec.Struct, frozen=True):
    """parent is the state that the chunks are added to, or None in a snapshot."""

    parent: Digest | None
    chunks: tuple[DualChunk, ...]


def split_duals(values: Duals, row_counts: Sequence[int]) -> list[Duals]:
    return [values[start:stop] for start, stop in pairwise(accumulate(row_counts, initial=0))]


def encode_duals(
    blocks: Sequence[Block], values: Duals, parent: Digest | None
) -> tuple[bytes, BlobRange]:
    """Return a blob with the concatenated values of blocks, and the range of its index."""
    payloads: list[bytes] = []
    chunks = []
    first_block = first_row = last_row = offset = 0
    for block_count, block in enumerate(blocks, start=1):
        last_row += block.reference.row_count
        if last_row - first_row < MIN_CHUNK_ROWS and block_count < len(blocks):
            continue
        members = blocks[first_block:block_count]
        payload = encode_integers(values[first_row:last_row])
        keys = tuple(member.key for member in members)
        row_counts = tuple(member.reference.row_count for member in members)
        chunks.append(DualChunk(keys, row_counts, offset, len(payload), compute_digest(payload)))
        payloads.append(payload)
        first_block, first_row, offset = block_count, last_row, offset + len(payload)
    index = msgspec.msgpack.encode(DualIndex(parent, tuple(chunks)))
    content = b"".join([*payloads, index])
    return content, BlobRange(compute_digest(content), offset, len(index), compute_digest(index))


async def read_duals(
    blobs: BlobClient,
    groups: Sequence[DualGroup],
    blocks: Mapping[int, Block] | Sequence[Block],
    timeout: float,
) -> dict[int, Duals]:
    """Return the duals of each block of groups by block id. blocks is indexed by block id."""
    links = [(group, location) for group in groups for location in group.chain]
    indices = await blobs.get_ranges([location for _, location in links], timeout)
    selected: list[tuple[DualChunk, dict[int, int]]] = []
    ranges = []
    for (group, location), index in zip(links, indices, strict=True):
        block_ids = {blocks[block_id].key: block_id for block_id in group.block_ids}
        for chunk in msgspec.msgpack.decode(index, type=DualIndex).chunks:
            if not block_ids.keys().isdisjoint(chunk.block_keys):
                selected.append((chunk, block_ids))
                ranges.append(BlobRange(location.blob, chunk.offset, chunk.length, chunk.digest))
    payloads = await blobs.get_ranges(ranges, timeout)

    def sum_chunks() -> dict[int, Duals]:
        duals: dict[int, Duals] = {}
        for group in groups:
            # A worker uses the views of one array without concatenating them.
            row_counts = [blocks[block_id].reference.row_count for block_id in group.block_ids]
            values = np.full(sum(row_counts), 0 if group.chain else UNSET_DUAL, np.int64)
            duals.update(zip(group.block_ids, split_duals(values, row_counts), strict=True))
        for (chunk, block_ids), payload in zip(selected, payloads, strict=True):
            parts = split_duals(decode_integers(payload), chunk.row_counts)
            for key, values in zip(chunk.block_keys, parts, strict=True):
                if key in block_ids:
                    duals[block_ids[key]] += values
        return duals

    return await run_blocking(sum_chunks)
