"""Divides the features of a FeatureSpace among the shards."""

from collections.abc import Callable, Iterable, Sequence
from functools import partial

import numpy as np

from dualgap.model.shard_layout import ShardLayout
from dualgap.runtime.intrinsics import count_ones, count_trailing_zeros, prefetch_element
from dualgap.runtime.kernels import compile_inline_kernel, compile_kernel
from dualgap.solver.exchange.feature_sets import create_feature_set
from dualgap.solver.exchange.narrow_integers import NarrowIntegers
from dualgap.solver.kernels.arrays import Indices, Integers
from dualgap.solver.kernels.limb_tables import encode_rows
from dualgap.solver.kernels.threads import Result
from dualgap.solver.local.feature_space import (
    FeatureSpace,
    Locations,
    SpecialFeatures,
    find_special_indices,
    locate_special_features,
)
from dualgap.solver.local.numbering import Numbering
from dualgap.solver.local.scans import Limbs

# A shard's Python code holds the GIL for as long as its kernels take for this many features. With
# more threads than such parts, passing the GIL tripled the time.
_PASS_THREAD_FEATURE_COUNT = 2**12
# The same for a scan's sets, weights and updates, whose kernels do more for each feature.
SCAN_THREAD_FEATURE_COUNT = 2**11
_STRIPE_LOOKAHEAD, _BIT_GROUP_SIZE = 4, 4
# Returns the ascending positions of a numbering's features in a shard, and their ranks.
ListShard = Callable[[int], tuple[Indices, Indices]]


class ShardFeatures:
    """The features of a space in one shard, in the order of their set.

    A stripe is one run of ranks. valued_slots has those of the features with values other than 1.
    """

    def __init__(
        self, space: FeatureSpace, layout: ShardLayout, shard: int, list_shard: ListShard
    ) -> None:
        positions, ranks = list_shard(shard)
        arguments = positions, ranks, space.special_features, *layout, shard
        self._runs, self._locations, self.valued_indices, self.valued_slots = _index_shard(
            *arguments
        )
        self.features = create_feature_set(positions, self.valued_indices)

    def list_ranks(self) -> Indices:
        return _expand_runs(*self._runs)

    def list_locations(self) -> Locations:
        return self._locations._replace(ranks=self.list_ranks())

    def find_indices(self, ranks: Indices) -> Indices:
        """Return the indices in the set of some of the shard's ranks."""
        first_ranks, offsets = self._runs
        runs = first_ranks.searchsorted(ranks, "right") - 1
        indices: Indices = offsets[runs] + (ranks - first_ranks[runs])
        return indices


class ListedFeatures:
    """Those of a few ascending features that the space has. indices are among all of them."""

    def __init__(
        self,
        space: FeatureSpace,
        layout: ShardLayout,
        shards: Sequence[ShardFeatures],
        features: Indices,
    ) -> None:
        self.indices, self.locations = space.locate_features(features)
        owners, self._members = layout.find_shards(features[self.indices]), {}
        for shard in np.unique(owners).tolist():
            members = np.flatnonzero(owners == shard)
            self._members[shard] = (
                members,
                shards[shard].find_indices(self.locations.ranks[members]),
            )

    def take_values(self, arrays: Sequence[NarrowIntegers]) -> Integers:
        """arrays has the values of each shard's set."""
        values = np.empty(len(self.indices), np.int64)
        for shard, (members, indices) in self._members.items():
            values[members] = arrays[shard].take_values(indices)
        return values


def map_shards(
    space: FeatureSpace,
    layout: ShardLayout,
    function: Callable[[int], Result],
    shards: Iterable[int] | None = None,
    thread_feature_count: int = _PASS_THREAD_FEATURE_COUNT,
) -> list[Result]:
    """Return function(shard) for some shards or for all, with a thread for each
    thread_feature_count features of a shard."""
    shards = list(range(layout.shard_count) if shards is None else shards)
    count = space.numbering.feature_count // (layout.shard_count * thread_feature_count)
    return space.threads.deal_items(lambda _, item: function(item), shards, min(count, len(shards)))


def divide_features(space: FeatureSpace, layout: ShardLayout) -> list[ShardFeatures]:
    list_shard = divide_numbering(space.numbering, layout)
    create_shard = partial(ShardFeatures, space, layout, list_shard=list_shard)
    return map_shards(space, layout, create_shard, None, SCAN_THREAD_FEATURE_COUNT)


def encode_statistics(space: FeatureSpace, limbs: Limbs, layout: ShardLayout) -> list[bytes]:
    """Return an update for the StatisticsSum of each shard. limbs includes the private ones."""

    def encode_update(shard: int) -> bytes:
        pairs = zip(lists, limbs, strict=True)
        return encode_rows(*((*list_shard(shard), sums) for list_shard, sums in pairs))

    lists = [divide_numbering(numbering, layout) for numbering in space.numberings]
    return map_shards(space, layout, encode_update, None, SCAN_THREAD_FEATURE_COUNT)


def divide_numbering(numbering: Numbering, layout: ShardLayout) -> ListShard:
    if numbering.hash_shift:
        return _divide_list(numbering.features, layout)
    return partial(_list_stripes, numbering.words, *layout)


