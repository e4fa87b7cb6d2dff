"""Take a worker or server out of service, return it to service, or declare a server lost."""

import argparse
import sys

from dualgap.cli.client_options import add_actions, create_client
from dualgap.cli.output import print_record

ACTIONS = {
    "drain": "start moving a node's blocks, shards and replicas to other nodes",
    "undrain": "use a drained node again",
    "declare-lost": "stop waiting for a lost disk, and accept the loss of what only it stored",
}
LOSS_WARNING = (
    "warning: rows and models that only {node_id} stored are lost. With etcd, so are the last "
    "commits if etcd has rolled back and another witness has an old or empty disk: no remaining "
    "node can know of them. Check `dualgap status`, and the latest imports and promotions"
)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    for action_parser in add_actions(parser, ACTIONS).values():
        action_parser.add_argument("node_id", metavar="NODE_ID")


def run_command(arguments: argparse.Namespace) -> None:
    with create_client(arguments) as client:
        if arguments.action == "declare-lost":
            client.declare_server_lost(arguments.node_id)
            print(LOSS_WARNING.format(node_id=arguments.node_id), file=sys.stderr)
            state = {"lost": True}
        else:
            state = {"draining": arguments.action == "drain"}
            client.drain_node(arguments.node_id, state["draining"])
    print_record({"id": arguments.node_id, **state}, arguments.json)
