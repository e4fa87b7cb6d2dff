"""Publish a certified version as the next version of a model, to release it or to roll back."""

import argparse

from dualgap.cli.client_options import add_client_arguments, create_client
from dualgap.cli.progress import print_message
from dualgap.cli.version import print_version
from dualgap.errors import InvalidInputError


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--model", required=True, metavar="NAME", help="the model to publish to")
    parser.add_argument(
        "--from",
        dest="source",
        required=True,
        metavar="MODEL:VERSION",
        help="VERSION is a number or certified",
    )
    parser.add_argument(
        "--if-newer",
        action="store_true",
        help="keep the latest version if the source has older rows, or if it would undo a rollback",
    )
    add_client_arguments(parser)


def run_command(arguments: argparse.Namespace) -> None:
    source_model, _, selector = arguments.source.rpartition(":")
    if not (source_model and selector):
        raise InvalidInputError(f"--from {arguments.source!r} is not MODEL:VERSION")
    with create_client(arguments) as client:
        source = client.get_version(source_model, selector) if arguments.if_newer else None
        version = client.promote_version(
            arguments.model, source_model, selector, if_newer=arguments.if_newer
        )
    if source and source.weights != version.weights:
        print_message(f"{arguments.source} has no newer rows, so it was not promoted")
    print_version(version, arguments.json)