def _divide_list(features: Indices, layout: ShardLayout) -> ListShard:
    def list_shard(shard: int) -> tuple[Indices, Indices]:
        part = slice(offsets[shard], offsets[shard + 1])
        return positions[part], ranks[part]

    positions, ranks, offsets = _group_ranks(features, *layout)
    return list_shard


@compile_kernel()
def _group_ranks(
    features: Indices, shard_count: int, stripe_bits: int
) -> tuple[Indices, Indices, Integers]:
    """Return the positions and the indices of features by shard, and each shard's offset."""
    divisor, offsets = np.uint32(shard_count), np.zeros(shard_count + 2, np.int64)
    for feature in features:
        offsets[np.uint32(feature >> stripe_bits) % divisor + 2] += 1
    for shard in range(shard_count):
        offsets[shard + 2] += offsets[shard + 1]
    positions, ranks = np.empty_like(features), np.empty_like(features)
    for rank in range(len(features)):
        stripe, low_bits = np.uint32(features[rank] >> stripe_bits), (1 << stripe_bits) - 1
        index = offsets[stripe % divisor + 1]
        positions[index] = stripe // divisor << stripe_bits | features[rank] & low_bits
        ranks[index], offsets[stripe % divisor + 1] = rank, index + 1
    return positions, ranks, offsets


@compile_inline_kernel
def _count_smaller_features(words: Integers, feature: int) -> int:
    word = words[np.uint64(min(feature >> 5, len(words) - 1))]
    count: int = (word >> 32) + count_ones(word & (1 << (feature & 31)) - 1)
    return count


@compile_kernel()
def _list_stripes(
    words: Integers, shard_count: int, stripe_bits: int, shard: int
) -> tuple[Indices, Indices]:
    """The ListShard of a bitmap."""
    length, count = 1 << stripe_bits, 0
    starts = range(shard * length, 32 * (len(words) - 1), shard_count * length)
    for start in starts:
        count += _count_smaller_features(words, start + length)
        count -= _count_smaller_features(words, start)
    positions, ranks = np.empty(count + _BIT_GROUP_SIZE, np.uint32), np.empty(count, np.uint32)
    end = 0
    for stripe, start in enumerate(starts):
        upcoming = start + _STRIPE_LOOKAHEAD * shard_count * length >> 5
        for index in range(upcoming, upcoming + (length >> 5) + 8, 8):
            prefetch_element(words, index)
        first, rank = end, _count_smaller_features(words, start)
        for feature in range(start, min(start + length, 32 * (len(words) - 1)), 32):
            bits = words[np.uint64(feature >> 5)] >> (feature & 31) & (1 << min(32, length)) - 1
            end = _append_bits(positions, end, bits, stripe * length + feature - start)
        for item in range(first, end):
            ranks[np.uint64(item)] = rank + item - first
    return positions[:count], ranks


@compile_inline_kernel
def _append_bits(positions: Indices, start: int, bits: int, offset: int) -> int:
    """Write offset plus the index of each bit, in whole groups, which need fewer branches."""
    stop = start + count_ones(bits)
    while True:
        for item in range(start, start + _BIT_GROUP_SIZE):
            positions[np.uint64(item)], bits = offset + count_trailing_zeros(bits), bits & bits - 1
        start += _BIT_GROUP_SIZE
        if not bits:
            return stop


@compile_kernel()
def _index_shard(
    positions: Indices,
    ranks: Indices,
    special: SpecialFeatures,
    shard_count: int,
    stripe_bits: int,
    shard: int,
) -> tuple[tuple[Indices, Indices], Locations, Indices, Indices]:
    """Return the fields of ShardFeatures. As one call, this rarely needs the GIL."""
    indices = find_special_indices(special, ranks)
    features = np.empty(len(indices), np.uint32)
    for item, index in enumerate(indices):
        stripe = (positions[index] >> stripe_bits) * shard_count + shard
        features[item] = stripe << stripe_bits | positions[index] & (1 << stripe_bits) - 1
    numbers, slots = locate_special_features(special, features)
    valued_indices, valued_slots, count = np.empty_like(slots), np.empty_like(slots), 0
    for item, slot in enumerate(slots):
        valued_indices[count], valued_slots[count] = indices[item], slot
        count += slot < special.slots.feature_count
    locations = Locations(np.zeros(0, np.uint32), indices, numbers, slots)
    return _find_runs(ranks), locations, valued_indices[:count].copy(), valued_slots[:count].copy()


@compile_kernel()
def _find_runs(ranks: Indices) -> tuple[Indices, Indices]:
    """Return the first rank of each run of consecutive ones, and the offsets of the runs."""
    offsets, count = np.empty(len(ranks) + 1, np.uint32), min(1, len(ranks))
    offsets[0] = 0
    for index in range(1, len(ranks)):
        if ranks[index] != ranks[index - 1] + 1:
            offsets[count], count = index, count + 1
    offsets[count] = len(ranks)
    first_ranks = np.empty(count, np.uint32)
    for run in range(count):
        first_ranks[run] = ranks[offsets[run]]
    return first_ranks, offsets[: count + 1].copy()


@compile_kernel()
def _expand_runs(first_ranks: Indices, offsets: Indices) -> Indices:
    ranks = np.empty(offsets[-1], np.uint32)
    for run, rank in enumerate(first_ranks):
        start = np.int64(offsets[run])
        for index in range(offsets[run + 1] - start):
            ranks[np.uint64(start + index)] = rank + index
    return ranks
