"""Decompresses every stream of an xz or bzip2 file.

lzma.LZMAFile and bz2.BZ2File take a later stream that is padded or corrupt for the end of the file,
and pyarrow fails on an empty bzip2 stream.
"""

import bz2
import io
import lzma
from collections.abc import Callable
from typing import IO, Any

from dualgap.errors import InvalidInputError

Decompressor = bz2.BZ2Decompressor | lzma.LZMADecompressor

DECOMPRESSOR_FACTORIES: dict[str, Callable[[], Decompressor]] = {
    "bz2": bz2.BZ2Decompressor,
    "xz": lambda: lzma.LZMADecompressor(lzma.FORMAT_XZ),
}
READ_BYTE_COUNT = 2**13


class MultiStreamReader(io.RawIOBase):
    """Accepts only null bytes between and after the streams."""

    def __init__(self, file: IO[bytes], codec: str) -> None:
        self._file, self._codec = file, codec
        self._decompressor = DECOMPRESSOR_FACTORIES[codec]()
        self._stream_offset = 0

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        content = b""
        while not content:
            compressed = self._read_input()
            if compressed is None:
                return 0
            try:
                content = self._decompressor.decompress(compressed, len(buffer))
            except (OSError, lzma.LZMAError) as error:
                raise self._create_error(f"corrupt: {error}") from error
        buffer[: len(content)] = content
        return len(content)

    def _read_input(self) -> bytes | None:
        """Return the bytes that the decompressor needs next, or None after the last stream."""
        if self._decompressor.eof:
            compressed = self._decompressor.unused_data
            while not (compressed := compressed.lstrip(b"\0")):
                if not (compressed := self._file.read(READ_BYTE_COUNT)):
                    return None
            self._decompressor = DECOMPRESSOR_FACTORIES[self._codec]()
            self._stream_offset = self._file.tell() - len(compressed)
            return compressed
        if not self._decompressor.needs_input:
            return b""
        if compressed := self._file.read(READ_BYTE_COUNT):
            return compressed
        raise self._create_error("truncated")

    def _create_error(self, cause: str) -> InvalidInputError:
        return InvalidInputError(
            f"cannot decode: the {self._codec} stream at byte {self._stream_offset} is {cause}"
        )
