"""Scores raw rows in Python, because the calls to Arrow for a table take milliseconds."""

import functools
import math
from collections.abc import Callable, Iterable, Mapping
from typing import Any, NamedTuple

import numpy as np
from mmh3 import mmh3_32_uintdigest
from xxhash import xxh64_intdigest

from dualgap.errors import InvalidInputError
from dualgap.formats.tables.columns import (
    get_hashing,
    list_crossed_columns,
    list_optional_columns,
    list_used_columns,
)
from dualgap.formats.tables.python_cells import (
    INTEGER_TYPES,
    convert_number,
    encode_cell,
    find_columns,
    list_features,
    select_field,
    validate_cross_size,
)
from dualgap.migrations.hashing.rows import hash_legacy_categories
from dualgap.model.linear_model import Model
from dualgap.schema.column_types import NULL_TEXT, hash_category
from dualgap.schema.specification import FIRST_TYPED_VERSION, ColumnHashing, FeatureSpecification


class _RowLayout(NamedTuple):
    """The used columns, grouped by the code that converts them.

    Each tuple starts with a column's name and its key in the row. It continues with the index of a
    number, or with the type and the key of the column, and for a nested one with its struct path.
    """

    numbers: list[tuple[str, Any, int]]
    categories: list[tuple[str, Any, str, int]]
    nested: list[tuple[str, Any, str, int, str]]
    legacy_categories: list[tuple[str, Any]]
    offset_column: tuple[Any, str] | None


def predict_row(row: Mapping[Any, Any], model: Model) -> float:
    """Score a mapping from column names to cells, as predict_table scores a table of that row."""
    specification = model.metadata.specification
    hashing = get_hashing(specification)
    get_weight, modulus = _select_lookup(model, hashing), hashing.modulus
    margin, keys = _hash_row(row, _find_layout(specification, tuple(row)), model, get_weight)
    return _convert_margin(margin + sum([get_weight(key % modulus) for key in keys]), model)


def predict_rows(rows: Iterable[Mapping[Any, Any]], model: Model) -> list[float]:
    """Return the bits of predict_row for each row, with one lookup for all their categories."""
    specification = model.metadata.specification
    hashing = get_hashing(specification)
    get_weight = _select_lookup(model, hashing)
    previous_row_keys, sums, keys = None, [], list[int]()
    for row_index, row in enumerate(rows):
        try:
            if (row_keys := tuple(row)) != previous_row_keys:
                layout, previous_row_keys = _find_layout(specification, row_keys), row_keys
            margin, category_keys = _hash_row(row, layout, model, get_weight)
        except InvalidInputError as error:
            raise InvalidInputError(f"row index {row_index}: {error}") from None
        sums.append((margin, len(keys), len(keys) + len(category_keys)))
        keys += category_keys
    features = np.array(keys, np.uint64) % hashing.modulus
    weights = model.sparse_weights.take(features.view(np.int64)).tolist()
    return [
        _convert_margin(margin + sum(weights[start:stop]), model) for margin, start, stop in sums
    ]


def _hash_row(
    row: Mapping[Any, Any], layout: _RowLayout, model: Model, get_weight: Callable[[int], float]
) -> tuple[float, list[int]]:
    """Return the margin without the categories, and their keys."""
    specification, margin = model.metadata.specification, model.intercept
    hashing = get_hashing(specification)
    if layout.offset_column and (name := specification.offset_column):
        row_key, path = layout.offset_column
        margin += convert_number(select_field(row[row_key], path), name)
        if math.isnan(margin):
            raise InvalidInputError(f"column {name!r} has no value")
    is_logarithmic = hashing.numeric_transform == "log"
    for name, row_key, index in layout.numbers:
        value = convert_number(row[row_key], name)
        if value > 0:
            margin += get_weight(index) * (math.log1p(value) if is_logarithmic else value)
        elif value < 0:
            margin += get_weight(index) * (-math.log1p(-value) if is_logarithmic else value)
    if hashing.version < FIRST_TYPED_VERSION:
        keys = hash_legacy_categories(row, layout.legacy_categories, model)
    else:
        column_keys = _hash_categories(row, layout.categories)
        for name, row_key, column_type, key, path in layout.nested:
            features = list_features(row[row_key], name, column_type, key, path)
            if name not in hashing.numeric_columns:
                column_keys[name] = [key for key, _ in features]
                continue
            for key, value in features:
                value = math.copysign(math.log1p(abs(value)), value) if is_logarithmic else value
                margin += get_weight(key % hashing.modulus) * value
        keys = [key for name in hashing.categorical_columns for key in column_keys.get(name, ())]
        for cross in hashing.crosses:
            keys += _cross_keys(column_keys, cross)
    return margin, keys


