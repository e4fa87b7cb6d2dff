"""Reduces Arrow's types to scalars, lists and maps."""

from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from dualgap.errors import InvalidInputError
from dualgap.schema.column_types import NULL_TEXT
from dualgap.schema.specification import list_parent_names

LIST_TYPES = (
    pa.ListType,
    pa.LargeListType,
    pa.FixedSizeListType,
    pa.ListViewType,
    pa.LargeListViewType,
)
# The type of each one's offsets.
TEXT_TYPES = dict.fromkeys((pa.string(), pa.binary()), "int32")
TEXT_TYPES |= dict.fromkeys((pa.large_string(), pa.large_binary()), "int64")
EXTENSION_NAME_KEY = b"ARROW:extension:name"
UUID_HYPHEN_POSITIONS = [8, 12, 16, 20]  # Among the 32 hexadecimal digits.


def normalize_name(name: str) -> str:
    return name.strip().lower()


def decode_cells(cells: Any, name: str) -> Any:
    """Expand dictionaries, which may be longer than the batch, and the types that lack kernels."""
    cell_type = cells.type
    if pa.types.is_dictionary(cell_type):
        return decode_cells(cells.dictionary, name).take(cells.indices)
    if pa.types.is_run_end_encoded(cell_type):
        return decode_cells(pc.run_end_decode(cells), name)
    if isinstance(cell_type, pa.BaseExtensionType):
        refuse_pandas_extension(pa.field(name, cell_type))
        if cell_type.extension_name == "arrow.uuid":
            return _format_uuids(cells.storage)
        if cell_type.extension_name == "arrow.bool8":
            return cells.storage.cast(pa.bool_())
        return decode_cells(cells.storage, name)
    if pa.types.is_decimal(cell_type) and cell_type.bit_width < 128:
        return cells.cast(pa.decimal128(cell_type.precision, cell_type.scale))
    if pa.types.is_string_view(cell_type):
        return cells.cast(pa.large_string())
    return cells.cast(pa.large_binary()) if pa.types.is_binary_view(cell_type) else cells


def refuse_pandas_extension(field: Any) -> None:
    """Periods and intervals are stored as numbers, which would have other keys than their text."""
    if extension_name := _get_pandas_extension(field):
        raise InvalidInputError(
            f"column {field.name!r} has the unsupported type {extension_name}; convert it with "
            "astype(str), or list it in --ignore-columns"
        )


def _get_pandas_extension(field: Any) -> str:
    """The name is in the metadata unless pandas has registered its types in this process."""
    stored_name = (field.metadata or {}).get(EXTENSION_NAME_KEY, b"").decode(errors="replace")
    name: str = getattr(field.type, "extension_name", stored_name)
    return name if name.startswith("pandas.") else ""


def _format_uuids(cells: Any) -> Any:
    content = np.frombuffer(cells.buffers()[1] or b"", np.uint8)[16 * cells.offset :]
    digits = np.frombuffer(content[: 16 * len(cells)].data.hex().encode(), np.uint8)
    text = np.insert(digits.reshape(-1, 32), UUID_HYPHEN_POSITIONS, ord("-"), axis=1)
    texts = pa.Array.from_buffers(pa.binary(36), len(cells), [None, pa.py_buffer(text.tobytes())])
    return pc.if_else(cells.is_valid(), texts, None).cast(pa.large_string())


