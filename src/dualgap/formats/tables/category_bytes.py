"""Converts an Arrow column to the bytes that python_cells.encode_cell returns for each cell."""

from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from dualgap.errors import InvalidInputError, InvalidRowError
from dualgap.formats.tables.arrow_types import decode_cells
from dualgap.formats.tables.python_cells import INTEGER_TYPES, encode_cell, refuse_cell
from dualgap.formats.text import quote_text
from dualgap.schema.column_types import FLOAT_TYPES, WHOLE_FLOAT_LIMITS, compute_float_bits

# The decimal digits that convert a count of each unit to nanoseconds.
UNIT_SUFFIXES = {"s": "000000000", "ms": "000000", "us": "000", "ns": ""}
SECONDS_PER_DAY = 86_400


def get_scalar_type(cell_type: Any) -> str | None:
    """Return the column type of a decoded Arrow type, or None if it is unsupported."""
    types = pa.types
    if types.is_string(cell_type) or types.is_large_string(cell_type):
        return "string"
    if cell_type in (pa.binary(), pa.large_binary()) or types.is_fixed_size_binary(cell_type):
        return "string"
    if types.is_integer(cell_type) or (types.is_decimal(cell_type) and cell_type.scale == 0):
        return "integer"
    if types.is_floating(cell_type):
        return f"float{cell_type.bit_width}"
    if types.is_decimal(cell_type):
        return "float64"
    if types.is_timestamp(cell_type) or types.is_date(cell_type) or types.is_time(cell_type):
        return "timestamp"
    return "boolean" if types.is_boolean(cell_type) else None


def encode_cells(cells: Any, name: str, scalar_type: str) -> Any:
    r"""Return a large_binary array, in which a missing cell is null, empty or \N."""
    cells = decode_cells(cells, name)
    if cells.null_count == len(cells):
        return pa.nulls(len(cells), pa.large_binary())
    cell_type, is_whole = get_scalar_type(cells.type), scalar_type in INTEGER_TYPES
    if cell_type == "string":
        return _parse_texts(cells.cast(pa.large_binary()), name, scalar_type)
    if pa.types.is_floating(cells.type):
        cells = _convert_floats(cells, name, scalar_type)
    elif cell_type == "boolean" and scalar_type in ("integer", "boolean"):
        cells = cells.cast(pa.int8())
    elif cell_type == scalar_type == "timestamp":
        cells = _format_nanoseconds(cells)
    elif cell_type is None:
        raise InvalidInputError(
            f"column {quote_text(name)} has the unsupported type {cells.type}; expected "
            f"{scalar_type}, or list it in --ignore-columns"
        )
    elif not (cell_type == "integer" and is_whole):
        return _encode_distinct_cells(cells, name, scalar_type)
    return cells.cast(pa.large_string()).view(pa.large_binary())


def _parse_texts(cells: Any, name: str, scalar_type: str) -> Any:
    if scalar_type == "string":
        return cells
    if scalar_type not in INTEGER_TYPES:
        return _encode_distinct_cells(cells, name, scalar_type)
    # Digits without a leading zero are their own bytes, also after a minus sign.
    digits = pc.ascii_ltrim(cells.view(pa.large_string()), "-")
    is_unchanged = pc.and_not(pc.ascii_is_decimal(digits), pc.starts_with(digits, "0"))
    if not is_unchanged.false_count:
        return cells
    is_parsed = pc.invert(is_unchanged).fill_null(False)
    parsed = _encode_distinct_cells(pc.if_else(is_parsed, cells, None), name, scalar_type)
    return pc.coalesce(parsed, cells)


def _encode_distinct_cells(cells: Any, name: str, scalar_type: str) -> Any:
    encoded, contents = cells.dictionary_encode(), list[bytes]()
    for index, cell in enumerate(encoded.dictionary):
        try:
            contents.append(encode_cell(cell.as_py(), name, scalar_type))
        except InvalidInputError as error:
            raise InvalidRowError(str(error), pc.index(encoded.indices, index).as_py()) from None
    return pa.array(contents, pa.large_binary()).take(encoded.indices)


def _convert_floats(cells: Any, name: str, scalar_type: str) -> Any:
    """Return the integers that represent the cells."""
    numbers = cells.to_numpy(zero_copy_only=False)
    cell_type, is_missing = numbers.dtype.name, np.isnan(numbers)
    is_valid = is_missing | (scalar_type in FLOAT_TYPES and cell_type >= scalar_type)
    if scalar_type in INTEGER_TYPES:
        is_valid |= (np.floor(numbers) == numbers) & (abs(numbers) < WHOLE_FLOAT_LIMITS[cell_type])
    if not is_valid.all():
        try:
            refuse_cell(numbers[is_valid.argmin()], name, scalar_type)
        except InvalidInputError as error:
            raise InvalidRowError(str(error), int(is_valid.argmin())) from None
    if scalar_type in FLOAT_TYPES:
        return pa.array(compute_float_bits(numbers, scalar_type), mask=is_missing)
    return pa.array(np.where(is_missing, 0, numbers).astype(np.int64), mask=is_missing)


def _format_nanoseconds(cells: Any) -> Any:
    """Append zeros to the digits, because nanoseconds overflow for dates such as 9999-12-31."""
    counts = cells.view(pa.int32() if cells.type.bit_width == 32 else pa.int64()).cast(pa.int64())
    unit = getattr(cells.type, "unit", "ms")  # That of date64.
    if pa.types.is_date32(cells.type):
        counts, unit = pc.multiply(counts, SECONDS_PER_DAY), "s"
    digits = pc.binary_join_element_wise(counts.cast(pa.string()), UNIT_SUFFIXES[unit], "")
    return pc.if_else(pc.equal(counts, 0), "0", digits)
