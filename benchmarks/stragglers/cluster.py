"""The nodes of any release on this machine, controlled by commands, HTTP requests and signals."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import psutil

REPLICA_COUNT = 3
PORT_OFFSETS = {"metadata": 0, "coordinator": 3, "server": 6, "peer": 9, "ready": 12, "worker": 15}
POLL_SECONDS, START_TIMEOUT = 0.025, 120.0
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
Reply = dict[str, Any]


class Node(NamedTuple):
    role: str
    index: int

    def __str__(self) -> str:
        return f"{self.role}-{self.index}"


def wait_until(condition: Callable[[], object], description: str) -> None:
    end_time = time.monotonic() + START_TIMEOUT
    while not condition():
        if time.monotonic() > end_time:
            raise TimeoutError(f"{description}: timeout={START_TIMEOUT:g} s")
        time.sleep(POLL_SECONDS)


class Cluster:
    """If worker_cores suffice, each worker has its own, which its replacement inherits."""

    def __init__(
        self,
        directory: Path,
        product: Path,
        base_port: int,
        worker_count: int,
        worker_cores: Sequence[int],
        other_cores: Sequence[int],
    ) -> None:
        self.workers = [Node("worker", index) for index in range(worker_count)]
        self.is_pinned = worker_count <= len(worker_cores)
        self._directory, self._product, self._base_port = directory, product, base_port
        self._worker_cores, self._other_cores = worker_cores, other_cores
        self._processes: dict[Node, psutil.Process] = {}
        self._urls = [
            f"http://{self._get_address(node)}" for node in self.list_nodes("coordinator")
        ]

    def __enter__(self) -> "Cluster":
        (self._directory / "logs").mkdir(parents=True, exist_ok=True)
        command = [self._product / "bin/python", "-P", Path(__file__).with_name("fork_server.py")]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        self._fork_server = subprocess.Popen(command, text=True, bufsize=1, **pipes)
        return self

    def __exit__(self, *_: object) -> None:
        self.kill_nodes(list(self._processes))
        self._fork_server.communicate()

    def list_nodes(self, *roles: str) -> list[Node]:
        return [Node(role, index) for role in roles for index in range(REPLICA_COUNT)]

    def restart_nodes(self, workers: Sequence[Node]) -> None:
        """Erase what the leader and the workers have in memory, and start all stopped nodes."""
        self.kill_nodes(node for node in self._processes if node.role in ("coordinator", "worker"))
        for path in self._directory.glob("worker-*"):
            if path.name not in map(str, workers):
                shutil.rmtree(path)
        for nodes in self.list_nodes("metadata", "server", "coordinator"), workers:
            for node in nodes:
                if node not in self._processes:
                    self.start_node(node)
            for node in nodes:
                wait_until(lambda node=node: self.is_ready(node), f"{node} is not ready")

    def start_node(self, node: Node) -> None:
        members, cores = self.list_nodes("metadata"), self._other_cores
        endpoints = ",".join(f"http://{self._get_address(member)}" for member in members)
        arguments = [node.role, f"--listen={self._get_address(node)}", f"--node-id={node}"]
        arguments.append(f"--data-directory={self._directory / str(node)}")
        arguments.append(f"--metadata-endpoints={endpoints}")
        if node.role == "metadata":
            ports = ",".join(str(self._get_port(peer)) for peer in self.list_nodes("peer"))
            ready_port = self._get_port(Node("ready", node.index))
            arguments += [f"--peer-ports={ports}", f"--ready-port={ready_port}"]
        if node.role == "worker":
            arguments.append("--threads=1")
            cores = self._worker_cores
            cores = [cores[node.index % len(self.workers)]] if self.is_pinned else cores
        request = str(self._directory / "logs" / f"{node}.log"), list(cores), arguments
        print(json.dumps(request), file=self._fork_server.stdin)
        self._processes[node] = psutil.Process(int(self._fork_server.stdout.readline()))

    def is_ready(self, node: Node) -> bool:
        address = self._get_address(Node("ready", node.index) if node.role == "metadata" else node)
        with contextlib.suppress(OSError), OPENER.open(f"http://{address}/v1/ready", timeout=1):
            return True
        return False

    def send_signal(self, node: Node, signal_number: int) -> None:
        with contextlib.suppress(psutil.NoSuchProcess):
            self._processes[node].send_signal(signal_number)

    def kill_nodes(self, nodes: Iterable[Node]) -> None:
        processes = [self._processes.pop(node) for node in list(nodes)]
        for process in filter(psutil.Process.is_running, processes):
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
        psutil.wait_procs(processes)

    def find_leader(self) -> Node:
        leader = json.dumps(self.call_api("/v1/status")["leader"])
        return next(node for node in self.list_nodes("coordinator") if str(node) in leader)

    def call_api(self, path: str, body: Reply | None = None) -> Reply:
        """Try each coordinator until one gives another status than 503."""
        content, end_time = body and json.dumps(body).encode(), time.monotonic() + START_TIMEOUT
        while time.monotonic() < end_time:
            for url in self._urls:
                headers = {"Content-Type": "application/json"}
                request = urllib.request.Request(url + path, content, headers)
                try:
                    with OPENER.open(request, timeout=30) as response:
                        return json.load(response)
                except OSError as error:
                    if isinstance(error, urllib.error.HTTPError) and error.code != 503:
                        raise RuntimeError(f"{path}: {error.read().decode()}") from None
            time.sleep(POLL_SECONDS)
        raise TimeoutError(f"{path}: timeout={START_TIMEOUT:g} s")

    def run_job(self, options: Reply, on_poll: Callable[[int], None] = lambda _: None) -> Reply:
        """on_poll receives the number of committed rounds."""
        job = self.call_api("/v1/jobs", {"id": f"job-{time.time_ns()}", **options})
        while job["state"] in ("queued", "running"):
            on_poll(job["rounds"])
            time.sleep(POLL_SECONDS)
            job = self.call_api(f"/v1/jobs/{job['id']}?after_round={job['rounds'] + 1}")
        return self.call_api(f"/v1/jobs/{job['id']}")

    def run_command(self, *arguments: object) -> None:
        command = [self._product / "bin/dualgap", *map(str, arguments)]
        command.append(f"--cluster={','.join(self._urls)}")
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def _get_port(self, node: Node) -> int:
        return self._base_port + PORT_OFFSETS[node.role] + node.index * (node.role != "worker")

    def _get_address(self, node: Node) -> str:
        """Workers differ in their loopback addresses, so that any number needs only one port."""
        high, low = divmod(node.index, 250)
        host = f"127.0.{high + 1}.{low + 1}" if node.role == "worker" else "127.0.0.1"
        return f"{host}:{self._get_port(node)}"
