"""Feature hashing of table columns. docs/hashing.md defines it and lists test vectors."""

from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray
from xxhash import xxh64_intdigest

from dualgap.errors import InvalidInputError, InvalidRowError
from dualgap.formats.tables.arrow_types import decode_cells, get_container, split_container
from dualgap.formats.tables.category_bytes import encode_cells, get_scalar_type
from dualgap.formats.tables.cells import (
    compute_portable_log1p,
    convert_numbers,
    convert_required_numbers,
)
from dualgap.formats.tables.hashing_kernels import cross_keys, hash_cells, interleave_fields
from dualgap.formats.tables.python_cells import list_features, validate_cross_size
from dualgap.formats.text import quote_text
from dualgap.migrations.hashing.tables import hash_legacy_columns
from dualgap.rows.normalization import find_row, normalize_rows
from dualgap.rows.sparse_rows import Rows
from dualgap.schema.column_types import nest_type, split_type
from dualgap.schema.limits import MAX_CROSS_FEATURE_COUNT
from dualgap.schema.specification import FIRST_TYPED_VERSION, FeatureSpecification


class ObjectColumn(NamedTuple):
    """Python objects in place of an Arrow array. path selects a field of the structs in them."""

    cells: Sequence[Any]
    path: str = ""


class _Features(NamedTuple):
    """The features of one column or cross, as CSR arrays. A missing cell may have the value 0."""

    offsets: NDArray[np.int64]
    keys: NDArray[np.uint64]
    values: NDArray[np.float64]


def hash_columns(
    columns: Mapping[str, Any],
    specification: FeatureSpecification,
    labels: NDArray[np.float64],
    weights: NDArray[np.float64] | None = None,
    class_labels: tuple[float, float] | None = None,
    has_decimal_comma: bool = False,
) -> Rows:
    """Convert Arrow arrays of equal length, keyed by normalized name. Collisions are summed."""
    hashing, base_margins = specification.hashing, None
    assert hashing
    if name := specification.offset_column:
        base_margins = convert_required_numbers(columns[name], name, has_decimal_comma)
    if hashing.version < FIRST_TYPED_VERSION:
        entries = hash_legacy_columns(columns, hashing, len(labels), has_decimal_comma)
    else:
        fields = [field for _, field in hash_fields(columns, specification, has_decimal_comma)]
        entries = _merge_fields(fields, len(labels), hashing.modulus)
    return normalize_rows(*entries, labels, weights, class_labels, base_margins)[0]


def hash_fields(
    columns: Mapping[str, Any], specification: FeatureSpecification, has_decimal_comma: bool
) -> list[tuple[tuple[str, ...], _Features]]:
    """Return the column names and the features of each column and cross."""
    hashing = specification.hashing
    assert hashing
    features = {}
    for name, column_type in specification.get_column_types().items():
        if name not in columns:  # An optional column is missing in every row.
            continue
        key = xxh64_intdigest(name.encode(), hashing.seed)
        features[name] = _hash_column(columns[name], name, column_type, key, has_decimal_comma)
        if hashing.numeric_transform == "log" and name in hashing.numeric_columns:
            values = features[name].values
            np.copysign(compute_portable_log1p(np.abs(values)), values, out=values)
    names = *hashing.numeric_columns, *hashing.categorical_columns
    return [((name,), features[name]) for name in names if name in features] + [
        (cross, _cross_features([features[name] for name in cross], cross))
        for cross in hashing.crosses
        if features.keys() >= set(cross)
    ]


