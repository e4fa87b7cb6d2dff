"""Where a worker's feature records are in the shards.

Touched columns have two orders. Their rank, by shard and then by position, is the order of every
payload. Their record index is the order in memory (see numbering.py).
"""

from typing import NamedTuple

import numpy as np

from dualgap.kernels import compile_kernel
from dualgap.solver.arrays import Codes, Indices, Integers
from dualgap.solver.feature_lists import count_shard_words, encode_feature_list
from dualgap.solver.intrinsics import count_set_bits
from dualgap.solver.large_columns import assign_slots
from dualgap.solver.local_matrix import LocalMatrix
from dualgap.solver.model_function import encode_scales
from dualgap.solver.outliers import sum_clipped_squares
from dualgap.solver.problem import Problem


class ShardColumns(NamedTuple):
    """The touched columns of one shard, by ascending position.

    scale_codes holds S_kj, rounded down. codes receives the column codes of the shard's model.
    valued_records and valued_positions list only the columns that have valued entries.
    """

    feature_list: bytes
    record_indices: Indices
    scale_codes: Codes
    codes: Codes
    valued_records: Indices
    valued_positions: Indices


def list_shard_columns(problem: Problem, local: LocalMatrix) -> list[ShardColumns]:
    # words holds the bitmap of each shard, and a column's key is the index of its bit.
    words = np.zeros((problem.shard_count, count_shard_words(problem)), np.int64)
    keys = _set_bits(local.numbering.get_features(), problem.feature_count, words)
    record_indices, offsets = _sort_keys(keys, words)
    feature_lists = [encode_feature_list(shard_words) for shard_words in words]
    square_sums = local.get_square_sums()
    if problem.has_outliers:
        slots = assign_slots(problem, local.numbering.get_features())
        clipped_sums = sum_clipped_squares(problem, local.matrix, slots, local.rows.weights)
        square_sums = np.where(slots, clipped_sums[slots], square_sums)
    scale_codes = encode_scales(square_sums, rounds_up=False)

    words.fill(0)
    valued_records = local.list_valued_records()
    keys = _set_bits(local.numbering.get_features()[valued_records], problem.feature_count, words)
    valued_order, valued_offsets = _sort_keys(keys, words)
    return [
        ShardColumns(
            feature_list,
            indices,
            scale_codes.take(indices),
            np.zeros(len(indices), np.uint32),
            valued_records.take(order),
            keys.take(order) % np.uint32(64 * words.shape[1]),
        )
        for feature_list, indices, order in zip(
            feature_lists,
            np.split(record_indices, offsets),
            np.split(valued_order, valued_offsets),
            strict=True,
        )
    ]


def _sort_keys(keys: Indices, words: Integers) -> tuple[Indices, list[int]]:
    """Return argsort(keys), and the first rank of each shard after the first."""
    ranks = np.zeros(words.size + 1, np.uint32)
    np.cumsum(np.bitwise_count(words.view(np.uint64)), dtype=np.uint32, out=ranks[1:])
    return _order_by_rank(keys, words.reshape(-1), ranks), ranks[:: words.shape[1]][1:-1].tolist()


@compile_kernel()
def _set_bits(features: Indices, intercept_feature: int, words: Integers) -> Indices:
    """Set the bit of each feature's column, and return the keys."""
    shard_count, word_count = words.shape
    keys = np.empty(len(features), np.uint32)
    for index in range(len(features)):
        column = np.uint32(0 if features[index] == intercept_feature else features[index] + 1)
        position = np.int64(column // np.uint32(shard_count))
        shard_index = column - position * shard_count
        keys[index] = 64 * word_count * shard_index + position
        words[shard_index, position >> 6] |= 1 << (position & 63)
    return keys


@compile_kernel()
def _order_by_rank(keys: Indices, words: Integers, ranks: Indices) -> Indices:
    """ranks has the number of set bits before each word."""
    order = np.empty(len(keys), np.uint32)
    for index in range(len(keys)):
        word_index, mask = keys[index] >> 6, ~(-1 << (keys[index] & 63))
        order[ranks[word_index] + count_set_bits(words[word_index] & mask)] = index
    return order