def _view_buffer(cells: Any, index: int, dtype: Any) -> NDArray[Any]:
    """The result is read-only, because Numba would compile a kernel again for a writable one."""
    content = memoryview(cells.buffers()[index] or b"").toreadonly()
    return np.frombuffer(content, dtype, content.nbytes // np.dtype(dtype).itemsize)


def view_values(cells: Any) -> NDArray[Any]:
    """Return an array of integers without a copy. A null has any value."""
    return _view_buffer(cells, 1, str(cells.type))[cells.offset : cells.offset + len(cells)]


def view_contents(cells: Any) -> tuple[NDArray[Any], NDArray[np.uint8]]:
    """Return the offsets and the bytes of an array of one of TEXT_TYPES."""
    offsets = _view_buffer(cells, 1, TEXT_TYPES[cells.type])[cells.offset :][: len(cells) + 1]
    offsets = offsets if len(cells) else np.frombuffer(bytes(8), np.int64)
    return offsets, _view_buffer(cells, 2, np.uint8)


def exclude_nulls(values: NDArray[Any], cells: Any) -> NDArray[Any]:
    """Set the finite value or the flag of each null cell to 0, in place."""
    if cells.null_count:
        bitmap, stop = _view_buffer(cells, 0, np.uint8), cells.offset + len(cells)
        values *= np.unpackbits(bitmap, None, stop, "little")[cells.offset :].view(bool)
    return values


def get_container(cell_type: Any) -> str | None:
    if pa.types.is_map(cell_type):
        return "map"
    return "list" if isinstance(cell_type, LIST_TYPES) else None


def get_list_lengths(lists: Any) -> Any:
    lengths = pc.list_value_length(lists)
    return (lengths.fill_null(0) if lengths.null_count else lengths).to_numpy()


def split_container(cells: Any) -> tuple[NDArray[np.int64], Any, Any]:
    """Return the offsets of lists or maps, the keys of maps or else None, and the elements."""
    if is_map := pa.types.is_map(cells.type):
        cells = cells.view(pa.list_(cells.type.field(0)))
    offsets = np.append(0, np.cumsum(get_list_lengths(cells), dtype=np.int64))
    keys, elements = cells.flatten().flatten() if is_map else (None, cells.flatten())
    return offsets, keys, elements


def list_scalars(cells: Any, name: str) -> tuple[list[str], Any]:
    """Return the containers of a column without structs, and all of its scalars."""
    containers, cells = [], decode_cells(cells, name)
    while container := get_container(cells.type):
        containers.append(container)
        cells = decode_cells(split_container(cells)[2], name)
    return containers, cells


def create_empty_array(cell_type: Any) -> Any:
    return pa.nulls(0, cell_type)


def has_values(cells: Any, name: str) -> bool:
    """Return whether a column without structs has a scalar that is not missing."""
    scalars = list_scalars(cells, name)[1]
    if scalars.null_count == len(scalars):
        return False
    if pa.types.is_integer(scalars.type):
        return True
    if scalars.type not in TEXT_TYPES:
        return bool(scalars.is_null(nan_is_null=True).false_count)
    if bytes(scalars[0].as_buffer() or b"") not in (b"", NULL_TEXT.encode()):
        return True
    missing = pa.array([None, "", NULL_TEXT], scalars.type)
    return bool(pc.is_in(scalars, missing).false_count)


def list_texts(scalars: Any) -> list[str]:
    """Return the cells of a string or binary array that are not null."""
    contents = scalars.drop_null().cast(pa.large_binary()).to_pylist()
    return [content.decode(errors="replace") for content in contents]


def flatten_structs(
    field: Any, cells: Any, placeholders: Mapping[str, Sequence[str]] | None = None
) -> Iterator[tuple[str, Any]]:
    """Yield the normalized name and the cells of each column that field consists of.

    placeholders maps columns and structs without values to the columns of nulls that replace them.
    """
    root, replaced = normalize_name(field.name), set()
    for name, column in _flatten_field(field, cells, root):
        names = [*list_struct_parents(name, root)[::-1], name] if placeholders else ()
        placeholder = next(filter((placeholders or {}).__contains__, names), None)
        if placeholder is None:
            yield name, column
        elif placeholders and placeholder not in replaced:
            replaced.add(placeholder)
            yield from dict.fromkeys(placeholders[placeholder], pa.nulls(len(cells))).items()


def list_struct_parents(name: str, root: str) -> list[str]:
    """Return the structs around name in the top-level column root, whose name may have dots."""
    return [parent for parent in list_parent_names(name) if len(parent) >= len(root)]


def _flatten_field(field: Any, cells: Any, name: str) -> Iterator[tuple[str, Any]]:
    if _get_pandas_extension(field) or not pa.types.is_struct(_get_innermost_type(cells.type)):
        yield name, cells
        return
    cells = decode_cells(cells, name)
    if pa.types.is_struct(cells.type):
        if not cells.type.num_fields:
            yield name, pa.nulls(len(cells))
        for child, child_cells in zip(cells.type, cells.flatten(), strict=True):
            yield from _flatten_field(child, child_cells, f"{name}.{normalize_name(child.name)}")
        return
    offsets, keys, elements = split_container(cells)
    for child_name, child_cells in _flatten_field(pa.field(name, elements.type), elements, name):
        if keys is None:
            yield child_name, pa.LargeListArray.from_arrays(offsets, child_cells)
        else:
            yield child_name, pa.MapArray.from_arrays(offsets, keys, child_cells)


def list_map_paths(
    cell_type: Any, name: str, paths: tuple[str, ...] = (), is_field: bool = False
) -> Iterator[tuple[str, tuple[str, ...]]]:
    """Yield the items of FeatureSpecification.map_paths for a column."""
    if pa.types.is_struct(cell_type):
        for child in cell_type:
            yield from list_map_paths(
                child.type, f"{name}.{normalize_name(child.name)}", paths, True
            )
    elif (inner_type := _get_inner_type(cell_type)) is not None:
        paths = (*paths, name) if pa.types.is_map(cell_type) else paths
        yield from list_map_paths(inner_type, name, paths, is_field)
    elif paths and is_field:
        yield name, paths


def _get_inner_type(cell_type: Any) -> Any:
    """Return the type that a list, a map or an encoding stores, and otherwise None."""
    if type(cell_type) is pa.DataType:  # Most columns have no parameters.
        return None
    attributes = "storage_type", "item_type", "value_type"
    return next((getattr(cell_type, name) for name in attributes if hasattr(cell_type, name)), None)


def _get_innermost_type(cell_type: Any) -> Any:
    """Return the type within all lists, maps and encodings, which may be a struct."""
    inner_type = _get_inner_type(cell_type)
    return cell_type if inner_type is None else _get_innermost_type(inner_type)
