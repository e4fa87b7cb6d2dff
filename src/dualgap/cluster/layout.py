"""The nodes of a local cluster, as stored in its directory."""

import fcntl
import math
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path
from typing import get_args

import msgspec

from dualgap.cluster.data_directory import LOCK_FILE, open_lock_file
from dualgap.cluster.ports import LOOPBACK_HOST
from dualgap.cluster.processes import ProcessIdentity
from dualgap.cluster.settings import NodeRole
from dualgap.cluster.versioned_files import (
    VersionedRecord,
    read_versioned_file,
    write_versioned_file,
)
from dualgap.consensus.metadata import REPLICA_COUNT, count_voters
from dualgap.errors import ConflictError, InvalidInputError, NotFoundError
from dualgap.runtime.parallel import count_cores

LAYOUT_FILE = "cluster.json"
START_LOCK_FILE = "start-lock"
LOG_DIRECTORY = "logs"
METADATA_KINDS = ("sqlite", "etcd")
MAX_NODES_PER_ROLE = 2000


class NodeEntry(msgspec.Struct):
    """The launcher sets ports and process. An etcd member has a client, Raft and ready port."""

    node_id: str
    role: NodeRole
    ports: list[int] = []
    process: ProcessIdentity | None = None

    @property
    def port_count(self) -> int:
        return 3 if self.role == "metadata" else 1

    @property
    def address(self) -> str:
        return f"{LOOPBACK_HOST}:{self.ports[0]}"


