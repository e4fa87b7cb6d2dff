"""The options of the commands that read labelled files: train, import and evaluate."""

import argparse

import msgspec

from dualgap.cli.read_options import add_read_arguments, get_read_options
from dualgap.data.specification import ReadOptions
from dualgap.errors import InvalidInputError


def add_input_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--negative-sampling-rate",
        type=float,
        default=1.0,
        metavar="R",
        help="the files kept each negative row with probability R; weight those rows by 1/R",
    )
    parser.add_argument(
        "--max-invalid-rows",
        type=int,
        default=0,
        metavar="N",
        help="skip and report up to N invalid rows (default: %(default)s)",
    )
    add_read_arguments(parser)


def reject_file_options(arguments: argparse.Namespace, allowed_name: str | None = None) -> None:
    """Refuse options that would have no effect, because a dataset's rows are already parsed."""
    options = msgspec.structs.asdict(get_read_options(arguments))
    names = [name for name, value in options.items() if value != getattr(ReadOptions(), name)]
    if arguments.negative_sampling_rate != 1:
        names.append("negative_sampling_rate")
    if rejected := [name for name in names if name != allowed_name]:
        raise InvalidInputError(
            f"{', '.join(rejected)} applies only to FILE arguments; "
            "for a dataset, pass it to `dualgap import`"
        )
