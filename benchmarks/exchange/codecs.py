"""Encodings of integer arrays in the order of a feature set, and the kernels that use a set."""

import struct
import time
from collections.abc import Callable
from typing import NamedTuple

import numba
import numpy as np
from numba.extending import intrinsic

from dualgap.rows.byte_planes import compress_bytes, decompress_bytes
from dualgap.solver.kernels.codecs import decode_integers, encode_integers
from dualgap.solver.kernels.intrinsics import count_trailing_zeros

ESCAPE, NIBBLE_ESCAPE = -128, 8
_HEADER = struct.Struct("<IIB")
compile_function = numba.njit(nogil=True, cache=True, error_model="numpy")


def measure_seconds(function: Callable[[], object], repeat_count: int = 9) -> float:
    """Return the median CPU time, after one call that compiles."""
    seconds = []
    for _ in range(repeat_count + 1):
        start = time.thread_time()
        function()
        seconds.append(time.thread_time() - start)
    return float(np.median(seconds[1:]))


@intrinsic
def count_bits(typing_context, word):
    return numba.int64(numba.uint64), lambda _, builder, __, values: builder.ctpop(values[0])


class NarrowArray(NamedTuple):
    """Element i is narrow[i] << shift. Each ESCAPE stands for the next element of wide."""

    shift: int
    narrow: np.ndarray
    wide: np.ndarray


@compile_function
def narrow_integers(values):
    union = 0
    for index in range(len(values)):
        union |= values[index]
    shift, narrow, count = count_trailing_zeros(union) & 63, np.empty(len(values), np.int8), 0
    for index in range(len(values)):
        value = values[index] >> shift
        narrow[index] = value if -128 < value < 128 else ESCAPE
        count += not -128 < value < 128
    wide, cursor, index = np.empty(count + 1, np.int64), 0, 0
    while cursor < count:
        wide[np.uint64(cursor)] = values[np.uint64(index)] >> shift
        cursor += narrow[np.uint64(index)] == ESCAPE
        index += 1
    return NarrowArray(shift, narrow, wide[:count])


@compile_function
def widen_integers(array):
    values, cursor = np.empty(len(array.narrow), np.int64), 0
    for index in range(len(values)):
        value = np.int64(array.narrow[index])
        if value == ESCAPE:
            value, cursor = array.wide[cursor], cursor + 1
        values[index] = value << array.shift
    return values


def encode_narrow(array: NarrowArray, compresses: bool = True) -> bytes:
    body = compress_bytes(array.narrow.view(np.uint8)) if compresses else array.narrow.tobytes()
    wide = encode_integers(array.wide) if len(array.wide) else b""
    return b"".join([_HEADER.pack(len(array.narrow), len(body), array.shift), body, wide])


def decode_narrow(content: bytes, compresses: bool = True) -> NarrowArray:
    _, length, shift = _HEADER.unpack_from(content)
    view = memoryview(content)[_HEADER.size :]
    body, wide = view[:length], view[length:]
    narrow = decompress_bytes(body) if compresses else np.frombuffer(body, np.uint8)
    wide = decode_integers(wide) if len(wide) else np.zeros(0, np.int64)
    return NarrowArray(shift, narrow.view(np.int8), wide)


