"""Applies a model with hashed columns to a table in memory."""

import contextlib
from collections.abc import Mapping
from functools import partial
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from dualgap.errors import InvalidInputError, InvalidRowError
from dualgap.formats.tables.arrow_types import flatten_structs, normalize_name
from dualgap.formats.tables.cells import CONVERSION_ERRORS, combine_chunks
from dualgap.formats.tables.columns import get_hashing, list_optional_columns, list_used_columns
from dualgap.formats.tables.hashing import ObjectColumn, hash_columns
from dualgap.formats.tables.python_cells import convert_number, find_columns, select_field
from dualgap.migrations.hashing.cells import PANDAS_TYPE_NAMES
from dualgap.migrations.hashing.legacy_keys import validate_column_spellings
from dualgap.migrations.hashing.rows import convert_objects
from dualgap.model.linear_model import Model
from dualgap.runtime.fork_locks import delay_forks_during_first_call
from dualgap.runtime.parallel import count_cores, run_in_order
from dualgap.schema.specification import FIRST_TYPED_VERSION, FeatureSpecification

BATCH_CELL_COUNT = 2**20
# Each thread holds a batch, and the GIL limits the gain of more threads.
MAX_THREAD_COUNT = 8
# Arrow converts a list with one of these sets of types without changing a cell, or raises.
LOSSLESS_TYPE_SETS: tuple[set[type], ...] = ({str, float}, {int}, {bool}, {bytes})


@delay_forks_during_first_call
def predict_table(table: Any, model: Model) -> NDArray[np.float64]:
    """Score a dict of columns, a DataFrame or an Arrow table, as if it were a Parquet file."""
    specification = model.metadata.specification
    columns, fields = _select_columns(table, model)
    model.sparse_weights.prepare_scoring()
    row_count, batch_row_count = len(next(iter(columns.values()))), BATCH_CELL_COUNT // len(fields)

    def predict_batch(start: int) -> NDArray[np.float64]:
        batch = slice(start, min(start + batch_row_count, row_count))
        cells = _select_fields({key: columns[key][batch] for key in columns}, fields, specification)
        try:
            validate_column_spellings(cells, model)
            return model.predict(hash_columns(cells, specification, np.zeros(batch.stop - start)))
        except InvalidRowError as error:
            raise InvalidInputError(f"row index {start + error.row_index}: {error}") from None

    tasks = [partial(predict_batch, start) for start in range(0, row_count, batch_row_count)]
    thread_count = min(len(tasks), count_cores(), MAX_THREAD_COUNT)
    return np.concatenate([np.empty(0), *run_in_order(iter(tasks), thread_count)])


def _select_columns(table: Any, model: Model) -> tuple[dict[Any, Any], dict[str, tuple[Any, str]]]:
    """Return the used columns by key, and each name's key and struct path.

    The columns are ChunkedArrays or lists of equal length. No other column is converted.
    """
    specification = model.metadata.specification
    has_structs = get_hashing(specification).version >= FIRST_TYPED_VERSION
    try:
        all_columns = _list_columns(table)
        names = list_used_columns(specification, needs_labels=False)
        optional_names = list_optional_columns(specification)
        fields = find_columns((key for key, _ in all_columns), names, has_structs, optional_names)
        cells, columns = dict(all_columns), {}
        for key in dict(fields.values()):
            column = _convert_column(cells[key], normalize_name(str(key)), model)
            columns[key] = pa.chunked_array([column]) if isinstance(column, pa.Array) else column
        if len(lengths := set(map(len, columns.values()))) > 1:
            raise ValueError(f"its columns have the lengths {sorted(lengths)}")
        return columns, fields
    except InvalidInputError:
        raise
    except CONVERSION_ERRORS as error:
        raise InvalidInputError(f"table is invalid: {error}") from error


def _select_fields(
    columns: dict[Any, Any], fields: dict[str, tuple[Any, str]], specification: FeatureSpecification
) -> dict[str, Any]:
    """Return the argument of hash_columns."""
    selected, flattened = {}, {}
    for name, (key, path) in fields.items():
        column = columns[key]
        if isinstance(column, list) and name == specification.offset_column:
            numbers = [convert_number(select_field(cell, path), name) for cell in column]
            selected[name] = pa.array(numbers, pa.float64())
        elif isinstance(column, list):
            selected[name] = ObjectColumn(column, path)
        elif not path:
            selected[name] = combine_chunks(column)
        else:
            if key not in flattened:
                field = pa.field(str(key), column.type)
                flattened[key] = dict(flatten_structs(field, combine_chunks(column), fields))
            if name in flattened[key]:
                selected[name] = flattened[key][name]
            elif name not in list_optional_columns(specification):
                raise InvalidInputError(f"column {key!r} of type {column.type} has no {path!r}")
    return selected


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


def _convert_column(cells: Any, name: str, model: Model) -> Any:
    """Return an Arrow array, or a list where Arrow would cast objects to one inferred type."""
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
        categories = _convert_column(dtype.categories, name, model)
        if isinstance(categories, list):
            return [categories[code] if code >= 0 else None for code in codes.tolist()]
        return categories.take(pa.array(codes, mask=codes < 0))
    elif hasattr(dtype, "fill_value"):  # Arrow refuses the sparse arrays of pandas.
        return _convert_column(np.asarray(cells), name, model)
    elif dtype is not None and dtype.type.__name__ not in ("object_", *PANDAS_TYPE_NAMES):
        with contextlib.suppress(pa.ArrowNotImplementedError):  # Each cell has a better message.
            return pa.array(cells, from_pandas=True)
    specification = model.metadata.specification
    hashing, cells = get_hashing(specification), list(cells)
    types = set(map(type, cells)) - {type(None)}
    if any(map(types.issubset, LOSSLESS_TYPE_SETS)):
        with contextlib.suppress(*CONVERSION_ERRORS):
            return pa.array(cells, from_pandas=True)
    if hashing.version >= FIRST_TYPED_VERSION or name == specification.offset_column:
        return cells
    return convert_objects(cells, name, model)
