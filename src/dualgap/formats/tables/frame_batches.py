"""Converts a table in memory to Arrow batches that a Parquet file can store.

Only the reader of that file knows which columns are used. So a column that cannot be converted is
stored as nulls, with its error in the schema's metadata, and the reader raises it if it uses one.
"""

import functools
import itertools
import json
from collections.abc import Callable, Collection, Mapping
from datetime import datetime
from enum import Enum
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from dualgap.errors import InvalidInputError
from dualgap.formats.tables.arrow_types import (
    create_empty_array,
    decode_cells,
    get_container,
    normalize_name,
    split_container,
)
from dualgap.formats.tables.cells import CONVERSION_ERRORS, combine_chunks
from dualgap.formats.tables.columns import validate_column_count
from dualgap.formats.tables.frame_columns import (
    convert_column,
    convert_lossless_cells,
    count_rows,
    list_frame_columns,
)
from dualgap.formats.tables.model_columns import get_model_columns
from dualgap.formats.tables.python_cells import (
    TEXT_CELL_TYPES,
    encode_cell,
    is_empty_cell,
    is_list_cell,
    is_missing_cell,
    list_map_entries,
    parse_json_cell,
)
from dualgap.formats.tables.scalar_arrays import convert_scalars
from dualgap.schema.column_types import nest_type, split_type
from dualgap.schema.specification import FeatureSpecification, list_struct_fields

COLUMN_ERRORS_KEY = b"dualgap:column_errors"
# No cell of these types is wrapped, or missing without being None.
PLAIN_TYPES = frozenset([type(None), dict, list, tuple, np.ndarray, str, int, datetime])


def read_frame(table: Any, get_specification: Callable[[], FeatureSpecification]) -> Any:
    """Return a RecordBatchReader. get_specification fetches that of the dataset."""
    converter = _Converter(get_specification)
    if (columns := list_frame_columns(table)) is not None:
        return converter.convert_columns(columns).to_reader()
    reader = pa.RecordBatchReader.from_stream(table)
    if all(_is_storable(field.type) for field in reader.schema):
        return reader
    empty_columns = [create_empty_array(field.type) for field in reader.schema]
    schema = converter.convert_batch(reader.schema, empty_columns).schema
    tables = (converter.convert_batch(reader.schema, batch.columns) for batch in reader)
    batches = itertools.chain.from_iterable(table.to_batches() for table in tables)
    return pa.RecordBatchReader.from_batches(schema, batches)


def refuse_invalid_columns(column_errors: bytes | None, used_names: Collection[str]) -> None:
    """column_errors is the value of COLUMN_ERRORS_KEY in the metadata."""
    for name, message in json.loads(column_errors or b"{}").items():
        if name in used_names or list_struct_fields(name, used_names):
            raise InvalidInputError(message)


def _is_storable(cell_type: Any) -> bool:
    try:
        pq.write_table(pa.table({"a": pa.nulls(1, cell_type)}), pa.MockOutputStream())
    except pa.ArrowException:
        return False
    return True


def _unwrap_cell(cell: Any) -> Any:
    if isinstance(cell, pa.Scalar | Enum):
        cell = cell.value if isinstance(cell, Enum) else cell.as_py()
    return None if is_missing_cell(cell) else cell


def _create_container(offsets: Any, keys: Any, elements: Any, is_null: Any) -> Any:
    mask = pa.array(is_null, pa.bool_())
    if keys is None:
        return pa.LargeListArray.from_arrays(offsets, elements, mask=mask)
    return pa.MapArray.from_arrays(offsets, keys, elements, mask=mask)


