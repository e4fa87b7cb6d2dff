"""The frequent features and numbers that a block stores as short codes."""

import functools
import struct
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import msgspec
import numpy as np
import xxhash
from numpy.typing import ArrayLike, NDArray

from dualgap.errors import InvalidInputError
from dualgap.rows.packed.layout import FIRST_NUMBER_CODE, FORMAT_VERSION
from dualgap.rows.sparse_rows import Rows
from dualgap.schema.limits import MAX_FEATURE_COUNT

SIGNATURE = b"DGDC"
HEADER = struct.Struct("<4s5I")  # The signature, the version, three counts and 0.
NUMBER_TABLE_SIZE = 2**16
MAX_NUMBER_COUNT = NUMBER_TABLE_SIZE - FIRST_NUMBER_CODE
# The limits of the format. Those of select_dictionary, which follow, are lower.
MAX_COLUMN_COUNT, MAX_CODE_COUNT = 512, 2**20
MAX_SELECTED_COLUMN_COUNT, MAX_SELECTED_FEATURE_COUNT = 256, 2**16 - 1
MIN_COLUMN_DENSITY = 0.1
RUN_ROW_COUNT = 64
MAX_SAMPLE_ROW_COUNT = 2**18
MAX_HISTOGRAM_SIZE = 2**17


@dataclass(frozen=True, eq=False)
class Dictionary:
    """content is the blob, and the arrays are read-only views of it.

    columns are the ascending features that have a number in each row. features[code] is the feature
    of a code.
    """

    content: bytes
    digest: str
    numbers: NDArray[np.float64]
    columns: NDArray[np.uint32]
    features: NDArray[np.uint32]

    @functools.cached_property
    def number_table(self) -> NDArray[np.float64]:
        """The value of each number code: NaN if it means missing, and infinite if it has none."""
        table = np.full(NUMBER_TABLE_SIZE, np.inf)
        table[:FIRST_NUMBER_CODE] = 0.0, 1.0, np.inf, np.inf, np.nan
        table[FIRST_NUMBER_CODE : FIRST_NUMBER_CODE + len(self.numbers)] = self.numbers
        return table


def assemble_dictionary(numbers: ArrayLike, columns: ArrayLike, features: ArrayLike) -> Dictionary:
    arrays = np.asarray(numbers, "<f8"), np.asarray(columns, "<u4"), np.asarray(features, "<u4")
    counts = len(arrays[1]), len(arrays[2]), len(arrays[0])
    header = HEADER.pack(SIGNATURE, FORMAT_VERSION, *counts, 0)
    return decode_dictionary(b"".join([header, *(array.tobytes() for array in arrays)]))


def decode_dictionary(buffer: bytes | memoryview) -> Dictionary:
    content = bytes(buffer)
    _require_valid(len(content) >= HEADER.size)
    signature, version, column_count, code_count, number_count, _ = HEADER.unpack_from(content)
    _require_valid(
        (signature, version) == (SIGNATURE, FORMAT_VERSION)
        and column_count <= MAX_COLUMN_COUNT
        and code_count <= MAX_CODE_COUNT
        and number_count <= MAX_NUMBER_COUNT
        and len(content) == HEADER.size + 8 * number_count + 4 * (column_count + code_count)
    )
    numbers = np.frombuffer(content, np.float64, number_count, HEADER.size)
    features = np.frombuffer(content, np.uint32, offset=HEADER.size + numbers.nbytes)
    columns = features[:column_count]
    _require_valid(
        np.isfinite(numbers).all()
        and np.diff(np.sort(np.append(numbers, [0.0, 1.0]).view(np.uint64))).all()
        and features.max(initial=0) < MAX_FEATURE_COUNT
        and np.diff(np.sort(features)).all()
        and (columns[:-1] < columns[1:]).all()
    )
    digest = xxhash.xxh3_128_hexdigest(content)
    return Dictionary(content, digest, numbers, columns, features[column_count:])


def _require_valid(is_valid: bool | np.bool_) -> None:
    if not is_valid:
        raise InvalidInputError("dictionary is corrupt: a count, feature or number is out of range")


EMPTY_DICTIONARY = assemble_dictionary([], [], [])


class _Histogram(msgspec.Struct, frozen=True, array_like=True):
    """Distinct int64 keys, and an int64 count for each."""

    keys: bytes
    counts: bytes


