"""The stored form of rows.

A block is a header and one zstd frame. The frame holds 7 arrays: row lengths and index gaps of the
binary part, the same of the valued part (all uint32), then values, labels and weights (float64).
Version 2, which only rows with base margins use, appends those (float64).
Each array is stored as byte planes, least significant first, so that zstd sees long constant runs
and one byte distribution at a time. An index gap is index - previous index - 1, so any content
decodes to ascending indices.

Encoding uses no kernel, so that a parser can start without importing Numba.
"""

import struct
from collections.abc import Iterable, Iterator, Sequence
from itertools import pairwise
from typing import Any

import numpy as np
import zstandard
from numpy.typing import NDArray

from dualgap.data.limits import MAX_FEATURE_COUNT
from dualgap.data.rows import Rows, concatenate_rows, slice_rows
from dualgap.errors import FormatVersionError, InvalidInputError
from dualgap.kernels import compile_lazy_kernel

SIGNATURE = b"DGBK"
PLAIN_VERSION, BASE_MARGIN_VERSION = 1, 2
HEADER = struct.Struct("<4sIIII")  # Signature, version, and the row, binary and valued counts.
MAX_BLOCK_NONZERO_COUNT = 8_000_000
MAX_BLOCK_ROW_COUNT = 2**20
# Short matches among index gaps are mostly accidental, and finding them doubles the time.
COMPRESSION = zstandard.ZstdCompressionParameters.from_level(1, hash_log=12, min_match=7)


def encode_block(rows: Rows) -> bytes:
    return encode_blocks(rows, [0, rows.row_count])[0]


def encode_blocks(rows: Rows, boundaries: list[int]) -> list[bytes]:
    """Return a block for the rows between each two consecutive boundaries."""
    binary, valued = (
        offsets[boundaries].tolist() for offsets in (rows.binary_offsets, rows.valued_offsets)
    )
    fields: list[tuple[NDArray[Any], list[int]]] = [
        (np.diff(rows.binary_offsets).astype(np.uint32), boundaries),
        (_compute_gaps(rows.binary_offsets, rows.binary_indices), binary),
        (np.diff(rows.valued_offsets).astype(np.uint32), boundaries),
        (_compute_gaps(rows.valued_offsets, rows.valued_indices), valued),
        (rows.values, valued),
        (rows.labels, boundaries),
        (rows.weights, boundaries),
    ]
    version = PLAIN_VERSION
    if rows.base_margins is not None:
        version = BASE_MARGIN_VERSION
        fields.append((rows.base_margins, boundaries))
    compressor = zstandard.ZstdCompressor(compression_params=COMPRESSION)
    blocks = []
    for planes in zip(*(_view_planes(*field) for field in fields), strict=True):
        counts = planes[0].shape[1], planes[1].shape[1], planes[3].shape[1]
        content = np.empty(_count_plane_bytes(version, *counts), np.uint8)
        np.concatenate(planes, axis=None, out=content)
        header = HEADER.pack(SIGNATURE, version, *counts)
        blocks.append(header + compressor.compress(content.data))
    return blocks


def decode_block(buffer: bytes | memoryview) -> Rows:
    return decode_blocks([buffer])


def decode_blocks(buffers: Sequence[bytes | memoryview]) -> Rows:
    """Return all rows, safe for kernels without bounds checks, or raise InvalidInputError.

    Threads that decode small blocks wait for the GIL, so it is released only once per block.
    """
    counts, frames, byte_counts = zip(*map(_parse_block, buffers), strict=True)
    planes = np.empty(sum(byte_counts), np.uint8)
    try:
        reader = zstandard.ZstdDecompressor().stream_reader(
            b"".join(frames), read_across_frames=True
        )
        if reader.readinto(planes) != len(planes) or reader.read(1):
            raise InvalidInputError("block is corrupt: its size contradicts its header")
    except zstandard.ZstdError as error:
        raise InvalidInputError(f"block is corrupt: {error}") from error
    row_count, binary_count, valued_count, margin_count = map(sum, zip(*counts, strict=True))
    offsets = np.empty(row_count + 1, np.int64), np.empty(row_count + 1, np.int64)
    indices = np.empty(binary_count, np.int32), np.empty(valued_count, np.int32)
    numbers = np.empty(valued_count), np.empty(row_count), np.empty(row_count)
    base_margins = np.zeros(row_count if margin_count else 0)
    if not _decode_planes(planes, np.array(counts), offsets, indices, (*numbers, base_margins)):
        raise InvalidInputError("block is corrupt: an offset, index or number is out of range")
    parts = offsets[0], indices[0], offsets[1], indices[1]
    return Rows(*parts, *numbers, base_margins if margin_count else None)


def _parse_block(buffer: bytes | memoryview) -> tuple[tuple[int, ...], memoryview, int]:
    """Return the counts of rows, binary and valued entries and base margins, the frame, and the
    size of its content."""
    if len(buffer) < HEADER.size or buffer[: len(SIGNATURE)] != SIGNATURE:
        raise InvalidInputError("block is corrupt: it has no header")
    _, version, *counts = HEADER.unpack_from(buffer)
    if version not in (PLAIN_VERSION, BASE_MARGIN_VERSION):
        raise FormatVersionError(
            f"block has format version {version}; this release reads up to {BASE_MARGIN_VERSION}"
        )
    margin_count, frame = (
        counts[0] * (version == BASE_MARGIN_VERSION),
        memoryview(buffer)[HEADER.size :],
    )
    return (*counts, margin_count), frame, _count_plane_bytes(version, *counts)


