"""Encodes rows as a block. Equal rows and an equal dictionary give equal bytes."""

import functools
from types import ModuleType
from typing import Any

import numpy as np
import xxhash
from numpy.typing import NDArray

from dualgap.errors import InvalidInputError
from dualgap.rows.packed import layout
from dualgap.rows.packed.dictionary import Dictionary
from dualgap.rows.sparse_rows import Rows
from dualgap.runtime.fork_locks import delay_forks_during_first_call


@delay_forks_during_first_call
def _import_kernels() -> ModuleType:
    from dualgap.rows.packed import encoder_kernels  # It imports Numba.

    return encoder_kernels


def encode_block(rows: Rows, dictionary: Dictionary) -> bytes:
    """rows has at least one row, and is within the limits of a block."""
    assert 1 <= rows.row_count <= layout.MAX_BLOCK_ROW_COUNT
    assert rows.nonzero_count <= layout.MAX_BLOCK_NONZERO_COUNT
    kernels, attributes = _import_kernels(), _encode_attributes(rows)
    base_margins = np.zeros(rows.row_count) if rows.base_margins is None else rows.base_margins
    fields = np.stack([rows.labels, *rows.extra_labels, rows.weights, base_margins])
    label_count, column_count = len(fields) - 2, len(dictionary.columns)
    assert label_count <= layout.MAX_LABEL_COUNT and len(attributes) <= layout.MAX_ATTRIBUTE_COUNT
    bounds = np.append(np.arange(0, rows.row_count, layout.TILE_ROW_COUNT), rows.row_count)
    capacity = int(np.diff(rows.binary_offsets[bounds] + rows.valued_offsets[bounds]).max())
    tile_count = len(bounds) - 1

    offsets = np.empty(tile_count + len(attributes) + 1, np.int64)
    offsets[0] = layout.compute_sections_start(len(offsets) - 1)
    # An upper bound, of which only the written pages occupy memory.
    row_size = 24 + 11 * len(fields) + 3 * column_count
    tiles_size = 4 * rows.nonzero_count + 10 * len(rows.values) + (rows.row_count + 32) * row_size
    output = np.empty(offsets[0] + tiles_size + sum(map(len, attributes)), np.uint8)
    binary = rows.binary_offsets, rows.binary_indices.view(np.uint32)
    valued = rows.valued_offsets, rows.valued_indices.view(np.uint32), rows.values
    entries = (*map(_view_read_only, binary), *map(_view_read_only, valued))
    lookups = _create_lookups(dictionary)
    kernels.encode_tiles(entries, fields, lookups, column_count, capacity, output, offsets)
    for section, content in enumerate(attributes, tile_count):
        offsets[section + 1] = offsets[section] + len(content)
        output[offsets[section] : offsets[section + 1]] = np.frombuffer(content, np.uint8)

    seed = xxhash.xxh3_64_intdigest(output[offsets[0] : offsets[-1]].data)
    kernels.write_checksums(output, offsets, np.uint64(seed).view(np.int64))
    counts = offsets[-1], rows.row_count, rows.nonzero_count, rows.find_max_index() + 1, capacity
    header = layout.HEADER.pack(
        *(layout.SIGNATURE, layout.FORMAT_VERSION, bytes.fromhex(dictionary.digest), seed),
        *(*counts, label_count, len(attributes), rows.times is not None),
    )
    header = _pad_to_words(header + offsets.astype("<u4").tobytes())
    return b"".join([header, output[offsets[0] : offsets[-1]].data])


def _view_read_only(array: Any) -> Any:
    """Numba compiles a kernel again for each mixture of writable and read-only arrays."""
    view = array.view()
    view.flags.writeable = False
    return view


def _pad_to_words(content: bytes) -> bytes:
    return content + bytes(-len(content) % 8)


@functools.lru_cache(maxsize=4)
def _create_lookups(dictionary: Dictionary) -> tuple[Any, ...]:
    kernels, lookups = _import_kernels(), []
    features = np.concatenate([np.zeros(1, np.uint32), dictionary.columns, dictionary.features])
    numbers = dictionary.number_table[: layout.FIRST_NUMBER_CODE + len(dictionary.numbers)]
    for keys in features, numbers.view(np.uint64):
        assert len(keys) <= 2**16
        lookups.append(kernels.Lookup(keys, np.zeros(4 << (len(keys) - 1).bit_length(), np.uint16)))
        kernels.fill_slots(lookups[-1])
    return tuple(lookups)


def _encode_attributes(rows: Rows) -> list[bytes]:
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
    return _pad_to_words(header + table + packed[:packed_size].tobytes())
