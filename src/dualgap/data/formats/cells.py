"""Converts Arrow columns to numbers and to category text, alike for CSV and Parquet."""

from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from dualgap.data.categories import CANDIDATE_PARTS, CANDIDATE_PATTERN, format_category
from dualgap.data.formats.text import quote_text
from dualgap.data.specification import HashingVersion
from dualgap.errors import InvalidInputError, InvalidRowError

MISSING_NUMBERS = ("", "na", "n/a", "#n/a", "nan", "null", "none", "\\n")
BOOLEAN_NUMBERS = {"false": "0", "true": "1"}


def combine_chunks(column: Any) -> Any:
    """Return a ChunkedArray as one Array, without the copy that Arrow makes of a single chunk."""
    return column.chunk(0) if column.num_chunks == 1 else column.combine_chunks()


def convert_numbers(cells: Any, name: str, has_decimal_comma: bool = False) -> NDArray[np.float64]:
    """Return the cells as float64, with NaN for each missing cell."""
    cells = _decode_cells(cells)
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
    try:
        return pc.utf8_trim_whitespace(cells.cast(pa.string()))
    except pa.ArrowInvalid:
        raise InvalidRowError(
            f"column {quote_text(name)} is not valid UTF-8; save the file in that encoding",
            _find_cast_failure(cells, pa.string()),
        ) from None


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
    cells = _decode_cells(cells)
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


def _decode_cells(cells: Any) -> Any:
    """Expand dictionaries, which may be longer than the batch, and views, which lack kernels."""
    if pa.types.is_dictionary(cells.type):
        return _decode_cells(cells.dictionary).take(cells.indices)
    if pa.types.is_string_view(cells.type):
        return cells.cast(pa.large_string())
    return cells.cast(pa.large_binary()) if pa.types.is_binary_view(cells.type) else cells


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
