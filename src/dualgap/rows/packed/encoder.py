"""Encodes rows as a block. Equal rows and an equal dictionary give equal bytes."""

from itertools import pairwise
from types import ModuleType
from typing import Any, NamedTuple

import numpy as np
import xxhash
from numpy.typing import NDArray

from dualgap.errors import InvalidInputError
from dualgap.rows.packed import layout
from dualgap.rows.packed.dictionary import Dictionary
from dualgap.rows.sparse_rows import Attribute, Rows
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


def encode_blocks(
    rows: Rows, dictionary: Dictionary, rows_per_block: int | NDArray[np.int64]
) -> list[EncodedBlock]:
    """Like encode_block, with one kernel call for all. rows_per_block may list each block's."""
    if isinstance(rows_per_block, np.ndarray):
        first_rows = np.append(0, rows_per_block.cumsum())
    else:
        first_rows = np.append(np.arange(0, rows.row_count, rows_per_block), rows.row_count)
    offsets, row_counts = rows.binary_offsets + rows.valued_offsets, np.diff(first_rows)
    assert first_rows[-1] == rows.row_count > 0
    assert 1 <= row_counts.min() <= row_counts.max() <= layout.MAX_BLOCK_ROW_COUNT
    assert np.diff(offsets[first_rows]).max() <= layout.MAX_BLOCK_NONZERO_COUNT
    kernels, column_count = _import_kernels(), len(dictionary.columns)
    base_margins = np.zeros(rows.row_count) if rows.base_margins is None else rows.base_margins
    fields = np.stack([rows.labels, *rows.extra_labels, rows.weights, base_margins])
    words, ranges = _encode_attributes(rows, first_rows.tolist())
    block_count, attribute_count, _ = ranges.shape
    assert len(fields) - 2 <= layout.MAX_LABEL_COUNT
    assert attribute_count <= layout.MAX_ATTRIBUTE_COUNT

    # Both sizes are upper bounds. Only the written pages occupy memory.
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
        first_rows,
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


def _encode_attributes(rows: Rows, first_rows: list[int]) -> tuple[Any, NDArray[np.int64]]:
    """Return the words of all sections, and by block and attribute a start and a stop in them."""
    attributes = list(map(_sort_values, rows.attributes))
    if rows.times is not None:
        is_constant = rows.times.min() == rows.times.max()
        times, ranks = np.unique(rows.times[: 1 if is_constant else None], return_inverse=True)
        values = tuple(time.to_bytes(8, "little", signed=True) for time in times.tolist())
        attributes.insert(0, Attribute(values, ranks.astype(np.int32)))
    ranges = np.empty((len(first_rows) - 1, len(attributes), 2), np.int64)
    sections, word_count = list[bytes](), 0
    for index, (values, indices) in enumerate(attributes):
        # A section with one value does not depend on the row count, so all blocks share it.
        added = _encode_sections(values, indices, [0, 1] if len(values) == 1 else first_rows)
        bounds = word_count + np.cumsum([0, *map(len, added)]) // 8
        ranges[:, index] = np.stack([bounds[:-1], bounds[1:]], 1)
        sections, word_count = sections + added, bounds[-1]
    return np.frombuffer(b"".join(sections), np.int64), ranges


def _sort_values(attribute: Attribute) -> Attribute:
    order = sorted(range(len(attribute.values)), key=attribute.values.__getitem__)
    ranks = np.argsort(order).astype(np.int32)
    return Attribute(tuple(attribute.values[index] for index in order), ranks[attribute.indices])


def _encode_sections(
    values: tuple[bytes, ...], indices: NDArray[np.int32], first_rows: list[int]
) -> list[bytes]:
    """Return one attribute's section for each block, with a checksum of 0. values ascend."""
    pack_indices, sections, tables = _import_kernels().pack_indices, [], dict[bytes, bytes]()
    is_used = np.empty(len(values), bool)
    packed = np.empty(4 * len(indices) + 16, np.uint8)
    for start, stop in pairwise(first_rows):
        size = pack_indices(indices[start:stop], is_used, packed)
        if (key := is_used.tobytes()) not in tables:
            tables[key] = _encode_values([values[index] for index in np.flatnonzero(is_used)])
        section = tables[key] + packed[:size].tobytes()
        sections.append(section + bytes(-len(section) % 8))
    return sections


def _encode_values(values: list[bytes]) -> bytes:
    if len(values) > layout.MAX_ATTRIBUTE_VALUE_COUNT:
        raise InvalidInputError(
            f"a block has {len(values):,} values of one attribute or time intervals; the limit is "
            f"{layout.MAX_ATTRIBUTE_VALUE_COUNT:,}"
        )
    table = b"".join(bytes([len(value)]) + value for value in values)
    return bytes(8) + len(values).to_bytes(4, "little") + table
