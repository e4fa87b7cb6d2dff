"""The options that describe input files, shared by every command that reads them."""

import argparse
from typing import get_args

from dualgap.data.specification import (
    DEFAULT_HASH_MODULUS,
    FileFormat,
    HashingVersion,
    NumericTransform,
    ReadOptions,
)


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
        help="default: the column named label, or the first column of a file without a header",
    )
    tables.add_argument("--weight-column", metavar="COLUMN", help="row weights (default: 1)")
    tables.add_argument(
        "--offset-column", metavar="COLUMN", help="a number that is added to each row's margin"
    )
    for option, description in (
        ("--numeric-columns", "columns whose cells are feature values"),
        ("--categorical-columns", "columns of numbers that are identifiers"),
        ("--ignore-columns", "columns that are not features"),
    ):
        tables.add_argument(
            option, metavar="COLUMNS", type=_split_columns, action="extend", help=description
        )
    tables.add_argument(
        "--cross",
        metavar="COLUMNS",
        type=_split_columns,
        action="append",
        help="add a feature for each combination of these categorical columns; repeatable",
    )
    tables.add_argument(
        "--hashing-version",
        type=int,
        choices=get_args(HashingVersion),
        help="1 matches datasets and models of release 0.1.0 (default: the dataset's, or 2)",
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


def get_read_options(arguments: argparse.Namespace) -> ReadOptions:
    return ReadOptions(
        index_base=arguments.index_base,
        feature_count=arguments.feature_count,
        label_column=arguments.label_column,
        weight_column=arguments.weight_column,
        numeric_columns=tuple(arguments.numeric_columns or ()),
        categorical_columns=tuple(arguments.categorical_columns or ()),
        ignore_columns=tuple(arguments.ignore_columns or ()),
        numeric_transform=arguments.numeric_transform,
        header=arguments.header,
        delimiter=arguments.delimiter,
        file_format=arguments.file_format,
        offset_column=arguments.offset_column,
        crosses=tuple(map(tuple, arguments.cross or ())),
        hashing_version=arguments.hashing_version,
        max_invalid_rows=getattr(arguments, "max_invalid_rows", 0),
    )


def _split_columns(text: str) -> list[str]:
    return [column.strip() for column in text.split(",") if column.strip()]
