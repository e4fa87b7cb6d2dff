"""List, load, protect or delete models."""

import argparse
from pathlib import Path

from dualgap.cli.client_options import add_actions, create_client
from dualgap.cli.output import print_record, print_records
from dualgap.cli.version import print_version
from dualgap.protocol.records import ModelRecord

ACTIONS = {
    "list": "list the models with their latest and certified versions",
    "load": "publish an exported model as the next version of a model",
    "protect": "refuse deletion, training, and a new version with another label column or loss",
    "unprotect": "remove the protection",
    "retain": "keep the weights of the last certified versions, without their rows",
    "delete": "delete all versions of a model",
}
COLUMNS = (
    "name",
    "latest_version",
    "certified_version",
    "committed_at",
    "protected",
    "retained_count",
)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    actions = add_actions(parser, ACTIONS)
    for action in ("load", "protect", "unprotect", "retain", "delete"):
        actions[action].add_argument("name", metavar="NAME")
    actions["load"].add_argument("path", type=Path, metavar="FILE")
    actions["retain"].add_argument(
        "--count", type=int, required=True, metavar="N", help="0 restores the default retention"
    )


def run_command(arguments: argparse.Namespace) -> None:
    with create_client(arguments) as client:
        if arguments.action == "delete":
            client.delete_model(arguments.name)
            print_record({"model": arguments.name, "deleted": True}, arguments.json)
        elif arguments.action == "load":
            print_version(client.upload_model(arguments.name, arguments.path), arguments.json)
        elif arguments.action in ("protect", "unprotect"):
            is_protected = arguments.action == "protect"
            client.protect_model(arguments.name, is_protected)
            print_record({"model": arguments.name, "protected": is_protected}, arguments.json)
        elif arguments.action == "retain":
            client.retain_versions(arguments.name, arguments.count)
            fields = {"model": arguments.name, "retained_count": arguments.count}
            print_record(fields, arguments.json)
        else:
            models = list(map(_describe_model, client.list_models().values()))
            print_records("models", models, COLUMNS, arguments.json)


def _describe_model(model: ModelRecord) -> dict[str, object]:
    versions = model.versions
    certified_numbers = [version.version for version in versions if version.certified]
    return {
        "name": versions[-1].model,
        "latest_version": versions[-1].version,
        "certified_version": max(certified_numbers, default=None),
        "committed_at": versions[-1].committed_at,
        "protected": model.is_protected,
        "retained_count": model.retained_count,
    }
