"""Selects a block's rows by their attributes, and one of their labels."""

import dataclasses
import functools
from collections.abc import Callable, Collection, Sequence
from itertools import starmap

import msgspec
import numpy as np
from numpy.typing import NDArray

from dualgap.rows.packed.dictionary import Dictionary
from dualgap.rows.packed.reader import BlockSequence
from dualgap.rows.sampling import ClassLabels, correct_rows
from dualgap.rows.sparse_rows import Attribute, Rows

_Conditions = tuple[tuple[int, tuple[bytes, ...]], ...]


class RowFilter(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Keeps the rows that have a label and meet all conditions. Extra labels are indexed from 1.

    A condition is an index into Rows.attributes, and the allowed values. sampling has the classes
    of label 0 and the rate at which its negatives were kept, by which their weights are divided.
    """

    label_index: int = 0
    conditions: _Conditions = ()
    sampling: tuple[ClassLabels, float] | None = None


def match_values(attribute: Attribute, values: Collection[bytes]) -> NDArray[np.bool_]:
    return np.array([value in values for value in attribute.values], bool).take(attribute.indices)


def match_filters(
    read_attribute: Callable[[int], Attribute], row_count: int, row_filters: Sequence[RowFilter]
) -> list[NDArray[np.bool_]]:
    """Return, for each filter, which rows meet its conditions. Labels are ignored."""

    @functools.cache
    def match_condition(index: int, values: tuple[bytes, ...]) -> NDArray[np.bool_]:
        return match_values(read_attribute(index), values)

    masks = (starmap(match_condition, row_filter.conditions) for row_filter in row_filters)
    return [functools.reduce(np.logical_and, item, np.ones(row_count, bool)) for item in masks]


def decode_matches(
    contents: Sequence[bytes | memoryview], dictionary: Dictionary, row_filters: Sequence[RowFilter]
) -> tuple[Rows, NDArray[np.int64]]:
    """Return a superset of the rows of all row_filters, and how many of them each block has.

    It is exact for one filter. The blocks belong to one partition. Tiles without a match are not
    read.
    """
    blocks = BlockSequence(contents)
    masks = match_filters(
        lambda index: blocks.read_attribute(blocks.header.has_time + index),
        blocks.first_rows[-1],
        row_filters,
    )
    label_index, *other_indices = {row_filter.label_index for row_filter in row_filters}
    rows, is_selected = blocks.decode_rows(
        dictionary, functools.reduce(np.logical_or, masks), 0 if other_indices else label_index
    )
    return rows, np.add.reduceat(is_selected, blocks.first_rows[:-1], dtype=np.int64)


def filter_blocks(
    contents: Sequence[bytes | memoryview], dictionary: Dictionary, row_filter: RowFilter
) -> tuple[Rows, NDArray[np.int64]]:
    """Return the selected rows with all their labels, and how many of them each block has."""
    rows, counts = decode_matches(contents, dictionary, [row_filter])
    return correct_weights(rows, row_filter), counts


def correct_weights(rows: Rows, row_filter: RowFilter) -> Rows:
    if row_filter.sampling is None:
        return rows
    return dataclasses.replace(rows, weights=correct_rows(rows, *row_filter.sampling).weights)


def select_label(rows: Rows, label_index: int) -> Rows:
    """Return rows with only that label, which none of them may lack."""
    labels = rows.extra_labels[label_index - 1] if label_index else rows.labels
    return dataclasses.replace(rows, labels=labels, extra_labels=())