@compile_function
def pack_nibbles(narrow):
    """Return 4 bits per element, and the bytes of the elements that do not fit."""
    nibbles, rest, count = np.zeros(len(narrow) + 1, np.uint8), np.empty_like(narrow), 0
    for index in range(len(narrow)):
        value = narrow[index]
        nibbles[index] = value & 15 if -8 < value < 8 else NIBBLE_ESCAPE
        rest[np.uint64(count)] = value
        count += not -8 < value < 8
    packed = np.empty((len(narrow) + 1) // 2, np.uint8)
    for index in range(len(packed)):
        packed[index] = nibbles[2 * index] | nibbles[2 * index + 1] << 4
    return packed, rest[:count]


@compile_function
def unpack_nibbles(packed, rest, count):
    narrow, cursor, padded = np.empty(count, np.int8), 0, np.append(rest, np.int8(0))
    for index in range(count):
        nibble = packed[index >> 1] >> 4 * (index & 1) & 15
        narrow[index] = padded[np.uint64(cursor)] if nibble == NIBBLE_ESCAPE else (nibble ^ 8) - 8
        cursor += nibble == NIBBLE_ESCAPE
    return narrow


def encode_nibbles(values: np.ndarray) -> list:
    shift, narrow, wide = narrow_integers(values)
    return [struct.pack("<IB", len(narrow), shift), *pack_nibbles(narrow), encode_integers(wide)]


def decode_nibbles(parts: list) -> np.ndarray:
    count, shift = struct.unpack("<IB", parts[0])
    narrow = unpack_nibbles(parts[1], parts[2], count)
    return widen_integers(NarrowArray(shift, narrow, decode_integers(parts[3])))


# Each encoder returns a list of buffers.
CODECS = {
    "varint+zstd": (lambda values: [encode_integers(values)], lambda p: decode_integers(p[0])),
    "int8+zstd": (
        lambda values: [encode_narrow(narrow_integers(values))],
        lambda parts: widen_integers(decode_narrow(parts[0])),
    ),
    "int8": (
        lambda values: [encode_narrow(narrow_integers(values), False)],
        lambda parts: widen_integers(decode_narrow(parts[0], False)),
    ),
    "nibbles": (encode_nibbles, decode_nibbles),
}


def create_bitmap(positions: np.ndarray, position_count: int) -> np.ndarray:
    is_member = np.zeros(position_count, bool)
    is_member[positions] = True
    return np.packbits(is_member, bitorder="little").view(np.uint64)


def count_prefixes(bitmap: np.ndarray) -> np.ndarray:
    return np.r_[0, np.cumsum(np.bitwise_count(bitmap))].astype(np.uint32)


@compile_function
def rank_bitmap(bitmap, columns, prefixes, ranks):
    """Give each member of bitmap its rank in columns, or the column count if it has none."""
    count = 0
    for index in range(len(bitmap)):
        word, known = bitmap[index], columns[index]
        while word:
            bit = word & -word
            rank = prefixes[index] + count_bits(known & (bit - np.uint64(1)))
            ranks[np.uint64(count)] = rank if known & bit else prefixes[-1]
            word, count = word ^ bit, count + 1


@compile_function
def rank_gaps(gaps, columns, prefixes, ranks):
    """Like rank_bitmap, for the differences of ascending positions."""
    position, cursor, missing = np.uint64(0), 0, prefixes[-1]
    for index in range(len(ranks)):
        gap = np.int64(gaps.narrow[index])
        if gap == ESCAPE:
            gap, cursor = gaps.wide[cursor], cursor + 1
        position += np.uint64(gap << gaps.shift)
        word, bit = position >> np.uint64(6), np.uint64(1) << (position & np.uint64(63))
        known = columns[word]
        rank = prefixes[word] + count_bits(known & (bit - np.uint64(1)))
        ranks[index] = rank if known & bit else missing


@compile_function
def select_narrow(narrow, values, ranks):
    """narrow is that of values, whose shift is 0."""
    selected, wide, count = np.empty(len(ranks), np.int8), np.empty(len(ranks), np.int64), 0
    for index in range(len(ranks)):
        selected[index] = value = narrow[ranks[index]]
        if value == ESCAPE:
            wide[count], count = values[ranks[index]], count + 1
    return NarrowArray(0, selected, wide[:count])


@compile_function
def select_integers(values, ranks):
    selected = np.empty(len(ranks), np.int64)
    for index in range(len(ranks)):
        selected[index] = values[ranks[index]]
    return selected


@compile_function
def add_narrow(sums, ranks, array):
    cursor = 0
    for index in range(len(ranks)):
        value = np.int64(array.narrow[index])
        if value == ESCAPE:
            value, cursor = array.wide[cursor], cursor + 1
        sums[ranks[index]] += value << array.shift


@compile_function
def add_integers(sums, ranks, values):
    for index in range(len(ranks)):
        sums[ranks[index]] += values[index]
