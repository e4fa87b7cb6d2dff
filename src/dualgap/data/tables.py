"""Applies a model with hashed columns to a table in memory."""

from collections.abc import Mapping
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from dualgap.data.formats.cells import combine_chunks
from dualgap.data.formats.columns import list_used_columns, normalize_name
from dualgap.data.formats.hashing import hash_columns
from dualgap.data.formats.source import ReadRequest
from dualgap.data.model_file import Model
from dualgap.data.specification import ReadOptions
from dualgap.errors import InvalidInputError, InvalidRowError

BATCH_CELL_COUNT = 2**20


def predict_table(table: Any, model: Model) -> NDArray[np.float64]:
    """Score a dict of columns, a DataFrame or an Arrow table, as if it were a Parquet file."""
    specification = model.metadata.specification
    if specification.hashing is None:
        raise InvalidInputError("the model was trained on feature indices, not on a table")
    columns = _select_columns(table, list_used_columns(specification.hashing, needs_labels=False))
    request = ReadRequest(
        Path(), ReadOptions(), specification, needs_labels=False, class_labels=None
    )
    predictions = np.empty(len(next(iter(columns.values()))))
    batch_row_count = BATCH_CELL_COUNT // len(columns)
    for start in range(0, len(predictions), batch_row_count):
        batch = slice(start, start + batch_row_count)
        cells = {name: combine_chunks(column[batch]) for name, column in columns.items()}
        try:
            predictions[batch] = model.predict(hash_columns(cells, specification.hashing, request))
        except InvalidRowError as error:
            raise InvalidInputError(f"row index {start + error.row_index}: {error}") from None
    return predictions


def _select_columns(table: Any, names: list[str]) -> dict[str, Any]:
    if isinstance(table, Mapping):
        table = {str(name): cells for name, cells in table.items()}
    try:
        table = pa.table(table)
    except (TypeError, ValueError, OverflowError) as error:
        raise InvalidInputError(f"table is invalid: {error}") from error
    positions: dict[str, list[int]] = {name: [] for name in names}
    for position, name in enumerate(map(normalize_name, table.column_names)):
        if name in positions:
            positions[name].append(position)
    for name, matches in positions.items():
        if len(matches) != 1:
            raise InvalidInputError(f"table has {len(matches)} columns named {name!r}; expected 1")
    return {name: table.column(matches[0]) for name, matches in positions.items()}
