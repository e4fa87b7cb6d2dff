"""Copy a running cluster's datasets, models and jobs to a directory or a URI, incrementally."""

import argparse

from msgspec.structs import asdict

from dualgap.cli.client_options import add_client_arguments, create_client
from dualgap.cli.output import print_record, print_records
from dualgap.client.backups.store import Backup, validate_keep_last
from dualgap.client.client import Client
from dualgap.errors import InvalidInputError

COLUMNS = "backup", "created_at", "blob_count", "total_bytes", "copied_bytes"


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("uri", metavar="URI", help="a directory, or a prefix such as s3://b/ads")
    parser.add_argument(
        "--keep-last",
        type=int,
        metavar="N",
        help="then delete all but the last N backups, which erases the rows that only they have",
    )
    modes = parser.add_mutually_exclusive_group()
    modes.add_argument("--full", action="store_true", help="reuse no file of an earlier backup")
    modes.add_argument(
        "--prune-only", action="store_true", help="only apply --keep-last; needs no cluster"
    )
    modes.add_argument(
        "--list", action="store_true", help="only list the complete backups; needs no cluster"
    )
    add_client_arguments(parser)


def run_command(arguments: argparse.Namespace) -> None:
    uri, keep_last, fields = arguments.uri, arguments.keep_last, {}
    validate_keep_last(keep_last)
    if arguments.list if keep_last else arguments.prune_only:
        raise InvalidInputError("--prune-only requires --keep-last, and --list does not accept it")
    if arguments.list:
        backups = list(map(describe_backup, Client.list_backups(uri)))
        return print_records("backups", backups, COLUMNS, arguments.json)
    if not arguments.prune_only:
        with create_client(arguments) as client:
            fields = describe_backup(client.create_backup(uri, full=arguments.full))
    if keep_last:
        fields["pruned_backups"] = Client.prune_backups(uri, keep_last)
    print_record(fields, arguments.json)


def describe_backup(backup: Backup) -> dict[str, object]:
    return dict(zip(COLUMNS, asdict(backup).values(), strict=True))
