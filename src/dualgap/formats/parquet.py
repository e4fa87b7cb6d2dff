"""Reads the row groups of a Parquet file, and its columns as a table to hash."""

import contextlib
import functools
import itertools
import os
import re
from abc import abstractmethod
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Any, Literal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from dualgap.errors import InvalidInputError
from dualgap.files.locations import RemotePath
from dualgap.formats.lake_file import LakeParquetFile
from dualgap.formats.parquet_file import RetryingParquetFile
from dualgap.formats.source import (
    TEXT_TABLE_OPTIONS,
    Batch,
    Chunk,
    Chunks,
    ReadRequest,
    Source,
)
from dualgap.formats.tables.arrow_types import (
    create_empty_array,
    flatten_structs,
    has_values,
    list_map_paths,
    list_scalars,
    list_texts,
    normalize_name,
    refuse_pandas_extension,
)
from dualgap.formats.tables.category_bytes import get_scalar_type
from dualgap.formats.tables.cells import combine_chunks, convert_numbers
from dualgap.formats.tables.columns import list_used_columns, validate_column_count
from dualgap.formats.tables.frame_batches import COLUMN_ERRORS_KEY, refuse_invalid_columns
from dualgap.formats.tables.kinds import ColumnKind
from dualgap.formats.tables.nesting import TableNesting
from dualgap.formats.tables.table_schema import TableSchema
from dualgap.formats.tables.table_source import TableSource
from dualgap.schema.column_types import nest_type
from dualgap.schema.specification import FIRST_TYPED_VERSION, list_parent_names

BATCH_VALUE_COUNT = 2**22
MAX_WHOLE_GROUP_VALUE_COUNT = 2**22
READ_BUFFER_BYTE_COUNT = 2**20
SIGNATURE = b"PAR1"
# A file ends with its footer's Thrift stop byte, the footer's 4-byte length and SIGNATURE.
TRAILER_BYTE_COUNT = 9
MIN_ENCODED_ROW_COUNT, MAX_ENCODED_CELL_BYTES = 2**17, 4
SAMPLE_ROW_COUNT = 1000
# The reader of each part parses the whole footer, and may scan columns of floats for their roles.
MIN_PART_ROW_COUNT, MAX_PART_COUNT = 2**19, 64


@contextlib.contextmanager
def open_file(
    request: ReadRequest,
    metadata: Any = None,
    buffer_size: int = 0,
    encoded_names: Sequence[str] = (),
) -> Iterator[Any]:
    """A ParquetFile is not shared between threads. A buffer_size of 0 reads whole columns."""
    path = request.path
    is_remote = isinstance(path, RemotePath)
    stream = path.open_seekable() if isinstance(path, RemotePath) else pa.OSFile(os.fsencode(path))
    create_file: Any = RetryingParquetFile
    if request.lake_file:
        create_file = functools.partial(LakeParquetFile, lake_file=request.lake_file)
    with stream:
        yield create_file(
            stream,
            metadata=metadata,
            buffer_size=buffer_size,
            read_dictionary=encoded_names or None,
            pre_buffer=is_remote and not buffer_size,
            page_checksum_verification=True,
            # Spark writes microseconds. Nanoseconds overflow for dates such as 9999-12-31.
            coerce_int96_timestamp_unit="us" if request.hashing_version > 1 else None,
        )


