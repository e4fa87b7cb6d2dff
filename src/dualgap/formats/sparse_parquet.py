"""Parquet files with sparse rows, in list columns or a Spark ML vector. Any other is a table."""

import contextlib
import dataclasses
import itertools
from collections.abc import Mapping
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from dualgap.errors import InvalidInputError, InvalidRowError
from dualgap.formats.parquet import ParquetSource, TableParquetSource, is_numeric, open_file
from dualgap.formats.source import (
    HASHING_OPTIONS,
    Batch,
    IndexedSource,
    ReadRequest,
    Source,
)
from dualgap.formats.tables.arrow_types import (
    LIST_TYPES,
    get_list_lengths,
    normalize_name,
)
from dualgap.formats.tables.cells import convert_numbers, convert_required_numbers
from dualgap.formats.tables.columns import resolve_offset_column
from dualgap.formats.tables.extra_columns import (
    add_extra_columns,
    convert_targets,
    encode_groups,
    resolve_extra_columns,
)
from dualgap.formats.tables.table_schema import TableSchema, strip_leading_zeros
from dualgap.formats.tables.time_columns import resolve_event_time
from dualgap.formats.tables.times import convert_times
from dualgap.rows.normalization import find_row
from dualgap.schema.limits import MAX_FEATURE_COUNT
from dualgap.schema.specification import (
    DEFAULT_LABEL_COLUMN,
    DEFAULT_VECTOR_COLUMN,
    FeatureSpecification,
    TargetColumns,
    require_separate_labels,
)

INDEX_COLUMN, VALUE_COLUMN = "indices", "values"
VECTOR_FIELDS = ["type", "size", "indices", "values"]
COLUMN_COUNT_KEY = b"column_count"
# Each choice of label and weight columns costs one more hash of the file.
MAX_ALTERNATIVE_COUNT = 64


def open_parquet_source(request: ReadRequest) -> Source:
    with open_file(request) as file:
        metadata, schema = file.metadata, file.schema_arrow
    types = dict(zip(map(normalize_name, schema.names), schema.types, strict=True))
    ignored = set(map(normalize_name, request.options.ignore_columns))
    if any(map(_is_vector, types.values())):
        columns = TableSchema(list(map(normalize_name, schema.names)), (), True)
        for reference in request.options.ignore_columns:
            with contextlib.suppress(InvalidInputError):  # An absent column selects no vector.
                ignored |= columns.find_columns([reference], "--ignore-columns")
    vectors = [name for name in types if _is_vector(types[name]) and name not in ignored]
    if (stored := request.known_specification.vector_column) and stored in vectors:
        return SparseParquetSource(request, metadata, schema, stored)
    if _is_list(types.get(INDEX_COLUMN)):
        return SparseParquetSource(request, metadata, schema, None)
    if not vectors or request.known_specification.hashing:
        return TableParquetSource(request, metadata, schema)
    if len(vectors) > 1 and DEFAULT_VECTOR_COLUMN not in vectors:
        raise InvalidInputError(
            f"none of the vector columns {vectors} is named {DEFAULT_VECTOR_COLUMN!r}; list all "
            "but one in --ignore-columns"
        )
    vector_column = DEFAULT_VECTOR_COLUMN if DEFAULT_VECTOR_COLUMN in vectors else vectors[0]
    return SparseParquetSource(request, metadata, schema, vector_column)


