"""Feature hashing of table columns. docs/hashing.md defines it and lists test vectors."""

import contextlib
import math
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray
from xxhash import xxh64_intdigest

from dualgap.errors import BatchSizeError, InvalidInputError, InvalidRowError
from dualgap.formats.tables.arrow_types import (
    TEXT_TYPES,
    decode_cells,
    exclude_nulls,
    get_container,
    split_container,
    view_contents,
    view_values,
)
from dualgap.formats.tables.category_bytes import encode_cells, get_scalar_type
from dualgap.formats.tables.cells import (
    convert_numbers,
    convert_required_numbers,
)
from dualgap.formats.tables.field_merging import Field, merge_fields
from dualgap.formats.tables.hashing_kernels import (
    Flags,
    Keys,
    Offsets,
    compute_signed_log1p,
    cross_keys,
    cross_scalar_keys,
    hash_cells,
    hash_integers,
)
from dualgap.formats.tables.model_columns import ModelColumns
from dualgap.formats.tables.plain_integers import convert_integers, has_plain_integers
from dualgap.formats.tables.python_cells import INTEGER_TYPES, list_features, validate_cross_size
from dualgap.formats.text import quote_text
from dualgap.migrations.hashing.tables import hash_legacy_columns
from dualgap.rows.normalization import (
    convert_targets,
    create_rows,
    find_row,
    normalize_rows,
)
from dualgap.rows.sparse_rows import Rows
from dualgap.schema.column_types import nest_type, split_type
from dualgap.schema.limits import MAX_CROSS_FEATURE_COUNT
from dualgap.schema.specification import FIRST_TYPED_VERSION, FeatureSpecification

# A cross of lists can have 50 times as many features as its columns.
MAX_BATCH_CROSS_SIZE = 2**21


class ObjectColumn(NamedTuple):
    """Python objects in place of an Arrow array. path selects a field of the structs in them."""

    cells: Sequence[Any]
    path: str = ""
    columns: ModelColumns | None = None


def hash_columns(
    columns: Mapping[str, Any],
    specification: FeatureSpecification,
    labels: NDArray[np.float64],
    weights: NDArray[np.float64] | None = None,
    class_labels: tuple[float, float] | None = None,
    has_decimal_comma: bool = False,
) -> tuple[Rows, dict[tuple[str, ...], Field]]:
    """Convert Arrow arrays of equal length, keyed by normalized name. Collisions are summed.

    Also return the result of hash_fields, which is empty without column types.
    Raises BatchSizeError, unless there is one row.
    """
    hashing, base_margins = specification.hashing, None
    assert hashing
    if name := specification.offset_column:
        base_margins = convert_required_numbers(columns[name], name, has_decimal_comma)
    if hashing.version < FIRST_TYPED_VERSION:
        entries = hash_legacy_columns(columns, hashing, len(labels), has_decimal_comma)
        return normalize_rows(*entries, labels, weights, class_labels, base_margins)[0], {}
    fields = dict(hash_fields(columns, specification, has_decimal_comma))
    targets = convert_targets(labels, weights, base_margins)
    merged = merge_fields(list(fields.values()), len(labels), hashing.modulus)
    return create_rows(merged, targets, class_labels), fields


def flag_present_rows(fields: Mapping[tuple[str, ...], Field]) -> dict[tuple[str, ...], Flags]:
    """Tell for each field which rows have an entry of it."""
    flags, scalar_offsets = {}, None
    for names, (offsets, _, values) in fields.items():
        is_entry = values.astype(bool, copy=False)
        if offsets is scalar_offsets or (np.diff(offsets) == 1).all():
            flags[names], scalar_offsets = is_entry[offsets[0] : offsets[-1]], offsets
        else:
            counts = offsets if is_entry.all() else np.append(0, is_entry.cumsum())[offsets]
            flags[names] = np.diff(counts) > 0
    return flags


def hash_fields(
    columns: Mapping[str, Any], specification: FeatureSpecification, has_decimal_comma: bool
) -> list[tuple[tuple[str, ...], Field]]:
    """Return the column names and the features of each column and cross."""
    hashing = specification.hashing
    assert hashing
    features, row_offsets = {}, None
    for name, column_type in specification.get_column_types().items():
        if name not in columns:  # An optional column is missing in every row.
            continue
        key = xxh64_intdigest(name.encode(), hashing.seed)
        if isinstance(column := columns[name], ObjectColumn):
            features[name] = _hash_objects(column, name, column_type, key)
        else:
            row_offsets = np.arange(len(column) + 1) if row_offsets is None else row_offsets
            features[name] = _hash_column(
                column, row_offsets, name, column_type, key, has_decimal_comma
            )
        if hashing.numeric_transform == "log" and name in hashing.numeric_columns:
            offsets, keys, values = features[name]
            features[name] = Field(offsets, keys, compute_signed_log1p(values))
    names = *hashing.numeric_columns, *hashing.categorical_columns
    return [((name,), features[name]) for name in names if name in features] + [
        (cross, _cross_features([features[name] for name in cross], cross))
        for cross in hashing.crosses
        if features.keys() >= set(cross)
    ]


