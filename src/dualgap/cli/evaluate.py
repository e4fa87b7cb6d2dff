"""Report a model's objective and metrics: on files here, or on a dataset on the workers."""

import argparse
from typing import Any

from dualgap.cli.client_options import add_client_arguments, create_client
from dualgap.cli.model_options import add_model_arguments, load_selected_model
from dualgap.cli.output import print_record
from dualgap.cli.read_options import (
    add_input_arguments,
    add_where_argument,
    get_read_options,
    reject_file_options,
)
from dualgap.errors import InvalidInputError
from dualgap.scoring.evaluation import evaluate_files


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("files", nargs="*", metavar="FILE", help="file or directory")
    parser.add_argument("--dataset", metavar="NAME", help="an imported dataset, in place of FILE")
    add_model_arguments(parser)
    parser.add_argument(
        "--calibration-bins",
        type=int,
        metavar="N",
        help="also report the calibration in N ranges of the predicted probability",
    )
    parser.add_argument(
        "--group-by",
        metavar="COLUMN",
        help="also report the metrics of each value in COLUMN, an attribute column of a dataset",
    )
    add_where_argument(parser)
    add_client_arguments(parser)
    add_input_arguments(parser)


def run_command(arguments: argparse.Namespace) -> None:
    if bool(arguments.files) == (arguments.dataset is not None):
        raise InvalidInputError("pass either FILE arguments or --dataset")
    if arguments.weights and (arguments.dataset is not None or arguments.version is not None):
        raise InvalidInputError("--dataset and --version require --model in place of --weights")
    print_record(_compute_metrics(arguments), arguments.json)


def _compute_metrics(arguments: argparse.Namespace) -> dict[str, Any]:
    selector = "certified" if arguments.version is None else arguments.version
    if arguments.dataset is not None:
        reject_file_options(arguments, "label_column")
        with create_client(arguments) as client:
            return client.evaluate_version(
                arguments.model,
                arguments.dataset,
                selector,
                arguments.calibration_bins,
                label_column=arguments.label_column,
                where=arguments.where,
                group_by=arguments.group_by,
            )
    model = load_selected_model(arguments)
    options = get_read_options(arguments)
    metrics = evaluate_files(
        arguments.files,
        model,
        options,
        arguments.negative_sampling_rate,
        arguments.calibration_bins,
        arguments.group_by,
        arguments.where,
    )
    return {"version": model.metadata.version, **metrics}
