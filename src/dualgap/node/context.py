"""A node's identity and the I/O interfaces that a process or a simulator injects."""

from dataclasses import dataclass
from pathlib import Path

from dualgap.storage.metadata import MetadataStore
from dualgap.transport.calls import Network, Router


@dataclass(frozen=True)
class NodeContext:
    """node_id is stable across restarts, and incarnation is unique to each start.

    address is the advertised HOST:PORT, and scheme is "http" or "https". A worker imports files
    only from import_directory.
    """

    node_id: str
    address: str
    zone: str
    incarnation: str
    network: Network
    router: Router
    metadata: MetadataStore
    scheme: str = "http"
    import_directory: Path | None = None