class _Converter:
    """depth counts the lists and maps around the cells, and name has the structs around them."""

    def __init__(self, get_specification: Callable[[], FeatureSpecification]) -> None:
        self._get_specification = functools.cache(get_specification)
        self._errors: dict[str, str] = {}

    def convert_batch(self, schema: Any, columns: list[Any]) -> Any:
        """Keep the metadata of schema and of its fields."""
        table = self.convert_columns(list(zip(schema.names, columns, strict=True)))
        fields = map(pa.Field.with_type, schema, table.schema.types)
        metadata = (schema.metadata or {}) | (table.schema.metadata or {})
        schema = pa.schema([field.with_nullable(True) for field in fields], metadata)
        return pa.table(table.columns, schema=schema)

    def convert_columns(self, columns: list[tuple[Any, Any]]) -> Any:
        validate_column_count(len(columns))
        names = [str(key) for key, _ in columns]
        arrays = [self._convert_field(cells, normalize_name(str(key)), 0) for key, cells in columns]
        if arrays and all(array is None for array in arrays):
            raise InvalidInputError(next(iter(self._errors.values())))
        nulls = pa.nulls(count_rows(array for array in arrays if array is not None))
        errors = {COLUMN_ERRORS_KEY: json.dumps(self._errors)} if self._errors else None
        arrays = [nulls if array is None else array for array in arrays]
        return pa.table(arrays, names=names, metadata=errors)

    def _convert_field(self, cells: Any, name: str, depth: int) -> Any:
        """Return None after recording an error."""
        try:
            return self._convert_cells(convert_column(cells, name), name, depth)
        except InvalidInputError as error:
            self._errors[name] = str(error)
        except (*CONVERSION_ERRORS, RecursionError) as error:
            self._errors[name] = f"column {name!r} is invalid: {error}"
        return None

    def _create_struct(self, fields: Mapping[str, Any], is_null: Any, name: str, depth: int) -> Any:
        nulls = pa.nulls(len(is_null))
        children = []
        for key, cells in fields.items():
            child = self._convert_field(cells, f"{name}.{normalize_name(key)}", depth)
            children.append(nulls if child is None else child)
        mask = pa.array(is_null, pa.bool_())
        return pa.StructArray.from_arrays(children, list(fields), mask=mask) if fields else nulls

    def _convert_cells(self, cells: Any, name: str, depth: int) -> Any:
        """cells is a result of convert_column."""
        if isinstance(cells, list):
            return self._convert_objects(cells, name, depth)
        if _is_storable(cells.type):
            return cells
        cells = combine_chunks(cells) if isinstance(cells, pa.ChunkedArray) else cells
        cells = decode_cells(cells, name)
        if pa.types.is_struct(cells.type):
            fields = dict(zip(cells.type.names, cells.flatten(), strict=True))
            return self._create_struct(fields, cells.is_null(), name, depth)
        if get_container(cells.type):
            offsets, keys, elements = split_container(cells)
            keys = None if keys is None else decode_cells(keys, name)
            elements = self._convert_cells(elements, name, depth + 1)
            return _create_container(offsets, keys, elements, cells.is_null())
        if not _is_storable(cells.type):
            raise InvalidInputError(
                f"column {name!r} has the unsupported type {cells.type}; list it in "
                "--ignore-columns"
            )
        return cells

    def _convert_objects(self, cells: list[Any], name: str, depth: int) -> Any:
        if not PLAIN_TYPES.issuperset(map(type, cells)):
            cells = list(map(_unwrap_cell, cells))
        examples = dict(zip(map(type, cells), cells, strict=True))
        examples.pop(type(None), None)
        has_mapping = any(isinstance(cell, Mapping) for cell in examples.values())
        if not (has_mapping or any(is_list_cell(cell, False) for cell in examples.values())):
            return convert_scalars(cells, name) if examples else pa.nulls(len(cells))
        container = self._choose_container(cells, name, depth, has_mapping)
        if any(issubclass(cell_type, str | bytes) for cell_type in examples):
            column_type = nest_type([container], "...")
            cells = [
                parse_json_cell(cell, name, column_type) if isinstance(cell, str | bytes) else cell
                for cell in cells
            ]
        is_null = [cell is None for cell in cells]
        if container == "struct":
            return self._create_struct(_split_fields(cells, name), is_null, name, depth)
        keys, items = None, _list_items(cells, name, container)
        offsets = np.append(0, np.cumsum(list(map(len, items))))
        if container == "map":
            entries = list(itertools.chain.from_iterable(items))
            keys = pa.array([encode_cell(key, name, "string") for key, _ in entries], pa.binary())
            items = [[value for _, value in entries]]
        elements = self._convert_cells(_concatenate_lists(items, name), name, depth + 1)
        elements = combine_chunks(elements) if isinstance(elements, pa.ChunkedArray) else elements
        return _create_container(offsets, keys, elements, is_null)

    def _choose_container(self, cells: list[Any], name: str, depth: int, has_mapping: bool) -> str:
        """A mapping is a struct or a map, and pairs are a map or a list. A stored type decides."""
        present = [
            cell for cell in cells if cell is not None and not isinstance(cell, TEXT_CELL_TYPES)
        ]
        if not has_mapping and any(list_map_entries(cell) is None for cell in present):
            return "list"
        if stored := self._find_stored_container(present, name, depth):
            return stored if has_mapping or stored == "map" else "list"
        if not has_mapping:
            return "map" if any(map(len, present)) else "list"
        is_struct = all(issubclass(item, Mapping) for item in set(map(type, present))) and all(
            isinstance(key, str) for key in set(itertools.chain.from_iterable(present))
        )
        return "struct" if is_struct else "map"

    def _find_stored_container(self, cells: list[Any], name: str, depth: int) -> str | None:
        specification = self._get_specification()
        types, map_paths = specification.get_column_types(), specification.get_map_paths()
        for column in [name] if name in types else list_struct_fields(name, types):
            containers = split_type(types[column])[0]
            container = containers[depth] if depth < len(containers) else None
            if column == name:
                return container
            if container != "map":
                continue
            map_index = containers[:depth].count("map")
            if column in map_paths:
                return container if map_paths[column][map_index] == name else None
            objects = [cell for cell in cells if isinstance(cell, Mapping)]
            columns = get_model_columns(specification)
            return container if columns.infer_struct_depth(objects, name, map_index) else None
        return None


