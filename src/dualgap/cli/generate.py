"""Write synthetic click logs: partitions of hashed rows, or hourly directories of raw tables."""

import argparse
import functools
import re
import sys
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import CancelledError, ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar, get_args

import msgspec

from dualgap.errors import InvalidInputError
from dualgap.runtime.parallel import count_cores
from dualgap.synthetic.generator import (
    MAX_PARTITION_COUNT,
    PARTITION_KEYS,
    SCHEMAS,
    GeneratorSettings,
    count_partition_features,
    count_partition_rows,
    generate_batches,
)
from dualgap.synthetic.log_schema import IMPORT_OPTIONS
from dualgap.synthetic.raw_logs import (
    LogFormat,
    LogSettings,
    count_file_rows,
    generate_log_tables,
    write_log_file,
)
from dualgap.synthetic.writers import OutputFormat, write_partition

Settings = TypeVar("Settings", GeneratorSettings, LogSettings)
Batch = TypeVar("Batch")
DEFAULTS = GeneratorSettings(row_count=200_000, feature_count=2500, partition_count=8)
LOG_DEFAULTS = LogSettings(row_count=DEFAULTS.row_count)
# The field of the settings that each option sets, and its description.
SETTING_OPTIONS = {
    "--rows": ("row_count", "rows in all partitions or hours together"),
    "--seed": ("seed", "selects the true model and the rows"),
    "--positive-rate": ("positive_rate", "expected fraction of label 1"),
    "--signal": ("signal", "standard deviation of the true margin"),
    "--drift": ("drift", "share of keys local to nearby partitions, or of effects that vary"),
    "--features": ("feature_count", "number of columns"),
    "--partitions": ("partition_count", "number of partitions"),
    "--size-ratio": ("size_ratio", "bound on the ratio of partition sizes"),
    "--partition-key": ("partition_key", "the field that is constant within a partition"),
    "--counter-column": ("has_counter_column", "add an unscaled counter from 1 to 1,000"),
    "--regression": ("is_regression", "write real-valued labels"),
    "--hours": ("hour_count", "number of hours"),
    "--files-per-hour": ("files_per_hour", "number of files in each hour's directory"),
    "--list-columns": ("has_list_columns", "add two list columns with up to 260 entries"),
}


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("directory", type=Path, metavar="DIRECTORY")
    parser.add_argument(
        "--schema",
        choices=(*SCHEMAS, "logs"),
        default=DEFAULTS.schema,
        help="ads: 40 hashed fields in hierarchies; criteo: 13 correlated counters and 26 hashed "
        "fields with many rare values; logs: raw tables with ids that appear and expire "
        "(default: %(default)s)",
    )
    parser.add_argument(
        "--format",
        choices=sorted({*get_args(OutputFormat), *get_args(LogFormat)}),
        help="logs: parquet (default) or tsv; otherwise npz (default), libsvm or parquet",
    )
    parser.add_argument(
        "--only",
        type=_parse_partition_indices,
        metavar="INDICES",
        help="write only these partitions or hours, such as 7 or 0-3,8; indices past their number "
        "continue the timeline, and except in the criteo schema add new features",
    )
    parser.add_argument(
        "--shard",
        type=_parse_shard,
        default=(0, 1),
        metavar="INDEX/COUNT",
        help="write only every COUNT-th file of the timeline, from the 0-based INDEX on",
    )
    parser.add_argument("--threads", type=int, default=count_cores(), help="default: one per core")
    hashed_group = parser.add_argument_group("schemas ads and criteo")
    log_group = parser.add_argument_group("schema logs")
    for option, (field, description) in SETTING_OPTIONS.items():
        group = parser if hasattr(LOG_DEFAULTS, field) else hashed_group
        group = group if hasattr(DEFAULTS, field) else log_group
        default = getattr(DEFAULTS if hasattr(DEFAULTS, field) else LOG_DEFAULTS, field)
        if default is False:
            group.add_argument(
                option, dest=field, action="store_true", default=None, help=description
            )
        else:
            group.add_argument(
                option,
                dest=field,
                type=type(default),
                choices=PARTITION_KEYS if field == "partition_key" else None,
                help=f"{description} (default: {default})",
            )
    hashed_group.add_argument(
        "--index-base", type=int, choices=(0, 1), default=0, help="first feature index (default: 0)"
    )


def run_command(arguments: argparse.Namespace) -> None:
    if arguments.threads < 1:
        raise InvalidInputError(f"--threads {arguments.threads} is not positive")
    formats = get_args(LogFormat if arguments.schema == "logs" else OutputFormat)
    arguments.format = arguments.format or formats[0]
    if arguments.format not in formats:
        raise InvalidInputError(f"--schema {arguments.schema} has no --format {arguments.format}")
    if arguments.schema == "logs":
        _write_logs(arguments, _create_settings(LOG_DEFAULTS, arguments))
    else:
        defaults = msgspec.structs.replace(DEFAULTS, schema=arguments.schema)
        _write_partitions(arguments, _create_settings(defaults, arguments))


