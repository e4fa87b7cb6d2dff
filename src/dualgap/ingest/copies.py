"""Finds the partitions whose rows are all in another one, at its start."""

import itertools
import re
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Collection, Hashable, Iterator, Sequence
from contextlib import suppress
from typing import NamedTuple

from dualgap.errors import MissingBlobError
from dualgap.protocol.duplicates import get_rows_key
from dualgap.protocol.records import BlockList, Partition
from dualgap.rows.row_identity import RowIdentity, merge_digests, sketch_rows
from dualgap.runtime.concurrency import run_blocking
from dualgap.schema.specification import FeatureSpecification
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.stored_blocks import BlockReader, decode_stored_blocks

READ_TIMEOUT = 120.0
# The start of each suffix of a path's last component, as in log.1.gz and log-20260101.
SUFFIX_START = re.compile(r"[\W_](?<!/)(?=[^/]*$)")


class Copies(NamedTuple):
    """equal maps the index of a partition to the first one with the same rows.

    prefixes maps such a first index to that of the longest partition that starts with its rows.
    """

    equal: dict[int, int]
    prefixes: dict[int, int]


class _Candidate(NamedTuple):
    """A prefix sorts before the partitions that contain it."""

    row_count: int
    is_terminated: bool
    unterminated_length: int
    last_index: int
    first_index: int
    is_new: bool
    partition: Partition
    identity: RowIdentity

    def get_complete_rows(self) -> tuple[int, int]:
        """Return their count and digest. A single row is compared even if it is unterminated."""
        if self.is_terminated or self.row_count == 1:
            return self.row_count, self.identity.digest
        return self.row_count - 1, self.identity.digest_without_last_row

    def list_keys(self, is_prefix: bool) -> Iterator[Hashable]:
        """A prefix shares a key with the partitions that contain it.

        Unrelated logs can start with the same few rows, so those need equal or extended paths.
        """
        heads, name = self.identity.head_digests, self.partition.name
        yield from heads[-1:] if is_prefix else heads
        # Only the first of two head digests can depend on an unterminated row.
        if is_prefix and len(heads) > (not self.is_terminated):
            return
        first_row_hash = self.identity.first_row_hash
        yield first_row_hash, name
        yield first_row_hash, name, is_prefix
        for suffix in SUFFIX_START.finditer(name):
            yield first_row_hash, name[: suffix.start()], not is_prefix


async def find_copies(
    blobs: BlobClient,
    specification: FeatureSpecification,
    stored: Sequence[Partition],
    new: Sequence[Partition],
) -> Copies:
    """The indices refer to [*stored, *new]. Two stored partitions are not compared as prefixes.

    An appended one of new is only compared for equality. A prefix costs the read of one block.
    """
    equal, candidates = await run_blocking(_list_candidates, stored, new)
    prefixes: dict[int, int] = {}
    for longer, groups in await run_blocking(_group_candidates, candidates):
        if longer.first_index in prefixes:
            continue
        others = [
            other
            for group in groups
            for other in group[: bisect_left(group, longer)]
            if other.first_index not in prefixes
        ]
        digests = {
            longer.row_count: longer.identity.digest,
            longer.row_count - 1: longer.identity.digest_without_last_row,
        }
        if row_counts := {other.get_complete_rows()[0] for other in others} - digests.keys():
            with suppress(MissingBlobError):  # Lost rows contain no prefix.
                digests |= await _read_digests(blobs, specification, longer.partition, row_counts)
        for other in others:
            if other.get_complete_rows() in digests.items():
                prefixes[other.first_index] = longer.first_index
    return Copies(equal, prefixes)


def _list_candidates(
    stored: Sequence[Partition], new: Sequence[Partition]
) -> tuple[dict[int, int], list[_Candidate]]:
    """Return Copies.equal, and one candidate for each set of equal partitions, in order."""
    partitions, indices_by_rows = [*stored, *new], defaultdict(list)
    for index, partition in enumerate(partitions):
        if partition.summary.row_count:
            indices_by_rows[get_rows_key(partition)].append(index)
    equal, candidates = {}, []
    for first, *others in indices_by_rows.values():
        equal.update(dict.fromkeys(others, first))
        partition, is_new = partitions[first], first >= len(stored)
        if (identity := partition.row_identity) and not (is_new and partition.is_appended):
            lengths = [partitions[index].unterminated_length for index in (first, *others)]
            ending = 0 in lengths, 0 if 0 in lengths else max(length or 1 for length in lengths)
            order = partition.summary.row_count, *ending, max([first, *others])
            candidates.append(_Candidate(*order, first, is_new, partition, identity))
    return equal, sorted(candidates)


def _group_candidates(
    candidates: Sequence[_Candidate],
) -> list[tuple[_Candidate, list[list[_Candidate]]]]:
    """Return each candidate, longest first, with sorted groups that may have its prefixes."""
    counts = Counter(item.identity.first_row_hash for item in candidates)
    candidates = [item for item in candidates if counts[item.identity.first_row_hash] > 1]
    groups = defaultdict(list)
    for candidate in candidates:
        for key in candidate.list_keys(is_prefix=True):
            groups[key, candidate.is_new].append(candidate)
    result = []
    for longer in reversed(candidates):
        sides = (True, False) if longer.is_new else (True,)
        keys = itertools.product(longer.list_keys(is_prefix=False), sides)
        if shorter := [groups[key] for key in keys if key in groups and groups[key][0] < longer]:
            result.append((longer, shorter))
    return result


async def _read_digests(
    blobs: BlobClient,
    specification: FeatureSpecification,
    partition: Partition,
    row_counts: Collection[int],
) -> dict[int, int]:
    """Return the digest of the first n rows for at least each n in row_counts."""
    block_list = await blobs.get_record(partition.block_list, BlockList, READ_TIMEOUT)
    starts = [0, *itertools.accumulate(block.row_count for block in block_list.blocks)]
    digests = dict(zip(starts, (0, *block_list.row_digests), strict=False))
    reader = BlockReader(blobs)
    for row_count in sorted(row_counts):
        while row_count not in digests:
            index = bisect_left(starts, row_count) - 1
            while starts[index] not in digests:  # Earlier releases stored no row_digests.
                index -= 1
            start, stop = starts[index : index + 2]
            blocks = await reader.read_blocks([block_list.blocks[index].location], READ_TIMEOUT)
            rows = await run_blocking(decode_stored_blocks, blocks)
            _, block_digests = await run_blocking(sketch_rows, rows, specification)
            for count in (item - start for item in (*row_counts, stop) if start < item <= stop):
                block_digest = int(block_digests[count])
                digests[start + count] = merge_digests(digests[start], block_digest, count)
    return digests
