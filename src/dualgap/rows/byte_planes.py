"""Compression of arrays. Plane k of an array holds byte k of each little-endian element, so that
zstd sees long constant runs, and one byte distribution at a time."""

import threading
from collections.abc import Sequence
from typing import Any

import numpy as np
import zstandard
from numpy.typing import DTypeLike, NDArray

from dualgap.errors import InvalidInputError

# Short matches in these arrays are accidental, and finding them doubles the time.
_COMPRESSION = zstandard.ZstdCompressionParameters.from_level(1, hash_log=10, min_match=7)


class _Contexts(threading.local):
    """zstd contexts are costly to create and not thread-safe."""

    def __init__(self) -> None:
        self.compressor = zstandard.ZstdCompressor(compression_params=_COMPRESSION)
        self.decompressor = zstandard.ZstdDecompressor()


_contexts = _Contexts()


def compress_bytes(content: NDArray[np.uint8]) -> bytes:
    return _contexts.compressor.compress(content.ravel().data)


def decompress_bytes(buffer: bytes | memoryview) -> NDArray[np.uint8]:
    try:
        return np.frombuffer(_contexts.decompressor.decompress(buffer), np.uint8)
    except zstandard.ZstdError as error:
        raise InvalidInputError(f"compressed array is corrupt: {error}") from error


def decompress_frames(frames: Sequence[bytes | memoryview], byte_count: int) -> NDArray[np.uint8]:
    """Return the concatenated contents, which must have byte_count bytes."""
    content = np.empty(byte_count, np.uint8)
    try:
        reader = _contexts.decompressor.stream_reader(b"".join(frames), read_across_frames=True)
        if reader.readinto(content) == byte_count and not reader.read(1):
            return content
    except zstandard.ZstdError as error:
        raise InvalidInputError(f"compressed array is corrupt: {error}") from error
    raise InvalidInputError(f"compressed array is corrupt: it does not have {byte_count} bytes")


def merge_planes(planes: NDArray[np.uint8], dtype: DTypeLike, mask: int = 255) -> NDArray[Any]:
    """Return the array of consecutive planes. Plane k is 0, and omitted, unless mask has bit k."""
    width = np.dtype(dtype).itemsize
    indices = [index for index in range(width) if mask >> index & 1]
    planes = planes.reshape(len(indices), -1)
    elements = np.zeros((planes.shape[1], width), np.uint8)
    for index, plane in zip(indices, planes, strict=True):
        elements[:, index] = plane
    return elements.view(dtype).ravel()


def encode_planes(array: NDArray[Any]) -> bytes:
    """Return a mask and a zstd frame. Quantized numbers have few planes other than 0."""
    words = array.view(f"<u{array.itemsize}")
    union = int(np.bitwise_or.reduce(words)) | 1
    indices = [index for index in range(array.itemsize) if union >> 8 * index & 255]
    mask = sum(1 << index for index in indices)
    planes = np.empty((len(indices), len(words)), np.uint8)
    for plane, index in zip(planes, indices, strict=True):  # A strided copy does not vectorize.
        np.right_shift(words, 8 * index, out=plane, casting="unsafe")
    return bytes([mask]) + compress_bytes(planes)


def decode_planes(buffer: bytes | memoryview, dtype: DTypeLike) -> NDArray[Any]:
    return merge_planes(decompress_bytes(memoryview(buffer)[1:]), dtype, buffer[0])
