"""Collects the statistics' shared entries in buckets, and adds each bucket to a range of the limbs.

A random access to several GB also misses the cache for its page table entry, which costs several
times as much as the line itself. The entries of one bucket share few of those.
"""

from typing import NamedTuple

import numpy as np

from dualgap.runtime.intrinsics import (
    add_element,
    get_array_address,
    get_element_address,
    prefetch_address,
    prefetch_to_level_2,
    prevent_unrolling,
)
from dualgap.runtime.kernels import compile_inline_kernel, compile_kernel
from dualgap.solver.kernels.arrays import Indices, Integers, allocate_aligned
from dualgap.solver.kernels.fixed_point import (
    BINARY_LIMB_COUNT,
    DUAL_CHANNEL,
    LOWER_CHANNEL,
    UPPER_CHANNEL,
)
from dualgap.solver.local.numbering import Numbering, replace_by_ranks

# A bucket covers at least this many ranks, and has several entries for each 32 KiB of their limbs.
_MIN_RANK_COUNT = 2**20
# With a power of two, all buckets would compete for the same sets of the cache.
_CAPACITY, _LOOKAHEAD = 4104, 48
_LIMBS_SIZE = 8 * BINARY_LIMB_COUNT


class Buckets(NamedTuple):
    """One thread's pending entries: a key, which is a rank or a feature, a dual and a limit.

    The bucket of a key is key >> shift. Those of the upper limits follow those of the lower ones.
    counts ends with 1 if a feature was not in the numbering.
    """

    keys: Indices
    pairs: Integers
    counts: Integers
    shift: int
    has_features: bool


def create_buckets(numbering: Numbering, has_features: bool) -> Buckets:
    """Only a bitmap can have has_features. Pages that no entry needs take no memory."""
    key_count = 32 * len(numbering.words) if has_features else numbering.feature_count + 1
    shift = (key_count * _MIN_RANK_COUNT // (numbering.feature_count + 1)).bit_length()
    count = 2 * ((key_count >> shift) + 1)
    keys = allocate_aligned((count, _CAPACITY + _LOOKAHEAD), np.dtype(np.uint32))
    pairs = allocate_aligned((count, _CAPACITY, 2), np.dtype(np.int64))
    return Buckets(
        keys, pairs, allocate_aligned((count + 1,), np.dtype(np.int64)), shift, has_features
    )


@compile_inline_kernel
def append_entries(
    buckets: Buckets,
    keys: Indices,
    entries: tuple[int, int],
    is_upper: bool,
    pair: tuple[int, int],
    numbering: Numbering,
    limbs: Integers,
    is_cross_thread: bool,
) -> None:
    """Add pair, at once or later, to the limbs of the keys in the range entries."""
    last = len(buckets.keys) // 2 - 1
    first = (last + 1) * is_upper
    for entry in range(*entries):
        prevent_unrolling()
        bucket = np.uint64(first + min(last, keys[entry] >> buckets.shift))
        count = np.uint64(buckets.counts[bucket])
        buckets.keys[bucket, count], buckets.counts[bucket] = keys[entry], count + np.uint64(1)
        buckets.pairs[bucket, count, 0], buckets.pairs[bucket, count, 1] = pair
        index = _CAPACITY * np.int64(bucket) + np.int64(count)
        prefetch_address(get_element_address(buckets.pairs, 2 * index + 16), True)
        index += _LOOKAHEAD * np.int64(bucket)
        prefetch_address(get_element_address(buckets.keys, index + 16), True)
        if np.int64(count) == _CAPACITY - 1:
            _flush_bucket(buckets, int(np.int64(bucket)), numbering, limbs, is_cross_thread)


@compile_kernel(_nrt=False)
def _flush_bucket(
    buckets: Buckets, bucket: int, numbering: Numbering, limbs: Integers, is_cross_thread: bool
) -> None:
    ranks, pairs, count = buckets.keys[bucket], buckets.pairs[bucket], buckets.counts[bucket]
    if buckets.has_features:
        buckets.counts[-1] |= not replace_by_ranks(numbering, ranks, count)
    channel = UPPER_CHANNEL if 2 * bucket >= len(buckets.keys) else LOWER_CHANNEL
    for entry in range(_LOOKAHEAD):
        ranks[np.uint64(count + entry)] = 0
    for entry in range(-_LOOKAHEAD, count):
        prevent_unrolling()
        address = get_array_address(limbs) + _LIMBS_SIZE * ranks[np.uint64(entry + _LOOKAHEAD)]
        prefetch_to_level_2(address + 8 * DUAL_CHANNEL)
        prefetch_to_level_2(address + 8 * channel)
        if entry >= 0:
            first_limb = BINARY_LIMB_COUNT * ranks[entry]
            add_element(limbs, first_limb + DUAL_CHANNEL, pairs[entry, 0], is_cross_thread)
            add_element(limbs, first_limb + channel, pairs[entry, 1], is_cross_thread)
    buckets.counts[bucket] = 0


@compile_kernel(_nrt=False)
def flush_buckets(
    buckets: Buckets, numbering: Numbering, limbs: Integers, is_cross_thread: bool
) -> bool:
    """Return whether the numbering has had every feature."""
    for bucket in range(len(buckets.keys)):
        _flush_bucket(buckets, bucket, numbering, limbs, is_cross_thread)
    return not buckets.counts[-1]
