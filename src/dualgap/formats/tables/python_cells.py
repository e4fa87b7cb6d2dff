"""Converts Python objects as the modules of formats convert Arrow columns of their types."""

import json
import math
from collections.abc import Callable, Iterator, Mapping, Sequence
from datetime import date, datetime, time
from decimal import Decimal
from enum import Enum
from typing import TYPE_CHECKING, Any, NoReturn
from uuid import UUID

import numpy as np
import pyarrow as pa
from xxhash import xxh64_intdigest

from dualgap.errors import InvalidInputError
from dualgap.formats.tables.cells import CONVERSION_ERRORS, convert_numbers
from dualgap.formats.text import quote_text
from dualgap.schema.column_types import (
    EPOCH,
    FLOAT_TYPES,
    MISSING_NUMBERS,
    NULL_TEXT,
    WHOLE_FLOAT_LIMITS,
    compute_float_bits,
    count_nanoseconds,
    encode_text,
    format_whole_decimal,
    hash_category,
    nest_type,
    split_type,
)
from dualgap.schema.limits import MAX_CROSS_FEATURE_COUNT, MAX_MAGNITUDE

if TYPE_CHECKING:
    from dualgap.formats.tables.model_columns import ModelColumns

# Those of pandas, and the masked element of a NumPy array.
NULL_TYPE_NAMES = ("NAType", "NaTType", "MaskedConstant")
TEXT_CELL_TYPES = (str, bytes, bytearray, memoryview)
NUMPY_TIME_TYPES = frozenset([np.datetime64, np.timedelta64])
INTEGER_TYPES = ("string", "integer", "boolean")  # They hash a whole number as its digits.


def convert_number(cell: Any, name: str) -> float:
    """Return NaN for a missing cell."""
    cell_type = type(cell)
    if cell is None or (cell_type is str and not cell):
        return math.nan
    try:
        # float() accepts these, and Arrow's conversion does not.
        if cell_type in NUMPY_TIME_TYPES or (
            cell_type is str and ("_" in cell or not cell.isascii())
        ):
            raise ValueError
        number = float(cell)
    except (TypeError, ValueError, OverflowError):
        if str(cell).lower() in MISSING_NUMBERS or is_empty_cell(cell):
            return math.nan
        number = float(convert_numbers(create_array(cell, name), name)[0])
    if number > MAX_MAGNITUDE or number < -MAX_MAGNITUDE:
        raise InvalidInputError(f"column {name!r} has {number}; the limit is {MAX_MAGNITUDE}")
    return number


def create_array(cell: Any, name: str) -> Any:
    try:
        # Arrow accepts a datetime64 of days only in a NumPy array.
        cells = np.array([cell]) if isinstance(cell, np.datetime64) else [cell]
        return pa.array(cells, from_pandas=True)
    except CONVERSION_ERRORS as error:
        raise InvalidInputError(f"column {name!r} is invalid: {error}") from error


