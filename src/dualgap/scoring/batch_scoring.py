"""Scores a list of raw rows, with the results of predict_row bit for bit.

predict_table makes several calls to Arrow for each column, which dominate a batch of 100 rows.
Here all categorical columns of one type share those calls.
"""

import contextlib
import itertools
import math
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import numpy as np
import pyarrow as pa

from dualgap.errors import InvalidInputError
from dualgap.formats.tables.cells import CONVERSION_ERRORS
from dualgap.formats.tables.columns import get_hashing
from dualgap.formats.tables.hashing import hash_categories
from dualgap.formats.tables.hashing_kernels import Flags, Keys, cross_keys, load_hashing_kernels
from dualgap.formats.tables.python_cells import encode_cell
from dualgap.model.linear_model import Model
from dualgap.scoring.row_scoring import (
    RowLayout,
    convert_margin,
    find_layout,
    list_cross_weights,
    score_row,
    select_lookup,
    sum_numbers,
)

Row = Mapping[Any, Any]
MIN_BATCH_ROW_COUNT = 12  # Fewer rows are faster one at a time.
MIN_KERNEL_CROSS_SIZE = 32  # A smaller cross of one row is faster in Python.


def predict_rows(rows: Iterable[Row], model: Model) -> list[float]:
    """Raises InvalidInputError with the index of the first invalid row."""
    predictions: list[float] = []
    for row_keys, group in itertools.groupby(rows, tuple):
        batch = list(group)
        # After an error, score_row finds the row and the cause.
        with contextlib.suppress(InvalidInputError):
            if len(batch) >= MIN_BATCH_ROW_COUNT:
                layout = find_layout(model.metadata.specification, row_keys)
                if layout.categories and not layout.nested:
                    predictions += _predict_flat_rows(batch, layout, model)
                    continue
        try:
            for row in batch:
                predictions.append(score_row(row, model, _list_cross_weights))
        except InvalidInputError as error:
            raise InvalidInputError(f"row index {len(predictions)}: {error}") from None
    return predictions


def load_batch_kernels(model: Model) -> None:
    """Spare the first batch the import of Numba, and any compilation."""
    load_hashing_kernels()
    hash_categories(pa.array([False]), "", "integer", np.zeros(1, np.uint64))
    model.sparse_weights.take(np.zeros(1, np.int64))


def _list_cross_weights(columns: list[list[int]], model: Model) -> list[float]:
    """A request of 1 MiB can have 1e7 features in its crosses of lists."""
    if math.prod(map(len, columns)) < MIN_KERNEL_CROSS_SIZE:
        return list_cross_weights(columns, model)
    keys, *others = (np.array(column, np.uint64) for column in columns)
    for right in others:
        left_offsets, right_offsets = np.array([[0, len(keys)], [0, len(right)]])
        keys = cross_keys(left_offsets, keys, right_offsets, right, len(keys) * len(right))
    features = keys % get_hashing(model.metadata.specification).modulus
    weights: list[float] = model.sparse_weights.take(features.view(np.int64)).tolist()
    return weights


def _predict_flat_rows(rows: Sequence[Row], layout: RowLayout, model: Model) -> list[float]:
    hashing, row_count = get_hashing(model.metadata.specification), len(rows)
    # Each column's keys, and False for a missing cell.
    columns: dict[str, tuple[Keys, Flags]] = {}
    for column_type in {column[2] for column in layout.categories}:
        names, row_keys, _, seeds = zip(
            *(column for column in layout.categories if column[2] == column_type), strict=True
        )
        cells = [row[key] for key in row_keys for row in rows]
        arrays = _hash_cells(cells, column_type, np.array(seeds, np.uint64).repeat(row_count))
        keys, values = arrays[0].reshape(-1, row_count), arrays[1].reshape(-1, row_count)
        columns.update(zip(names, zip(keys, values, strict=True), strict=True))
    fields = [columns[name] for name in hashing.categorical_columns if name in columns]
    offsets = np.arange(row_count + 1)
    for cross in filter(lambda cross: columns.keys() >= set(cross), hashing.crosses):
        (keys, values), *others = (columns[name] for name in cross)
        for other_keys, other_values in others:
            keys = cross_keys(offsets, keys, offsets, other_keys, row_count)
            values = values * other_values
        fields.append((keys, values))
    features = np.array([keys for keys, _ in fields], np.uint64).ravel() % hashing.modulus
    weights = model.sparse_weights.take(features.view(np.int64))
    weights *= np.ravel([values for _, values in fields])
    get_weight = select_lookup(model, hashing)
    return [
        convert_margin(sum_numbers(row, layout, model, get_weight) + sum(row_weights), model)
        for row, row_weights in zip(rows, weights.reshape(-1, row_count).T.tolist(), strict=True)
    ]


def _hash_cells(cells: list[Any], column_type: str, seeds: Keys) -> tuple[Keys, Flags]:
    if set(map(type, cells)) - {type(None)} in ({str}, {int}, {bool}):
        with contextlib.suppress(*CONVERSION_ERRORS):  # An integer may exceed 64 bits.
            return hash_categories(pa.array(cells), "", column_type, seeds)
    contents = pa.array([encode_cell(cell, "", column_type) for cell in cells])
    return hash_categories(contents, "", "string", seeds)