class SampleCounts(msgspec.Struct, frozen=True):
    """What select_dictionary needs of consecutive rows. The keys of numbers are bit patterns.

    features counts the entries of each in its high 32 bits. Its low bits are 1 if all are in one
    run of RUN_ROW_COUNT rows, and otherwise 2.
    """

    row_count: int
    features: _Histogram
    valued_features: _Histogram
    numbers: _Histogram


def create_dictionary(sample: Rows) -> Dictionary:
    return select_dictionary([count_sample(sample)])


def count_sample(rows: Rows) -> SampleCounts:
    runs = np.arange(rows.row_count) // RUN_ROW_COUNT
    lengths = np.r_[np.diff(rows.binary_offsets), np.diff(rows.valued_offsets)]
    pairs = np.concatenate([rows.binary_indices, rows.valued_indices], dtype=np.int64)
    pairs <<= 32
    pairs |= np.r_[runs, runs].repeat(lengths)
    pairs.sort()
    features = pairs.view(np.int32)[1::2]
    starts = np.flatnonzero(np.r_[len(pairs) > 0, features[1:] != features[:-1]])
    counts = np.diff(starts, append=len(pairs))
    run_counts = 1 + (pairs[starts] != pairs[starts + counts - 1])
    base_margins = [] if rows.base_margins is None else [rows.base_margins]
    fields = rows.values, rows.labels, rows.weights, *rows.extra_labels, *base_margins
    numbers = np.concatenate(fields)
    numbers = numbers[(numbers != 0) & (numbers != 1) & ~np.isnan(numbers)]
    return SampleCounts(
        rows.row_count,
        _create_histogram(features[starts], counts << 32 | run_counts),
        _create_histogram(*np.unique(rows.valued_indices, return_counts=True)),
        _create_histogram(*np.unique(numbers.view(np.int64), return_counts=True)),
    )


def select_dictionary(samples: Sequence[SampleCounts]) -> Dictionary:
    """Select the most frequent features and numbers. None has only one occurrence.

    A code needs two runs, because neighbouring rows often share rare features.
    """
    min_count = max(1, MIN_COLUMN_DENSITY * sum(sample.row_count for sample in samples))
    keys, counts = _merge_histograms([sample.valued_features for sample in samples])
    columns = _select_frequent(keys, counts, counts > min_count, MAX_SELECTED_COLUMN_COUNT)
    keys, counts = _merge_histograms([sample.features for sample in samples])
    is_coded = (counts & 0xFFFFFFFF > 1) & ~np.isin(keys, columns)
    code_count = MAX_SELECTED_FEATURE_COUNT - len(columns)
    features = _select_frequent(keys, counts >> 32, is_coded, code_count)
    keys, counts = _merge_histograms([sample.numbers for sample in samples])
    numbers = _select_frequent(keys, counts, counts > 1, MAX_NUMBER_COUNT)
    return assemble_dictionary(numbers.view(np.float64), np.sort(columns), features)


def _create_histogram(keys: NDArray[Any], counts: NDArray[np.int64]) -> _Histogram:
    """Keep the MAX_HISTOGRAM_SIZE most frequent keys, which bounds the size of a message."""
    if len(keys) > MAX_HISTOGRAM_SIZE:
        min_count = np.sort(counts)[-MAX_HISTOGRAM_SIZE]
        is_kept = counts > min_count
        is_kept[np.flatnonzero(counts == min_count)[: MAX_HISTOGRAM_SIZE - is_kept.sum()]] = True
        keys, counts = keys.compress(is_kept), counts.compress(is_kept)
    return _Histogram(keys.astype(np.int64).tobytes(), counts.tobytes())


def _merge_histograms(parts: Sequence[_Histogram]) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    keys = np.frombuffer(b"".join(part.keys for part in parts), np.int64)
    counts = np.frombuffer(b"".join(part.counts for part in parts), np.int64)
    order = np.argsort(keys, kind="stable")  # It merges the ascending parts.
    keys = keys[order]
    starts = np.flatnonzero(np.r_[len(keys) > 0, keys[1:] != keys[:-1]])
    return keys[starts], np.add.reduceat(counts[order], starts)


def _select_frequent(
    keys: NDArray[Any], counts: NDArray[np.int64], is_eligible: NDArray[np.bool_], max_count: int
) -> NDArray[Any]:
    return keys[is_eligible][np.argsort(-counts[is_eligible], kind="stable")[:max_count]]
