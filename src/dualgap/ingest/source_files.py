"""Identifies and encodes the files of an import."""

import logging
import math
import os
import sys
import time
from collections.abc import Iterator
from functools import partial

import msgspec
import xxhash

from dualgap.errors import InvalidInputError
from dualgap.files.listing import translate_errors
from dualgap.files.locations import Location, RemotePath, format_location, parse_location
from dualgap.formats.readers import (
    MAX_THREAD_COUNT,
    describe_source,
    open_source,
    read_batches,
    read_revision,
    read_source,
)
from dualgap.ingest.import_planning import (
    ColumnChoice,
    PartitionPlan,
    SourceDescription,
    SourceFile,
    identify_object,
)
from dualgap.ingest.importer import Segment
from dualgap.ingest.parser_pool import ParseResult
from dualgap.ingest.segments import encode_segments
from dualgap.rows.blocks import split_into_blocks
from dualgap.rows.feature_presence import merge_presence
from dualgap.rows.packed.dictionary import Dictionary, SampleCounts, count_sample
from dualgap.rows.sparse_rows import EMPTY_ROWS, Rows
from dualgap.runtime.parallel import run_in_order
from dualgap.schema.specification import (
    DEFAULT_VECTOR_COLUMN,
    FIRST_TYPED_VERSION,
    FeatureSpecification,
    ReadOptions,
    require_same_specification,
)
from dualgap.storage.digests import compute_digest

HASH_CHUNK_BYTES = 2**23
FINGERPRINT_SAMPLE_BYTES = 2**16
# An object's modification time has whole seconds, so a younger one could be replaced unnoticed.
MIN_OBJECT_AGE_SECONDS = 3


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
        if isinstance(path, RemotePath):
            return identify_object(path, name, *path.stat())
        status = path.stat()
        with path.open("rb") as file:
            head = file.read(FINGERPRINT_SAMPLE_BYTES)
            file.seek(max(0, status.st_size - FINGERPRINT_SAMPLE_BYTES))
            tail = file.read(FINGERPRINT_SAMPLE_BYTES)
    attributes = (status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns)
    return SourceFile(name, status.st_size, compute_digest(repr(attributes).encode() + head + tail))


def require_unmodified(file: SourceFile) -> None:
    path = parse_location(file.name)
    if inspect_file(path, file.name) != file:
        raise InvalidInputError(f"{path} was modified during the import")


def describe_data_file(file: SourceFile, options: ReadOptions) -> SourceDescription:
    """Only the footer is read, because the log identifies the content."""
    from dualgap.formats.tables.arrow_types import normalize_name  # It imports pyarrow.

    assert file.lake_file
    path = parse_location(file.name)
    properties = describe_source(path, options, file.lake_file)
    data_file, mapping = file.lake_file.data_file, properties.column_mapping
    content = data_file.key, repr(mapping), properties.row_parameters
    columns = [*(entry[:-1:2] for entry in mapping), *zip(data_file.decode_partition_values())]
    return SourceDescription(
        str(path),
        compute_digest(msgspec.json.encode(content, order="sorted")),
        properties.specification,
        properties.row_count,
        properties.feature_count,
        absent_columns=properties.absent_columns,
        part_bounds=properties.part_bounds,
        read_key=file.compute_read_key(options),
        stored_columns=frozenset(".".join(map(normalize_name, names)) for names in columns),
    )


def describe_file(
    path: Location,
    name: str,
    options: ReadOptions,
    thread_count: int = 1,
    defers_chunks: bool = False,
) -> SourceDescription:
    """The digest covers row_parameters, because other values of them give other rows.

    Threads read the file, because a virtual machine can take 3 s per GB to fill its page cache.
    A large table's digest is that of the digests of its chunks, which several workers can read.
    Other files keep the sequential digest, because earlier releases may have stored them.
    """
    read_key = 0
    if isinstance(path, RemotePath):
        file = inspect_file(path, name)
        if 0 < path.stat().st_mtime <= time.time() - MIN_OBJECT_AGE_SECONDS:
            read_key = file.compute_read_key(options)
    revision = read_revision(path)
    properties = describe_source(path, options)
    specification, row_count, feature_count, parameters, alternatives = properties[:5]
    others = [other for other in alternatives if other != parameters]
    hashers = list(map(_create_content_hasher, [parameters, *others]))
    byte_hashers = [_create_content_hasher({})] if parameters else []
    with translate_errors(path), path.open("rb") as stream:
        chunks = range(math.ceil(stream.seek(0, os.SEEK_END) / HASH_CHUNK_BYTES))
        is_typed = specification.hashing and specification.hashing.version >= FIRST_TYPED_VERSION
        is_chunked = bool(is_typed) and len(chunks) > 1
        tasks = (partial(_read_chunk, path, index) for index in chunks if not is_chunked)
        for chunk in run_in_order(tasks, min(thread_count, MAX_THREAD_COUNT)):
            for hasher in (*hashers, *byte_hashers):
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
    description = SourceDescription(
        name,
        digest,
        specification,
        row_count,
        feature_count,
        revision,
        choice,
        properties.absent_columns,
        properties.part_bounds,
        len(chunks) if is_chunked else 0,
        read_key,
        stored_columns=properties.column_names,
        byte_digest=byte_hashers[0].hexdigest() if parameters else "",
    )
    if is_chunked and not defers_chunks:
        return description.add_chunk_digests(hash_chunks(path, chunks, thread_count))
    return description


