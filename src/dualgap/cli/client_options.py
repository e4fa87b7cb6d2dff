"""The options that every command for a running cluster shares."""

import argparse
import os
from pathlib import Path

from dualgap.client.client import DEFAULT_JOB_RETRY_TIMEOUT, Client
from dualgap.client.session.connection import DEFAULT_RETRY_TIMEOUT


def add_client_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--json", action="store_true", help="print one JSON object")
    group = parser.add_argument_group("connection")
    group.add_argument(
        "--cluster",
        metavar="URL",
        help="coordinator URLs, separated by commas (default: $DUALGAP_CLUSTER)",
    )
    group.add_argument(
        "--tls-directory",
        type=Path,
        metavar="DIR",
        default=os.environ.get("DUALGAP_TLS_DIRECTORY") or None,
        help="a credential from `dualgap certs` (default: $DUALGAP_TLS_DIRECTORY)",
    )
    group.add_argument(
        "--retry-timeout",
        type=float,
        metavar="SECONDS",
        help="exit with status 4 if the cluster is unavailable this long "
        f"(default: {DEFAULT_RETRY_TIMEOUT:g}, or {DEFAULT_JOB_RETRY_TIMEOUT:g} during a job)",
    )


def add_actions(
    parser: argparse.ArgumentParser, summaries: dict[str, str]
) -> dict[str, argparse.ArgumentParser]:
    """Add a subcommand with the client options for each action, and return their parsers."""
    subparsers = parser.add_subparsers(dest="action", metavar="ACTION", required=True)
    for action, summary in summaries.items():
        add_client_arguments(subparsers.add_parser(action, help=summary, description=summary))
    return dict(subparsers.choices)


def add_version_arguments(parser: argparse.ArgumentParser, default_version: str) -> None:
    parser.add_argument("--model", required=True, metavar="NAME")
    parser.add_argument(
        "--version",
        default=default_version,
        metavar="N",
        help="a number, latest or certified (default: %(default)s)",
    )


def get_cluster_urls(arguments: argparse.Namespace) -> str:
    """Return an empty string if no cluster is given."""
    urls: str | None = arguments.cluster
    return os.environ.get("DUALGAP_CLUSTER", "") if urls is None else urls


def create_client(arguments: argparse.Namespace) -> Client:
    return Client(
        get_cluster_urls(arguments),
        tls_directory=arguments.tls_directory,
        retry_timeout=arguments.retry_timeout,
    )