class ParquetSource(Source):
    _used_names: list[str]
    _encoded_names: Sequence[str] = ()  # The columns that are read as dictionaries.
    _get_scanned_file: Callable[[], Any] | None = None

    def __init__(self, request: ReadRequest, metadata: Any, arrow_schema: Any) -> None:
        super().__init__(request)
        request.refuse_options(TEXT_TABLE_OPTIONS, "Parquet files")
        self._metadata = metadata
        validate_column_count(len(arrow_schema))
        self._names = list(map(normalize_name, arrow_schema.names))
        self._fields = dict(zip(self._names, arrow_schema, strict=True))
        self._column_errors = (arrow_schema.metadata or {}).get(COLUMN_ERRORS_KEY)

    def estimate_row_count(self) -> int:
        """Some writers leave the count of the file 0."""
        groups = map(self._metadata.row_group, range(self._metadata.num_row_groups))
        return int(self._metadata.num_rows or sum(group.num_rows for group in groups))

    def list_column_mapping(self) -> list[tuple[str, ...]]:
        with open_file(self.request, self._metadata) as file:
            return list(file.list_column_mapping())

    def list_part_bounds(self) -> Sequence[int]:
        """A part is the fewest consecutive row groups that have enough rows."""
        min_row_count = max(MIN_PART_ROW_COUNT, self.estimate_row_count() / MAX_PART_COUNT)
        bounds, row_count = [0], 0
        for index in range(self._metadata.num_row_groups):
            if row_count >= min_row_count:
                bounds.append(index)
                row_count = 0
            row_count += self._metadata.row_group(index).num_rows
        return [*bounds, self._metadata.num_row_groups]

    def count_earlier_positions(self) -> int:
        indices = range(self.part.start if self.part else 0)
        return sum(self._metadata.row_group(index).num_rows for index in indices)

    def read_chunks(self) -> Chunks:
        refuse_invalid_columns(self._column_errors, self._used_names)
        metadata = self._metadata
        names = [self._fields[name].name for name in self._used_names]
        groups = [metadata.row_group(index) for index in range(metadata.num_row_groups)]
        _require_row_count(sum(group.num_rows for group in groups), self.estimate_row_count())
        part = self.part or range(len(groups))
        if part.start == 0 and not self.request.lake_file:  # A log has its size.
            self._refuse_concatenation(groups)
        for indices, value_count in _merge_row_groups(groups, part):
            if value_count <= MAX_WHOLE_GROUP_VALUE_COUNT:
                yield self._create_chunk(functools.partial(self._read_groups, indices, names))
                continue
            # A large row group is decoded sequentially, which bounds memory.
            group = groups[indices[0]]
            batch_size = 1 + group.num_rows * BATCH_VALUE_COUNT // value_count
            row_count = 0
            with open_file(
                self.request, metadata, READ_BUFFER_BYTE_COUNT, self._encoded_names
            ) as file:
                for batch in file.iter_batches(batch_size, indices, names):
                    row_count += batch.num_rows
                    yield self._create_chunk(functools.partial(pa.table, batch))
                _require_row_count(row_count, file.count_rows(indices))

    def _refuse_concatenation(self, groups: list[Any]) -> None:
        """pyarrow applies the last file's footer to the first file's bytes.

        If that succeeds, the first file ends after the start of the footer's last column chunk.
        """
        offset, metadata, path = 0, self._metadata, self.request.path
        is_small = not isinstance(path, RemotePath) and path.stat().st_size < READ_BUFFER_BYTE_COUNT
        if is_small:  # Searching all of it is faster than finding that offset.
            with path.open("rb") as stream:
                if stream.read().count(SIGNATURE) <= 2:
                    return
        if indices := [index for index, group in enumerate(groups) if group.num_rows][-1:]:
            with (
                contextlib.suppress(OSError, pa.ArrowException),
                open_file(self.request, metadata, READ_BUFFER_BYTE_COUNT) as file,
            ):
                # This raises for corrupt metadata, for which column() would abort the process.
                if next(file.iter_batches(1, indices, file.schema_arrow.names[-1:], False), None):
                    offset = groups[indices[0]].column(metadata.num_columns - 1).data_page_offset
        with path.open("rb") as stream:
            byte_count = stream.seek(0, os.SEEK_END)
            for start in range(offset, byte_count, READ_BUFFER_BYTE_COUNT):
                stream.seek(start)
                window = stream.read(READ_BUFFER_BYTE_COUNT + TRAILER_BYTE_COUNT)
                for match in re.finditer(SIGNATURE, window):
                    end = start + match.end()
                    trailer = window[max(0, match.end() - TRAILER_BYTE_COUNT) : match.end()]
                    if end < byte_count and _has_footer(stream, end, trailer):
                        raise InvalidInputError(
                            f"content after a complete Parquet file starts at byte {end}; Parquet "
                            "files cannot be concatenated, so pass the parts as separate files"
                        )

    @contextlib.contextmanager
    def _share_scanned_file(self) -> Iterator[None]:
        """Open at most one file for all scans, because each opening converts the whole schema."""
        with contextlib.ExitStack() as stack:
            file = open_file(self.request, self._metadata, READ_BUFFER_BYTE_COUNT)
            self._get_scanned_file = functools.cache(functools.partial(stack.enter_context, file))
            try:
                yield
            finally:
                self._get_scanned_file = None

    def _open_scanned_file(self) -> contextlib.AbstractContextManager[Any]:
        if self._get_scanned_file:
            return contextlib.nullcontext(self._get_scanned_file())
        return open_file(self.request, self._metadata, READ_BUFFER_BYTE_COUNT)

    def _scan_column(self, name: str, batch_size: int = 2**16) -> Iterator[Any]:
        with self._open_scanned_file() as file:
            for batch in file.iter_batches(batch_size, None, [self._fields[name].name], False):
                yield batch[0]

    def _read_groups(self, indices: list[int], names: list[str]) -> Any:
        with open_file(self.request, self._metadata, 0, self._encoded_names) as file:
            table = file.read_row_groups(indices, names, use_threads=False)
            _require_row_count(table.num_rows, file.count_rows(indices))
        return table

    def _create_chunk(self, read_table: Callable[[], Any]) -> Chunk:
        get_table = functools.cache(read_table)

        def convert_rows(rows: slice) -> Batch:
            table, fields = get_table()[rows], self._fields
            return self.convert_columns(
                {name: combine_chunks(table[fields[name].name]) for name in self._used_names}
            )

        return Chunk(convert_rows, lambda: range(get_table().num_rows + 1))

    @abstractmethod
    def convert_columns(self, columns: Mapping[str, Any]) -> Batch: ...


