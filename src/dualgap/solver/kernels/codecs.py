"""Lossless encodings of integer arrays.

An integer sequence is one byte with the number of trailing zero bits that all values share,
then each shifted value as a zigzag varint. Multiples of a quantum thus take about a byte each.
"""

import struct
from itertools import pairwise

import numpy as np

from dualgap.errors import InvalidInputError
from dualgap.rows.byte_planes import compress_bytes, decompress_bytes
from dualgap.runtime.intrinsics import count_trailing_zeros
from dualgap.runtime.kernels import compile_inline_kernel, compile_kernel
from dualgap.solver.kernels.arrays import Buffer, Bytes, Indices, Integers

_MAX_VARINT_SIZE = 10
# This many consecutive varints of one byte are converted by vector instructions.
_RUN_LENGTH = 32
_COUNT = struct.Struct("<Q")
# Most shards have no valued feature, and so a dozen of these in each update.
_EMPTY_SEQUENCE = _COUNT.pack(0) + compress_bytes(np.zeros(1, np.uint8))


def encode_integers(values: Integers) -> bytes:
    if not len(values):
        return _EMPTY_SEQUENCE
    output = np.empty(2 + _MAX_VARINT_SIZE * len(values), np.uint8)
    size = _write_integers(output, np.require(values, np.int64, ["C", "W"]))
    return _COUNT.pack(len(values)) + compress_bytes(output[:size])


def encode_ranges(values: Integers, starts: Integers, stops: Integers) -> list[bytes]:
    """Return encode_integers of each range. This waits for the GIL less often."""
    output, offsets = _write_ranges(np.require(values, np.int64, ["C", "W"]), starts, stops)
    return [
        _COUNT.pack(count) + compress_bytes(output[slice(*bounds)])
        for count, bounds in zip((stops - starts).tolist(), pairwise(offsets), strict=True)
    ]


def decode_integers(buffer: Buffer) -> Integers:
    if len(buffer) == len(_EMPTY_SEQUENCE) and buffer == _EMPTY_SEQUENCE:
        return np.zeros(0, np.int64)
    content = decompress_bytes(memoryview(buffer)[_COUNT.size :])
    count = count_integers(buffer)
    values = np.empty(min(count, len(content)), np.int64)
    if _read_integers(content, values) != len(content):
        raise InvalidInputError(f"{len(content)} bytes do not encode exactly {count} integers")
    return values


def count_integers(buffer: Buffer) -> int:
    count: int = _COUNT.unpack_from(buffer)[0]
    return count


def encode_indices(indices: Indices) -> bytes:
    """Encode ascending indices by their differences."""
    if not len(indices):
        return _EMPTY_SEQUENCE
    content = _write_differences(np.require(indices, np.uint32, ["C", "W"]))
    return _COUNT.pack(len(indices)) + compress_bytes(content)


def decode_indices(buffer: Buffer) -> Indices:
    return accumulate_values(decode_integers(buffer).astype(np.uint32))


@compile_kernel()
def _write_differences(values: Indices) -> Bytes:
    differences = np.empty(len(values), np.int64)
    differences[0] = values[0]
    for index in range(1, len(values)):
        differences[index] = np.int64(values[index]) - np.int64(values[index - 1])
    output = np.empty(2 + _MAX_VARINT_SIZE * len(values), np.uint8)
    return output[: _write_integers(output, differences)]


@compile_kernel()
def accumulate_values(values: Indices) -> Indices:
    """np.cumsum takes five times as long."""
    total = 0
    for index in range(len(values)):
        values[index] = total = total + values[index]
    return values


@compile_kernel(forceinline=True)
def _write_varint(output: Bytes, cursor: int, value: int) -> int:
    """Write value at cursor and return the next cursor. This may overwrite the byte there."""
    remainder = np.uint64((value << 1) ^ (value >> 63))
    if remainder < np.uint64(2**14):  # A branch between one and two bytes is unpredictable.
        is_long = np.uint64(remainder >= np.uint64(128))
        output[np.uint64(cursor)] = remainder | is_long << np.uint64(7)
        output[np.uint64(cursor + 1)] = remainder >> np.uint64(7)
        return cursor + 1 + int(is_long)
    while remainder >= np.uint64(128):
        output[np.uint64(cursor)] = remainder | np.uint64(128)
        remainder >>= np.uint64(7)
        cursor += 1
    output[np.uint64(cursor)] = remainder
    return cursor + 1


@compile_inline_kernel
def _read_varint(content: Bytes, cursor: int) -> tuple[np.int64, int]:
    """Return the value and the next cursor, which exceeds len(content) if content is truncated."""
    if cursor + 1 < len(content):
        low, high = np.int64(content[np.uint64(cursor)]), np.int64(content[np.uint64(cursor + 1)])
        if low & high < 128:
            code = low & 127 | high << 7 & -(low >> 7)
            return code >> 1 ^ -(code & 1), cursor + 1 + int(low >> 7)
    total, shift = np.uint64(0), 0
    while cursor < len(content):
        byte = content[np.uint64(cursor)]
        total |= np.uint64(byte & 127) << np.uint64(shift & 63)
        if byte < 128:
            break
        shift += 7
        cursor += 1
    return np.int64(total >> np.uint64(1)) ^ -np.int64(total & np.uint64(1)), cursor + 1


@compile_kernel()
def _write_integers(output: Bytes, values: Integers) -> int:
    """Write an integer sequence and return its size in bytes."""
    union = 0
    for index in range(len(values)):
        union |= values[index]
    shift = count_trailing_zeros(union) & 63
    cursor = _write_varint(output, 0, shift)
    for start in range(0, len(values), _RUN_LENGTH):
        count, union = min(_RUN_LENGTH, len(values) - start), 0
        if count == _RUN_LENGTH:
            for index in range(_RUN_LENGTH):
                value = values[np.uint64(start + index)] >> shift
                output[np.uint64(cursor + index)] = code = (value << 1) ^ (value >> 63)
                union |= code
            if 0 <= union < 128:
                cursor += count
                continue
        for index in range(start, start + count):
            cursor = _write_varint(output, cursor, values[np.uint64(index)] >> shift)
    return cursor


@compile_kernel()
def _write_ranges(values: Integers, starts: Integers, stops: Integers) -> tuple[Bytes, Integers]:
    """Return consecutive integer sequences, and their offsets. The ranges do not overlap."""
    output = np.empty(2 * len(starts) + _MAX_VARINT_SIZE * len(values), np.uint8)
    offsets = np.zeros(len(starts) + 1, np.int64)
    for index in range(len(starts)):
        size = _write_integers(output[offsets[index] :], values[starts[index] : stops[index]])
        offsets[index + 1] = offsets[index] + size
    return output, offsets


@compile_kernel()
def _read_integers(content: Bytes, values: Integers) -> int:
    shift, cursor = _read_varint(content, 0)
    for start in range(0, len(values), _RUN_LENGTH):
        count, union = min(_RUN_LENGTH, len(values) - start), np.int64(0)
        if min(count, len(content) - cursor) == _RUN_LENGTH:
            for index in range(_RUN_LENGTH):
                code = np.int64(content[np.uint64(cursor + index)])
                values[np.uint64(start + index)] = ((code >> 1) ^ -(code & 1)) << (shift & 63)
                union |= code
            if union < 128:
                cursor += count
                continue
        for index in range(start, start + count):
            value, cursor = _read_varint(content, cursor)
            values[np.uint64(index)] = value << (shift & 63)
    return cursor
