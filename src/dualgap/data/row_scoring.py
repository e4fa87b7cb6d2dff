"""Scores one raw row in Python, because the calls to Arrow for a table take milliseconds."""

import functools
import math
from collections.abc import Callable, Mapping
from datetime import date, time
from decimal import Decimal
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
from mmh3 import mmh3_32_uintdigest

from dualgap.data.categories import CROSS_SEPARATOR, format_category
from dualgap.data.formats.cells import MISSING_NUMBERS, convert_numbers, encode_categories
from dualgap.data.formats.columns import list_crossed_columns, list_used_columns
from dualgap.data.limits import MAX_MAGNITUDE
from dualgap.data.model_file import Model
from dualgap.data.specification import FeatureSpecification, HashingVersion
from dualgap.data.tables import find_keys, get_hashing
from dualgap.errors import InvalidInputError

# format_category gives their str() the text that it gives their Arrow type.
PRINTABLE_TYPES = (int, float, Decimal, date, time, np.integer, np.floating, np.bool_)
BOOLEAN_LENGTH = len("false")


class _RowLayout(NamedTuple):
    """Each column's name and key in the row, and a numeric column's feature index."""

    numeric: list[tuple[str, Any, int]]
    categorical: list[tuple[str, Any]]
    offset_key: Any


def predict_row(row: Mapping[Any, Any], model: Model) -> float:
    """Score a mapping from column names to cells, as predict_table scores a table of that row."""
    specification = model.metadata.specification
    hashing = get_hashing(specification)
    get_weight: Callable[[int], Any] = model.weights.data.__getitem__
    if len(model.weights) < hashing.modulus:
        get_weight = functools.partial(_get_weight_or_zero, model)
    layout = _find_layout(specification, tuple(row))
    margin, version = model.intercept, hashing.version
    if name := specification.offset_column:
        margin += _convert_number(row[layout.offset_key], name)
        if math.isnan(margin):
            raise InvalidInputError(f"column {name!r} has no value")
    is_logarithmic = hashing.numeric_transform == "log"
    for name, key, index in layout.numeric:
        value = _convert_number(row[key], name)
        if value > 0:
            margin += get_weight(index) * (math.log1p(value) if is_logarithmic else value)
        elif value < 0:
            margin += get_weight(index) * (-math.log1p(-value) if is_logarithmic else value)
    column_keys = {}
    for name, key in layout.categorical:
        text = row[key]
        # Most cells are identifiers, which need no conversion unless they could spell a boolean.
        is_identifier = type(text) is str and text.isascii() and text.isalnum()
        if not (is_identifier and len(text) > BOOLEAN_LENGTH):
            text = _convert_category(text, name, version)
        column_keys[name] = text and f"{name}={text}"
    keys = list(filter(None, map(column_keys.__getitem__, hashing.categorical_columns)))
    for cross in hashing.crosses:
        if all(parts := [column_keys[name] for name in cross]):
            keys.append(CROSS_SEPARATOR.join(parts))
    seed, modulus = hashing.seed, hashing.modulus
    indices = [mmh3_32_uintdigest(key.encode(), seed) % modulus for key in keys]
    margin += sum(map(get_weight, indices))
    if model.metadata.objective.loss != "logistic":
        return margin
    odds = math.exp(-abs(margin))
    return (1 if margin >= 0 else odds) / (1 + odds)


def _get_weight_or_zero(model: Model, index: int) -> float:
    return float(model.weights[index]) if index < len(model.weights) else 0.0


@functools.lru_cache(maxsize=64)
def _find_layout(specification: FeatureSpecification, row_keys: tuple[Any, ...]) -> _RowLayout:
    hashing = get_hashing(specification)
    keys = find_keys(row_keys, list_used_columns(specification, needs_labels=False))
    categorical = dict.fromkeys([*hashing.categorical_columns, *list_crossed_columns(hashing)])
    return _RowLayout(
        [
            (name, keys[name], mmh3_32_uintdigest(name.encode(), hashing.seed) % hashing.modulus)
            for name in hashing.numeric_columns
        ],
        [(name, keys[name]) for name in categorical],
        keys.get(specification.offset_column or ""),
    )


def _convert_number(cell: Any, name: str) -> float:
    """Return NaN for a missing cell."""
    if cell is None or (type(cell) is str and not cell):
        return math.nan
    try:
        number = float(cell)
    except (TypeError, ValueError, OverflowError):
        if str(cell).lower() in MISSING_NUMBERS:
            return math.nan
        number = float(convert_numbers(_create_array(cell, name), name)[0])
    if number > MAX_MAGNITUDE or number < -MAX_MAGNITUDE:
        raise InvalidInputError(f"column {name!r} has {number}; the limit is {MAX_MAGNITUDE}")
    return number


def _convert_category(cell: Any, name: str, version: HashingVersion) -> str:
    if type(cell) is int:
        return str(cell)
    if isinstance(cell, str):
        if version > 1:
            return format_category(cell.strip())
        if ".0" not in cell:
            return cell.strip()
    elif cell is None or (isinstance(cell, PRINTABLE_TYPES) and cell != cell):
        return ""
    elif version > 1 and isinstance(cell, PRINTABLE_TYPES):
        return format_category(str(cell))
    return str(encode_categories(_create_array(cell, name), name, version)[0][0])


def _create_array(cell: Any, name: str) -> Any:
    try:
        return pa.array([cell], from_pandas=True)
    except (TypeError, ValueError, OverflowError) as error:
        raise InvalidInputError(f"column {name!r} is invalid: {error}") from error
