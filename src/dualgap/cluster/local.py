"""A cluster whose nodes are separate processes on this machine."""

import contextlib
import os
import re
import socket
import subprocess
import time
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Self

from dualgap.cluster.child_processes import start_module
from dualgap.cluster.data_directory import restrict_directory
from dualgap.cluster.guarded_directory import (
    create_guarded_directory,
    delete_directory,
    guard_directory,
)
from dualgap.cluster.layout import (
    LAYOUT_FILE,
    LOG_DIRECTORY,
    Layout,
    find_layout,
    lock_layout,
    lock_start,
    plan_layout,
    read_layout,
    write_layout,
)
from dualgap.cluster.processes import (
    ProcessIdentity,
    identify_process,
    is_process_running,
    kill_process_groups,
)
from dualgap.cluster.settings import NodeRole, validate_thread_count
from dualgap.cluster.status_query import query_status, require_ready_nodes, send_change
from dualgap.cluster.versioned_files import DIRECTORY_FORMAT_VERSION
from dualgap.errors import ConflictError, NotFoundError, UnavailableError
from dualgap.files.locations import resolve_directory
from dualgap.protocol.api import ClusterStatus, DrainNode
from dualgap.transport.tls import TlsContext, load_tls

# The first launch after installation compiles the kernels.
LAUNCH_TIMEOUT_SECONDS = 600.0
READY_TIMEOUT_SECONDS = 180.0
READY_POLL_SECONDS = 0.01
LAUNCHER_MODULE = "dualgap.cluster.launcher"
LAUNCHER_LOG_FILE = "launcher.log"


@dataclass(frozen=True)
class LocalNode:
    """pid is that of the latest process, which leads a process group. It remains after an exit."""

    node_id: str
    role: NodeRole
    address: str
    url: str
    ready_url: str
    data_directory: Path
    log_path: Path
    process: ProcessIdentity

    @property
    def pid(self) -> int:
        return self.process.pid

    @property
    def is_running(self) -> bool:
        return is_process_running(self.process)


