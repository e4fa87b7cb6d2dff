"""A numbering gives each feature of its set the index in the sorted set."""

import tracemalloc

import numpy as np
import pytest

from dualgap.solver.kernels.reusable_memory import ReusableMemory
from dualgap.solver.kernels.threads import Threads
from dualgap.solver.local.numbering import (
    EMPTY_NUMBERING,
    NumberingBuilder,
    find_feature_ranks,
    list_features,
    move_rows,
)

THREADS = Threads(3)


def extend_numbering(base, features, limit, keeps_bitmap=False):
    builder = NumberingBuilder(base, limit, THREADS)
    THREADS.map_items(builder.add_features, np.array_split(features.astype(np.uint32), 7))
    return builder.create_numbering(keeps_bitmap)


def check_ranks(numbering, expected, random):
    assert np.array_equal(list_features(numbering, THREADS), expected)
    features = np.r_[expected, expected + 1, random.integers(0, 2**30, 1000), 0, 2**30]
    ranks = np.where(np.isin(features, expected), expected.searchsorted(features), len(expected))
    assert np.array_equal(find_feature_ranks(numbering, features), ranks)


@pytest.mark.parametrize(
    "steps",
    [
        [(0, 0, False), (1, 1, True), (50, 64, True)],
        [(100, 2**22, False), (200_000, 2**22, True), (10, 2**21, True), (10, 2**30, False)],
        [(100_000, 2**30, False), (10, 100, False)],
    ],
)
def test_ranks_ascend_and_rows_follow_their_features(steps):
    random, numbering, expected = np.random.default_rng(0), EMPTY_NUMBERING, np.zeros(0, int)
    for count, limit, is_bitmap in steps:
        features, rows = random.integers(0, max(1, limit), count), np.c_[expected, -expected]
        old, numbering = numbering, extend_numbering(numbering, features, limit)
        known, expected = expected, np.union1d(expected, features)
        assert bool(numbering.hash_shift) != is_bitmap
        check_ranks(numbering, expected, random)
        moved = move_rows(np.r_[rows, [[5, 5]]], old, numbering, ReusableMemory(THREADS))
        values = np.append(expected * np.isin(expected, known), 0)
        assert np.array_equal(moved, np.c_[values, -values])


def test_features_that_differ_only_in_their_high_bits_are_distinct():
    features = np.arange(1024) << 20
    numbering = extend_numbering(EMPTY_NUMBERING, features, 2**30)
    check_ranks(numbering, features, np.random.default_rng(0))


@pytest.mark.parametrize("keeps_bitmap", [False, True])
def test_few_features_that_repeat_often_keep_no_bitmap_by_default(keeps_bitmap):
    features = np.arange(100) * 40_000
    numbering = extend_numbering(EMPTY_NUMBERING, np.tile(features, 1000), 2**22, keeps_bitmap)
    assert (numbering.words.nbytes > 32 * len(features)) == keeps_bitmap
    check_ranks(numbering, features, np.random.default_rng(0))


def test_small_set_of_large_features_never_allocates_a_bitmap():
    features = np.random.default_rng(0).integers(0, 2**30, 10_000)
    extend_numbering(EMPTY_NUMBERING, features, 2**30)
    tracemalloc.start()
    try:
        extend_numbering(extend_numbering(EMPTY_NUMBERING, features, 2**30), features // 2, 2**30)
        assert tracemalloc.get_traced_memory()[1] < 400 * len(features)
    finally:
        tracemalloc.stop()
