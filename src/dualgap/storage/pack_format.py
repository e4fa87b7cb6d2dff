"""A pack file is a sequence of entries: a header with its own checksum, then the content."""

import re
import struct
from collections.abc import Iterator
from typing import NamedTuple

from xxhash import xxh3_64_digest

from dualgap.errors import FormatVersionError
from dualgap.storage.digests import Digest, compute_digest
from dualgap.storage.disk import Disk

FORMAT_VERSION = 1
HEADER_FIELDS = struct.Struct("<B16sqQ")  # format version, digest, write sequence, content length
HEADER_SIZE = HEADER_FIELDS.size + 8
SCAN_BUFFER_SIZE = 16 << 10
PAGE_SIZE = 4 << 10
# Matches the first byte of every header of FORMAT_VERSION with a content length below 2**40.
HEADER_PATTERN = re.compile(rb"\x01(?=.{29}\x00{3}.{8})", re.DOTALL)


class PackEntry(NamedTuple):
    """The location of a blob's content, and its write sequence."""

    file_name: str
    offset: int
    length: int
    write_sequence: int


def encode_header(digest: Digest, write_sequence: int, length: int) -> bytes:
    fields = HEADER_FIELDS.pack(FORMAT_VERSION, bytes.fromhex(digest), write_sequence, length)
    return fields + xxh3_64_digest(fields)


def read_extent(disk: Disk, file_name: str, offset: int, length: int) -> bytes | None:
    """Return exactly length bytes, or None if the file is absent or too short."""
    try:
        content = disk.read_file(file_name, offset, length)
    except FileNotFoundError:
        return None
    return content if len(content) == length else None


def scan_pack(
    disk: Disk, file_name: str, file_size: int, read_errors: list[OSError] | None = None
) -> Iterator[tuple[Digest, PackEntry]]:
    """Yield the complete entries. Contents are read only next to a corrupt header.

    With read_errors, unreadable pages are skipped, and their errors are appended instead of raised.
    """
    return _PackScanner(disk, file_name, file_size, read_errors).scan_entries()


def _is_header_intact(header: bytes) -> bool:
    return xxh3_64_digest(header[: HEADER_FIELDS.size]) == header[HEADER_FIELDS.size :]


class _PackScanner:
    def __init__(
        self, disk: Disk, file_name: str, file_size: int, read_errors: list[OSError] | None
    ) -> None:
        self._disk = disk
        self._file_name = file_name
        self._file_size = file_size
        self._read_errors = read_errors

    def scan_entries(self) -> Iterator[tuple[Digest, PackEntry]]:
        offset = buffer_offset = 0
        buffer = b""
        while (content_offset := offset + HEADER_SIZE) <= self._file_size:
            if content_offset > buffer_offset + len(buffer):
                buffer, buffer_offset = self._read_bytes(offset, SCAN_BUFFER_SIZE), offset
            header = buffer[offset - buffer_offset : content_offset - buffer_offset]
            format_version, digest, write_sequence, length = HEADER_FIELDS.unpack_from(header)
            if not _is_header_intact(header):
                offset = self._find_intact_entry(content_offset)
                content = self._read_bytes(content_offset, offset - content_offset)
                actual_digest = compute_digest(content)
                # Either field confirms where the content ends. The write sequence cannot be
                # confirmed.
                if content and (len(content) == length or actual_digest == digest.hex()):
                    yield actual_digest, PackEntry(self._file_name, content_offset, len(content), 0)
                continue
            if format_version != FORMAT_VERSION:
                raise FormatVersionError(
                    f"{self._file_name} has format_version={format_version}, "
                    f"this release reads format_version={FORMAT_VERSION}"
                )
            offset = content_offset + length
            if offset <= self._file_size:
                yield (
                    digest.hex(),
                    PackEntry(self._file_name, content_offset, length, write_sequence),
                )

    def _find_intact_entry(self, start_offset: int) -> int:
        """Return the offset of the next entry with a valid checksum and digest, or the file size.

        The digest is required because a blob's content can include the bytes of a header.
        """
        for buffer_offset in range(start_offset, self._file_size, SCAN_BUFFER_SIZE):
            buffer = self._read_bytes(buffer_offset, SCAN_BUFFER_SIZE + HEADER_SIZE - 1)
            for match in HEADER_PATTERN.finditer(buffer):
                header = buffer[match.start() : match.start() + HEADER_SIZE]
                if _is_header_intact(header):
                    _, digest, _, length = HEADER_FIELDS.unpack_from(header)
                    offset = buffer_offset + match.start()
                    content = self._read_bytes(offset + HEADER_SIZE, length)
                    if compute_digest(content) == digest.hex():
                        return offset
        return self._file_size

    def _read_bytes(self, offset: int, length: int) -> bytes:
        """Return the range, clipped to the file size, with zeros for the unreadable pages."""
        end_offset = min(offset + length, self._file_size)
        try:
            return self._read_range(offset, end_offset)
        except OSError:
            return b"".join(
                self._read_page(max(offset, page_offset), min(end_offset, page_offset + PAGE_SIZE))
                for page_offset in range(offset - offset % PAGE_SIZE, end_offset, PAGE_SIZE)
            )

    def _read_page(self, offset: int, end_offset: int) -> bytes:
        try:
            return self._read_range(offset, end_offset)
        except OSError as error:
            if self._read_errors is None:
                raise
            self._read_errors.append(error)
            return bytes(end_offset - offset)

    def _read_range(self, offset: int, end_offset: int) -> bytes:
        length = end_offset - offset
        return read_extent(self._disk, self._file_name, offset, length) or bytes(length)
