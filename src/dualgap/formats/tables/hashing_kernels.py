"""XXH64 on Arrow's buffers, crosses, and the transposition of columns into rows.

Array positions are unsigned, which spares the check for a negative index and lets LLVM merge the
bytes of a word into one load.
"""

from typing import Any

import numpy as np
from numpy import uint64
from numpy.typing import NDArray

from dualgap.runtime.kernels import compile_inline_kernel, compile_lazy_kernel
from dualgap.schema.column_types import UUID_TEXT_LENGTH

PRIME_1, PRIME_2 = uint64(0x9E3779B185EBCA87), uint64(0xC2B2AE3D27D4EB4F)
PRIME_3, PRIME_4 = uint64(0x165667B19E3779F9), uint64(0x85EBCA77C2B2AE63)
PRIME_5 = uint64(0x27D4EB2F165667C5)
BACKSLASH, LETTER_N = rb"\N"
HYPHEN, DIGIT_0, DIGIT_9, LETTER_A, LETTER_F = b"-09af"

Keys = NDArray[uint64]
Offsets = NDArray[np.int64]


@compile_inline_kernel
def _rotate_left(word: Any, count: int) -> Any:
    return word << uint64(count) | word >> uint64(64 - count)


@compile_inline_kernel
def _read_half_word(content: NDArray[np.uint8], position: Any) -> Any:
    word = uint64(0)
    for index in range(4):
        word |= uint64(content[position + uint64(index)]) << uint64(8 * index)
    return word


@compile_inline_kernel
def _read_word(content: NDArray[np.uint8], position: Any) -> Any:
    high = _read_half_word(content, position + uint64(4))
    return _read_half_word(content, position) | high << uint64(32)


@compile_inline_kernel
def _add_to_lane(lane: Any, word: Any) -> Any:
    return _rotate_left(lane + word * PRIME_2, 31) * PRIME_1


@compile_inline_kernel
def _add_word(state: Any, word: Any) -> Any:
    return _rotate_left(state ^ _add_to_lane(uint64(0), word), 27) * PRIME_1 + PRIME_4


@compile_inline_kernel
def _finalize_state(state: Any) -> Any:
    state = (state ^ state >> uint64(33)) * PRIME_2
    state = (state ^ state >> uint64(29)) * PRIME_3
    return state ^ state >> uint64(32)


@compile_inline_kernel
def _hash_bytes(content: NDArray[np.uint8], position: Any, stop: Any, seed: Any) -> Any:
    length, state = stop - position, seed + PRIME_5
    if length >= uint64(32):
        lanes = seed + PRIME_1 + PRIME_2, seed + PRIME_2, seed, seed - PRIME_1
        while position + uint64(32) <= stop:
            lanes = (
                _add_to_lane(lanes[0], _read_word(content, position)),
                _add_to_lane(lanes[1], _read_word(content, position + uint64(8))),
                _add_to_lane(lanes[2], _read_word(content, position + uint64(16))),
                _add_to_lane(lanes[3], _read_word(content, position + uint64(24))),
            )
            position += uint64(32)
        state = _rotate_left(lanes[0], 1) + _rotate_left(lanes[1], 7)
        state += _rotate_left(lanes[2], 12) + _rotate_left(lanes[3], 18)
        for lane in lanes:
            state = (state ^ _add_to_lane(uint64(0), lane)) * PRIME_1 + PRIME_4
    state += length
    while position + uint64(8) <= stop:
        state = _add_word(state, _read_word(content, position))
        position += uint64(8)
    if position + uint64(4) <= stop:
        state ^= _read_half_word(content, position) * PRIME_1
        state = _rotate_left(state, 23) * PRIME_2 + PRIME_3
        position += uint64(4)
    while position < stop:
        state = _rotate_left(state ^ uint64(content[position]) * PRIME_5, 11) * PRIME_1
        position += uint64(1)
    return _finalize_state(state)


