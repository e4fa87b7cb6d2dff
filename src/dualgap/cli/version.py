"""List the retained versions of models."""

import argparse

from msgspec.structs import asdict

from dualgap.cli.client_options import add_actions, create_client
from dualgap.cli.output import print_record, print_records
from dualgap.protocol.records import Version

COLUMNS = ("model", "version", "certified", "gap", "primal", "job", "round", "committed_at")


def add_arguments(parser: argparse.ArgumentParser) -> None:
    actions = add_actions(parser, {"list": "list the retained versions"})
    actions["list"].add_argument("--model", metavar="NAME", help="default: every model")


def run_command(arguments: argparse.Namespace) -> int:
    with create_client(arguments) as client:
        versions = client.list_versions(arguments.model)
    print_records("versions", list(map(asdict, versions)), COLUMNS, arguments.json)
    return 0


def print_version(version: Version, is_json: bool) -> None:
    fields = asdict(version)
    print_record(fields if is_json else {name: fields[name] for name in COLUMNS}, is_json)
