"""Converts arbitrary CSR arrays to Rows. All input passes through this validation."""

from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from dualgap.errors import InvalidRowError
from dualgap.rows.labels import validate_labels
from dualgap.rows.sparse_rows import Rows
from dualgap.runtime.kernels import compile_lazy_kernel
from dualgap.schema.limits import MAX_FEATURE_COUNT, MAX_MAGNITUDE, MAX_ROW_NONZERO_COUNT

MAX_RANK_SORT_LENGTH = 128
NUMBER_RANGE = -MAX_MAGNITUDE, MAX_MAGNITUDE


def normalize_rows(
    offsets: NDArray[Any],
    indices: NDArray[Any],
    values: NDArray[Any],
    labels: NDArray[Any],
    weights: NDArray[Any] | None = None,
    class_labels: tuple[float, float] | None = None,
    base_margins: NDArray[Any] | None = None,
) -> tuple[Rows, int]:
    """Sort indices, sum duplicates, and drop zeros and zero-weight rows.

    The caller guarantees that offsets ascend from 0 to len(indices) and that indices are within
    [0, MAX_FEATURE_COUNT). Returns the rows and the number of duplicate entries.
    """
    offsets, indices = _view_as(offsets, np.int64), _view_as(indices, np.int32)
    values = _view_as(values, np.float32 if values.dtype == np.float32 else np.float64)
    labels = np.asarray(labels, np.float64) + 0.0  # Copies, and replaces -0.0 by 0.0.
    weights = np.ones(len(labels)) if weights is None else np.array(weights, np.float64)
    if base_margins is not None:
        base_margins = np.asarray(base_margins, np.float64) + 0.0
    _validate_entries(offsets, values, labels, weights, base_margins)
    if class_labels is not None:
        validate_labels(class_labels, labels, weights)

    entry_count = len(indices)
    if not _is_sorted(offsets, indices):
        offsets, indices, values = _sum_duplicates(offsets, indices, _view_as(values, np.float64))
    duplicate_count = entry_count - len(indices)
    if not weights.all():
        is_retained, lengths = weights > 0, np.diff(offsets)
        entries = is_retained.repeat(lengths)
        offsets = np.append(0, lengths[is_retained].cumsum())
        indices, values = indices[entries], values[entries]
        labels, weights = labels[is_retained], weights[is_retained]
        base_margins = None if base_margins is None else base_margins[is_retained]
    rows = Rows(*_split_entries(offsets, indices, values), labels, weights, base_margins)
    return rows, duplicate_count


def find_row(offsets: NDArray[Any], entry: int) -> int:
    """Return the index of the row that contains position entry of a CSR array."""
    return int(np.searchsorted(offsets, entry, side="right")) - 1


def find_out_of_range(numbers: NDArray[Any], minimum: float, maximum: float) -> int | None:
    """Return the position of the first element that is NaN or outside [minimum, maximum]."""
    if len(numbers) == 0 or (minimum <= numbers.min() and numbers.max() <= maximum):
        return None
    return int(np.argmin((minimum <= numbers) & (numbers <= maximum)))


def _view_as(array: NDArray[Any], dtype: DTypeLike) -> NDArray[Any]:
    """Convert only if necessary. The result is read-only, as Arrow's arrays are, because Numba
    would compile each kernel again for a writable one.
    """
    view = np.require(array, dtype, ["C", "A"]).view()
    view.flags.writeable = False
    return view


def _validate_entries(
    offsets: NDArray[np.int64],
    values: NDArray[np.floating],
    labels: NDArray[np.float64],
    weights: NDArray[np.float64],
    base_margins: NDArray[np.float64] | None,
) -> None:
    for name, numbers, minimum, maximum in (
        ("label", labels, *NUMBER_RANGE),
        ("row weight", weights, 0, MAX_MAGNITUDE),
        ("offset", labels[:0] if base_margins is None else base_margins, *NUMBER_RANGE),
        ("feature value", values, *NUMBER_RANGE),
        ("entry count", np.diff(offsets), 0, MAX_ROW_NONZERO_COUNT),
    ):
        position = find_out_of_range(numbers, minimum, maximum)
        if position is not None:
            number = "NaN" if np.isnan(numbers[position]) else numbers[position]
            raise InvalidRowError(
                f"{name} {number} is not a finite number in [{minimum}, {maximum}]",
                find_row(offsets, position) if numbers is values else position,
            )


