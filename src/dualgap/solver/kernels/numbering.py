"""Numbers features consecutively in the order of their first occurrence."""

import numpy as np

from dualgap.kernels import compile_inline_kernel, compile_kernel
from dualgap.solver.kernels.arrays import Indices, Integers, Words, extend_array
from dualgap.solver.kernels.intrinsics import prefetch_element

MISSING = np.uint32(2**32 - 1)
_MAX_LOAD = 0.6
# In entries. A miss with a nested page walk takes as long as many hits.
_LOOKAHEAD = 48
_SHIFT, _ONE, _LOW_MASK = np.uint64(32), np.uint64(1), np.uint64(2**32 - 1)
_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


class FeatureNumbering:
    """A hash table with linear probing. A slot is 0, or (feature + 1) << 32 | number.

    find_numbers may run in several threads at once, but not during any other method.
    """

    def __init__(self) -> None:
        self.count = 0
        self._features: Indices = np.zeros(0, np.uint32)
        self._slots: Words = np.zeros(64, np.uint64)

    def get_features(self) -> Indices:
        """Return the feature of each number."""
        return self._features[: self.count]

    def find_numbers(self, features: Indices) -> tuple[Indices, Integers]:
        """Return the numbers of features, and the indices of those that are MISSING."""
        numbers = np.empty(len(features), np.uint32)
        _find_numbers(self._slots, features, numbers)
        return numbers, np.flatnonzero(numbers == MISSING)

    def add_missing(self, features: Indices, numbers: Indices, missing: Integers) -> None:
        """Complete the result of find_numbers, with new numbers where necessary."""
        if (max_count := self.count + len(missing)) > _MAX_LOAD * len(self._slots):
            self._slots = _rehash_slots(self._slots, int(1.6 * max_count / _MAX_LOAD))
        self._features = extend_array(self._features, max_count)
        self.count = _add_missing(
            self._slots, features, missing, numbers, self._features, self.count
        )

    def number_features(self, features: Indices) -> Indices:
        numbers, missing = self.find_numbers(features)
        self.add_missing(features, numbers, missing)
        return numbers


@compile_inline_kernel
def _hash_key(slots: Words, key: np.uint64) -> np.uint64:
    return np.uint64((key * _MULTIPLIER >> _SHIFT) * np.uint64(len(slots)) >> _SHIFT)


@compile_inline_kernel
def _find_slot(slots: Words, key: np.uint64) -> np.uint64:
    index = _hash_key(slots, key)
    while slots[index] and slots[index] >> _SHIFT != key:
        index = index + _ONE if index + _ONE < np.uint64(len(slots)) else np.uint64(0)
    return index


@compile_kernel()
def _find_numbers(slots: Words, features: Indices, numbers: Indices) -> None:
    for index in range(len(features)):
        upcoming = features[min(index + _LOOKAHEAD, len(features) - 1)]
        prefetch_element(slots, _hash_key(slots, upcoming + _ONE))
        slot = slots[_find_slot(slots, features[index] + _ONE)]
        numbers[index] = slot & _LOW_MASK if slot else MISSING


@compile_kernel()
def _add_missing(
    slots: Words, features: Indices, missing: Integers, numbers: Indices, known: Indices, count: int
) -> int:
    for index in range(len(missing)):
        upcoming = features[missing[min(index + _LOOKAHEAD, len(missing) - 1)]]
        prefetch_element(slots, _hash_key(slots, upcoming + _ONE))
        key = features[missing[index]] + _ONE
        position = _find_slot(slots, key)
        if not slots[position]:
            slots[position], known[count] = key << _SHIFT | np.uint64(count), key - _ONE
            count += 1
        numbers[missing[index]] = slots[position] & _LOW_MASK
    return count


def _rehash_slots(slots: Words, capacity: int) -> Words:
    new_slots = np.zeros(capacity, np.uint64)
    _copy_slots(slots, new_slots)
    return new_slots


@compile_kernel()
def _copy_slots(slots: Words, new_slots: Words) -> None:
    """The hash preserves the order of the slots, so both arrays are accessed sequentially."""
    for slot in slots:
        if slot:
            new_slots[_find_slot(new_slots, slot >> _SHIFT)] = slot
