"""A worker's rows as one matrix whose indices address the feature records directly.

Touched columns have two orders. Their rank, by shard and then by position, is the order of every
payload. Their record index is the order in memory (see numbering.py), in which the columns that
have valued entries come first.
"""

import numpy as np

from dualgap.errors import InvalidInputError
from dualgap.kernels import compile_kernel
from dualgap.solver.arrays import Floats, Indices, Integers, Matrix
from dualgap.solver.feature_lists import count_shard_words
from dualgap.solver.intrinsics import count_set_bits, count_trailing_zeros, prefetch_upcoming
from dualgap.solver.model_function import encode_scales
from dualgap.solver.numbering import number_features
from dualgap.solver.problem import Problem
from dualgap.solver.row_buffer import RowBuffer


class LocalMatrix:
    """Takes ownership of rows and renumbers its indices in place.

    words holds the bitmap of each shard, and a column's key is the index of its bit. Shard s has
    the ranks shard_offsets[s]:shard_offsets[s + 1] of record_indices and scale_codes (S_kj, rounded
    down). Likewise, valued_offsets divides valued_positions, the columns with valued entries.
    """

    def __init__(self, problem: Problem, buffer: RowBuffer) -> None:
        self._shard_count = problem.shard_count
        self.rows = rows = buffer.get_rows()
        binary_indices = rows.binary_indices.view(np.uint32)
        valued_indices = rows.valued_indices.view(np.uint32)
        feature_count = problem.feature_count
        for indices in (binary_indices, valued_indices):
            if len(indices) and (max_index := int(indices.max())) >= feature_count:
                raise InvalidInputError(
                    f"a block has feature index {max_index}, but feature_count is {feature_count}"
                )
        has_intercept = problem.has_intercept_column and rows.row_count > 0
        intercept_indices = np.full(int(has_intercept), feature_count, np.uint32)
        columns, (valued_count, _, record_count) = number_features(
            [valued_indices, intercept_indices, binary_indices], feature_count + 1
        )
        columns += 1
        columns[intercept_indices] = 0

        word_count = count_shard_words(problem)
        self.words = np.zeros((problem.shard_count, word_count), np.int64)
        words = self.words.reshape(-1)
        _convert_to_keys(columns[:valued_count], self.words)
        self.valued_offsets: list[int] = _compute_word_ranks(words)[::word_count].tolist()
        self.valued_positions = _list_keys(words, valued_count) % np.uint32(64 * word_count)
        _convert_to_keys(columns[valued_count:], self.words)
        ranks = _compute_word_ranks(words)
        self.shard_offsets: list[int] = ranks[::word_count].tolist()
        self.record_indices = _sort_records(columns, words, ranks)
        self.matrix = buffer.create_matrix(int(intercept_indices[0]) if has_intercept else -1)
        square_sums = np.zeros(record_count)
        _add_squares(self.matrix, rows.weights, square_sums)
        self.scale_codes = encode_scales(square_sums, rounds_up=False)[self.record_indices]

    def restore_feature_indices(self) -> None:
        """Undo the renumbering of rows in place. This invalidates the matrix."""
        keys = _list_keys(self.words.reshape(-1), len(self.record_indices))
        shard_indices, positions = np.divmod(keys, np.uint32(64 * self.words.shape[1]))
        features = np.empty(len(keys), np.uint32)
        features[self.record_indices] = positions * self._shard_count + shard_indices - 1
        _replace_indices(self.matrix.binary_indices, features)
        _replace_indices(self.matrix.valued_indices, features)


@compile_kernel()
def _replace_indices(indices: Indices, replacements: Indices) -> None:
    for entry in range(len(indices)):
        prefetch_upcoming(replacements, indices, entry)
        indices[entry] = replacements[indices[entry]]


def _compute_word_ranks(words: Integers) -> Indices:
    """Return the number of set bits before each word, followed by the total."""
    ranks = np.zeros(len(words) + 1, np.uint32)
    np.cumsum(np.bitwise_count(words.view(np.uint64)), dtype=np.uint32, out=ranks[1:])
    return ranks


@compile_kernel()
def _convert_to_keys(columns: Indices, words: Integers) -> None:
    """Replace each column by its key, and set its bit."""
    shard_count, word_count = words.shape
    for index in range(len(columns)):
        position = np.int64(columns[index] // np.uint32(shard_count))
        shard_index = columns[index] - position * shard_count
        columns[index] = 64 * word_count * shard_index + position
        words[shard_index, position >> 6] |= 1 << (position & 63)


@compile_kernel()
def _list_keys(words: Integers, key_count: int) -> Indices:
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
def _sort_records(keys: Indices, words: Integers, ranks: Indices) -> Indices:
    """Return the record index of each rank."""
    record_indices = np.empty(len(keys), np.uint32)
    for record_index in range(len(keys)):
        word_index, mask = keys[record_index] >> 6, ~(-1 << (keys[record_index] & 63))
        record_indices[ranks[word_index] + count_set_bits(words[word_index] & mask)] = record_index
    return record_indices


@compile_kernel()
def _add_squares(matrix: Matrix, weights: Floats, square_sums: Floats) -> None:
    indices = matrix.binary_indices
    for row in range(len(weights)):
        weight = weights[row]
        for entry in range(matrix.binary_offsets[row], matrix.binary_offsets[row + 1]):
            prefetch_upcoming(square_sums, indices, entry)
            square_sums[indices[entry]] += weight
        for entry in range(matrix.valued_offsets[row], matrix.valued_offsets[row + 1]):
            prefetch_upcoming(square_sums, matrix.valued_indices, entry)
            square_sums[matrix.valued_indices[entry]] += weight * matrix.values[entry] ** 2
        if matrix.intercept_index >= 0:
            square_sums[matrix.intercept_index] += weight