def _create_settings(defaults: Settings, arguments: argparse.Namespace) -> Settings:
    values = msgspec.structs.asdict(defaults)
    for option, (field, _) in SETTING_OPTIONS.items():
        if (value := getattr(arguments, field)) is not None:
            if field not in values:
                raise InvalidInputError(f"--schema {arguments.schema} has no {option}")
            values[field] = value
    return type(defaults)(**values)


def _write_partitions(arguments: argparse.Namespace, settings: GeneratorSettings) -> None:
    def write_file(index: int, path: Path, batches: Iterator[Any]) -> None:
        feature_count = count_partition_features(settings, index)
        write_partition(path, batches, arguments.format, feature_count, arguments.index_base)

    files = {
        index: (f"part-{index:05d}", count_partition_rows(settings, index))
        for index in arguments.only or range(settings.partition_count)
    }
    _write_files(
        arguments,
        "part-*",
        files,
        functools.partial(generate_batches, settings),
        write_file,
    )


def _write_logs(arguments: argparse.Namespace, settings: LogSettings) -> None:
    if settings.has_list_columns and arguments.format != "parquet":
        raise InvalidInputError("--list-columns needs --format parquet")
    file_count = settings.files_per_hour
    files = {
        hour * file_count + index: (
            f"hour-{hour:05d}/part-{index:05d}",
            count_file_rows(settings, hour, index),
        )
        for hour in arguments.only or range(settings.hour_count)
        for index in range(file_count)
    }
    _write_files(
        arguments,
        "hour-*/part-*",
        files,
        lambda index, thread_count: generate_log_tables(
            settings, *divmod(index, file_count), thread_count
        ),
        lambda _, path, tables: write_log_file(path, tables, arguments.format),
    )
    print(*IMPORT_OPTIONS)


def _write_files(
    arguments: argparse.Namespace,
    name_pattern: str,
    files: dict[int, tuple[str, int]],
    generate_file: Callable[[int, int], Iterator[Batch]],
    write_file: Callable[[int, Path, Iterator[Batch]], None],
) -> None:
    """files maps each index in the timeline to the file's name and row count."""
    directory: Path = arguments.directory
    paths = {index: directory / f"{name}.{arguments.format}" for index, (name, _) in files.items()}
    # A remaining file of an earlier run would be read together with the new ones.
    stale_paths = set(directory.glob(f"{name_pattern}.{arguments.format}")) - set(paths.values())
    if stale_paths and not arguments.only:
        raise InvalidInputError(
            f"{min(stale_paths)} exists, and these {len(paths)} files would not replace it; "
            "delete it or use another directory"
        )
    shard_index, shard_count = arguments.shard
    row_counts = {index: files[index][1] for index in files if index % shard_count == shard_index}
    row_count = sum(row_counts.values())
    try:
        for parent in sorted({directory, *(paths[index].parent for index in row_counts)}):
            parent.mkdir(parents=True, exist_ok=True)
    except OSError as error:
        raise InvalidInputError(f"{error.filename}: cannot create: {error.strerror}") from error
    is_stopping = threading.Event()

    def generate_until_stopped(index: int) -> Iterator[Batch]:
        for batch in generate_file(index, round(arguments.threads * row_counts[index] / row_count)):
            if is_stopping.is_set():
                raise CancelledError
            yield batch

    # Starting with the largest files lets all threads finish at about the same time.
    indices = sorted(row_counts, key=row_counts.__getitem__, reverse=True)
    with ThreadPoolExecutor(arguments.threads) as executor:
        try:
            streams = map(generate_until_stopped, indices)
            list(executor.map(write_file, indices, map(paths.__getitem__, indices), streams))
        finally:
            is_stopping.set()  # After an error or an interrupt, unfinished files are removed.
    print(f"wrote {row_count} rows in {len(indices)} files to {directory}", file=sys.stderr)


def _parse_shard(text: str) -> tuple[int, int]:
    match = re.fullmatch(r"(\d+)/(\d+)", text)
    if not match or int(match[1]) >= int(match[2]):
        raise argparse.ArgumentTypeError(f"{text!r} is not INDEX/COUNT with INDEX below COUNT")
    return int(match[1]), int(match[2])


def _parse_partition_indices(text: str) -> list[int]:
    indices: set[int] = set()
    for item in text.split(","):
        match = re.fullmatch(r"(\d+)(?:-(\d+))?", item.strip())
        if not match or not int(match[1]) <= int(match[2] or match[1]) < MAX_PARTITION_COUNT:
            raise argparse.ArgumentTypeError(
                f"{item!r} is not an index or an ascending range below {MAX_PARTITION_COUNT}"
            )
        indices.update(range(int(match[1]), int(match[2] or match[1]) + 1))
    return sorted(indices)
