"""Clusters of real processes, started through the CLI."""

import contextlib
import http.client
import json
import os
import shutil
import signal
import socket
import subprocess
import urllib.error
from collections.abc import Collection, Iterable, Iterator, Sequence
from pathlib import Path
from urllib.parse import urlsplit

import psutil

from dualgap.cluster.ports import PortReservations
from dualgap.consensus.etcd_gateway import GATEWAY_HOST
from tests.faults.client import create_url_opener, run_dualgap, wait_until
from tests.faults.proxy import HOST, ProxyNetwork, Rule
from tests.helpers import DUALGAP_COMMAND

# Makes a child process end with this one, also when a test run is killed.
BOUND_TO_PARENT = ("setpriv", "--pdeathsig", "KILL")


class Cluster:
    """Each node is a process group, so a signal for a metadata node also reaches its etcd."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.roles: dict[str, str] = {}
        self.pids: dict[str, int] = {}
        self.urls: dict[str, str] = {}
        self.data_directories: dict[str, Path] = {}
        self.operator_credential: Path | None = None

    def list_nodes(self, *roles: str) -> list[str]:
        return [node_id for node_id, role in self.roles.items() if not roles or role in roles]

    def signal_nodes(self, node_ids: Iterable[str], signal_number: int) -> None:
        for node_id in node_ids:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.pids[node_id], signal_number)

    def pause_nodes(self, node_ids: Iterable[str]) -> None:
        self.signal_nodes(node_ids, signal.SIGSTOP)

    def resume_nodes(self, node_ids: Iterable[str]) -> None:
        self.signal_nodes(node_ids, signal.SIGCONT)

    def kill_nodes(self, node_ids: Collection[str]) -> None:
        """Pause all nodes first, so that none can react to the end of another."""
        self.pause_nodes(node_ids)
        self.signal_nodes(node_ids, signal.SIGKILL)
        for node_id in node_ids:
            del self.pids[node_id]

    def replace_disk(self, node_id: str, source: Path | None = None) -> None:
        """Give a stopped node a copy of source, or an empty disk."""
        shutil.rmtree(self.data_directories[node_id])
        if source is not None:
            shutil.copytree(source, self.data_directories[node_id])

    def wait_for_connection(self, client_pid: int, coordinator: str) -> None:
        process, port = psutil.Process(client_pid), urlsplit(self.urls[coordinator]).port
        wait_until(
            lambda: any(item.raddr == (HOST, port) for item in process.net_connections()),
            f"a connection to {coordinator}",
        )


class LaunchedCluster(Cluster):
    """A cluster of `dualgap cluster start`, whose nodes connect to each other directly."""

    def __init__(self, directory: Path, worker_count: int) -> None:
        super().__init__(directory)
        self.run_launcher("start", "--workers", worker_count, "--metadata", "etcd")

    def run_launcher(self, action: str, *arguments: object) -> None:
        output = run_dualgap("cluster", action, "--directory", self.directory, "--json", *arguments)
        for node in json.loads(output)["nodes"]:
            self.roles[node["id"]] = node["role"]
            self.data_directories[node["id"]] = Path(node["data_directory"])
            if node["running"]:
                self.pids[node["id"]] = node["pid"]
            if "url" in node:
                self.urls[node["id"]] = node["url"]

    def start_nodes(self, node_ids: Iterable[str]) -> None:
        self.run_launcher("restart", *node_ids)

    def close(self) -> None:
        self.resume_nodes(self.pids)
        run_dualgap("cluster", "stop", "--directory", self.directory)


class ProxiedCluster(Cluster):
    """Role commands behind proxies. urls bypass them, so clients reach an isolated coordinator.

    The Raft traffic between etcd members is not proxied. With member_count=0, the store is SQLite.
    With has_tls, a rule's pattern matches no message.
    """

    def __init__(
        self,
        directory: Path,
        worker_count: int,
        server_count: int,
        member_count: int = 3,
        has_tls: bool = False,
    ) -> None:
        super().__init__(directory)
        self.sqlite_path = directory / "store" / "metadata.sqlite3"
        (directory if member_count else self.sqlite_path.parent).mkdir(parents=True, exist_ok=True)
        self._origin = f"{'https' if has_tls else 'http'}://{HOST}"
        if has_tls:
            run_dualgap("certs", "--directory", directory / "tls")
            self.operator_credential = directory / "tls" / "operator"
        self.network = ProxyNetwork(self.pids)
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self._reservations = PortReservations()
        self.ready_ports: dict[str, int] = {}
        self._arguments: dict[str, list[str]] = {}
        counts = {
            "metadata": member_count,
            "coordinator": 3,
            "server": server_count,
            "worker": worker_count,
        }
        for role, count in counts.items():
            self.roles.update((f"{role}-{index}", role) for index in range(count))
        self.ports = ports = {
            node_id: self._reservations.reserve_unused_port() for node_id in self.roles
        }
        self.proxies = proxies = {
            node_id: self.network.add_proxy(node_id, ports[node_id]) for node_id in ports
        }
        members = self.list_nodes("metadata")
        peer_ports = ",".join(str(self._reservations.reserve_unused_port()) for _ in members)
        for node_id, role in self.roles.items():
            self.data_directories[node_id] = directory / node_id
            advertised = ports if role == "metadata" else proxies
            endpoints = ",".join(f"{self._origin}:{advertised[member]}" for member in members)
            self._arguments[node_id] = [
                role,
                f"--node-id={node_id}",
                f"--data-directory={directory / node_id}",
                f"--listen={HOST}:{ports[node_id]}",
                f"--advertise={HOST}:{advertised[node_id]}",
                f"--metadata-endpoints={endpoints or f'sqlite:///{self.sqlite_path}'}",
                *[f"--tls-directory={directory / 'tls'}"] * has_tls,
            ]
            ready_port = ports[node_id]
            if role == "metadata":
                ready_port = self._reservations.reserve_unused_port()
                self._arguments[node_id] += [
                    f"--peer-ports={peer_ports}",
                    f"--ready-port={ready_port}",
                ]
            self.ready_ports[node_id] = ready_port
            if role == "coordinator":
                self.urls[node_id] = f"{self._origin}:{ports[node_id]}"
        self.start_nodes(self.list_nodes())

    def start_nodes(self, node_ids: Collection[str], command_prefix: Sequence[str] = ()) -> None:
        """Call this from the main thread: a node is killed when the thread that started it ends."""
        for node_id in node_ids:
            with open(self.directory / f"{node_id}.log", "ab") as log:
                self.processes[node_id] = subprocess.Popen(
                    [
                        *BOUND_TO_PARENT,
                        *command_prefix,
                        *DUALGAP_COMMAND,
                        *self._arguments[node_id],
                    ],
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    process_group=0,
                )
            self.pids[node_id] = self.processes[node_id].pid
        wait_until(lambda: all(map(self._is_listening, node_ids)), f"the start of {node_ids}")

    @contextlib.contextmanager
    def run_duplicate(
        self, node_id: str, data_directory: Path, port: int | None = None
    ) -> Iterator[subprocess.Popen[bytes]]:
        """Run the node's command on data_directory, without a proxy, by default on a new port."""
        address = f"{HOST}:{port or self._reservations.reserve_unused_port()}"
        own_address = f"{HOST}:{self.ports[node_id]}"
        arguments = [item.replace(own_address, address) for item in self._arguments[node_id]]
        arguments += [f"--data-directory={data_directory}", f"--advertise={address}"]
        with subprocess.Popen([*BOUND_TO_PARENT, *DUALGAP_COMMAND, *arguments]) as process:
            try:
                yield process
            finally:
                process.kill()

    def require_running_nodes(self) -> None:
        for node_id, process in self.processes.items():
            assert process.poll() is None, f"{node_id} exited; its log is in {self.directory}"

    def _is_listening(self, node_id: str) -> bool:
        self.require_running_nodes()
        with socket.socket() as connection:
            return connection.connect_ex((HOST, self.ready_ports[node_id])) == 0

    def wait_for_voting_member(self, node_id: str) -> None:
        """Wait until an etcd member serves linearizable reads, which a learner refuses."""

        def is_voting() -> bool:
            connection = http.client.HTTPConnection(HOST, self.ports[node_id], timeout=2)
            with contextlib.closing(connection), contextlib.suppress(OSError):
                connection.request(
                    "POST", "/v3/kv/range", '{"key": "AA=="}', {"Host": GATEWAY_HOST}
                )
                return connection.getresponse().status == 200
            return False

        wait_until(is_voting, f"the promotion of {node_id}")

    def read_readiness(self, node_id: str) -> tuple[int, str]:
        """Return the status and body of /v1/ready, with status 0 if the node does not answer."""
        url = f"{self._origin}:{self.ready_ports[node_id]}/v1/ready"
        with contextlib.suppress(OSError):
            try:
                response = create_url_opener(self.operator_credential).open(url, timeout=10)
            except urllib.error.HTTPError as error:
                response = error
            with response:
                return response.status, response.read().decode()
        return 0, ""

    def wait_until_ready(self, node_ids: Iterable[str]) -> None:
        for node_id in node_ids:
            wait_until(
                lambda key=node_id: self.read_readiness(key)[0] == 200, f"readiness of {node_id}"
            )

    def kill_nodes(self, node_ids: Collection[str]) -> None:
        super().kill_nodes(node_ids)
        for node_id in node_ids:
            self.processes.pop(node_id).wait()

    def copy_disk(self, node_id: str, destination: Path) -> Path:
        self.pause_nodes([node_id])
        os.waitid(os.P_PID, self.pids[node_id], os.WSTOPPED)
        shutil.copytree(self.data_directories[node_id], destination)
        self.resume_nodes([node_id])
        return destination

    def isolate_nodes(self, node_ids: Collection[str], *roles: str) -> tuple[Rule, Rule]:
        """Cut nodes off from the nodes of roles, by default from all others."""
        others = set(self.list_nodes(*roles)) - set(node_ids)
        add_rule = self.network.add_rule
        return add_rule(Rule(node_ids, others)), add_rule(Rule(others, node_ids))

    def wait_for_message(self, pattern: bytes, receivers: Collection[str] = ()) -> str:
        """Return the first of receivers, by default the servers, that is sent such a message."""
        rules = {
            node_id: self.network.add_rule(Rule(self.roles, [node_id], pattern, is_blocking=False))
            for node_id in receivers or self.list_nodes("server")
        }
        matches = wait_until(
            lambda: [key for key in rules if rules[key].match_count], repr(pattern)
        )
        self.network.remove_rules(*rules.values())
        return matches[0]

    def close(self) -> None:
        self.kill_nodes(list(self.pids))
        self.network.close()
