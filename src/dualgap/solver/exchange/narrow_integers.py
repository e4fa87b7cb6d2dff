"""Arrays of mostly small integers, in one byte each. Unlike varints, they allow random access."""

from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from dualgap.rows.byte_planes import compress_bytes, decompress_bytes
from dualgap.runtime.intrinsics import count_ones
from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.kernels.arrays import Buffer, Bytes, Indices, Integers
from dualgap.solver.kernels.codecs import decode_integers, encode_integers

ESCAPE = -128
SignedBytes = NDArray[np.int8]
# A nibble for each value, the bytes of those beyond +-7, and the large integers. If more than this
# fraction is beyond, the bytes have all values, and there is no nibble.
_Encoded = tuple[memoryview, memoryview, memoryview]
_MAX_OTHER_FRACTION = 0.25


class NarrowIntegers(NamedTuple):
    """small has ESCAPE in place of each element of large, which kernels need as int64."""

    small: SignedBytes
    large: NDArray[Any]

    def widen_values(self) -> Integers:
        return widen_integers(self.convert_large())

    def convert_large(self, is_stored: bool = False) -> "NarrowIntegers":
        """Return large as int64, or in the smallest type if is_stored."""
        large = self.large
        limit = max(int(large.max(initial=0)), ~int(large.min(initial=0))) if is_stored else 2**62
        return NarrowIntegers(self.small, large.astype(np.min_scalar_type(~limit), copy=False))

    def take_values(self, indices: Indices) -> Integers:
        """indices ascends. This reads all bytes up to the last one, at the speed of the memory."""
        values = self.small.take(indices).astype(np.int64)
        if len(escapes := np.flatnonzero(values == ESCAPE)):
            values[escapes] = self.large.take(_count_escapes(self.small, indices[escapes]))
        return values

    def encode_values(self) -> bytes:
        """zstd takes three times as long for bytes of small values, in which it finds matches."""
        nibbles, others = _pack_nibbles(self.small)
        if len(others) > _MAX_OTHER_FRACTION * len(self.small):
            nibbles, others = nibbles[:0], self.small
        parts = [compress_bytes(part.view(np.uint8)) for part in (nibbles, others)]
        large = encode_integers(self.large) if len(self.large) else b""
        return msgspec.msgpack.encode([*parts, large])


NO_INTEGERS = NarrowIntegers(np.zeros(0, np.int8), np.zeros(0, np.int64))


def decode_narrow_integers(payload: Buffer, count: int) -> NarrowIntegers:
    nibbles, others, large = msgspec.msgpack.decode(payload, type=_Encoded)
    values = decode_integers(large) if large else NO_INTEGERS.large
    small = _unpack_nibbles(decompress_bytes(nibbles), decompress_bytes(others), len(values), count)
    return NarrowIntegers(small, values)


class SelectableIntegers:
    """The index len(values) has the value 0."""

    def __init__(self, values: Integers) -> None:
        small, self._large = narrow_integers(values).convert_large(is_stored=True)
        self._small = np.append(small, np.int8(0))
        self.values = NarrowIntegers(self._small[:-1], self._large)
        self._words = _index_escapes(self._small)

    def select_values(self, indices: Indices) -> NarrowIntegers:
        small, large_indices = _gather_bytes(self._small, self._words, indices)
        return NarrowIntegers(small, self._large.take(large_indices))


# The loops that move exceptions have no branch, which a tenth of the elements would mispredict.
@compile_kernel()
def narrow_integers(values: Integers) -> NarrowIntegers:
    small, large_count = np.empty(len(values), np.int8), 0
    for index in range(len(values)):
        is_large = np.uint64(values[index] - ESCAPE - 1) >= 255
        small[index] = ESCAPE if is_large else values[index]
        large_count += int(is_large)
    large, count = np.empty(large_count + 1, np.int64), np.uint64(0)
    for index in range(len(values) * (large_count > 0)):
        large[count] = values[index]
        count += np.uint64(small[index] == ESCAPE)
    return NarrowIntegers(small, large[:large_count])


@compile_kernel()
def widen_integers(narrow: NarrowIntegers) -> Integers:
    (small, large), count = narrow, np.uint64(0)
    values, indices = np.empty(len(small), np.int64), np.empty(len(large) + 1, np.int64)
    for index in range(len(small)):
        values[index] = small[index]
    for index in range(len(small) * (len(large) > 0)):
        indices[count] = index
        count += np.uint64(small[index] == ESCAPE)
    for item in range(len(large)):
        values[np.uint64(indices[item])] = large[item]
    return values


@compile_kernel()
def _pack_nibbles(small: SignedBytes) -> tuple[Bytes, SignedBytes]:
    """A nibble is its value plus 8, or 0 for each element of the second result."""
    codes, others = np.full(len(small) + 1, 8, np.uint8), np.empty(len(small) + 1, np.int8)
    for index in range(len(small)):
        code = np.uint8(small[index] + 8)
        codes[index] = code if code < 16 else 0
    count = np.uint64(0)
    for index in range(len(small)):
        others[count] = small[index]
        count += np.uint64(codes[index] == 0)
    nibbles = np.empty((len(small) + 1) // 2, np.uint8)
    for index in range(len(nibbles)):
        nibbles[index] = codes[2 * index] | codes[2 * index + 1] << 4
    return nibbles, others[:count]


@compile_kernel()
def _unpack_nibbles(nibbles: Bytes, others: Bytes, large_count: int, count: int) -> SignedBytes:
    small, padded = np.empty(2 * len(nibbles), np.int8), np.zeros(len(others) + 1, np.int8)
    for index in range(len(others)):
        padded[index] = others[index]
        large_count -= others[index] == -ESCAPE
    for index in range(len(nibbles)):
        small[2 * index], small[2 * index + 1] = (
            (nibbles[index] & 15) - 8,
            (nibbles[index] >> 4) - 8,
        )
    other_count = 0 if len(nibbles) else count
    for index in range(len(small)):
        other_count += small[index] == -8
    if large_count or other_count != len(others) or len(nibbles) not in (0, (count + 1) // 2):
        raise ValueError("the parts of an array do not have the expected lengths")
    item = 0
    for index in range(len(small) * (other_count > 0)):
        is_other = small[index] == -8
        small[index] += padded[np.uint64(item)] + 8 & -np.int64(is_other)
        item += is_other
    return (small if len(nibbles) else padded)[:count]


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