def hash_chunks(path: Location, indices: range, thread_count: int) -> bytes:
    def hash_chunk(index: int) -> bytes:
        return xxhash.xxh3_128_digest(_read_chunk(path, index))

    with translate_errors(path):
        tasks = (partial(hash_chunk, index) for index in indices)
        return b"".join(run_in_order(tasks, min(thread_count, MAX_THREAD_COUNT)))


def _read_chunk(path: Location, index: int) -> bytes:
    with path.open("rb") as file:
        byte_count = file.seek(0, os.SEEK_END) - file.seek(index * HASH_CHUNK_BYTES)
        return file.read(max(0, min(HASH_CHUNK_BYTES, byte_count)))


def _list_default_fields(
    specification: FeatureSpecification, options: ReadOptions
) -> Iterator[str]:
    stored = options.dataset_specification or FeatureSpecification()
    if not (stored.target_columns or options.label_column) and options.weight_column is None:
        yield "target_columns"
    is_default_vector = specification.vector_column == DEFAULT_VECTOR_COLUMN
    if is_default_vector and not (stored.vector_column or options.ignore_columns):
        yield "vector_column"


def sample_file(file: SourceFile, options: ReadOptions, start: int, row_count: int) -> SampleCounts:
    """Only encode_file reports invalid rows, so that they appear once."""
    logging.disable(logging.WARNING)
    try:
        source = open_source(file.name, options, lake_file=file.lake_file)
        source.part = range(start, sys.maxsize) if start else None
        rows = next(split_into_blocks(read_source(source, 1), row_count), EMPTY_ROWS)
    except InvalidInputError:
        rows = EMPTY_ROWS
    finally:
        logging.disable(logging.NOTSET)
    return count_sample(rows)


def encode_file(
    path: Location,
    file: SourceFile,
    options: ReadOptions,
    plan: PartitionPlan,
    dictionary: Dictionary,
    thread_count: int,
    part_index: int = 0,
) -> Iterator[Segment | ParseResult]:
    """Raises at the end if the file has changed since inspect_file, and so since it was hashed."""
    max_invalid_rows = max(options.max_invalid_rows, plan.max_invalid_rows)
    file_options = msgspec.structs.replace(options, max_invalid_rows=max_invalid_rows)
    source = open_source(path, file_options, lake_file=file.lake_file)
    if plan.source.estimated_row_count:
        require_same_specification(
            source.specification, plan.source.specification, str(path), "the import"
        )
    source.specification = plan.earlier_specification or source.specification
    if plan.source.part_count > 1:
        source.part = range(*plan.source.part_bounds[part_index : part_index + 2])
    presence = None

    def read_part() -> Iterator[Rows]:
        nonlocal presence
        for batch in read_batches(source, thread_count):
            presence = merge_presence([presence, batch.presence])
            yield batch.rows

    yield from encode_segments(read_part(), plan, dictionary, thread_count)
    path = parse_location(format_location(path))
    if not file.lake_file and (  # The data files of a table are immutable.
        inspect_file(path, file.name) != file or plan.source.revision != read_revision(path)
    ):
        raise InvalidInputError(f"{path} was modified during the import")
    yield ParseResult(
        source.invalid_row_count, options.feature_count or 0, source.unterminated_length, presence
    )


def _create_content_hasher(row_parameters: dict[str, str]) -> xxhash.xxh3_128:
    return xxhash.xxh3_128(
        msgspec.json.encode(row_parameters, order="sorted") if row_parameters else b""
    )
