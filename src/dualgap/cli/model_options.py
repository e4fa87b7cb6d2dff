"""The options that select a model file or a version on the cluster."""

import argparse
from pathlib import Path

from dualgap.cli.client_options import create_client
from dualgap.errors import InvalidInputError
from dualgap.model.linear_model import Model
from dualgap.model.model_file import load_model


def add_model_arguments(parser: argparse.ArgumentParser) -> None:
    model = parser.add_mutually_exclusive_group(required=True)
    model.add_argument("--weights", type=Path, metavar="MODEL", help="a model file")
    model.add_argument("--model", metavar="NAME", help="a model on the cluster")
    parser.add_argument(
        "--version", metavar="N", help="of --model: a number, latest or certified (the default)"
    )


def load_selected_model(arguments: argparse.Namespace) -> Model:
    if arguments.weights:
        if arguments.version is not None:
            raise InvalidInputError("--version requires --model in place of --weights")
        return load_model(arguments.weights)
    with create_client(arguments) as client:
        selector = "certified" if arguments.version is None else arguments.version
        return client.download_model(arguments.model, selector)
