"""Maps a set of features to their ranks in ascending order.

A numbering is one array of words, whose high halves are ranks. In a bitmap, the low half has the
bits of 32 features, and the rank is that of the first. In a hash table with linear probing, it is a
feature plus 1. A feature outside the set has the rank count, so every array that is indexed by rank
has one spare element.
"""

import threading
from collections.abc import Callable
from typing import Any, NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from dualgap.runtime.intrinsics import (
    count_ones,
    count_trailing_zeros,
    get_array_address,
    move_bytes,
    prefetch_address,
    prefetch_to_level_2,
    set_bits,
)
from dualgap.runtime.kernels import compile_inline_kernel, compile_kernel
from dualgap.solver.kernels.arrays import Indices, Integers, allocate_aligned
from dualgap.solver.kernels.reusable_memory import ReusableMemory
from dualgap.solver.kernels.threads import Threads

# In entries. A miss with a nested page walk takes as long as many hits.
LOOKAHEAD = 48
_BITS_BATCH_SIZE, _WRITE_LOOKAHEAD = 2048, 16
# A set with at least this fraction of all features is a bitmap, which is then the smaller kind.
_MIN_BITMAP_DENSITY = 1 / 128
# A thread takes this many words of a bitmap, or features of a hash table, at a time.
_RANGE_LENGTH = 2**15
_RADIX_BITS = 11
_LOW_MASK, _MULTIPLIER = 2**32 - 1, np.uint64(0x9E3779B97F4A7C15)
Result = TypeVar("Result")


class Numbering(NamedTuple):
    """A hash table has 2^(64 - hash_shift) words, and its ascending features. A bitmap has neither,
    and its last word has no bit."""

    words: Integers
    feature_count: int
    hash_shift: int = 0
    features: Indices = np.zeros(0, np.uint32)


EMPTY_NUMBERING = Numbering(np.zeros(1, np.int64), 0)


class NumberingBuilder:
    """The union of base and of features below feature_limit. Any thread may add features.

    They are listed until they could fill a bitmap, so that a small set never allocates one.
    """

    def __init__(self, base: Numbering, feature_limit: int, threads: Threads) -> None:
        self._threads, self._lock = threads, threading.Lock()
        base_limit = int(base.features.max(initial=0)) if base.hash_shift else 0
        self._word_count = max(feature_limit, base_limit) // 32 + 2
        self._word_count = max(self._word_count, 0 if base.hash_shift else len(base.words))
        self._min_bitmap_count = 32 * self._word_count * _MIN_BITMAP_DENSITY
        self._lists: list[Indices] = []
        self._listed_count = 0
        self._words: Integers | None = None
        if base.hash_shift or base.feature_count < self._min_bitmap_count:
            self.add_features(list_features(base, threads))
        else:
            self._words = allocate_aligned((self._word_count,), np.dtype(np.int64))
            threads.copy_array(self._words[: len(base.words)], base.words)

    def add_features(self, features: Indices) -> None:
        with self._lock:
            self._lists.append(features)
            self._listed_count += len(features)
            if self._words is None and self._listed_count < self._min_bitmap_count:
                self._lists[-1] = features.copy()
                return
            if self._words is None:
                self._words = allocate_aligned((self._word_count,), np.dtype(np.int64))
            lists, self._lists = self._lists, []
        for item in lists:
            _set_feature_bits(self._words, item)

    def create_numbering(self, keeps_bitmap: bool = False) -> Numbering:
        """Unless keeps_bitmap, a sparse bitmap becomes a hash table, which is smaller."""
        if (words := self._words) is None:
            features = np.concatenate(self._lists, dtype=np.uint32, casting="unsafe")
            return create_hash_table(sort_features(features))
        parts = np.split(words, range(_RANGE_LENGTH, len(words), _RANGE_LENGTH))
        ranks = np.cumsum([0, *self._threads.map_items(lambda part: _add_ranks(part, 0), parts)])
        pairs = list(zip(parts, ranks.tolist(), strict=False))
        self._threads.map_items(lambda pair: _add_ranks(*pair), pairs[1:])
        bitmap = Numbering(words, int(ranks[-1]))
        if bitmap.feature_count < self._min_bitmap_count and not keeps_bitmap:
            return create_hash_table(list_features(bitmap, self._threads))
        return bitmap


