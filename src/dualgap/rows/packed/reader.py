"""Decodes blocks to Rows. A corrupt block raises InvalidInputError."""

from collections.abc import Hashable, Sequence
from itertools import pairwise
from types import ModuleType

import numpy as np
from numpy.typing import NDArray

from dualgap.rows.packed.dictionary import Dictionary
from dualgap.rows.packed.layout import (
    BlockHeader,
    read_header,
    require_valid,
)
from dualgap.rows.sparse_rows import Attribute, Rows
from dualgap.runtime.fork_locks import delay_forks_during_first_call

Buffer = bytes | memoryview


@delay_forks_during_first_call
def _import_kernels() -> ModuleType:
    from dualgap.rows.packed import reader_kernels  # It imports Numba.

    return reader_kernels


def decode_block(
    buffer: Buffer, dictionary: Dictionary, selected: NDArray[np.bool_] | None = None
) -> Rows:
    return BlockSequence([buffer]).decode_rows(dictionary, selected)[0]


def read_attribute(buffer: Buffer, index: int) -> Attribute:
    """Return an attribute with ascending values. If the block has a time, index 0 is that."""
    return BlockSequence([buffer]).read_attribute(index)


class BlockSequence:
    """Blocks with the same labels, attributes and dictionary, which one kernel call decodes.

    header is that of the first, and first_rows has the index of each one's first row and the total.
    """

    def __init__(self, buffers: Sequence[Buffer]) -> None:
        self._buffers = buffers  # The addresses are valid as long as these exist.
        headers = list(map(read_header, buffers))
        self.header = headers[0]
        require_valid(len(set(map(_get_columns, headers))) == 1, "it has other columns")
        self._blocks = np.array(
            [
                (np.frombuffer(buffer, np.uint8).ctypes.data, *header[1:7])
                for buffer, header in zip(buffers, headers, strict=True)
            ],
            np.uint64,
        ).view(np.int64)
        self.first_rows = np.append(0, np.cumsum([header.row_count for header in headers]))
        self._nonzero_count = sum(header.nonzero_count for header in headers)
        self._attributes: dict[int, Attribute] = {}

    def decode_rows(
        self,
        dictionary: Dictionary,
        selected: NDArray[np.bool_] | None = None,
        label_index: int = 0,
    ) -> tuple[Rows, NDArray[np.bool_]]:
        """Return rows that satisfy every invariant of Rows, and a flag for each stored row.

        Those are the flags of selected, without the rows that lack the extra label label_index.
        base_margins is None if all are +0.0.
        """
        header, stored_count = self.header, self.first_rows[-1]
        require_valid(header.dictionary == dictionary.digest, "it has another dictionary")
        require_valid(label_index < header.label_count, "it lacks a label")
        flags = np.ones(stored_count, bool) if selected is None else np.array(selected, bool)
        assert flags.shape == (stored_count,)
        row_count = np.count_nonzero(flags)
        capacity = self._nonzero_count + len(dictionary.columns)  # Only written pages take memory.
        offsets = np.empty((2, row_count + 1), np.int64)
        binary, valued = np.empty(capacity, np.uint32), np.empty(capacity, np.uint32)
        values, fields = np.empty(capacity), np.empty((header.label_count + 2, row_count))
        is_valid = _import_kernels().decode_blocks(
            self._blocks,
            header.attribute_count,
            (dictionary.number_table, dictionary.columns, dictionary.features),
            flags,
            label_index,
            (offsets[0], binary, offsets[1], valued, values),
            fields,
        )
        require_valid(is_valid, "a tile has a wrong checksum, offset, count or feature")
        row_count = np.count_nonzero(flags)
        binary_offsets, valued_offsets = offsets[:, : row_count + 1]
        labels, *extra_labels, weights, base_margins = fields[:, :row_count]
        attributes = list(map(self.read_attribute, range(header.attribute_count)))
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
            _decode_times(attributes[0]) if header.has_time else None,
            tuple(extra_labels),
            tuple(attributes[header.has_time :]),
        )
        numbers = rows.values, labels, weights, base_margins
        require_valid(
            (row_count < stored_count or rows.nonzero_count == self._nonzero_count)
            and all(np.isfinite(array).all() for array in numbers)
            and not any(np.isinf(array).any() for array in extra_labels)
            and ((rows.values != 0) & (rows.values != 1)).all()
            and (weights > 0).all(),
            "a count or a number is out of range",
        )
        return rows, flags

    def read_attribute(self, index: int) -> Attribute:
        """If the blocks have a time, index 0 is that."""
        if index not in self._attributes:
            self._attributes[index] = self._decode_attribute(index)
        return self._attributes[index]

    def _decode_attribute(self, index: int) -> Attribute:
        require_valid(index < self.header.attribute_count, "it lacks an attribute")
        is_valid, tables, bounds, indices = _import_kernels().decode_attribute(
            self._blocks, self.header.attribute_count, index
        )
        require_valid(is_valid, "an attribute has a wrong checksum, offset, count or index")
        # Most blocks have the same values, so each distinct table is parsed once.
        content, positions, mapping = tables.tobytes(), dict[bytes, int](), list[int]()
        first_indices, starts = dict[bytes, int](), []
        for start, stop in pairwise(bounds.tolist()):
            if (table := content[start:stop]) not in first_indices:
                first_indices[table], values = len(mapping), _split_values(table)
                require_valid(
                    len(set(values)) == len(values)
                    and (index >= self.header.has_time or all(len(item) == 8 for item in values)),
                    "a value of an attribute is out of range",
                )
                mapping += (positions.setdefault(value, len(positions)) for value in values)
            starts.append(first_indices[table])
        if len(first_indices) > 1:
            indices = np.array(mapping, np.int32)[
                indices + np.repeat(starts, np.diff(self.first_rows))
            ]
        return Attribute(tuple(positions), indices)


def _get_columns(header: BlockHeader) -> Hashable:
    return header.dictionary, header.label_count, header.attribute_count, header.has_time


def _split_values(table: bytes) -> list[bytes]:
    values, position = [], 0
    while position < len(table):
        values.append(table[position + 1 : position + 1 + table[position]])
        position += 1 + table[position]
    return values


def _decode_times(time: Attribute) -> NDArray[np.int64]:
    return np.frombuffer(b"".join(time.values), np.int64)[time.indices]
