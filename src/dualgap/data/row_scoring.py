"""Scores one raw row in Python, because the calls to Arrow for a table take milliseconds."""

import functools
import math
from collections.abc import Callable, Mapping
from typing import Any, NamedTuple

from mmh3 import mmh3_32_uintdigest

from dualgap.data.categories import CROSS_SEPARATOR, format_category
from dualgap.data.formats.columns import list_crossed_columns, list_used_columns
from dualgap.data.legacy_keys import validate_spellings
from dualgap.data.model_file import Model
from dualgap.data.python_cells import convert_number, format_cell
from dualgap.data.specification import FeatureSpecification
from dualgap.data.tables import find_keys, get_hashing
from dualgap.errors import InvalidInputError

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
        margin += convert_number(row[layout.offset_key], name)
        if math.isnan(margin):
            raise InvalidInputError(f"column {name!r} has no value")
    is_logarithmic = hashing.numeric_transform == "log"
    for name, key, index in layout.numeric:
        value = convert_number(row[key], name)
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
            is_typed = not isinstance(text, str)
            text = format_category(format_cell(text, name, version), version)
            if version == 1 or (version == 2 and is_typed and ("." in text or ":" in text)):
                validate_spellings([text], name, model, is_typed)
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