class SparseParquetSource(ParquetSource, IndexedSource):
    """Reads vector_column, or else `indices` and `values`, without which every value is 1."""

    def __init__(
        self, request: ReadRequest, metadata: Any, arrow_schema: Any, vector_column: str | None
    ) -> None:
        super().__init__(request, metadata, arrow_schema)
        self._vector_column = vector_column
        column_count = int((arrow_schema.metadata or {}).get(COLUMN_COUNT_KEY, 0))
        if vector_column is None:
            description = f"Parquet files with a list column {INDEX_COLUMN}"
            request.refuse_options((*HASHING_OPTIONS, "ignore_columns"), description)
            if not pa.types.is_integer(self._fields[INDEX_COLUMN].type.value_type):
                raise InvalidInputError(f"column {INDEX_COLUMN!r} is not a list of integers")
            if VALUE_COLUMN in self._fields and not _is_list(self._fields[VALUE_COLUMN].type):
                raise InvalidInputError(f"column {VALUE_COLUMN!r} is not a list of numbers")
        else:
            description = f"Parquet files with a vector column {vector_column}"
            request.refuse_options((*HASHING_OPTIONS, "index_base"), description)
            if metadata.num_rows:
                column_count = self._read_vector_size(vector_column)
            self.specification = FeatureSpecification(vector_column=vector_column)
        self.feature_count = min(
            max(0, column_count - self.specification.index_base), MAX_FEATURE_COUNT
        )

        schema = TableSchema(self._names, (), True)
        offset_column = resolve_offset_column(schema, request)
        partitioned = schema.add_partition_columns(request)
        event_time = resolve_event_time(partitioned, request)
        time_columns = event_time.columns if event_time else ()
        extra_columns = resolve_extra_columns(partitioned, request)
        extra_names = extra_columns.list_names() if extra_columns else []
        self._group_column = None
        if request.group_column is not None:
            self._group_column = partitioned.find_column(request.group_column, "--group-by")
        self._extra_directories = {
            name: strip_leading_zeros(text)
            for name, text in partitioned.constants.items()
            if name in (*extra_names, self._group_column)
        }
        self._time_directories = {
            name: text for name, text in partitioned.constants.items() if name in time_columns
        }
        references: dict[str, str | None] = {}
        if request.needs_labels:
            defaults, options = self._get_default_targets(), request.options
            references["--label-column"] = options.label_column or defaults.label_column
            references["--weight-column"] = (
                defaults.weight_column if options.weight_column is None else options.weight_column
            )
        names = {key: schema.find_column(name, key) for key, name in references.items() if name}
        label_column, weight_column = names.get("--label-column"), names.get("--weight-column")
        self._number_columns = label_column, weight_column, offset_column
        targets = TargetColumns(label_column, weight_column) if label_column else msgspec.UNSET
        self.specification = msgspec.structs.replace(
            self.specification,
            offset_column=offset_column,
            target_columns=targets,
            event_time=event_time,
            extra_columns=extra_columns,
        )
        require_separate_labels(self.specification)
        self.row_parameters = self._extra_directories | self._time_directories
        self.row_parameters |= {
            key: name for key, name in names.items() if name != DEFAULT_LABEL_COLUMN
        }
        if vector_column and sum(map(_is_vector, arrow_schema.types)) > 1:
            self.row_parameters["vector_column"] = vector_column
        self.alternative_parameters = self._list_alternative_parameters()
        entry_columns = (vector_column,) if vector_column else (INDEX_COLUMN, VALUE_COLUMN)
        used = *entry_columns, *self._number_columns, self._group_column, *time_columns
        self._used_names = [name for name in self._names if name in (*used, *extra_names)]

    def find_label_ranges(self) -> dict[str, tuple[float, float]]:
        options, ranges = self.request.options, {}
        stored = options.dataset_specification
        if not stored or stored.target_columns or options.label_column:
            return {}
        with self._share_scanned_file():
            for name, field in self._fields.items():
                if name in self._used_names or pa.types.is_nested(field.type):
                    continue
                with contextlib.suppress(InvalidInputError):  # The column has no numbers.
                    batches = (convert_numbers(cells, name) for cells in self._scan_column(name))
                    present = filter(len, (batch[~np.isnan(batch)] for batch in batches))
                    if extrema := [(batch.min(), batch.max()) for batch in present]:
                        ranges[name] = float(np.min(extrema)), float(np.max(extrema))
        return ranges

    def find_vector_sizes(self) -> dict[str, int]:
        options = self.request.options
        stored = options.dataset_specification
        if not (stored and self._vector_column) or stored.vector_column or options.ignore_columns:
            return {}
        return {
            name: self._read_vector_size(name)
            for name, field in self._fields.items()
            if _is_vector(field.type) and name != self._vector_column
        }

    def _read_vector_size(self, name: str) -> int:
        for cells in self._scan_column(name, 1):
            vector = cells[0].as_py()
            return (vector["size"] or len(vector["values"] or ())) if vector else 0
        return 0

    def _list_alternative_parameters(self) -> list[dict[str, str]]:
        """List the choices that the dataset does not exclude, the most similar ones first."""
        stored = self.request.options.dataset_specification
        if not stored or (
            stored.target_columns and (stored.vector_column or not self._vector_column)
        ):
            return []
        label, weight, offset = self._number_columns
        names = [
            name
            for name, field in self._fields.items()
            if is_numeric(field.type) and name != offset and not stored.target_columns
        ]
        pairs = dict.fromkeys([(label, weight), *itertools.permutations([None, *names], 2)])
        choices = sorted(
            (pair for pair in pairs if pair[0]),
            key=lambda pair: (pair[0] != label) + (pair[1] != weight),
        )
        return [
            {
                option: name
                for option, name in zip(("--label-column", "--weight-column"), pair, strict=True)
                if name and name != DEFAULT_LABEL_COLUMN
            }
            for pair in choices[:MAX_ALTERNATIVE_COUNT]
        ]

    def _get_default_targets(self) -> TargetColumns:
        """Return the stored columns that the file has. An import refuses an unintended change."""
        stored = self.request.known_specification.target_columns
        if not stored:
            return TargetColumns(DEFAULT_LABEL_COLUMN, None)
        fallbacks = () if self.request.model_specification else (DEFAULT_LABEL_COLUMN,)
        present = self._fields.keys() - self.request.stored_roles.first_label_columns
        labels = (name for name in (stored.label_column, *fallbacks) if name in present)
        return TargetColumns(
            next(labels, stored.label_column),
            stored.weight_column if stored.weight_column in self._fields else None,
        )

    def convert_columns(self, columns: Mapping[str, Any]) -> Batch:
        if self._vector_column is None:
            index_lists, value_lists = columns[INDEX_COLUMN], columns.get(VALUE_COLUMN)
        else:
            index_lists, value_lists = _split_vectors(columns[self._vector_column])
        lengths = get_list_lengths(index_lists)
        offsets = np.append(0, np.cumsum(lengths))
        indices = index_lists.flatten()
        if indices.null_count:
            entry = pc.index(indices.is_null(), True).as_py()
            raise InvalidRowError("a feature index is null", find_row(offsets, entry))
        if value_lists is not None:
            is_different = get_list_lengths(value_lists) != lengths
            if is_different.any():
                raise InvalidRowError(
                    f"{INDEX_COLUMN} and {VALUE_COLUMN} differ in length",
                    int(is_different.argmax()),
                )
            values = _convert_values(value_lists.flatten(), offsets)
        else:
            values = np.ones(len(indices), np.float32)
        label, weight, offset = self._number_columns
        labels, weights = (
            convert_targets(columns, label, weight, self.request) if label else (None, None)
        )
        base_margins = convert_required_numbers(columns[offset], offset) if offset else None
        batch = self.create_batch(
            offsets, indices.to_numpy(), values, labels, weights, base_margins
        )
        rows = batch.rows
        if event_time := self.specification.event_time:
            times = convert_times(
                columns, event_time, self.request, self._time_directories, weights
            )
            rows = dataclasses.replace(rows, times=times)
        constants = {
            name: pa.repeat(text, len(lengths)) for name, text in self._extra_directories.items()
        }
        columns = {**columns, **constants}
        rows = add_extra_columns(rows, columns, self.specification, weights)
        return dataclasses.replace(
            batch,
            rows=rows,
            groups=encode_groups(columns, self._group_column, weights, self.specification),
        )