@compile_inline_kernel
def _parse_uuid(content: NDArray[np.uint8], start: Any, uuid: NDArray[np.uint8]) -> Any:
    """Return whether the text at start matches UUID_TEXT. If so, uuid has its 16 bytes."""
    position = start
    is_valid: Any = True
    for index in range(16):
        if index in (4, 6, 8, 10):
            is_valid &= content[position] == HYPHEN
            position += uint64(1)
        byte = np.int64(0)
        for _ in range(2):
            digit = np.int64(content[position])
            is_letter = (digit >= LETTER_A) & (digit <= LETTER_F)
            is_valid &= is_letter | ((digit >= DIGIT_0) & (digit <= DIGIT_9))
            byte = byte << 4 | (digit & 15) + 9 * is_letter
            position += uint64(1)
        uuid[index] = byte
    return is_valid


@compile_lazy_kernel
def hash_cells(
    offsets: Offsets, content: NDArray[np.uint8], seeds: Keys
) -> tuple[Keys, NDArray[np.float64]]:
    r"""Return each cell's hash and the value 1. An empty cell and \N hash alike, with value 0."""
    keys, values = np.empty(len(seeds), uint64), np.empty(len(seeds))
    uuid = np.empty(16, np.uint8)
    for cell in range(len(seeds)):
        start, stop = uint64(offsets[cell]), uint64(offsets[cell + 1])
        if stop - start == uint64(UUID_TEXT_LENGTH) and _parse_uuid(content, start, uuid):
            keys[cell], values[cell] = _hash_bytes(uuid, uint64(0), uint64(16), seeds[cell]), True
            continue
        if (
            stop - start == uint64(2)
            and content[start] == BACKSLASH
            and content[start + uint64(1)] == LETTER_N
        ):
            stop = start
        keys[cell], values[cell] = _hash_bytes(content, start, stop, seeds[cell]), stop > start
    return keys, values


@compile_lazy_kernel
def cross_keys(
    left_offsets: Offsets, left_keys: Keys, right_offsets: Offsets, right_keys: Keys, count: int
) -> Keys:
    """Return the keys of all count pairs of a left and a right key of the same row."""
    keys, position = np.empty(count, uint64), 0
    for row in range(len(left_offsets) - 1):
        for left in range(left_offsets[row], left_offsets[row + 1]):
            for right in range(right_offsets[row], right_offsets[row + 1]):
                state = left_keys[left] + PRIME_5 + uint64(8)
                keys[position] = _finalize_state(_add_word(state, right_keys[right]))
                position += 1
    return keys


@compile_lazy_kernel
def interleave_fields(
    offsets: Offsets, keys: Keys, values: NDArray[np.float64], modulus: int
) -> tuple[Offsets, NDArray[np.int32], NDArray[np.float64]]:
    """Return CSR arrays without zeros. offsets[field, row] is a position in keys and values."""
    row_offsets = np.zeros(offsets.shape[1], np.int64)
    indices, row_values = np.empty(len(keys), np.int32), np.empty(len(keys))
    count = uint64(0)
    for row in range(offsets.shape[1] - 1):
        for field in range(offsets.shape[0]):
            for entry in range(uint64(offsets[field, row]), uint64(offsets[field, row + 1])):
                indices[count], row_values[count] = keys[entry] % uint64(modulus), values[entry]
                count += uint64(values[entry] != 0)
        row_offsets[row + 1] = count
    return row_offsets, indices[:count], row_values[:count]


def load_hashing_kernels() -> None:
    offsets, content = np.frombuffer(bytes(8), np.int64), np.frombuffer(b"", np.uint8)
    keys, values = hash_cells(offsets, content, np.empty(0, uint64))
    cross_keys(offsets.copy(), keys, offsets.copy(), keys, 0)
    interleave_fields(np.zeros((1, 1), np.int64), keys, values, 1)