def map_ranges(
    numbering: Numbering, function: Callable[[int, Indices], Result], threads: Threads
) -> list[Result]:
    """Return function(first rank, features) for consecutive ranges that cover the set."""
    words = numbering.words

    def call_function(start: int) -> Result:
        if numbering.hash_shift:
            return function(start, numbering.features[start : start + _RANGE_LENGTH])
        return function(int(words[start] >> 32), _list_bits(words, start, start + _RANGE_LENGTH))

    length = numbering.feature_count if numbering.hash_shift else len(words)
    return threads.map_items(call_function, range(0, max(1, length), _RANGE_LENGTH))


def list_features(numbering: Numbering, threads: Threads) -> Indices:
    return np.concatenate(map_ranges(numbering, lambda _, features: features, threads))


def move_rows(array: NDArray[Any], old: Numbering, new: Numbering, memory: ReusableMemory) -> Any:
    """Return the rows of array, which has the ranks of old, by those of its superset new.

    Other rows are 0. array must not be used afterwards, because its memory may be reused.
    """
    if not old.feature_count:
        return memory.allocate_zeros((new.feature_count + 1, *array.shape[1:]), array.dtype)
    added = list_added_ranks(old, new, memory.threads)
    moved = memory.extend_array(array, new.feature_count + 1)
    _insert_rows(moved.ctypes.data, moved.strides[0], new.feature_count, added)
    moved[added] = moved[-1] = 0
    return moved


def list_added_ranks(old: Numbering, new: Numbering, threads: Threads) -> Indices:
    """Return the ascending ranks in the superset new of the features that old lacks."""

    def search_range(start: int, features: Indices) -> Indices:
        is_added = find_feature_ranks(old, features) == old.feature_count
        return (start + np.flatnonzero(is_added)).astype(np.uint32)

    def compare_range(start: int) -> Indices:
        return _compare_bitmaps(old.words, new.words, start, start + 8 * _RANGE_LENGTH)

    if old.hash_shift or new.hash_shift:
        parts = map_ranges(new, search_range, threads)
    else:
        parts = threads.map_items(compare_range, range(0, len(new.words), 8 * _RANGE_LENGTH))
    if old.feature_count + sum(map(len, parts)) != new.feature_count:
        raise ValueError("the new numbering lacks features of the old one")
    return np.concatenate(parts)


@compile_inline_kernel
def _locate_word(numbering: Numbering, feature: int) -> Any:
    if numbering.hash_shift:
        return np.uint64(feature) * _MULTIPLIER >> np.uint64(numbering.hash_shift)
    return np.uint64(min(feature >> 5, len(numbering.words) - 1))


@compile_inline_kernel
def _probe_table(numbering: Numbering, feature: int) -> Any:
    index, words = _locate_word(numbering, feature), numbering.words
    while (words[index] & _LOW_MASK != feature + 1) & (words[index] != 0):
        index = np.uint64(np.int64(index) + 1 & len(words) - 1)
    return index


@compile_inline_kernel
def prefetch_word(numbering: Numbering, feature: Any) -> None:
    index = np.int64(_locate_word(numbering, feature + 0))
    prefetch_to_level_2(get_array_address(numbering.words) + 8 * index)


@compile_inline_kernel
def find_rank(numbering: Numbering, feature: Any) -> int:
    if numbering.hash_shift:
        word = numbering.words[_probe_table(numbering, feature + 0)]
        rank: int = word >> 32 if word else numbering.feature_count
        return rank
    word = numbering.words[_locate_word(numbering, feature + 0)]
    rank = (word >> 32) + count_ones(word & (1 << (feature & 31)) - 1)
    return rank if word >> (feature & 31) & 1 else numbering.feature_count


@compile_kernel(_nrt=False)
def replace_by_ranks(numbering: Numbering, features: Indices, count: int) -> bool:
    """Replace the first count features. Return whether the set has them all."""
    max_rank = -1
    for index in range(min(count, LOOKAHEAD)):
        prefetch_word(numbering, features[index])
    for index in range(count):
        prefetch_word(numbering, features[np.uint64(min(index + LOOKAHEAD, count - 1))])
        features[index] = rank = find_rank(numbering, features[index])
        max_rank = max(max_rank, rank)
    return max_rank < numbering.feature_count


def find_feature_ranks(numbering: Numbering, features: NDArray[Any]) -> Indices:
    ranks = features.astype(np.uint32)
    replace_by_ranks(numbering, ranks, len(ranks))
    return ranks


