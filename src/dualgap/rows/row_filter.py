"""Selects a block's rows by their attributes, and one of their labels."""

import dataclasses
from collections.abc import Collection

import msgspec
import numpy as np
from numpy.typing import NDArray

from dualgap.rows.packed.dictionary import Dictionary
from dualgap.rows.packed.layout import read_header, require_valid
from dualgap.rows.packed.reader import decode_block, read_attribute
from dualgap.rows.sampling import ClassLabels, correct_rows
from dualgap.rows.sparse_rows import EMPTY_ROWS, Attribute, Rows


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


def filter_block(
    content: bytes | memoryview, dictionary: Dictionary, row_filter: RowFilter
) -> Rows:
    """Return the selected rows with all their labels. Tiles without a match are not read."""
    header, is_selected = read_header(content), None
    for index, values in row_filter.conditions:
        require_valid(header.has_time + index < header.attribute_count, "it lacks an attribute")
        matches = match_values(read_attribute(content, header.has_time + index), values)
        is_selected = matches if is_selected is None else is_selected & matches
    if is_selected is not None and not is_selected.any():
        return EMPTY_ROWS
    rows = decode_block(content, dictionary, is_selected, row_filter.label_index)
    if row_filter.sampling:
        rows = dataclasses.replace(rows, weights=correct_rows(rows, *row_filter.sampling).weights)
    return rows


def select_label(rows: Rows, label_index: int) -> Rows:
    """Return rows with only that label, which none of them may lack."""
    has_extra_label = label_index and rows.row_count
    labels = rows.extra_labels[label_index - 1] if has_extra_label else rows.labels
    return dataclasses.replace(rows, labels=labels, extra_labels=())
