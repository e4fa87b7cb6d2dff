"""Labelled sparse rows in memory."""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from dualgap.runtime.kernels import compile_lazy_kernel


class Attribute(NamedTuple):
    """Row i has values[indices[i]], and b"" means missing.

    values are distinct and in any order, and may include some that no row has.
    """

    values: tuple[bytes, ...]
    indices: NDArray[np.int32]


@dataclass(frozen=True, eq=False)
class Rows:
    """A matrix as the sum of two CSR matrices: entries equal to 1, and all other nonzeros.

    Offsets have row_count + 1 elements and start at 0. Indices are 0-based and ascend within a
    row of each part, and a row has each index at most once across both parts. Values and labels
    are finite. Weights are finite and positive. Arrays are contiguous and may be read-only.

    base_margins, which users call offsets, are finite terms of the margins. None means all 0.
    times are the starts of the rows' intervals, in seconds since 1970 UTC. An extra label is
    finite, or NaN if it is missing. A partition has the names of its extra_labels and attributes.
    """

    binary_offsets: NDArray[np.int64]
    binary_indices: NDArray[np.int32]
    valued_offsets: NDArray[np.int64]
    valued_indices: NDArray[np.int32]
    values: NDArray[np.float64]
    labels: NDArray[np.float64]
    weights: NDArray[np.float64]
    base_margins: NDArray[np.float64] | None = None
    times: NDArray[np.int64] | None = None
    extra_labels: tuple[NDArray[np.float64], ...] = ()
    attributes: tuple[Attribute, ...] = ()

    @property
    def row_count(self) -> int:
        return len(self.labels)

    @property
    def nonzero_count(self) -> int:
        return len(self.binary_indices) + len(self.valued_indices)

    def find_max_index(self) -> int:
        """Return the largest feature index, or -1 if there is no entry."""
        return int(max(self.binary_indices.max(initial=-1), self.valued_indices.max(initial=-1)))

    def find_column_maxima(self, min_value: float) -> list[tuple[int, float]]:
        """Return (feature, largest absolute value) where that is at least min_value > 1."""
        entries = np.flatnonzero(abs(self.values) >= min_value)
        features, ranks = np.unique(self.valued_indices[entries], return_inverse=True)
        maxima = np.zeros(len(features))
        np.maximum.at(maxima, ranks, abs(self.values[entries]))
        return list(zip(features.tolist(), maxima.tolist(), strict=True))


_NO_ENTRIES = np.zeros(1, np.int64), np.empty(0, np.int32)
EMPTY_ROWS = Rows(*_NO_ENTRIES, *_NO_ENTRIES, np.empty(0), np.empty(0), np.empty(0))


def concatenate_rows(parts: Sequence[Rows]) -> Rows:
    """Return the rows of all parts in order. A single part is returned without a copy.

    times, extra_labels and attributes are dropped unless every part with rows has as many.
    """
    parts = [part for part in parts if part.row_count] or parts[:1]
    if len(parts) == 1:
        return parts[0]
    rows = collect_rows(
        parts,
        row_count=sum(part.row_count for part in parts),
        binary_capacity=sum(len(part.binary_indices) for part in parts),
        valued_capacity=sum(len(part.valued_indices) for part in parts),
    )
    if len({(p.times is None, len(p.extra_labels), len(p.attributes)) for p in parts}) != 1:
        return rows
    times = [part.times for part in parts if part.times is not None]
    extra_labels = zip(*(part.extra_labels for part in parts), strict=True)
    attributes = zip(*(part.attributes for part in parts), strict=True)
    return replace(
        rows,
        times=np.concatenate(times) if times else None,
        extra_labels=tuple(map(np.concatenate, extra_labels)),
        attributes=tuple(map(concatenate_attributes, attributes)),
    )


def concatenate_attributes(parts: Sequence[Attribute]) -> Attribute:
    positions: dict[bytes, int] = {}
    indices = []
    for part in parts:
        mapping = [positions.setdefault(value, len(positions)) for value in part.values]
        indices.append(np.array(mapping, np.int32)[part.indices])
    return Attribute(tuple(positions), np.concatenate(indices))


