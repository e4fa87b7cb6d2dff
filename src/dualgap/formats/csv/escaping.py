r"""Finds the ends of CSV rows, and converts Spark's dialect, which has \" and \\ within quotes."""

import re

import numpy as np
from numpy.typing import NDArray

from dualgap.formats.source import ReadRequest
from dualgap.formats.text import CARRIAGE_RETURN, LINE_FEED, find_last_line_end, open_text
from dualgap.runtime.caching import cache_property
from dualgap.runtime.kernels import compile_kernel
from dualgap.schema.limits import MAX_TABLE_ROW_BYTE_COUNT
from dualgap.schema.specification import FIRST_TYPED_VERSION

QUOTE = ord('"')
# The content of a quoted cell, without the bytes that replace %b. Before Python 3.11.5, a
# possessive group can match too much.
STANDARD_CONTENT = rb'(?>(?:[^"%b]++|"")*)'
ESCAPED_CONTENT = rb'(?>(?:[^"\\%b]++|\\[\\"]?)*)'
ESCAPED_QUOTE = re.compile(rb'\\(?<!\\\\)(?:\\\\)*"')  # An odd number of backslashes.
DIALECT_SAMPLE_BYTE_COUNT = 3 * MAX_TABLE_ROW_BYTE_COUNT


def has_quoting(delimiter: str) -> bool:
    """Return whether quotes can enclose delimiters and line endings.

    Raw TSV logs contain unbalanced quotes, which would otherwise join rows without an error.
    """
    return delimiter != "\t"


class Quoting:
    """The dialect of one file. Each text must begin at the start of a row."""

    def __init__(self, request: ReadRequest, delimiter: str) -> None:
        self._request = request
        self._delimiter = delimiter
        self._separator = re.escape(delimiter.encode())

    def find_end(self, text: bytes) -> int:
        """Return the length of the complete rows."""
        if has_quoting(self._delimiter) and self._has_escaped_quote(text):
            end = find_last_line_end(text)
            text = self._convert_cells(text[:end], backslash=b"\\\\") + text[end:]  # Keeps offsets.
        return self._find_standard_end(text)

    def convert_escapes(self, text: bytes) -> bytes:
        """Return text in RFC 4180, with the same number of lines.

        Without an escaped quote, the dialects differ only in the length of runs of backslashes.
        Hashing version 3 ignores that, and models of version 2 were trained on the unchanged text.
        """
        is_typed = self._request.hashing_version >= FIRST_TYPED_VERSION
        if self._has_escaped_quote(text) or (
            is_typed and QUOTE in text and b"\\\\" in text and self._is_escaped
        ):
            return self._convert_cells(text, backslash=b"\\")
        return text

    def shows_backslash_escapes(self, text: bytes) -> bool:
        return self._has_escaped_quote(text) and self._is_escaped

    def _has_escaped_quote(self, text: bytes) -> bool:
        is_possible = self._request.hashing_version > 1 and QUOTE in text and b'\\"' in text
        return is_possible and ESCAPED_QUOTE.search(text) is not None

    def _find_standard_end(self, text: bytes) -> int:
        if not (has_quoting(self._delimiter) and QUOTE in text):
            return find_last_line_end(text)
        return _find_last_record_end(np.frombuffer(text, np.uint8), ord(self._delimiter))

    def _convert_cells(self, text: bytes, backslash: bytes) -> bytes:
        def convert_cell(cell: re.Match[bytes]) -> bytes:
            if cell["escaped"] is None:
                return cell[0]
            return backslash.join(part.replace(b'\\"', b'""') for part in cell[0].split(b"\\\\"))

        return self._cell_pattern.sub(convert_cell, text)

    @cache_property
    def _cell_pattern(self) -> re.Pattern[bytes]:
        """Matches a quoted cell in the file's dialect, which the end of the text may truncate.

        Otherwise it matches a cell of one line in the other dialect, or else a malformed cell.
        """
        terminators = rb"%b\r\n" % self._separator
        excluded = b"" if has_quoting(self._delimiter) else terminators
        is_escaped = self._is_escaped
        end = rb'(?:"(?![^%b])|\Z)' % terminators
        single_line = excluded + rb"\r\n"
        standard = STANDARD_CONTENT % (single_line if is_escaped else excluded) + end
        content = ESCAPED_CONTENT % (excluded if is_escaped else single_line)
        escaped = rb"(?P<escaped>%b)%b" % (content, end)
        cells = b"|".join((escaped, standard) if is_escaped else (standard, escaped))
        malformed = STANDARD_CONTENT % excluded + b'"?'
        return re.compile(rb'"(?<![^%b]")(?:%b|%b)' % (terminators, cells, malformed))

    @cache_property
    def _is_escaped(self) -> bool:
        """Return whether more of the sample is valid in Spark's dialect than in RFC 4180."""
        sample = self._read_dialect_sample()
        if not ESCAPED_QUOTE.search(sample):  # The file fits both dialects.
            return bool(self._request.known_specification.has_backslash_escapes)
        standard_length, escaped_length = (
            self._measure_valid_rows(sample + b"\n", content % b"")
            for content in (STANDARD_CONTENT, ESCAPED_CONTENT)
        )
        if len(sample) == DIALECT_SAMPLE_BYTE_COUNT:  # A truncated row is no evidence.
            escaped_length = min(escaped_length, len(sample) - MAX_TABLE_ROW_BYTE_COUNT)
        return escaped_length > standard_length

    def _read_dialect_sample(self) -> bytes:
        """Read from the first row with an escaped quote, before which both have the same rows."""
        with open_text(self._request.path) as (stream, _):
            text = b""
            while content := stream.read(max(DIALECT_SAMPLE_BYTE_COUNT, len(text))):
                text += content
                if match := ESCAPED_QUOTE.search(text):
                    text = text[self._find_standard_end(text[: match.end()]) :]
                    break
                text = text[self._find_standard_end(text) :]
            return (text + stream.read(DIALECT_SAMPLE_BYTE_COUNT))[:DIALECT_SAMPLE_BYTE_COUNT]

    def _measure_valid_rows(self, text: bytes, content: bytes) -> int:
        cell = rb'(?:"%b"|[^"%b\r\n]*+)' % (content, self._separator)
        row = re.compile(rb"%b(?>(?:%b%b)*)[\r\n]" % (cell, self._separator, cell))
        length = 0
        while match := row.match(text, length):
            length = match.end()
        return length


@compile_kernel()
def _find_last_record_end(text: NDArray[np.uint8], delimiter: int) -> int:
    """Like find_last_line_end, but ignore line endings inside quoted cells."""
    end = 0
    is_quoted = False
    can_open_quote = True  # True at the start of a cell, and after a quote that may be doubled.
    for position in range(len(text)):
        byte = text[position]
        if is_quoted:
            is_quoted = byte != QUOTE
        elif byte == QUOTE:
            is_quoted = can_open_quote
        elif byte == LINE_FEED or (byte == CARRIAGE_RETURN and position + 1 < len(text)):
            end = position + 1
            can_open_quote = True
        else:
            can_open_quote = byte == delimiter
    return end
