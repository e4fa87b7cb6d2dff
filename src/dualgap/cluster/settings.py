"""What a node process is started with."""

from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from dualgap.errors import InvalidInputError

NodeRole = Literal["metadata", "coordinator", "server", "worker"]
MAX_THREAD_COUNT = 1024

# Libraries read these variables when they are imported.
NODE_ENVIRONMENT = {
    # BLAS would start one thread per core. Threads do not survive a fork, and a machine may run
    # 1,000 nodes.
    "OPENBLAS_NUM_THREADS": "1",
    "MKL_NUM_THREADS": "1",
    "OMP_NUM_THREADS": "1",
    # Arrow's own allocator returns freed pages, and faulting them in is a tenth of an import.
    "ARROW_DEFAULT_MEMORY_POOL": "system",
}


def format_sqlite_endpoint(directory: Path) -> str:
    """Return the metadata endpoint of the embedded store in directory."""
    return f"sqlite://{directory.resolve() / 'metadata.sqlite3'}"


@dataclass(frozen=True)
class NodeSettings:
    """listen and advertise are HOST:PORT, and core_count is the node's share of the machine.

    Without node_id the node uses the id in its data directory, or one derived from advertise.
    peer_ports are the Raft ports of the etcd members, in the order of metadata_endpoints.
    ready_port serves a metadata node's /v1/ready, because etcd has the port of listen.
    caches_blocks is False in a temporary cluster, whose workers share the servers' disk.
    has_plaintext_metadata is True if tls_directory does not apply to the connections to etcd.
    """

    role: NodeRole
    data_directory: Path
    listen: str
    advertise: str
    metadata_endpoints: tuple[str, ...]
    core_count: int
    node_id: str | None = None
    zone: str = ""
    tls_directory: Path | None = None
    import_directory: str | None = None
    peer_ports: tuple[int, ...] | None = None
    ready_port: int | None = None
    caches_blocks: bool = True
    thread_count: int = 1
    memory_limit: int | None = None
    is_insecure: bool = False
    has_plaintext_metadata: bool = False

    @property
    def is_owner_only(self) -> bool:
        """Whether the node refuses the other users of its machine."""
        return self.tls_directory is None and not self.is_insecure


def validate_thread_count(thread_count: int | None) -> None:
    if thread_count is not None and not 1 <= thread_count <= MAX_THREAD_COUNT:
        raise InvalidInputError(f"--threads must be 1 to {MAX_THREAD_COUNT}, got {thread_count}")
