"""Write a model version to a file or a URI, atomically."""

import argparse

from dualgap.cli.client_options import add_client_arguments, add_version_arguments, create_client
from dualgap.cli.version import print_version


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_version_arguments(parser, default_version="certified")
    parser.add_argument(
        "--output",
        required=True,
        metavar="FILE|URI",
        help="a .sparse, .parquet or .onnx file of the nonzero weights, or a .npz of all weights",
    )
    add_client_arguments(parser)


def run_command(arguments: argparse.Namespace) -> None:
    with create_client(arguments) as client:
        version = client.export_model(arguments.model, arguments.output, arguments.version)
    print_version(version, arguments.json)
