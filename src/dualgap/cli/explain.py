"""List the largest weights that files use, by column and value, with row counts and collisions."""

import argparse

from dualgap.cli.client_options import add_client_arguments
from dualgap.cli.model_options import add_model_arguments, load_selected_model
from dualgap.cli.output import print_records
from dualgap.cli.read_options import add_unlabelled_arguments, get_read_options
from dualgap.scoring.explanation import DEFAULT_TOP_COUNT, explain_files


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("files", nargs="+", metavar="FILE", help="file, directory or URI")
    add_model_arguments(parser)
    parser.add_argument(
        "--top",
        type=int,
        default=DEFAULT_TOP_COUNT,
        metavar="N",
        help="the number of weights (default: %(default)s)",
    )
    add_client_arguments(parser)
    add_unlabelled_arguments(parser)


def run_command(arguments: argparse.Namespace) -> None:
    model = load_selected_model(arguments)
    features = explain_files(arguments.files, model, get_read_options(arguments), arguments.top)
    columns = ["column", "value", "weight", "row_count", "collision_count"]
    if model.metadata.specification.hashing is None:
        columns = ["index", "weight", "row_count"]
    print_records("features", features, columns, arguments.json)
