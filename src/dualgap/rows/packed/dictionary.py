"""The frequent features and numbers that a block stores as short codes."""

import functools
import struct
from dataclasses import dataclass
from typing import Any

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
# The limits of the format. Those of create_dictionary, which follow, are lower.
MAX_COLUMN_COUNT, MAX_CODE_COUNT = 512, 2**20
MAX_SELECTED_COLUMN_COUNT, MAX_SELECTED_FEATURE_COUNT = 256, 2**16 - 1
MIN_COLUMN_DENSITY = 0.1
RUN_ROW_COUNT = 64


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


def create_dictionary(sample: Rows) -> Dictionary:
    """Select the most frequent of sample's features and numbers. None occurs in only one row.

    A code needs two runs of RUN_ROW_COUNT rows, because neighbouring rows share rare features.
    """
    min_column_count = max(1, MIN_COLUMN_DENSITY * sample.row_count)
    valued, counts = np.unique(sample.valued_indices, return_counts=True)
    columns = _select_frequent(valued, counts, counts > min_column_count, MAX_SELECTED_COLUMN_COUNT)

    runs = np.arange(sample.row_count) // RUN_ROW_COUNT
    lengths = np.r_[np.diff(sample.binary_offsets), np.diff(sample.valued_offsets)]
    pairs = np.concatenate([sample.binary_indices, sample.valued_indices], dtype=np.int64)
    pairs <<= 32
    pairs |= np.r_[runs, runs].repeat(lengths)
    pairs.sort()
    features = pairs.view(np.int32)[1::2]
    starts = np.flatnonzero(np.r_[len(pairs) > 0, features[1:] != features[:-1]])
    counts, features = np.diff(starts, append=len(pairs)), features[starts]
    is_coded = (pairs[starts] != pairs[starts + counts - 1]) & ~np.isin(features, columns)
    code_count = MAX_SELECTED_FEATURE_COUNT - len(columns)
    features = _select_frequent(features, counts, is_coded, code_count)

    base_margins = [] if sample.base_margins is None else [sample.base_margins]
    fields = sample.values, sample.labels, sample.weights, *sample.extra_labels, *base_margins
    numbers, counts = np.unique(np.concatenate(fields), return_counts=True)
    is_coded = (counts > 1) & (numbers != 0) & (numbers != 1) & ~np.isnan(numbers)
    numbers = _select_frequent(numbers, counts, is_coded, MAX_NUMBER_COUNT)
    return assemble_dictionary(numbers, np.sort(columns), features)


def _select_frequent(
    keys: NDArray[Any], counts: NDArray[np.int64], is_eligible: NDArray[np.bool_], max_count: int
) -> NDArray[Any]:
    return keys[is_eligible][np.argsort(-counts[is_eligible], kind="stable")[:max_count]]
