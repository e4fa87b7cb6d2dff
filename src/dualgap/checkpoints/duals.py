"""The stored form of duals: a snapshot followed by differences, one blob per worker and round.

A blob holds encoded chunks and then their index. Chunks are separate ranges, so the new owner of
one block reads about that block's duals and not all those of its previous owner. It then continues
its own chain, with a snapshot of that block alone.
"""

from bisect import bisect_left
from collections.abc import Mapping, Sequence
from functools import partial
from itertools import accumulate, chain, groupby, pairwise
from types import MappingProxyType
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from dualgap.runtime.concurrency import run_blocking
from dualgap.solver.kernels.codecs import decode_integers, encode_ranges
from dualgap.solver.kernels.threads import ONE_THREAD, Threads
from dualgap.solver.local.compact_duals import AnyDuals, concatenate_duals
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


class _ChunkRuns(NamedTuple):
    """Each run has a start in the chunk, a start in the duals of a group, and a row count."""

    chunk: DualChunk
    runs: list[list[int]]


async def read_duals(
    blobs: BlobClient,
    groups: Sequence[DualGroup],
    blocks: Mapping[int, Block] | Sequence[Block],
    timeout: float,
    initial: Mapping[DualGroup, AnyDuals] = MappingProxyType({}),
    threads: Threads = ONE_THREAD,
) -> list[DualArray]:
    """Return the duals of each of groups. blocks is indexed by block id.

    initial has the duals of some groups before their chain, which then omits earlier links.
    """

    def create_array(group: DualGroup) -> DualArray:
        members = [blocks[block_id] for block_id in group.block_ids]
        starts = [0, *accumulate(block.reference.row_count for block in members)]
        unset = np.broadcast_to(UNSET_DUAL, starts[-1])
        return DualArray([block.key for block in members], starts, unset)

    def locate_chunks() -> list[list[_ChunkRuns]]:
        decode_index = msgspec.msgpack.Decoder(DualIndex).decode
        return [
            _find_runs(decode_index(content).chunks, arrays[group_index])
            for (group_index, _), content in zip(links, indices, strict=True)
        ]

    def add_chunk(target: Duals, item: tuple[_ChunkRuns, Buffer]) -> None:
        (chunk, runs), values = item[0], decode_integers(item[1])
        for source, start, count in runs:
            if chunk.is_snapshot:
                target[start : start + count] = values[source : source + count]
            else:
                target[start : start + count] += values[source : source + count]

    def sum_chunks() -> list[DualArray]:
        targets: dict[int, Duals] = {}
        for (index, _), chunks in zip(links, selected, strict=True):
            if index not in targets:
                targets[index] = np.zeros(arrays[index].starts[-1], np.int64)
                if groups[index] in initial:
                    concatenate_duals([initial[groups[index]]]).copy_values(targets[index])
            # The chunks of one link have different blocks.
            items = zip(chunks, payloads, strict=False)
            threads.map_items(partial(add_chunk, targets[index]), items)
        return [
            array._replace(values=targets.get(index, array.values))
            for index, array in enumerate(arrays)
        ]

    arrays = list(map(create_array, groups))
    links = [(index, location) for index, group in enumerate(groups) for location in group.chain]
    indices = await blobs.get_ranges([location for _, location in links], timeout)
    selected = locate_chunks()
    ranges = [
        BlobRange(location.blob, chunk.offset, chunk.length, chunk.digest)
        for (_, location), chunks in zip(links, selected, strict=True)
        for chunk, _ in chunks
    ]
    payloads = iter(await blobs.get_ranges(ranges, timeout))
    return await run_blocking(sum_chunks)


def _find_runs(chunks: Sequence[DualChunk], array: DualArray) -> list[_ChunkRuns]:
    """Return the chunks with blocks of array, which may have a key as current and as retired."""
    keys = np.fromiter(chain.from_iterable(item.block_keys for item in chunks), np.uint64)
    counts = np.fromiter(chain.from_iterable(item.row_counts for item in chunks), np.int64)
    order, array_keys = keys.argsort(), np.array(array.keys, np.uint64)
    sources = order[keys.searchsorted(array_keys, sorter=order).clip(max=len(keys) - 1)]
    sources = sources[targets := np.flatnonzero(keys[sources] == array_keys)]
    first_blocks = np.cumsum([0, *(len(item.block_keys) for item in chunks)])
    chunk_indices = first_blocks.searchsorted(sources, "right") - 1
    is_first = (np.diff(sources, prepend=-2) != 1) | (np.diff(targets, prepend=-2) != 1)
    firsts = np.flatnonzero(is_first | (sources == first_blocks[chunk_indices]))
    first_rows = np.cumsum(counts) - counts
    runs = np.c_[
        (first_rows[sources] - first_rows[first_blocks[chunk_indices]])[firsts],
        np.array(array.starts)[targets[firsts]],
        np.add.reduceat(counts[sources], firsts),
    ]
    found: dict[int, _ChunkRuns] = {}
    for index, run in zip(chunk_indices[firsts].tolist(), runs.tolist(), strict=True):
        found.setdefault(index, _ChunkRuns(chunks[index], [])).runs.append(run)
    return list(found.values())
