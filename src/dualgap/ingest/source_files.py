"""Identifies and encodes the files of an import."""

import os
from collections.abc import Iterator
from contextlib import suppress
from functools import partial

import msgspec
import xxhash

from dualgap.data.formats.source import Source
from dualgap.data.formats.text import COMPRESSION_SIGNATURE, open_decompressed
from dualgap.data.listing import translate_errors
from dualgap.data.locations import Location, RemotePath, format_location, parse_location
from dualgap.data.parallel import run_in_order
from dualgap.data.readers import (
    MAX_THREAD_COUNT,
    describe_source,
    open_source,
    read_revision,
    read_source,
)
from dualgap.data.row_digest import RowHasher
from dualgap.data.specification import (
    DEFAULT_VECTOR_COLUMN,
    FeatureSpecification,
    ReadOptions,
    require_same_specification,
)
from dualgap.errors import InvalidInputError
from dualgap.ingest.importer import Segment
from dualgap.ingest.parser_pool import ParseResult
from dualgap.ingest.row_prefixes import hash_first_row, hash_prefixes
from dualgap.ingest.segments import encode_segments
from dualgap.protocol.duplicates import depends_on_cpu
from dualgap.protocol.import_planning import (
    ColumnChoice,
    PartitionPlan,
    RowPrefix,
    SourceDescription,
    SourceFile,
)
from dualgap.storage.digests import compute_digest

HASH_CHUNK_BYTES = 2**23
FINGERPRINT_SAMPLE_BYTES = 2**16
SIGNATURE_BYTE_COUNT = 8
HEAD_BYTE_COUNT = 1024
# Headers, blank lines and invalid rows before the cut-off line of a file of unknown size.
MAX_SKIPPED_LINE_COUNT = 100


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
            return file.read(min(HASH_CHUNK_BYTES, offsets.stop - offset))

    revision = read_revision(path)
    properties = describe_source(path, options)
    specification, row_count, feature_count, parameters, alternatives = properties[:5]
    others = [other for other in alternatives if other != parameters]
    hashers = list(map(_create_content_hasher, [parameters, *others]))
    with translate_errors(path), path.open("rb") as file:
        offsets = range(0, file.seek(0, os.SEEK_END), HASH_CHUNK_BYTES)
        tasks = (partial(read_chunk, offset) for offset in offsets)
        for chunk in run_in_order(tasks, min(thread_count, MAX_THREAD_COUNT)):
            for hasher in hashers:
                hasher.update(chunk)
    digest, *alternative_digests = (hasher.hexdigest() for hasher in hashers)
    choice = None
    if alternatives:
        choice = ColumnChoice(
            tuple(alternative_digests),
            tuple(_list_default_fields(specification, options)),
            options.weight_column is None
            and any("--weight-column" in other for other in others)
            and "--weight-column" not in parameters,
            properties.label_ranges,
            properties.vector_sizes,
        )
    return SourceDescription(
        name, digest, specification, row_count, feature_count, revision, _hash_head(path), choice
    )


def _list_default_fields(
    specification: FeatureSpecification, options: ReadOptions
) -> Iterator[str]:
    stored = options.dataset_specification or FeatureSpecification()
    if not (stored.target_columns or options.label_column) and options.weight_column is None:
        yield "target_columns"
    is_default_vector = specification.vector_column == DEFAULT_VECTOR_COLUMN
    if is_default_vector and not (stored.vector_column or options.ignore_columns):
        yield "vector_column"


def read_first_row_digest(path: Location, options: ReadOptions) -> str:
    """Return the first_row_digest that the file's partition would have."""
    digests: list[str] = []
    for _ in hash_first_row(read_source(open_source(path, options), 1), digests):
        if digests:
            break
    return "".join(digests)


