"""Report a model's objective and metrics: on files here, or on a dataset on the workers."""

import argparse
from pathlib import Path

from dualgap.cli.client_options import add_client_arguments, create_client
from dualgap.cli.input_options import add_input_arguments, reject_file_options
from dualgap.cli.output import print_record
from dualgap.cli.read_options import get_read_options
from dualgap.data.model_file import load_model
from dualgap.data.scoring import evaluate_files
from dualgap.errors import InvalidInputError


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("files", nargs="*", type=Path, metavar="FILE", help="file or directory")
    parser.add_argument("--dataset", metavar="NAME", help="an imported dataset, in place of FILE")
    model = parser.add_mutually_exclusive_group(required=True)
    model.add_argument("--weights", type=Path, metavar="MODEL", help="model.npz")
    model.add_argument("--model", metavar="NAME", help="a model on the cluster")
    parser.add_argument(
        "--version", metavar="N", help="of --model: a number, latest or certified (the default)"
    )
    add_client_arguments(parser)
    add_input_arguments(parser)


def run_command(arguments: argparse.Namespace) -> int:
    if bool(arguments.files) == (arguments.dataset is not None):
        raise InvalidInputError("pass either FILE arguments or --dataset")
    if arguments.weights and (arguments.dataset is not None or arguments.version is not None):
        raise InvalidInputError("--dataset and --version require --model in place of --weights")
    print_record(_compute_metrics(arguments), arguments.json)
    return 0


def _compute_metrics(arguments: argparse.Namespace) -> dict[str, float | int | None]:
    selector = "certified" if arguments.version is None else arguments.version
    if arguments.dataset is not None:
        reject_file_options(arguments)
        with create_client(arguments) as client:
            return client.evaluate_version(arguments.model, arguments.dataset, selector)
    if arguments.weights:
        model = load_model(arguments.weights)
    else:
        with create_client(arguments) as client:
            model = client.download_model(arguments.model, selector)
    options = get_read_options(arguments)
    metrics = evaluate_files(arguments.files, model, options, arguments.negative_sampling_rate)
    return {"version": model.metadata.version, **metrics}
