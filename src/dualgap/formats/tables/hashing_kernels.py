"""XXH64 on Arrow's buffers, crosses, and the transform of numbers.

Array positions are unsigned, which spares the check for a negative index and lets LLVM merge the
bytes of a word into one load.
"""

from typing import Any

import numpy as np
import pyarrow as pa
from numpy import uint64
from numpy.typing import NDArray

from dualgap.formats.tables.field_merging import merge_fields
from dualgap.formats.tables.plain_integers import convert_integers
from dualgap.runtime.intrinsics import (
    cast_to_bits,
    cast_to_float,
    count_leading_zeros,
    get_array_address,
    load_word,
)
from dualgap.runtime.kernels import compile_inline_kernel, compile_lazy_kernel
from dualgap.schema.column_types import UUID_TEXT_LENGTH

PRIME_1, PRIME_2 = uint64(0x9E3779B185EBCA87), uint64(0xC2B2AE3D27D4EB4F)
PRIME_3, PRIME_4 = uint64(0x165667B19E3779F9), uint64(0x85EBCA77C2B2AE63)
PRIME_5 = uint64(0x27D4EB2F165667C5)
BACKSLASH, LETTER_N = rb"\N"
HYPHEN, DIGIT_0 = b"-0"
# The value of each hexadecimal digit, and -1 for the other bytes.
HEXADECIMAL_VALUES = np.array([b"0123456789abcdef".find(byte) for byte in range(256)], np.int8)
# The 4 ASCII digits of each number below 10,000, and the least number with 1, 2, ... digits.
DIGIT_GROUPS = (
    (np.indices([10] * 4, np.uint8) + DIGIT_0).reshape(4, -1).T.copy().view("<u4").ravel()
)
MIN_NUMBERS = np.array([0, *(10**power for power in range(1, 20))], uint64)
TILE_CELL_COUNT = 64

Flags = NDArray[np.bool_]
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
    return uint64(load_word(get_array_address(content) + np.int64(position)))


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
def _parse_hexadecimal(content: NDArray[np.uint8], position: Any) -> Any:
    """Return the 2 bytes of 4 digits as a little-endian number, or else a negative one."""
    number = np.int64(0)
    for index, shift in enumerate((4, 0, 12, 8)):
        number |= np.int64(HEXADECIMAL_VALUES[content[position + uint64(index)]]) << shift
    return number


@compile_inline_kernel
def _parse_uuid(content: NDArray[np.uint8], start: Any) -> Any:
    """Return whether the text at start matches UUID_TEXT, and if so its bytes as two words."""
    for offset in (8, 13, 18, 23):
        if content[start + uint64(offset)] != HYPHEN:
            return False, uint64(0), uint64(0)
    first = second = signs = np.int64(0)
    for index, (offset, second_offset) in enumerate(((0, 19), (4, 24), (9, 28), (14, 32))):
        left = _parse_hexadecimal(content, start + uint64(offset))
        right = _parse_hexadecimal(content, start + uint64(second_offset))
        first, second = first | left << 16 * index, second | right << 16 * index
        signs |= left | right
    return signs >= 0, uint64(first), uint64(second)


@compile_lazy_kernel
def hash_cells(
    offsets: NDArray[Any], content: NDArray[np.uint8], seeds: Keys
) -> tuple[Keys, Flags]:
    r"""Return each cell's hash, and False for an empty cell and \N, which hash alike.

    seeds has one element for each cell, or one for all.
    """
    keys, is_present = np.empty(len(offsets) - 1, uint64), np.empty(len(offsets) - 1, np.bool_)
    seed_step = uint64(len(seeds) > 1)
    for cell in range(uint64(len(keys))):
        start, stop = uint64(offsets[cell]), uint64(offsets[cell + uint64(1)])
        seed = seeds[cell * seed_step]
        if stop - start == uint64(UUID_TEXT_LENGTH):
            is_uuid, first, second = _parse_uuid(content, start)
            if is_uuid:
                state = _add_word(_add_word(seed + PRIME_5 + uint64(16), first), second)
                keys[cell], is_present[cell] = _finalize_state(state), True
                continue
        if (
            stop - start == uint64(2)
            and content[start] == BACKSLASH
            and content[start + uint64(1)] == LETTER_N
        ):
            stop = start
        keys[cell], is_present[cell] = _hash_bytes(content, start, stop, seed), stop > start
    return keys, is_present


@compile_inline_kernel
def _format_digits(number: Any) -> Any:
    """Return the 8 decimal digits of number < 10^8 as a little-endian word."""
    high = number * uint64(109_951_163) >> uint64(40)  # number // 10,000
    return uint64(DIGIT_GROUPS[high]) | uint64(
        DIGIT_GROUPS[number - high * uint64(10_000)]
    ) << uint64(32)


