"""Run a worker: it caches blocks of rows and runs the local solver on them."""

import argparse
from pathlib import Path

from dualgap.cli.node_options import add_node_arguments, run_role_command


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_node_arguments(parser, "worker")
    parser.add_argument(
        "--threads", type=int, metavar="T", help="default: the cores that this process may use"
    )
    parser.add_argument(
        "--import-directory",
        type=Path,
        metavar="DIR",
        help="the only directory that `dualgap import --on-workers` may read (default: none)",
    )


def run_command(arguments: argparse.Namespace) -> int:
    return run_role_command(arguments)
