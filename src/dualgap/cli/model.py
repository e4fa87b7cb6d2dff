"""List, load or delete models."""

import argparse
from itertools import groupby
from pathlib import Path

from dualgap.cli.client_options import add_actions, create_client
from dualgap.cli.output import print_record, print_records
from dualgap.cli.version import print_version
from dualgap.protocol.records import Version

ACTIONS = {
    "list": "list the models with their latest and certified versions",
    "load": "publish an exported model as the next version of a model",
    "delete": "delete all versions of a model",
}
COLUMNS = ("name", "latest_version", "certified_version", "committed_at")


def add_arguments(parser: argparse.ArgumentParser) -> None:
    actions = add_actions(parser, ACTIONS)
    for action in ("load", "delete"):
        actions[action].add_argument("name", metavar="NAME")
    actions["load"].add_argument("path", type=Path, metavar="FILE")


def run_command(arguments: argparse.Namespace) -> None:
    with create_client(arguments) as client:
        if arguments.action == "delete":
            client.delete_model(arguments.name)
            print_record({"model": arguments.name, "deleted": True}, arguments.json)
        elif arguments.action == "load":
            print_version(client.upload_model(arguments.name, arguments.path), arguments.json)
        else:
            groups = groupby(client.list_versions(), lambda version: version.model)
            models = [_describe_model(list(versions)) for _, versions in groups]
            print_records("models", models, COLUMNS, arguments.json)


def _describe_model(versions: list[Version]) -> dict[str, object]:
    certified_numbers = [version.version for version in versions if version.certified]
    return {
        "name": versions[-1].model,
        "latest_version": versions[-1].version,
        "certified_version": max(certified_numbers, default=None),
        "committed_at": versions[-1].committed_at,
    }
