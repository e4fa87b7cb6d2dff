"""Print one prediction per row: a probability for the logistic loss, otherwise the margin."""

import argparse
import sys
from pathlib import Path

from dualgap.cli.read_options import add_unlabelled_arguments, get_read_options
from dualgap.model.model_file import load_model
from dualgap.scoring.file_scoring import predict_files
from dualgap.synthetic.writers import write_lines


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("files", nargs="+", metavar="FILE", help="file, directory or URI")
    parser.add_argument(
        "--weights",
        required=True,
        type=Path,
        metavar="MODEL",
        help="a model file; its feature specification replaces the defaults below",
    )
    add_unlabelled_arguments(parser)


def run_command(arguments: argparse.Namespace) -> None:
    model = load_model(arguments.weights)
    for predictions in predict_files(arguments.files, model, get_read_options(arguments)):
        write_lines(sys.stdout.buffer, predictions)