def _split_vectors(vectors: Any) -> tuple[Any, Any]:
    """Return lists of indices and of values. A dense vector has type 1 and stores no indices."""
    if vectors.null_count:
        raise InvalidRowError("the vector is null", pc.index(vectors.is_null(), True).as_py())
    kinds, _, indices, values = vectors.flatten()
    is_dense = pc.equal(kinds, 1)
    if is_dense.true_count:
        lengths = get_list_lengths(values)
        offsets = np.append(0, np.cumsum(lengths))
        positions = np.arange(offsets[-1]) - offsets[:-1].repeat(lengths)
        dense_indices = pa.LargeListArray.from_arrays(offsets, positions)
        indices = pc.if_else(is_dense, dense_indices, indices.cast(dense_indices.type))
    return indices, values


def _convert_values(cells: Any, offsets: Any) -> Any:
    if pa.types.is_float32(cells.type):
        return cells.to_numpy(zero_copy_only=False)
    try:
        return convert_numbers(cells, VALUE_COLUMN)
    except InvalidRowError as error:  # Its row_index counts entries.
        raise InvalidRowError(str(error), find_row(offsets, error.row_index)) from None


def _is_list(column_type: Any) -> bool:
    return isinstance(column_type, LIST_TYPES)


def _is_vector(column_type: Any) -> bool:
    is_struct = pa.types.is_struct(column_type)
    return bool(is_struct and [field.name for field in column_type] == VECTOR_FIELDS)
