"""Reads partitions of every format. Each error names the file, and the line or row if known."""

import contextlib
import logging
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from dualgap.errors import InvalidInputError, InvalidRowError
from dualgap.files.listing import list_partition_files as list_partition_files
from dualgap.files.listing import translate_errors, walk_files
from dualgap.files.locations import AnyLocation, Location, RemotePath, parse_location
from dualgap.formats.detection import detect_format, load_source_factory
from dualgap.formats.invalid_rows import convert_chunks
from dualgap.formats.source import NO_EXTRA_COLUMNS, Batch, ReadRequest, Source
from dualgap.lake.snapshots import LakeFile
from dualgap.lake.tables import find_table_format
from dualgap.rows.sparse_rows import Rows
from dualgap.schema.specification import (
    ExtraColumns,
    FeatureSpecification,
    ReadOptions,
    require_same_specification,
)

logger = logging.getLogger(__name__)

# One thread reads the file, and it cannot supply more parser threads than this.
MAX_THREAD_COUNT = 16
MAX_LOGGED_ROW_COUNT = 10
REVISION_KEYS = ("etag", "versionid", "generation")


class SourceProperties(NamedTuple):
    """row_count is extrapolated from the first megabytes of a text file.

    feature_count is as declared: --features, the hash modulus, the stored shape, or 0.
    row_parameters are what determines the rows apart from the content and the specification.
    """

    specification: FeatureSpecification
    row_count: int
    feature_count: int
    row_parameters: dict[str, str]
    alternative_parameters: list[dict[str, str]]
    label_ranges: dict[str, tuple[float, float]]
    vector_sizes: dict[str, int]
    absent_columns: tuple[str, ...]
    part_bounds: tuple[int, ...]
    column_mapping: list[tuple[str, ...]]
    column_names: frozenset[str]


def describe_source(
    path: AnyLocation, options: ReadOptions, lake_file: LakeFile | None = None
) -> SourceProperties:
    source = open_source(path, options, lake_file=lake_file)
    with translate_errors(source.request.path):
        column_mapping = source.list_column_mapping() if lake_file else []
        row_count = source.estimate_row_count()
        part_bounds = tuple(source.list_part_bounds())
        label_ranges, vector_sizes = source.find_label_ranges(), source.find_vector_sizes()
    feature_count = options.feature_count or source.feature_count
    return SourceProperties(
        source.specification,
        row_count,
        feature_count,
        source.row_parameters,
        source.alternative_parameters,
        label_ranges,
        vector_sizes,
        source.absent_columns,
        part_bounds,
        column_mapping,
        frozenset(source.column_names if source.request.has_optional_columns else ()),
    )


def import_reader(location: AnyLocation) -> None:
    """Import the reader for the first file in location.

    Errors are ignored, because reading reports them. A connection would not survive a fork.
    """
    with contextlib.suppress(InvalidInputError):
        path = parse_location(location)
        with translate_errors(path):
            if isinstance(path, Path) and find_table_format(path):
                load_source_factory("parquet")
            elif isinstance(path, Path) and (file := next(walk_files(path, lambda _: None), None)):
                request = ReadRequest(file, ReadOptions(), None, False, None)
                load_source_factory(detect_format(request))


def read_rows(path: AnyLocation, options: ReadOptions, thread_count: int = 1) -> Iterator[Rows]:
    """Yield the file's rows in order, as non-empty batches that thread_count threads parse."""
    yield from read_source(open_source(path, options), thread_count)


def open_source(
    location: AnyLocation,
    options: ReadOptions,
    model_specification: FeatureSpecification | None = None,
    needs_labels: bool = True,
    class_labels: tuple[float, float] | None = None,
    group_column: str | None = None,
    extra_columns: ExtraColumns = NO_EXTRA_COLUMNS,
    lake_file: LakeFile | None = None,
) -> Source:
    """Inspect a file. With model_specification, refuse a file or options that contradict it."""
    path = parse_location(location)
    request = ReadRequest(
        path,
        options,
        model_specification,
        needs_labels,
        class_labels,
        group_column,
        extra_columns,
        lake_file,
    )
    # An import compares revisions itself, because it opens several sources for one object.
    revision = "" if model_specification is None else read_revision(path)
    with translate_errors(path):
        source = load_source_factory(detect_format(request))(request)
    source.revision = revision
    if model_specification is not None:
        require_same_specification(
            source.specification, model_specification, str(path), "the model"
        )
        if names := ",".join(source.absent_columns):
            logger.warning(
                "absent columns are missing in every row file=%s columns=%s", path, names
            )
    return source


def read_revision(path: Location) -> str:
    """Identify an object's version. Its modification time has only whole seconds."""
    if not isinstance(path, RemotePath):
        return ""
    with translate_errors(path), path.open_native() as file:
        metadata = {key.lower(): value for key, value in file.metadata().items()}
    return repr([metadata.get(key) for key in REVISION_KEYS])


def read_source(source: Source, thread_count: int) -> Iterator[Rows]:
    for batch in read_batches(source, thread_count):
        yield batch.rows


def read_batches(source: Source, thread_count: int) -> Iterator[Batch]:
    """Yield the batches that have rows, and count the skipped rows in source.invalid_row_count."""
    path, unit = source.request.path, source.position_unit
    # A skipped row would shift the later predictions.
    limit = source.request.options.max_invalid_rows if source.request.needs_labels else 0
    position, duplicate_count = source.first_position, 0
    try:
        with translate_errors(path), contextlib.closing(source.read_chunks()) as chunks:
            for result in convert_chunks(chunks, limit, min(thread_count, MAX_THREAD_COUNT)):
                for offset, cause in result.invalid_rows:
                    source.invalid_row_count += 1
                    if source.invalid_row_count > limit:
                        raise InvalidRowError(
                            f"{cause} (--max-invalid-rows {limit} is exceeded)", offset
                        )
                    if source.invalid_row_count <= MAX_LOGGED_ROW_COUNT:
                        location = source.format_position(position + offset)
                        logger.warning("skipped %s, %s: %s", path, location, cause)
                position += result.position_count
                duplicate_count += sum(batch.duplicate_count for batch in result.batches)
                yield from (batch for batch in result.batches if batch.rows.row_count)
    except InvalidRowError as error:
        with translate_errors(path):
            position += source.count_earlier_positions()
        raise InvalidInputError(f"{path}, {unit} {position + error.row_index}: {error}") from None
    if source.revision and source.revision != read_revision(path):
        raise InvalidInputError(f"{path} was modified while it was read; score it again")
    if duplicate_count:
        logger.warning("summed duplicate indices file=%s count=%d", path, duplicate_count)
    if source.invalid_row_count > MAX_LOGGED_ROW_COUNT:
        logger.warning("skipped invalid rows file=%s count=%d", path, source.invalid_row_count)
