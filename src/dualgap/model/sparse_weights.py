"""The weights of a model in memory: 2 bytes for each nonzero one, and two levels of bitmaps.

The directory has an entry for each stripe. Entries and words are uint64: the bitmap of a WeightPart
in the lower half, and in the upper half its rank, which is the index of its first word or code.
Parts are stored in the order of their arrival, so loading a model never sorts or waits for one.
Readers import this module without Numba.
"""

import functools
import math
import threading
from collections.abc import Callable, Iterable, Iterator
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, DTypeLike, NDArray

from dualgap.model.weight_codes import CODE_VALUES, ESCAPE_CODE, Codes, Floats
from dualgap.model.weight_parts import (
    BATCH_SIZE,
    STRIPE_LENGTH,
    Batch,
    Bitmaps,
    Integers,
    WeightPart,
    align_batches,
    decode_part,
    encode_part,
    scatter_part,
)
from dualgap.runtime.caching import cache_property
from dualgap.runtime.kernels import compile_lazy_kernel
from dualgap.schema.limits import MAX_FEATURE_COUNT

Words = NDArray[np.uint64]

# A model with at most this many features also has a dense array, which Python indexes faster.
MAX_DENSE_FEATURE_COUNT = 2**22
# In a process that scores raw rows, the limit includes the default modulus, and 134 MB.
MAX_SCORING_DENSE_FEATURE_COUNT = 2**24
# A file is written in batches of this many features, which each download holds in memory.
FILE_BATCH_SIZE = 2**17
# Most cells of real rows are frequent features, and a cache hit is several times faster.
CACHED_WEIGHT_COUNT = 2**16
# An escape code counts the exceptions since the start of its block of 2^9 codes.
_BLOCK_BITS = 9
# A slice in Python costs as much as indexing this many elements with an array.
_MIN_SLICE_LENGTH = 64


class _Tables(NamedTuple):
    """Each part starts a block. Escape codes that no word lists fill the previous one."""

    directory: Words
    words: Words
    codes: Codes
    block_starts: NDArray[np.int64]
    exceptions: Floats


