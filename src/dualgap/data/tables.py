"""Applies a model with hashed columns to a table in memory."""

from collections.abc import Iterable, Mapping
from functools import partial
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from dualgap.data.formats.cells import combine_chunks
from dualgap.data.formats.columns import list_used_columns, normalize_name
from dualgap.data.formats.hashing import hash_columns
from dualgap.data.model_file import Model
from dualgap.data.parallel import count_cores, run_in_order
from dualgap.data.specification import ColumnHashing, FeatureSpecification
from dualgap.errors import InvalidInputError, InvalidRowError

BATCH_CELL_COUNT = 2**20
# Each thread holds a batch, and the GIL limits the gain of more threads.
MAX_THREAD_COUNT = 8


def predict_table(table: Any, model: Model) -> NDArray[np.float64]:
    """Score a dict of columns, a DataFrame or an Arrow table, as if it were a Parquet file."""
    specification = model.metadata.specification
    get_hashing(specification)
    columns = _select_columns(table, list_used_columns(specification, needs_labels=False))
    row_count, batch_row_count = len(next(iter(columns.values()))), BATCH_CELL_COUNT // len(columns)

    def predict_batch(start: int) -> NDArray[np.float64]:
        batch = slice(start, min(start + batch_row_count, row_count))
        cells = {name: combine_chunks(column[batch]) for name, column in columns.items()}
        try:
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
