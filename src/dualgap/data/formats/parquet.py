"""Parquet files: sparse rows in the list columns `indices` and `values`, or columns to hash."""

import functools
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from dualgap.data.formats.cells import convert_numbers, convert_required_numbers
from dualgap.data.formats.columns import (
    DEFAULT_LABEL_COLUMN,
    ColumnKind,
    TableSchema,
    list_used_columns,
    normalize_name,
    resolve_hashing,
    validate_column_count,
)
from dualgap.data.formats.hashing import hash_columns
from dualgap.data.formats.source import (
    HASHING_OPTIONS,
    TEXT_TABLE_OPTIONS,
    Batch,
    BatchTasks,
    IndexedSource,
    ReadRequest,
    Source,
)
from dualgap.data.limits import MAX_FEATURE_COUNT
from dualgap.data.normalization import InvalidRowError, find_row
from dualgap.data.specification import FeatureSpecification
from dualgap.errors import InvalidInputError

INDEX_COLUMN, VALUE_COLUMN = "indices", "values"
COLUMN_COUNT_KEY = b"column_count"
BATCH_VALUE_COUNT = 2**20
READ_BUFFER_BYTE_COUNT = 2**20


def detect_parquet_source_type(path: Path) -> type[Source]:
    for field in pq.read_schema(path):
        if normalize_name(field.name) == INDEX_COLUMN and _is_list(field.type):
            return SparseParquetSource
    return TableParquetSource


class ParquetSource(Source):
    def __init__(self, request: ReadRequest) -> None:
        super().__init__(request)
        request.refuse_options(TEXT_TABLE_OPTIONS, "Parquet files")
        self._arrow_schema = pq.read_schema(request.path)
        validate_column_count(len(self._arrow_schema))
        self._schema = TableSchema(
            [normalize_name(name) for name in self._arrow_schema.names],
            [_get_kind(column_type) for column_type in self._arrow_schema.types],
            has_header=True,
        )

    def estimate_row_count(self) -> int:
        return int(pq.read_metadata(self.request.path).num_rows)

    def _read_columns(self, names: Sequence[str]) -> Iterator[dict[str, Any]]:
        """Yield batches of about BATCH_VALUE_COUNT values, even from one large row group."""
        stored_names = {
            name: self._arrow_schema.field(self._schema.positions[name]).name for name in names
        }
        with pq.ParquetFile(
            self.request.path,
            buffer_size=READ_BUFFER_BYTE_COUNT,
            pre_buffer=False,
            page_checksum_verification=True,
        ) as file:
            for group_index in range(file.num_row_groups):
                group = file.metadata.row_group(group_index)
                value_count = sum(
                    group.column(position).num_values for position in range(group.num_columns)
                )
                batch_size = 1 + group.num_rows * BATCH_VALUE_COUNT // max(1, value_count)
                for batch in file.iter_batches(
                    batch_size, [group_index], list(stored_names.values()), use_threads=False
                ):
                    yield {name: batch.column(stored) for name, stored in stored_names.items()}


class TableParquetSource(ParquetSource):
    def __init__(self, request: ReadRequest) -> None:
        super().__init__(request)
        self._hashing = resolve_hashing(self._schema, request)
        self.specification = FeatureSpecification(hashing=self._hashing)
        self.feature_count = self._hashing.modulus

    def plan_batches(self) -> BatchTasks:
        names = list_used_columns(self._hashing, self.request.needs_labels)
        for columns in self._read_columns(names):
            yield functools.partial(self._convert_columns, columns)

    def _convert_columns(self, columns: Mapping[str, Any]) -> Batch:
        rows = hash_columns(columns, self._hashing, self.request.needs_labels)
        return Batch(rows, 0, len(next(iter(columns.values()))))


class SparseParquetSource(ParquetSource, IndexedSource):
    """Without a `values` column, every value is 1."""

    def __init__(self, request: ReadRequest) -> None:
        super().__init__(request)
        request.refuse_options(HASHING_OPTIONS, f"Parquet files with a list column {INDEX_COLUMN}")
        types = dict(zip(self._schema.names, self._arrow_schema.types, strict=True))
        if not pa.types.is_integer(types[INDEX_COLUMN].value_type):
            raise InvalidInputError(f"column {INDEX_COLUMN!r} is not a list of integers")
        if VALUE_COLUMN in types and not _is_list(types[VALUE_COLUMN]):
            raise InvalidInputError(f"column {VALUE_COLUMN!r} is not a list of numbers")
        self._label_column = self._weight_column = None
        if request.needs_labels:
            reference = request.options.label_column or DEFAULT_LABEL_COLUMN
            self._label_column = self._schema.find_column(reference, "--label-column")
            if request.options.weight_column is not None:
                reference = request.options.weight_column
                self._weight_column = self._schema.find_column(reference, "--weight-column")
        column_count = int((self._arrow_schema.metadata or {}).get(COLUMN_COUNT_KEY, 0))
        self.feature_count = min(
            max(0, column_count - self.specification.index_base), MAX_FEATURE_COUNT
        )

    def plan_batches(self) -> BatchTasks:
        used = (INDEX_COLUMN, VALUE_COLUMN, self._label_column, self._weight_column)
        for columns in self._read_columns([name for name in self._schema.names if name in used]):
            yield functools.partial(self._convert_columns, columns)

    def _convert_columns(self, columns: Mapping[str, Any]) -> Batch:
        lengths = _get_list_lengths(columns[INDEX_COLUMN])
        offsets = np.append(0, np.cumsum(lengths))
        indices = columns[INDEX_COLUMN].flatten()
        if indices.null_count:
            entry = pc.index(indices.is_null(), True).as_py()
            raise InvalidRowError("a feature index is null", find_row(offsets, entry))
        if VALUE_COLUMN in columns:
            is_different = _get_list_lengths(columns[VALUE_COLUMN]) != lengths
            if is_different.any():
                raise InvalidRowError(
                    f"{INDEX_COLUMN} and {VALUE_COLUMN} differ in length",
                    int(is_different.argmax()),
                )
            values = convert_numbers(columns[VALUE_COLUMN].flatten(), VALUE_COLUMN)
        else:
            values = np.ones(len(indices))
        labels, weights = (
            None if name is None else convert_required_numbers(columns[name], name)
            for name in (self._label_column, self._weight_column)
        )
        return self.create_batch(offsets, indices.to_numpy(), values, labels, weights)


def _is_list(column_type: Any) -> bool:
    return isinstance(column_type, pa.ListType | pa.LargeListType | pa.FixedSizeListType)


def _get_list_lengths(lists: Any) -> Any:
    return pc.list_value_length(lists).fill_null(0).to_numpy()


def _get_kind(column_type: Any) -> ColumnKind:
    if pa.types.is_decimal(column_type):
        return "real" if column_type.scale > 0 else "integer"
    if pa.types.is_floating(column_type):
        return "real"
    return "integer" if pa.types.is_integer(column_type) else "other"
