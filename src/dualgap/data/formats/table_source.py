"""What CSV and Parquet tables share once their cells are Arrow arrays."""

from collections.abc import Mapping
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from dualgap.data.formats.cells import convert_required_numbers, encode_categories
from dualgap.data.formats.columns import (
    TableSchema,
    check_roles,
    list_used_columns,
    resolve_specification,
)
from dualgap.data.formats.hashing import hash_columns
from dualgap.data.formats.source import Batch, Source


class TableSource(Source):
    def resolve_columns(self, stored_schema: TableSchema) -> None:
        request = self.request
        self._schema = schema = stored_schema.add_partition_columns(request.path)
        self.specification = resolve_specification(schema, request)
        assert self.specification.hashing
        self.hashing = self.specification.hashing
        self.feature_count = self.hashing.modulus
        self.used_names = list_used_columns(self.specification, request.needs_labels)
        self._group_column = None
        if request.group_column is not None:
            self._group_column = schema.find_column(request.group_column, "--group-by")
            self.used_names = list(dict.fromkeys([*self.used_names, self._group_column]))
        self.row_parameters = {
            name: text for name, text in schema.constants.items() if name in self.used_names
        }

    def check_roles(self) -> list[str]:
        return check_roles(self._schema, self.hashing, self.request)

    def convert_columns(self, columns: Mapping[str, Any], has_decimal_comma: bool = False) -> Batch:
        row_count = len(next(iter(columns.values())))
        constants = {name: pa.repeat(text, row_count) for name, text in self.row_parameters.items()}
        columns = {**columns, **constants}
        self.validate_columns(columns)
        labels, weights = np.zeros(row_count), None
        if self.request.needs_labels:
            name = self.hashing.label_column
            labels = convert_required_numbers(columns[name], name, has_decimal_comma)
            if self.hashing.weight_column is not None:
                name = self.hashing.weight_column
                weights = convert_required_numbers(columns[name], name, has_decimal_comma)
        class_labels = self.request.class_labels
        rows = hash_columns(
            columns, self.specification, labels, weights, class_labels, has_decimal_comma
        )
        return Batch(rows, 0, row_count, encode_groups(columns, self._group_column, weights))


def encode_groups(
    columns: Mapping[str, Any], name: str | None, weights: NDArray[np.float64] | None
) -> Any:
    """Return Batch.groups, which like Batch.rows omits the rows of weight 0."""
    if name is None:
        return None
    texts, positions = encode_categories(columns[name], name, version=2)
    return pa.DictionaryArray.from_arrays(
        positions if weights is None else positions[weights > 0], texts
    )
