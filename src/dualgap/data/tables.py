"""Applies a model with hashed columns to a table in memory."""

import contextlib
from collections.abc import Iterable, Mapping
from functools import partial
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from dualgap.data.formats.cells import combine_chunks
from dualgap.data.formats.columns import list_used_columns, normalize_name
from dualgap.data.formats.hashing import hash_columns
from dualgap.data.legacy_keys import validate_column_spellings
from dualgap.data.model_file import Model
from dualgap.data.parallel import count_cores, run_in_order
from dualgap.data.python_cells import (
    CONVERSION_ERRORS,
    PANDAS_TYPE_NAMES,
    convert_number,
    format_cell,
)
from dualgap.data.specification import ColumnHashing, FeatureSpecification
from dualgap.errors import InvalidInputError, InvalidRowError
from dualgap.fork_locks import delay_forks_during_first_call

BATCH_CELL_COUNT = 2**20
# Each thread holds a batch, and the GIL limits the gain of more threads.
MAX_THREAD_COUNT = 8
# Arrow converts a list with one of these sets of types without changing a cell, or raises.
LOSSLESS_TYPE_SETS: tuple[set[type], ...] = ({str, float}, {int}, {bool}, {bytes})


@delay_forks_during_first_call
def predict_table(table: Any, model: Model) -> NDArray[np.float64]:
    """Score a dict of columns, a DataFrame or an Arrow table, as if it were a Parquet file."""
    specification = model.metadata.specification
    get_hashing(specification)
    columns = _select_columns(table, specification)
    row_count, batch_row_count = len(next(iter(columns.values()))), BATCH_CELL_COUNT // len(columns)

    def predict_batch(start: int) -> NDArray[np.float64]:
        batch = slice(start, min(start + batch_row_count, row_count))
        cells = {name: combine_chunks(column[batch]) for name, column in columns.items()}
        try:
            validate_column_spellings(cells, model)
            return model.predict(hash_columns(cells, specification, np.zeros(batch.stop - start)))
        except InvalidRowError as error:
            raise InvalidInputError(f"row index {start + error.row_index}: {error}") from None

    tasks = [partial(predict_batch, start) for start in range(0, row_count, batch_row_count)]
    thread_count = min(len(tasks), count_cores(), MAX_THREAD_COUNT)
    return np.concatenate([np.empty(0), *run_in_order(iter(tasks), thread_count)])


def get_hashing(specification: FeatureSpecification) -> ColumnHashing:
    if specification.hashing is None:
        raise InvalidInputError("the model was trained on feature indices, not on a table")
    return specification.hashing


def find_keys(keys: Iterable[Any], names: list[str]) -> dict[str, Any]:
    """Return the key of a table or row that each normalized name refers to."""
    matches: dict[str, list[Any]] = {name: [] for name in names}
    for key in keys:
        matches.get(normalize_name(str(key)), []).append(key)
    for name, found in matches.items():
        if len(found) != 1:
            raise InvalidInputError(f"table has {len(found)} columns named {name!r}; expected 1")
    return {name: found[0] for name, found in matches.items()}


def _select_columns(table: Any, specification: FeatureSpecification) -> dict[str, Any]:
    """Return the used columns as ChunkedArrays of equal length. No other column is converted."""
    try:
        columns = _list_columns(table)
        names = list_used_columns(specification, needs_labels=False)
        keys, cells = find_keys((key for key, _ in columns), names), dict(columns)
        arrays = [_convert_column(cells[keys[name]], name, specification) for name in names]
        return dict(zip(names, pa.table(arrays, names).columns, strict=True))
    except InvalidInputError:
        raise
    except CONVERSION_ERRORS as error:
        raise InvalidInputError(f"table is invalid: {error}") from error


def _list_columns(table: Any) -> list[tuple[Any, Any]]:
    """Return the key and the cells of each column. Keys may repeat."""
    if isinstance(table, Mapping):
        return list(table.items())
    if hasattr(table, "iloc"):  # The named index levels of pandas are columns, as in Parquet.
        levels = [name for name in table.index.names if name is not None and name not in table]
        return [*table.items(), *((name, table.index.get_level_values(name)) for name in levels)]
    if hasattr(table, "iter_columns"):  # Polars.
        return [(column.name, column) for column in table.iter_columns()]
    table = pa.table(table)
    return list(zip(table.column_names, table.columns, strict=True))


def _convert_column(cells: Any, name: str, specification: FeatureSpecification) -> Any:
    """Convert Python objects singly where Arrow would cast them to one inferred type."""
    if isinstance(cells, pa.Array | pa.ChunkedArray):
        return cells
    if isinstance(cells, Mapping | set | frozenset | str | bytes):
        raise InvalidInputError(
            f"column {name!r} has the type {type(cells).__name__}; expected a sequence with one "
            "cell per row, as DataFrame.to_dict('list') returns"
        )
    dtype: Any = getattr(cells, "dtype", None)
    if hasattr(cells, "to_arrow"):  # Polars exports the addresses of an Object column's cells.
        if str(dtype) != "Object":
            return cells.to_arrow()
    elif hasattr(dtype, "categories"):
        codes = np.asarray(getattr(cells, "cat", cells).codes)
        categories = _convert_column(dtype.categories, name, specification)
        return categories.take(pa.array(codes, mask=codes < 0))
    elif dtype is not None and dtype.type.__name__ not in ("object_", *PANDAS_TYPE_NAMES):
        return pa.array(cells, from_pandas=True)
    hashing, cells = get_hashing(specification), list(cells)
    types = set(map(type, cells)) - {type(None)}
    # The keys of hashing version 1 depend on the Arrow type, such as the scale of its decimals.
    if any(map(types.issubset, LOSSLESS_TYPE_SETS)) or (hashing.version == 1 and len(types) == 1):
        with contextlib.suppress(*CONVERSION_ERRORS):
            return pa.array(cells, from_pandas=True)
    if name in (*hashing.numeric_columns, specification.offset_column):
        return pa.array([convert_number(cell, name) for cell in cells], pa.float64())
    return pa.array([format_cell(cell, name, hashing.version) for cell in cells], pa.string())