def split_into_blocks(batches: Iterable[Rows], rows_per_block: int) -> Iterator[Rows]:
    """Regroup rows into the longest blocks within rows_per_block and the block limits.

    The result does not depend on the batch boundaries, so equal rows always give equal blocks.
    """
    if rows_per_block < 1:
        raise InvalidInputError(f"rows_per_block={rows_per_block} is not positive")
    capacity = min(rows_per_block, MAX_BLOCK_ROW_COUNT), MAX_BLOCK_NONZERO_COUNT
    row_capacity, nonzero_capacity = capacity
    parts: list[Rows] = []
    for batch in batches:
        offsets = batch.binary_offsets + batch.valued_offsets
        start = 0
        while start < batch.row_count:
            stop = int(offsets.searchsorted(offsets[start] + nonzero_capacity, side="right")) - 1
            part = slice_rows(batch, start, min(stop, start + row_capacity))
            assert parts or part.row_count, "a row exceeds MAX_BLOCK_NONZERO_COUNT"
            parts.append(part)
            start += part.row_count
            row_capacity -= part.row_count
            nonzero_capacity -= part.nonzero_count
            if start < batch.row_count or row_capacity == 0:
                yield concatenate_rows(parts)
                parts = []
                row_capacity, nonzero_capacity = capacity
    if parts:
        yield concatenate_rows(parts)


def _count_plane_bytes(version: int, row_count: int, binary_count: int, valued_count: int) -> int:
    if row_count > MAX_BLOCK_ROW_COUNT or binary_count + valued_count > MAX_BLOCK_NONZERO_COUNT:
        raise InvalidInputError(
            f"block has {row_count} rows and {binary_count + valued_count} nonzeros; the limits "
            f"are {MAX_BLOCK_ROW_COUNT} and {MAX_BLOCK_NONZERO_COUNT}"
        )
    return (
        (24 if version == PLAIN_VERSION else 32) * row_count + 4 * binary_count + 12 * valued_count
    )


def _compute_gaps(offsets: NDArray[np.int64], indices: NDArray[np.int32]) -> NDArray[np.int32]:
    # ~previous is -previous - 1.
    gaps = np.empty(len(indices) + 1, np.int32)
    np.invert(indices, out=gaps[1:])
    gaps[offsets] = 0
    gaps[:-1] += indices
    return gaps[:-1]


def _view_planes(numbers: NDArray[Any], boundaries: list[int]) -> list[NDArray[np.uint8]]:
    """Return a view with one row per byte plane, for each range between boundaries."""
    planes = numbers.view(np.uint8).reshape(-1, numbers.itemsize).T
    return [planes[:, start:stop] for start, stop in pairwise(boundaries)]


@compile_lazy_kernel
def _decode_planes(
    planes: NDArray[np.uint8],
    block_counts: NDArray[np.int64],
    part_offsets: tuple[NDArray[np.int64], ...],
    part_indices: tuple[NDArray[np.int32], ...],
    number_arrays: tuple[NDArray[np.float64], ...],
) -> bool:
    """Fill the arrays in the order of storage. Return whether every element is in range."""

    def read_word(group: NDArray[np.uint8], element: int) -> Any:
        word = np.uint32(0)
        for byte in range(4):
            word = np.uint32(word | group[byte, element] << 8 * byte)
        return word

    is_valid, first_row = True, 0
    part_offsets[0][0] = part_offsets[1][0] = 0
    for counts in block_counts:
        row_count = counts[0]
        for part in range(2):
            offsets, count = part_offsets[part][first_row:], counts[1 + part]
            indices = part_indices[part].view(np.uint32)
            lengths, planes = planes[: 4 * row_count].reshape(4, row_count), planes[4 * row_count :]
            for row in range(row_count):
                offsets[row + 1] = offsets[row] + read_word(lengths, row)
            if offsets[row_count] - offsets[0] != count:
                return False
            gaps, planes = planes[: 4 * count].reshape(4, count), planes[4 * count :]
            block_indices = indices[offsets[0] :]
            for entry in range(count):  # A loop of its own is vectorized.
                block_indices[entry] = read_word(gaps, entry)
            for row in range(row_count):
                index = -1
                for position in range(np.uint64(offsets[row]), np.uint64(offsets[row + 1])):
                    index += indices[position] + 1
                    indices[position] = index
                if index >= MAX_FEATURE_COUNT:
                    return False
        starts = part_offsets[1][first_row], first_row, first_row, first_row
        for field, count in enumerate((counts[2], row_count, row_count, counts[3])):
            numbers = number_arrays[field][starts[field] :]
            halves, planes = planes[: 8 * count].reshape(2, 4, count), planes[8 * count :]
            low, high, words = halves[0], halves[1], numbers.view(np.uint64)
            for element in range(count):
                upper = np.uint64(read_word(high, element))
                words[element] = upper << np.uint64(32) | np.uint64(read_word(low, element))
            for element in range(count):
                is_valid &= abs(numbers[element]) < np.inf
        first_row += row_count
    for weight in number_arrays[2]:
        is_valid &= weight > 0
    return is_valid
