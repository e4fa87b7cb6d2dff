"""List or delete models."""

import argparse
from itertools import groupby

from dualgap.cli.client_options import add_actions, create_client
from dualgap.cli.output import print_record, print_records
from dualgap.protocol.records import Version

ACTIONS = {
    "list": "list the models with their latest and certified versions",
    "delete": "delete all versions of a model",
}
COLUMNS = ("name", "latest_version", "certified_version", "committed_at")


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_actions(parser, ACTIONS)["delete"].add_argument("name", metavar="NAME")


def run_command(arguments: argparse.Namespace) -> int:
    with create_client(arguments) as client:
        if arguments.action == "delete":
            client.delete_model(arguments.name)
            print_record({"model": arguments.name, "deleted": True}, arguments.json)
        else:
            groups = groupby(client.list_versions(), lambda version: version.model)
            models = [_describe_model(list(versions)) for _, versions in groups]
            print_records("models", models, COLUMNS, arguments.json)
    return 0


def _describe_model(versions: list[Version]) -> dict[str, object]:
    certified_numbers = [version.version for version in versions if version.certified]
    return {
        "name": versions[-1].model,
        "latest_version": versions[-1].version,
        "certified_version": max(certified_numbers, default=None),
        "committed_at": versions[-1].committed_at,
    }
