"""Identifies and encodes the files of an import."""

import os
from collections.abc import Callable
from functools import partial

import msgspec
import xxhash

from dualgap.data.listing import translate_errors
from dualgap.data.locations import Location, RemotePath, format_location, parse_location
from dualgap.data.parallel import run_in_order
from dualgap.data.readers import MAX_THREAD_COUNT, describe_source, open_source, read_source
from dualgap.data.specification import ReadOptions
from dualgap.errors import InvalidInputError
from dualgap.ingest.importer import Segments
from dualgap.ingest.segments import encode_segments
from dualgap.protocol.import_planning import SourceDescription, SourceFile
from dualgap.storage.digests import compute_digest

HASH_CHUNK_BYTES = 2**23
FINGERPRINT_SAMPLE_BYTES = 2**16


def inspect_file(path: Location, name: str) -> SourceFile:
    """The fingerprint includes both ends of the content, because machines that were started from
    one image can give different files the same inode number and modification time. A file that is
    restored from a backup can differ only in its change time.
    """
    try:
        name.encode()
    except UnicodeError:
        raise InvalidInputError(f"file name {name!a} is not valid UTF-8") from None
    with translate_errors(path):
        if isinstance(path, RemotePath):  # Its URI identifies it, and a read would be a request.
            size, modification_time = path.stat()
            fingerprint = compute_digest(f"{path} {size} {modification_time}".encode())
            return SourceFile(name, size, fingerprint)
        status = path.stat()
        with path.open("rb") as file:
            head = file.read(FINGERPRINT_SAMPLE_BYTES)
            file.seek(max(0, status.st_size - FINGERPRINT_SAMPLE_BYTES))
            tail = file.read(FINGERPRINT_SAMPLE_BYTES)
    attributes = (status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns)
    return SourceFile(name, status.st_size, compute_digest(repr(attributes).encode() + head + tail))


def describe_file(
    path: Location, name: str, options: ReadOptions, thread_count: int = 1
) -> SourceDescription:
    """The digest covers row_parameters, because other values of them give other rows.

    Threads read the file, because a virtual machine can take 3 s per GB to fill its page cache.
    """

    def read_chunk(offset: int) -> bytes:
        with path.open("rb") as file:
            file.seek(offset)
            return file.read(HASH_CHUNK_BYTES)

    specification, row_count, feature_count, row_parameters = describe_source(path, options)
    hasher = xxhash.xxh3_128()
    if row_parameters:
        hasher.update(msgspec.json.encode(row_parameters, order="sorted"))
    with translate_errors(path), path.open("rb") as file:
        offsets = range(0, file.seek(0, os.SEEK_END), HASH_CHUNK_BYTES)
        tasks = (partial(read_chunk, offset) for offset in offsets)
        for chunk in run_in_order(tasks, min(thread_count, MAX_THREAD_COUNT)):
            hasher.update(chunk)
    return SourceDescription(name, hasher.hexdigest(), specification, row_count, feature_count)


def encode_file(
    path: Location,
    file: SourceFile,
    options: ReadOptions,
    rows_per_block: int,
    thread_count: int,
    report_invalid_count: Callable[[int], None] = lambda count: None,
) -> Segments:
    """Raises at the end if the file has changed since inspect_file, and so since it was hashed."""
    source = open_source(path, options)
    yield from encode_segments(read_source(source, thread_count), rows_per_block, thread_count)
    report_invalid_count(source.invalid_row_count)
    if inspect_file(parse_location(format_location(path)), file.name) != file:
        raise InvalidInputError(f"{path} was modified during the import")
