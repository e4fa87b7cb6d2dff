"""Maps the ranks of a numbering to those of a superset, without knowing their features.

A rank grows by the number of features that were inserted before it. After a refresh, the table has
a sixteenth of the size of a bitmap, so its lookups need few page walks.
"""

from typing import NamedTuple

import numpy as np

from dualgap.runtime.intrinsics import count_ones, prefetch_element
from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.kernels.arrays import Indices, Integers, map_huge_pages
from dualgap.solver.kernels.threads import HUGE_PAGE_SIZE, Threads
from dualgap.solver.local.numbering import LOOKAHEAD, Numbering, list_added_ranks

# A byte has an offset within a range of ranks, or else _NO_OFFSET.
_MIN_RANGE_BITS, _MAX_RANGE_BITS, _NO_OFFSET = 4, 7, 0x80
_OFFSET_COUNT, _LOW_BITS, _HIGH_BITS = 4, 0x01010101, 0x80808080


class RankShifts(NamedTuple):
    """insertions has, for each added feature, the old rank that it precedes.

    A word describes 2^range_bits old ranks. Its high half is the number of earlier insertions, and
    its low bytes are the offsets of the first ones within the range. The last word has none.
    """

    words: Integers
    insertions: Indices
    range_bits: int


NO_SHIFTS = RankShifts(np.zeros(0, np.int64), np.zeros(0, np.uint32), 0)


def create_shifts(old: Numbering, new: Numbering, threads: Threads) -> RankShifts:
    added = list_added_ranks(old, new, threads)
    bits = (old.feature_count // max(1, len(added))).bit_length()
    bits = min(_MAX_RANGE_BITS, max(_MIN_RANGE_BITS, bits))
    count = (old.feature_count >> bits) + 2
    words = np.frombuffer(map_huge_pages(8 * count + -8 * count % HUGE_PAGE_SIZE), np.int64, count)
    added -= np.arange(len(added), dtype=np.uint32)
    shifts = RankShifts(words, added, bits)
    _fill_words(shifts)
    return shifts


@compile_kernel(_nrt=False)
def _fill_words(shifts: RankShifts) -> None:
    (words, insertions, bits), first = shifts, 0
    for index in range(len(words)):
        word, stop = first << 32 | _HIGH_BITS, first
        while stop < len(insertions) and insertions[stop] >> bits == index:
            if stop - first < _OFFSET_COUNT:
                word ^= (_NO_OFFSET | insertions[stop] & (1 << bits) - 1) << 8 * (stop - first)
            stop += 1
        words[index], first = word, stop


@compile_kernel(_nrt=False)
def shift_ranks(shifts: RankShifts, ranks: Indices, count: int) -> None:
    """Replace the first count ranks."""
    words, insertions, bits = shifts
    last, mask = len(words) - 2, (1 << bits) - 1
    for entry in range(min(count, LOOKAHEAD)):
        prefetch_element(words, ranks[entry] >> bits)
    for entry in range(count):
        prefetch_element(words, ranks[np.uint64(min(entry + LOOKAHEAD, count - 1))] >> bits)
        rank = ranks[np.uint64(entry)] + 0
        index = min(rank >> bits, last)
        word = words[np.uint64(index)]
        # The high bit of a byte remains set unless its offset exceeds that of rank.
        differences = ((rank & mask) * _LOW_BITS | _HIGH_BITS) - (word & 2**32 - 1)
        preceding_count = count_ones(differences & _HIGH_BITS)
        low = (word >> 32) + preceding_count
        if preceding_count == _OFFSET_COUNT:
            high = words[np.uint64(index + 1)] >> 32
            while low < high:
                middle = low + high >> 1
                low, high = (middle + 1, high) if insertions[middle] <= rank else (low, middle)
        ranks[np.uint64(entry)] = rank + low
