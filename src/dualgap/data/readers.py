"""Reads partitions of every format. Each error names the file, and the line or row if known."""

import contextlib
import logging
import lzma
import os
import zipfile
import zlib
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from dualgap.data.formats.detection import detect_format, load_source_factory
from dualgap.data.formats.source import IndexedSource, ReadRequest, Source
from dualgap.data.parallel import run_in_order
from dualgap.data.rows import Rows
from dualgap.data.specification import (
    FeatureSpecification,
    ReadOptions,
    require_same_specification,
)
from dualgap.errors import InvalidInputError, InvalidRowError

logger = logging.getLogger(__name__)

# One thread reads the file, and it cannot supply more parser threads than this.
MAX_THREAD_COUNT = 16


def list_partition_files(paths: Sequence[Path], keep_duplicates: bool = False) -> list[Path]:
    """Expand directories recursively, in name order. A file that is named twice counts once."""
    files: list[Path] = []
    for path in map(Path, paths):
        with _translate_errors(path):
            found = list(_walk_files(path))
        if not found:
            raise InvalidInputError(f"{path}: the directory contains no data files")
        files += found
    return files if keep_duplicates else list({path.resolve(): path for path in files}.values())


class SourceProperties(NamedTuple):
    """row_count is extrapolated from the first megabytes of a text file.

    feature_count is as declared: --features, the hash modulus, the stored shape, or 0.
    """

    specification: FeatureSpecification
    row_count: int
    feature_count: int


def describe_source(path: Path, options: ReadOptions) -> SourceProperties:
    source = open_source(path, options)
    with _translate_errors(path):
        row_count = source.estimate_row_count()
    feature_count = options.feature_count or source.feature_count
    return SourceProperties(source.specification, row_count, feature_count)


def import_reader(path: Path) -> bool:
    """Import the reader for the first file in path, and return whether it probably needs Numba.

    Errors are ignored, because reading reports them.
    """
    with contextlib.suppress(InvalidInputError), _translate_errors(path):
        if file := next(_walk_files(path), None):
            request = ReadRequest(file, ReadOptions(), None, False, None)
            file_format = detect_format(request)
            create_source = load_source_factory(file_format)
            if file_format == "parquet":  # Opening the source starts no thread.
                return not isinstance(create_source(request), IndexedSource)
            return file_format != "npz"
    return True


def read_rows(path: Path, options: ReadOptions, thread_count: int = 1) -> Iterator[Rows]:
    """Yield the file's rows in order, as non-empty batches that thread_count threads parse."""
    yield from read_source(open_source(path, options), thread_count)


def open_source(
    path: Path,
    options: ReadOptions,
    model_specification: FeatureSpecification | None = None,
    needs_labels: bool = True,
    class_labels: tuple[float, float] | None = None,
) -> Source:
    """Inspect a file. With model_specification, refuse a file or options that contradict it."""
    with _translate_errors(path):
        request = ReadRequest(Path(path), options, model_specification, needs_labels, class_labels)
        source = load_source_factory(detect_format(request))(request)
    if model_specification is not None:
        require_same_specification(
            source.specification, model_specification, str(path), "the model"
        )
    return source


def read_source(source: Source, thread_count: int) -> Iterator[Rows]:
    path = source.request.path
    position, duplicate_count = source.first_position, 0
    try:
        with _translate_errors(path), contextlib.closing(source.plan_batches()) as tasks:
            for batch in run_in_order(tasks, min(thread_count, MAX_THREAD_COUNT)):
                position += batch.position_count
                duplicate_count += batch.duplicate_count
                if batch.rows.row_count:
                    yield batch.rows
    except InvalidRowError as error:
        raise InvalidInputError(
            f"{path}, {source.position_unit} {position + error.row_index}: {error}"
        ) from None
    if duplicate_count:
        logger.warning("summed duplicate indices file=%s count=%d", path, duplicate_count)


def _walk_files(path: Path) -> Iterator[Path]:
    if path.is_dir():
        for name in sorted(os.listdir(path)):
            if not name.startswith((".", "_")):  # Spark and Hadoop write _SUCCESS and .crc files.
                yield from _walk_files(path / name)
    elif path.is_file():
        yield path
    else:
        path.stat()  # Raises the cause if the path is missing or inaccessible.
        raise InvalidInputError(f"{path.name} is not a regular file; save its content to one")


@contextlib.contextmanager
def _translate_errors(path: Path) -> Iterator[None]:
    try:
        yield
    except InvalidRowError:
        raise
    except InvalidInputError as error:
        raise InvalidInputError(f"{path}: {error}") from error
    except OSError as error:
        raise InvalidInputError(
            f"{error.filename or path}: cannot read: {error.strerror or error}"
        ) from error
    except (
        ValueError,  # Includes pyarrow.ArrowInvalid.
        NotImplementedError,
        EOFError,
        lzma.LZMAError,
        zipfile.BadZipFile,
        zlib.error,
    ) as error:
        raise InvalidInputError(f"{path}: cannot decode: {error}") from error
