"""Presents a data file of a Delta Lake or Iceberg table as the Parquet file of its live rows.

That file has the snapshot's columns, under their current names, and the partition values.
"""

from collections.abc import Iterator, Sequence
from datetime import time
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from dualgap.errors import InvalidInputError
from dualgap.formats.parquet_file import RetryingParquetFile
from dualgap.formats.tables.arrow_types import (
    create_empty_array,
    decode_cells,
    get_container,
    split_container,
)
from dualgap.formats.tables.category_bytes import get_scalar_type
from dualgap.formats.tables.cells import combine_chunks
from dualgap.lake.deletes import read_deleted_positions
from dualgap.lake.snapshots import LakeFile, create_feature_error

FIELD_ID_KEY = b"PARQUET:field_id"
DELTA_ID_KEY, DELTA_NAME_KEY = b"delta.columnMapping.id", b"delta.columnMapping.physicalName"


class LakeParquetFile(RetryingParquetFile):
    """metadata and read_dictionary refer to the stored columns and rows."""

    def __init__(self, stream: Any, lake_file: LakeFile, **options: Any) -> None:
        super().__init__(stream, **options)
        self._lake_schema, data_file = lake_file.schema, lake_file.data_file
        if stream.size() != data_file.byte_count:
            raise InvalidInputError(
                f"the file has {stream.size()} bytes, but the table's log states "
                f"{data_file.byte_count}"
            )
        self._deletes, self._constants = data_file.deletes, data_file.decode_partition_values()
        self._absent_values = data_file.decode_absent_values()
        self._schema = pa.ipc.read_schema(pa.py_buffer(lake_file.schema.content))
        self._stored_schema = super().schema_arrow
        self._stored_fields = {
            field.name: self._stored_schema.field(index)
            for field, index in self._match_fields(self._schema, self._stored_schema)
            if index is not None and field.name not in self._constants
        }

    @property
    def schema_arrow(self) -> Any:
        columns = {field.name: create_empty_array(field.type) for field in self._stored_schema}
        projected = self._project_table(pa.table(columns), self._schema.names)
        return projected.schema.with_metadata(self._stored_schema.metadata or {})

    def get_stored_names(self, names: Sequence[str]) -> list[str]:
        """Omit the partition columns, and those that were added after the file was written."""
        return [self._stored_fields[name].name for name in names if name in self._stored_fields]

    def list_column_mapping(self) -> list[tuple[str, ...]]:
        """It changes when a stored column is renamed, dropped or converted, not by a new one."""
        return sorted(self._list_leaves(self._schema, self._stored_schema))

    def count_rows(self, indices: Sequence[int]) -> int:
        return int(np.count_nonzero(self._create_mask(indices)))

    def read_row_groups(self, indices: Sequence[int], names: Sequence[str], **options: Any) -> Any:
        table = super().read_row_groups(indices, self._select_stored_names(names), **options)
        if len(mask := self._create_mask(indices)) != len(table):
            raise InvalidInputError(f"the file is corrupt: found {len(table)} of {len(mask)} rows")
        return self._project_table(table.filter(mask) if self._deletes else table, names)

    def iter_batches(
        self, size: int, indices: Sequence[int] | None, names: Sequence[str], *arguments: Any
    ) -> Iterator[Any]:
        mask = self._create_mask(indices or range(self.num_row_groups)) if self._deletes else None
        stored_names = self._select_stored_names(names)
        for batch in super().iter_batches(size, indices, stored_names, *arguments):
            if mask is not None:
                batch, mask = batch.filter(mask[: len(batch)]), mask[len(batch) :]
            if len(batch):
                yield from self._project_table(pa.table(batch), names).to_batches()

    def _select_stored_names(self, names: Sequence[str]) -> list[str]:
        """One stored column gives the row count if all of names are constant."""
        return self.get_stored_names(names) or self._stored_schema.names[:1]

    def _create_mask(self, indices: Sequence[int]) -> NDArray[np.bool_]:
        """Return whether each row of these consecutive row groups is live."""
        indices = indices or [-1]
        counts = [self.metadata.row_group(index).num_rows for index in range(indices[-1] + 1)]
        start, stop = sum(counts[: indices[0]]), sum(counts)
        positions, mask = read_deleted_positions(self._deletes), np.ones(stop - start, bool)
        if len(positions) and not 0 <= positions[0] <= positions[-1] < self.metadata.num_rows:
            raise InvalidInputError(
                f"the table's log deletes the positions {positions[0]} to {positions[-1]}, but the "
                f"file has {self.metadata.num_rows} rows"
            )
        mask[positions[slice(*positions.searchsorted([start, stop]))] - start] = False
        return mask

    def _project_table(self, table: Any, names: Sequence[str]) -> Any:
        def project_column(field: Any) -> Any:
            if stored := self._stored_fields.get(field.name):
                return self._project_cells(combine_chunks(table[stored.name]), field.type)
            if field.name in self._constants:
                return _repeat_value(self._constants[field.name], field.type, len(table))
            return self._create_absent_cells(field, len(table))

        return pa.table({name: project_column(self._schema.field(name)) for name in names})

    def _project_cells(self, cells: Any, cell_type: Any) -> Any:
        if pa.types.is_struct(cell_type) and pa.types.is_struct(cells.type):
            children = [
                self._create_absent_cells(field, len(cells))
                if index is None
                else self._project_cells(cells.field(index), field.type)
                for field, index in self._match_fields(cell_type, cells.type)
            ]
            return pa.StructArray.from_arrays(children, cell_type.names, mask=cells.is_null())
        container = get_container(cell_type)
        if container and container == get_container(cells.type):
            offsets, keys, elements = split_container(cells)
            elements = self._project_cells(elements, _get_element_type(cell_type))
            if keys is None:
                return pa.LargeListArray.from_arrays(offsets, elements, mask=cells.is_null())
            keys = self._project_cells(keys, cell_type.key_type)
            return pa.MapArray.from_arrays(offsets, keys, elements, mask=cells.is_null())
        is_uuid = isinstance(cell_type, pa.UuidType) != isinstance(cells.type, pa.UuidType)
        is_equivalent = _get_column_type(cells.type) == _get_column_type(cell_type) is not None
        return cells if is_equivalent and not is_uuid else cells.cast(cell_type)

    def _create_absent_cells(self, field: Any, row_count: int) -> Any:
        """A field that the file lacks has its identity partition value, and is otherwise null."""
        if pa.types.is_struct(field.type) and any(self._list_absent_leaves(field)):
            children = [self._create_absent_cells(child, row_count) for child in field.type]
            return pa.StructArray.from_arrays(children, field.type.names)
        return _repeat_value(self._absent_values.get(_get_id(field) or 0), field.type, row_count)

    def _list_absent_leaves(self, field: Any) -> Iterator[tuple[str, ...]]:
        """Like _list_leaves, for the partition values in a field that the file lacks."""
        if pa.types.is_struct(field.type):
            for child in field.type:
                yield from ((field.name, "", *leaf) for leaf in self._list_absent_leaves(child))
        elif self._absent_values.get(_get_id(field) or 0) is not None:
            yield field.name, "", _get_column_type(field.type) or ""

    def _match_fields(self, fields: Any, stored_fields: Any) -> list[tuple[Any, int | None]]:
        """Return each of the table's fields with its index among the file's, if it has one."""
        mode = self._lake_schema.mapping_mode
        names = {field.name.lower(): index for index, field in enumerate(stored_fields)}
        if mode == "name":
            return [(field, names.get(field.name.lower())) for field in fields]
        if mode == "physical_name":
            keys = (field.metadata[DELTA_NAME_KEY].decode().lower() for field in fields)
            return list(zip(fields, map(names.get, keys), strict=True))
        indices = {_get_id(field): index for index, field in enumerate(stored_fields)}
        if indices.keys() == {None}:
            if not (mapped_names := self._lake_schema.mapped_names):
                raise create_feature_error("a data file without field ids, and no name mapping")
            names = {field.name: index for index, field in enumerate(stored_fields)}
            indices = {field_id: names[name] for field_id, name in mapped_names if name in names}
        return [(field, indices.get(_get_id(field))) for field in fields]

    def _list_leaves(self, fields: Any, stored_fields: Any) -> Iterator[tuple[str, ...]]:
        """Yield the table's and the file's name at each level of a column, and then its type."""
        for field, index in self._match_fields(fields, stored_fields):
            if index is None:
                yield from self._list_absent_leaves(field)
            else:
                stored = stored_fields[index]
                cell_type, stored_type = field.type, stored.type
                while get_container(cell_type) and get_container(stored_type):
                    cell_type, stored_type = map(_get_element_type, (cell_type, stored_type))
                if pa.types.is_struct(cell_type) and pa.types.is_struct(stored_type):
                    for leaf in self._list_leaves(cell_type, stored_type):
                        yield field.name, stored.name, *leaf
                else:
                    yield field.name, stored.name, _get_column_type(cell_type) or ""


def _repeat_value(value: Any, cell_type: Any, row_count: int) -> Any:
    if value is None:
        return pa.nulls(row_count, cell_type)
    if pa.types.is_time(cell_type):  # Arrow cannot cast text to it.
        value = time.fromisoformat(value)
    cells = pa.array([value], None if isinstance(value, str) else cell_type)
    return pa.repeat(cells.cast(cell_type)[0], row_count)


def _get_id(field: Any) -> int | None:
    metadata = field.metadata or {}
    return int(text) if (text := metadata.get(FIELD_ID_KEY, metadata.get(DELTA_ID_KEY))) else None


def _get_element_type(cell_type: Any) -> Any:
    return cell_type.item_type if pa.types.is_map(cell_type) else cell_type.value_type


def _get_column_type(cell_type: Any) -> str | None:
    """Arrow types with one column type have the same features, and need no conversion."""
    return get_scalar_type(decode_cells(create_empty_array(cell_type), "").type)
