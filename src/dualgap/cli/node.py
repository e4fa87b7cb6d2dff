"""Take a worker or server out of service, return it to service, or declare a server lost."""

import argparse

from dualgap.cli.client_options import add_actions, create_client
from dualgap.cli.output import print_record

ACTIONS = {
    "drain": "start moving a node's blocks, shards and replicas to other nodes",
    "undrain": "use a drained node again",
    "declare-lost": "stop waiting for a server whose disk is lost, when an error asks for that",
}


def add_arguments(parser: argparse.ArgumentParser) -> None:
    for action_parser in add_actions(parser, ACTIONS).values():
        action_parser.add_argument("node_id", metavar="NODE_ID")


def run_command(arguments: argparse.Namespace) -> None:
    with create_client(arguments) as client:
        if arguments.action == "declare-lost":
            client.declare_server_lost(arguments.node_id)
            state = {"lost": True}
        else:
            state = {"draining": arguments.action == "drain"}
            client.drain_node(arguments.node_id, state["draining"])
    print_record({"id": arguments.node_id, **state}, arguments.json)