class LocalCluster:
    """All state is in the directory, so any thread or process may open and control the cluster."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory.resolve()
        self._log_directory = self.directory / LOG_DIRECTORY
        self._launcher_log_offset = 0  # Where the output of the last launch begins.

    @classmethod
    def open(cls, directory: Path) -> Self:
        """Return the cluster in directory, whether or not it is running."""
        read_layout(directory)
        return cls(directory)

    @classmethod
    def start(
        cls,
        directory: Path | str | None,
        worker_count: int | None,
        server_count: int | None = None,
        coordinator_count: int | None = None,
        metadata: str | None = None,
        *,
        thread_count: int | None = None,
        tls_directory: Path | None = None,
        import_directory: Path | str | None = None,
        first_port: int | None = None,
        is_detached: bool = False,
        on_launch: Callable[[], None] = lambda: None,
    ) -> Self:
        """Create or resume a cluster, and return when the leader reports every node as live.

        An argument that is None keeps its stored value or takes its default; the default metadata
        is "sqlite". With directory=None the data is deleted when the cluster stops. Unless
        is_detached, the cluster stops when this process exits, even if it is killed. on_launch
        runs while the launcher loads its code. thread_count applies to each worker; by default
        the workers divide the cores. With first_port, the nodes of a new cluster get consecutive
        ports, the coordinators first; by default they get random free ones.
        """
        validate_thread_count(thread_count)
        if metadata == "etcd":
            from dualgap.cluster.etcd_process import read_minor_version  # Imports aiohttp.

            read_minor_version()
        if tls_directory is not None:
            load_tls(tls_directory)
        import_location = None if import_directory is None else resolve_directory(import_directory)

        def create_layout(previous: Layout | None) -> Layout:
            layout = plan_layout(
                previous,
                metadata,
                {"worker": worker_count, "server": server_count, "coordinator": coordinator_count},
            )
            if tls_directory is not None:
                if previous is not None and not previous.tls_directory:
                    layout.has_plaintext_metadata = layout.metadata == "etcd"
                layout.tls_directory = str(tls_directory.resolve())
            layout.import_directory = import_location or layout.import_directory
            layout.thread_count = thread_count or layout.thread_count
            layout.set_first_port(first_port)
            layout.owner = None if is_detached else identify_process(os.getpid())
            layout.is_temporary = directory is None
            return layout

        create_layout(None)  # Refuses invalid arguments before a directory is created.
        guard = contextlib.ExitStack()
        cluster = cls(Path(directory or guard.enter_context(create_guarded_directory())))

        def release_guard() -> None:
            guard.close()  # The launcher deletes a temporary directory from now on.
            on_launch()

        with lock_start(cluster.directory):
            restrict_directory(cluster.directory)
            with lock_layout(cluster.directory):
                previous = find_layout(cluster.directory)
                layout = create_layout(previous)
                was_running = previous is not None and _retire_layout(previous, layout)
                write_layout(cluster.directory, layout)
            try:
                cluster._launch_nodes([node.node_id for node in layout.nodes], release_guard)
                cluster.wait_until_ready()
                cluster._drain_removed_workers(previous or layout)
            except BaseException:
                guard.close()
                if not was_running:
                    cluster.stop()
                    if previous is not None:
                        cluster._restore_options(previous)
                raise
        return cluster

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.stop()

    @property
    def nodes(self) -> list[LocalNode]:
        layout = read_layout(self.directory)
        return [
            LocalNode(
                node_id=node.node_id,
                role=node.role,
                address=node.address,
                url=layout.format_url(node),
                ready_url=f"{layout.format_url(node, -1)}/v1/ready",
                data_directory=self.directory / node.node_id,
                log_path=self._log_directory / f"{node.node_id}.log",
                process=node.process,
            )
            for node in layout.nodes
            if node.process is not None
        ]

    @property
    def urls(self) -> list[str]:
        """The URL of every coordinator, running ones first."""
        layout = read_layout(self.directory)
        coordinators = [node for node in layout.list_nodes("coordinator") if node.ports]
        if not coordinators:
            raise UnavailableError(f"the cluster in {self.directory} has never started")
        coordinators.sort(key=lambda node: not is_process_running(node.process))
        return [layout.format_url(node) for node in coordinators]

    @property
    def url(self) -> str:
        return self.urls[0]

    def get_status(self) -> ClusterStatus:
        """Return the leader's view. Raises UnavailableError while there is no leader."""
        layout = read_layout(self.directory)
        addresses = [
            node.address
            for node in layout.list_nodes("coordinator")
            if is_process_running(node.process)
        ]
        return query_status(addresses, _load_node_credential(layout))

    def wait_until_ready(
        self, timeout: float = READY_TIMEOUT_SECONDS, node_ids: Collection[str] | None = None
    ) -> None:
        """Return when the nodes (by default all) are live, and the voters among them vote."""
        deadline = time.monotonic() + timeout
        layout = read_layout(self.directory)
        nodes = [node for node in layout.nodes if node_ids is None or node.node_id in node_ids]
        pending_nodes = nodes
        while True:
            try:
                live_ids = {node.node_id for node in self.get_status().nodes if node.is_live}
                pending_nodes = [node for node in nodes if node.node_id not in live_ids]
                if all(node.role == "metadata" for node in pending_nodes):
                    if layout.metadata == "etcd":
                        voters = [node for node in nodes if node.role in ("metadata", "server")]
                        urls = [layout.format_url(node, -1) for node in voters]
                        require_ready_nodes(urls, _load_node_credential(layout))
                    return
                cause = f"the leader has no heartbeat from {pending_nodes[-1].node_id}"
            except UnavailableError as error:
                cause = str(error)
            for node in pending_nodes:
                if not is_process_running(node.process):
                    raise self._create_start_error(f"node {node.node_id} has exited")
            if time.monotonic() > deadline:
                raise self._create_start_error(f"not ready after timeout={timeout:g} s: {cause}")
            time.sleep(READY_POLL_SECONDS)

    def kill_nodes(self, node_ids: Iterable[str]) -> None:
        """Send SIGKILL to the nodes, and return when they have exited."""
        with lock_layout(self.directory):
            processes = {node.node_id: node.process for node in read_layout(self.directory).nodes}
            try:
                selected_processes = [processes[node_id] for node_id in node_ids]
            except KeyError as error:
                raise NotFoundError(f"the cluster has no node with id {error}") from None
            kill_process_groups(selected_processes)

    def restart_nodes(self, node_ids: Iterable[str]) -> None:
        """Kill the nodes if they run, and start them with the same ids, ports and directories.

        Returns when they accept connections, which needs no quorum; see wait_until_ready.
        If the process that started the cluster has exited, the nodes are detached.
        """
        node_ids = list(node_ids)
        with lock_layout(self.directory):
            layout = read_layout(self.directory)
            _require_current_release(layout)
            layout.owner = layout.owner if is_process_running(layout.owner) else None
            write_layout(self.directory, layout)  # On a full disk, fails before a node is killed.
        self.kill_nodes(node_ids)
        killed_processes = {node.process for node in self.nodes if node.node_id in node_ids}
        self._launch_nodes(node_ids)
        if any(node.process in killed_processes for node in self.nodes):
            raise self._create_start_error("the launcher has exited without starting the nodes")

    def stop(self) -> None:
        """Kill every node. Nothing needs flushing: acknowledged data is already durable."""
        if not (self.directory / LAYOUT_FILE).exists():
            return
        with contextlib.ExitStack() as guard:
            with lock_layout(self.directory), contextlib.ExitStack() as deletions:
                layout = read_layout(self.directory)
                if layout.is_temporary:  # The launcher exits with the nodes, and deletes nothing.
                    guard.enter_context(guard_directory(self.directory))
                # Releasing the cached pages of the blobs takes as long as the exit of the nodes.
                for server in layout.list_nodes("server") if layout.is_temporary else ():
                    command = ["rm", "-rf", str(self.directory / server.node_id)]
                    deletions.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
                kill_process_groups(node.process for node in layout.nodes)
            if layout.is_temporary:
                delete_directory(self.directory)

    def _drain_removed_workers(self, previous: Layout) -> None:
        """Let imports omit those workers, and end the drain of each one that has returned.

        A drain that preceded the worker's removal is the operator's, and remains.
        """
        layout = read_layout(self.directory)
        if not layout.removed_workers:
            return
        node_ids = {node.node_id for node in layout.nodes}
        addresses = [node.address for node in layout.list_nodes("coordinator")]
        nodes = self.get_status().nodes
        undrained_ids = {node.node_id for node in nodes if not node.is_draining}
        for node in nodes:
            is_removed = node.node_id not in node_ids
            if node.node_id in layout.removed_workers and node.is_draining != is_removed:
                change = DrainNode(node.node_id, is_removed)
                send_change(addresses, _load_node_credential(layout), change)
        with lock_layout(self.directory):
            layout = read_layout(self.directory)
            layout.removed_workers &= (undrained_ids | previous.removed_workers) - node_ids
            write_layout(self.directory, layout)

    def _restore_options(self, previous: Layout) -> None:
        """Undo a failed start. Added servers and etcd members remain, because they may vote."""
        with lock_layout(self.directory):
            layout = read_layout(self.directory)
            nodes = [node for node in layout.nodes if node.role != "worker"]
            previous.removed_workers = layout.removed_workers
            previous.nodes = nodes + previous.list_nodes("worker")
            write_layout(self.directory, previous)

    def _launch_nodes(
        self, node_ids: Iterable[str], on_launch: Callable[[], None] = lambda: None
    ) -> None:
        self._log_directory.mkdir(exist_ok=True)
        is_detached = read_layout(self.directory).owner is None
        connection, remote = socket.socketpair()
        with remote, (self._log_directory / LAUNCHER_LOG_FILE).open("ab") as log_file:
            self._launcher_log_offset = log_file.tell()
            streams = remote.fileno(), remote.fileno(), log_file.fileno()
            launcher = start_module(LAUNCHER_MODULE, [str(self.directory)], streams, is_detached)
        try:
            with connection, connection.makefile(errors="replace") as stream:
                connection.settimeout(LAUNCH_TIMEOUT_SECONDS)
                connection.sendall(" ".join(node_ids).encode() + b"\n")
                on_launch()
                failures = stream.read()
        except BaseException as error:
            # Outside its lock, the launcher has no child that the layout does not list.
            with lock_layout(self.directory):
                launcher.kill()
            if isinstance(error, TimeoutError | ConnectionError):
                raise self._create_start_error(f"the launcher failed: {error}") from error
            raise
        if failures:
            raise UnavailableError(failures.splitlines()[0])

    def _create_start_error(self, cause: str) -> UnavailableError:
        """Quote the last failure or line of the log, because a temporary one will be deleted."""
        output = (self._log_directory / LAUNCHER_LOG_FILE).read_bytes()[self._launcher_log_offset :]
        text = output.decode(errors="replace")  # Another node may be printing its traceback.
        lines = re.findall(r"node \S+ failed: .*", text) or text.splitlines()
        return UnavailableError("; ".join([cause, *lines[-1:], f"logs: {self._log_directory}"]))


def _load_node_credential(layout: Layout) -> TlsContext | None:
    return load_tls(Path(layout.tls_directory)) if layout.tls_directory else None


def _require_current_release(layout: Layout) -> None:
    """Only a start of all nodes upgrades a cluster."""
    if layout.format_version != DIRECTORY_FORMAT_VERSION:
        raise ConflictError(
            "the cluster was started by an earlier release; stop it first, and then start it"
        )


def _retire_layout(previous: Layout, layout: Layout) -> bool:
    """Kill the nodes that layout no longer has. Return whether previous had a running node."""
    if not any(is_process_running(node.process) for node in previous.nodes):
        return False
    _require_current_release(previous)
    for name in ("tls_directory", "import_directory", "thread_count", "owner"):
        if getattr(previous, name) != getattr(layout, name):
            raise ConflictError(
                f"the cluster is running with {name}={getattr(previous, name)}; stop it first"
            )
    if len(previous.list_nodes("metadata")) != len(layout.list_nodes("metadata")):
        raise ConflictError("the cluster is running with fewer etcd members; stop it first")
    retained_ids = {node.node_id for node in layout.nodes}
    kill_process_groups(node.process for node in previous.nodes if node.node_id not in retained_ids)
    return True
