"""Start, inspect or stop a cluster whose nodes are separate processes on this machine."""

import argparse
from collections import Counter
from pathlib import Path
from typing import Any

from dualgap.cli.output import print_json, print_table
from dualgap.cli.role import IMPORT_DIRECTORY_HELP
from dualgap.cluster.layout import METADATA_KINDS
from dualgap.cluster.local import LocalCluster, LocalNode
from dualgap.errors import UnavailableError

REJOIN_TIMEOUT_SECONDS = 60.0
ACTIONS = {
    "start": "create a cluster or resume the one in --directory, and return when it is ready",
    "status": "list the nodes and their processes",
    "stop": "stop all nodes and keep their data",
    "restart": "kill nodes if they run, and start them again",
}


def add_arguments(parser: argparse.ArgumentParser) -> None:
    subparsers = parser.add_subparsers(dest="action", metavar="ACTION", required=True)
    for name, summary in ACTIONS.items():
        subparser = subparsers.add_parser(name, help=summary, description=summary)
        subparser.add_argument(
            "--directory", type=Path, required=True, metavar="DIR", help="holds all data and logs"
        )
        subparser.add_argument("--json", action="store_true", help="print one JSON object")
    _add_start_arguments(subparsers.choices["start"])
    subparsers.choices["restart"].add_argument("node_ids", nargs="+", metavar="NODE_ID")


def _add_start_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--workers", type=int, metavar="K", help="default: the previous count, or one per core"
    )
    parser.add_argument(
        "--threads", type=int, metavar="T", help="per worker (default: the cores divided by K)"
    )
    parser.add_argument(
        "--servers",
        type=int,
        metavar="S",
        help="default: one per 4 workers, at most one per 4 cores, and at least 3 with etcd",
    )
    parser.add_argument("--coordinators", type=int, metavar="C", help="default: 1, or 3 with etcd")
    parser.add_argument(
        "--metadata",
        choices=METADATA_KINDS,
        help="sqlite (default) keeps 1 replica; etcd keeps 3, and has 5 members with 5 servers",
    )
    parser.add_argument(
        "--tls-directory", type=Path, metavar="DIR", help="the node credential from `dualgap certs`"
    )
    parser.add_argument("--import-directory", metavar="DIR", help=IMPORT_DIRECTORY_HELP)
    parser.add_argument(
        "--first-port",
        type=int,
        metavar="PORT",
        help="use consecutive ports from PORT, the coordinators first (default: random free ports)",
    )


def run_command(arguments: argparse.Namespace) -> None:
    if arguments.action == "start":
        cluster = LocalCluster.start(
            arguments.directory,
            arguments.workers,
            arguments.servers,
            arguments.coordinators,
            arguments.metadata,
            thread_count=arguments.threads,
            tls_directory=arguments.tls_directory,
            import_directory=arguments.import_directory,
            first_port=arguments.first_port,
            is_detached=True,
        )
    else:
        cluster = LocalCluster.open(arguments.directory)
    if arguments.action == "restart":
        cluster.restart_nodes(arguments.node_ids)
        # Without a leader, the nodes may be unable to rejoin until others are restarted too.
        if _find_leader(cluster) is not None:
            cluster.wait_until_ready(REJOIN_TIMEOUT_SECONDS, arguments.node_ids)
    urls, nodes = cluster.urls, cluster.nodes
    if arguments.action == "stop":
        cluster.stop()
    leader_id = None if arguments.action == "stop" else _find_leader(cluster)
    descriptions = [_describe_node(node, leader_id) for node in nodes]
    if arguments.json:
        print_json({"url": urls[0], "urls": urls, "nodes": descriptions})
        return
    if arguments.action == "status":
        records = (node | {"state": _get_state(node)} for node in descriptions)
        print_table(records, ("id", "address", "pid", "state"))
    _print_summary(urls, descriptions)


def _find_leader(cluster: LocalCluster) -> str | None:
    try:
        return cluster.get_status().leader
    except UnavailableError:
        return None


def _describe_node(node: LocalNode, leader_id: str | None) -> dict[str, Any]:
    description = {
        "id": node.node_id,
        "role": node.role,
        "pid": node.pid,
        "running": node.is_running,
        "address": node.address,
        "ready_url": node.ready_url,
        "data_directory": str(node.data_directory),
        "log_file": str(node.log_path),
    }
    if node.role == "coordinator":
        description |= {"url": node.url, "leader": node.node_id == leader_id}
    return description


def _get_state(node: dict[str, Any]) -> str:
    return "leader" if node.get("leader") else "running" if node["running"] else "stopped"


def _print_summary(urls: list[str], nodes: list[dict[str, Any]]) -> None:
    counts = Counter(node["role"] for node in nodes if node["running"])
    if not counts:
        print("The cluster is stopped.")
        return
    print("Running nodes:", ", ".join(f"{role} {count}" for role, count in counts.items()))
    print(f"export DUALGAP_CLUSTER={','.join(urls)}")
