"""List, show, pin or unpin the retained versions of models."""

import argparse

from msgspec.structs import asdict

from dualgap.cli.client_options import add_actions, add_version_arguments, create_client
from dualgap.cli.dataset import describe_partitions
from dualgap.cli.output import print_record, print_records
from dualgap.protocol.records import Version

ACTIONS = {
    "list": "list the retained versions",
    "show": "list the partitions that a version was trained on",
    "pin": "keep a certified version, and its rows, until it is unpinned",
    "unpin": "let retention remove a version again",
}
COLUMNS = (
    "model",
    "version",
    "certified",
    "gap",
    "primal",
    "job",
    "round",
    "committed_at",
    "pinned",
    "is_weights_only",
)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    actions = add_actions(parser, ACTIONS)
    actions["list"].add_argument("--model", metavar="NAME", help="default: every model")
    for action in ("show", "pin", "unpin"):
        add_version_arguments(actions[action], default_version="certified")


def run_command(arguments: argparse.Namespace) -> None:
    with create_client(arguments) as client:
        if arguments.action == "list":
            versions = client.list_versions(arguments.model)
            print_records("versions", list(map(asdict, versions)), COLUMNS, arguments.json)
        elif arguments.action == "show":
            version = client.get_version(arguments.model, arguments.version)
            partitions = describe_partitions(client.read_trained_partitions(version))
            print_version(version, arguments.json, partitions=partitions)
        else:
            version = client.pin_version(
                arguments.model, arguments.version, arguments.action == "pin"
            )
            print_version(version, arguments.json)


def print_version(version: Version, is_json: bool, **extra_fields: object) -> None:
    fields = asdict(version) if is_json else {name: getattr(version, name) for name in COLUMNS}
    if version.snapshots and not is_json:
        fields["snapshots"] = ", ".join(map(str, version.snapshots))
    print_record(fields | extra_fields, is_json)
