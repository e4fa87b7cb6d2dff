"""model.sparse, which has one WeightPart with all stripes. docs/model-file.md describes it."""

import io
import struct
import zlib
from collections.abc import Iterator
from itertools import compress
from typing import Any, BinaryIO

import msgspec
import numpy as np
from numpy.typing import DTypeLike, NDArray

from dualgap.model.linear_model import Model, ModelMetadata, validate_format_version
from dualgap.model.sparse_weights import FILE_BATCH_SIZE, SparseWeights, WeightBuilder
from dualgap.model.weight_codes import ESCAPE_CODE
from dualgap.model.weight_parts import BATCH_SIZE, WeightPart, list_bits, pack_bits

MAGIC = b"DGSPARSE"
# The magic, format_version, feature_count, the metadata's length and the intercept.
_HEADER = struct.Struct("<8s3Id")
# The levels above the directory, which make the file's size independent of feature_count.
_UPPER_LEVEL_COUNT = 5
_CRC_RESIDUE = 0x2144DF1C  # The CRC-32 of any bytes that end with their own little-endian CRC-32.


def encode_envelope(model: Model) -> tuple[bytes, bytes]:
    """Return the bytes before and after the weights."""
    weights, metadata = model.sparse_weights, msgspec.json.encode(model.metadata)
    counts = weights.feature_count, len(metadata)
    prefix = _HEADER.pack(MAGIC, model.metadata.format_version, *counts, model.intercept) + metadata
    checksum = zlib.crc32(prefix)
    for chunk in iterate_weights(weights):
        checksum = zlib.crc32(chunk, checksum)
    return prefix, checksum.to_bytes(4, "little")


def iterate_weights(weights: SparseWeights) -> Iterator[memoryview]:
    directory = weights.get_directory()
    indices: NDArray[Any] = np.flatnonzero(directory)
    levels = [directory[indices]]
    for _ in range(_UPPER_LEVEL_COUNT):
        indices, bitmaps = pack_bits(indices)
        levels.append(bitmaps)
    root = levels.pop() if len(indices) else np.zeros(1, np.uint32)
    for bitmaps in (root, *reversed(levels)):
        yield bitmaps.view(np.uint8).data
    groups, has_exceptions = weights.split_stripes(FILE_BATCH_SIZE), []
    for stripes in groups:
        yield weights.get_words(stripes).view(np.uint8).data
    for part in map(weights.get_part, groups):
        # The numbers in escape codes depend on the order in which the weights were loaded.
        yield np.minimum(part.codes, ESCAPE_CODE).view(np.uint8).data
        has_exceptions.append(len(part.exceptions) > 0)
    for part in map(weights.get_part, compress(groups, has_exceptions)):
        yield part.exceptions.view(np.uint8).data


def read_model(stream: BinaryIO) -> Model:
    checksum = 0
    while chunk := stream.read(BATCH_SIZE):
        checksum = zlib.crc32(chunk, checksum)
    if checksum != _CRC_RESIDUE:
        raise ValueError("its checksum differs")
    stop = stream.seek(-4, io.SEEK_END)
    stream.seek(0)

    def read_array(dtype: DTypeLike, count: Any) -> NDArray[Any]:
        if stream.tell() + int(count) * np.dtype(dtype).itemsize > stop:
            raise ValueError("it is truncated")
        array = np.empty(count, dtype)
        stream.readinto(array.view(np.uint8))  # type: ignore[attr-defined]
        return array

    fields = _HEADER.unpack(stream.read(_HEADER.size))
    _, version, feature_count, metadata_length, intercept = fields
    validate_format_version(version)
    metadata = msgspec.json.decode(read_array(np.uint8, metadata_length).data, type=ModelMetadata)
    indices: NDArray[Any] = np.zeros(1, np.int64)
    for _ in range(_UPPER_LEVEL_COUNT):
        indices = list_bits(indices, read_array(np.uint32, len(indices)))
    directory = read_array(np.uint32, len(indices))
    words = read_array(np.uint32, np.bitwise_count(directory).sum())
    codes = read_array(np.uint16, np.bitwise_count(words).sum())
    batches = np.array_split(codes, 1 + len(codes) // BATCH_SIZE)
    exceptions = read_array(np.float64, sum(np.sum(batch >= ESCAPE_CODE) for batch in batches))
    if stream.tell() != stop:
        raise ValueError("it has bytes after the weights")
    builder = WeightBuilder(feature_count)
    builder.add_part(WeightPart(indices, directory, words, codes, exceptions))
    return Model(builder.create_weights(), intercept, metadata)
