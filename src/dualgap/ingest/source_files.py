"""Identifies and encodes the files of an import."""

import os
from collections.abc import Iterator
from contextlib import suppress
from functools import partial

import msgspec
import xxhash

from dualgap.data.formats.source import Source
from dualgap.data.formats.text import COMPRESSION_SIGNATURE
from dualgap.data.listing import translate_errors
from dualgap.data.locations import Location, RemotePath, format_location, parse_location
from dualgap.data.parallel import run_in_order
from dualgap.data.readers import MAX_THREAD_COUNT, describe_source, open_source, read_source
from dualgap.data.row_digest import RowHasher
from dualgap.data.specification import ReadOptions, require_same_specification
from dualgap.errors import InvalidInputError
from dualgap.ingest.importer import Segment
from dualgap.ingest.parser_pool import ParseResult
from dualgap.ingest.row_prefixes import hash_prefixes
from dualgap.ingest.segments import encode_segments
from dualgap.protocol.import_planning import PartitionPlan, RowPrefix, SourceDescription, SourceFile
from dualgap.storage.digests import compute_digest

HASH_CHUNK_BYTES = 2**23
FINGERPRINT_SAMPLE_BYTES = 2**16
SIGNATURE_BYTE_COUNT = 8
REVISION_KEYS = ("etag", "versionid", "generation")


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
    path: Location, name: str, options: ReadOptions, thread_count: int = 1, byte_count: int = 0
) -> SourceDescription:
    """The digest covers row_parameters, because other values of them give other rows.

    A byte_count other than 0 limits it to the start of the file.
    Threads read the file, because a virtual machine can take 3 s per GB to fill its page cache.
    """

    def read_chunk(offset: int) -> bytes:
        with path.open("rb") as file:
            file.seek(offset)
            return file.read(min(HASH_CHUNK_BYTES, offsets.stop - offset))

    revision = _read_revision(path)
    specification, row_count, feature_count, row_parameters = describe_source(path, options)
    hasher = _create_content_hasher(row_parameters)
    with translate_errors(path), path.open("rb") as file:
        offsets = range(0, byte_count or file.seek(0, os.SEEK_END), HASH_CHUNK_BYTES)
        tasks = (partial(read_chunk, offset) for offset in offsets)
        for chunk in run_in_order(tasks, min(thread_count, MAX_THREAD_COUNT)):
            hasher.update(chunk)
    digest = hasher.hexdigest()
    return SourceDescription(name, digest, specification, row_count, feature_count, revision)


def encode_file(
    path: Location, file: SourceFile, options: ReadOptions, plan: PartitionPlan, thread_count: int
) -> Iterator[Segment | ParseResult]:
    """Raises at the end if the file has changed since inspect_file, and so since it was hashed."""
    source = open_source(path, options)
    if plan.source.estimated_row_count:
        require_same_specification(
            source.specification, plan.source.specification, str(path), "the import"
        )
    digests: dict[int, str] = {}
    row_counts = {prefix.row_count for prefix in plan.prefixes}
    batches = hash_prefixes(read_source(source, thread_count), row_counts, digests)
    yield from encode_segments(batches, plan.rows_per_block, thread_count)

    def is_prefix(prefix: RowPrefix) -> bool:
        if digests.get(prefix.row_count) == prefix.digest:
            return True
        if not prefix.digest and source.position_unit == "line":  # It is from release 0.1.0.
            return prefix.row_count in digests and _starts_with_lines(source, prefix)
        return 0 < prefix.byte_count < file.byte_count and prefix.identity.startswith(
            describe_file(path, file.name, options, thread_count, prefix.byte_count).content_digest
        )

    is_unterminated = source.position_unit == "line" and _ends_within_line(path, file.byte_count)
    predecessors = tuple(prefix.identity for prefix in plan.prefixes if is_prefix(prefix))
    portable_digest = _hash_untransformed_rows(source, thread_count)
    path = parse_location(format_location(path))
    revision = plan.source.revision  # A client of release 0.2.0 sends none.
    if inspect_file(path, file.name) != file or revision not in (None, _read_revision(path)):
        raise InvalidInputError(f"{path} was modified during the import")
    yield ParseResult(
        source.invalid_row_count,
        file.byte_count * is_unterminated,
        predecessors,
        portable_digest,
        options.feature_count or 0,
    )


def _create_content_hasher(row_parameters: dict[str, str]) -> xxhash.xxh3_128:
    return xxhash.xxh3_128(
        msgspec.json.encode(row_parameters, order="sorted") if row_parameters else b""
    )


def _starts_with_lines(source: Source, prefix: RowPrefix) -> bool:
    """Whether some number of the file's first lines has the content digest of prefix."""
    path, hasher = source.request.path, _create_content_hasher(source.row_parameters)
    with translate_errors(path), path.open("rb") as file:
        for line_count, line in enumerate(file, 1):
            hasher.update(line)
            if line_count >= prefix.row_count and prefix.identity.startswith(hasher.hexdigest()):
                return True
    return False


def _hash_untransformed_rows(source: Source, thread_count: int) -> str:
    """The logarithms of hashing version 1 depend on the CPU, so its copies need another digest."""
    hashing = source.specification.hashing
    if hashing is None or (hashing.version, hashing.numeric_transform) != (1, "log"):
        return ""
    options = msgspec.structs.replace(source.request.options, numeric_transform="identity")
    hasher, row_count = RowHasher(), 0
    with suppress(InvalidInputError):  # A value may be valid only after the transform.
        untransformed = open_source(source.request.path, options)
        for rows in read_source(untransformed, thread_count):
            hasher.add_rows(rows)
            row_count += rows.row_count
        if row_count and untransformed.invalid_row_count == source.invalid_row_count:
            return f"untransformed:{hasher.get_digest()}"
    return ""


def _read_revision(path: Location) -> str:
    """An object's modification time has whole seconds, so its fingerprint can miss a change."""
    if not isinstance(path, RemotePath):
        return ""
    with translate_errors(path), path.open_native() as file:
        metadata = {key.lower(): value for key, value in file.metadata().items()}
    return repr([metadata.get(key) for key in REVISION_KEYS])


def _ends_within_line(path: Location, byte_count: int) -> bool:
    """Whether a writer may have been within the last line of an uncompressed file."""
    with translate_errors(path), path.open("rb", SIGNATURE_BYTE_COUNT) as file:
        is_compressed = COMPRESSION_SIGNATURE.match(file.read(SIGNATURE_BYTE_COUNT))
        file.seek(max(0, byte_count - 1))
        return not is_compressed and file.read(1) not in b"\r\n"
