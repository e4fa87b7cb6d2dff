"""Reads text files, compressed or not, as chunks of UTF-8 that end at line boundaries."""

import codecs
import contextlib
import copy
import functools
import io
import re
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from dualgap.errors import InvalidRowError
from dualgap.files.locations import Location
from dualgap.formats.decompression import DECOMPRESSOR_FACTORIES, MultiStreamReader
from dualgap.formats.source import WHOLE_CHUNK, Batch, Chunk, Source
from dualgap.runtime.kernels import compile_lazy_kernel
from dualgap.schema.limits import MAX_LINE_BYTE_COUNT, MAX_TABLE_ROW_BYTE_COUNT

LINE_FEED, CARRIAGE_RETURN = b"\n\r"
ESTIMATE_BYTE_COUNT = 2**22
PART_BYTE_COUNT = 2**27
MAX_QUOTED_LENGTH = 60
# Group names are pyarrow's codec names.
COMPRESSION_SIGNATURE = re.compile(
    rb"(?P<gzip>\x1f\x8b)|(?P<zstd>\x28\xb5\x2f\xfd|\x50\x2a\x4d\x18)|(?P<bz2>BZh[1-9])"
    rb"|(?P<lz4>\x04\x22\x4d\x18)|(?P<xz>\xfd7zXZ)"
)


@contextlib.contextmanager
def open_decompressed(path: Location) -> Iterator[tuple[io.BufferedReader, io.BufferedReader]]:
    """Yield the decompressed content, and the underlying file."""
    with path.open("rb") as file:
        stream: Any = file
        if signature := COMPRESSION_SIGNATURE.match(file.peek()):
            import pyarrow

            codec = signature.lastgroup
            if codec in DECOMPRESSOR_FACTORIES:
                stream = io.BufferedReader(MultiStreamReader(file, codec))
            else:
                stream = io.BufferedReader(pyarrow.CompressedInputStream(file, codec))
        with stream:
            yield stream, file


@contextlib.contextmanager
def open_text(path: Location) -> Iterator[tuple[io.BufferedReader, io.BufferedReader]]:
    """Yield the decompressed content without its byte order mark, and the underlying file."""
    with open_decompressed(path) as (stream, file):
        if stream.peek().startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)):
            import pyarrow

            utf16_stream = pyarrow.PythonFile(stream, "r")
            stream = io.BufferedReader(
                pyarrow.transcoding_input_stream(utf16_stream, "utf-16", "utf-8")
            )
        elif stream.peek().startswith(codecs.BOM_UTF8):
            stream.read(len(codecs.BOM_UTF8))
        with stream:
            yield stream, file


def read_sample(path: Location, byte_count: int) -> bytes:
    with open_text(path) as (stream, _):
        return stream.read(byte_count)


def estimate_line_count(path: Location) -> int:
    with open_text(path) as (stream, file):
        sample = stream.read(ESTIMATE_BYTE_COUNT)
        line_count = count_line_ends(np.frombuffer(sample, np.uint8))
        if len(sample) < ESTIMATE_BYTE_COUNT:
            return line_count + (sample[-1:] not in b"\r\n")
        return max(1, line_count) * path.stat().st_size // file.tell()


@compile_lazy_kernel
def count_line_ends(text: NDArray[np.uint8]) -> int:
    """Count LF, CRLF and CR."""
    if len(text) == 0:
        return 0
    count = np.int32((text[0] == LINE_FEED) | (text[0] == CARRIAGE_RETURN))
    for position in range(len(text) - 1):
        previous, byte = text[position], text[position + 1]
        is_end = (byte == CARRIAGE_RETURN) | ((byte == LINE_FEED) & (previous != CARRIAGE_RETURN))
        count = np.int32(count + is_end)
    return int(count)


def find_last_line_end(text: bytes) -> int:
    """Return the length of the complete lines. A final CR may be the first half of a CRLF."""
    end = text.rfind(b"\n") + 1
    return max(end, text.rfind(b"\r", end, -1) + 1)


class TextSource(Source):
    """A part starts after the first line feed from a multiple of PART_BYTE_COUNT on."""

    position_unit = "line"

    def list_part_bounds(self) -> Sequence[int]:
        if (byte_count := self.request.path.stat().st_size) <= PART_BYTE_COUNT:
            return ()
        with open_text(self.request.path) as (stream, file):
            bounds = {0, byte_count}
            for start in (
                range(PART_BYTE_COUNT, byte_count, PART_BYTE_COUNT) if stream is file else ()
            ):
                file.seek(start)
                if (line := file.readline(MAX_TABLE_ROW_BYTE_COUNT)).endswith(b"\n"):
                    bounds.add(start + len(line))
        return sorted(bounds)

    def count_earlier_positions(self) -> int:
        if not (self.part and self.part.start):
            return 0
        earlier = copy.copy(self)
        earlier.part = range(self.part.start)
        texts = read_text_parts(earlier, ESTIMATE_BYTE_COUNT)
        line_count = sum(count_line_ends(np.frombuffer(text, np.uint8)) for text in texts)
        return line_count + 1 - self.first_position

    def format_position(self, position: int) -> str:
        """Counting the earlier lines for every part would take quadratic time."""
        if self.part and self.part.start:
            return f"line {position + 1 - self.first_position} after byte {self.part.start}"
        return super().format_position(position)


def read_text_parts(
    source: Source,
    chunk_byte_count: int,
    skipped_byte_count: int = 0,
    find_end: Callable[[bytes], int] = find_last_line_end,
) -> Iterator[memoryview]:
    """Yield the content in chunks that end with LF or CR, which is added to the last if absent."""
    with open_text(source.request.path) as (stream, _):
        stream.read(skipped_byte_count)
        remainder, part = b"", source.part
        if part and part.start:
            stream.seek(part.start)
        # Doubling the read size keeps the time linear in the length of a long line.
        while content := stream.read(
            min(
                max(chunk_byte_count, len(remainder)),
                MAX_LINE_BYTE_COUNT + 1 - len(remainder),
                part.stop - stream.tell() if part else MAX_LINE_BYTE_COUNT,
            )
        ):
            text = remainder + content
            end = find_end(text)
            if end:
                yield memoryview(text)[:end]
            remainder = text[end:]
            if len(remainder) > MAX_LINE_BYTE_COUNT:
                raise InvalidRowError(f"the row exceeds the limit of {MAX_LINE_BYTE_COUNT} bytes")
        if remainder:
            source.unterminated_length = 0 if remainder.endswith(b"\r") else len(remainder)
            text = remainder + b"\n"
            if find_end(text) < len(text):
                raise InvalidRowError("a quoted cell has no closing quote")
            yield memoryview(text)


def create_text_chunk(
    text: memoryview,
    parse: Callable[[memoryview], Batch],
    list_row_starts: Callable[[list[bytes]], Sequence[int]] = lambda lines: range(len(lines) + 1),
) -> Chunk:
    get_lines = functools.cache(lambda: bytes(text).splitlines(keepends=True))

    def convert_lines(lines: slice) -> Batch:
        return parse(text if lines == WHOLE_CHUNK else memoryview(b"".join(get_lines()[lines])))

    return Chunk(convert_lines, lambda: list_row_starts(get_lines()))


def quote_text(text: str) -> str:
    """Return input text for an error message: truncated, with control characters escaped."""
    return repr(text if len(text) <= MAX_QUOTED_LENGTH else text[:MAX_QUOTED_LENGTH] + "...")
