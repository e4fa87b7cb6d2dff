"""Converts Arrow columns and Python objects to category text."""

from datetime import date, time
from decimal import Decimal
from enum import Enum
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from dualgap.errors import InvalidInputError, InvalidRowError
from dualgap.formats.tables.arrow_types import decode_cells
from dualgap.formats.tables.cells import convert_text
from dualgap.formats.tables.python_cells import create_array
from dualgap.formats.text import quote_text
from dualgap.migrations.hashing.categories import (
    CANDIDATE_PARTS,
    CANDIDATE_PATTERN,
    format_category,
)
from dualgap.schema.specification import HashingVersion

# format_category gives their str() the text that it gives their Arrow type.
PRINTABLE_TYPES = (int, float, Decimal, date, time, np.integer, np.floating, np.bool_)
# Arrow has no such types, so they have the text that pandas writes to a CSV file.
PANDAS_TYPE_NAMES = ("Interval", "Period")


def encode_categories(
    cells: Any, name: str, version: HashingVersion, has_decimal_comma: bool = False
) -> tuple[Any, NDArray[np.int32]]:
    """Return the canonical text of the distinct cells, "" if missing, and each cell's position."""
    texts, positions = encode_texts(cells, name, version)
    # Arrow compiles a pattern at every call, so it is used only if the text can match it.
    content = (texts.buffers()[2] or pa.py_buffer(b"")).to_pybytes().lower()
    if not content.isascii() or any(part in content for part in CANDIDATE_PARTS):
        is_candidate = pc.match_substring_regex(texts, CANDIDATE_PATTERN)
        if version > 1:
            is_candidate = pc.or_(is_candidate, pc.invert(pc.string_is_ascii(texts)))
        if is_candidate.true_count:
            candidates = texts.filter(is_candidate).to_pylist()
            categories = [format_category(text, version, has_decimal_comma) for text in candidates]
            texts = pc.replace_with_mask(texts, is_candidate, pa.array(categories, pa.string()))
    return texts, positions


def encode_texts(cells: Any, name: str, version: HashingVersion) -> tuple[Any, NDArray[np.int32]]:
    """Return the input of format_category for the distinct cells, and each cell's position."""
    cells = decode_cells(cells, name)
    try:
        if pa.types.is_floating(cells.type):
            cells = _format_floats(cells, version)
        elif version > 1 and pa.types.is_timestamp(cells.type):
            cells = cells.cast(pa.timestamp(cells.type.unit))  # Keeps the values, which are UTC.
        elif version > 1 and pa.types.is_duration(cells.type):  # Its text would depend on its unit.
            raise pa.ArrowNotImplementedError
        encoded = cells.dictionary_encode(null_encoding="encode")
        positions = encoded.indices.to_numpy()
        categories = convert_text(encoded.dictionary, name).fill_null("")
    except pa.ArrowNotImplementedError:
        raise InvalidInputError(
            f"column {quote_text(name)} has the unsupported type {cells.type}; list it in "
            "--ignore-columns"
        ) from None
    except InvalidRowError as error:
        raise InvalidRowError(str(error), int(np.argmax(positions == error.row_index))) from None
    return categories, positions


def _format_floats(cells: Any, version: HashingVersion) -> Any:
    """Return the shortest text, and null for NaN. Version 1 has all digits of an integer."""
    numbers, text = cells.cast(pa.float64()), cells.cast(pa.string())
    if version == 1:
        integers = numbers.cast(pa.int64(), safe=False)
        is_integer = pc.equal(integers.cast(pa.float64(), safe=False), numbers)
        text = pc.if_else(is_integer, integers.cast(pa.string()), text)
    elif version > 2 and pa.types.is_float16(cells.type):  # Arrow prints it as a wider type.
        text = pa.array(cells.to_numpy(zero_copy_only=False).astype(str))
    return pc.if_else(pc.is_nan(numbers), None, text)


def format_cell(cell: Any, name: str, version: HashingVersion) -> str:
    """Return the input of format_category, which is "" for a missing cell."""
    if isinstance(cell, str):
        return cell.strip()
    if isinstance(cell, Enum) and isinstance(cell, PRINTABLE_TYPES):  # Its str() is its name.
        cell = cell.value
    if isinstance(cell, int | float) and not isinstance(cell, bool):  # A subclass may define str().
        cell = int(cell) if isinstance(cell, int) else float(cell)
    if type(cell) is int or type(cell).__name__ in PANDAS_TYPE_NAMES:
        return str(cell)
    if cell is None or (isinstance(cell, PRINTABLE_TYPES) and cell != cell):
        return ""
    if version > 1 and isinstance(cell, PRINTABLE_TYPES) and not isinstance(cell, np.timedelta64):
        return str(cell)
    return str(encode_texts(create_array(cell, name), name, version)[0][0])
