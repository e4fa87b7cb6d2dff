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
        """Return the numbers of features, and the indices of those that have none yet."""
        return _find_numbers(self._slots, features)

    def add_missing(self, features: Indices, numbers: Indices, missing: Integers) -> None:
        """Complete the result of find_numbers, with new numbers where necessary."""
        if (max_count := self.count + len(missing)) > _MAX_LOAD * len(self._slots):
            slots, self._slots = self._slots, np.zeros(int(1.6 * max_count / _MAX_LOAD), np.uint64)
            _copy_slots(slots, self._slots)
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
def _find_numbers(slots: Words, features: Indices) -> tuple[Indices, Integers]:
    # numbers begins with the hashes, which a separate loop computes in vectors.
    numbers = np.zeros(len(features) + _LOOKAHEAD, np.uint32)
    for index in range(len(features)):
        numbers[index] = _hash_key(slots, features[index] + _ONE)
    missing, missing_count = np.empty(len(features), np.int64), np.uint64(0)
    for index in range(len(features)):
        prefetch_element(slots, numbers[np.uint64(index + _LOOKAHEAD)])
        slot, key = slots[numbers[index]], features[index] + _ONE
        if slot >> _SHIFT != key:
            slot = slots[_find_slot(slots, key)]
            missing[missing_count] = index
            missing_count += np.uint64(slot == 0)
        numbers[index] = slot & _LOW_MASK
    return numbers[: len(features)], missing[:missing_count]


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


@compile_kernel()
def _copy_slots(slots: Words, new_slots: Words) -> None:
    """The hash preserves the order of the slots, so both arrays are accessed sequentially.

    Lower numbers are more frequent, so they displace higher ones and are found at the first probe.
    """
    for slot in slots:
        index = _hash_key(new_slots, slot >> _SHIFT)
        while slot:
            if not new_slots[index] or new_slots[index] & _LOW_MASK > slot & _LOW_MASK:
                new_slots[index], slot = slot, new_slots[index]
            index = index + _ONE if index + _ONE < np.uint64(len(new_slots)) else np.uint64(0)