class SparseWeights:
    """An immutable vector of feature_count weights. WeightBuilder creates it."""

    def __init__(self, feature_count: int, nonzero_count: int, tables: _Tables) -> None:
        self.feature_count, self.nonzero_count, self._tables = feature_count, nonzero_count, tables
        last_part = self.get_part(np.array([len(tables.directory) - 1]))
        if (decode_part(last_part)[0] >= feature_count).any():
            raise ValueError(f"an index is not below {feature_count=}")
        # With a final 0 for all features beyond the model's.
        self._dense: Floats | None = None
        self._cache_dense_array(MAX_DENSE_FEATURE_COUNT)

    def __reduce__(self) -> tuple[Any, ...]:
        """The closure of get_weight cannot be pickled."""
        return SparseWeights, (self.feature_count, self.nonzero_count, self._tables)

    @property
    def byte_count(self) -> int:
        return sum(array.nbytes for array in (*self._tables, self._dense) if array is not None)

    @property
    def is_finite(self) -> bool:
        return bool(np.isfinite(self._tables.exceptions).all())

    def prepare_scoring(self) -> None:
        """Spend a bounded amount of memory on faster lookups. Later calls do nothing."""
        self._cache_dense_array(MAX_SCORING_DENSE_FEATURE_COUNT)

    def get_dense_array(self) -> Floats | None:
        """Return the cached array of a small model, which has a final 0 and must not be changed."""
        return self._dense

    def take(self, features: Integers) -> Floats:
        """Return the weights of nonnegative features, and 0 for those beyond feature_count."""
        if self._dense is not None:
            return self._dense.take(features, mode="clip")
        arguments = self.feature_count, *self._tables, CODE_VALUES
        return _take_weights(features.astype(np.uint32), *arguments)

    @cache_property
    def get_weight(self) -> Callable[[int], float]:
        """Like take for one feature below feature_count, in Python."""
        self.prepare_scoring()
        if self._dense is not None:
            return self._dense.data.__getitem__
        tables: list[Any] = [array.data for array in (*self._tables, CODE_VALUES)]
        directory, words, codes, block_starts, exceptions, values = tables
        masks = [(2 << bit) - 1 for bit in range(32)]
        bits = [1 << bit for bit in range(32)]

        @functools.lru_cache(CACHED_WEIGHT_COUNT)
        def get_weight(feature: int) -> Any:
            word, bit = directory[feature >> 10], feature >> 5 & 31
            if word & bits[bit]:
                word, bit = words[(word >> 32) + (word & masks[bit]).bit_count() - 1], feature & 31
                if word & bits[bit]:
                    rank = (word >> 32) + (word & masks[bit]).bit_count() - 1
                    if (code := codes[rank]) < ESCAPE_CODE:
                        return values[code]
                    return exceptions[block_starts[rank >> _BLOCK_BITS] + code - ESCAPE_CODE]
            return 0.0

        return get_weight

    def get_directory(self) -> Bitmaps:
        """Return the bitmap of the words of each stripe."""
        return self._tables.directory.view(np.uint32)[::2]

    def get_part(self, stripes: Integers, has_exceptions: bool = True) -> WeightPart:
        """Return the weights of ascending stripes. The result's arrays must not be changed."""
        directory, words, all_codes, block_starts, exceptions = self._tables
        stripes = stripes[self.get_directory()[stripes] != 0]
        word_starts, word_stops = _get_rank_ranges(directory[stripes])
        code_stops = _get_rank_ranges(words[word_stops - 1])[1]
        code_starts = _get_rank_ranges(words[word_starts])[0]
        codes, ends = _gather_ranges(all_codes, code_starts, code_stops), code_stops - code_starts
        escapes, ends = np.flatnonzero(has_exceptions and codes >= ESCAPE_CODE), ends.cumsum()
        ranks = escapes + (code_stops - ends)[ends.searchsorted(escapes, "right")]
        return WeightPart(
            stripes,
            self.get_directory()[stripes],
            self.get_words(stripes),
            codes,
            exceptions[block_starts[ranks >> _BLOCK_BITS] + (codes[escapes] - ESCAPE_CODE)],
        )

    def get_words(self, stripes: Integers) -> Bitmaps:
        """Like get_part(stripes).words, for stripes that have weights."""
        ranges = _get_rank_ranges(self._tables.directory[stripes])
        return _gather_ranges(self._tables.words, *ranges).astype(np.uint32)

    def split_stripes(self, batch_size: int | None = None) -> list[Integers]:
        """Return the ascending stripes that have weights, in groups of about batch_size bits."""
        stripes = np.flatnonzero(directory := self.get_directory())
        bit_counts = np.bitwise_count(directory[stripes]).cumsum(dtype=np.int64) * 32
        part_indices = bit_counts // (batch_size or BATCH_SIZE)
        return np.split(stripes, np.flatnonzero(np.diff(part_indices)) + 1)

    def iterate_batches(self, batch_size: int | None = None) -> Iterator[Batch]:
        """Yield all features with nonzero weights in ascending order, and those weights."""
        return map(decode_part, map(self.get_part, self.split_stripes(batch_size)))

    def create_dense_array(self, length: int) -> Floats:
        dense = np.zeros((math.ceil(length / 32), 32))
        for stripes in self.split_stripes():
            scatter_part(self.get_part(stripes), dense)
        return dense.ravel()[:length]

    def compute_norms(self) -> tuple[float, float]:
        """Return the sums of the absolute values and of the squares, whatever the parts are."""
        counts, codes = np.zeros(len(CODE_VALUES), np.int64), self._tables.codes
        for start in range(0, len(codes), BATCH_SIZE):
            counts += np.bincount(codes[start : start + BATCH_SIZE], minlength=len(counts))
        counts[ESCAPE_CODE:] = 0
        values, exceptions = abs(CODE_VALUES), np.sort(abs(self._tables.exceptions))
        l1_norm = (counts * values).sum() + exceptions.sum()
        return float(l1_norm), float((counts * values**2).sum() + np.square(exceptions).sum())

    def _cache_dense_array(self, max_feature_count: int) -> None:
        if self._dense is None and self.feature_count <= max_feature_count:
            self._dense = self.create_dense_array(self.feature_count + 1)


class DenseWeights(SparseWeights):
    """Takes ownership of dense, which has a final 0. Scoring needs no tables, so they are lazy."""

    def __init__(self, dense: Floats, nonzero_count: int) -> None:
        self.feature_count, self.nonzero_count = len(dense) - 1, nonzero_count
        self._dense: Floats = dense

    @cache_property
    def _tables(self) -> _Tables:
        return convert_dense_array(self._dense[:-1])._tables

    def create_dense_array(self, length: int) -> Floats:
        return np.pad(self._dense[:length], (0, max(0, length - len(self._dense))))


class SharedStripeError(ValueError):
    pass


class _GrowingArray:
    """Spare capacity is never touched, so it takes no memory."""

    def __init__(self, dtype: DTypeLike, part_count: int, lock: "threading.Lock") -> None:
        self.length, self._part_count, self._lock = 0, part_count, lock
        self._array = np.empty(0, dtype)

    def reserve_items(self, items: NDArray[Any], alignment: int = 1, padding: int = 0) -> int:
        """Return the index at which write_items must put them. Call this with the lock held."""
        start = self.length + -self.length % alignment
        stop = start + len(items)
        if not start and self._part_count == 1:
            self._array = items
        elif stop > len(self._array):
            # Parts have similar sizes, so the first one almost always decides the capacity.
            capacity = 2 * stop if start else 5 * (stop + alignment) * self._part_count // 4
            previous, self._array = self.get_items(), np.empty(capacity + stop, items.dtype)
            self._array[: self.length] = previous
        self._array[self.length : start], self.length = padding, stop
        return start

    def write_items(self, start: int, items: NDArray[Any]) -> None:
        """Copy without the lock, because page faults can take longer than all decoding."""
        target = items
        while True:
            with self._lock:
                if target is self._array:
                    return
                target = self._array
            target[start : start + len(items)] = items

    def get_items(self) -> NDArray[Any]:
        return self._array[: self.length]


