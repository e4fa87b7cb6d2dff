"""The LIBSVM text format: `label [qid:N] index:value ... [# comment]` on each line."""

import re
from typing import Any

import numpy as np
from numba.cpython.unsafe.numbers import trailing_zeros
from numpy.typing import NDArray

from dualgap.errors import InvalidRowError
from dualgap.formats.source import TABLE_OPTIONS, Batch, Chunks, IndexedSource, ReadRequest
from dualgap.formats.text import (
    CARRIAGE_RETURN,
    LINE_FEED,
    TextSource,
    create_text_chunk,
    estimate_line_count,
    quote_text,
    read_sample,
    read_text_parts,
)
from dualgap.runtime.kernels import compile_inline_kernel, compile_kernel
from dualgap.schema.limits import MAX_FEATURE_COUNT

CHUNK_BYTE_COUNT = 2**21
SAMPLE_BYTE_COUNT = 2**16
UNLABELED_START = re.compile(rb"(\s|#[^\r\n]*[\r\n])*\w+:")

TAB, SPACE = b"\t "
NUMBER_SIGN, PLUS, MINUS, PERIOD, ZERO, NINE, COLON = b"#+-.09:"
LETTER_D, LETTER_E, LETTER_I, LETTER_Q = b"deiq"
LOWERCASE_BIT = 0x20
EACH_BYTE = np.uint64(0x0101010101010101)
BINARY_SUFFIX = np.uint64(int.from_bytes(b":1 ", "little"))
MAX_BINARY_ENTRY_LENGTH = len("12345678:1 ")

# The product or quotient of two exact float64 numbers is correctly rounded (Clinger, 1990).
EXACT_POWERS_OF_TEN = np.array([float(10**exponent) for exponent in range(23)])
MAX_EXACT_MANTISSA = 2**53
MAX_EXPONENT = 10**12


