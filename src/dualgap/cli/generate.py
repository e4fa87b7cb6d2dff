"""Write synthetic click logs, one file per partition."""

import argparse
import functools
import re
import sys
import threading
from collections.abc import Iterator
from concurrent.futures import CancelledError, ThreadPoolExecutor
from pathlib import Path
from typing import get_args

from dualgap.data.generator import (
    MAX_PARTITION_COUNT,
    PARTITION_KEYS,
    SCHEMAS,
    GeneratorSettings,
    count_partition_features,
    count_partition_rows,
    generate_batches,
)
from dualgap.data.parallel import count_cores
from dualgap.data.rows import Rows
from dualgap.data.writers import OutputFormat, write_partition
from dualgap.errors import InvalidInputError

DEFAULTS = GeneratorSettings(row_count=200_000, feature_count=2500, partition_count=8)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("directory", type=Path, metavar="DIRECTORY")
    for option, field, description in (
        ("--rows", "row_count", "rows in all partitions together"),
        ("--features", "feature_count", "number of columns"),
        ("--partitions", "partition_count", "number of partitions"),
        ("--seed", "seed", "selects the true model and the rows"),
        ("--positive-rate", "positive_rate", "expected share of label 1"),
        ("--signal", "signal", "standard deviation of the true margin"),
        ("--drift", "drift", "share of keys that are local to nearby partitions"),
        ("--size-ratio", "size_ratio", "bound on the ratio of partition sizes"),
    ):
        default = getattr(DEFAULTS, field)
        description += " (default: %(default)s)"
        parser.add_argument(
            option, dest=field, type=type(default), default=default, help=description
        )
    parser.add_argument("--threads", type=int, default=count_cores(), help="default: one per core")
    parser.add_argument(
        "--format", choices=get_args(OutputFormat), default="npz", help="default: npz"
    )
    parser.add_argument(
        "--index-base", type=int, choices=(0, 1), default=0, help="first feature index (default: 0)"
    )
    parser.add_argument(
        "--schema",
        choices=SCHEMAS,
        default=DEFAULTS.schema,
        help="ads: 40 fields in hierarchies; criteo: 13 correlated counters and 26 fields with "
        "many rare values (default: %(default)s)",
    )
    parser.add_argument(
        "--partition-key",
        choices=PARTITION_KEYS,
        default=DEFAULTS.partition_key,
        help="the field that is constant within a partition (default: %(default)s)",
    )
    parser.add_argument(
        "--counter-column",
        dest="has_counter_column",
        action="store_true",
        help="add an unscaled counter from 1 to 1,000",
    )
    parser.add_argument(
        "--regression", dest="is_regression", action="store_true", help="write real-valued labels"
    )
    parser.add_argument(
        "--only",
        type=_parse_partition_indices,
        metavar="INDICES",
        help="write only these partitions, such as 7 or 0-3,8; indices from PARTITION_COUNT on "
        "continue the timeline, and in the ads schema add new features",
    )


def run_command(arguments: argparse.Namespace) -> None:
    settings = GeneratorSettings(*(getattr(arguments, name) for name in DEFAULTS.__struct_fields__))
    if arguments.threads < 1:
        raise InvalidInputError(f"--threads {arguments.threads} is not positive")
    try:
        arguments.directory.mkdir(parents=True, exist_ok=True)
    except OSError as error:
        raise InvalidInputError(f"{error.filename}: cannot create: {error.strerror}") from error
    if not arguments.only:
        _reject_stale_files(arguments.directory, arguments.format, settings.partition_count)
    count_rows = functools.partial(count_partition_rows, settings)
    # Starting with the largest partitions lets all threads finish at about the same time.
    indices = sorted(
        arguments.only or range(settings.partition_count), key=count_rows, reverse=True
    )
    row_count = sum(map(count_rows, indices))
    is_stopping = threading.Event()

    def generate_until_stopped(index: int) -> Iterator[Rows]:
        thread_count = round(arguments.threads * count_rows(index) / row_count)
        for rows in generate_batches(settings, index, thread_count):
            if is_stopping.is_set():
                raise CancelledError
            yield rows

    def write_file(index: int) -> None:
        write_partition(
            arguments.directory / _format_file_name(index, arguments.format),
            generate_until_stopped(index),
            arguments.format,
            count_partition_features(settings, index),
            arguments.index_base,
        )

    with ThreadPoolExecutor(arguments.threads) as executor:
        try:
            list(executor.map(write_file, indices))
        finally:
            is_stopping.set()  # After an error or an interrupt, unfinished files are removed.
    print(
        f"wrote {row_count} rows in {len(indices)} files to {arguments.directory}", file=sys.stderr
    )


def _format_file_name(index: int, file_format: str) -> str:
    return f"part-{index:05d}.{file_format}"


def _reject_stale_files(directory: Path, file_format: str, partition_count: int) -> None:
    """A remaining partition of an earlier run would be read together with the new ones."""
    names = {_format_file_name(index, file_format) for index in range(partition_count)}
    for path in sorted(directory.glob(f"part-*.{file_format}")):
        if path.name not in names:
            raise InvalidInputError(
                f"{path} exists, and --partitions {partition_count} would not replace it; "
                "delete it or use another directory"
            )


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