def collect_rows(
    parts: Iterable[Rows], row_count: int, binary_capacity: int, valued_capacity: int
) -> Rows:
    """Concatenate a stream of exactly row_count rows, holding one part at a time.

    The result has no times, extra_labels or attributes.
    The capacities are upper bounds on the entry counts. Unused capacity is never written, so it
    occupies no physical memory.
    """
    binary_offsets = np.zeros(row_count + 1, np.int64)
    valued_offsets = np.zeros(row_count + 1, np.int64)
    binary_indices = np.empty(binary_capacity, np.int32)
    valued_indices = np.empty(valued_capacity, np.int32)
    values = np.empty(valued_capacity)
    labels, weights = np.empty(row_count), np.empty(row_count)
    base_margins, stop = None, 0
    for part in parts:
        start, stop = stop, stop + part.row_count
        binary_offsets[start : stop + 1] = part.binary_offsets + binary_offsets[start]
        valued_offsets[start : stop + 1] = part.valued_offsets + valued_offsets[start]
        binary_indices[binary_offsets[start] : binary_offsets[stop]] = part.binary_indices
        valued_indices[valued_offsets[start] : valued_offsets[stop]] = part.valued_indices
        values[valued_offsets[start] : valued_offsets[stop]] = part.values
        labels[start:stop] = part.labels
        weights[start:stop] = part.weights
        if part.base_margins is not None:
            base_margins = np.zeros(row_count) if base_margins is None else base_margins
            base_margins[start:stop] = part.base_margins
    assert stop == row_count
    return Rows(
        binary_offsets,
        binary_indices[: binary_offsets[-1]],
        valued_offsets,
        valued_indices[: valued_offsets[-1]],
        values[: valued_offsets[-1]],
        labels,
        weights,
        base_margins,
    )


def slice_rows(rows: Rows, start: int, stop: int) -> Rows:
    """Return rows[start:stop]. Every array but the offsets is a view."""
    stop = min(stop, rows.row_count)
    start = min(start, stop)
    binary_offsets = rows.binary_offsets[start : stop + 1]
    valued_offsets = rows.valued_offsets[start : stop + 1]
    return Rows(
        binary_offsets - binary_offsets[0],
        rows.binary_indices[binary_offsets[0] : binary_offsets[-1]],
        valued_offsets - valued_offsets[0],
        rows.valued_indices[valued_offsets[0] : valued_offsets[-1]],
        rows.values[valued_offsets[0] : valued_offsets[-1]],
        rows.labels[start:stop],
        rows.weights[start:stop],
        None if rows.base_margins is None else rows.base_margins[start:stop],
        None if rows.times is None else rows.times[start:stop],
        tuple(labels[start:stop] for labels in rows.extra_labels),
        tuple(Attribute(values, indices[start:stop]) for values, indices in rows.attributes),
    )


def select_rows(rows: Rows, is_selected: NDArray[np.bool_]) -> Rows:
    """Return a copy of the rows for which is_selected is true."""
    return take_rows(rows, np.flatnonzero(is_selected))


def take_rows(rows: Rows, order: NDArray[np.int64]) -> Rows:
    """Return a copy of the rows with the indices in order."""

    def list_entries(offsets: NDArray[np.int64]) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
        lengths = np.diff(offsets)[order]
        new_offsets = np.append(0, lengths.cumsum())
        shifts = (offsets[order] - new_offsets[:-1]).repeat(lengths)
        return new_offsets, shifts + np.arange(len(shifts))

    binary_offsets, binary_entries = list_entries(rows.binary_offsets)
    valued_offsets, valued_entries = list_entries(rows.valued_offsets)
    return Rows(
        binary_offsets,
        rows.binary_indices[binary_entries],
        valued_offsets,
        rows.valued_indices[valued_entries],
        rows.values[valued_entries],
        rows.labels[order],
        rows.weights[order],
        None if rows.base_margins is None else rows.base_margins[order],
        None if rows.times is None else rows.times[order],
        tuple(labels[order] for labels in rows.extra_labels),
        tuple(Attribute(values, indices[order]) for values, indices in rows.attributes),
    )


def compute_margins(
    rows: Rows, take_weights: Callable[[NDArray[np.int32]], NDArray[np.float64]], intercept: float
) -> NDArray[np.float64]:
    """Return x_i.weights + intercept + base margin."""
    margins = _compute_margins(
        rows.binary_offsets,
        take_weights(rows.binary_indices),
        rows.valued_offsets,
        take_weights(rows.valued_indices),
        rows.values,
        float(intercept),
    )
    return margins if rows.base_margins is None else margins + rows.base_margins


@compile_lazy_kernel
def _compute_margins(
    binary_offsets: NDArray[np.int64],
    binary_weights: NDArray[np.float64],
    valued_offsets: NDArray[np.int64],
    valued_weights: NDArray[np.float64],
    values: NDArray[np.float64],
    intercept: float,
) -> NDArray[np.float64]:
    margins = np.empty(len(binary_offsets) - 1)
    for row in range(len(margins)):
        margin = intercept
        for entry in range(binary_offsets[row], binary_offsets[row + 1]):
            margin += binary_weights[entry]
        for entry in range(valued_offsets[row], valued_offsets[row + 1]):
            margin += valued_weights[entry] * values[entry]
        margins[row] = margin
    return margins
