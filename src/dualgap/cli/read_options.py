"""The options that describe input files, shared by every command that reads them."""

import argparse
from typing import get_args

import msgspec

from dualgap.errors import InvalidInputError
from dualgap.schema.durations import DEFAULT_TIME_RESOLUTION
from dualgap.schema.specification import (
    DEFAULT_HASH_MODULUS,
    DEFAULT_HASHING_VERSION,
    FileFormat,
    HashingVersion,
    NumericTransform,
    ReadOptions,
)


def add_unlabelled_arguments(parser: argparse.ArgumentParser) -> None:
    """Add the options of a command that reads no labels."""
    parser.add_argument(
        "--no-label",
        dest="is_label_absent",
        action="store_true",
        help="the table has no header, and lacks the label column of the training files",
    )
    add_read_arguments(parser)


def add_read_arguments(parser: argparse.ArgumentParser) -> None:
    files = parser.add_argument_group("input files")
    files.add_argument(
        "--format",
        dest="file_format",
        choices=get_args(FileFormat),
        help="csv covers every delimiter (default: from the content and the file name)",
    )
    files.add_argument(
        "--features",
        dest="feature_count",
        type=int,
        metavar="D",
        help="number of features (default: the largest index plus 1, or "
        f"{DEFAULT_HASH_MODULUS} for hashed columns)",
    )
    files.add_argument(
        "--index-base",
        type=int,
        choices=(0, 1),
        help="the index in the files that refers to weights[0] (default: 0)",
    )

    tables = parser.add_argument_group(
        "CSV, TSV and Parquet columns",
        "COLUMN is a name or a 0-based position. COLUMNS is a comma-separated list that may "
        "contain ranges, such as I1-I13 or 1-13.",
    )
    tables.add_argument(
        "--label-column",
        metavar="COLUMN",
        help="default: the column named label, or the first column of a file without a header. "
        "With a dataset, it may be one of --extra-label-columns",
    )
    tables.add_argument("--weight-column", metavar="COLUMN", help="row weights (default: 1)")
    tables.add_argument(
        "--offset-column", metavar="COLUMN", help="a number that is added to each row's margin"
    )
    for option, description in (
        ("--feature-columns", "only these are features; one that a file lacks is missing"),
        ("--numeric-columns", "columns whose cells are feature values"),
        ("--categorical-columns", "columns of numbers that are identifiers"),
        ("--string-columns", "categorical columns whose text is never parsed as another type"),
        ("--ignore-columns", "columns that are not features"),
        ("--extra-label-columns", "other labels that an import stores; they are never features"),
        ("--attribute-columns", "columns whose values an import stores, for --where"),
    ):
        parse_columns = _split_feature_columns if option == "--feature-columns" else _split_columns
        tables.add_argument(
            option, metavar="COLUMNS", type=parse_columns, action="extend", help=description
        )
    tables.add_argument(
        "--cross",
        dest="crosses",
        metavar="COLUMNS",
        type=_split_columns,
        action="append",
        help="add a feature for each combination of these categorical columns; repeatable",
    )
    tables.add_argument(
        "--hashing-version",
        type=int,
        choices=get_args(HashingVersion),
        help="1, 2 and 3 match datasets and models of releases 0.1.0, 0.2.0 and 0.3.0 (default: "
        f"the dataset's, or {DEFAULT_HASHING_VERSION})",
    )
    tables.add_argument(
        "--numeric-transform",
        choices=get_args(NumericTransform),
        help="log maps x to sign(x) * ln(1 + |x|), which suits counters (default: identity)",
    )
    tables.add_argument(
        "--header",
        action=argparse.BooleanOptionalAction,
        help="whether a row of column names precedes the data (default: yes, unless the first "
        "row has a number in the label's position)",
    )
    tables.add_argument(
        "--delimiter",
        metavar="CHARACTER",
        type=lambda text: "\t" if text in ("\\t", "tab") else text,
        help="default: tab, comma, semicolon or |, whichever splits the rows consistently",
    )


def add_input_arguments(parser: argparse.ArgumentParser) -> None:
    """For the commands that read labelled files: train, import and evaluate."""
    parser.add_argument(
        "--negative-sampling-rate",
        type=float,
        default=1.0,
        metavar="R",
        help="the files kept each negative row with probability R; correct for that",
    )
    parser.add_argument(
        "--max-invalid-rows",
        type=int,
        default=0,
        metavar="N",
        help="skip and report up to N invalid rows (default: %(default)s)",
    )
    parser.add_argument(
        "--time-column",
        metavar="COLUMN",
        help="the rows' event time, which is no feature: a timestamp, a date, seconds or "
        "milliseconds since 1970, or a Hive directory. Separate its parts by commas",
    )
    parser.add_argument(
        "--time-resolution",
        metavar="DURATION",
        help=f"round event times down to a multiple of this (default: {DEFAULT_TIME_RESOLUTION})",
    )
    add_read_arguments(parser)


def add_where_argument(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--where",
        action="append",
        metavar="COLUMN=VALUE[,VALUE...]",
        help="use only the rows that have one of these values in an attribute column; repeatable",
    )


def get_read_options(arguments: argparse.Namespace) -> ReadOptions:
    """The destination of each option is a field of ReadOptions."""
    stated = {name: value for name, value in vars(arguments).items() if value is not None}
    try:
        return msgspec.convert(stated, ReadOptions)
    except msgspec.ValidationError as error:
        raise InvalidInputError(str(error)) from None


def reject_file_options(arguments: argparse.Namespace, *allowed_names: str) -> None:
    """Refuse options that would have no effect, because a dataset's rows are already parsed."""
    options = msgspec.structs.asdict(get_read_options(arguments))
    names = [name for name, value in options.items() if value != getattr(ReadOptions(), name)]
    if arguments.negative_sampling_rate != 1:
        names.append("negative_sampling_rate")
    if rejected := [name for name in names if name not in allowed_names]:
        raise InvalidInputError(
            f"{', '.join(rejected)} applies only to FILE arguments; "
            "for a dataset, pass it to `dualgap import`"
        )


def _split_feature_columns(text: str) -> list[str]:
    """An empty list would equal an omitted option, which makes every column a feature."""
    if not (columns := _split_columns(text)):
        raise argparse.ArgumentTypeError(f"{text!r} lists no column")
    return columns


def _split_columns(text: str) -> list[str]:
    return [column.strip() for column in text.split(",") if column.strip()]
