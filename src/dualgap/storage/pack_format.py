"""A pack file is a sequence of entries: a header with its own checksum, then the content."""

import errno
import struct
from collections.abc import Iterator
from typing import NamedTuple

from xxhash import xxh3_64_digest

from dualgap.errors import FormatVersionError
from dualgap.storage.digests import Digest
from dualgap.storage.disk import Disk

FORMAT_VERSION = 1
HEADER_FIELDS = struct.Struct("<B16sqQ")  # format version, digest, stamp, content length
HEADER_SIZE = HEADER_FIELDS.size + 8
SCAN_BUFFER_SIZE = 16 << 10


class PackEntry(NamedTuple):
    """The location of a blob's content, and its stamp."""

    file_name: str
    offset: int
    length: int
    stamp: int


def encode_header(digest: Digest, stamp: int, length: int) -> bytes:
    fields = HEADER_FIELDS.pack(FORMAT_VERSION, bytes.fromhex(digest), stamp, length)
    return fields + xxh3_64_digest(fields)


def read_extent(disk: Disk, file_name: str, offset: int, length: int) -> bytes | None:
    """Return exactly length bytes, or None if the file is absent, unreadable or too short."""
    try:
        content = disk.read_file(file_name, offset, length)
    except OSError as error:
        # Other errors, such as EMFILE, say nothing about the stored data.
        if error.errno == errno.EIO or isinstance(error, FileNotFoundError):
            return None
        raise
    return content if len(content) == length else None


def scan_pack(disk: Disk, file_name: str, file_size: int) -> Iterator[tuple[Digest, PackEntry]]:
    """Yield the entries that precede the first torn or corrupt header. Contents are not read."""
    offset = buffer_offset = 0
    buffer = b""
    while offset + HEADER_SIZE <= file_size:
        if offset + HEADER_SIZE > buffer_offset + len(buffer):
            buffer_size = min(SCAN_BUFFER_SIZE, file_size - offset)
            buffer = read_extent(disk, file_name, offset, buffer_size) or b""
            buffer_offset = offset
        header = buffer[offset - buffer_offset : offset - buffer_offset + HEADER_SIZE]
        fields, checksum = header[: HEADER_FIELDS.size], header[HEADER_FIELDS.size :]
        if xxh3_64_digest(fields) != checksum:
            return
        format_version, digest, stamp, length = HEADER_FIELDS.unpack(fields)
        if format_version != FORMAT_VERSION:
            raise FormatVersionError(
                f"{file_name} has format_version={format_version}, "
                f"this release reads format_version={FORMAT_VERSION}"
            )
        offset += HEADER_SIZE + length
        if offset <= file_size:
            yield digest.hex(), PackEntry(file_name, offset - length, length, stamp)
