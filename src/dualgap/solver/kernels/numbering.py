"""Numbers features consecutively in the order of their first occurrence."""

import numpy as np

from dualgap.runtime.intrinsics import prefetch_element
from dualgap.runtime.kernels import compile_inline_kernel, compile_kernel
from dualgap.solver.kernels.arrays import Indices, Integers, extend_array
from dualgap.solver.kernels.threads import ONE_THREAD, Threads

MISSING = np.uint32(2**32 - 1)
# In entries. A miss with a nested page walk takes as long as many hits.
_LOOKAHEAD = 48
_SHIFT, _MULTIPLIER = np.uint64(32), np.uint64(0x9E3779B97F4A7C15)


class FeatureNumbering:
    """A hash table with linear probing, whose slots hold a number or MISSING.

    Features below its capacity never collide, so it stops growing when it exceeds them all.

    find_numbers may run in several threads at once, but not during any other method.
    """

    def __init__(self, threads: Threads = ONE_THREAD) -> None:
        self.count, self._threads = 0, threads
        self._features: Indices = np.zeros(0, np.uint32)
        self._slots: Indices = np.full(1, MISSING)
        self._max_feature = 0

    def get_features(self) -> Indices:
        """Return the feature of each number."""
        return self._features[: self.count]

    def find_numbers(self, features: Indices) -> tuple[Indices, Integers]:
        """Return the numbers of features, and the indices of those that are MISSING."""
        numbers = _find_numbers(self._slots, self._features, self._max_feature, features)
        return numbers, np.flatnonzero(numbers == MISSING)

    def add_missing(self, features: Indices, numbers: Indices, missing: Integers) -> None:
        """Complete the result of find_numbers, with new numbers where necessary."""
        added, max_count = features[missing], self.count + len(missing)
        self._max_feature = int(added.max(initial=self._max_feature))
        self._features = extend_array(self._features, max_count, self._threads)
        if min(2 * max_count, self._max_feature + 1) > len(self._slots):
            bit_count = min(3 * max_count, self._max_feature).bit_length()
            self._slots = np.empty(2**bit_count, np.uint32)
            self._threads.copy_array(self._slots, MISSING)
            _add_features(self._slots, self._features, 0, self.get_features())
        numbers[missing], self.count = _add_features(self._slots, self._features, self.count, added)

    def number_features(self, features: Indices) -> Indices:
        numbers, missing = self.find_numbers(features)
        self.add_missing(features, numbers, missing)
        return numbers


@compile_inline_kernel
def _hash_feature(slots: Indices, feature: np.uint32) -> np.uint64:
    """len(slots) is a power of two, so the first term permutes the features below it."""
    mask = np.uint64(len(slots) - 1)
    return np.uint64(feature * _MULTIPLIER + ((feature & ~mask) * _MULTIPLIER >> _SHIFT) & mask)


@compile_inline_kernel
def _find_slot(slots: Indices, known: Indices, feature: np.uint32) -> np.uint64:
    index = _hash_feature(slots, feature)
    while slots[index] != MISSING and known[slots[index]] != feature:
        index = np.uint64(index + np.uint64(1) & np.uint64(len(slots) - 1))
    return index


@compile_kernel()
def _find_numbers(slots: Indices, known: Indices, max_feature: int, features: Indices) -> Indices:
    # numbers begins with the hashes, which a separate loop computes in vectors.
    numbers = np.zeros(len(features) + _LOOKAHEAD, np.uint32)
    for index in range(len(features)):
        numbers[index] = _hash_feature(slots, features[index])
    for index in range(len(features)):
        prefetch_element(slots, numbers[np.uint64(index + _LOOKAHEAD)])
        number = slots[numbers[index]]
        numbers[index] = number if features[index] <= max_feature else MISSING
    for index in range(len(features) if max_feature >= len(slots) else 0):
        prefetch_element(known, min(numbers[np.uint64(index + _LOOKAHEAD)], len(known)))
        if numbers[index] != MISSING and known[numbers[index]] != features[index]:
            numbers[index] = slots[_find_slot(slots, known, features[index])]
    return numbers[: len(features)]


@compile_kernel()
def _add_features(
    slots: Indices, known: Indices, count: int, features: Indices
) -> tuple[Indices, int]:
    """Return the numbers of features, and the new count of known ones."""
    numbers = np.empty_like(features)
    for index in range(len(features)):
        upcoming = features[min(index + _LOOKAHEAD, len(features) - 1)]
        prefetch_element(slots, _hash_feature(slots, upcoming))
        position = _find_slot(slots, known, features[index])
        if slots[position] == MISSING:
            slots[position], known[count] = count, features[index]
            count += 1
        numbers[index] = slots[position]
    return numbers, count
