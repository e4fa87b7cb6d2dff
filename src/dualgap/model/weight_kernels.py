"""Creates the parts of large models (journal/model-delivery.md).

Each kernel handles a whole part, because in a serving process every call waits for the GIL. Its
arithmetic is in loops over a stripe or a chunk, which become vector instructions.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from dualgap.model.weight_codes import (
    ESCAPE_CODE,
    EXPONENT_BIAS,
    EXPONENT_OFFSET,
    MANTISSA_BITS,
    OMITTED_BITS,
    UNUSED_CODE,
    Codes,
    Floats,
)
from dualgap.model.weight_parts import STRIPE_BITS, STRIPE_LENGTH, Bitmaps
from dualgap.runtime.intrinsics import (
    copy_line,
    count_trailing_zeros,
    get_element_address,
    load_word,
)
from dualgap.runtime.kernels import compile_inline_kernel, compile_kernel

Bytes = NDArray[np.uint8]
Steps = NDArray[np.int8]
Longs = NDArray[np.int64]

_SINGLE_OFFSET, _SINGLE_OMITTED_BITS = 127 - EXPONENT_BIAS << MANTISSA_BITS, 23 - MANTISSA_BITS
_FULL_WORD = 2**32 - 1
# Multiplying by this moves the lowest bit of each byte to the highest byte.
_GATHER_FACTOR = 0x0102040810204080


@compile_kernel()
def convert_planes(
    differences: Bytes,
    difference_mask: int,
    values: Bytes,
    value_mask: int,
    override_features: Longs,
    override_bits: Longs,
) -> tuple[Bitmaps, Bitmaps, Bitmaps, Codes, Floats]:
    """Return the fields of the WeightPart of a stored part, as after override_weights.

    If a feature is listed twice, the words have fewer bits than there are codes.
    """
    stored_count, override_count = values.shape[1], len(override_features)
    capacity = stored_count + override_count
    word_indices, words = np.empty(capacity, np.uint32), np.empty(capacity, np.uint32)
    codes, exceptions = np.empty(capacity, np.uint16), np.empty(capacity, np.int64)
    features = np.empty(STRIPE_LENGTH + override_count, np.int64)
    bits = np.empty(STRIPE_LENGTH + override_count, np.int64)
    feature = word_count = code_count = exception_count = override_index = 0
    for start in range(0, stored_count + 1, STRIPE_LENGTH):
        count = min(STRIPE_LENGTH, stored_count - start)
        _merge_planes(differences, difference_mask, start, count, features)
        _merge_planes(values, value_mask, start, count, bits)
        for index in range(count):
            features[index] = feature = feature + features[index]
        if feature >> 32:
            raise ValueError("an index of the stored weights is not below 2^32")
        is_last = count < STRIPE_LENGTH
        while override_index < override_count and (
            is_last or override_features[override_index] <= feature
        ):
            override = override_features[override_index], override_bits[override_index]
            count = _override_weight(features, bits, count, *override)
            override_index += 1
        word_count = _append_bits(features, count, word_indices, words, word_count)
        if _encode_values(bits, count, codes, code_count):
            for index in range(count):
                if codes[code_count + index] == ESCAPE_CODE:
                    exceptions[exception_count] = bits[index]
                    exception_count += 1
        code_count += count
    stripes, directory = np.empty(word_count, np.uint32), np.empty(word_count, np.uint32)
    stripe_count = _append_bits(word_indices, word_count, stripes, directory, 0)
    return (
        stripes[:stripe_count],
        directory[:stripe_count],
        words[:word_count],
        codes[:code_count],
        exceptions[:exception_count].view(np.float64),
    )


@compile_kernel()
def compute_steps(old: Codes, new: Codes, unit: float) -> tuple[Steps, NDArray[np.bool_]]:
    """Return steps between the results of expand_part, and where they do not give the new code."""
    steps, is_literal = np.empty(len(new), np.int8), np.empty(len(new), np.bool_)
    for index in range(len(new)):
        ratio = (_decode_code(new[index]) - _decode_code(old[index])) * np.float32(1 / unit)
        step = np.int8(np.int32(ratio if abs(ratio) < np.float32(128) else np.float32(0)))
        is_exact = _add_step(old[index], step, np.float32(unit)) == new[index]
        steps[index], is_literal[index] = step * is_exact, not is_exact
    return steps, is_literal


@compile_kernel()
def expand_part(directory: Bitmaps, words: Bitmaps, codes: Codes) -> Codes:
    """Return a code for every feature of the stripes. A bitmap in directory may be 0."""
    expanded, cursors = np.empty((len(directory), STRIPE_LENGTH), np.uint16), (0, 0)
    for stripe in range(len(directory)):
        cursors = _expand_stripe(directory[stripe], words, codes, cursors, expanded[stripe])
    return expanded.ravel()


@compile_kernel()
def apply_steps(
    old_directory: Bitmaps,
    old_words: Bitmaps,
    old_codes: Codes,
    steps: Steps,
    unit: float,
    literal_indices: Bitmaps,
    literal_codes: Codes,
) -> tuple[Bitmaps, Bitmaps, Codes]:
    """Add the steps to the result of expand_part, set the literals, and pack it again."""
    directory = np.zeros(len(old_directory), np.uint32)
    words, codes = np.empty(len(steps) // 32, np.uint32), np.empty(len(steps) + 32, np.uint16)
    old, new = np.empty(STRIPE_LENGTH, np.uint16), np.empty(STRIPE_LENGTH + 32, np.uint16)
    flags, cursors = np.empty(STRIPE_LENGTH, np.uint8), (0, 0)
    word_count = code_count = literal = 0
    for stripe in range(len(directory)):
        cursors = _expand_stripe(old_directory[stripe], old_words, old_codes, cursors, old)
        for index in range(STRIPE_LENGTH):
            step = steps[np.uint64(stripe * STRIPE_LENGTH + index)]
            new[index] = _add_step(old[index], step, np.float32(unit))
        while literal < len(literal_indices) and literal_indices[literal] >> STRIPE_BITS == stripe:
            new[literal_indices[literal] & STRIPE_LENGTH - 1] = literal_codes[literal]
            literal += 1
        for index in range(STRIPE_LENGTH):
            flags[index] = new[index] != UNUSED_CODE
        for word_index in range(32):
            word, start = 0, 32 * word_index
            for shift in range(0, 32, 8):
                group = load_word(get_element_address(flags, start + shift))
                word |= (group * _GATHER_FACTOR >> 56 & 255) << shift
            if word:  # Each copy has 32 codes, and the next one overwrites those after a gap.
                missing, source = word ^ _FULL_WORD, start
                copy_line(get_element_address(codes, code_count), get_element_address(new, start))
                while missing:
                    stop = start + count_trailing_zeros(missing)
                    code_count, source, missing = (
                        code_count + stop - source,
                        stop + 1,
                        missing & missing - 1,
                    )
                    copy_line(
                        get_element_address(codes, code_count), get_element_address(new, source)
                    )
                code_count += start + 32 - source
            words[np.uint64(word_count)] = word
            word_count += word != 0
            directory[stripe] |= (word != 0) << word_index
    return directory, words[:word_count], codes[:code_count]


@compile_inline_kernel
def _merge_planes(planes: Bytes, mask: int, start: int, count: int, output: Longs) -> None:
    for index in range(count):
        output[index] = 0
    row = 0
    for byte in range(8):
        if mask >> byte & 1:
            union = np.uint8(0)
            for index in range(count):
                union = np.uint8(union | planes[row, np.uint64(start + index)])
            for index in range(count if union else 0):  # One exception adds five such planes.
                output[index] |= np.int64(planes[row, np.uint64(start + index)]) << 8 * byte
            row += 1


@compile_inline_kernel
def _override_weight(features: Longs, bits: Longs, count: int, feature: int, value: int) -> int:
    """Return the new count."""
    kept_count = 0
    for index in range(count):
        features[kept_count], bits[kept_count] = features[index], bits[index]
        kept_count += features[index] != feature
    if not value:
        return kept_count
    index = kept_count
    while index and features[index - 1] > feature:
        features[index], bits[index] = features[index - 1], bits[index - 1]
        index -= 1
    features[index], bits[index] = feature, value
    return kept_count + 1


@compile_inline_kernel
def _append_bits(
    indices: Longs, count: int, word_indices: Bitmaps, words: Bitmaps, word_count: int
) -> int:
    """Continue pack_bits with the first count of indices, and return the new word_count."""
    last: Any = word_count - 1
    previous = np.int64(word_indices[last]) if word_count else -1
    word = np.int64(words[last]) if word_count else 0
    for index in range(count):
        word_index = np.int64(indices[index]) >> 5
        is_new = np.int64(word_index != previous)
        last, previous = last + is_new, word_index
        word = word & is_new - 1 | 1 << (indices[index] & 31)
        word_indices[np.uint64(last)], words[np.uint64(last)] = word_index, word
    return int(last + 1)


@compile_inline_kernel
def _encode_values(bits: Longs, count: int, codes: Codes, start: int) -> bool:
    """Like encode_values. Return whether there is an exception."""
    has_exception = 0
    for index in range(count):
        value = bits[index]
        magnitude = (value >> OMITTED_BITS & 2**20 - 1) - EXPONENT_OFFSET
        is_outside = np.uint64(magnitude) >= np.uint64(ESCAPE_CODE - 2**15)
        is_exception = is_outside | (value << 64 - OMITTED_BITS != 0)
        code = ESCAPE_CODE if is_exception else magnitude | value >> 48 & 2**15
        codes[np.uint64(start + index)] = code
        has_exception |= is_exception
    return has_exception != 0


@compile_inline_kernel
def _decode_code(code: int) -> np.float32:
    """Return 0 for an escape code and for UNUSED_CODE. Every other code is an exact float32."""
    magnitude = np.int32(code & 2**15 - 1)
    bits = np.int32(magnitude + _SINGLE_OFFSET << _SINGLE_OMITTED_BITS | (code & 2**15) << 16)
    is_value = magnitude < np.int32(ESCAPE_CODE - 2**15)
    return np.int32(bits if is_value else np.int32(0)).view(np.float32)


@compile_inline_kernel
def _add_step(code: int, step: np.int8, unit: np.float32) -> np.uint16:
    """The result is arbitrary if the sum has no code, but the same on every CPU."""
    bits = np.float32(_decode_code(code) + np.float32(step) * unit).view(np.uint32)
    magnitude = np.uint32(bits >> _SINGLE_OMITTED_BITS) - _SINGLE_OFFSET & 2**15 - 1
    result = np.uint16(magnitude | np.uint32(bits >> 16) & 2**15)
    return result if bits != np.uint32(0) else np.uint16(UNUSED_CODE)


@compile_inline_kernel
def _expand_stripe(
    bitmap: int, words: Bitmaps, codes: Codes, cursors: tuple[int, int], output: Codes
) -> tuple[int, int]:
    """Write a code for each feature to output, and return the next indices in words and codes."""
    word_cursor, code_cursor = cursors
    for index in range(STRIPE_LENGTH):
        output[index] = UNUSED_CODE
    for word_index in range(32):
        if bitmap >> word_index & 1:
            word: Any = np.int64(words[np.uint64(word_cursor)])
            start = 32 * word_index
            word_cursor += 1
            if word == _FULL_WORD:
                source = get_element_address(codes, code_cursor)
                copy_line(get_element_address(output, start), source)
                word, code_cursor = 0, code_cursor + 32
            while word:
                index = start + count_trailing_zeros(word)
                output[np.uint64(index)] = codes[np.uint64(code_cursor)]
                word, code_cursor = word & word - 1, code_cursor + 1
    return word_cursor, code_cursor