@compile_lazy_kernel
def hash_integers(numbers: NDArray[np.int64], seeds: Keys) -> Keys:
    """Like hash_cells for the decimal text of numbers.

    A tile is formatted before it is hashed, because a load that spans two recent stores stalls.
    """
    keys, seed_step = np.empty(len(numbers), uint64), uint64(len(seeds) > 1)
    words, starts = np.empty(3 * TILE_CELL_COUNT, uint64), np.empty(TILE_CELL_COUNT, uint64)
    text, group = words.view(np.uint8), uint64(10**8)
    for first in range(0, len(numbers), TILE_CELL_COUNT):
        count = uint64(min(TILE_CELL_COUNT, len(numbers) - first))
        for cell in range(count):
            number = numbers[uint64(first) + cell]
            low, word = min(uint64(number), uint64(0) - uint64(number)), uint64(3) * cell
            length = uint64(64 - count_leading_zeros(np.int64(low) | 1)) * uint64(1233) >> uint64(
                12
            )
            length += uint64(low >= MIN_NUMBERS[length]) + uint64(number < 0)
            if low >= group:
                high = low // group
                low, top = low - high * group, high // group
                words[word] = uint64(DIGIT_GROUPS[top]) << uint64(32)
                words[word + uint64(1)] = _format_digits(high - top * group)
            words[word + uint64(2)] = _format_digits(low)
            starts[cell] = start = uint64(8) * word + uint64(24) - length
            text[start if number < 0 else uint64(8) * word] = HYPHEN
        for cell in range(count):
            index, stop = uint64(first) + cell, uint64(24) * (cell + uint64(1))
            keys[index] = _hash_bytes(text, starts[cell], stop, seeds[index * seed_step])
    return keys


@compile_inline_kernel
def _cross_pair(left_key: Any, right_key: Any) -> Any:
    return _finalize_state(_add_word(left_key + PRIME_5 + uint64(8), right_key))


@compile_lazy_kernel
def cross_scalar_keys(left_keys: Keys, right_keys: Keys) -> Keys:
    """Like cross_keys for one key of each side in each row, which takes a third of the time."""
    keys = np.empty(len(left_keys), uint64)
    for row in range(len(keys)):
        keys[row] = _cross_pair(left_keys[row], right_keys[row])
    return keys


@compile_lazy_kernel
def cross_keys(
    left_offsets: Offsets, left_keys: Keys, right_offsets: Offsets, right_keys: Keys, count: int
) -> Keys:
    """Return the keys of all count pairs of a left and a right key of the same row."""
    keys, position = np.empty(count, uint64), 0
    for row in range(len(left_offsets) - 1):
        for left in range(left_offsets[row], left_offsets[row + 1]):
            for right in range(right_offsets[row], right_offsets[row + 1]):
                keys[position] = _cross_pair(left_keys[left], right_keys[right])
                position += 1
    return keys


@compile_lazy_kernel
def compute_signed_log1p(numbers: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return sign(x) * ln(1 + abs(x)), with the same bits on every machine.

    The digest of rows must not depend on the CPU, so only correctly rounded operations occur.
    With 1 + x = m * 2^e and s = (m - 1) / (m + 1), ln(m) = 2 * (s + s^3 / 3 + s^5 / 5 + ...).
    """
    results = np.empty(len(numbers))
    for index in range(len(numbers)):
        number = abs(numbers[index])
        total = number + 1
        # Subtracting the bits of sqrt(1/2) gives the exponent that puts m in [sqrt(1/2), sqrt(2)).
        exponent = (cast_to_bits(total) - 0x3FE6A09E667F3BCD) >> 52
        mantissa = cast_to_float(cast_to_bits(total) - (exponent << 52))
        ratio, series = (mantissa - 1) / (mantissa + 1), 0.0
        for term in range(10):
            series = (series + 1 / (21 - 2 * term)) * (ratio * ratio)
        rounding_error = (number - (total - 1)) / total  # NaN for infinity.
        logarithm = 2 * ratio + (2 * ratio * series + rounding_error)
        logarithm += np.int32(exponent) * 0.6931471805599453
        results[index] = np.copysign(logarithm, numbers[index])
    return results


def load_hashing_kernels() -> None:
    offsets, content = np.frombuffer(bytes(8), np.int64), np.frombuffer(b"", np.uint8)
    keys = hash_cells(offsets, content, np.empty(0, uint64))[0]
    hash_cells(offsets.view(np.int32)[:1], content, keys)
    convert_integers(pa.nulls(1, pa.binary()))
    hash_integers(offsets[:0], keys)
    cross_keys(offsets.copy(), keys, offsets.copy(), keys, 0)
    cross_scalar_keys(keys, keys)
    compute_signed_log1p(np.empty(0))
    merge_fields([], 0, 1)
