r"""Recognizes Spark's default CSV dialect, which writes \" and \\ within quotes."""

import re

# The content of a quoted cell. Before Python 3.11.5, a possessive group can match too much.
STANDARD_CONTENT = rb'(?>(?:[^"]++|"")*)'
ESCAPED_CONTENT = rb'(?>(?:[^"\\]++|\\[\s\S])*)'
ESCAPE = re.compile(rb'\\([\\"])')


def measure_valid_rows(text: bytes, delimiter: str) -> tuple[int, int]:
    """Return the length of the leading rows that are valid in RFC 4180, and in Spark's dialect.

    Both are 0 if text has no escaped quote.
    """
    if b'\\"' not in text:
        return 0, 0
    standard_length = _measure_rows(text, delimiter, STANDARD_CONTENT)
    return standard_length, _measure_rows(text, delimiter, ESCAPED_CONTENT)


def convert_escapes(text: bytes, delimiter: str) -> bytes:
    """Return text in RFC 4180, with the same number of lines. If both dialects fit, it is kept."""
    standard_length, length = measure_valid_rows(text, delimiter)
    if length <= standard_length:
        return text

    def convert_cell(cell: re.Match[bytes]) -> bytes:
        return b'"%b"' % ESCAPE.sub(lambda match: match[1], cell[1]).replace(b'"', b'""')

    pattern = rb'"(?<![^%b\r\n]")(%b)"' % (re.escape(delimiter.encode()), ESCAPED_CONTENT)
    return re.sub(pattern, convert_cell, text[:length]) + text[length:]


def _measure_rows(text: bytes, delimiter: str, content: bytes) -> int:
    separator = re.escape(delimiter.encode())
    cell = rb'(?:"%b"|[^"%b\r\n]*+)' % (content, separator)
    row = re.compile(rb"%b(?>(?:%b%b)*)(?:\r?\n|\r(?!\Z))" % (cell, separator, cell))
    length = 0
    while match := row.match(text, length):
        length = match.end()
    return length
