"""Applies a model with hashed columns to a table in memory."""

from collections.abc import Iterable, Mapping
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from dualgap.data.formats.cells import combine_chunks
from dualgap.data.formats.columns import list_used_columns, normalize_name
from dualgap.data.formats.hashing import hash_columns
from dualgap.data.model_file import Model
from dualgap.data.specification import ColumnHashing, FeatureSpecification
from dualgap.errors import InvalidInputError, InvalidRowError

BATCH_CELL_COUNT = 2**20


def predict_table(table: Any, model: Model) -> NDArray[np.float64]:
    """Score a dict of columns, a DataFrame or an Arrow table, as if it were a Parquet file."""
    specification = model.metadata.specification
    get_hashing(specification)
    columns = _select_columns(table, list_used_columns(specification, needs_labels=False))
    predictions = np.empty(len(next(iter(columns.values()))))
    batch_row_count = BATCH_CELL_COUNT // len(columns)
    for start in range(0, len(predictions), batch_row_count):
        batch = slice(start, start + batch_row_count)
        cells = {name: combine_chunks(column[batch]) for name, column in columns.items()}
        try:
            labels = np.zeros_like(predictions[batch])
            predictions[batch] = model.predict(hash_columns(cells, specification, labels))
        except InvalidRowError as error:
            raise InvalidInputError(f"row index {start + error.row_index}: {error}") from None
    return predictions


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


def _select_columns(table: Any, names: list[str]) -> dict[str, Any]:
    try:
        if isinstance(table, Mapping):
            keys = find_keys(table, names)
            table = {name: pa.array(table[key], from_pandas=True) for name, key in keys.items()}
        table = pa.table(table)
    except InvalidInputError:
        raise
    except (TypeError, ValueError, OverflowError) as error:
        raise InvalidInputError(f"table is invalid: {error}") from error
    return {name: table.column(key) for name, key in find_keys(table.column_names, names).items()}