class WeightBuilder:
    """Collects parts with disjoint stripes, in any order.

    With a part_count above 1, which is an estimate, several threads may add parts at once.
    """

    def __init__(self, feature_count: int, part_count: int = 1) -> None:
        if not 0 <= feature_count <= MAX_FEATURE_COUNT:
            raise ValueError(f"{feature_count=} is out of range")
        self._feature_count, self._nonzero_count = feature_count, 0
        self._directory = np.zeros(max(1, math.ceil(feature_count / STRIPE_LENGTH)), np.uint64)
        dtypes = np.uint64, np.uint16, np.int64, np.float64
        self._lock = threading.Lock()
        self._arrays = [_GrowingArray(dtype, part_count, self._lock) for dtype in dtypes]

    @property
    def byte_count(self) -> int:
        return self._directory.nbytes + sum(array.get_items().nbytes for array in self._arrays)

    def add_part(self, part: WeightPart) -> None:
        """Takes ownership of part.codes and part.exceptions."""
        if (part.stripes[-1:] >= len(self._directory)).any():
            raise ValueError(f"an index is not below feature_count={self._feature_count}")
        (entries, _), (ranked_words, count) = _add_ranks(part.directory), _add_ranks(part.words)
        if count != len(part.codes):
            raise ValueError(f"{count} distinct indices have {len(part.codes)} weights")
        if not count:
            return
        exception_starts = _number_exceptions(part.codes)
        with self._lock:
            if self._directory[part.stripes].any():
                raise SharedStripeError("two parts have weights in the same stripe")
            words, codes, block_starts, exceptions = self._arrays
            starts = (
                words.reserve_items(ranked_words),
                codes.reserve_items(part.codes, 2**_BLOCK_BITS, ESCAPE_CODE),
                block_starts.reserve_items(exception_starts),
                exceptions.reserve_items(part.exceptions),
            )
            self._directory[part.stripes] = entries + (starts[0] << 32)
            self._nonzero_count += count
        ranked_words += starts[1] << 32
        exception_starts += starts[3]
        items: list[Any] = [ranked_words, part.codes, exception_starts, part.exceptions]
        for array, start, content in zip(self._arrays, starts, items, strict=True):
            array.write_items(start, content)

    def create_weights(self) -> SparseWeights:
        tables = _Tables(self._directory, *(array.get_items() for array in self._arrays))
        return SparseWeights(self._feature_count, self._nonzero_count, tables)


def convert_batches(feature_count: int, batches: Iterable[Batch]) -> SparseWeights:
    """The features of batches must ascend, also from one batch to the next."""
    builder = WeightBuilder(feature_count)
    for features, values in align_batches(batches):
        if len(features) and not 0 <= features[0] <= features[-1] < feature_count:
            raise ValueError(f"an index is not below {feature_count=}")
        builder.add_part(encode_part(features, values))
    return builder.create_weights()


def convert_dense_batches(feature_count: int, batches: Iterable[Floats]) -> SparseWeights:
    """Keep every value other than +0.0."""

    def select_nonzeros() -> Iterator[Batch]:
        start = 0
        for values in batches:
            indices = np.flatnonzero(values.view(np.uint64) != 0)
            yield start + indices, values[indices]
            start += len(values)

    return convert_batches(feature_count, select_nonzeros())


def convert_dense_array(weights: ArrayLike) -> SparseWeights:
    values = np.ascontiguousarray(weights, np.float64)
    return convert_dense_batches(len(values), np.array_split(values, 1 + len(values) // BATCH_SIZE))


def _get_rank_ranges(words: Words) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    starts = (words >> 32).astype(np.int64)
    return starts, starts + np.bitwise_count(words.astype(np.uint32))


def _gather_ranges(array: NDArray[Any], starts: Integers, stops: Integers) -> NDArray[Any]:
    """Return the concatenated ranges, as a view if they are adjacent."""
    gaps = np.flatnonzero(starts[1:] != stops[:-1])
    if not len(gaps):
        return array[starts[:1].sum() : stops[-1:].sum()]
    starts, stops = starts[np.append(0, gaps + 1)], stops[np.append(gaps, -1)]
    ends = (stops - starts).cumsum()
    if ends[-1] < _MIN_SLICE_LENGTH * len(starts):
        indices: Integers = (stops - ends).repeat(stops - starts) + np.arange(ends[-1])
        return array.take(indices)
    return np.concatenate([array[item] for item in map(slice, starts.tolist(), stops.tolist())])


def _add_ranks(bitmaps: Bitmaps) -> tuple[Words, int]:
    """Also return the number of bits."""
    words, rank = np.empty(len(bitmaps), np.uint64), 0
    for start in range(0, len(bitmaps), BATCH_SIZE):
        batch = bitmaps[start : start + BATCH_SIZE]
        counts = np.bitwise_count(batch)
        ends = counts.cumsum(dtype=np.uint64) + rank
        words[start : start + BATCH_SIZE], rank = ends - counts << 32 | batch, int(ends[-1])
    return words, rank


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
            keys[index] = min(features[start + index], feature_count - 1)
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
