"""Create the node, operator and reader credentials of a cluster that uses mutual TLS."""

import argparse
from pathlib import Path

from dualgap.cluster.certificates import DEFAULT_VALIDITY_DAYS, create_certificates


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--directory", type=Path, required=True, metavar="DIR", help="the output directory"
    )
    parser.add_argument(
        "--hosts",
        type=lambda text: [host.strip() for host in text.split(",")],
        action="extend",
        default=[],
        metavar="HOST,...",
        help="names (*.example.com is allowed) or IP addresses of the metadata, coordinator and "
        "server machines; this machine is always included",
    )
    parser.add_argument(
        "--days",
        type=int,
        default=DEFAULT_VALIDITY_DAYS,
        metavar="N",
        help="the validity period (default: %(default)s)",
    )


def run_command(arguments: argparse.Namespace) -> None:
    directories = create_certificates(arguments.directory, arguments.hosts, arguments.days)
    for access, directory in directories.items():
        print(f"{access.name.lower()} credential: --tls-directory {directory}")
