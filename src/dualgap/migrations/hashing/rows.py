"""Converts the Python objects that are scored: one raw row, or one column."""

import contextlib
from collections.abc import Mapping, Sequence
from typing import Any

import pyarrow as pa
from mmh3 import mmh3_32_uintdigest

from dualgap.formats.tables.cells import CONVERSION_ERRORS
from dualgap.formats.tables.columns import get_hashing
from dualgap.formats.tables.python_cells import convert_number
from dualgap.migrations.hashing.categories import CROSS_SEPARATOR, format_category
from dualgap.migrations.hashing.cells import format_cell
from dualgap.migrations.hashing.legacy_keys import MAX_TEXT_COUNT, validate_spellings
from dualgap.model.linear_model import Model

BOOLEAN_LENGTH = len("false")


def hash_legacy_categories(
    row: Mapping[Any, Any], columns: Sequence[tuple[str, Any]], model: Model
) -> list[int]:
    """Return the hashes of the categories and crosses. columns has names and their keys in row."""
    hashing = model.metadata.specification.hashing
    assert hashing
    version, seed = hashing.version, hashing.seed
    column_keys: dict[str, str] = {}
    for name, key in columns:
        text = row[key]
        # Most cells are identifiers, which need no conversion unless they could spell a boolean.
        is_identifier = type(text) is str and text.isascii() and text.isalnum()
        if not (is_identifier and len(text) > BOOLEAN_LENGTH):
            is_typed = not isinstance(text, str)
            text = format_category(format_cell(text, name, version), version)
            if version == 1 or (version == 2 and is_typed and ("." in text or ":" in text)):
                validate_spellings([text], name, model, is_typed)
        column_keys[name] = text and f"{name}={text}"
    keys = list(filter(None, map(column_keys.get, hashing.categorical_columns)))
    for cross in hashing.crosses:
        if all(parts := [column_keys.get(name, "") for name in cross]):
            keys.append(CROSS_SEPARATOR.join(parts))
    return [mmh3_32_uintdigest(key.encode(), seed) for key in keys]


def convert_objects(cells: list[Any], name: str, model: Model) -> Any:
    """Return the Python objects of a feature column as an Arrow array."""
    hashing = get_hashing(model.metadata.specification)
    # The keys of version 1 depend on the Arrow type, such as the scale of its decimals.
    if hashing.version == 1 and len(set(map(type, cells)) - {type(None)}) == 1:
        with contextlib.suppress(*CONVERSION_ERRORS):
            return pa.array(cells, from_pandas=True)
    if name in hashing.numeric_columns:
        return pa.array([convert_number(cell, name) for cell in cells], pa.float64())
    texts = [format_cell(cell, name, hashing.version) for cell in cells]
    typed = {text: 0 for cell, text in zip(cells, texts, strict=True) if not isinstance(cell, str)}
    validate_spellings(list(typed)[:MAX_TEXT_COUNT], name, model, is_typed=True)
    return pa.array(texts, pa.string())