def _has_footer(stream: Any, end: int, trailer: bytes) -> bool:
    """Return whether a valid footer precedes the trailer that ends at the offset end."""
    start = end - (TRAILER_BYTE_COUNT - 1) - int.from_bytes(trailer[1:5], "little")
    if trailer[0] or start < len(SIGNATURE):
        return False
    stream.seek(start)
    footer = stream.read(end - start)
    try:
        pq.read_metadata(pa.BufferReader(SIGNATURE + footer))
    except (OSError, pa.ArrowException):
        return False
    return True


class TableParquetSource(TableSource, ParquetSource):
    """Its columns are the fields of the file's structs, and its other top-level columns."""

    def __init__(self, request: ReadRequest, metadata: Any, arrow_schema: Any) -> None:
        super().__init__(request, metadata, arrow_schema)
        self._has_values: dict[str, bool] = {}
        self._placeholders: dict[str, list[str]] = {}
        with self._share_scanned_file():
            self._resolve_schema(request, arrow_schema)

    def _resolve_schema(self, request: ReadRequest, arrow_schema: Any) -> None:
        known = request.known_specification
        names = self._list_columns(arrow_schema)
        if request.hashing_version >= FIRST_TYPED_VERSION:
            inferred_types = request.options.inferred_types or ()
            self._nesting = TableNesting(arrow_schema, known, self.has_values, inferred_types)
            owner = "the model" if request.model_specification else "the dataset"
            self._nesting.refuse_changed_maps("the file", owner)
            used_names = set(list_used_columns(known, True) if known.hashing else ())
            self._placeholders = self._nesting.find_placeholders(used_names)
        self._classify_numbers = functools.cache(self._scan_numbers)
        names = self._list_columns(arrow_schema) if self._placeholders else names
        self.resolve_columns(TableSchema(names, list(map(self._infer_kind, names)), True))
        refuse_invalid_columns(self._column_errors, self.used_names)
        parents = (self._parents[name] for name in self.used_names if name in self._parents)
        # One stored column gives the row count if all others come from the path.
        self._used_names = list(dict.fromkeys(parents)) or self._names[:1]
        for name in self._used_names if request.hashing_version >= FIRST_TYPED_VERSION else ():
            refuse_pandas_extension(self._fields[name])
        self.resolve_types()

    def _list_columns(self, arrow_schema: Any) -> list[str]:
        """Return the names of the columns, and record their parents and types."""
        columns = [
            (name, parent, cells)
            for parent, field in zip(self._names, arrow_schema, strict=True)
            for name, cells in self._flatten_column(field, create_empty_array(field.type))
        ]
        validate_column_count(len(columns))
        self._parents = {name: parent for name, parent, _ in columns}
        self._empty_columns = {name: cells for name, _, cells in columns}
        return [name for name, _, _ in columns]

    def read_chunks(self) -> Chunks:
        self.check_roles()
        self._encoded_names = self._find_repetitive_columns()
        yield from super().read_chunks()

    def _find_repetitive_columns(self) -> list[str]:
        """Return the string columns whose first row group has a small dictionary.

        Each of their values is decoded and hashed once. A large dictionary would double the time.
        """
        metadata, types = self._metadata, self.specification.get_column_types()
        fields = [self._fields[name] for name in self._used_names if types.get(name) == "string"]
        names = [field.name for field in fields if field.type in (pa.string(), pa.large_string())]
        if not names or metadata.num_rows < MIN_ENCODED_ROW_COUNT:
            return []
        with open_file(self.request, metadata, READ_BUFFER_BYTE_COUNT) as file:
            # This raises for corrupt metadata, for which column() would abort the process.
            if not next(file.iter_batches(1, [0], names, False), None):
                return []
            names = file.get_stored_names(names)
        indices = [
            i for i in range(metadata.num_columns) if metadata.schema.column(i).path in names
        ]
        return [
            column.path_in_schema
            for column in map(metadata.row_group(0).column, indices)
            if column.total_uncompressed_size < MAX_ENCODED_CELL_BYTES * column.num_values
        ]

    def convert_columns(self, columns: Mapping[str, Any], has_decimal_comma: bool = False) -> Batch:
        fields = (self._flatten_column(self._fields[name], columns[name]) for name in columns)
        return super().convert_columns(dict(itertools.chain.from_iterable(fields)))

    def infer_types(self, names: Sequence[str], stated: Mapping[str, str]) -> dict[str, str]:
        types = {}
        self._has_values |= dict.fromkeys(self._find_first_values(names), True)
        for name in filter(self.has_values, names):
            containers, scalars = list_scalars(self._empty_columns[name], name)
            scalar_type = get_scalar_type(scalars.type)
            if scalar_type is None:
                raise InvalidInputError(
                    f"column {name!r} has the unsupported type {scalars.type}; list it in "
                    "--ignore-columns"
                )
            if scalar_type.startswith("float") and name not in stated:
                is_fractional = self._classify_numbers(name) == "fractions"
                scalar_type = scalar_type if is_fractional else "integer"
            types[name] = nest_type(containers, scalar_type)
        return types

    def _find_first_values(self, names: Sequence[str]) -> set[str]:
        """Return those of names that have a value in the first rows. One read covers all."""
        fields = [
            self._fields[parent] for parent in dict.fromkeys(map(self._parents.__getitem__, names))
        ]
        if not fields:
            return set()
        with self._open_scanned_file() as file:
            stored_names = [field.name for field in fields]
            batch = next(file.iter_batches(SAMPLE_ROW_COUNT, None, stored_names, False), None)
        columns = (self._flatten_column(field, batch[field.name]) for field in fields if batch)
        cells = dict(itertools.chain.from_iterable(columns))
        return {name for name in names if name in cells and has_values(cells[name], name)}

    def has_values(self, name: str) -> bool:
        if pa.types.is_null(list_scalars(self._empty_columns[name], name)[1].type):
            return False
        if name not in self._has_values:
            self._scan_values(name)
        return self._has_values[name]

    def _scan_values(self, name: str) -> None:
        """Read until name has a value. A struct is read whole, so record all of its fields."""
        parent, empty_names = self._parents[name], {name}
        for cells in self._scan_column(parent):
            for other, column in self._flatten_column(self._fields[parent], cells):
                if other in self._has_values:
                    continue
                with contextlib.suppress(InvalidInputError):  # An unused one may be unsupported.
                    if has_values(column, other):
                        self._has_values[other] = True
                    empty_names.add(other)
            if name in self._has_values:
                return
        self._has_values |= dict.fromkeys(empty_names.difference(self._has_values), False)

    def is_nested(self, name: str) -> bool:
        return self._nesting.is_nested(name)

    def list_map_paths(self) -> Iterator[tuple[str, tuple[str, ...]]]:
        for parent in self._used_names:
            for name, paths in list_map_paths(self._fields[parent].type, parent):
                if self._placeholders.keys().isdisjoint([name, *list_parent_names(name)]):
                    yield name, paths

    def sample_texts(self, name: str) -> list[str]:
        if get_scalar_type(list_scalars(self._empty_columns[name], name)[1].type) != "string":
            return []
        for cells in self._scan_scalars(name, SAMPLE_ROW_COUNT):
            return list_texts(cells)
        return []

    def _flatten_column(self, field: Any, cells: Any) -> Iterable[tuple[str, Any]]:
        if self.request.hashing_version < FIRST_TYPED_VERSION:
            return [(normalize_name(field.name), cells)]
        return flatten_structs(field, cells, self._placeholders)

    def _scan_scalars(self, name: str, batch_size: int = 2**16) -> Iterator[Any]:
        parent = self._parents[name]
        for cells in self._scan_column(parent, batch_size):
            columns = dict(self._flatten_column(self._fields[parent], cells))
            yield list_scalars(columns[name], name)[1]

    def _infer_kind(self, name: str) -> ColumnKind:
        try:
            containers, scalars = list_scalars(self._empty_columns[name], name)
        except InvalidInputError:  # An unsupported column may be ignored.
            return "other"
        scalar_type, is_decimal = get_scalar_type(scalars.type), pa.types.is_decimal(scalars.type)
        if scalar_type == "integer":
            return "integer"
        if not ((is_decimal or pa.types.is_floating(scalars.type)) and self.request.infers_roles):
            return "other"
        stored = self.request.known_specification.hashing
        if name in (
            *self.request.options.fractional_columns,
            *(stored.numeric_columns if stored else ()),
        ):
            return "real"
        if (content := self._classify_numbers(name)) == "fractions":
            return "real"
        is_map = containers[-1:] == ["map"] and content != "none" and not is_decimal
        if is_map and name not in self.request.known_specification.get_column_types():
            return "real"  # pandas converts no value of a map to a float.
        # A flag of 0 and 1 is the same feature in either role, but a list of them is not.
        is_ambiguous = content == "whole" or (content == "flags" and bool(containers))
        return "integer" if is_decimal else "whole_float" if is_ambiguous else "empty"

    def _scan_numbers(self, name: str) -> Literal["none", "flags", "whole", "fractions"]:
        """Classify the values of a column of floats or decimals."""
        content: Literal["none", "flags", "whole"] = "none"
        if name != self._parents[name] and not self.has_values(name):
            return content
        for cells in self._scan_scalars(name):
            numbers = convert_numbers(cells, name)
            if pa.types.is_decimal(cells.type):
                if _has_decimal_fraction(cells):
                    return "fractions"
            elif (np.floor(numbers) < numbers).any():
                return "fractions"
            if ((numbers < 0) | (numbers > 1)).any():
                content = "whole"
            elif content == "none" and not np.isnan(numbers).all():
                content = "flags"
        return content


