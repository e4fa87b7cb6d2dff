"""The dictionary of frequent features and numbers, and the hash tables that encode with it."""

from typing import NamedTuple

import numpy as np

from dualgap.rows.sparse_rows import Rows, concatenate_rows, slice_rows
from dualgap.runtime.kernels import compile_inline_kernel, compile_kernel

MAX_CODE = 2**16 - 1
TABLE_BITS = 18
MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)
RUN_LENGTH = 64
MIN_COLUMN_DENSITY = 0.1


class Dictionary(NamedTuple):
    """features has an unused element, the columns, and then the feature of each code.

    The tables hold indices into features and numbers, and 0 in an empty slot.
    """

    column_count: int
    features: np.ndarray
    numbers: np.ndarray
    feature_table: np.ndarray
    number_table: np.ndarray


@compile_inline_kernel
def find_slot(table, keys, key):
    slot = np.uint64(key) * MULTIPLIER >> np.uint64(64 - TABLE_BITS)
    while (keys[table[slot]] != key) & (table[slot] != 0):
        slot = (slot + np.uint64(1)) & np.uint64(2**TABLE_BITS - 1)
    return slot


@compile_inline_kernel
def find_code(table, keys, key):
    return table[find_slot(table, keys, key)]


@compile_kernel()
def create_table(keys):
    table = np.zeros(2**TABLE_BITS, np.uint16)
    for code in range(1, len(keys)):
        table[find_slot(table, keys, keys[code])] = code
    return table


def select_frequent(keys: np.ndarray, count: int) -> np.ndarray:
    distinct, counts = np.unique(keys, return_counts=True)
    return distinct[counts > 1][np.argsort(-counts[counts > 1], kind="stable")[:count]]


def create_dictionary(sample: list[Rows], max_code: int = MAX_CODE) -> Dictionary:
    """A feature needs two runs of RUN_LENGTH rows, and is ranked by its entries."""
    rows = concatenate_rows(sample)
    indices = np.r_[rows.binary_indices, rows.valued_indices].astype(np.int64)
    runs = np.arange(rows.row_count) // RUN_LENGTH
    runs = np.r_[
        runs.repeat(np.diff(rows.binary_offsets)), runs.repeat(np.diff(rows.valued_offsets))
    ]
    pairs = np.sort(indices << 32 | runs)
    starts = np.flatnonzero(np.diff(pairs >> 32, prepend=-1))
    counts = np.diff(starts, append=len(pairs))
    is_spread = pairs[starts] != pairs[starts + counts - 1]
    frequent = (pairs[starts] >> 32)[is_spread][np.argsort(-counts[is_spread], kind="stable")]
    valued, valued_counts = np.unique(rows.valued_indices, return_counts=True)
    columns = np.union1d(
        valued[valued_counts > MIN_COLUMN_DENSITY * rows.row_count],
        (pairs[starts] >> 32)[counts > 0.95 * rows.row_count],
    )
    features = np.r_[2**32 - 1, columns, frequent[~np.isin(frequent, columns)]]
    features = features[: max_code + 1].astype(np.uint32)
    values = np.r_[rows.values, rows.labels, rows.weights]
    values = select_frequent(values[(values != 0) & (values != 1)], MAX_CODE - 4)
    numbers = np.r_[0.0, 1.0, np.nan, np.nan, np.nan, values]
    tables = create_table(features), create_table(numbers.view(np.uint64))
    return Dictionary(len(columns), features, numbers, *tables)


def sample_rows(partitions: list[list[Rows]], row_count: int) -> list[Rows]:
    """Return the first rows of each partition."""
    sample = []
    for blocks in partitions:
        remaining = row_count // len(partitions)
        for block in blocks:
            if remaining > 0:
                sample.append(slice_rows(block, 0, remaining))
            remaining -= block.row_count
    return sample
