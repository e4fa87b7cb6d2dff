"""The weights of a model in memory: 2 bytes for each nonzero one, and two levels of bitmaps.

Segment s has the features of shard s of a ShardLayout, so that loading a model concatenates its
stored parts and never sorts them. A feature's key is its index in that order.

A word covers 32 keys, and is stored only if one of them has a weight. The directory has one entry
for 32 words. Both are uint64: a bitmap in the lower half, and in the upper half its rank, which is
the number of bits in all previous bitmaps. Readers import this module without Numba.
"""

import functools
import math
from collections.abc import Callable, Iterable, Iterator
from itertools import pairwise
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from dualgap.model.shard_layout import MAX_STRIPE_BITS, ShardLayout
from dualgap.model.weight_codes import (
    CODE_VALUES,
    ESCAPE_CODE,
    UNUSED_CODE,
    Codes,
    Floats,
    encode_values,
)
from dualgap.runtime.caching import cache_property
from dualgap.runtime.kernels import compile_lazy_kernel
from dualgap.schema.limits import MAX_FEATURE_COUNT

Integers = NDArray[np.integer[Any]]
Bitmaps = NDArray[np.uint32]
Words = NDArray[np.uint64]

KEYS_PER_ENTRY = 32 * 32
# Keys then stay below 2^31.
MAX_SEGMENT_COUNT = 2**19
# Temporary arrays have about this many weights.
BATCH_SIZE = 2**20
# A model with at most this many features also has a dense array, which Python indexes faster.
MAX_DENSE_FEATURE_COUNT = 2**22
# In a process that scores raw rows, the limit includes the default modulus, and 134 MB.
MAX_SCORING_DENSE_FEATURE_COUNT = 2**24
# Most cells of real rows are frequent features, and a cache hit is several times faster.
CACHED_WEIGHT_COUNT = 2**16
# An escape code counts the exceptions since the start of its block of 2^9 codes.
_BLOCK_BITS = 9


class WeightArrays(NamedTuple):
    """The bitmaps without their ranks, and the values in the order of their keys."""

    directory: Bitmaps
    words: Bitmaps
    codes: Codes
    exceptions: Floats


