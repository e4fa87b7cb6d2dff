"""Run one of the five (or three) etcd members that hold the leader lease and the root pointer."""

import argparse

from dualgap.cli.node_options import add_node_arguments, run_role_command


def parse_ports(text: str) -> tuple[int, ...]:
    return tuple(map(int, text.split(",")))


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_node_arguments(parser, "metadata")
    parser.add_argument(
        "--peer-ports",
        type=parse_ports,
        metavar="PORT,...",
        help="Raft ports, in the order of --metadata-endpoints (default: each port plus 1)",
    )
    parser.add_argument(
        "--ready-port",
        type=int,
        metavar="PORT",
        help="serves /v1/ready (default: the port plus 50)",
    )


def run_command(arguments: argparse.Namespace) -> int:
    return run_role_command(arguments)
