"""Reads the extra labels and the attributes of a table, which decide no margin."""

import dataclasses
from collections.abc import Mapping
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from dualgap.errors import InvalidInputError, InvalidRowError
from dualgap.formats.source import ReadRequest
from dualgap.formats.tables.arrow_types import decode_cells
from dualgap.formats.tables.category_bytes import encode_cells
from dualgap.formats.tables.cells import convert_numbers, convert_required_numbers
from dualgap.formats.tables.kinds import is_fractional
from dualgap.formats.tables.table_schema import TableSchema, format_names
from dualgap.formats.text import quote_text
from dualgap.migrations.hashing.categories import format_category
from dualgap.migrations.hashing.cells import encode_texts
from dualgap.rows.packed import layout
from dualgap.rows.sparse_rows import Attribute, Rows
from dualgap.schema.attribute_values import decode_value
from dualgap.schema.column_types import NULL_TEXT
from dualgap.schema.limits import MAX_MAGNITUDE
from dualgap.schema.specification import ExtraColumns, FeatureSpecification, merge_extra_columns

MAX_ATTRIBUTE_BYTE_COUNT, UUID_BYTE_COUNT = 255, 16
# A block also has the label and the time.
MAX_EXTRA_COLUMN_COUNT = min(layout.MAX_LABEL_COUNT, layout.MAX_ATTRIBUTE_COUNT) - 1


def resolve_extra_columns(
    schema: TableSchema, request: ReadRequest
) -> ExtraColumns | msgspec.UnsetType:
    """Add the stated columns to the stored ones. A file may lack these if columns are optional."""
    options = request.options
    if request.model_specification:
        labels, attributes = msgspec.structs.astuple(request.extra_columns)
        purpose = "--negative-sampling-rate, which describes the first label"
        return merge_extra_columns(
            ExtraColumns(
                tuple(schema.find_column(name, purpose) for name in labels),
                tuple(schema.find_column(name, "--where") for name in attributes),
            )
        )
    columns = merge_extra_columns(
        request.known_specification.extra_columns,
        ExtraColumns(
            tuple(schema.find_columns(options.extra_label_columns, "--extra-label-columns")),
            tuple(schema.find_columns(options.attribute_columns, "--attribute-columns")),
        ),
    )
    if not columns:
        return msgspec.UNSET
    if max(len(columns.labels), len(columns.attributes)) > MAX_EXTRA_COLUMN_COUNT:
        raise InvalidInputError(
            f"--extra-label-columns and --attribute-columns are each limited to "
            f"{MAX_EXTRA_COLUMN_COUNT} columns per dataset"
        )
    names = columns.list_names()
    absent = [name for name in names if name not in schema.names]
    if absent and not request.has_optional_columns:
        raise InvalidInputError(
            f"the file lacks the dataset's extra labels or attributes {format_names(absent)}; with "
            "--feature-columns, an absent column is missing in every row"
        )
    if repeated := [name for name in names if schema.names.count(name) > 1]:
        raise InvalidInputError(
            f"these columns occur more than once, ignoring case: {format_names(repeated)}"
        )
    return columns


def convert_targets(
    columns: Mapping[str, Any],
    label_column: str,
    weight_column: str | None,
    request: ReadRequest,
    has_decimal_comma: bool = False,
) -> tuple[NDArray[np.float64], NDArray[np.float64] | None]:
    """Return the labels and the weights. A row without a model's extra label has the weight 0."""
    is_extra = request.model_specification and (
        label_column in request.stored_roles.extra_label_columns
    )
    convert_labels = convert_numbers if is_extra else convert_required_numbers
    labels, weights = convert_labels(columns[label_column], label_column, has_decimal_comma), None
    if weight_column is not None:
        weights = convert_required_numbers(columns[weight_column], weight_column, has_decimal_comma)
    if is_extra and (is_missing := np.isnan(labels)).any():
        labels = np.where(is_missing, (request.class_labels or (0.0,))[0], labels)
        weights = np.where(is_missing, 0.0, 1.0 if weights is None else weights)
    return labels, weights


def add_extra_columns(
    rows: Rows,
    columns: Mapping[str, Any],
    specification: FeatureSpecification,
    weights: NDArray[np.float64] | None,
    has_decimal_comma: bool = False,
) -> Rows:
    """columns and weights still have the rows of weight 0, which rows omits."""
    if not (names := specification.extra_columns):
        return rows
    kept = slice(None) if weights is None else weights > 0

    def convert_labels(name: str) -> NDArray[np.float64]:
        if name not in columns:
            return np.full(rows.row_count, np.nan)
        labels = convert_numbers(columns[name], name, has_decimal_comma) + 0.0  # Replaces -0.0.
        if (is_invalid := abs(labels) > MAX_MAGNITUDE).any():
            row = int(is_invalid.argmax())
            raise InvalidRowError(
                f"column {quote_text(name)} has the label {labels[row]:g}, whose magnitude "
                f"exceeds {MAX_MAGNITUDE:g}",
                row,
            )
        return labels[kept]

    def convert_attribute(name: str) -> Attribute:
        if name not in columns:
            return Attribute((b"",), np.zeros(rows.row_count, np.int32))
        values, indices = _encode_attribute(columns[name], name, specification)
        return Attribute(values, indices[kept])

    return dataclasses.replace(
        rows,
        extra_labels=tuple(map(convert_labels, names.labels)),
        attributes=tuple(map(convert_attribute, names.attributes)),
    )


