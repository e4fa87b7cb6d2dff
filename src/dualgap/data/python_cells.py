"""Converts one Python object as formats/cells.py converts an Arrow column of its type."""

import math
from datetime import date, time
from decimal import Decimal
from enum import Enum
from typing import Any

import numpy as np
import pyarrow as pa

from dualgap.data.formats.cells import MISSING_NUMBERS, convert_numbers, encode_texts
from dualgap.data.limits import MAX_MAGNITUDE
from dualgap.data.specification import HashingVersion
from dualgap.errors import InvalidInputError

# format_category gives their str() the text that it gives their Arrow type.
PRINTABLE_TYPES = (int, float, Decimal, date, time, np.integer, np.floating, np.bool_)
# Arrow has no such types, so they have the text that pandas writes to a CSV file.
PANDAS_TYPE_NAMES = ("Interval", "Period")
CONVERSION_ERRORS = (TypeError, ValueError, OverflowError, pa.ArrowNotImplementedError)


def convert_number(cell: Any, name: str) -> float:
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
    return str(encode_texts(_create_array(cell, name), name, version)[0][0])


def _create_array(cell: Any, name: str) -> Any:
    try:
        # Arrow accepts a datetime64 of days only in a NumPy array.
        cells = np.array([cell]) if isinstance(cell, np.datetime64) else [cell]
        return pa.array(cells, from_pandas=True)
    except CONVERSION_ERRORS as error:
        raise InvalidInputError(f"column {name!r} is invalid: {error}") from error
