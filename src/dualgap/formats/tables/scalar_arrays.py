"""Converts Python scalars to an Arrow array whose cells have the features of those objects."""

from datetime import date, datetime, time
from decimal import Decimal
from typing import Any
from uuid import UUID

import numpy as np
import pyarrow as pa

from dualgap.errors import InvalidInputError
from dualgap.formats.tables.cells import CONVERSION_ERRORS
from dualgap.formats.tables.python_cells import TEXT_CELL_TYPES, convert_number, encode_cell
from dualgap.formats.text import quote_text

# The first match applies, because a timedelta64 is an np.integer and a bool is an int.
SCALAR_KINDS: dict[str | None, tuple[type, ...]] = {
    None: (np.timedelta64,),
    "text": (*TEXT_CELL_TYPES, UUID),
    "boolean": (bool, np.bool_),
    "integer": (int, np.integer),
    "float": (float, np.float16, np.float32),
    "decimal": (Decimal,),
    "timestamp": (date, time, np.datetime64),
}
INT64_RANGE = range(-(2**63), 2**63)


def convert_scalars(cells: list[Any], name: str) -> Any:
    """A missing cell is None. Cells of several kinds get a type that accepts all of them."""
    examples = dict(zip(map(type, cells), cells, strict=True))
    examples.pop(type(None), None)
    kinds = {_get_kind(cell, name) for cell in examples.values()}
    try:
        if len(examples) == 1 and kinds <= {"float", "decimal"}:
            return pa.array(cells)
        return _convert_kinds(cells, name, kinds)
    except CONVERSION_ERRORS as error:
        type_names = ", ".join(sorted(cell_type.__name__ for cell_type in examples))
        raise InvalidInputError(
            f"column {name!r} has cells of the types {type_names}, and no column type fits all of "
            f"them ({error}); convert them to one type, or list it in --ignore-columns"
        ) from None


def _get_kind(cell: Any, name: str) -> str:
    if kind := next((kind for kind, types in SCALAR_KINDS.items() if isinstance(cell, types)), ""):
        return kind
    raise InvalidInputError(
        f"column {name!r} has {quote_text(str(cell))} of the unsupported type "
        f"{type(cell).__name__}; convert it with astype(str), or list it in --ignore-columns"
    )


def _convert_kinds(cells: list[Any], name: str, kinds: set[str]) -> Any:
    if "timestamp" in kinds:
        return _convert_timestamps(cells, name)
    if kinds <= {"boolean", "text"} and "boolean" in kinds:
        integers = _encode_integers(cells, name, "boolean")
        if {0, 1, None}.issuperset(integers):
            return pa.array(integers, pa.int8()).cast(pa.bool_())
    if "text" in kinds and "boolean" not in kinds and not _has_fraction(cells):
        contents = pa.array([encode_cell(cell, name, "string") or None for cell in cells], "binary")
        is_binary = any(isinstance(cell, bytes | bytearray | memoryview) for cell in cells)
        return contents if is_binary else contents.cast(pa.string())
    if "decimal" in kinds and kinds <= {"decimal", "integer"}:
        return pa.array([Decimal(int(c)) if isinstance(c, np.integer) else c for c in cells])
    if kinds & {"float", "decimal"}:
        numbers = [convert_number(cell, name) for cell in cells]
        pairs = zip(cells, numbers, strict=True)
        if all(int(cell) == number for cell, number in pairs if isinstance(cell, int | np.integer)):
            return pa.array(numbers, pa.float64(), from_pandas=True)
    integers = _encode_integers(cells, name, "integer")
    if all(integer is None or integer in INT64_RANGE for integer in integers):
        return pa.array(integers, pa.int64())
    return pa.array([None if integer is None else Decimal(integer) for integer in integers])


def _has_fraction(cells: list[Any]) -> bool:
    return any(c != int(c) for c in cells if isinstance(c, float | np.floating | Decimal))


def _encode_integers(cells: list[Any], name: str, scalar_type: str) -> list[int | None]:
    """Return the integers that represent the cells in a column of scalar_type."""
    contents = [encode_cell(cell, name, scalar_type) for cell in cells]
    return [int(content) if content else None for content in contents]


def _convert_timestamps(cells: list[Any], name: str) -> Any:
    """Arrow would convert all cells to the type of the first one, and drop nanoseconds."""
    types = set(map(type, cells)) - {type(None)}
    present = [cell for cell in cells if cell is not None]
    if (
        types in ({date}, {datetime})
        or (types == {time} and not any(cell.tzinfo for cell in present))
        or all(isinstance(c, datetime) and not getattr(c, "nanosecond", 0) for c in present)
    ):
        return pa.array(cells)
    counts = _encode_integers(cells, name, "timestamp")
    if any(count and count % 1000 for count in counts):
        return pa.array(counts, pa.timestamp("ns"))
    return pa.array([count and count // 1000 for count in counts], pa.timestamp("us"))