def _encode_attribute(cells: Any, name: str, specification: FeatureSpecification) -> Attribute:
    """A value is the name of its group. Only the distinct cells are converted."""
    if cells.null_count == len(cells):
        return Attribute((b"",), np.zeros(len(cells), np.int32))
    if pa.types.is_dictionary(cells.type):  # Its dictionary may have values that no row has.
        encoded = cells.indices.dictionary_encode(null_encoding="encode")
        distinct = cells.dictionary.take(encoded.dictionary)
    else:
        cells = _decode_scalars(cells, name, "--attribute-columns")
        encoded = cells.dictionary_encode(null_encoding="encode")
        distinct = encoded.dictionary
    positions = encoded.indices.to_numpy()
    if len(distinct) > layout.MAX_ATTRIBUTE_VALUE_COUNT:
        raise InvalidInputError(
            f"attribute column {quote_text(name)} has over {layout.MAX_ATTRIBUTE_VALUE_COUNT:,} "
            "distinct values"
        )
    try:
        groups = encode_groups({name: distinct}, name, None, specification)
        texts = groups.dictionary_decode().cast(pa.binary()).fill_null(b"").to_pylist()
        for index, text in enumerate(texts):
            if len(text) > MAX_ATTRIBUTE_BYTE_COUNT:
                limit = f"over {MAX_ATTRIBUTE_BYTE_COUNT} bytes"
                raise InvalidRowError(f"attribute column {quote_text(name)} has {limit}", index)
    except InvalidRowError as error:
        raise InvalidRowError(str(error), int((positions == error.row_index).argmax())) from None
    ranks: dict[bytes, int] = {}
    indices = np.array([ranks.setdefault(text, len(ranks)) for text in texts], np.int32)
    return Attribute(tuple(ranks), indices[positions])


def _decode_scalars(cells: Any, name: str, option: str) -> Any:
    cells = decode_cells(cells, name)
    if pa.types.is_nested(cells.type):
        raise InvalidInputError(f"{option} needs one value per row, but {name!r} is {cells.type}")
    return cells


def _format_binary_uuids(cells: Any) -> Any:
    """Give the 16 bytes of a UUID the text that its group has in a dataset."""
    if cells.type not in (pa.binary(), pa.large_binary(), pa.binary(UUID_BYTE_COUNT)):
        return cells
    encoded = cells.dictionary_encode()
    values = [
        decode_value(value).encode() if len(value) == UUID_BYTE_COUNT else value
        for value in encoded.dictionary.to_pylist()
    ]
    return pa.array(values, pa.binary()).take(encoded.indices)


def encode_groups(
    columns: Mapping[str, Any],
    name: str | None,
    weights: NDArray[np.float64] | None,
    specification: FeatureSpecification,
) -> Any:
    """Return Batch.groups, which like Batch.rows omits the rows of weight 0.

    Strings and text with a fraction, such as the version 17.10, are groups as they are. In other
    text, the spellings of one value are one group.
    """
    if name is None:
        return None
    cells = _decode_scalars(columns[name], name, "--group-by")
    try:
        return _encode_groups(cells, name, weights, specification.get_attribute_types().get(name))
    except InvalidInputError:
        if name in specification.get_column_types():
            raise
        # No weight depends on a type in attribute_types, so it refuses no cell.
        return _encode_groups(cells, name, weights, None)


def _encode_groups(
    cells: Any, name: str, weights: NDArray[np.float64] | None, column_type: str | None
) -> Any:
    if column_type != "integer" and cells.type in (pa.string(), pa.large_string()):
        column_type = "string"
    if column_type in ("string", "integer"):
        encoded = encode_cells(cells, name, column_type).fill_null(b"").dictionary_encode()
        texts, positions = encoded.dictionary.cast(pa.binary()), encoded.indices.to_numpy()
        texts = pc.if_else(pc.equal(texts, NULL_TEXT.encode()), b"", texts).view(pa.string())
    else:
        is_text = cells.type == pa.binary()
        distinct, positions = encode_texts(_format_binary_uuids(cells), name, version=2)
        names = (
            text if is_text and is_fractional(text) else format_category(text, version=2)
            for text in distinct.to_pylist()
        )
        texts = pa.array(names, pa.string())
    return pa.DictionaryArray.from_arrays(
        positions if weights is None else positions[weights > 0], texts
    )
