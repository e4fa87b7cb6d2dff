"""Reads the columns of a table in memory, alike for imports and for scoring."""

import contextlib
from collections.abc import Iterable, Mapping, Sized
from typing import Any

import numpy as np
import pyarrow as pa

from dualgap.errors import InvalidInputError
from dualgap.formats.tables.cells import CONVERSION_ERRORS
from dualgap.migrations.hashing.cells import PANDAS_TYPE_NAMES

# Arrow converts a list with one of these sets of types without changing a cell, or raises.
LOSSLESS_TYPE_SETS: tuple[set[type], ...] = ({str, float}, {int}, {bool}, {bytes})
# Polars exports the addresses of objects, and 128-bit integers in a format that Arrow lacks.
UNEXPORTED_POLARS_TYPE_NAMES = ("Object", "Int128", "UInt128")


def list_frame_columns(table: Any) -> list[tuple[Any, Any]] | None:
    """Return the key and the cells of each column, or None unless table is a dict or DataFrame.

    Keys may repeat.
    """
    if isinstance(table, Mapping):
        return list(table.items())
    if hasattr(table, "iloc") and table.ndim == 2:
        # The named index levels of pandas are columns, as in Parquet.
        levels = [name for name in table.index.names if name is not None and name not in table]
        return [*table.items(), *((name, table.index.get_level_values(name)) for name in levels)]
    if hasattr(table, "iter_columns"):  # Polars.
        return [(column.name, column) for column in table.iter_columns()]
    return None


def convert_column(cells: Any, name: str) -> Any:
    """Return an Arrow array, or a list where Arrow would cast objects to one inferred type."""
    if isinstance(cells, pa.Array | pa.ChunkedArray):
        return cells
    is_sequence = isinstance(cells, Iterable) and getattr(cells, "ndim", 1) > 0
    if not is_sequence or isinstance(cells, Mapping | set | frozenset | str | bytes):
        raise InvalidInputError(
            f"column {name!r} has the type {type(cells).__name__}; expected a sequence with one "
            "cell per row, as DataFrame.to_dict('list') returns"
        )
    dtype: Any = getattr(cells, "dtype", None)
    if hasattr(cells, "to_arrow"):
        if _has_arrow_type(dtype):
            return cells.to_arrow()
        return convert_lossless_cells(cells.to_list())
    elif hasattr(dtype, "pyarrow_dtype"):
        return pa.array(cells)
    elif hasattr(dtype, "categories"):
        codes = np.asarray(getattr(cells, "cat", cells).codes)
        categories = convert_column(dtype.categories, name)
        if isinstance(categories, list):
            return [categories[code] if code >= 0 else None for code in codes.tolist()]
        return categories.take(pa.array(codes, mask=codes < 0))
    elif hasattr(dtype, "fill_value"):  # Arrow refuses the sparse arrays of pandas.
        return convert_column(np.asarray(cells), name)
    elif dtype is not None and dtype.type.__name__ not in ("object_", *PANDAS_TYPE_NAMES):
        with contextlib.suppress(*CONVERSION_ERRORS):  # Each cell has a better message.
            return pa.array(cells, from_pandas=True)
    has_objects = dtype is not None and dtype.type is np.object_  # tolist is faster for them.
    return convert_lossless_cells(cells.tolist() if has_objects else list(cells))


def _has_arrow_type(polars_type: Any) -> bool:
    if hasattr(polars_type, "fields"):
        return all(_has_arrow_type(field.dtype) for field in polars_type.fields)
    if hasattr(polars_type, "inner"):
        return _has_arrow_type(polars_type.inner)
    return str(polars_type) not in UNEXPORTED_POLARS_TYPE_NAMES


def convert_lossless_cells(cells: list[Any]) -> Any:
    """Return an Arrow array, or cells unless they have one of LOSSLESS_TYPE_SETS."""
    types = set(map(type, cells)) - {type(None)}
    if any(map(types.issubset, LOSSLESS_TYPE_SETS)):
        with contextlib.suppress(*CONVERSION_ERRORS):
            return pa.array(cells, from_pandas=True)
    return cells


def count_rows(columns: Iterable[Sized]) -> int:
    if len(lengths := set(map(len, columns))) > 1:
        raise ValueError(f"its columns have the lengths {sorted(lengths)}")
    return max(lengths, default=0)
