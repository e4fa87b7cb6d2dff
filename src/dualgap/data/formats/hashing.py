"""Feature hashing of table columns. docs/input.md defines it and lists test vectors."""

import itertools
from collections.abc import Collection, Mapping
from typing import Any

import mmh3
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from dualgap.data.formats.cells import (
    convert_numbers,
    convert_required_numbers,
    encode_categories,
)
from dualgap.data.formats.source import ReadRequest
from dualgap.data.normalization import normalize_rows
from dualgap.data.rows import Rows
from dualgap.data.specification import ColumnHashing


def hash_keys(keys: Collection[bytes], hashing: ColumnHashing) -> NDArray[np.uint32]:
    """Return the feature index of each key."""
    digests = map(mmh3.mmh3_32_uintdigest, keys, itertools.repeat(hashing.seed))
    return np.fromiter(digests, np.uint32, len(keys)) % np.uint32(hashing.modulus)


def hash_columns(
    columns: Mapping[str, Any],
    hashing: ColumnHashing,
    request: ReadRequest,
    has_decimal_comma: bool = False,
) -> Rows:
    """Convert Arrow arrays of equal length, keyed by normalized name. Collisions are summed."""
    row_count = len(next(iter(columns.values())))
    labels, weights = np.zeros(row_count), None
    if request.needs_labels:
        name = hashing.label_column
        labels = convert_required_numbers(columns[name], name, has_decimal_comma)
        if hashing.weight_column is not None:
            name = hashing.weight_column
            weights = convert_required_numbers(columns[name], name, has_decimal_comma)

    # Every cell becomes an entry. A missing cell has value 0, which normalize_rows drops.
    field_count = len(hashing.numeric_columns) + len(hashing.categorical_columns)
    indices = np.empty((field_count, row_count), np.int32)
    values = np.empty((field_count, row_count))
    for field, name in enumerate(hashing.numeric_columns):
        numbers = convert_numbers(columns[name], name, has_decimal_comma)
        if hashing.numeric_transform == "log":
            numbers = np.copysign(np.log1p(np.abs(numbers)), numbers)
        indices[field] = hash_keys([name.encode()], hashing)
        values[field] = np.where(np.isnan(numbers), 0, numbers)
    for field, name in enumerate(hashing.categorical_columns, len(hashing.numeric_columns)):
        categories, positions = encode_categories(columns[name], name, has_decimal_comma)
        keys = pc.binary_replace_slice(categories, 0, 0, f"{name}=").cast(pa.binary())
        indices[field] = hash_keys(keys.to_numpy(zero_copy_only=False), hashing).take(positions)
        values[field] = (pc.binary_length(categories).to_numpy() > 0).take(positions)
    offsets = np.arange(row_count + 1) * field_count
    return normalize_rows(
        offsets, indices.T.ravel(), values.T.ravel(), labels, weights, request.class_labels
    )[0]
