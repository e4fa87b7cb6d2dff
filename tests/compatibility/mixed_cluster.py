"""A cluster of `dualgap ROLE` processes, each of which may run another release."""

import contextlib
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

from dualgap.cluster.ports import PortReservations
from dualgap.cluster.status_query import require_ready_nodes
from dualgap.errors import UnavailableError
from tests.helpers import wait_until

CURRENT_PYTHON_COMMAND = (sys.executable,)
STOP_TIMEOUT = 120


@dataclass
class Node:
    node_id: str
    role: str
    port: int
    peer_port: int
    ready_port: int
    process: subprocess.Popen | None = None

    @property
    def url(self):
        return f"http://127.0.0.1:{self.port}"


class MixedCluster:
    """node_counts is by role. Without metadata nodes, the store is SQLite."""

    def __init__(self, directory: Path, node_counts: dict[str, int]):
        self.directory = directory
        self.import_directory = directory / "import"
        self.import_directory.mkdir()
        self._reservations = PortReservations()
        self.nodes = []
        for role, count in node_counts.items():
            for index in range(count):
                ports = [self._reservations.reserve_unused_port() for _ in range(3)]
                self.nodes.append(Node(f"{role}-{index}", role, *ports))
        self.urls = [node.url for node in self.list_nodes("coordinator")]

    def __enter__(self):
        return self

    def __exit__(self, *exception_info):
        started_nodes = (node for node in self.nodes if node.process)
        self.stop_nodes([node for node in started_nodes if node.process.poll() is None])

    def list_nodes(self, role):
        return [node for node in self.nodes if node.role == role]

    def start_node(self, node, python_command=CURRENT_PYTHON_COMMAND, release=None):
        members = self.list_nodes("metadata")
        endpoints = ",".join(member.url for member in members)
        options = {
            "node-id": node.node_id,
            "data-directory": self.directory / node.node_id,
            "listen": f"127.0.0.1:{node.port}",
            "metadata-endpoints": endpoints or f"sqlite://{self.directory}/metadata.sqlite3",
        }
        if node.role == "metadata":
            options["peer-ports"] = ",".join(str(member.peer_port) for member in members)
            if release != "0.1.0":
                options["ready-port"] = node.ready_port
        if node.role == "worker":
            options["import-directory"] = self.import_directory
            if release != "0.1.0":
                options["threads"] = 1
        arguments = [f"--{name}={value}" for name, value in options.items()]
        with (self.directory / f"{node.node_id}.log").open("ab") as log_file:
            node.process = subprocess.Popen(
                [*python_command, "-m", "dualgap", node.role, *arguments],
                stdout=log_file,
                stderr=log_file,
            )

    def stop_nodes(self, nodes):
        for node in nodes:
            assert node.process.poll() is None, f"{node.node_id} has exited"
            node.process.terminate()
        for node in nodes:
            node.process.wait(STOP_TIMEOUT)

    def read_log(self, node):
        return (self.directory / f"{node.node_id}.log").read_text()

    def start_current_release(self, nodes):
        """Start the nodes together, and wait for /v1/ready."""
        for node in nodes:
            self.start_node(node)
        for node in nodes:
            wait_until_ready(node)


def wait_until_ready(node):
    port = node.ready_port if node.role == "metadata" else node.port

    def is_ready():
        assert node.process.poll() is None, f"{node.node_id} has exited"
        with contextlib.suppress(UnavailableError):
            require_ready_nodes([f"http://127.0.0.1:{port}"], None)
            return True

    wait_until(is_ready, f"/v1/ready of {node.node_id}", timeout=240)
