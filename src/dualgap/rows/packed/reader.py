"""Decodes a block to Rows. A corrupt block raises InvalidInputError."""

from types import ModuleType

import numpy as np
from numpy.typing import NDArray

from dualgap.rows.packed.dictionary import Dictionary
from dualgap.rows.packed.layout import (
    MAX_ATTRIBUTE_VALUE_COUNT,
    BlockHeader,
    read_header,
    read_offsets,
    require_valid,
)
from dualgap.rows.sparse_rows import Attribute, Rows
from dualgap.runtime.fork_locks import delay_forks_during_first_call


@delay_forks_during_first_call
def _import_kernels() -> ModuleType:
    from dualgap.rows.packed import reader_kernels  # It imports Numba.

    return reader_kernels


def decode_block(
    buffer: bytes | memoryview,
    dictionary: Dictionary,
    selected: NDArray[np.bool_] | None = None,
    label_index: int = 0,
) -> Rows:
    """Return the rows, which satisfy every invariant of Rows. selected has a flag for each row.

    With the label_index of an extra label, the rows that lack it are omitted too.
    base_margins is None if all are +0.0.
    """
    header = read_header(buffer)
    offsets = read_offsets(buffer, header)
    require_valid(header.dictionary == dictionary.digest, "it has another dictionary")
    require_valid(label_index < header.label_count, "it lacks a label")
    flags = np.ones(header.row_count, bool) if selected is None else np.array(selected, bool)
    assert flags.shape == (header.row_count,)
    row_count = np.count_nonzero(flags)
    capacity = header.nonzero_count + len(dictionary.columns)
    binary_offsets, valued_offsets = np.empty((2, row_count + 1), np.int64)
    binary, valued = np.empty(capacity, np.uint32), np.empty(capacity, np.uint32)
    values, fields = np.empty(capacity), np.empty((header.label_count + 2, row_count))
    limits = header.nonzero_count, header.feature_count, header.max_tile_nonzero_count
    is_valid = _import_kernels().decode_tiles(
        _get_address(buffer),
        offsets,
        (_get_seed(header, 0), *limits),
        (dictionary.number_table, dictionary.columns, dictionary.features),
        flags,
        label_index,
        (binary_offsets, binary, valued_offsets, valued, values),
        fields,
    )
    require_valid(is_valid, "a tile has a wrong checksum, count or feature")
    row_count = np.count_nonzero(flags)
    binary_offsets, valued_offsets = (
        binary_offsets[: row_count + 1],
        valued_offsets[: row_count + 1],
    )
    labels, *extra_labels, weights, base_margins = fields[:, :row_count]
    attributes = [read_attribute(buffer, index) for index in range(header.attribute_count)]
    attributes = [Attribute(values, indices[flags]) for values, indices in attributes]
    rows = Rows(
        binary_offsets,
        binary[: binary_offsets[-1]].view(np.int32),
        valued_offsets,
        valued[: valued_offsets[-1]].view(np.int32),
        values[: valued_offsets[-1]],
        labels,
        weights,
        base_margins if base_margins.view(np.int64).any() else None,
        decode_intervals(attributes[0])[attributes[0].indices] if header.has_time else None,
        tuple(extra_labels),
        tuple(attributes[header.has_time :]),
    )
    require_valid(
        (row_count < header.row_count or rows.nonzero_count == header.nonzero_count)
        and all(np.isfinite(array).all() for array in (rows.values, labels, weights, base_margins))
        and not any(np.isinf(array).any() for array in extra_labels)
        and ((rows.values != 0) & (rows.values != 1)).all()
        and (weights > 0).all(),
        "a count or a number is out of range",
    )
    return rows


def read_attribute(buffer: bytes | memoryview, index: int) -> Attribute:
    """Return an attribute with ascending values. If the block has a time, index 0 is that."""
    header, kernels = read_header(buffer), _import_kernels()
    assert 0 <= index < header.attribute_count
    section = header.tile_count + index
    start, stop = read_offsets(buffer, header)[section : section + 2].tolist()
    content = np.zeros(stop - start + kernels.BUFFER_PADDING, np.uint8)
    address, seed = _get_address(buffer) + start, _get_seed(header, section)
    is_intact = kernels.copy_section(address, stop - start, seed, content)
    require_valid(is_intact, "an attribute has a wrong checksum")
    table, position, end = content.data, 4, stop - start - 8
    value_count, values = int.from_bytes(table[:4], "little"), list[bytes]()
    while len(values) < min(value_count, MAX_ATTRIBUTE_VALUE_COUNT) and position < end:
        values.append(bytes(table[position + 1 : position + 1 + table[position]]))
        position += 1 + table[position]
    indices = kernels.unpack_indices(content, position, end, header.row_count)
    require_valid(
        len(indices) == header.row_count
        and indices.max() < len(set(values)) == value_count
        and (index >= header.has_time or all(len(value) == 8 for value in values)),
        "a count or a value of an attribute is out of range",
    )
    return Attribute(tuple(values), indices)


def decode_intervals(time: Attribute) -> NDArray[np.int64]:
    """Return the values of a block's time attribute, in seconds."""
    return np.frombuffer(b"".join(time.values), np.int64)


def _get_address(buffer: bytes | memoryview) -> int:
    return int(np.frombuffer(buffer, np.uint8).ctypes.data)


def _get_seed(header: BlockHeader, section: int) -> np.int64:
    return np.uint64((header.seed + section) % 2**64).view(np.int64)