class SparseWeights:
    """An immutable vector of feature_count weights. It takes ownership of arrays.codes."""

    def __init__(self, feature_count: int, layout: ShardLayout, arrays: WeightArrays) -> None:
        self.feature_count, self.layout = feature_count, layout
        self.nonzero_count = len(arrays.codes)
        self._segment_length = KEYS_PER_ENTRY * count_entries(feature_count, layout)
        self._directory, self._words = _add_ranks(arrays.directory), _add_ranks(arrays.words)
        self._codes, self._exceptions = arrays.codes, arrays.exceptions
        self._block_starts = _number_exceptions(arrays.codes)
        if (self._list_entries(self._arrange_entries()[:, -1])[0] >= feature_count).any():
            raise ValueError(f"an index is not below {feature_count=}")
        # With a final 0 for all features beyond the model's.
        self._dense: Floats | None = None
        self._cache_dense_array(MAX_DENSE_FEATURE_COUNT)

    def __reduce__(self) -> tuple[Any, ...]:
        """The closure of get_weight cannot be pickled."""
        return SparseWeights, (self.feature_count, self.layout, self.get_arrays())

    @property
    def byte_count(self) -> int:
        arrays = *self._get_tables(), self._dense
        return sum(array.nbytes for array in arrays if array is not None)

    def get_arrays(self) -> WeightArrays:
        bitmaps = (level.view(np.uint32)[::2] for level in (self._directory, self._words))
        return WeightArrays(next(bitmaps), next(bitmaps), self._codes, self._exceptions)

    def prepare_scoring(self) -> None:
        """Spend a bounded amount of memory on faster lookups. Later calls do nothing."""
        self._cache_dense_array(MAX_SCORING_DENSE_FEATURE_COUNT)

    def take(self, features: Integers) -> Floats:
        """Return the weights of nonnegative features, and 0 for those beyond feature_count."""
        if self._dense is not None:
            return self._dense.take(features, mode="clip")
        shape = self.feature_count, *self.layout, self._segment_length
        arguments = *shape, *self._get_tables(), CODE_VALUES
        return _take_weights(features.astype(np.uint32), *arguments)

    @cache_property
    def get_weight(self) -> Callable[[int], float]:
        """Like take for one feature below feature_count, in Python."""
        self.prepare_scoring()
        if self._dense is not None:
            return self._dense.data.__getitem__
        (segment_count, stripe_bits), segment_length = self.layout, self._segment_length
        offset_mask = (1 << stripe_bits) - 1
        tables: list[Any] = [array.data for array in (*self._get_tables(), CODE_VALUES)]
        directory, words, codes, block_starts, exceptions, values = tables
        masks = [(2 << bit) - 1 for bit in range(32)]
        bits = [1 << bit for bit in range(32)]

        @functools.lru_cache(CACHED_WEIGHT_COUNT)
        def get_weight(feature: int) -> Any:
            stripe = feature >> stripe_bits
            key = stripe // segment_count << stripe_bits | feature & offset_mask
            key += stripe % segment_count * segment_length
            word, bit = directory[key >> 10], key >> 5 & 31
            if word & bits[bit]:
                word, bit = words[(word >> 32) + (word & masks[bit]).bit_count() - 1], key & 31
                if word & bits[bit]:
                    rank = (word >> 32) + (word & masks[bit]).bit_count() - 1
                    if (code := codes[rank]) < ESCAPE_CODE:
                        return values[code]
                    return exceptions[block_starts[rank >> _BLOCK_BITS] + code - ESCAPE_CODE]
            return 0.0

        return get_weight

    def iterate_batches(self) -> Iterator[tuple[Integers, Floats]]:
        """Yield all features with nonzero weights in ascending order, and those weights."""
        # Listing and sorting a weight takes several times as long as looking up a feature.
        if self._dense is not None or 4 * self.nonzero_count > self.feature_count:
            for start in range(0, self.feature_count, BATCH_SIZE):
                values = self.take(np.arange(start, min(start + BATCH_SIZE, self.feature_count)))
                indices = np.flatnonzero(values.view(np.uint64) != 0)
                yield start + indices, values[indices]
            return
        for entries in self._split_entries(self._arrange_entries()):
            features, values = self._list_entries(entries)
            order = features.argsort()
            yield features[order], values[order]

    def create_dense_array(self, length: int) -> Floats:
        dense = np.zeros(length)
        # Listing a weight takes about ten times as long as expanding a feature.
        if 10 * self.nonzero_count < self.feature_count:
            for entries in self._split_entries(np.arange(len(self._directory)).reshape(1, -1)):
                dense.put(*self._list_entries(entries))
            return dense
        directory, words, codes, exceptions = self.get_arrays()
        codes = _expand_items(_expand_items(directory, words, 0), codes, UNUSED_CODE)
        segment_count, stripe_bits = self.layout
        codes, values = codes.reshape(segment_count, -1, 2**stripe_bits), CODE_VALUES.copy()
        values[UNUSED_CODE] = 0.0
        period = segment_count << stripe_bits
        step = max(1, 2**16 // period)  # Such a batch stays in the cache.
        for start in range(0, math.ceil(self.feature_count / period), step):
            target = dense[start * period : (start + step) * period]
            batch = codes[:, start : start + step].swapaxes(0, 1).ravel()[: len(target)]
            values.take(batch, out=target[: len(batch)], mode="wrap")
        segments, positions = np.divmod(np.flatnonzero(codes >= ESCAPE_CODE), self._segment_length)
        dense[self.layout.find_features(segments, positions)] = exceptions
        return dense

    def compute_norms(self) -> tuple[float, float]:
        """Return the sums of the absolute values and of the squares, whatever the segments are."""
        counts = np.zeros(len(CODE_VALUES), np.int64)
        for start in range(0, self.nonzero_count, BATCH_SIZE):
            counts += np.bincount(self._codes[start : start + BATCH_SIZE], minlength=len(counts))
        counts[ESCAPE_CODE:] = 0
        values, exceptions = abs(CODE_VALUES), np.sort(abs(self._exceptions))
        l1_norm = (counts * values).sum() + exceptions.sum()
        return float(l1_norm), float((counts * values**2).sum() + np.square(exceptions).sum())

    def _cache_dense_array(self, max_feature_count: int) -> None:
        if self._dense is None and self.feature_count <= max_feature_count:
            self._dense = self.create_dense_array(self.feature_count + 1)

    def _get_tables(self) -> tuple[Words, Words, Codes, NDArray[np.int64], Floats]:
        return self._directory, self._words, self._codes, self._block_starts, self._exceptions

    def _arrange_entries(self) -> Integers:
        """Return a row for each segment. Each column then covers one range of features."""
        return np.arange(len(self._directory)).reshape(self.layout.shard_count, -1)

    def _split_entries(self, entries: Integers) -> Iterator[Integers]:
        """Yield ranges of the columns of entries, each with about BATCH_SIZE bits in its words."""
        word_counts = np.bitwise_count(self.get_arrays().directory).reshape(entries.shape)
        batch_indices = 32 * word_counts.sum(axis=0, dtype=np.int64).cumsum() // BATCH_SIZE
        starts = np.flatnonzero(np.diff(batch_indices, prepend=-1))
        for start, stop in pairwise([*starts, len(batch_indices)]):
            yield entries[:, start:stop].ravel()

    def _list_entries(self, entries: Integers) -> tuple[Integers, Floats]:
        keys = ranks = entries
        for level in (self._directory, self._words):
            words = level[ranks]
            bitmaps = words.astype(np.uint32)
            keys, counts = list_bits(keys, bitmaps), np.bitwise_count(bitmaps).astype(np.int64)
            offsets = (words >> 32).astype(np.int64) - (counts.cumsum() - counts)
            ranks = offsets.repeat(counts) + np.arange(len(keys))
        codes = self._codes[ranks]
        values, escapes = CODE_VALUES[codes], np.flatnonzero(codes >= ESCAPE_CODE)
        starts = self._block_starts[ranks[escapes] >> _BLOCK_BITS]
        values[escapes] = self._exceptions[starts + (codes[escapes] - ESCAPE_CODE)]
        segments = keys // self._segment_length
        return self.layout.find_features(segments, keys - segments * self._segment_length), values


class KeyOrderError(ValueError):
    pass


class WeightPart(NamedTuple):
    """The weights of a range of keys. word_range has the indices of its first and last word."""

    word_range: list[int]
    entries: Integers
    arrays: WeightArrays


class WeightBuilder:
    """Concatenates parts whose keys ascend. A large bytearray grows without a copy."""

    def __init__(self, feature_count: int, segment_count: int = 1, stripe_bits: int = 0) -> None:
        self._feature_count, self.layout = feature_count, ShardLayout(segment_count, stripe_bits)
        entry_count = count_entries(feature_count, self.layout)
        self._segment_length = KEYS_PER_ENTRY * entry_count
        self._directory = np.zeros(segment_count * entry_count, np.uint32)
        self._words, self._codes, self._exceptions = bytearray(), bytearray(), bytearray()
        self._last_word_index = -1

    @property
    def byte_count(self) -> int:
        """The peak memory of create_weights, in which each bitmap has a copy with a rank."""
        bitmap_bytes = self._directory.nbytes + len(self._words)
        return 3 * bitmap_bytes + len(self._codes) + len(self._exceptions)

    def encode_part(self, features: Integers, values: Floats) -> WeightPart:
        """Any thread may call this."""
        if len(features) and not 0 <= features.min() <= features.max() < self._feature_count:
            raise ValueError(f"an index is not below feature_count={self._feature_count}")
        keys = features.astype(np.uint32, copy=False)
        positions = self.layout.find_positions(keys)
        keys = self.layout.find_shards(keys) * self._segment_length + positions
        if (keys[1:] <= keys[:-1]).any():
            raise KeyOrderError("the indices do not ascend")
        word_indices, words = pack_bits(keys)
        entries, directory = pack_bits(word_indices)
        arrays = WeightArrays(directory, words, *encode_values(np.asarray(values, np.float64)))
        return WeightPart(word_indices[:1].tolist() + word_indices[-1:].tolist(), entries, arrays)

    def add_part(self, part: WeightPart) -> None:
        if not part.word_range:
            return
        (first_index, last_index), (directory, words, codes, exceptions) = part[0], part.arrays
        if first_index == self._last_word_index:
            previous, first = int.from_bytes(self._words[-4:], "little"), int(words[0])
            is_ascending, words[0] = previous < first & -first, previous | first
            del self._words[-4:]
        else:
            is_ascending = first_index > self._last_word_index
        if not is_ascending:
            raise KeyOrderError("the indices do not ascend")
        self._last_word_index = last_index
        self._directory[part.entries] |= directory
        self._words += words.data
        self._codes += codes.data
        self._exceptions += exceptions.data

    def create_weights(self) -> SparseWeights:
        arrays = WeightArrays(
            self._directory,
            np.frombuffer(self._words, np.uint32),
            np.frombuffer(self._codes, np.uint16),
            np.frombuffer(self._exceptions, np.float64),
        )
        return SparseWeights(self._feature_count, self.layout, arrays)


def convert_dense_batches(feature_count: int, batches: Iterable[Floats]) -> SparseWeights:
    """Keep every value other than +0.0."""
    builder, start = WeightBuilder(feature_count), 0
    for values in batches:
        indices = np.flatnonzero(values.view(np.uint64) != 0)
        builder.add_part(builder.encode_part(start + indices, values[indices]))
        start += len(values)
    return builder.create_weights()


def convert_dense_array(weights: ArrayLike) -> SparseWeights:
    values = np.ascontiguousarray(weights, np.float64)
    return convert_dense_batches(len(values), np.array_split(values, 1 + len(values) // BATCH_SIZE))


def count_entries(feature_count: int, layout: ShardLayout) -> int:
    """Return the number of directory entries of each segment."""
    segment_count, stripe_bits = layout
    if not 0 <= stripe_bits <= MAX_STRIPE_BITS:
        raise ValueError(f"{stripe_bits=} is out of range")
    if not (0 <= feature_count <= MAX_FEATURE_COUNT and 0 < segment_count <= MAX_SEGMENT_COUNT):
        raise ValueError(f"{feature_count=} or {segment_count=} is out of range")
    return max(1, math.ceil(feature_count / (segment_count * KEYS_PER_ENTRY)))


def pack_bits(indices: Integers) -> tuple[Integers, Bitmaps]:
    """Return the indices and the values of the nonzero 32-bit words of a set. indices ascend."""
    word_indices = indices >> 5
    is_first = np.ones(len(indices), bool)
    is_first[1:] = word_indices[1:] != word_indices[:-1]
    starts = np.flatnonzero(is_first)
    bits = np.uint32(1) << (indices & 31).astype(np.uint32, copy=False)
    return word_indices[starts], np.bitwise_or.reduceat(bits, starts)


def list_bits(word_indices: Integers, words: Bitmaps) -> Integers:
    """The inverse of pack_bits."""
    is_used = words != 0
    bits = np.unpackbits(words[is_used].view(np.uint8), bitorder="little")
    indices = np.flatnonzero(bits.view(bool))
    return np.asarray(word_indices[is_used][indices >> 5] << 5 | indices & 31)


def _expand_items(bitmaps: Bitmaps, items: NDArray[Any], default: int) -> NDArray[Any]:
    """Return an element for each bit: the next of items if it is set, and otherwise default."""
    is_set = np.unpackbits(np.ascontiguousarray(bitmaps).view(np.uint8), bitorder="little")
    expanded = np.full(len(is_set), default, items.dtype)
    expanded[is_set.view(bool)] = items
    return expanded


def _add_ranks(bitmaps: Bitmaps) -> Words:
    words, rank = np.empty(len(bitmaps), np.uint64), 0
    for start in range(0, len(bitmaps), BATCH_SIZE):
        batch = bitmaps[start : start + BATCH_SIZE]
        counts = np.bitwise_count(batch)
        ends = counts.cumsum(dtype=np.uint64) + rank
        words[start : start + BATCH_SIZE], rank = ends - counts << 32 | batch, ends[-1]
    return words


def _number_exceptions(codes: Codes) -> NDArray[np.int64]:
    """Number the escape codes of each block, and return the count of exceptions before each."""
    starts, count = [np.zeros(0, np.int64)], 0
    batch_size = math.ceil(BATCH_SIZE / 2**_BLOCK_BITS) << _BLOCK_BITS
    for start in range(0, len(codes), batch_size):
        batch = codes[start : start + batch_size]
        ranks = np.flatnonzero(batch >= ESCAPE_CODE)
        offsets = ranks.searchsorted(np.arange(0, len(batch), 2**_BLOCK_BITS))
        batch[ranks] = ESCAPE_CODE + np.arange(len(ranks)) - offsets[ranks >> _BLOCK_BITS]
        starts.append(count + offsets)
        count += len(ranks)
    return np.concatenate(starts)


@compile_lazy_kernel
def _take_weights(
    features: NDArray[np.uint32],
    feature_count: int,
    segment_count: int,
    stripe_bits: int,
    segment_length: int,
    directory: Words,
    words: Words,
    codes: Codes,
    block_starts: NDArray[np.int64],
    exceptions: Floats,
    values: Floats,
) -> Floats:
    """Each level has its own loop over a batch, so that its cache misses overlap."""

    def find_rank(word: Any, bit: Any) -> Any:
        """Return -1 if the bit is not set."""
        word = np.int64(word)
        count = word & (1 << bit) - 1
        count -= count >> 1 & 0x55555555
        count = (count & 0x33333333) + (count >> 2 & 0x33333333)
        count = (count + (count >> 4) & 0x0F0F0F0F) * 0x01010101 >> 24 & 255
        return ((word >> 32) + count + 1) * (word >> bit & 1) - 1

    weights = np.zeros(len(features))
    if not len(codes):
        return weights
    keys, ranks, loaded = np.empty((3, 1024), np.int64)
    for start in range(0, len(features), len(keys)):
        count = min(len(keys), len(features) - start)
        for index in range(count):
            feature = np.uint32(min(features[start + index], feature_count - 1))
            stripe = np.uint32(feature >> stripe_bits)
            quotient = np.int64(stripe // np.uint32(segment_count))
            position = quotient << stripe_bits | feature & (1 << stripe_bits) - 1
            keys[index] = (stripe - quotient * segment_count) * segment_length + position
        for index in range(count):
            loaded[index] = directory[keys[index] >> 10]
        for index in range(count):
            ranks[index] = find_rank(loaded[index], keys[index] >> 5 & 31)
        for index in range(count):
            loaded[index] = words[ranks[index]]
        for index in range(count):
            is_listed = (ranks[index] >= 0) & (features[start + index] < feature_count)
            ranks[index] = find_rank(loaded[index] * is_listed, keys[index] & 31)
        for index in range(count):
            loaded[index] = codes[ranks[index]]
        for index in range(count):
            rank, code = ranks[index], loaded[index]
            weights[start + index] = values[code] if rank >= 0 else 0.0
            if code >= ESCAPE_CODE and rank >= 0:
                offset = block_starts[rank >> _BLOCK_BITS] + code - ESCAPE_CODE
                weights[start + index] = exceptions[offset]
    return weights
