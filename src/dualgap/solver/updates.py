"""The payload that carries a worker's column sums to a shard, and their exact sum.

A payload has one section per channel. A section is the integer sequence of the binary limbs of all
touched positions, or the varint -1 if all are 0; then (position increment, high limb, low limb) as
varints for each position with valued entries that changed; then a zero. A solve step has the
channel of v. With reports_skipped_shares, the binary limbs of a second channel hold those shares.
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
from dualgap.solver.local_columns import ShardColumns
from dualgap.solver.parameters import StepParameters
from dualgap.solver.problem import Problem
from dualgap.solver.skipped_shares import compute_skipped_shares
from dualgap.solver.sweep import CHANNEL_COUNT, ColumnSums

_ALL_ZERO = -1


class UpdateSum:
    """The sum of updates for one shard, with shape (channel, limb, position). Not thread-safe."""

    def __init__(self, problem: Problem, shard_index: int, parameters: StepParameters) -> None:
        self._shard_index = shard_index
        self.change_count = 0
        channel_count = (
            CHANNEL_COUNT if parameters.is_sweep else 1 + parameters.reports_skipped_shares
        )
        self.limbs = np.zeros((channel_count, LIMB_COUNT, problem.shard_size), np.int64)

    def get_skipped_shares(self) -> Integers | None:
        """Return those of a solve step (see skipped_shares.py), or None if all are 0."""
        shares = self.limbs[1:, BINARY_LIMB]
        return shares[0] if shares.any() else None

    def add_update(self, features: FeatureList, payload: Buffer, sign: int) -> None:
        """Add sign * update. A payload that does not match features leaves the sum unchanged."""
        content = view_bytes(payload)
        self.change_count += 1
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
    valued_records: Indices,
    valued_positions: Indices,
) -> tuple[Bytes, float]:
    """Encode the sums of one shard and reset them to 0. valued_sums is indexed by record.

    Also return the shard's part of WorkerReport.column_movement.
    """
    movement = 0.0
    changes = np.empty(len(record_indices), np.int64)
    for index in range(len(record_indices)):
        prefetch_upcoming(records, record_indices, index)
        record = records[record_indices[index]]
        changes[index] = record.change
        record.slope = record.offset / record.gain if record.gain else 0
        movement += float(record.slope) * record.offset
        record.change = record.offset = 0
    limbs = np.empty((len(valued_records), 2), np.int64)
    for index in range(len(valued_records)):
        prefetch_upcoming(valued_sums, valued_records, index)
        for limb in range(2):
            limbs[index, limb] = valued_sums[valued_records[index], limb]
            valued_sums[valued_records[index], limb] = 0
    return _encode_section(changes, limbs, valued_positions), movement


def encode_skipped_shares(columns: ShardColumns, progress: float) -> bytes:
    """Encode the second section of a pass that has added the fraction progress of its slopes."""
    shares = compute_skipped_shares(columns.codes, columns.scale_codes, progress)
    return _encode_section(shares, np.empty((0, 2), np.int64), columns.valued_positions).tobytes()


def encode_sweep_update(sums: ColumnSums, columns: ShardColumns) -> bytes:
    """Encode the sections of one shard. sums is indexed by record."""
    binary = sums.binary.take(columns.record_indices, axis=0)
    valued = sums.valued.take(columns.valued_records, axis=0)
    return b"".join(
        _encode_section(
            binary[:, channel].copy(), valued[:, :, channel].copy(), columns.valued_positions
        ).data
        for channel in range(CHANNEL_COUNT)
    )


@compile_kernel()
def _encode_section(binary: Integers, valued: Integers, valued_positions: Indices) -> Bytes:
    output = np.empty(2 + MAX_VARINT_SIZE * (len(binary) + 3 * len(valued)), np.uint8)
    cursor = write_integers(output, binary) if binary.any() else write_varint(output, 0, _ALL_ZERO)
    previous_position = -1
    for index in range(len(valued)):
        high, low = valued[index, 0], valued[index, 1]
        if high | low:
            cursor = write_varint(output, cursor, valued_positions[index] - previous_position)
            cursor = write_varint(output, cursor, high)
            cursor = write_varint(output, cursor, low)
            previous_position = valued_positions[index]
    output[cursor] = 0
    return output[: cursor + 1]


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
