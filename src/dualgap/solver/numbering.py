"""Compact numbering of a worker's features, frequent ones first.

The pass is limited by cache and TLB misses on feature records, so frequent features should share
few pages. Features of similar frequency stay in order of first occurrence, which keeps those that
occur together adjacent.
"""

import numpy as np

from dualgap.kernels import compile_kernel
from dualgap.solver.arrays import Indices
from dualgap.solver.intrinsics import prefetch_upcoming

_SAMPLE_RUN_LENGTH = 1024
_MIN_SAMPLE_STRIDE = 16
_MAX_SAMPLE_SIZE = 8_000_000
_HASH_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


def number_features(parts: list[Indices], feature_count: int) -> tuple[Indices, list[int]]:
    """Replace each feature index in parts, which must be below feature_count, by a record index.

    Return each record's feature, and the number of records after each part.
    """
    table, features = _allocate_table(sum(len(part) for part in parts), feature_count)
    record_count, record_counts = 0, []
    for part in parts:
        for indices in (_list_frequent_features(part, feature_count), part):
            record_count = _assign_records(indices, feature_count, table, features, record_count)
        record_counts.append(record_count)
    return features[:record_count], record_counts


def _allocate_table(entry_count: int, feature_count: int) -> tuple[Indices, Indices]:
    """The table has a slot per feature, or is a hash table if that is smaller."""
    table = np.zeros(min(feature_count, 2 * entry_count), np.uint32)
    return table, np.empty(min(feature_count, entry_count), np.uint32)


def _list_frequent_features(indices: Indices, feature_count: int) -> Indices:
    """Return the features of a sample of indices, by descending binary logarithm of their count."""
    runs = indices[: len(indices) - len(indices) % _SAMPLE_RUN_LENGTH]
    stride = max(_MIN_SAMPLE_STRIDE, len(indices) // _MAX_SAMPLE_SIZE)
    sample = runs.reshape(-1, _SAMPLE_RUN_LENGTH)[::stride].flatten()
    table, features = _allocate_table(len(sample), feature_count)
    _assign_records(sample, feature_count, table, features, 0)
    _, exponents = np.frexp(np.bincount(sample))
    return features[np.argsort(-exponents.astype(np.int8), kind="stable")]


@compile_kernel()
def _assign_records(
    indices: Indices, feature_count: int, table: Indices, features: Indices, record_count: int
) -> int:
    """Renumber indices and return the new record count. A slot holds 0, or a record index + 1."""
    slot_count = np.uint64(len(table))
    for entry in range(len(indices)):
        feature = indices[entry]
        slot = np.uint64(feature)
        if len(table) == feature_count:
            prefetch_upcoming(table, indices, entry)
        else:
            slot = (slot * _HASH_MULTIPLIER >> np.uint64(32)) * slot_count >> np.uint64(32)
            while table[slot] and features[table[slot] - np.uint64(1)] != feature:
                slot = (slot + np.uint64(1)) % slot_count
        if not table[slot]:
            features[record_count] = feature
            record_count += 1
            table[slot] = record_count
        indices[entry] = table[slot] - 1
    return record_count
