"""Selects a block's rows by their attributes, and one of their labels."""

import dataclasses
import functools
from collections.abc import Callable, Iterable, Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from dualgap.rows.packed.dictionary import Dictionary
from dualgap.rows.packed.reader import BlockSequence
from dualgap.rows.sampling import ClassLabels, correct_rows
from dualgap.rows.sparse_rows import Attribute, Rows
from dualgap.schema.attribute_values import BYTES_TYPE, compute_text_key, compute_value_key


class Condition(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """index refers to Rows.attributes, and values has the keys of the allowed values.

    Release 0.4.0 stored only these two fields.
    """

    index: int
    values: tuple[bytes, ...]
    column_type: str | None = BYTES_TYPE
    column: str = ""


class ConditionList(msgspec.Struct, frozen=True):
    """Blob: the conditions that the block references of a selection share."""

    conditions: tuple[Condition, ...]


class RowFilter(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Keeps the rows that have a label and meet all conditions. Extra labels are indexed from 1.

    sampling has the classes of label 0 and the rate at which its negatives were kept, by which
    their weights are divided. In a block list, conditions_blob is a ConditionList that replaces
    conditions, which can be long. Release 0.4.0 stored them in each filter instead.
    """

    label_index: int = 0
    conditions: tuple[Condition, ...] = ()
    sampling: tuple[ClassLabels, float] | None = None
    conditions_blob: str = ""

    def list_key_fields(self) -> tuple[object, ...]:
        """Return what the keys of blocks hash, which for a stored filter must never change."""
        conditions = [
            (item.index, item.values, item.column_type)[
                : 2 if item.column_type == BYTES_TYPE else 3
            ]
            for item in self.conditions
        ]
        return self.label_index, conditions, self.sampling


ALL_ROWS = RowFilter()


def list_value_keys(texts: Iterable[str], column_type: str | None) -> tuple[bytes, ...]:
    """Return the Condition.values for the texts of --where."""
    return tuple(sorted({compute_text_key(text, column_type) for text in texts}))


def match_filters(
    read_attribute: Callable[[int], Attribute], row_count: int, row_filters: Sequence[RowFilter]
) -> list[NDArray[np.bool_]]:
    """Return, for each filter, which rows meet its conditions. Labels are ignored."""

    @functools.cache
    def match_condition(condition: Condition) -> NDArray[np.bool_]:
        (values, indices), keys = read_attribute(condition.index), set(condition.values)
        flags = [compute_value_key(value, condition.column_type) in keys for value in values]
        return np.array(flags, bool).take(indices)

    masks = (map(match_condition, row_filter.conditions) for row_filter in row_filters)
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