def encode_file(
    path: Location, file: SourceFile, options: ReadOptions, plan: PartitionPlan, thread_count: int
) -> Iterator[Segment | ParseResult]:
    """Raises at the end if the file has changed since inspect_file, and so since it was hashed."""
    max_invalid_rows = max(options.max_invalid_rows, plan.max_invalid_rows)
    source = open_source(path, msgspec.structs.replace(options, max_invalid_rows=max_invalid_rows))
    if plan.source.estimated_row_count:
        require_same_specification(
            source.specification, plan.source.specification, str(path), "the import"
        )
    digests: dict[int, str] = {}
    row_counts = {prefix.row_count for prefix in plan.prefixes}
    batches = hash_prefixes(read_source(source, thread_count), row_counts, digests)
    first_row_digests: list[str] = []
    batches = hash_first_row(batches, first_row_digests)
    is_text = source.position_unit == "line"
    is_terminated = not (is_text and any(_inspect_text(path, file.byte_count)))
    for segment in encode_segments(batches, plan, thread_count):
        identity = msgspec.structs.replace(segment.row_identity, is_terminated=is_terminated)
        yield msgspec.structs.replace(segment, row_identity=identity)

    byte_counts = {prefix.byte_count for prefix in plan.prefixes if prefix.byte_count and is_text}
    byte_digests = _hash_byte_prefixes(source, byte_counts) if byte_counts else {}

    unsized = [
        prefix
        for prefix in plan.prefixes
        if is_text
        and (prefix.byte_count is None or not prefix.digest)
        and digests.get(prefix.row_count) != prefix.digest
    ]
    content_digests = {*byte_digests.values(), *_find_unsized_prefixes(source, unsized)}

    def is_prefix(prefix: RowPrefix) -> bool:
        has_same_bytes = prefix.identity.partition("-")[0] in content_digests
        return has_same_bytes or digests.get(prefix.row_count) == prefix.digest

    is_compressed, is_unterminated = (
        _inspect_text(path, file.byte_count) if is_text else (False, False)
    )
    predecessors = tuple(
        prefix.identity
        for prefix in plan.prefixes
        if is_prefix(prefix) and not _has_unrotated_file(path, options, prefix)
    )
    portable_digest = _hash_untransformed_rows(source, thread_count)
    path = parse_location(format_location(path))
    revision = plan.source.revision  # A client of release 0.2.0 sends none.
    if inspect_file(path, file.name) != file or revision not in (None, read_revision(path)):
        raise InvalidInputError(f"{path} was modified during the import")
    yield ParseResult(
        source.invalid_row_count,
        file.byte_count * is_unterminated,
        predecessors,
        portable_digest,
        options.feature_count or 0,
        "".join(first_row_digests),
        is_compressed,
    )


def _create_content_hasher(row_parameters: dict[str, str]) -> xxhash.xxh3_128:
    return xxhash.xxh3_128(
        msgspec.json.encode(row_parameters, order="sorted") if row_parameters else b""
    )


def _hash_head(path: Location) -> str:
    with translate_errors(path), open_decompressed(path) as (stream, _):
        head = stream.read(HEAD_BYTE_COUNT)
    return compute_digest(head) if len(head) == HEAD_BYTE_COUNT else ""


def _hash_byte_prefixes(source: Source, byte_counts: set[int]) -> dict[int, str]:
    """Return the content digest at each of byte_counts that the decompressed file exceeds."""
    path, hasher = source.request.path, _create_content_hasher(source.row_parameters)
    digests, offset = {}, 0
    with translate_errors(path), open_decompressed(path) as (stream, _):
        for byte_count in sorted(byte_counts):
            while chunk := stream.read(min(HASH_CHUNK_BYTES, byte_count - offset)):
                hasher.update(chunk)
                offset += len(chunk)
            if stream.peek():
                digests[byte_count] = hasher.hexdigest()
    return digests


def _has_unrotated_file(path: Location, options: ReadOptions, prefix: RowPrefix) -> bool:
    """Whether prefix.file_name is another file next to path, and still starts with prefix."""
    former, content_digest = path.parents[0] / prefix.file_name, prefix.identity.partition("-")[0]
    with suppress(InvalidInputError), translate_errors(former):
        if not former.is_file() or former.resolve() == path.resolve():
            return False
        if describe_file(former, prefix.file_name, options).content_digest == content_digest:
            return True
        source = open_source(former, options)
        if prefix.byte_count:
            return content_digest in _hash_byte_prefixes(source, {prefix.byte_count}).values()
        if prefix.byte_count is None and any(_find_unsized_prefixes(source, [prefix])):
            return True
        digests: dict[int, str] = {}
        for _ in hash_prefixes(read_source(source, 1), {prefix.row_count}, digests):
            if digests:
                return digests[prefix.row_count] == prefix.digest
    return False


def _find_unsized_prefixes(source: Source, prefixes: list[RowPrefix]) -> Iterator[str]:
    """Yield the content digests of those prefixes that the decompressed file starts with.

    Their sizes are unknown, so each line end is tried, and each byte of their possible last lines.
    """
    if not prefixes:
        return
    expected = {prefix.identity.partition("-")[0] for prefix in prefixes}
    last_lines = {
        prefix.row_count + count for prefix in prefixes for count in range(MAX_SKIPPED_LINE_COUNT)
    }
    path, hasher = source.request.path, _create_content_hasher(source.row_parameters)
    with translate_errors(path), open_decompressed(path) as (stream, _):
        for line_count, line in enumerate(stream, 1):
            step = 1 if line_count in last_lines else len(line)
            for offset in range(0, len(line), step):
                hasher.update(line[offset : offset + step])
                if (digest := hasher.hexdigest()) in expected:
                    yield digest


def _hash_untransformed_rows(source: Source, thread_count: int) -> str:
    """The logarithms of hashing version 1 depend on the CPU, so its copies need another digest."""
    if not depends_on_cpu(source.specification):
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


def _inspect_text(path: Location, byte_count: int) -> tuple[bool, bool]:
    """Return whether the file is compressed, and whether it is not and ends within a line."""
    with translate_errors(path), path.open("rb", SIGNATURE_BYTE_COUNT) as file:
        is_compressed = bool(COMPRESSION_SIGNATURE.match(file.read(SIGNATURE_BYTE_COUNT)))
        file.seek(max(0, byte_count - 1))
        return is_compressed, not is_compressed and file.read(1) not in b"\r\n"
