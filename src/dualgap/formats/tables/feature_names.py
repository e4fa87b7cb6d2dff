"""Finds the columns and values that a batch of a table hashes to given indices."""

from collections import Counter
from collections.abc import Iterator, Mapping
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray
from xxhash import xxh64_intdigest

from dualgap.formats.tables.arrow_types import decode_cells
from dualgap.formats.tables.category_bytes import encode_cells
from dualgap.formats.tables.columns import get_hashing
from dualgap.formats.tables.hashing import hash_fields
from dualgap.formats.tables.python_cells import list_features
from dualgap.migrations.hashing.cells import encode_categories
from dualgap.migrations.hashing.tables import hash_legacy_columns
from dualgap.schema.column_types import FLOAT_TYPES, hash_category, split_type
from dualgap.schema.specification import FIRST_TYPED_VERSION, FeatureSpecification

Columns = Mapping[str, Any]


class FeatureName(NamedTuple):
    """values has one text for each of columns, and none for a scalar numeric column."""

    columns: tuple[str, ...] = ()
    values: tuple[str, ...] = ()


def count_features(
    columns: Columns,
    has_decimal_comma: bool,
    specification: FeatureSpecification,
    indices: NDArray[Any],
    name_cache: dict[int, FeatureName],
) -> Iterator[tuple[int, FeatureName, int]]:
    """Yield the index, the name and the row count of each feature that has one of indices.

    name_cache maps 64-bit keys to names. Another thread may clear it.
    """
    hashing = get_hashing(specification)
    if hashing.version < FIRST_TYPED_VERSION:
        yield from _count_legacy_features(columns, has_decimal_comma, specification, indices)
        return
    types = specification.get_column_types()
    for names, (offsets, keys, values) in hash_fields(columns, specification, has_decimal_comma):
        field_indices = (keys % np.uint64(hashing.modulus)).view(np.int64)
        entries = np.flatnonzero(_match_indices(field_indices, indices) & (values != 0))
        rows = offsets.searchsorted(entries, "right") - 1
        _, first, ranks = np.unique(keys[entries], return_index=True, return_inverse=True)
        pairs = np.sort(ranks * len(offsets) + rows)  # A list may repeat a value within a row.
        row_counts = np.bincount(pairs[np.diff(pairs, prepend=-1) != 0] // len(offsets))
        for entry, row, row_count in zip(entries[first], rows[first], row_counts, strict=True):
            key = int(keys[entry])
            if not (feature_name := name_cache.get(key)):
                cells = [
                    _name_features(columns[name][row : row + 1], name, types[name], hashing.seed)
                    for name in names
                    if types[name] != "number"
                ]
                texts = _select_texts(cells, key, entry - offsets[row])
                feature_name = name_cache[key] = FeatureName(names, texts)
            yield int(field_indices[entry]), feature_name, int(row_count)


def _match_indices(candidates: NDArray[Any], indices: NDArray[Any]) -> NDArray[np.bool_]:
    """np.isin would sort candidates."""
    return np.asarray(pc.is_in(candidates, pa.array(indices)))


def _select_texts(cells: list[list[tuple[int, str]]], key: int, position: int) -> tuple[str, ...]:
    """A cross has its features in the order of the Cartesian product; position is that of key."""
    if len(cells) < 2:
        return tuple(dict(cell)[key] for cell in cells)
    positions = np.unravel_index(position, [*map(len, cells)])
    return tuple(cell[index][1] for cell, index in zip(cells, positions, strict=True))


def _name_features(cells: Any, name: str, column_type: str, seed: int) -> list[tuple[int, str]]:
    """Return the key and the text of each feature of the only cell in cells."""
    containers, scalar_type = split_type(column_type)
    column_key = xxh64_intdigest(name.encode(), seed)
    if not containers:
        content = encode_cells(cells, name, scalar_type)[0].as_py()
        return [(hash_category(content, column_key), _format_content(content, scalar_type))]
    contents: dict[int, tuple[bytes, ...]] = {column_key: ()}

    def record_content(content: bytes, parent_key: int) -> int:
        key = hash_category(content, parent_key)
        contents[key] = *contents[parent_key], content
        return key

    cell, features = decode_cells(cells, name)[0].as_py(), []
    for key, _ in list_features(cell, name, column_type, column_key, hash_content=record_content):
        *path, content = contents[key]
        texts = [_format_content(part, "string") for part in path]
        features.append((key, "=".join([*texts, _format_content(content, scalar_type)])))
    return features


def _format_content(content: bytes, scalar_type: str) -> str:
    """Return text that is parsed into content, or hexadecimal digits if it is not UTF-8."""
    try:
        text = content.decode()
    except UnicodeError:
        return "0x" + content.hex()
    if scalar_type == "boolean":
        return {"0": "false", "1": "true"}.get(text, text)
    if content.removeprefix(b"-").isdigit() and scalar_type in FLOAT_TYPES:
        return str(np.int64(text).view(np.float64).astype(scalar_type))
    if content.removeprefix(b"-").isdigit() and scalar_type == "timestamp":
        seconds, nanoseconds = divmod(int(text), 10**9)
        return f"{np.datetime64(seconds, 's')}.{nanoseconds:09}".rstrip("0").rstrip(".") + "Z"
    return text


def _count_legacy_features(
    columns: Columns,
    has_decimal_comma: bool,
    specification: FeatureSpecification,
    indices: NDArray[Any],
) -> Iterator[tuple[int, FeatureName, int]]:
    hashing, row_count = get_hashing(specification), len(next(iter(columns.values())))
    _, all_indices, values = hash_legacy_columns(columns, hashing, row_count, has_decimal_comma)
    is_selected = _match_indices(all_indices, indices) & (values != 0)
    fields = [*zip((*hashing.numeric_columns, *hashing.categorical_columns)), *hashing.crosses]
    for field, names in enumerate(fields):
        rows = np.flatnonzero(is_selected[field :: len(fields)])
        cells = [all_indices[field :: len(fields)][rows].tolist()]
        for name in names if len(rows) and field >= len(hashing.numeric_columns) else ():
            texts, positions = encode_categories(
                columns[name], name, hashing.version, has_decimal_comma
            )
            cells.append(texts.take(positions[rows]).to_pylist())
        for (index, *texts), count in Counter(zip(*cells, strict=True)).items():
            yield index, FeatureName(names, tuple(texts)), count