def list_features(
    cell: Any,
    name: str,
    column_type: str,
    key: int,
    path: str = "",
    columns: "ModelColumns | None" = None,
    hash_content: Callable[[bytes, int], int] | None = None,
) -> Iterator[tuple[int, float]]:
    """Yield the key and the untransformed value of each feature of a cell of the column name.

    path is the end of name that selects a field of the structs within cell, and needs columns.
    hash_content replaces the hash function, in order to observe the bytes of each key.
    """
    hash_bytes, hash_position = hash_content or hash_category, hash_content or xxh64_intdigest
    containers, scalar_type = split_type(column_type)

    def visit_cell(cell: Any, key: int, depth: int, path: str) -> Iterator[tuple[int, float]]:
        container = containers[depth] if depth < len(containers) else None
        if isinstance(cell, pa.Scalar):
            cell = cell.as_py()
        if container and not path and isinstance(cell, str | bytes):
            cell = parse_json_cell(cell, name, column_type)
        if is_missing_cell(cell):
            return
        if (
            columns
            and (path or (container != "map" and name in columns.struct_names))
            and isinstance(cell, Mapping)
            and (path or columns.has_typed_field(cell, name))
            and (
                container != "map"
                or not columns.is_map(cell, name, path, containers[:depth].count("map"))
            )
        ):
            # Without a path, the object is for other columns: this one has fields in other files.
            if path and (field := columns.find_struct_field(tuple(cell), name, path)):
                yield from visit_cell(cell[field.key], key, depth, field.path)
        elif container == "map" and (entries := list_map_entries(cell)) is not None:
            for map_key, value in entries:
                entry_key = hash_bytes(encode_cell(map_key, name, "string"), key)
                yield from visit_cell(value, entry_key, depth + 1, path)
        elif container == "list" and is_list_cell(cell, is_ordered=scalar_type == "number"):
            is_tensor = isinstance(cell, np.ndarray) and depth + 1 == len(containers)
            for position, element in enumerate(cell.ravel() if is_tensor else cell):
                is_positional = scalar_type == "number"
                element_key = hash_position(b"%d" % position, key) if is_positional else key
                yield from visit_cell(element, element_key, depth + 1, path)
        elif container or path:
            if not (is_empty_cell(cell) or (columns and columns.is_in_column(name, path))):
                expected_type = nest_type(containers[depth:], "struct" if path else scalar_type)
                refuse_cell(cell, name, expected_type)
        elif scalar_type == "number":
            if not math.isnan(number := convert_number(cell, name)):
                yield key, number
        elif content := encode_cell(cell, name, scalar_type):
            yield hash_bytes(content, key), 1.0

    return visit_cell(cell, key, 0, path)


def validate_cross_size(feature_count: float, names: Sequence[str]) -> None:
    if feature_count > MAX_CROSS_FEATURE_COUNT:
        raise InvalidInputError(
            f"--cross {','.join(names)} has {feature_count:.0f} combinations in one row; the limit "
            f"is {MAX_CROSS_FEATURE_COUNT}, so shorten the lists"
        )


def select_field(cell: Any, name: str, path: str, columns: "ModelColumns") -> Any:
    """Return the field of nested structs, or None if one of them is missing."""
    while path and isinstance(cell, Mapping):
        field = columns.find_struct_field(tuple(cell), name, path)
        cell, path = (cell[field.key], field.path) if field else (None, "")
    return None if path else cell


def encode_cell(cell: Any, name: str, scalar_type: str) -> bytes:
    """Return the bytes that are hashed for a category, which are empty if it is missing."""
    if isinstance(cell, Enum):
        cell = cell.value
    if isinstance(cell, UUID):
        cell = str(cell)
    if isinstance(cell, TEXT_CELL_TYPES):
        try:
            return encode_text(cell if isinstance(cell, str) else str(cell, "utf-8"), scalar_type)
        except InvalidInputError as error:
            raise InvalidInputError(
                f"column {name!r} has the type {scalar_type}, but {error}"
            ) from None
        except UnicodeError:
            if isinstance(cell, str):
                raise InvalidInputError(f"column {name!r} has {cell!a}, not UTF-8") from None
            return bytes(cell)
    if is_missing_cell(cell):
        return b""
    if (integer := _convert_to_integer(cell, scalar_type)) is not None:
        return str(integer).encode()
    return b"" if is_empty_cell(cell) else refuse_cell(cell, name, scalar_type)


def refuse_cell(cell: Any, name: str, column_type: str) -> NoReturn:
    cause = "pass the cell in that type, or as the text that training had"
    is_float = isinstance(cell, float | np.floating) and column_type in INTEGER_TYPES
    if is_float and float(cell).is_integer():
        cause = "a float of this size may have lost digits, so pass it as an integer or as text"
    raise InvalidInputError(
        f"column {name!r} has the {type(cell).__name__} {quote_text(str(cell))}, but its type is "
        f"{column_type}; {cause}"
    )


