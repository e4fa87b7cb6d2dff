"""The weights of some stripes, as bitmaps and codes. Readers import this module without Numba.

A stripe has 32 words, and a word has 32 adjacent features. A word is listed only if one of its
features has a weight, and a stripe only if it has such a word.
"""

from collections.abc import Iterable, Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from dualgap.model.weight_codes import (
    CODE_VALUES,
    ESCAPE_CODE,
    UNUSED_CODE,
    Codes,
    Floats,
    encode_values,
)

Integers = NDArray[np.integer[Any]]
Bitmaps = NDArray[np.uint32]
# Ascending features, and their weights.
Batch = tuple[Integers, Floats]

STRIPE_BITS = 10
STRIPE_LENGTH = 1 << STRIPE_BITS
# Temporary arrays have about this many weights.
BATCH_SIZE = 2**20


class FeatureOrderError(ValueError):
    pass


class WeightPart(NamedTuple):
    """All weights of the ascending stripes. directory has a bitmap of words for each of them."""

    stripes: Integers
    directory: Bitmaps
    words: Bitmaps
    codes: Codes
    exceptions: Floats


def encode_part(features: Integers, values: Floats) -> WeightPart:
    if (features[1:] <= features[:-1]).any():
        raise FeatureOrderError("the indices do not ascend")
    word_indices, words = pack_bits(features.astype(np.uint32, copy=False))
    return WeightPart(
        *pack_bits(word_indices), words, *encode_values(np.asarray(values, np.float64))
    )


def decode_part(part: WeightPart) -> Batch:
    word_indices = list_bits(part.stripes.astype(np.int64), part.directory)
    return list_bits(word_indices, part.words), _decode_codes(part.codes, part.exceptions)


def scatter_part(part: WeightPart, dense: Floats) -> None:
    """Write the words of part to dense, which has a row of 32 weights for each word."""
    codes = np.full(32 * len(part.words), UNUSED_CODE, np.uint16)
    codes[np.unpackbits(part.words.view(np.uint8), bitorder="little").view(bool)] = part.codes
    word_indices = list_bits(part.stripes.astype(np.int64), part.directory)
    dense[word_indices] = _decode_codes(codes, part.exceptions).reshape(-1, 32)


def _decode_codes(codes: Codes, exceptions: Floats) -> Floats:
    values = CODE_VALUES.take(codes)
    values[np.flatnonzero(codes >= ESCAPE_CODE)] = exceptions
    return values


def align_batches(batches: Iterable[Batch]) -> Iterator[Batch]:
    """Move the last stripe of each batch to the next one, so that no stripe is split."""
    rest: Batch = np.zeros(0, np.int64), np.zeros(0)
    for batch in batches:
        features, values = np.concatenate([rest[0], batch[0]]), np.concatenate([rest[1], batch[1]])
        if (features[1:] <= features[:-1]).any():
            raise FeatureOrderError("the indices do not ascend")
        count = features.searchsorted(features[-1:].sum() & -STRIPE_LENGTH)
        yield features[:count], values[:count]
        rest = features[count:], values[count:]
    yield rest


def split_batches(batches: Sequence[Batch]) -> list[list[Batch]]:
    """Return the pieces of all batches for each of some ranges of whole stripes."""
    step = max(1, BATCH_SIZE // 8 // len(batches))  # Such a range is sorted in the cache.
    limits = np.unique(max((item[0] for item in batches), key=len)[step::step] >> STRIPE_BITS)
    columns = []
    for features, values in batches:
        bounds = features.searchsorted(limits << STRIPE_BITS)
        columns.append(zip(np.split(features, bounds), np.split(values, bounds), strict=True))
    return list(map(list, zip(*columns, strict=True)))


def merge_batches(batches: Sequence[Batch]) -> Batch:
    features, values = map(np.concatenate, zip(*batches, strict=True))
    order = features.argsort(kind="stable")  # Unlike the default, it merges the ascending runs.
    return features.take(order), values.take(order)


def override_weights(batch: Batch, overrides: Batch) -> Batch:
    """Set the weights of the features of overrides. The value +0.0 removes a feature."""
    if not len(overrides[0]):
        return batch
    starts, stops = (batch[0].searchsorted(overrides[0], side) for side in ("left", "right"))
    is_nonzero = overrides[1].view(np.uint64) != 0
    if not ((starts < stops) | is_nonzero).any():
        return batch
    features, values = (np.delete(array, starts[starts < stops]) for array in batch)
    indices = features.searchsorted(overrides[0][is_nonzero])
    return (
        np.insert(features, indices, overrides[0][is_nonzero]),
        np.insert(values, indices, overrides[1][is_nonzero]),
    )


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