class LibsvmSource(TextSource, IndexedSource):
    def __init__(self, request: ReadRequest) -> None:
        super().__init__(request)
        request.refuse_options(TABLE_OPTIONS, "LIBSVM files")
        # In a file without labels, a row without features is a blank line.
        self._keeps_blank_lines = not request.needs_labels and bool(
            UNLABELED_START.match(read_sample(request.path, SAMPLE_BYTE_COUNT))
        )

    def estimate_row_count(self) -> int:
        return estimate_line_count(self.request.path)

    def read_chunks(self) -> Chunks:
        for text in read_text_parts(self, CHUNK_BYTE_COUNT):
            yield create_text_chunk(text, self._parse_chunk)

    def _parse_chunk(self, chunk: memoryview) -> Batch:
        # Every scan in the kernels stops at a line ending, which replaces bounds checks.
        assert chunk[-1] in (LINE_FEED, CARRIAGE_RETURN)
        text = np.frombuffer(chunk, np.uint8)
        max_row_count = len(text) // len("\n" if self._keeps_blank_lines else "0\n")
        max_entry_count = len(text) // len("0:0 ")
        offsets = np.empty(max_row_count + 1, np.int64)
        lines, labels = np.empty(max_row_count, np.int32), np.empty(max_row_count)
        indices, values = np.empty(max_entry_count, np.int32), np.empty(max_entry_count)
        deferred = np.empty((len(text) // len("1e23 "), 3), np.int32)
        row_count, line_count, deferred_count, position = _parse_lines(
            text,
            self.request.needs_labels,
            self._keeps_blank_lines,
            offsets,
            lines,
            labels,
            indices,
            values,
            deferred,
        )
        if position < len(text):
            raise InvalidRowError(_describe_token(bytes(chunk), position), line_count)
        if deferred_count:
            _convert_deferred(text, deferred[:deferred_count], labels, values)
        entry_count = offsets[row_count]
        try:
            batch = self.create_batch(
                offsets[: row_count + 1],
                indices[:entry_count],
                values[:entry_count],
                labels[:row_count],
            )
        except InvalidRowError as error:
            raise InvalidRowError(str(error), int(lines[error.row_index])) from None
        return Batch(batch.rows, batch.duplicate_count, line_count)


def _describe_token(text: bytes, position: int) -> str:
    """Return the reason why the token that starts at position is invalid."""
    token = re.split(rb"[ \t\r\n#]", text[position:], maxsplit=1)[0].decode(errors="replace")
    is_first = text[:position].rstrip(b" \t")[-1:] in b"\r\n"
    index, colon, value = token.partition(":")
    if token.startswith("|"):
        cause = "Vowpal Wabbit namespaces are not supported; for a table, set --delimiter '|'"
    elif is_first and not colon:
        cause = "the label is not a number"
    elif not colon:
        cause = "expected index:value"
    elif not (index.isascii() and index.isdigit()):
        cause = "the feature index is not a non-negative integer"
    elif float(index) > MAX_FEATURE_COUNT:
        cause = f"the feature index exceeds the limit of {MAX_FEATURE_COUNT} features"
    elif _parse_number(np.frombuffer(f"{value}\n".encode(), np.uint8), 0)[1] < 0:
        cause = "the value is not a finite decimal number, such as 0.5 or 1e-3"
    else:
        cause = "the line has no label"
    return f"invalid LIBSVM token {quote_text(token)}: {cause}"


def _convert_deferred(
    text: NDArray[np.uint8],
    deferred: NDArray[np.int32],
    labels: NDArray[np.float64],
    values: NDArray[np.float64],
) -> None:
    """Convert, with correct rounding, the numbers that float64 arithmetic cannot."""
    import pyarrow

    offsets, characters = _gather_tokens(text, deferred)
    tokens = pyarrow.StringArray.from_buffers(
        len(deferred), pyarrow.py_buffer(offsets), pyarrow.py_buffer(characters)
    )
    numbers = np.from_dlpack(tokens.cast(pyarrow.float64()))
    targets = deferred[:, 2]
    is_value = targets >= 0
    values[targets[is_value]] = numbers[is_value]
    labels[~targets[~is_value]] = numbers[~is_value]


@compile_kernel()
def _gather_tokens(
    text: NDArray[np.uint8], deferred: NDArray[np.int32]
) -> tuple[NDArray[np.int32], NDArray[np.uint8]]:
    offsets = np.zeros(len(deferred) + 1, np.int32)
    characters = np.empty(len(text), np.uint8)
    length = 0
    for token in range(len(deferred)):
        start = deferred[token, 0]
        for position in range(start + (text[start] == PLUS), deferred[token, 1]):
            characters[np.uint64(length)] = _get_byte(text, position)
            length += 1
        offsets[token + 1] = length
    return offsets, characters


@compile_kernel()
def _get_byte(text: NDArray[np.uint8], position: int) -> Any:
    return text[np.uint64(position)]  # An unsigned subscript spares the test for a negative one.


@compile_kernel()
def _is_line_end(byte: int) -> bool:
    return (byte == LINE_FEED) | (byte == CARRIAGE_RETURN)


@compile_kernel()
def _is_token_end(byte: int) -> bool:
    return (byte == SPACE) | (byte == TAB) | (byte == NUMBER_SIGN) | _is_line_end(byte)


@compile_kernel()
def _parse_digits(
    text: NDArray[np.uint8], position: int, number: int, limit: int
) -> tuple[int, int]:
    """Append digits to number until it exceeds limit. Return it and the end of the digits."""
    while True:
        byte = _get_byte(text, position)
        if (byte < ZERO) | (byte > NINE):
            return number, position
        if number <= limit:
            number = number * 10 + (byte - ZERO)
        position += 1


@compile_kernel()
def _parse_sign(text: NDArray[np.uint8], position: int) -> tuple[int, int]:
    byte = _get_byte(text, position)
    return 1 - 2 * (byte == MINUS), position + ((byte == MINUS) | (byte == PLUS))


@compile_inline_kernel
def _parse_number(text: NDArray[np.uint8], position: int) -> tuple[float, int]:
    """Return the value and end of a token. The end is -1 if invalid; the value NaN if deferred."""
    sign, start = _parse_sign(text, position)
    mantissa, position = _parse_digits(text, start, 0, MAX_EXACT_MANTISSA)
    is_valid = position > start
    exponent = 0
    if _get_byte(text, position) == PERIOD:
        start = position + 1
        mantissa, position = _parse_digits(text, start, mantissa, MAX_EXACT_MANTISSA)
        is_valid |= position > start
        exponent = start - position
    if _get_byte(text, position) | LOWERCASE_BIT == LETTER_E:
        exponent_sign, start = _parse_sign(text, position + 1)
        magnitude, position = _parse_digits(text, start, 0, MAX_EXPONENT)
        is_valid &= position > start
        exponent += exponent_sign * magnitude
    if mantissa > MAX_EXACT_MANTISSA or abs(exponent) >= len(EXACT_POWERS_OF_TEN):
        value = np.nan
    elif exponent < 0:
        value = sign * mantissa / EXACT_POWERS_OF_TEN[-exponent]
    else:
        value = sign * mantissa * EXACT_POWERS_OF_TEN[exponent]
    return value, position if is_valid & _is_token_end(_get_byte(text, position)) else -1


@compile_inline_kernel
def _load_word(text: NDArray[np.uint8], position: int, byte_count: int) -> Any:
    """Return byte_count bytes as a little-endian number. LLVM merges the loads."""
    word = np.uint64(0)
    for offset in range(byte_count):
        word |= np.uint64(_get_byte(text, position + offset)) << np.uint64(8 * offset)
    return word


@compile_inline_kernel
def _parse_binary_entry(text: NDArray[np.uint8], position: int) -> tuple[int, int]:
    """Return the index and end of `index:1 ` with 1 to 8 digits. The end is -1 for other text.

    The digits are converted together, because a loop's exit would be mispredicted.
    """
    digits = _load_word(text, position, 8) ^ EACH_BYTE * np.uint64(ZERO)
    is_other = (digits + EACH_BYTE * np.uint64(0x80 - 10) | digits) & EACH_BYTE * np.uint64(0x80)
    digit_count = np.int64(trailing_zeros(is_other)) >> 3
    if digit_count == 0 or _load_word(text, position + int(digit_count), 3) != BINARY_SUFFIX:
        return 0, -1
    digits <<= np.uint64(64 - 8 * digit_count)
    # Each step merges adjacent groups of digits.
    digits = digits * np.uint64(10 << 8 | 1) >> np.uint64(8) & np.uint64(0x00FF00FF00FF00FF)
    digits = digits * np.uint64(100 << 16 | 1) >> np.uint64(16) & np.uint64(0x0000FFFF0000FFFF)
    index = np.int64(digits * np.uint64(10_000 << 32 | 1) >> np.uint64(32))
    return int(index), position + int(digit_count) + 3


@compile_kernel(_nrt=False)
def _parse_lines(
    text: NDArray[np.uint8],
    needs_labels: bool,
    keeps_blank_lines: bool,
    offsets: NDArray[np.int64],
    lines: NDArray[np.int32],
    labels: NDArray[np.float64],
    indices: NDArray[np.int32],
    values: NDArray[np.float64],
    deferred: NDArray[np.int32],
) -> tuple[int, int, int, int]:
    """Fill the arrays. Return the row, line and deferred counts, and the position reached.

    The position is below len(text) iff an invalid token starts there. lines holds each row's line
    index. A row of deferred is a number's start, its end, and its entry, or ~row for a label.
    """
    row_count = line_count = entry_count = deferred_count = position = 0
    offsets[0] = 0
    is_row_open = has_comment = False
    while position < len(text):
        while is_row_open and position + MAX_BINARY_ENTRY_LENGTH < len(text):
            index, end = _parse_binary_entry(text, position)  # Most entries of click logs.
            if end < 0:
                break
            indices[np.uint64(entry_count)] = index
            values[np.uint64(entry_count)] = 1
            entry_count += 1
            position = end
        byte = _get_byte(text, position)
        if _is_token_end(byte):
            position += 1
            if byte == NUMBER_SIGN:
                has_comment = True
                while not _is_line_end(_get_byte(text, position)):
                    position += 1
            elif _is_line_end(byte):
                if byte == CARRIAGE_RETURN and position < len(text):
                    position += _get_byte(text, position) == LINE_FEED
                if keeps_blank_lines and not (is_row_open or has_comment):
                    labels[row_count] = 0
                    is_row_open = True
                has_comment = False
                if is_row_open:
                    lines[row_count] = line_count
                    row_count += 1
                    offsets[row_count] = entry_count
                    is_row_open = False
                line_count += 1
            continue
        if (
            byte | LOWERCASE_BIT == LETTER_Q
            and (is_row_open or not needs_labels)
            and _get_byte(text, position + 1) | LOWERCASE_BIT == LETTER_I
            and _get_byte(text, position + 2) | LOWERCASE_BIT == LETTER_D
            and _get_byte(text, position + 3) == COLON
        ):
            while not _is_token_end(_get_byte(text, position)):
                position += 1
            continue

        index, end = _parse_digits(text, position, 0, MAX_FEATURE_COUNT)
        is_entry = end > position and _get_byte(text, end) == COLON
        start = end + 1 if is_entry else position
        number, end = _parse_number(text, start)
        if end < 0:
            break
        if is_entry:
            if index > MAX_FEATURE_COUNT or (needs_labels and not is_row_open):
                break
            if not is_row_open:
                labels[row_count] = 0
            target = entry_count
            indices[np.uint64(target)] = index
            values[np.uint64(target)] = number
            entry_count += 1
        elif is_row_open:
            break
        else:
            target = ~row_count
            labels[row_count] = number
        if np.isnan(number):
            deferred[deferred_count, 0] = start
            deferred[deferred_count, 1] = end
            deferred[deferred_count, 2] = target
            deferred_count += 1
        is_row_open = True
        position = end
    return row_count, line_count, deferred_count, position
