"""Lossless encodings of integer and float arrays.

An integer sequence is one byte with the number of trailing zero bits that all values share,
then each shifted value as a zigzag varint. Multiples of a quantum thus take about a byte each.
"""

import struct
import threading
from typing import Any

import numpy as np
import zstandard
from numpy.typing import NDArray

from dualgap.errors import InvalidInputError
from dualgap.kernels import compile_inline_kernel, compile_kernel
from dualgap.solver.kernels.arrays import Buffer, Bytes, Indices, Integers
from dualgap.solver.kernels.intrinsics import count_trailing_zeros

_MAX_VARINT_SIZE = 10
_COUNT = struct.Struct("<Q")
# Short matches in these arrays are accidental, and finding them doubles the time.
_COMPRESSION = zstandard.ZstdCompressionParameters.from_level(1, hash_log=10, min_match=7)


class _Contexts(threading.local):
    """zstd contexts are costly to create and not thread-safe."""

    def __init__(self) -> None:
        self.compressor = zstandard.ZstdCompressor(compression_params=_COMPRESSION)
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
    output = np.empty(1 + _MAX_VARINT_SIZE * len(values), np.uint8)
    size = _write_integers(output, np.require(values, np.int64, ["C", "W"]))
    return _COUNT.pack(len(values)) + compress_bytes(output[:size])


def decode_integers(buffer: Buffer) -> Integers:
    content = decompress_bytes(memoryview(buffer)[_COUNT.size :])
    (count,) = _COUNT.unpack_from(buffer)
    values = np.empty(min(count, len(content)), np.int64)
    if _read_integers(content, values) != len(content):
        raise InvalidInputError(f"{len(content)} bytes do not encode exactly {count} integers")
    return values


def encode_indices(indices: Indices) -> bytes:
    """Encode ascending indices by their differences."""
    return encode_integers(np.diff(indices, prepend=np.zeros(1, np.int64)).view(np.int64))


def decode_indices(buffer: Buffer) -> Indices:
    return np.cumsum(decode_integers(buffer)).astype(np.uint32)


def encode_planes(values: NDArray[Any]) -> bytes:
    """Encode numbers of any type as byte planes, so that zstd sees one distribution at a time."""
    planes = np.ascontiguousarray(values).view(np.uint8).reshape(-1, values.itemsize).T
    return compress_bytes(np.ascontiguousarray(planes).ravel())


def decode_planes(buffer: Buffer, dtype: type[np.generic]) -> NDArray[Any]:
    planes = decompress_bytes(buffer).reshape(np.dtype(dtype).itemsize, -1)
    return np.stack(list(planes), axis=1).view(dtype).ravel()


@compile_kernel(forceinline=True)
def _write_varint(output: Bytes, cursor: int, value: int) -> int:
    """Write value at cursor and return the next cursor."""
    remainder = np.uint64((value << 1) ^ (value >> 63))
    while remainder >= np.uint64(128):
        output[np.uint64(cursor)] = remainder | np.uint64(128)
        remainder >>= np.uint64(7)
        cursor += 1
    output[np.uint64(cursor)] = remainder
    return cursor + 1


@compile_inline_kernel
def _read_varint(content: Bytes, cursor: int) -> tuple[np.int64, int]:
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
def _write_integers(output: Bytes, values: Integers) -> int:
    """Write an integer sequence and return its size in bytes."""
    union = 0
    for index in range(len(values)):
        union |= values[index]
    shift = count_trailing_zeros(union) & 63
    cursor = _write_varint(output, 0, shift)
    for index in range(len(values)):
        cursor = _write_varint(output, cursor, values[index] >> shift)
    return cursor


@compile_kernel()
def _read_integers(content: Bytes, values: Integers) -> int:
    shift, cursor = _read_varint(content, 0)
    for index in range(len(values)):
        value, cursor = _read_varint(content, cursor)
        values[index] = value << (shift & 63)
    return cursor
