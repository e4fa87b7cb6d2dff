"""Converts Arrow columns to numbers and to text, alike for CSV and Parquet."""

from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from dualgap.errors import InvalidInputError, InvalidRowError
from dualgap.formats.tables.arrow_types import decode_cells
from dualgap.formats.text import quote_text
from dualgap.schema.column_types import BOOLEAN_NUMBERS, MISSING_NUMBERS

CONVERSION_ERRORS = (TypeError, ValueError, OverflowError, pa.ArrowNotImplementedError)


def combine_chunks(column: Any) -> Any:
    """Return a ChunkedArray as one Array, without the copy that Arrow makes of a single chunk."""
    return column.chunk(0) if column.num_chunks == 1 else column.combine_chunks()


def convert_numbers(cells: Any, name: str, has_decimal_comma: bool = False) -> NDArray[np.float64]:
    """Return the cells as float64, with NaN for each missing cell."""
    cells = decode_cells(cells, name)
    if pa.types.is_decimal(cells.type):  # The direct cast is not correctly rounded.
        cells = cells.cast(pa.string())
    try:
        numbers = cells.cast(pa.float64(), safe=False)
    except pa.ArrowNotImplementedError:
        raise InvalidInputError(
            f"column {quote_text(name)} has type {cells.type}; expected numbers"
        ) from None
    except pa.ArrowInvalid:
        numbers = _parse_numbers(convert_text(cells, name), name, has_decimal_comma)
    return np.asarray(numbers.to_numpy(zero_copy_only=False))


def convert_required_numbers(
    cells: Any, name: str, has_decimal_comma: bool = False
) -> NDArray[np.float64]:
    numbers = convert_numbers(cells, name, has_decimal_comma)
    is_missing = np.isnan(numbers)
    if is_missing.any():
        raise InvalidRowError(f"column {quote_text(name)} has no value", int(is_missing.argmax()))
    return numbers


def convert_text(cells: Any, name: str) -> Any:
    """Return the cells as strings without surrounding whitespace."""
    return pc.utf8_trim_whitespace(require_utf8(cells, name))


def require_utf8(cells: Any, name: str) -> Any:
    """Return the cells as strings."""
    try:
        return cells.cast(pa.string())
    except pa.ArrowInvalid:
        raise InvalidRowError(
            f"column {quote_text(name)} is not valid UTF-8; save the file in that encoding",
            _find_cast_failure(cells, pa.string()),
        ) from None


def _parse_numbers(cells: Any, name: str, has_decimal_comma: bool) -> Any:
    """Parse text that a plain cast rejects."""
    text = pc.ascii_lower(cells)
    text = pc.if_else(pc.is_in(text, pa.array(MISSING_NUMBERS)), None, text)
    for word, digit in BOOLEAN_NUMBERS.items():
        text = pc.if_else(pc.equal(text, word), digit, text)
    if has_decimal_comma:
        text = pc.replace_substring(text, ",", ".")
    try:
        return text.cast(pa.float64())
    except pa.ArrowInvalid:
        row = _find_cast_failure(text, pa.float64())
        raise InvalidRowError(
            f"column {quote_text(name)} has {quote_text(cells[row].as_py())}; expected a number "
            "such as -1234.5, without units or digit grouping",
            row,
        ) from None


def _find_cast_failure(cells: Any, target_type: Any) -> int:
    """Bisect for the first cell that cannot be cast, because Arrow's error has no position."""
    start, stop = 0, len(cells)
    while stop - start > 1:
        middle = (start + stop) // 2
        try:
            cells[start:middle].cast(target_type)
            start = middle
        except pa.ArrowInvalid:
            stop = middle
    return start
