"""A small weighted sample of a few columns, which keeps each rare combination of extreme values.

A stratum holds the rows of one class whose entries have the same signs and orders of magnitude,
relative to each column's typical entries. If there are too many strata, those with the largest sums
of squares remain. The sample of a union is the sample of the samples.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import zstandard
from numpy.typing import NDArray

from dualgap.data.summary import MIN_SENTINEL_VALUE

Floats = NDArray[np.float64]

MAX_SAMPLED_COLUMN_COUNT = 256
# The entries of a stratum differ by at most this factor, unless they are typical.
_STRATUM_RATIO = 4.0
_TYPICAL_DISTANCE_COUNT = 8.0
_SCALE_ROW_COUNT, _MAX_FLAG_VALUE_COUNT = 512, 8
# Each class keeps a constant number plus a number per column: of strata, and of further rows.
_MIN_STRATUM_COUNT, _STRATA_PER_COLUMN = 16, 2
_MIN_FURTHER_ROW_COUNT, _TYPICAL_ROW_COUNT = 12, 8
# Omitting one stratum beyond this ratio can make a job unsolvable, so far more of those remain.
_MIN_HUGE_RATIO, _MAX_HUGE_STRATUM_COUNT = 4096.0, 1024


class RowSample(NamedTuple):
    """Row i of values represents counts[i] rows that have labels[i]."""

    labels: Floats
    counts: Floats
    values: Floats


def encode_sample(sample: RowSample) -> bytes:
    return zstandard.compress(np.column_stack(sample).tobytes())


def decode_sample(content: bytes, column_count: int) -> RowSample:
    table = np.frombuffer(content and zstandard.decompress(content)).reshape(-1, column_count + 2)
    return RowSample(table[:, 0], table[:, 1], table[:, 2:])


def estimate_typical_entries(values: Floats) -> tuple[Floats, Floats]:
    """Return each column's center, and a typical distance from it that is at least 1.

    Both are medians of the distinct entries, among which a sentinel is rare even if most rows
    have it.
    """
    centers, distances = np.zeros((2, values.shape[1]))
    for index, column in enumerate(values[:: 1 + len(values) // _SCALE_ROW_COUNT].T):
        entries = np.unique(column)
        middle = (len(entries) - 1) // 2
        centers[index] = min(entries[middle], entries[-1 - middle], key=abs)
        # Several sentinels can outnumber the values of a flag.
        rank = middle if len(entries) > _MAX_FLAG_VALUE_COUNT else min(1, middle)
        distances[index] = np.sort(abs(entries - centers[index]))[rank]
    return centers, np.maximum(1.0, distances)


def merge_samples(samples: Sequence[RowSample]) -> RowSample:
    sample = RowSample(*map(np.concatenate, zip(*samples, strict=True)))
    centers, distances = estimate_typical_entries(sample.values)
    ratios = (sample.values - centers) / (_TYPICAL_DISTANCE_COUNT * distances)
    squares = np.maximum(1.0, np.vecdot(ratios, ratios))
    rows, columns = np.nonzero(abs(ratios) > 1)
    ratios = ratios[rows, columns]
    levels = np.copysign(np.ceil(np.emath.logn(_STRATUM_RATIO, abs(ratios))), ratios)
    multipliers = np.random.default_rng(0).integers(2**40, size=len(centers))
    keys = np.bincount(rows, levels * multipliers[columns], len(sample.labels))
    parts = []
    for label in np.unique(sample.labels):
        rows = np.flatnonzero(sample.labels == label)
        selected, counts = _select_rows(
            keys[rows], sample.counts[rows], squares[rows], sample.values[rows]
        )
        parts.append((rows[selected], counts))
    rows, counts = map(np.concatenate, zip(*parts, strict=True))
    return RowSample(sample.labels[rows], counts, sample.values[rows])


def _select_rows(
    keys: np.ndarray, counts: Floats, squares: Floats, values: Floats
) -> tuple[np.ndarray, Floats]:
    """Return the indices and the new counts of one class's rows. keys identifies their strata."""
    column_count = values.shape[1]
    _, first_rows, strata = np.unique(keys, return_index=True, return_inverse=True)
    totals = np.bincount(strata, counts)
    stratum_count = _MIN_STRATUM_COUNT + _STRATA_PER_COLUMN * column_count
    stratum_count += min(_MAX_HUGE_STRATUM_COUNT, (squares[first_rows] > _MIN_HUGE_RATIO**2).sum())
    regular_rows = np.concatenate(
        [
            first_rows[np.argsort(-totals * squares[first_rows], kind="stable")[:stratum_count]],
            _select_evenly(np.arange(len(keys)), _MIN_FURTHER_ROW_COUNT + column_count),
            _select_evenly(np.flatnonzero(keys == 0), _TYPICAL_ROW_COUNT),
        ]
    )
    # Entries that are typical here can be extreme in a union, so each large column keeps its range.
    is_large = np.maximum(values.max(axis=0), -values.min(axis=0)) > MIN_SENTINEL_VALUE
    limit_rows = [values.argmin(axis=0)[is_large], values.argmax(axis=0)[is_large]]
    rows = np.union1d(regular_rows, limit_rows)
    shares = np.where(np.isin(rows, regular_rows), totals[strata[rows]], counts[rows])
    return rows, totals[strata[rows]] * shares / np.bincount(strata[rows], shares)[strata[rows]]


def _select_evenly(rows: np.ndarray, max_count: int) -> np.ndarray:
    return rows.take(np.linspace(0, len(rows) - 1, min(len(rows), max_count), dtype=int))