def _convert_margin(margin: float, model: Model) -> float:
    if model.metadata.objective.loss != "logistic":
        return margin
    odds = math.exp(-abs(margin))
    return (1 if margin >= 0 else odds) / (1 + odds)


def _hash_categories(
    row: Mapping[Any, Any], columns: Iterable[tuple[str, Any, str, int]]
) -> dict[str, list[int]]:
    column_keys = {}
    for name, row_key, column_type, key in columns:
        cell = row[row_key]
        # The first two cases are shortcuts for most cells.
        if (
            type(cell) is str
            and cell.isascii()
            and (
                cell != NULL_TEXT
                if column_type == "string"
                else column_type == "integer" and cell.isdigit() and cell[0] != "0"
            )
        ):
            content = cell.encode()
        elif type(cell) is int and column_type in INTEGER_TYPES:
            content = b"%d" % cell
        else:
            content = encode_cell(cell, name, column_type)
        if content:
            column_keys[name] = [hash_category(content, key)]
    return column_keys


def _cross_keys(column_keys: Mapping[str, list[int]], cross: tuple[str, ...]) -> list[int]:
    keys, *others = columns = [column_keys.get(name, []) for name in cross]
    if not (count := math.prod(map(len, columns))):
        return []
    validate_cross_size(count, cross)
    for right in others:
        keys = [xxh64_intdigest(item.to_bytes(8, "little"), key) for key in keys for item in right]
    return keys


def _select_lookup(model: Model, hashing: ColumnHashing) -> Callable[[int], float]:
    if model.sparse_weights.feature_count < hashing.modulus:
        return functools.partial(_get_weight_or_zero, model)
    return model.sparse_weights.get_weight


def _get_weight_or_zero(model: Model, index: int) -> float:
    return model.sparse_weights.get_weight(index) if index < model.feature_count else 0.0


@functools.lru_cache(maxsize=64)
def _find_layout(specification: FeatureSpecification, row_keys: tuple[Any, ...]) -> _RowLayout:
    hashing = get_hashing(specification)
    has_types = hashing.version >= FIRST_TYPED_VERSION
    used_names = list_used_columns(specification, needs_labels=False)
    columns = find_columns(row_keys, used_names, has_types, list_optional_columns(specification))
    layout = _RowLayout([], [], [], [], columns.get(specification.offset_column or ""))
    if not has_types:
        for name in hashing.numeric_columns:
            index = mmh3_32_uintdigest(name.encode(), hashing.seed) % hashing.modulus
            layout.numbers.append((name, columns[name][0], index))
        names = dict.fromkeys([*hashing.categorical_columns, *list_crossed_columns(hashing)])
        layout.legacy_categories.extend((name, columns[name][0]) for name in names)
    for name, column_type in specification.get_column_types().items():
        if name not in columns:
            continue
        (row_key, path), key = columns[name], xxh64_intdigest(name.encode(), hashing.seed)
        if path or "<" in column_type:
            layout.nested.append((name, row_key, column_type, key, path))
        elif column_type == "number":
            layout.numbers.append((name, row_key, key % hashing.modulus))
        else:
            layout.categories.append((name, row_key, column_type, key))
    return layout