def _convert_to_integer(cell: Any, scalar_type: str) -> Any:
    """Return the integer, or its digits, that represents cell, or None for a conflicting type."""
    if scalar_type == "timestamp":
        return _count_nanoseconds(cell)
    if isinstance(cell, bool | np.bool_):
        return int(cell) if scalar_type in ("integer", "boolean") else None
    if isinstance(cell, float | np.floating):
        cell_type = "float64" if isinstance(cell, float) else cell.dtype.name
        if scalar_type in FLOAT_TYPES:
            is_precise = cell_type >= scalar_type
            return compute_float_bits(float(cell), scalar_type) if is_precise else None
        limit = WHOLE_FLOAT_LIMITS.get(cell_type, 0)
        return int(cell) if float(cell).is_integer() and abs(float(cell)) < limit else None
    if not isinstance(cell, int | np.integer | Decimal) or isinstance(cell, np.timedelta64):
        return None
    if scalar_type in FLOAT_TYPES:  # A Decimal overflows to infinity, where an int would raise.
        number = float(Decimal(cell) if isinstance(cell, int) else cell)
        return compute_float_bits(number, scalar_type)
    return format_whole_decimal(cell) if isinstance(cell, Decimal) else int(cell)


def _count_nanoseconds(cell: Any) -> int | None:
    if hasattr(cell, "to_datetime64"):  # A Timestamp of pandas may have nanoseconds.
        cell = cell.to_datetime64()
    if isinstance(cell, np.datetime64):
        seconds = cell.astype("datetime64[s]")
        fraction = (cell - seconds).astype("timedelta64[ns]")
        return int(seconds.astype(np.int64)) * 10**9 + int(fraction.astype(np.int64))
    if isinstance(cell, time):
        return None if cell.tzinfo else count_nanoseconds(datetime.combine(EPOCH, cell))
    if isinstance(cell, datetime):
        return count_nanoseconds(cell)
    return count_nanoseconds(datetime.combine(cell, time())) if isinstance(cell, date) else None


def is_missing_cell(cell: Any) -> bool:
    if isinstance(cell, float | np.floating | np.datetime64 | np.timedelta64 | Decimal):
        return bool(cell != cell)
    return cell is None or type(cell).__name__ in NULL_TYPE_NAMES


def is_missing_text(cell: Any) -> bool:
    return isinstance(cell, str | bytes) and (not cell or cell in (NULL_TEXT, NULL_TEXT.encode()))


def is_empty_cell(cell: Any) -> bool:
    """Return whether cell has no value at any depth, so that it is missing in every type."""
    pending = [cell]
    while pending:
        if is_list_cell(cell := pending.pop(), False):
            pending.extend(cell)
        elif isinstance(cell, Mapping):
            pending.extend(cell.values())
        elif not (is_missing_cell(cell) or is_missing_text(cell)):
            return False
    return True


def is_list_cell(cell: Any, is_ordered: bool) -> bool:
    if isinstance(cell, set | frozenset):
        return not is_ordered
    if isinstance(cell, TEXT_CELL_TYPES):
        return False
    return isinstance(cell, Sequence) or (hasattr(cell, "__array__") and np.ndim(cell) > 0)


def list_map_entries(cell: Any) -> Any:
    """Accept a mapping, or a sequence of pairs as pyarrow and pandas represent a map."""
    if isinstance(cell, Mapping):
        return cell.items()
    is_pairs = is_list_cell(cell, True) and all(
        type(item) is tuple and len(item) == 2 for item in cell
    )
    return cell if is_pairs else None


def parse_json_cell(text: str | bytes, name: str, column_type: str) -> Any:
    if is_missing_text(text):
        return None
    try:
        cell = json.loads(text)
    except (ValueError, RecursionError):
        cell = text
    if isinstance(cell, str | bytes):
        shown = text if isinstance(text, str) else text.decode(errors="replace")
        raise InvalidInputError(
            f"column {name!r} has {quote_text(shown)}; expected JSON for the type {column_type}"
        )
    return cell
