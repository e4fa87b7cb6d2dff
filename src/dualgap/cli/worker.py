"""Run a worker: it caches blocks of rows and runs the local solver on them."""

import argparse

from dualgap.cli.node_options import add_node_arguments, run_role_command


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_node_arguments(parser, "worker")
    parser.add_argument(
        "--threads", type=int, metavar="T", help="default: the cores that this process may use"
    )
    parser.add_argument(
        "--import-directory",
        metavar="DIR",
        help="the only directory or URI that `dualgap import --on-workers` may read",
    )


def run_command(arguments: argparse.Namespace) -> int:
    return run_role_command(arguments)
