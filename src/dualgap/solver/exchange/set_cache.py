"""The feature sets that workers have announced to a server. They belong to no job."""

import numpy as np

from dualgap.errors import UnknownFeatureSetError
from dualgap.runtime.intrinsics import count_ones
from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.exchange.feature_sets import Announcement, compute_set_digest, decode_positions
from dualgap.solver.kernels.arrays import Indices, Integers
from dualgap.solver.kernels.codecs import accumulate_values, decode_indices
from dualgap.solver.local.numbering import Numbering, create_hash_table, find_rank
from dualgap.storage.digests import Digest, compute_digest

_OBJECT_BYTE_COUNT = 1024
# A hash table takes about this many words, and its lookups are not sequential.
_MAX_WORDS_PER_FEATURE = 4


def create_numbering(features: Indices) -> Numbering:
    """features are distinct, and ascend."""
    word_count = int(features[-1]) // 32 + 2 if len(features) else 1
    if word_count > _MAX_WORDS_PER_FEATURE * len(features) + 1:
        return create_hash_table(features)
    return Numbering(_create_bitmap(features, word_count), len(features))


@compile_kernel()
def _create_bitmap(features: Indices, word_count: int) -> Integers:
    words, rank = np.zeros(word_count, np.int64), 0
    for feature in features:
        words[feature >> 5] |= 1 << (feature & 31)
    for index in range(word_count):
        words[index], rank = rank << 32 | words[index], rank + count_ones(words[index])
    return words


class ColumnIndex:
    """Finds positions among a shard's columns, in a time that does not depend on their number."""

    def __init__(self, positions: Indices) -> None:
        self.digest, self.numbering = compute_digest(positions.data), create_numbering(positions)


class _Gaps:
    """Ascending indices, in about a byte each."""

    def __init__(self, indices: Indices) -> None:
        """This overwrites indices."""
        max_gap = _subtract_neighbors(indices)
        self.values = indices.astype(np.min_scalar_type(max_gap))

    def list_indices(self) -> Indices:
        return accumulate_values(self.values.astype(np.uint32))


class AnnouncedSet:
    """parent is the set that announcement.parent names. Any thread may call the methods."""

    def __init__(self, announcement: Announcement, parent: "AnnouncedSet | None" = None) -> None:
        parent_positions = parent._positions.list_indices() if parent else None
        positions = decode_positions(announcement, parent_positions)
        self.valued_indices = decode_indices(announcement.valued)
        if compute_set_digest(positions, self.valued_indices) != announcement.digest:
            raise ValueError(f"the announced positions do not have digest {announcement.digest}")
        self.feature_count = len(positions)
        self._positions: _Gaps = _Gaps(positions)
        # The digest of the columns, the ranks, and the indices of the positions without a column.
        self._ranks: tuple[Digest, _Gaps, Indices] | None = None
        self.byte_count = 2 * self._positions.values.nbytes + self.valued_indices.nbytes

    def find_ranks(self, columns: ColumnIndex) -> Indices:
        """A position without a column has the rank columns.numbering.feature_count."""
        if (cached := self._ranks) is None or cached[0] != columns.digest:
            ranks = self._positions.list_indices()
            missing = _replace_positions(columns.numbering, ranks)
            self._ranks = cached = columns.digest, _Gaps(ranks), missing
        ranks = cached[1].list_indices()
        ranks[cached[2]] = columns.numbering.feature_count
        return ranks


@compile_kernel()
def _subtract_neighbors(indices: Indices) -> int:
    """Replace each index by its distance from the previous one, and return the largest."""
    previous = max_gap = np.uint32(0)
    for item in range(len(indices)):
        previous, gap = indices[item], np.uint32(indices[item] - previous)
        indices[item], max_gap = gap, max(max_gap, gap)
    return int(max_gap)


@compile_kernel()
def _replace_positions(columns: Numbering, positions: Indices) -> Indices:
    """Replace them by ranks. Return the indices of those without a column, which repeat a rank."""
    missing, count, last_rank = np.empty_like(positions), 0, 0
    for index in range(len(positions)):
        rank = find_rank(columns, positions[index])
        if rank == columns.feature_count:
            missing[count], count, rank = index, count + 1, last_rank
        positions[index] = last_rank = rank
    return missing[:count].copy()


class FeatureSetCache:
    """Evicts the least recently used sets beyond capacity bytes. Only one thread may use it."""

    def __init__(self, capacity: float) -> None:
        self.capacity, self.byte_count = capacity, 0
        self._sets: dict[Digest, AnnouncedSet] = {}

    def find_set(self, announcement: Announcement) -> AnnouncedSet | None:
        """Return None if announcement defines a set that is not cached."""
        if found := self._sets.pop(announcement.digest, None):
            self._sets[announcement.digest] = found
            if announcement.is_temporary and not announcement.added:
                self._remove_set(announcement.digest)
        elif not announcement.added:
            raise UnknownFeatureSetError(f"feature set {announcement.digest} is not cached")
        return found

    def get_parent(self, announcement: Announcement) -> AnnouncedSet | None:
        return self.find_set(Announcement(announcement.parent)) if announcement.parent else None

    def add_set(self, announcement: Announcement, features: AnnouncedSet) -> None:
        """A set replaces its parent."""
        if not announcement.is_temporary:
            self._remove_set(announcement.parent)
            self._remove_set(announcement.digest)
            self._sets[announcement.digest] = features
            self.byte_count += features.byte_count + _OBJECT_BYTE_COUNT
            self.set_capacity(self.capacity)

    def set_capacity(self, capacity: float) -> None:
        self.capacity = capacity
        while self.byte_count > capacity:
            self._remove_set(next(iter(self._sets)))

    def _remove_set(self, digest: Digest | None) -> None:
        if features := self._sets.pop(digest or "", None):
            self.byte_count -= features.byte_count + _OBJECT_BYTE_COUNT
