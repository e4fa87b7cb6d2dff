"""Run a coordinator: it serves the HTTP API, and runs the rounds while it is the leader."""

import argparse

from dualgap.cli.node_options import add_node_arguments, run_role_command


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_node_arguments(parser, "coordinator")


def run_command(arguments: argparse.Namespace) -> int:
    return run_role_command(arguments)
