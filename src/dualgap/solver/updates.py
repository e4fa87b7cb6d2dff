"""The payload that carries a worker's column sums to a shard, and their exact sum.

A payload has one section per channel. A section is the integer sequence of the binary limbs of all
touched positions, or the varint -1 if all are 0; then (position increment, high limb, low limb) as
varints for each position with valued entries that changed; then a zero.
"""

import numpy as np

from dualgap.errors import InvalidInputError
from dualgap.kernels import compile_kernel
from dualgap.solver.arrays import Buffer, Bytes, Indices, Integers, Records
from dualgap.solver.codecs import (
    MAX_VARINT_SIZE,
    read_varint,
    view_bytes,
    write_integers,
    write_varint,
)
from dualgap.solver.feature_lists import FeatureList
from dualgap.solver.fixed_point import BINARY_LIMB, HIGH_LIMB, LIMB_COUNT, LOW_LIMB
from dualgap.solver.intrinsics import count_trailing_zeros, prefetch_upcoming
from dualgap.solver.parameters import StepParameters
from dualgap.solver.problem import Problem
from dualgap.solver.sweep import CHANNEL_COUNT

_ALL_ZERO = -1


class UpdateSum:
    """The sum of updates for one shard, with shape (channel, limb, position). Not thread-safe."""

    def __init__(self, problem: Problem, shard_index: int, parameters: StepParameters) -> None:
        self._shard_index = shard_index
        channel_count = CHANNEL_COUNT if parameters.is_sweep else 1
        self.limbs = np.zeros((channel_count, LIMB_COUNT, problem.shard_size), np.int64)

    def add_update(self, features: FeatureList, payload: Buffer, sign: int) -> None:
        """Add sign * update. A payload that does not match features leaves the sum unchanged."""
        content = view_bytes(payload)
        if not _add_sections(content, features.words, sign, self.limbs):
            _add_sections(content, features.words, -sign, self.limbs)
            raise InvalidInputError(
                f"an update of {len(content)} bytes for shard {self._shard_index} does not match "
                f"its list of {features.count} features"
            )


@compile_kernel()
def extract_section(
    records: Records,
    record_indices: Indices,
    valued_sums: Integers,
    valued_positions: Indices,
) -> tuple[Bytes, float]:
    """Encode the sums of one shard and reset them to 0. valued_sums is indexed by record.

    Also return the shard's part of WorkerReport.column_movement.
    """
    movement = 0.0
    valued_records = np.empty(len(valued_positions) + 1, np.uint32)
    valued_count = 0
    changes = np.empty(len(record_indices), np.int64)
    for index in range(len(record_indices)):
        prefetch_upcoming(records, record_indices, index)
        record = records[record_indices[index]]
        changes[index] = record.change
        record.slope = record.offset / record.gain if record.gain else 0
        movement += float(record.slope) * record.offset
        record.change = record.offset = 0
        valued_records[valued_count] = record_indices[index]
        valued_count += record_indices[index] < len(valued_sums)
    output = np.empty(2 + MAX_VARINT_SIZE * (len(changes) + 3 * len(valued_positions)), np.uint8)
    cursor = (
        write_integers(output, changes) if changes.any() else write_varint(output, 0, _ALL_ZERO)
    )
    previous_position = -1
    for index in range(len(valued_positions)):
        record_index = valued_records[index]
        high, low = valued_sums[record_index, 0], valued_sums[record_index, 1]
        if high | low:
            cursor = write_varint(output, cursor, valued_positions[index] - previous_position)
            cursor = write_varint(output, cursor, high)
            cursor = write_varint(output, cursor, low)
            previous_position = valued_positions[index]
            valued_sums[record_index, 0] = valued_sums[record_index, 1] = 0
    output[cursor] = 0
    return output[: cursor + 1], movement


@compile_kernel()
def _add_sections(content: Bytes, words: Integers, sign: int, limbs: Integers) -> bool:
    """Return whether content was well formed."""
    cursor = 0
    for channel in range(len(limbs)):
        sums = limbs[channel, BINARY_LIMB]
        shift, cursor = read_varint(content, cursor)
        factor = sign << (shift & 63)
        for word_index in range(0 if shift == _ALL_ZERO else len(words)):
            word = np.uint64(words[word_index])
            while word:
                value, cursor = read_varint(content, cursor)
                sums[np.uint64(64 * word_index + count_trailing_zeros(word))] += value * factor
                word &= word - np.uint64(1)
        position = np.int64(-1)
        while True:
            increment, cursor = read_varint(content, cursor)
            if increment == 0:
                break
            if not 0 < increment < len(sums) - position:
                return False
            position += increment
            for limb in (HIGH_LIMB, LOW_LIMB):
                value, cursor = read_varint(content, cursor)
                limbs[channel, limb, position] += sign * value
    return cursor == len(content)
