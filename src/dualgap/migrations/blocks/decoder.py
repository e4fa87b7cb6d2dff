"""Decodes blocks of formats 1 and 3.

A block is a header and one zstd frame. In format 3, the binary part of its rows is stacked on the
valued part, and that matrix is stored by column. The frame holds:

- for each column with entries, its feature gap, and its entry count minus 1;
- for each entry, its row gap within the column;
- the distinct numbers in the order of occurrence, as differences of their bit patterns;
- the rank among those of each value (in row order), label, weight and base margin.

A gap is index - previous index - 1, so any content decodes to ascending indices. Each array is
stored as byte planes.
"""

import struct
from collections.abc import Sequence
from types import ModuleType
from typing import Any, NamedTuple

import numpy as np

from dualgap.errors import InvalidInputError
from dualgap.rows.byte_planes import decompress_frames, merge_planes
from dualgap.rows.packed.layout import MAX_BLOCK_NONZERO_COUNT, MAX_BLOCK_ROW_COUNT, read_version
from dualgap.rows.sparse_rows import Rows, concatenate_rows
from dualgap.runtime.fork_locks import delay_forks_during_first_call
from dualgap.schema.limits import MAX_FEATURE_COUNT

OLD_VERSIONS = 1, 3
HEADER = struct.Struct("<4s7I")  # Signature, version and _Counts.
VERSION_1_HEADER = struct.Struct("<4s4I")  # The same, with only the first three counts.


class _Counts(NamedTuple):
    row_count: int
    binary_count: int
    valued_count: int
    margin_count: int = 0
    column_count: int = 0
    distinct_count: int = 0

    def list_shapes(self) -> list[tuple[int, int]]:
        """Return the plane count and the length of each array in the frame."""
        row_width = (2 * self.row_count).bit_length() + 7 >> 3
        rank_width = self.distinct_count.bit_length() + 7 >> 3
        return [
            (4, self.column_count),
            (row_width, self.column_count),
            (row_width, self.binary_count + self.valued_count),
            (8, self.distinct_count),
            (rank_width, self.valued_count + 2 * self.row_count + self.margin_count),
        ]


@delay_forks_during_first_call
def _import_kernels() -> ModuleType:
    from dualgap.migrations.blocks import kernels  # It imports Numba.

    return kernels


def decode_old_blocks(buffers: Sequence[bytes | memoryview]) -> Rows:
    """Return all rows, safe for kernels without bounds checks, or raise InvalidInputError.

    Threads that decode small blocks wait for the GIL, so it is released only once per block.
    """
    decode_frames = _import_kernels().decode_frames
    versions, counts, frames = zip(*map(_parse_block, buffers), strict=True)
    if versions == (1,):
        return _decode_version_1(counts[0], frames[0])
    if 1 in versions:
        return concatenate_rows([decode_old_blocks([buffer]) for buffer in buffers])
    shapes = np.array([item.list_shapes() for item in counts])
    planes = decompress_frames(frames, int(shapes.prod(axis=2).sum()))
    total = _Counts(*map(sum, zip(*counts, strict=True)))
    offsets = np.empty((2, total.row_count + 1), np.int64)
    indices = np.empty(total.binary_count + total.valued_count, np.int32)
    numbers = np.empty(total.valued_count), np.empty(total.row_count), np.empty(total.row_count)
    base_margins = np.zeros(total.row_count if total.margin_count else 0)
    arrays = offsets, indices, (*numbers, base_margins)
    _require_valid(decode_frames(planes, np.array(counts), shapes, *arrays))
    binary, valued = indices[: total.binary_count], indices[total.binary_count :]
    parts = offsets[0], binary, offsets[1], valued
    return Rows(*parts, *numbers, base_margins if total.margin_count else None)


def _parse_block(buffer: bytes | memoryview) -> tuple[int, _Counts, memoryview]:
    """Return the version, the counts and the frame."""
    version = read_version(buffer)
    header = VERSION_1_HEADER if version == 1 else HEADER
    _require_valid(version in OLD_VERSIONS and len(buffer) >= header.size)
    counts = _Counts(*header.unpack_from(buffer)[2:])
    nonzero_count = counts.binary_count + counts.valued_count
    _require_valid(
        counts.row_count <= MAX_BLOCK_ROW_COUNT
        and counts.column_count <= nonzero_count <= MAX_BLOCK_NONZERO_COUNT
        and counts.margin_count in (0, counts.row_count)
        and counts.distinct_count <= counts.valued_count + 3 * counts.row_count
    )
    return version, counts, memoryview(buffer)[header.size :]


def _require_valid(is_valid: bool | np.bool_) -> None:
    if not is_valid:
        raise InvalidInputError("block is corrupt: a count, index or number is out of range")


def _decode_version_1(counts: _Counts, frame: memoryview) -> Rows:
    """The frame holds the row lengths and feature gaps of each part, then all the numbers."""
    row_count, binary_count, valued_count = counts[:3]
    sizes = [4 * count for count in (row_count, binary_count, row_count, valued_count)]
    sizes += [8 * count for count in (valued_count, row_count, row_count)]
    fields = np.split(decompress_frames([frame], sum(sizes)), np.cumsum(sizes[:-1]))
    parts: list[Any] = []
    for length_planes, gap_planes in fields[:2], fields[2:4]:
        lengths, gaps = merge_planes(length_planes, np.uint32), merge_planes(gap_planes, np.uint32)
        offsets = np.append(0, lengths.cumsum(dtype=np.int64))
        _require_valid(offsets[-1] == len(gaps))
        sums = np.append(0, np.cumsum(gaps + np.int64(1)))
        indices = sums[1:] - (sums[offsets[:-1]] + 1).repeat(lengths)
        _require_valid(indices.max(initial=0) < MAX_FEATURE_COUNT)
        parts += offsets, indices.astype(np.int32)
    numbers = [merge_planes(planes, np.float64) for planes in fields[4:]]
    _require_valid(all(np.isfinite(array).all() for array in numbers) and (numbers[2] > 0).all())
    return Rows(*parts, *numbers)
