"""A worker's rows as one matrix whose indices address the feature records directly.

Touched columns have two orders. Their rank, by shard and then by position, is the order of every
payload. Their record index is the order in memory: first the columns that have valued entries, by
rank, then the others by first occurrence, which packs the frequent ones into few pages.
"""

import dataclasses

import numpy as np

from dualgap.data.rows import Rows
from dualgap.errors import InvalidInputError
from dualgap.kernels import compile_kernel
from dualgap.solver.arrays import Floats, Indices, Integers, Matrix
from dualgap.solver.feature_lists import count_shard_words
from dualgap.solver.intrinsics import count_set_bits, count_trailing_zeros, prefetch_element
from dualgap.solver.model_function import encode_scales
from dualgap.solver.problem import Problem

_UNASSIGNED = 2**32 - 1
_PREFETCH_DISTANCE = np.uint64(96)


class LocalMatrix:
    """Takes ownership of rows and renumbers its indices in place.

    words holds the bitmap of each shard. Shard s has ranks shard_offsets[s]:shard_offsets[s + 1],
    and its columns with valued entries have records valued_offsets[s]:valued_offsets[s + 1].
    record_indices and scale_codes (of S_kj, rounded down) are in rank order.
    """

    def __init__(self, problem: Problem, rows: Rows) -> None:
        self._problem = problem
        self.rows = rows
        binary_indices = rows.binary_indices.view(np.uint32)
        valued_indices = rows.valued_indices.view(np.uint32)
        has_intercept = problem.objective.fit_intercept and rows.row_count > 0

        self.words = np.zeros((problem.shard_count, count_shard_words(problem)), np.int64)
        words = self.words.reshape(-1)
        self._mark_columns(valued_indices)
        valued_ranks = _compute_word_ranks(words)
        valued_keys = _list_keys(words, valued_ranks[-1])
        self._mark_columns(binary_indices)
        words[0] |= has_intercept
        ranks = _compute_word_ranks(words)

        word_count = self.words.shape[1]
        self.shard_offsets: list[int] = ranks[::word_count].tolist()
        self.valued_offsets: list[int] = valued_ranks[::word_count].tolist()
        self.valued_positions = valued_keys % np.uint32(64 * word_count)
        self.record_indices = np.full(ranks[-1], _UNASSIGNED, np.uint32)
        intercept_keys = np.zeros(int(has_intercept), np.uint32)
        record_count = 0
        for keys in (valued_keys, valued_indices, intercept_keys, binary_indices):
            record_count = _assign_records(keys, words, ranks, self.record_indices, record_count)
        self.matrix = Matrix(
            rows.binary_offsets.view(np.uint64),
            binary_indices,
            rows.valued_offsets.view(np.uint64),
            valued_indices,
            rows.values,
            int(intercept_keys[0]) if has_intercept else -1,
        )
        square_sums = np.zeros(record_count)
        _add_squares(self.matrix, rows.weights, square_sums)
        self.scale_codes = encode_scales(square_sums, rounds_up=False)[self.record_indices]

    def _mark_columns(self, indices: Indices) -> None:
        feature_count = self._problem.feature_count
        if len(indices) and (max_index := int(indices.max())) >= feature_count:
            raise InvalidInputError(
                f"a block has feature index {max_index}, but feature_count is {feature_count}"
            )
        _convert_to_keys(indices, self.words)

    def compute_record_features(self) -> Indices:
        """Return the feature index of each record. The intercept's element is meaningless."""
        keys = _list_keys(self.words.reshape(-1), np.uint32(len(self.record_indices)))
        shard_indices, positions = np.divmod(keys, np.uint32(64 * self.words.shape[1]))
        features = np.empty(len(keys), np.uint32)
        features[self.record_indices] = positions * self._problem.shard_count + shard_indices - 1
        return features


def restore_features(rows: Rows, record_features: Indices) -> Rows:
    """Undo the renumbering for a slice of LocalMatrix.rows."""
    return dataclasses.replace(
        rows,
        binary_indices=record_features.take(rows.binary_indices).view(np.int32),
        valued_indices=record_features.take(rows.valued_indices).view(np.int32),
    )


def _compute_word_ranks(words: Integers) -> Indices:
    """Return the number of set bits before each word, followed by the total."""
    ranks = np.zeros(len(words) + 1, np.uint32)
    np.cumsum(np.bitwise_count(words.view(np.uint64)), dtype=np.uint32, out=ranks[1:])
    return ranks


@compile_kernel()
def _convert_to_keys(indices: Indices, shard_words: Integers) -> None:
    """Replace each feature index by its key, the index of its bit, and set that bit."""
    shard_count, stride = np.uint32(len(shard_words)), np.uint32(64 * shard_words.shape[1])
    words = shard_words.ravel()
    for entry in range(len(indices)):
        column = np.uint32(indices[entry] + 1)
        key = np.uint32(column % shard_count * stride + column // shard_count)
        indices[entry] = key
        words[key >> np.uint32(6)] |= 1 << (key & 63)


@compile_kernel()
def _list_keys(words: Integers, key_count: np.uint32) -> Indices:
    keys = np.empty(key_count, np.uint32)
    rank = 0
    for word_index in range(len(words)):
        word = np.uint64(words[word_index])
        while word:
            keys[rank] = 64 * word_index + count_trailing_zeros(word)
            rank += 1
            word &= word - np.uint64(1)
    return keys


@compile_kernel()
def _assign_records(
    keys: Indices, words: Integers, ranks: Indices, record_indices: Indices, record_count: int
) -> int:
    """Replace each key by its record index, and return the new number of records."""
    for entry in range(len(keys)):
        word_index, mask = keys[entry] >> np.uint32(6), ~(-1 << (keys[entry] & 63))
        keys[entry] = ranks[word_index] + count_set_bits(words[word_index] & mask)
    last = np.uint64(len(keys) - 1)
    for entry in range(len(keys)):
        prefetch_element(record_indices, keys[min(np.uint64(entry) + _PREFETCH_DISTANCE, last)])
        # An assigned index is below record_count, so the minimum needs no branch.
        record_index = min(record_indices[keys[entry]], record_count)
        record_count += int(record_index == record_count)
        record_indices[keys[entry]] = record_index
        keys[entry] = record_index
    return record_count


@compile_kernel()
def _add_squares(matrix: Matrix, weights: Floats, square_sums: Floats) -> None:
    indices = matrix.binary_indices
    last = np.uint64(len(indices) - 1)
    for row in range(len(weights)):
        weight = weights[row]
        for entry in range(matrix.binary_offsets[row], matrix.binary_offsets[row + 1]):
            prefetch_element(square_sums, indices[min(entry + _PREFETCH_DISTANCE, last)])
            square_sums[indices[entry]] += weight
        for entry in range(matrix.valued_offsets[row], matrix.valued_offsets[row + 1]):
            square_sums[matrix.valued_indices[entry]] += weight * matrix.values[entry] ** 2
        if matrix.intercept_index >= 0:
            square_sums[matrix.intercept_index] += weight