def create_hash_table(features: Indices) -> Numbering:
    """features are distinct, and ascend."""
    bit_count = (2 * len(features) + 1).bit_length()
    words = allocate_aligned((2**bit_count,), np.dtype(np.int64))
    table = Numbering(words, len(features), 64 - bit_count, features)
    _insert_features(table)
    return table


@compile_kernel()
def sort_features(features: Indices) -> Indices:
    """Return the distinct ones, ascending. np.sort takes five times as long as this radix sort."""
    source, target, mask = features.copy(), np.empty_like(features), 2**_RADIX_BITS - 1
    for shift in range(0, 32, _RADIX_BITS):
        offsets = np.zeros(mask + 2, np.uint32)
        for feature in source:
            offsets[np.uint64((feature >> shift & mask) + 1)] += 1
        for digit in range(mask):
            offsets[digit + 1] += offsets[digit]
        for feature in source:
            index = offsets[np.uint64(feature >> shift & mask)]
            target[index], offsets[np.uint64(feature >> shift & mask)] = feature, index + 1
        source, target = target, source
    count, previous = 0, -1
    for feature in source:
        target[np.uint64(count)] = feature
        count, previous = count + (feature != previous), feature + 0
    return target[:count].copy()


@compile_kernel()
def _insert_features(table: Numbering) -> None:
    features = table.features
    for rank in range(len(features)):
        prefetch_word(table, features[min(rank + LOOKAHEAD, len(features) - 1)])
        table.words[_probe_table(table, features[rank] + 0)] = rank << 32 | features[rank] + 1


@compile_kernel()
def _set_feature_bits(words: Integers, features: Indices) -> None:
    """Only new bits are set atomically, in a second loop that has taken their lines in advance."""
    address, max_feature = get_array_address(words), 32 * (len(words) - 1) - 1
    new = np.zeros(_BITS_BATCH_SIZE + LOOKAHEAD, np.int64)
    for start in range(0, len(features), _BITS_BATCH_SIZE):
        count = 0
        for index in range(start, min(len(features), start + _BITS_BATCH_SIZE)):
            upcoming = features[np.uint64(min(index + LOOKAHEAD, len(features) - 1))]
            prefetch_to_level_2(address + 8 * (upcoming >> 5))
            new[np.uint64(count)] = feature = min(features[np.uint64(index)], max_feature)
            count += 1 - (words[np.uint64(feature >> 5)] >> (feature & 31) & 1)
        for index in range(-_WRITE_LOOKAHEAD, count):
            prefetch_address(address + 8 * (new[np.uint64(index + _WRITE_LOOKAHEAD)] >> 5), True)
            if index >= 0:
                set_bits(address + 8 * (new[index] >> 5), 1 << (new[index] & 31))


@compile_kernel()
def _add_ranks(words: Integers, rank: int) -> int:
    for index in range(len(words)):
        bits = words[index] & _LOW_MASK
        words[index] = rank << 32 | bits
        rank += count_ones(bits)
    return rank


@compile_kernel()
def _list_bits(words: Integers, start: int, stop: int) -> Indices:
    stop, count = min(stop, len(words) - 1), 0
    features = np.empty((words[stop] >> 32) - (words[start] >> 32), np.uint32)
    for index in range(start, stop):
        bits = words[np.uint64(index)] & _LOW_MASK
        while bits:
            features[np.uint64(count)] = 32 * index + count_trailing_zeros(bits)
            bits, count = bits & bits - 1, count + 1
    return features


@compile_kernel()
def _compare_bitmaps(old: Integers, new: Integers, start: int, stop: int) -> Indices:
    """Return the ranks of the bits that only new has, in the words from start to stop."""
    stop, last, count = min(stop, len(new) - 1), len(old) - 1, 0
    ranks = np.empty((new[stop] >> 32) - (new[start] >> 32), np.uint32)
    for index in range(start, stop):
        word = new[np.uint64(index)]
        bits = word & ~old[np.uint64(min(index, last))] & _LOW_MASK
        while bits:
            ranks[np.uint64(count)] = (word >> 32) + count_ones(word & (bits & -bits) - 1)
            bits, count = bits & bits - 1, count + 1
    return ranks[:count].copy()


@compile_kernel()
def _insert_rows(address: int, row_size: int, row_count: int, indices: Indices) -> None:
    """Move the leading rows to the first row_count indices that are not among indices."""
    for count in range(len(indices), 0, -1):
        start = indices[count - 1] + 1
        target = address + row_size * start
        move_bytes(target, target - row_size * count, row_size * (row_count - start))
        row_count = start - 1