class Layout(VersionedRecord):
    """When owner exits, the nodes are killed, and the directory is deleted if is_temporary.

    has_plaintext_metadata is True if tls_directory was added after etcd had stored http peer URLs.
    removed_workers were dropped by a lower worker count. A start drains them until they return.
    """

    metadata: str
    nodes: list[NodeEntry]
    tls_directory: str | None = None
    import_directory: str | None = None
    owner: ProcessIdentity | None = None
    is_temporary: bool = False
    directory_inode: int | None = None
    directory_uri: str | None = None
    thread_count: int | None = None
    has_plaintext_metadata: bool = False
    removed_workers: frozenset[str] = frozenset()
    first_port: int | None = None

    def set_first_port(self, first_port: int | None) -> None:
        """Make the nodes use consecutive ports. None keeps the stored value."""
        if first_port not in (None, self.first_port):
            if any(node.ports for node in self.nodes):
                raise ConflictError("--first-port cannot change after the cluster's first start")
            self.first_port = first_port
        max_port = 2**16 - sum(node.port_count for node in self.nodes)
        if self.first_port is not None and not 1 <= self.first_port <= max_port:
            raise InvalidInputError(f"--first-port must be 1 to {max_port}, got {self.first_port}")

    def list_nodes(self, role: NodeRole) -> list[NodeEntry]:
        return [node for node in self.nodes if node.role == role]

    def get_thread_count(self, role: NodeRole) -> int:
        """Return thread_count for a worker if it is set, and otherwise a fraction of the cores."""
        share = max(1, count_cores() // len(self.list_nodes(role)))
        return self.thread_count or share if role == "worker" else share

    def get_tls_directory(self, role: NodeRole) -> Path | None:
        is_plaintext = role == "metadata" and self.has_plaintext_metadata
        return Path(self.tls_directory) if self.tls_directory and not is_plaintext else None

    def format_url(self, node: NodeEntry, port_index: int = 0) -> str:
        scheme = "https" if self.get_tls_directory(node.role) else "http"
        return f"{scheme}://{LOOPBACK_HOST}:{node.ports[port_index]}"


def write_layout(directory: Path, layout: Layout) -> None:
    layout.directory_inode = directory.stat().st_ino
    layout.directory_uri = directory.resolve().as_uri()
    write_versioned_file(directory / LAYOUT_FILE, layout)


def find_layout(directory: Path) -> Layout | None:
    layout = read_versioned_file(directory / LAYOUT_FILE, Layout)
    if layout is not None and layout.directory_inode not in (None, directory.stat().st_ino):
        # The directory is a copy, and the recorded processes belong to the original.
        for node in layout.nodes:
            node.process = None
        layout.is_temporary = False
    if layout is not None and layout.directory_uri not in (None, directory.resolve().as_uri()):
        layout.is_temporary = False  # It was moved, or is a copy that got the original's inode.
    return layout


def read_layout(directory: Path) -> Layout:
    layout = find_layout(directory)
    if layout is None:
        raise NotFoundError(f"{directory} is not a cluster directory: it has no {LAYOUT_FILE}")
    return layout


def lock_layout(directory: Path) -> AbstractContextManager[None]:
    """Serialize every operation that changes the layout, or starts or kills its processes."""
    return _hold_lock(directory, LOCK_FILE)


def lock_start(directory: Path) -> AbstractContextManager[None]:
    """Serialize whole starts, during which the launcher needs lock_layout."""
    return _hold_lock(directory, START_LOCK_FILE)


@contextmanager
def _hold_lock(directory: Path, name: str) -> Iterator[None]:
    with open_lock_file(directory, name) as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        try:
            yield
        finally:
            # Closing is not enough while a forked process has a copy of the descriptor.
            fcntl.flock(lock_file, fcntl.LOCK_UN)


def plan_layout(
    previous: Layout | None, metadata: str | None, requested_counts: dict[NodeRole, int | None]
) -> Layout:
    """Return a new layout, or previous with other counts. None selects the default."""
    counts = {role: count for role, count in requested_counts.items() if count is not None}
    for role, count in counts.items():
        if not 1 <= count <= MAX_NODES_PER_ROLE:
            raise InvalidInputError(f"--{role}s must be 1 to {MAX_NODES_PER_ROLE}, got {count}")
    if previous is None:
        previous = Layout(metadata or "sqlite", [])
        counts = _add_default_counts(previous.metadata, counts)
    else:
        counts = _add_stored_counts(previous, metadata, counts)
    if previous.metadata == "etcd" and (not previous.nodes or requested_counts.get("server")):
        counts["metadata"] = count_voters(counts["server"])
    existing_nodes = {node.node_id: node for node in previous.nodes}
    nodes = [
        existing_nodes.get(f"{role}-{index}") or NodeEntry(f"{role}-{index}", role)
        for role in get_args(NodeRole)
        for index in range(counts.get(role, 0))
    ]
    removed_workers = {node.node_id for node in previous.list_nodes("worker")[counts["worker"] :]}
    return msgspec.structs.replace(
        previous, nodes=nodes, removed_workers=previous.removed_workers | removed_workers
    )


def _add_default_counts(metadata: str, counts: dict[NodeRole, int]) -> dict[NodeRole, int]:
    if metadata not in METADATA_KINDS:
        raise InvalidInputError(f"--metadata must be sqlite or etcd, got {metadata!r}")
    replica_count = REPLICA_COUNT if metadata == "etcd" else 1
    if counts.get("server", replica_count) < replica_count:
        raise InvalidInputError(
            f"--metadata etcd needs at least {replica_count} servers, got {counts['server']}"
        )
    core_count = count_cores()
    worker_count = counts.get("worker", core_count)
    # A round costs two calls per pair of worker and server, so servers without a core of their own
    # only add work.
    server_count = min(math.ceil(worker_count / 4), core_count // 4)
    return {
        "coordinator": replica_count,
        "server": max(server_count, replica_count),
        "worker": worker_count,
        **counts,
    }


def _add_stored_counts(
    layout: Layout, metadata: str | None, counts: dict[NodeRole, int]
) -> dict[NodeRole, int]:
    if metadata not in (None, layout.metadata):
        raise ConflictError(f"the cluster was created with --metadata {layout.metadata}")
    stored_counts = {role: len(layout.list_nodes(role)) for role in get_args(NodeRole)}
    for role, count in counts.items():
        adds_servers = (
            role == "server" and layout.metadata == "etcd" and count > stored_counts[role]
        )
        if role != "worker" and count != stored_counts[role] and not adds_servers:
            raise ConflictError(f"the cluster was created with --{role}s {stored_counts[role]}")
    return stored_counts | counts
