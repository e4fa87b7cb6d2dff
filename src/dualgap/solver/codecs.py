"""Lossless encodings of integer and float arrays.

An integer sequence is one byte with the number of trailing zero bits that all values share,
then each shifted value as a zigzag varint. Multiples of a quantum thus take about a byte each.
"""

import struct
import threading

import numpy as np
import zstandard

from dualgap.errors import InvalidInputError
from dualgap.kernels import compile_inline_kernel, compile_kernel
from dualgap.solver.arrays import Buffer, Bytes, Floats, Integers
from dualgap.solver.intrinsics import count_trailing_zeros

MAX_VARINT_SIZE = 10
_COUNT = struct.Struct("<Q")


class _Contexts(threading.local):
    """zstd contexts are costly to create and not thread-safe."""

    def __init__(self) -> None:
        self.compressor = zstandard.ZstdCompressor(level=1)
        self.decompressor = zstandard.ZstdDecompressor()


_contexts = _Contexts()


def compress_bytes(content: Bytes) -> bytes:
    return _contexts.compressor.compress(content.data)


def decompress_bytes(buffer: Buffer) -> Bytes:
    try:
        return view_bytes(_contexts.decompressor.decompress(buffer))
    except zstandard.ZstdError as error:
        raise InvalidInputError(f"malformed compressed array: {error}") from error


def view_bytes(buffer: Buffer) -> Bytes:
    """Return a view that is always read-only, so that each kernel has one specialization."""
    return np.frombuffer(memoryview(buffer).toreadonly(), np.uint8)


def encode_integers(values: Integers) -> bytes:
    output = np.empty(1 + MAX_VARINT_SIZE * len(values), np.uint8)
    size = write_integers(output, np.require(values, np.int64, ["C", "W"]))
    return _COUNT.pack(len(values)) + compress_bytes(output[:size])


def decode_integers(buffer: Buffer) -> Integers:
    content = decompress_bytes(memoryview(buffer)[_COUNT.size :])
    (count,) = _COUNT.unpack_from(buffer)
    values = np.empty(min(count, len(content)), np.int64)
    if _read_integers(content, values) != len(content):
        raise InvalidInputError(f"{len(content)} bytes do not encode exactly {count} integers")
    return values


def encode_floats(values: Floats) -> bytes:
    """Encode the count, a bitmap of the nonzero values, and those values.

    Mantissas are incompressible, so zstd would take several times as long for a similar size.
    """
    bits = values.view(np.int64)
    is_nonzero = bits != 0
    bitmap, nonzeros = np.packbits(is_nonzero), bits.compress(is_nonzero)
    return b"".join([_COUNT.pack(len(values)), bitmap.data, nonzeros.data])


def decode_floats(buffer: Buffer) -> Floats:
    (count,) = _COUNT.unpack_from(buffer)
    bitmap = np.frombuffer(buffer, np.uint8, (count + 7) // 8, _COUNT.size)
    values = np.zeros(count)
    is_nonzero = np.unpackbits(bitmap, count=count).view(bool)
    values[is_nonzero] = np.frombuffer(buffer, offset=_COUNT.size + len(bitmap))
    return values


@compile_kernel(forceinline=True)
def write_varint(output: Bytes, cursor: int, value: int) -> int:
    """Write value at cursor and return the next cursor."""
    remainder = np.uint64((value << 1) ^ (value >> 63))
    while remainder >= np.uint64(128):
        output[np.uint64(cursor)] = remainder | np.uint64(128)
        remainder >>= np.uint64(7)
        cursor += 1
    output[np.uint64(cursor)] = remainder
    return cursor + 1


@compile_inline_kernel
def read_varint(content: Bytes, cursor: int) -> tuple[np.int64, int]:
    """Return the value and the next cursor, which exceeds len(content) if content is truncated."""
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
def write_integers(output: Bytes, values: Integers) -> int:
    """Write an integer sequence and return its size in bytes."""
    union = 0
    for index in range(len(values)):
        union |= values[index]
    shift = count_trailing_zeros(union) & 63
    cursor = write_varint(output, 0, shift)
    for index in range(len(values)):
        cursor = write_varint(output, cursor, values[index] >> shift)
    return cursor


@compile_kernel()
def _read_integers(content: Bytes, values: Integers) -> int:
    shift, cursor = read_varint(content, 0)
    for index in range(len(values)):
        value, cursor = read_varint(content, cursor)
        values[index] = value << (shift & 63)
    return cursor
