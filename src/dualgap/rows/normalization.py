"""Converts arbitrary CSR arrays to Rows. All input passes through this validation."""

from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from dualgap.errors import InvalidRowError
from dualgap.rows.labels import validate_labels
from dualgap.rows.sparse_rows import Rows, select_rows
from dualgap.rows.views import view_read_only
from dualgap.runtime.fork_locks import delay_forks_during_first_call
from dualgap.schema.limits import MAX_FEATURE_COUNT, MAX_MAGNITUDE, MAX_ROW_NONZERO_COUNT

if TYPE_CHECKING:
    from dualgap.rows.entry_kernels import Entries

# The labels, the row weights and the base margins.
Targets = tuple[NDArray[np.float64], NDArray[np.float64], NDArray[np.float64] | None]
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
    targets = convert_targets(labels, weights, base_margins)
    validate_values(offsets, values)
    max_length = find_max_length(offsets)
    entries, duplicate_count = _merge_entries(offsets, indices, values, max_length)
    return create_rows(entries, targets, class_labels), duplicate_count


def convert_targets(
    labels: NDArray[Any], weights: NDArray[Any] | None, base_margins: NDArray[Any] | None
) -> Targets:
    """Return validated copies."""
    labels = np.asarray(labels, np.float64) + 0.0  # Replaces -0.0 by 0.0.
    weights = np.ones(len(labels)) if weights is None else np.array(weights, np.float64)
    _validate_range("label", labels, *NUMBER_RANGE)
    _validate_range("row weight", weights, 0, MAX_MAGNITUDE)
    if base_margins is not None:
        base_margins = np.asarray(base_margins, np.float64) + 0.0
        _validate_range("offset", base_margins, *NUMBER_RANGE)
    return labels, weights, base_margins


def validate_values(offsets: NDArray[np.int64], values: NDArray[Any]) -> None:
    try:
        _validate_range("feature value", values, *NUMBER_RANGE)
    except InvalidRowError as error:  # Its row_index counts entries.
        raise InvalidRowError(str(error), find_row(offsets, error.row_index)) from None


def find_max_length(offsets: NDArray[np.int64]) -> int:
    """Raise InvalidRowError for a row with too many entries."""
    lengths = np.diff(offsets)
    _validate_range("entry count", lengths, 0, MAX_ROW_NONZERO_COUNT)
    return int(lengths.max(initial=0))


def create_rows(
    entries: "Entries", targets: Targets, class_labels: tuple[float, float] | None
) -> Rows:
    """Drop the rows of weight 0."""
    rows = Rows(*entries.truncate(), *targets)
    if class_labels is not None:
        validate_labels(class_labels, rows.labels, rows.weights)
    return rows if rows.weights.all() else select_rows(rows, rows.weights > 0)


def find_row(offsets: NDArray[Any], entry: int) -> int:
    """Return the index of the row that contains position entry of a CSR array."""
    return int(np.searchsorted(offsets, entry, side="right")) - 1


def find_out_of_range(numbers: NDArray[Any], minimum: float, maximum: float) -> int | None:
    """Return the position of the first element that is NaN or outside [minimum, maximum]."""
    if len(numbers) == 0 or (minimum <= numbers.min() and numbers.max() <= maximum):
        return None
    return int(np.argmin((minimum <= numbers) & (numbers <= maximum)))


def _view_as(array: NDArray[Any], dtype: DTypeLike) -> NDArray[Any]:
    """Convert only if necessary. The result is read-only, as Arrow's arrays are."""
    return view_read_only(np.require(array, dtype, ["C", "A"]))


def _validate_range(name: str, numbers: NDArray[Any], minimum: float, maximum: float) -> None:
    if (position := find_out_of_range(numbers, minimum, maximum)) is not None:
        number = "NaN" if np.isnan(numbers[position]) else numbers[position]
        raise InvalidRowError(
            f"{name} {number} is not a finite number in [{minimum}, {maximum}]", position
        )


@delay_forks_during_first_call
def _merge_entries(
    offsets: NDArray[np.int64], indices: NDArray[np.int32], values: NDArray[Any], max_length: int
) -> tuple["Entries", int]:
    from dualgap.rows.entry_kernels import Entries, create_scratch, merge_rows  # Imports Numba.

    entries = Entries.allocate(len(offsets) - 1, len(indices))
    return entries, merge_rows(offsets, indices, values, create_scratch(max_length), entries)


def merge_entries(rows: Rows) -> tuple[NDArray[np.int64], NDArray[np.int32], NDArray[np.float64]]:
    """Return the offsets, sorted indices and values of rows as one CSR matrix."""
    from scipy.sparse import csr_array  # Parsers do not need SciPy.

    shape = rows.row_count, MAX_FEATURE_COUNT
    ones = np.ones(len(rows.binary_indices))
    binary = csr_array((ones, rows.binary_indices, rows.binary_offsets), shape)
    valued = csr_array((rows.values, rows.valued_indices, rows.valued_offsets), shape)
    matrix = binary + valued
    return matrix.indptr.astype(np.int64), matrix.indices.astype(np.int32), matrix.data
