"""The stored form of duals: a snapshot followed by differences, one blob per worker and round.

A blob holds encoded chunks and then their index. Chunks are separate ranges, so the new owner of
one block reads about that block's duals and not all those of its previous owner. It then continues
its own chain, with a snapshot of that block alone.
"""

from bisect import bisect_left
from collections.abc import Mapping, Sequence
from itertools import accumulate, chain, groupby, pairwise
from types import MappingProxyType
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from dualgap.runtime.concurrency import run_blocking
from dualgap.solver.kernels.codecs import decode_integers, encode_ranges
from dualgap.solver.kernels.threads import ONE_THREAD, Threads
from dualgap.solver.local.compact_duals import AnyDuals, DualRange, concatenate_duals
from dualgap.solver.local.scans import UNSET_DUAL
from dualgap.storage.blob_client import BlobClient, BlobRange
from dualgap.storage.digests import Buffer, Digest, compute_digest
from dualgap.training.manifest import Block, DualGroup

Duals = NDArray[np.int64]

MIN_CHUNK_ROWS = 131_072
# A thread encodes the chunks of about this many rows together.
_BATCH_ROW_COUNT = 2**20


class DualChunk(msgspec.Struct, frozen=True, array_like=True):
    block_keys: tuple[int, ...]
    row_counts: tuple[int, ...]
    offset: int
    length: int
    digest: Digest
    # Its values replace those of earlier links. Otherwise they are added, at first to zeros.
    is_snapshot: bool = False


class DualIndex(msgspec.Struct, frozen=True):
    """parent is the state of the previous link, if there is one."""

    parent: Digest | None
    chunks: tuple[DualChunk, ...]


class DualArray(NamedTuple):
    """The concatenated duals of the blocks with keys. starts ends with the number of rows."""

    keys: list[int]
    starts: list[int]
    values: AnyDuals


class DualParent(NamedTuple):
    """values has the layout of a DualArray, and is_member marks the blocks that state covers."""

    state: Digest | None
    values: AnyDuals
    is_member: list[bool]


def encode_duals(duals: DualArray, parent: DualParent, threads: Threads) -> tuple[bytes, BlobRange]:
    """Return a blob of the duals, less those of parent, and the range of its index."""

    def encode_chunks(batch: list[slice]) -> list[tuple[bytes, Digest]]:
        starts = [duals.starts[part.start] for part in batch] + [duals.starts[batch[-1].stop]]
        rows = slice(starts[0], starts[-1])
        values = np.asarray(duals.values[rows])
        if parent.is_member[batch[0].start]:
            old_values = np.asarray(concatenate_duals([parent.values[rows]]))
            values = np.subtract(values, old_values, out=old_values)
        bounds = np.array(starts) - starts[0]
        payloads = encode_ranges(values, bounds[:-1], bounds[1:])
        return [(payload, compute_digest(payload)) for payload in payloads]

    def get_batch_key(part: slice) -> tuple[bool, int]:
        return parent.is_member[part.start], duals.starts[part.start] // _BATCH_ROW_COUNT

    keys, row_counts, bounds = duals.keys, tuple(np.diff(duals.starts).tolist()), [0]
    for stop in [*(np.flatnonzero(np.diff(parent.is_member)) + 1).tolist(), len(keys)]:
        while bounds[-1] < stop:
            row = duals.starts[bounds[-1]] + MIN_CHUNK_ROWS
            bounds.append(min(stop, bisect_left(duals.starts, row)))
    parts = [slice(*pair) for pair in pairwise(bounds)]
    batches = [list(batch) for _, batch in groupby(parts, get_batch_key)]
    payloads, digests = zip(*chain(*threads.map_items(encode_chunks, batches)), strict=True)
    offsets = list(accumulate(map(len, payloads), initial=0))
    chunks = tuple(
        DualChunk(
            tuple(keys[part]),
            row_counts[part],
            offset,
            len(payload),
            digest,
            is_snapshot=not parent.is_member[part.start],
        )
        for part, offset, payload, digest in zip(parts, offsets, payloads, digests, strict=False)
    )
    index_content = msgspec.msgpack.encode(DualIndex(parent.state, chunks))
    content = b"".join([*payloads, index_content])
    digest = compute_digest(index_content)
    return content, BlobRange(compute_digest(content), offsets[-1], len(index_content), digest)


async def read_duals(
    blobs: BlobClient,
    groups: Sequence[DualGroup],
    blocks: Mapping[int, Block] | Sequence[Block],
    timeout: float,
    initial: Mapping[int, DualRange] = MappingProxyType({}),
    threads: Threads = ONE_THREAD,
) -> dict[int, Duals]:
    """Return the duals of each block of groups by block id. blocks is indexed by block id.

    initial has the duals of some blocks before their group's chain, which then omits earlier links.
    """
    links = []
    for group in groups:
        block_ids: dict[int, list[int]] = {}
        for block_id in group.block_ids:  # A key may be both current and retired.
            block_ids.setdefault(blocks[block_id].key, []).append(block_id)
        links += [(block_ids, location) for location in group.chain]
    indices = await blobs.get_ranges([location for _, location in links], timeout)
    selected: list[list[tuple[DualChunk, dict[int, list[int]]]]] = []
    ranges = []
    for (block_ids, location), index in zip(links, indices, strict=True):
        chunks = msgspec.msgpack.decode(index, type=DualIndex).chunks
        chunks = tuple(item for item in chunks if not block_ids.keys().isdisjoint(item.block_keys))
        selected.append([(chunk, block_ids) for chunk in chunks])
        ranges += [
            BlobRange(location.blob, item.offset, item.length, item.digest) for item in chunks
        ]
    payloads = iter(await blobs.get_ranges(ranges, timeout))
    duals: dict[int, Duals] = {}

    def add_chunk(item: tuple[tuple[DualChunk, dict[int, list[int]]], Buffer]) -> None:
        (chunk, block_ids), payload = item
        values, bounds = decode_integers(payload), accumulate(chunk.row_counts, initial=0)
        for key, (start, stop) in zip(chunk.block_keys, pairwise(bounds), strict=True):
            for block_id in block_ids.get(key, ()):
                if chunk.is_snapshot:
                    duals[block_id][:] = values[start:stop]
                else:
                    duals[block_id] += values[start:stop]

    def sum_chunks() -> dict[int, Duals]:
        for group in groups:
            for block_id in group.block_ids:
                count = blocks[block_id].reference.row_count
                if block_id in initial:
                    array, start, stop = initial[block_id]
                    duals[block_id] = np.array(array[start:stop], np.int64)
                elif group.chain:
                    duals[block_id] = np.zeros(count, np.int64)
                else:
                    duals[block_id] = np.broadcast_to(UNSET_DUAL, count)
        for chunks in selected:  # Those of one link have different blocks.
            threads.map_items(add_chunk, zip(chunks, payloads, strict=False))
        return duals

    return await run_blocking(sum_chunks)