def _is_sorted(offsets: NDArray[np.int64], indices: NDArray[np.int32]) -> bool:
    is_inversion = np.empty(len(indices) + 1, bool)
    np.greater_equal(indices[:-1], indices[1:], out=is_inversion[1:-1])
    is_inversion[offsets] = False
    return not is_inversion.any()


@compile_lazy_kernel
def _sum_duplicates(
    offsets: NDArray[np.int64], indices: NDArray[np.int32], values: NDArray[np.float64]
) -> tuple[NDArray[np.int64], NDArray[np.int32], NDArray[np.float64]]:
    """Return CSR arrays whose indices strictly ascend within each row."""
    output_offsets = np.zeros(len(offsets), np.int64)
    output_indices = np.empty(len(indices), np.int32)
    output_values = np.empty(len(values), np.float64)
    keys = np.empty(MAX_RANK_SORT_LENGTH, np.int64)
    order = np.empty(MAX_RANK_SORT_LENGTH, np.int64)
    count = 0
    for row in range(len(offsets) - 1):
        start, length = offsets[row], offsets[row + 1] - offsets[row]
        if length <= MAX_RANK_SORT_LENGTH:
            # Counting smaller keys is quadratic, but vectorized and free of branch mispredictions.
            padded_length = (length + 15) & -16
            for entry in range(length):
                keys[entry] = np.int64(indices[start + entry]) * MAX_RANK_SORT_LENGTH + entry
            for entry in range(length, padded_length):
                keys[entry] = 1 << 62
            for entry in range(length):
                rank = 0
                for other in range(padded_length):
                    rank += keys[other] < keys[entry]
                order[rank] = entry
        else:
            order = np.argsort(indices[start : start + length], kind="mergesort")
        previous_index = -1
        for rank in range(length):
            entry = start + order[rank]
            if indices[entry] == previous_index:
                output_values[count - 1] += values[entry]
            else:
                previous_index = indices[entry]
                output_indices[count] = previous_index
                output_values[count] = values[entry]
                count += 1
        output_offsets[row + 1] = count
    return output_offsets, output_indices[:count], output_values[:count]


def _split_entries(
    offsets: NDArray[np.int64], indices: NDArray[np.int32], values: NDArray[np.floating]
) -> tuple[NDArray[Any], NDArray[Any], NDArray[Any], NDArray[Any], NDArray[Any]]:
    """Return the first five fields of Rows, as new arrays."""
    is_binary = values == 1
    entries = np.flatnonzero(~is_binary)
    valued_offsets = entries.searchsorted(offsets)
    binary_offsets = offsets - valued_offsets
    values = values.take(entries).astype(np.float64, copy=False)
    if not (is_nonzero := values != 0).all():
        entries, values = entries[is_nonzero], values[is_nonzero]
        valued_offsets = entries.searchsorted(offsets)
    return binary_offsets, indices[is_binary], valued_offsets, indices.take(entries), values


def merge_entries(rows: Rows) -> tuple[NDArray[np.int64], NDArray[np.int32], NDArray[np.float64]]:
    """Return the offsets, sorted indices and values of rows as one CSR matrix."""
    from scipy.sparse import csr_array  # Parsers do not need SciPy.

    shape = rows.row_count, MAX_FEATURE_COUNT
    ones = np.ones(len(rows.binary_indices))
    binary = csr_array((ones, rows.binary_indices, rows.binary_offsets), shape)
    valued = csr_array((rows.values, rows.valued_indices, rows.valued_offsets), shape)
    matrix = binary + valued
    return matrix.indptr.astype(np.int64), matrix.indices.astype(np.int32), matrix.data
