"""Feature hashing of table columns. docs/input.md defines it and lists test vectors."""

import functools
import itertools
from collections.abc import Collection, Mapping
from typing import Any, NamedTuple

import mmh3
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from dualgap.data.categories import CROSS_SEPARATOR
from dualgap.data.formats.cells import convert_numbers, convert_required_numbers, encode_categories
from dualgap.data.formats.columns import list_crossed_columns
from dualgap.data.normalization import normalize_rows
from dualgap.data.rows import Rows
from dualgap.data.specification import ColumnHashing, FeatureSpecification
from dualgap.kernels import compile_lazy_kernel


class _Keys(NamedTuple):
    """The distinct keys of a field, whether each is a feature, and the key of each row."""

    keys: Any
    is_present: NDArray[np.bool_]
    positions: NDArray[np.int32]


def hash_keys(keys: Collection[bytes], hashing: ColumnHashing) -> NDArray[np.uint32]:
    """Return the feature index of each key."""
    digests = map(mmh3.mmh3_32_uintdigest, keys, itertools.repeat(hashing.seed))
    return np.fromiter(digests, np.uint32, len(keys)) % np.uint32(hashing.modulus)


def hash_columns(
    columns: Mapping[str, Any],
    specification: FeatureSpecification,
    labels: NDArray[np.float64],
    weights: NDArray[np.float64] | None = None,
    class_labels: tuple[float, float] | None = None,
    has_decimal_comma: bool = False,
) -> Rows:
    """Convert Arrow arrays of equal length, keyed by normalized name. Collisions are summed."""
    hashing, row_count, base_margins = specification.hashing, len(labels), None
    assert hashing
    if name := specification.offset_column:
        base_margins = convert_required_numbers(columns[name], name, has_decimal_comma)

    # Every cell becomes an entry. A missing cell has value 0, which normalize_rows drops.
    fields = [(name,) for name in hashing.categorical_columns] + [*hashing.crosses]
    field_count = len(hashing.numeric_columns) + len(fields)
    indices = np.empty((field_count, row_count), np.int32)
    values = np.empty((field_count, row_count))
    for field, name in enumerate(hashing.numeric_columns):
        numbers = convert_numbers(columns[name], name, has_decimal_comma)
        numbers = np.where(np.isnan(numbers), 0, numbers)
        if hashing.numeric_transform == "log":
            compute_log1p = np.log1p if hashing.version == 1 else _compute_portable_log1p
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
    offsets = np.arange(row_count + 1) * field_count
    return normalize_rows(
        offsets, indices.T.ravel(), values.T.ravel(), labels, weights, class_labels, base_margins
    )[0]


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


@compile_lazy_kernel
def _compute_portable_log1p(numbers: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return ln(1 + numbers) for numbers >= 0, with the same bits on every machine.

    The digest of rows must not depend on the CPU, so only correctly rounded operations occur.
    With 1 + x = m * 2^e and s = (m - 1) / (m + 1), ln(m) = 2 * (s + s^3 / 3 + s^5 / 5 + ...).
    """
    sums = numbers + 1
    # Subtracting the bits of sqrt(1/2) gives the exponent that puts m in [sqrt(1/2), sqrt(2)).
    exponents = (sums.view(np.int64) - 0x3FE6A09E667F3BCD) >> 52
    mantissas = (sums.view(np.int64) - (exponents << 52)).view(np.float64)
    for index, number in enumerate(numbers):
        ratio = (mantissas[index] - 1) / (mantissas[index] + 1)
        series = 0.0
        for power in range(21, 1, -2):
            series = (series + 1 / power) * (ratio * ratio)
        rounding_error = (number - (sums[index] - 1)) / sums[index]  # NaN for infinity.
        logarithm = 2 * ratio + (2 * ratio * series + rounding_error)
        sums[index] = exponents[index] * 0.6931471805599453 + logarithm
    return sums
