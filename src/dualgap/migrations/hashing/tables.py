"""Hashes the text keys of table columns with MurmurHash3."""

import functools
import itertools
from collections.abc import Collection, Mapping
from typing import Any, NamedTuple

import mmh3
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from dualgap.formats.tables.cells import convert_numbers
from dualgap.formats.tables.columns import list_crossed_columns
from dualgap.formats.tables.hashing_kernels import compute_signed_log1p
from dualgap.migrations.hashing.categories import CROSS_SEPARATOR
from dualgap.migrations.hashing.cells import encode_categories
from dualgap.schema.specification import ColumnHashing


class _Keys(NamedTuple):
    """The distinct keys of a field, whether each is a feature, and the key of each row."""

    keys: Any
    is_present: NDArray[np.bool_]
    positions: NDArray[np.int32]


def hash_keys(keys: Collection[bytes], hashing: ColumnHashing) -> NDArray[np.uint32]:
    """Return the feature index of each key."""
    digests = map(mmh3.mmh3_32_uintdigest, keys, itertools.repeat(hashing.seed))
    return np.fromiter(digests, np.uint32, len(keys)) % np.uint32(hashing.modulus)


def hash_legacy_columns(
    columns: Mapping[str, Any], hashing: ColumnHashing, row_count: int, has_decimal_comma: bool
) -> tuple[NDArray[np.int64], NDArray[np.int32], NDArray[np.float64]]:
    """Return CSR arrays with unsorted indices."""
    # Every cell becomes an entry. A missing cell has value 0, which normalize_rows drops.
    fields = [(name,) for name in hashing.categorical_columns] + [*hashing.crosses]
    field_count = len(hashing.numeric_columns) + len(fields)
    indices = np.empty((field_count, row_count), np.int32)
    values = np.empty((field_count, row_count))
    for field, name in enumerate(hashing.numeric_columns):
        numbers = convert_numbers(columns[name], name, has_decimal_comma)
        numbers = np.where(np.isnan(numbers), 0, numbers)
        if hashing.numeric_transform == "log":
            compute_log1p = np.log1p if hashing.version == 1 else compute_signed_log1p
            numbers = np.copysign(compute_log1p(np.abs(numbers)), numbers)
        indices[field] = hash_keys([name.encode()], hashing)
        values[field] = numbers
    column_keys = {}
    for name in dict.fromkeys([*hashing.categorical_columns, *list_crossed_columns(hashing)]):
        texts, positions = encode_categories(
            columns[name], name, hashing.version, has_decimal_comma
        )
        keys = pc.binary_replace_slice(texts, 0, 0, f"{name}=")
        column_keys[name] = _Keys(keys, pc.binary_length(texts).to_numpy() > 0, positions)
    for field, names in enumerate(fields, len(hashing.numeric_columns)):
        keys, is_present, positions = functools.reduce(
            _cross_keys, map(column_keys.__getitem__, names)
        )
        key_bytes = keys.cast(pa.binary()).to_numpy(zero_copy_only=False)
        indices[field] = hash_keys(key_bytes, hashing).take(positions)
        values[field] = is_present.take(positions)
    return np.arange(row_count + 1) * field_count, indices.T.ravel(), values.T.ravel()


def _cross_keys(left: _Keys, right: _Keys) -> _Keys:
    pairs = pa.array(left.positions.astype(np.int64) << 32 | right.positions).dictionary_encode()
    first, second = np.divmod(pairs.dictionary.to_numpy(), 2**32)
    return _Keys(
        pc.binary_join_element_wise(
            left.keys.take(first), right.keys.take(second), CROSS_SEPARATOR
        ),
        left.is_present[first] & right.is_present[second],
        pairs.indices.to_numpy(),
    )