def _split_fields(cells: list[Any], name: str) -> dict[str, list[Any]]:
    """Keys that have one normalized name are one field."""
    structs: list[Any] = [{} if cell is None else cell for cell in cells]
    if not {dict}.issuperset(map(type, structs)):
        structs = _require_container(
            structs, name, "struct", lambda cell: isinstance(cell, Mapping)
        )
    keys = dict.fromkeys(itertools.chain.from_iterable(structs))
    validate_column_count(len(keys))
    fields: dict[str, list[Any]] = {}
    for key in keys:
        values = [struct.get(key) for struct in structs]
        if (others := fields.setdefault(normalize_name(str(key)), values)) is values:
            continue
        for index, value in enumerate(values):
            if value is not None and others[index] is not None:
                raise InvalidInputError(f"column {name!r} has {key!r} twice, ignoring case")
            others[index] = others[index] if value is None else value
    return fields


def _list_items(cells: list[Any], name: str, container: str) -> list[Any]:
    """Return the elements or the entries of each cell."""
    items = [() if cell is None else cell for cell in cells]
    if container == "map":
        items = _require_container(
            items, name, container, lambda cell: list_map_entries(cell) is not None
        )
        return list(map(list_map_entries, items))
    if not {list, tuple, np.ndarray}.issuperset(map(type, items)):
        items = _require_container(items, name, container, lambda cell: is_list_cell(cell, False))
    return items


def _require_container(
    cells: list[Any], name: str, container: str, is_valid: Callable[[Any], bool]
) -> list[Any]:
    """Return cells, with an empty container for each cell of another type that has no value."""
    invalid = list(itertools.filterfalse(is_valid, cells))
    for cell in itertools.filterfalse(is_empty_cell, invalid):
        raise InvalidInputError(
            f"column {name!r} has a cell of the type {type(cell).__name__}; expected a {container} "
            "in every row, or list it in --ignore-columns"
        )
    empty: Any = {} if container == "struct" else ()
    return [cell if is_valid(cell) else empty for cell in cells] if invalid else cells


def _concatenate_lists(lists: list[Any], name: str) -> Any:
    """Return a result of convert_column. The dtype of an empty array decides nothing."""
    lists = list(filter(len, lists))
    if set(map(type, lists)) == {np.ndarray} and len({(a.dtype, a.shape[1:]) for a in lists}) == 1:
        return convert_column(np.concatenate(lists), name)
    return convert_lossless_cells(list(itertools.chain.from_iterable(lists)))
