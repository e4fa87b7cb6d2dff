"""Take a worker or server out of service, or return it to service."""

import argparse

from dualgap.cli.client_options import add_actions, create_client
from dualgap.cli.output import print_record

ACTIONS = {
    "drain": "start moving a node's blocks, shards and replicas to other nodes",
    "undrain": "use a drained node again",
}


def add_arguments(parser: argparse.ArgumentParser) -> None:
    for action_parser in add_actions(parser, ACTIONS).values():
        action_parser.add_argument("node_id", metavar="NODE_ID")


def run_command(arguments: argparse.Namespace) -> int:
    is_draining = arguments.action == "drain"
    with create_client(arguments) as client:
        client.drain_node(arguments.node_id, is_draining)
    print_record({"id": arguments.node_id, "draining": is_draining}, arguments.json)
    return 0
