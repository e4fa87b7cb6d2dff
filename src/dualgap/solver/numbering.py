"""Compact numbering of a worker's features, in order of first occurrence.

The pass is limited by cache and TLB misses on feature records. In this order, frequent features
share few pages, and features that occur together are adjacent.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from dualgap.kernels import compile_kernel
from dualgap.solver.arrays import Indices
from dualgap.solver.intrinsics import prefetch_upcoming

_HASH_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)
# A table with a slot per feature is five times as fast as a hash table, so it may be larger.
_MAX_SLOTS_PER_RECORD = 32


class FeatureNumbering:
    """Gives each feature index below feature_count a record index, which never changes."""

    def __init__(self, feature_count: int) -> None:
        self.record_count = 0
        self._feature_count = feature_count
        self._features: Indices = np.zeros(0, np.uint32)
        self.release_table()

    def get_features(self) -> Indices:
        """Return the feature index of each record."""
        return self._features[: self.record_count]

    def release_table(self) -> None:
        """Free the memory that only renumber_indices needs. Its next call restores the table."""
        self._table: Indices = np.zeros(0, np.uint32)

    def renumber_indices(self, indices: Indices) -> None:
        """Replace each feature index by its record index."""
        max_count = min(self._feature_count, self.record_count + len(indices))
        self._features = extend_array(self._features, self.record_count, max_count)
        if len(self._table) < min(self._feature_count, 2 * max_count):
            is_hashed = self._feature_count > _MAX_SLOTS_PER_RECORD * max_count
            self._table = np.zeros(4 * max_count if is_hashed else self._feature_count, np.uint32)
            self._assign_records(self.get_features().copy(), 0)
        self._assign_records(indices, self.record_count)

    def _assign_records(self, indices: Indices, record_count: int) -> None:
        is_hashed = len(self._table) < self._feature_count
        self.record_count = _assign_records(
            indices, is_hashed, self._table, self._features, record_count
        )


def extend_array(array: NDArray[Any], used_count: int, min_count: int) -> NDArray[Any]:
    """Return at least min_count elements: those in use, then zeros that occupy no memory yet."""
    if len(array) >= min_count:
        return array
    extended = np.zeros(2 * min_count, array.dtype)
    extended[:used_count] = array[:used_count]
    return extended


@compile_kernel()
def _assign_records(
    indices: Indices, is_hashed: bool, table: Indices, features: Indices, record_count: int
) -> int:
    """Renumber indices and return the new record count. A slot holds 0, or a record index + 1."""
    slot_count = np.uint64(len(table))
    for entry in range(len(indices)):
        feature = indices[entry]
        slot = np.uint64(feature)
        if is_hashed:
            slot = (slot * _HASH_MULTIPLIER >> np.uint64(32)) * slot_count >> np.uint64(32)
            while table[slot] and features[table[slot] - np.uint64(1)] != feature:
                slot = (slot + np.uint64(1)) % slot_count
        else:
            prefetch_upcoming(table, indices, entry)
        if not table[slot]:
            features[record_count] = feature
            record_count += 1
            table[slot] = record_count
        indices[entry] = table[slot] - 1
    return record_count
