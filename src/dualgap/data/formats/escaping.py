r"""Recognizes Spark's default CSV dialect, which writes \" and \\ within quotes."""

import re

# The content of a quoted cell.
STANDARD_CONTENT = rb'(?:[^"]++|"")*+'
ESCAPED_CONTENT = rb'(?:[^"\\]++|\\[\s\S])*+'
ESCAPE = re.compile(rb'\\([\\"])')


def measure_escaped_rows(text: bytes, delimiter: str) -> int:
    """Return the length of the leading rows in that dialect, or 0 if RFC 4180 explains as many."""
    if b'\\"' not in text:
        return 0
    escaped_length = _measure_rows(text, delimiter, ESCAPED_CONTENT)
    is_standard = _measure_rows(text, delimiter, STANDARD_CONTENT) >= escaped_length
    return 0 if is_standard else escaped_length


def convert_escapes(text: bytes, delimiter: str) -> bytes:
    """Return text in RFC 4180, with the same number of lines."""
    length = measure_escaped_rows(text, delimiter)
    if not length:
        return text

    def convert_cell(cell: re.Match[bytes]) -> bytes:
        return b'"%b"' % ESCAPE.sub(lambda match: match[1], cell[1]).replace(b'"', b'""')

    pattern = rb'"(?<![^%b\r\n]")(%b)"' % (re.escape(delimiter.encode()), ESCAPED_CONTENT)
    return re.sub(pattern, convert_cell, text[:length]) + text[length:]


def _measure_rows(text: bytes, delimiter: str, content: bytes) -> int:
    separator = re.escape(delimiter.encode())
    cell = rb'(?:"%b"|(?!")[^%b\r\n]*+)' % (content, separator)
    match = re.match(rb"(?:%b(?:%b%b)*+(?:\r?\n|\r(?!\Z)))*+" % (cell, separator, cell), text)
    return match.end() if match else 0
