"""Arrays of mostly small integers, in one byte each. Unlike varints, they allow random access."""

from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from dualgap.rows.byte_planes import compress_bytes, decompress_bytes
from dualgap.runtime.intrinsics import count_ones
from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.kernels.arrays import Buffer, Indices, Integers
from dualgap.solver.kernels.codecs import decode_integers, encode_integers

ESCAPE = -128
SignedBytes = NDArray[np.int8]


class NarrowIntegers(NamedTuple):
    """small has ESCAPE in place of each element of large, which has any signed integer type."""

    small: SignedBytes
    large: NDArray[Any]

    def widen_values(self) -> Integers:
        values = self.small.astype(np.int64)
        values[np.flatnonzero(self.small == ESCAPE)] = self.large
        return values

    def take_values(self, indices: Indices) -> Integers:
        """indices ascends. This reads all bytes up to the last one, at the speed of the memory."""
        values = self.small.take(indices).astype(np.int64)
        if len(escapes := np.flatnonzero(values == ESCAPE)):
            values[escapes] = self.large.take(_count_escapes(self.small, indices[escapes]))
        return values

    def encode_values(self) -> bytes:
        large = encode_integers(self.large) if len(self.large) else b""
        return msgspec.msgpack.encode([compress_bytes(self.small.view(np.uint8)), large])


def narrow_integers(values: Integers) -> NarrowIntegers:
    small = _clip_values(values)
    return NarrowIntegers(small, _shorten_type(values[np.flatnonzero(small == ESCAPE)]))


def decode_narrow_integers(payload: Buffer, count: int) -> NarrowIntegers:
    parts = msgspec.msgpack.decode(payload, type=tuple[memoryview, memoryview])
    small = decompress_bytes(parts[0]).view(np.int8).copy()
    large = decode_integers(parts[1]) if parts[1] else np.zeros(0, np.int64)
    if len(small) != count or len(large) != np.count_nonzero(small == ESCAPE):
        raise ValueError(f"{len(small)} bytes and {len(large)} integers are not {count} values")
    return NarrowIntegers(small, _shorten_type(large))


class SelectableIntegers:
    """The index len(values) has the value 0."""

    def __init__(self, values: Integers) -> None:
        small, self._large = narrow_integers(values)
        self._small = np.append(small, np.int8(0))
        self._words = _index_escapes(self._small)

    def select_values(self, indices: Indices) -> NarrowIntegers:
        small, large_indices = _gather_bytes(self._small, self._words, indices)
        return NarrowIntegers(small, self._large.take(large_indices))


def _shorten_type(values: Integers) -> NDArray[Any]:
    limit = max(int(values.max(initial=0)), ~int(values.min(initial=0)))
    return values.astype(np.min_scalar_type(~limit))


@compile_kernel()
def _clip_values(values: Integers) -> SignedBytes:
    small = np.empty(len(values), np.int8)
    for index in range(len(values)):
        small[index] = values[index] if np.uint64(values[index] - ESCAPE) < 256 else ESCAPE
    return small


@compile_kernel()
def _count_escapes(small: SignedBytes, stops: Indices) -> Integers:
    counts, count, start = np.empty(len(stops), np.int64), np.uint32(0), np.int64(0)
    for item, stop in enumerate(stops):
        part, start = small[start:stop], np.int64(stop)
        for index in range(len(part)):
            count = np.uint32(count + np.uint32(part[index] == ESCAPE))
        counts[item] = count
    return counts


@compile_kernel()
def _index_escapes(small: SignedBytes) -> Integers:
    """Return a word for 32 elements: the number of earlier escapes, above a bit for each."""
    words, count = np.empty((len(small) + 31) // 32, np.int64), 0
    for word in range(len(words)):
        part, bits = small[32 * word : 32 * word + 32], np.int64(0)
        for index in range(len(part)):
            bits |= np.int64(part[index] == ESCAPE) << index
        words[word] = count << 32 | bits
        count += count_ones(int(bits))
    return words


@compile_kernel()
def _gather_bytes(
    source: SignedBytes, words: Integers, indices: Indices
) -> tuple[SignedBytes, Integers]:
    """Also return the index in large of each escape."""
    small, escapes = np.empty(len(indices), np.int8), np.empty(len(indices) + 1, np.int64)
    count = np.uint64(0)
    for item in range(len(indices)):
        escapes[count] = index = indices[item]
        small[item] = value = source[index]
        count += np.uint64(value == ESCAPE)
    for item in range(np.int64(count)):
        word = words[np.uint64(escapes[item] >> 5)]
        escapes[item] = (word >> 32) + count_ones(word & (1 << (escapes[item] & 31)) - 1)
    return small, escapes[:count]
