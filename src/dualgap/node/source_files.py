"""Identifies and encodes the files of an import."""

from pathlib import Path

import xxhash

from dualgap.data.readers import describe_source, read_rows
from dualgap.data.specification import ReadOptions
from dualgap.errors import InvalidInputError
from dualgap.node.importer import Segments
from dualgap.node.segments import encode_segments
from dualgap.protocol.import_planning import SourceDescription, SourceFile
from dualgap.storage.digests import compute_digest

HASH_CHUNK_BYTES = 2**18
FINGERPRINT_SAMPLE_BYTES = 2**16


def inspect_file(path: Path, name: str) -> SourceFile:
    """The fingerprint includes both ends of the content, because machines that were started from
    one image can give different files the same inode number and modification time.
    """
    try:
        name.encode()
        status = path.stat()
        with path.open("rb") as file:
            head = file.read(FINGERPRINT_SAMPLE_BYTES)
            file.seek(max(0, status.st_size - FINGERPRINT_SAMPLE_BYTES))
            tail = file.read(FINGERPRINT_SAMPLE_BYTES)
    except UnicodeError:
        raise InvalidInputError(f"file name {name!a} is not valid UTF-8") from None
    except OSError as error:
        raise InvalidInputError(f"{path}: cannot read: {error.strerror}") from error
    attributes = (status.st_ino, status.st_size, status.st_mtime_ns)
    return SourceFile(name, status.st_size, compute_digest(repr(attributes).encode() + head + tail))


def describe_file(path: Path, name: str, options: ReadOptions) -> SourceDescription:
    specification, row_count, feature_count = describe_source(path, options)
    hasher = xxhash.xxh3_128()
    with path.open("rb", buffering=0) as file:
        buffer = memoryview(bytearray(HASH_CHUNK_BYTES))
        while byte_count := file.readinto(buffer):
            hasher.update(buffer[:byte_count])
    return SourceDescription(name, hasher.hexdigest(), specification, row_count, feature_count)


def encode_file(
    path: Path, file: SourceFile, options: ReadOptions, rows_per_block: int, thread_count: int
) -> Segments:
    """Raises at the end if the file has changed since inspect_file, and so since it was hashed."""
    yield from encode_segments(read_rows(path, options, thread_count), rows_per_block, thread_count)
    if inspect_file(path, file.name) != file:
        raise InvalidInputError(f"{path} was modified during the import")
