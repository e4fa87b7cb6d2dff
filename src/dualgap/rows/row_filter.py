"""Selects a block's rows by their attributes, and one of their labels."""

import dataclasses
from collections.abc import Collection, Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from dualgap.rows.packed.dictionary import Dictionary
from dualgap.rows.packed.reader import BlockSequence
from dualgap.rows.sampling import ClassLabels, correct_rows
from dualgap.rows.sparse_rows import Attribute, Rows


class RowFilter(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Keeps the rows that have a label and meet all conditions. Extra labels are indexed from 1.

    A condition is an index into Rows.attributes, and the allowed values. sampling has the classes
    of label 0 and the rate at which its negatives were kept, by which their weights are divided.
    """

    label_index: int = 0
    conditions: tuple[tuple[int, tuple[bytes, ...]], ...] = ()
    sampling: tuple[ClassLabels, float] | None = None


def match_values(attribute: Attribute, values: Collection[bytes]) -> NDArray[np.bool_]:
    return np.array([value in values for value in attribute.values], bool)[attribute.indices]


def filter_blocks(
    contents: Sequence[bytes | memoryview], dictionary: Dictionary, row_filter: RowFilter
) -> tuple[Rows, NDArray[np.int64]]:
    """Return the selected rows with all their labels, and how many of them each block has.

    The blocks belong to one partition. Tiles without a match are not read.
    """
    blocks, is_selected = BlockSequence(contents), None
    for index, values in row_filter.conditions:
        matches = match_values(blocks.read_attribute(blocks.header.has_time + index), values)
        is_selected = matches if is_selected is None else is_selected & matches
    rows, is_selected = blocks.decode_rows(dictionary, is_selected, row_filter.label_index)
    if row_filter.sampling:
        rows = dataclasses.replace(rows, weights=correct_rows(rows, *row_filter.sampling).weights)
    return rows, np.add.reduceat(is_selected, blocks.first_rows[:-1], dtype=np.int64)


def select_label(rows: Rows, label_index: int) -> Rows:
    """Return rows with only that label, which none of them may lack."""
    labels = rows.extra_labels[label_index - 1] if label_index else rows.labels
    return dataclasses.replace(rows, labels=labels, extra_labels=())
