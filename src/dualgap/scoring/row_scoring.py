"""Scores one raw row in Python, because the calls to Arrow for a table take milliseconds."""

import functools
import math
from collections.abc import Callable, Iterable, Mapping
from typing import Any, NamedTuple

from mmh3 import mmh3_32_uintdigest
from xxhash import xxh64_intdigest

from dualgap.errors import InvalidInputError
from dualgap.formats.tables.columns import get_hashing, list_crossed_columns
from dualgap.formats.tables.model_columns import ModelColumns, get_model_columns
from dualgap.formats.tables.python_cells import (
    INTEGER_TYPES,
    convert_number,
    encode_cell,
    list_features,
    select_field,
    validate_cross_size,
)
from dualgap.migrations.hashing.rows import hash_legacy_categories
from dualgap.model.linear_model import Model
from dualgap.schema.column_types import NULL_TEXT, hash_category
from dualgap.schema.specification import FIRST_TYPED_VERSION, ColumnHashing, FeatureSpecification


class RowLayout(NamedTuple):
    """The used columns, grouped by the code that converts them.

    Each tuple starts with a column's name and its key in the row. It continues with the index of a
    number, or with the type and the key of the column, and for a nested one with its struct path.
    """

    numbers: list[tuple[str, Any, int]]
    categories: list[tuple[str, Any, str, int]]
    nested: list[tuple[str, Any, str, int, str]]
    legacy_categories: list[tuple[str, Any]]
    offset_column: tuple[Any, str] | None
    columns: ModelColumns


def predict_row(row: Mapping[Any, Any], model: Model) -> float:
    """Score a mapping from column names to cells, as predict_table scores a table of that row."""
    return score_row(row, model, list_cross_weights)


def score_row(
    row: Mapping[Any, Any],
    model: Model,
    list_weights: Callable[[list[list[int]], Model], list[float]],
) -> float:
    """list_weights has the results of list_cross_weights."""
    crossed_weights: list[float] = []
    specification = model.metadata.specification
    hashing = get_hashing(specification)
    get_weight, modulus = select_lookup(model, hashing), hashing.modulus
    layout = find_layout(specification, tuple(row))
    margin = sum_numbers(row, layout, model, get_weight)
    if hashing.version < FIRST_TYPED_VERSION:
        keys = hash_legacy_categories(row, layout.legacy_categories, model)
    else:
        column_keys = _hash_categories(row, layout.categories)
        for name, row_key, column_type, key, path in layout.nested:
            features = list_features(row[row_key], name, column_type, key, path, layout.columns)
            if name not in hashing.numeric_columns:
                column_keys[name] = [key for key, _ in features]
                continue
            for key, value in features:
                if hashing.numeric_transform == "log":
                    value = math.copysign(math.log1p(abs(value)), value)
                margin += get_weight(key % modulus) * value
        keys = [key for name in hashing.categorical_columns for key in column_keys.get(name, ())]
        for cross in hashing.crosses:
            columns = [column_keys.get(name, []) for name in cross]
            if count := math.prod(map(len, columns)):
                validate_cross_size(count, cross)
                crossed_weights += list_weights(columns, model)
    weights = [get_weight(key % modulus) for key in keys]
    return convert_margin(margin + sum(weights + crossed_weights), model)


def select_lookup(model: Model, hashing: ColumnHashing) -> Callable[[int], float]:
    if model.sparse_weights.feature_count < hashing.modulus:
        return functools.partial(_get_weight_or_zero, model)
    return model.sparse_weights.get_weight


def sum_numbers(
    row: Mapping[Any, Any], layout: RowLayout, model: Model, get_weight: Callable[[int], float]
) -> float:
    """Return the part of the margin from the intercept, the offset and layout.numbers."""
    specification = model.metadata.specification
    margin = model.intercept
    if layout.offset_column and (name := specification.offset_column):
        row_key, path = layout.offset_column
        margin += convert_number(select_field(row[row_key], name, path, layout.columns), name)
        if math.isnan(margin):
            raise InvalidInputError(f"column {name!r} has no value")
    is_logarithmic = get_hashing(specification).numeric_transform == "log"
    for name, row_key, index in layout.numbers:
        value = convert_number(row[row_key], name)
        if value > 0:
            margin += get_weight(index) * (math.log1p(value) if is_logarithmic else value)
        elif value < 0:
            margin += get_weight(index) * (-math.log1p(-value) if is_logarithmic else value)
    return margin


def convert_margin(margin: float, model: Model) -> float:
    if not model.metadata.objective.has_probabilities:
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


def list_cross_weights(columns: list[list[int]], model: Model) -> list[float]:
    """columns has the keys of each crossed column."""
    (keys, *others), hashing = columns, get_hashing(model.metadata.specification)
    for right in others:
        keys = [xxh64_intdigest(item.to_bytes(8, "little"), key) for key in keys for item in right]
    get_weight, modulus = select_lookup(model, hashing), hashing.modulus
    return [get_weight(key % modulus) for key in keys]


def _get_weight_or_zero(model: Model, index: int) -> float:
    return model.sparse_weights.get_weight(index) if index < model.feature_count else 0.0


@functools.lru_cache(maxsize=64)
def find_layout(specification: FeatureSpecification, row_keys: tuple[Any, ...]) -> RowLayout:
    hashing = get_hashing(specification)
    has_types = hashing.version >= FIRST_TYPED_VERSION
    model_columns = get_model_columns(specification)
    columns = model_columns.find_row_fields(row_keys)
    offset_column = columns.get(specification.offset_column or "")
    layout = RowLayout([], [], [], [], offset_column, model_columns)
    if not has_types:
        for name in filter(columns.__contains__, hashing.numeric_columns):
            index = mmh3_32_uintdigest(name.encode(), hashing.seed) % hashing.modulus
            layout.numbers.append((name, columns[name][0], index))
        names = dict.fromkeys([*hashing.categorical_columns, *list_crossed_columns(hashing)])
        layout.legacy_categories.extend(
            (name, columns[name][0]) for name in names if name in columns
        )
    for name, column_type in specification.get_column_types().items():
        if name not in columns:
            continue
        (row_key, path), key = columns[name], xxh64_intdigest(name.encode(), hashing.seed)
        if path or "<" in column_type or name in model_columns.struct_names:
            layout.nested.append((name, row_key, column_type, key, path))
        elif column_type == "number":
            layout.numbers.append((name, row_key, key % hashing.modulus))
        else:
            layout.categories.append((name, row_key, column_type, key))
    return layout