def _hash_column(
    column: Any, name: str, column_type: str, key: int, has_decimal_comma: bool
) -> _Features:
    if isinstance(column, ObjectColumn):
        return _hash_objects(column, name, column_type, key)
    containers, scalar_type = split_type(column_type)
    cells, offsets = column, np.arange(len(column) + 1)
    keys = np.full(len(column), key, np.uint64)
    try:
        for depth, container in enumerate(containers):
            cells = decode_cells(cells, name)
            if get_container(cells.type) != container:
                if _has_typed_value(cells):
                    raise InvalidInputError(
                        f"column {quote_text(name)} has the type {cells.type}; expected "
                        + nest_type(containers[depth:], scalar_type)
                    )
                break
            element_offsets, map_keys, elements = split_container(cells)
            lengths = np.diff(element_offsets)
            cells, offsets, keys = elements, element_offsets[offsets], keys.repeat(lengths)
            if map_keys is None and scalar_type == "number":
                map_keys = pa.array(np.arange(len(keys)) - element_offsets[:-1].repeat(lengths))
            if map_keys is not None:
                keys = hash_categories(map_keys, name, "string", keys)[0]
        else:
            if scalar_type != "number":
                return _Features(offsets, *hash_categories(cells, name, scalar_type, keys))
            if cells.null_count == len(cells):
                return _Features(offsets, keys, np.zeros(len(keys)))
            numbers = convert_numbers(cells, name, has_decimal_comma)
            return _Features(offsets, keys, np.where(np.isnan(numbers), 0, numbers))
    except InvalidRowError as error:  # Its row_index counts elements.
        raise InvalidRowError(str(error), find_row(offsets, error.row_index)) from None
    return _hash_objects(ObjectColumn(column.to_pylist()), name, column_type, key)  # JSON or nulls.


def _has_typed_value(cells: Any) -> bool:
    is_text = get_scalar_type(cells.type) == "string"
    return not is_text and cells.is_null(nan_is_null=True).false_count > 0


def hash_categories(
    cells: Any, name: str, scalar_type: str, seeds: NDArray[np.uint64]
) -> tuple[NDArray[np.uint64], NDArray[np.float64]]:
    cells = encode_cells(cells, name, scalar_type)
    _, offset_buffer, content_buffer = cells.buffers()
    offsets = np.frombuffer(memoryview(offset_buffer or b"").toreadonly(), np.int64)
    content = np.frombuffer(memoryview(content_buffer or b"").toreadonly(), np.uint8)
    keys, values = hash_cells(offsets[cells.offset :], content, seeds)
    if cells.null_count:
        values *= cells.is_valid().to_numpy(zero_copy_only=False)
    return keys, values


def _hash_objects(column: ObjectColumn, name: str, column_type: str, key: int) -> _Features:
    offsets, features = [0], list[tuple[int, float]]()
    for row, cell in enumerate(column.cells):
        try:
            features += list_features(cell, name, column_type, key, column.path)
        except InvalidInputError as error:
            raise InvalidRowError(str(error), row) from None
        offsets.append(len(features))
    keys = np.array([key for key, _ in features], np.uint64)
    return _Features(np.array(offsets), keys, np.array([value for _, value in features], float))


def _cross_features(columns: list[_Features], names: tuple[str, ...]) -> _Features:
    (offsets, keys), *others = present = [_select_present_keys(column) for column in columns]
    counts = np.prod([np.diff(offsets) for offsets, _ in present], axis=0, dtype=np.float64)
    for row in np.flatnonzero(counts > MAX_CROSS_FEATURE_COUNT)[:1].tolist():
        try:
            validate_cross_size(counts[row], names)
        except InvalidInputError as error:
            raise InvalidRowError(str(error), row) from None
    if len(others) > 1:  # The limit does not bound the partial products of a row without features.
        lengths = np.diff(offsets)
        keys = keys[(counts > 0).repeat(lengths)]
        offsets = np.append(0, np.cumsum(lengths * (counts > 0)))
    for other_offsets, other_keys in others:
        crossed_offsets = np.append(0, np.cumsum(np.diff(offsets) * np.diff(other_offsets)))
        keys = cross_keys(offsets, keys, other_offsets, other_keys, int(crossed_offsets[-1]))
        offsets = crossed_offsets
    return _Features(offsets, keys, np.ones(len(keys)))


def _select_present_keys(features: _Features) -> tuple[NDArray[np.int64], NDArray[np.uint64]]:
    if (is_present := features.values != 0).all():
        return features.offsets, features.keys
    return np.append(0, is_present.cumsum())[features.offsets], features.keys[is_present]


def _merge_fields(
    fields: list[_Features], row_count: int, modulus: int
) -> tuple[NDArray[np.int64], NDArray[np.int32], NDArray[np.float64]]:
    offsets, start = np.empty((len(fields), row_count + 1), np.int64), 0
    for field, field_offsets in zip(fields, offsets, strict=True):
        np.add(field.offsets, start, out=field_offsets)
        start += len(field.keys)
    keys = np.concatenate([np.empty(0, np.uint64), *(field.keys for field in fields)])
    values = np.concatenate([np.empty(0), *(field.values for field in fields)])
    return interleave_fields(offsets, keys, values, modulus)
