"""The positions of a worker's features in one shard. Payloads have an element for each of them.

A worker announces a set once, as a whole or as a change of another one, and then names its digest.
Servers only cache sets, so a worker can always announce the whole set again.
"""

from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.kernels.arrays import Indices, Integers
from dualgap.solver.kernels.codecs import decode_indices, encode_indices
from dualgap.storage.digests import Digest, compute_digest

# The work for a smaller set takes less time than a switch to another thread and back.
MAX_INLINE_FEATURE_COUNT = 2**15


class Announcement(msgspec.Struct, frozen=True, array_like=True):
    """Names a set. Unless added is empty, it also defines it.

    The set has the added positions, and those of parent except at the removed indices. valued has
    the indices in the set of the features with values other than 1.
    is_temporary means that no later call needs the set, so the server does not keep it.
    """

    digest: Digest
    added: bytes = b""
    valued: bytes = b""
    parent: Digest | None = None
    removed: bytes = b""
    is_temporary: bool = False

    def count_bytes(self) -> int:
        return len(self.added) + len(self.valued) + len(self.removed)


class FeatureSet(NamedTuple):
    """A worker's form of a set. positions and valued are encoded as in an Announcement."""

    digest: Digest
    feature_count: int
    positions: bytes
    valued: bytes

    def announce_positions(self, is_temporary: bool = False) -> Announcement:
        return Announcement(self.digest, self.positions, self.valued, is_temporary=is_temporary)


class SetChange(NamedTuple):
    """removed has indices in the old set, and added in the new one."""

    removed: Indices
    added: Indices

    def move_values(self, values: NDArray[Any]) -> NDArray[Any]:
        """Return the 8-byte values of the old set in the order of the new one, or else 0."""
        return move_values(values.view(np.int64), self.removed, self.added).view(values.dtype)


def compute_set_digest(positions: Indices, valued_indices: Indices) -> Digest:
    parts = (compute_digest(item.data) for item in (positions, valued_indices))
    return compute_digest("".join(parts).encode())


def create_feature_set(positions: Indices, valued_indices: Indices) -> FeatureSet:
    digest = compute_set_digest(positions, valued_indices)
    return FeatureSet(digest, len(positions), *map(encode_indices, (positions, valued_indices)))


def compare_sets(old: FeatureSet, new: FeatureSet) -> tuple[SetChange, Announcement]:
    positions = decode_indices(new.positions)
    change = SetChange(*_compare_positions(decode_indices(old.positions), positions))
    added, removed = encode_indices(positions[change.added]), encode_indices(change.removed)
    return change, Announcement(new.digest, added, new.valued, old.digest, removed)


def decode_positions(announcement: Announcement, parent: Indices | None) -> Indices:
    """parent has the positions of announcement.parent, if it names one."""
    added = decode_indices(announcement.added)
    if parent is None:
        return added
    removed = decode_indices(announcement.removed)
    earlier_counts: Integers = parent.searchsorted(added)
    indices = earlier_counts - removed.searchsorted(earlier_counts) + np.arange(len(added))
    positions: Indices = move_values(parent, removed, indices.astype(np.uint32))
    positions[indices] = added
    return positions


@compile_kernel()
def _compare_positions(old: Indices, new: Indices) -> tuple[Indices, Indices]:
    removed, added = np.empty_like(old), np.empty_like(new)
    removed_count = added_count = index = 0
    for item in range(len(new)):
        while index < len(old) and old[np.uint64(index)] < new[item]:
            removed[removed_count], removed_count, index = index, removed_count + 1, index + 1
        if index < len(old) and old[np.uint64(index)] == new[item]:
            index += 1
        else:
            added[added_count], added_count = item, added_count + 1
    for item in range(index, len(old)):
        removed[removed_count], removed_count = item, removed_count + 1
    return removed[:removed_count].copy(), added[:added_count].copy()


@compile_kernel()
def move_values(values: NDArray[Any], removed: Indices, added: Indices) -> NDArray[Any]:
    """The result is values itself if the set is unchanged."""
    if not len(removed) + len(added):
        return values
    moved = np.empty(len(values) - len(removed) + len(added), values.dtype)
    source = target = removed_count = added_count = 0
    while target < len(moved):
        source_end = int(removed[removed_count]) if removed_count < len(removed) else len(values)
        target_end = int(added[added_count]) if added_count < len(added) else len(moved)
        count = min(
            source_end - source, target_end - target, len(values) - source, len(moved) - target
        )
        for index in range(count):
            moved[np.uint64(target + index)] = values[np.uint64(source + index)]
        source, target = source + max(0, count), target + max(0, count)
        if source == source_end and removed_count < len(removed):
            source, removed_count = source + 1, removed_count + 1
        elif target == target_end < len(moved):
            moved[target], target, added_count = 0, target + 1, added_count + 1
        elif target < len(moved):
            raise ValueError("the indices of a change do not ascend within their sets")
    return moved
