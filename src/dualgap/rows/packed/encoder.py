"""Encodes rows as a block. Equal rows and an equal dictionary give equal bytes."""

from types import ModuleType
from typing import Any, NamedTuple

import numpy as np
import xxhash
from numpy.typing import NDArray

from dualgap.errors import InvalidInputError
from dualgap.rows.packed import layout
from dualgap.rows.packed.dictionary import Dictionary
from dualgap.rows.sparse_rows import Rows, slice_rows
from dualgap.rows.views import view_read_only
from dualgap.runtime.fork_locks import delay_forks_during_first_call


class EncodedBlock(NamedTuple):
    content: memoryview
    row_count: int
    nonzero_count: int


@delay_forks_during_first_call
def _import_kernels() -> ModuleType:
    from dualgap.rows.packed import encoder_kernels  # It imports Numba.

    return encoder_kernels


def encode_block(rows: Rows, dictionary: Dictionary) -> bytes:
    """rows has at least one row, and is within the limits of a block."""
    (block,) = encode_blocks(rows, dictionary, rows.row_count)
    return bytes(block.content)


def encode_blocks(rows: Rows, dictionary: Dictionary, rows_per_block: int) -> list[EncodedBlock]:
    """Like encode_block for each rows_per_block rows, but with one kernel call for all."""
    assert 1 <= rows.row_count <= layout.MAX_BLOCK_ROW_COUNT
    assert rows.nonzero_count <= layout.MAX_BLOCK_NONZERO_COUNT
    kernels, column_count = _import_kernels(), len(dictionary.columns)
    base_margins = np.zeros(rows.row_count) if rows.base_margins is None else rows.base_margins
    fields = np.stack([rows.labels, *rows.extra_labels, rows.weights, base_margins])
    words, ranges = _encode_attributes(rows, rows_per_block)
    block_count, attribute_count, _ = ranges.shape
    assert len(fields) - 2 <= layout.MAX_LABEL_COUNT
    assert attribute_count <= layout.MAX_ATTRIBUTE_COUNT

    # Both sizes are upper bounds. Only the written pages occupy memory.
    offsets = rows.binary_offsets + rows.valued_offsets
    capacity = min(offsets[-1], layout.TILE_ROW_COUNT * np.diff(offsets).max())
    row_size = 24 + 11 * len(fields) + 3 * column_count
    size = 4 * rows.nonzero_count + 10 * len(rows.values) + 8 * np.diff(ranges).sum()
    output = np.empty(size + (rows.row_count + 8 * block_count + 2) * row_size, np.uint8)
    entries: list[NDArray[Any]] = [rows.binary_offsets, rows.binary_indices.view(np.uint32)]
    entries += rows.valued_offsets, rows.valued_indices.view(np.uint32), rows.values
    headers = np.empty((block_count, 6), np.int64)
    kernels.encode_sections(
        tuple(map(view_read_only, entries)),
        fields,
        (words, ranges),
        rows_per_block,
        kernels.create_tables(dictionary),
        kernels.create_tile(capacity, column_count),
        output,
        headers,
    )

    prefix = layout.SIGNATURE, layout.FORMAT_VERSION, bytes.fromhex(dictionary.digest)
    suffix = len(fields) - 2, attribute_count, rows.times is not None
    blocks, remainder = [], output.data
    for sections_start, *counts in headers.tolist():
        content, remainder = remainder[: counts[0]], remainder[counts[0] :]
        seed = xxhash.xxh3_64_intdigest(content[sections_start:])
        layout.HEADER.pack_into(content, 0, *prefix, seed, *counts, *suffix)
        blocks.append(EncodedBlock(content, *counts[1:3]))
    kernels.write_checksums(output, headers)
    return blocks


def _encode_attributes(rows: Rows, rows_per_block: int) -> tuple[Any, NDArray[np.int64]]:
    """Return the words of all sections, and by block and attribute a start and a stop in them."""
    starts = range(0, rows.row_count, rows_per_block)
    columns: list[NDArray[Any]] = [] if rows.times is None else [rows.times]
    columns += (attribute.indices for attribute in rows.attributes)
    if all(column.min() == column.max() for column in columns):
        # Such sections do not depend on the row count, so all blocks share them.
        parts = [slice_rows(rows, 0, 1)]
    else:
        parts = [slice_rows(rows, start, start + rows_per_block) for start in starts]
    sections = [section for part in parts for section in _encode_block_attributes(part)]
    bounds = np.cumsum([0, *map(len, sections)]) // 8
    ranges = np.empty((len(starts), len(columns), 2), np.int64)
    ranges[:] = np.stack([bounds[:-1], bounds[1:]], 1).reshape(len(parts), len(columns), 2)
    return np.frombuffer(b"".join(sections), np.int64), ranges


def _encode_block_attributes(rows: Rows) -> list[bytes]:
    """Return the sections of the time and of the attributes, with checksums of 0."""
    sections = []
    if rows.times is not None:
        times, indices = np.unique(rows.times, return_inverse=True)
        values = [time.to_bytes(8, "little", signed=True) for time in times.tolist()]
        sections.append(_encode_attribute(values, indices))
    for attribute in rows.attributes:
        used = np.flatnonzero(np.bincount(attribute.indices)).tolist()
        used.sort(key=attribute.values.__getitem__)
        ranks = np.empty(len(attribute.values), np.uint32)
        ranks[used] = np.arange(len(used))
        values = [attribute.values[index] for index in used]
        sections.append(_encode_attribute(values, ranks[attribute.indices]))
    return sections


def _encode_attribute(values: list[bytes], indices: NDArray[Any]) -> bytes:
    if len(values) > layout.MAX_ATTRIBUTE_VALUE_COUNT:
        raise InvalidInputError(
            f"a block has {len(values):,} values of one attribute or time intervals; the limit is "
            f"{layout.MAX_ATTRIBUTE_VALUE_COUNT:,}"
        )
    packed = np.empty(2 * len(indices) + 16, np.uint8)
    packed_size = _import_kernels().pack_indices(indices.astype(np.uint32), packed)
    table = b"".join(bytes([len(value)]) + value for value in values)
    header = bytes(8) + len(values).to_bytes(4, "little")
    section = header + table + packed[:packed_size].tobytes()
    return section + bytes(-len(section) % 8)
