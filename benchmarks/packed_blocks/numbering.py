"""Maps a feature to its record: directly, by a bitmap with ranks, or by a hash table of ranks."""

from typing import NamedTuple

import numpy as np

from benchmarks.packed_blocks.dictionary import MULTIPLIER
from benchmarks.packed_blocks.primitives import count_ones
from dualgap.runtime.kernels import compile_inline_kernel, compile_kernel
from dualgap.solver.kernels.intrinsics import count_trailing_zeros, prefetch_element

DIRECT, BITMAP, HASHED = range(3)
LOW_MASK = 2**32 - 1


class Numbering(NamedTuple):
    """The high half of a word is a rank. The low half is 32 bits, or a feature plus 1."""

    kind: int
    words: np.ndarray
    shift: int = 0


@compile_inline_kernel
def locate_word(numbering, feature):
    if numbering.kind == HASHED:
        return np.uint64(feature) * MULTIPLIER >> np.uint64(numbering.shift)
    return np.uint64(feature >> 5)


@compile_inline_kernel
def find_slot(numbering, feature):
    index, words = locate_word(numbering, feature), numbering.words
    while (words[index] & LOW_MASK != feature + 1) & (words[index] != 0):
        index = np.uint64(np.int64(index) + 1 & len(words) - 1)
    return index


@compile_inline_kernel
def find_rank(numbering, feature):
    if numbering.kind == BITMAP:
        word = numbering.words[np.uint64(feature >> 5)]
        return (word >> 32) + count_ones(word & (1 << (feature & 31)) - 1)
    if numbering.kind == HASHED:
        return numbering.words[find_slot(numbering, feature)] >> 32
    return np.int64(feature)


@compile_kernel()
def add_ranks(words):
    count = 0
    for index in range(len(words)):
        bits = words[index] & LOW_MASK
        words[index] = count << 32 | bits
        count += count_ones(bits)
    return count


@compile_kernel()
def list_features(words, count):
    features, count = np.empty(count, np.uint32), 0
    for index in range(len(words)):
        bits = words[index] & LOW_MASK
        while bits:
            features[count] = 32 * index + count_trailing_zeros(bits)
            bits, count = bits & bits - 1, count + 1
    return features


@compile_kernel()
def insert_features(numbering, features):
    for rank in range(len(features)):
        upcoming = features[min(rank + 32, len(features) - 1)]
        prefetch_element(numbering.words, locate_word(numbering, upcoming))
        numbering.words[find_slot(numbering, features[rank])] = rank << 32 | features[rank] + 1


def create_hashed_numbering(features: np.ndarray) -> Numbering:
    bit_count = (2 * len(features) + 1).bit_length()
    numbering = Numbering(HASHED, np.zeros(2**bit_count, np.int64), 64 - bit_count)
    insert_features(numbering, features)
    return numbering