def _has_decimal_fraction(cells: Any) -> bool:
    """Compare exactly, because float64 drops the fraction of a large decimal."""
    return any(cell != int(cell) for cell in cells.unique().drop_null().to_pylist())


def _merge_row_groups(groups: list[Any], part: range) -> Iterator[tuple[list[int], int]]:
    """Yield consecutive indices and their value count. Small tasks would contend for the GIL."""
    indices, total_count = list[int](), 0
    for index, group in enumerate(groups[part.start : part.stop], part.start):
        # An estimate, because group.column() aborts the process if the metadata is corrupt.
        value_count = max(group.num_rows * group.num_columns, group.total_byte_size // 2)
        if indices and total_count + value_count > MAX_WHOLE_GROUP_VALUE_COUNT:
            yield indices, total_count
            indices, total_count = [], 0
        indices.append(index)
        total_count += value_count
    if indices:
        yield indices, total_count


def _require_row_count(actual: int, expected: int) -> None:
    """pyarrow returns fewer rows without an error for some kinds of corruption."""
    if actual != expected:
        raise InvalidInputError(f"the file is corrupt: found {actual} rows, expected {expected}")


def is_numeric(column_type: Any) -> bool:
    predicates = pa.types.is_integer, pa.types.is_floating, pa.types.is_decimal, pa.types.is_boolean
    return any(has_type(column_type) for has_type in predicates)