def _hash_column(
    column: Any, offsets: Offsets, name: str, column_type: str, key: int, has_decimal_comma: bool
) -> Field:
    """offsets are those of one cell in each row."""
    containers, scalar_type = split_type(column_type)
    cells, keys = column, np.array([key], np.uint64)  # One key may stand for all cells.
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
            cells, offsets = elements, element_offsets[offsets]
            keys = keys.repeat(lengths) if len(keys) > 1 else keys
            if map_keys is None and scalar_type == "number":
                map_keys = pa.array(np.arange(len(cells)) - element_offsets[:-1].repeat(lengths))
            if map_keys is not None:
                keys = hash_categories(map_keys, name, "string", keys)[0]
        else:
            if scalar_type != "number":
                return Field(offsets, *hash_categories(cells, name, scalar_type, keys))
            keys = np.broadcast_to(keys, len(cells))
            return Field(offsets, keys, _convert_values(cells, name, has_decimal_comma))
    except InvalidRowError as error:  # Its row_index counts elements.
        raise InvalidRowError(str(error), find_row(offsets, error.row_index)) from None
    return _hash_objects(ObjectColumn(column.to_pylist()), name, column_type, key)  # JSON or nulls.


def _has_typed_value(cells: Any) -> bool:
    is_text = get_scalar_type(cells.type) == "string"
    return not is_text and cells.is_null(nan_is_null=True).false_count > 0


def _convert_values(cells: Any, name: str, has_decimal_comma: bool) -> NDArray[np.float64]:
    """Return 0 for a missing cell."""
    if cells.null_count == len(cells):
        return np.zeros(len(cells))
    if (numbers := convert_integers(cells)) is not None:
        return exclude_nulls(numbers, cells)
    numbers = convert_numbers(cells, name, has_decimal_comma)
    return np.where(np.isnan(numbers), 0, numbers)


def hash_categories(cells: Any, name: str, scalar_type: str, seeds: Keys) -> tuple[Keys, Flags]:
    """Return the key of each cell, and whether it is present. One seed may stand for all cells."""
    is_encoded = pa.types.is_dictionary(cells.type) and 0 < len(cells.dictionary) < len(cells)
    if is_encoded and len(seeds) == 1:
        with contextlib.suppress(InvalidInputError):  # No row may have the invalid value.
            keys, is_present = hash_categories(cells.dictionary, name, scalar_type, seeds)
            positions = exclude_nulls(view_values(cells.indices).astype(np.intp), cells.indices)
            is_present = np.ones(len(cells), bool) if is_present.all() else is_present[positions]
            return keys.take(positions), exclude_nulls(is_present, cells.indices)
    if pa.types.is_signed_integer(cells.type) and scalar_type in INTEGER_TYPES:
        cells = cells if cells.type == pa.int64() else cells.cast(pa.int64())
        keys, is_present = hash_integers(view_values(cells), seeds), np.ones(len(cells), bool)
    else:
        is_verbatim = scalar_type == "string" and cells.type in TEXT_TYPES
        if not (is_verbatim or (scalar_type in INTEGER_TYPES and has_plain_integers(cells))):
            cells = encode_cells(cells, name, scalar_type)
        keys, is_present = hash_cells(*view_contents(cells), seeds)
    return keys, exclude_nulls(is_present, cells)


def _hash_objects(column: ObjectColumn, name: str, column_type: str, key: int) -> Field:
    offsets, features = [0], list[tuple[int, float]]()
    for row, cell in enumerate(column.cells):
        try:
            features += list_features(cell, name, column_type, key, column.path, column.columns)
        except InvalidInputError as error:
            raise InvalidRowError(str(error), row) from None
        offsets.append(len(features))
    keys = np.array([key for key, _ in features], np.uint64)
    is_numeric = split_type(column_type)[1] == "number"
    values = np.array([value for _, value in features], float if is_numeric else bool)
    return Field(np.array(offsets), keys, values)


def _cross_features(columns: list[Field], names: tuple[str, ...]) -> Field:
    offsets, keys, is_present = columns[0]
    if all(column.offsets is offsets for column in columns):  # Only scalar columns share them.
        for _, other_keys, is_other_present in columns[1:]:
            keys = cross_scalar_keys(keys, other_keys)
            is_present = is_present & is_other_present
        return Field(offsets, keys, is_present)
    (offsets, keys), *others = present = [_select_present_keys(column) for column in columns]
    counts = np.prod([np.diff(offsets) for offsets, _ in present], axis=0, dtype=np.float64)
    for row in np.flatnonzero(counts > MAX_CROSS_FEATURE_COUNT)[:1].tolist():
        try:
            validate_cross_size(counts[row], names)
        except InvalidInputError as error:
            raise InvalidRowError(str(error), row) from None
    if (part_count := min(len(counts), math.ceil(counts.sum() / MAX_BATCH_CROSS_SIZE))) > 1:
        raise BatchSizeError(part_count + 1)
    if len(others) > 1:  # The limit does not bound the partial products of a row without features.
        lengths = np.diff(offsets)
        keys = keys[(counts > 0).repeat(lengths)]
        offsets = np.append(0, np.cumsum(lengths * (counts > 0)))
    for other_offsets, other_keys in others:
        crossed_offsets = np.append(0, np.cumsum(np.diff(offsets) * np.diff(other_offsets)))
        keys = cross_keys(offsets, keys, other_offsets, other_keys, int(crossed_offsets[-1]))
        offsets = crossed_offsets
    return Field(offsets, keys, np.ones(len(keys), bool))


def _select_present_keys(features: Field) -> tuple[NDArray[np.int64], NDArray[np.uint64]]:
    if (is_present := features.values != 0).all():
        return features.offsets, features.keys
    return np.append(0, is_present.cumsum())[features.offsets], features.keys[is_present]
