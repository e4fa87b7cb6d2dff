"""Run a server: it stores rows, duals and models, and sums the updates of its feature shards."""

import argparse

from dualgap.cli.node_options import add_node_arguments, run_role_command


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_node_arguments(parser, "server")


def run_command(arguments: argparse.Namespace) -> int:
    return run_role_command(arguments)
