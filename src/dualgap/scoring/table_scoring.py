"""Applies a model with hashed columns to a table in memory."""

import math
from collections.abc import Collection
from functools import partial
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from dualgap.errors import BatchSizeError, InvalidInputError, InvalidRowError
from dualgap.formats.parquet import SAMPLE_ROW_COUNT
from dualgap.formats.tables.arrow_types import (
    flatten_structs,
    has_values,
    list_scalars,
    list_texts,
    normalize_name,
)
from dualgap.formats.tables.category_bytes import get_scalar_type
from dualgap.formats.tables.cells import CONVERSION_ERRORS, combine_chunks
from dualgap.formats.tables.columns import get_hashing, list_optional_columns
from dualgap.formats.tables.frame_columns import convert_column, count_rows, list_frame_columns
from dualgap.formats.tables.hashing import ObjectColumn, hash_columns
from dualgap.formats.tables.model_columns import FieldKey, get_model_columns
from dualgap.formats.tables.nesting import TableNesting, list_comparable_columns
from dualgap.formats.tables.python_cells import convert_number, select_field
from dualgap.migrations.hashing.legacy_keys import validate_column_spellings
from dualgap.migrations.hashing.rows import convert_objects
from dualgap.model.linear_model import Model
from dualgap.runtime.fork_locks import delay_forks_during_first_call
from dualgap.runtime.parallel import count_cores, run_in_order
from dualgap.schema.specification import (
    FIRST_TYPED_VERSION,
    FeatureSpecification,
    require_same_nesting,
)

BATCH_CELL_COUNT = 2**20
# Each thread holds a batch, and the GIL limits the gain of more threads.
MAX_THREAD_COUNT = 8


@delay_forks_during_first_call
def predict_table(table: Any, model: Model) -> NDArray[np.float64]:
    """Score a dict of columns, a DataFrame or an Arrow table, as if it were a Parquet file."""
    specification = model.metadata.specification
    columns, fields = _select_columns(table, model)
    model.sparse_weights.prepare_scoring()
    row_count, batch_row_count = len(next(iter(columns.values()))), BATCH_CELL_COUNT // len(fields)

    def predict_batch(start: int, size: int = batch_row_count) -> NDArray[np.float64]:
        batch = slice(start, min(start + size, row_count))
        cells = _select_fields({key: columns[key][batch] for key in columns}, fields, specification)
        try:
            validate_column_spellings(cells, model)
            rows, _ = hash_columns(cells, specification, np.zeros(batch.stop - start))
            return model.predict(rows)
        except BatchSizeError as error:
            size = math.ceil((batch.stop - start) / error.part_count)
            starts = range(start, batch.stop, size)
            return np.concatenate([predict_batch(i, min(size, batch.stop - i)) for i in starts])
        except InvalidRowError as error:
            raise InvalidInputError(f"row index {start + error.row_index}: {error}") from None

    tasks = [partial(predict_batch, start) for start in range(0, row_count, batch_row_count)]
    thread_count = min(len(tasks), count_cores(), MAX_THREAD_COUNT)
    return np.concatenate([np.empty(0), *run_in_order(iter(tasks), thread_count)])


def _select_columns(table: Any, model: Model) -> tuple[dict[Any, Any], dict[str, FieldKey]]:
    """Return the used columns by key, and each name's key and struct path.

    The columns are ChunkedArrays or lists of equal length. No other column is converted.
    """
    model_columns = get_model_columns(model.metadata.specification)
    try:
        all_columns = _list_columns(table)
        fields = model_columns.find_table_fields(key for key, _ in all_columns)
        cells, columns = dict(all_columns), {}
        for key in dict(fields.values()):
            column = _convert_column(cells[key], normalize_name(str(key)), model)
            columns[key] = pa.chunked_array([column]) if isinstance(column, pa.Array) else column
        count_rows(columns.values())
        return columns, fields
    except InvalidInputError:
        raise
    except CONVERSION_ERRORS as error:
        raise InvalidInputError(f"table is invalid: {error}") from error


def _select_fields(
    columns: dict[Any, Any], fields: dict[str, FieldKey], specification: FeatureSpecification
) -> dict[str, Any]:
    """Return the argument of hash_columns."""
    selected, flattened = {}, dict[Any, dict[str, Any]]()
    model_columns = get_model_columns(specification)
    types = specification.get_column_types()
    for name, (key, path) in fields.items():
        column = columns[key]
        if isinstance(column, list) and name == specification.offset_column:
            offsets = (select_field(cell, name, path, model_columns) for cell in column)
            selected[name] = pa.array([convert_number(x, name) for x in offsets], pa.float64())
        elif isinstance(column, list):
            selected[name] = ObjectColumn(column, path, model_columns)
        elif not (path or (name in types and pa.types.is_nested(column.type))):
            selected[name] = combine_chunks(column)
        else:
            if key not in flattened:
                names = {other for other, field in fields.items() if field.key == key}
                flattened[key] = _flatten_column(key, combine_chunks(column), names, specification)
            if name in flattened[key]:
                selected[name] = flattened[key][name]
            elif name not in list_optional_columns(specification):
                raise InvalidInputError(f"column {key!r} of type {column.type} has no {name!r}")
            else:
                model_columns.refuse_misspellings(flattened[key], name, name)
    return selected


def _flatten_column(
    key: Any, cells: Any, names: Collection[str], specification: FeatureSpecification
) -> dict[str, Any]:
    field = pa.field(str(key), cells.type)
    columns = dict(flatten_structs(field, cells))

    def has_column_values(name: str) -> bool:
        return has_values(columns[name], name)

    def sample_texts(name: str) -> list[str]:
        scalars = list_scalars(columns[name][:SAMPLE_ROW_COUNT], name)[1]
        return list_texts(scalars) if get_scalar_type(scalars.type) == "string" else []

    nesting = TableNesting([field], specification, has_column_values)
    nesting.refuse_changed_maps("the table", "the model")
    present = list_comparable_columns(
        columns, specification, names, has_column_values, nesting.is_nested, sample_texts
    )
    require_same_nesting(present, specification.get_column_types(), "the table", "the model")
    return dict(flatten_structs(field, cells, nesting.find_placeholders(names)))


def _list_columns(table: Any) -> list[tuple[Any, Any]]:
    if (columns := list_frame_columns(table)) is not None:
        return columns
    table = pa.table(table)
    return list(zip(table.column_names, table.columns, strict=True))


def _convert_column(cells: Any, name: str, model: Model) -> Any:
    specification, cells = model.metadata.specification, convert_column(cells, name)
    has_types = get_hashing(specification).version >= FIRST_TYPED_VERSION
    if has_types or not isinstance(cells, list) or name == specification.offset_column:
        return cells
    return convert_objects(cells, name, model)
