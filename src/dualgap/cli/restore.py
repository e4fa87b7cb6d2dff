"""Fill an empty cluster of any layout from a backup, in one commit."""

import argparse

from dualgap.cli.backup import describe_backup
from dualgap.cli.client_options import add_client_arguments, create_client
from dualgap.cli.output import print_record
from dualgap.client.client import Client


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("uri", metavar="URI", help="the argument of `dualgap backup`")
    parser.add_argument(
        "--backup", metavar="ID", help="from `dualgap backup --list` (default: the newest)"
    )
    parser.add_argument(
        "--verify-only",
        action="store_true",
        help="only read the backup and verify its digests; needs no cluster",
    )
    add_client_arguments(parser)


def run_command(arguments: argparse.Namespace) -> None:
    if arguments.verify_only:
        backup = Client.verify_backup(arguments.uri, arguments.backup)
    else:
        with create_client(arguments) as client:
            backup = client.restore_backup(arguments.uri, arguments.backup)
    fields = describe_backup(backup)
    del fields["copied_bytes"]
    print_record(fields, arguments.json)
