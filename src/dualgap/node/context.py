"""A node's identity and the I/O interfaces that a process or a simulator injects."""

import socket
import time
from collections.abc import Callable
from dataclasses import dataclass

from dualgap.consensus.metadata import MetadataStore
from dualgap.runtime.concurrency import get_loop_time
from dualgap.transport.calls import Network, Router


@dataclass(frozen=True)
class NodeContext:
    """node_id is stable across restarts, and incarnation is unique to each start.

    address is the advertised HOST:PORT, and scheme is "http" or "https". A worker imports files
    only from import_directory. get_wall_time labels records, and gives a new leader the age of a
    job. get_monotonic_time measures durations, also in threads; the event loop's clock has a
    resolution of 1 ms. get_runnable_time may omit the time in which the process is paused or idle.
    thread_count is the number of threads that the node may compute on. A worker needs fork_parser
    to read the files of import_directory.
    """

    node_id: str
    address: str
    zone: str
    incarnation: str
    network: Network
    router: Router
    metadata: MetadataStore
    scheme: str = "http"
    import_directory: str | None = None
    memory_byte_count: int | None = None
    thread_count: int = 1
    fork_parser: Callable[[], socket.socket] | None = None
    get_wall_time: Callable[[], float] = time.time
    get_monotonic_time: Callable[[], float] = time.monotonic
    get_runnable_time: Callable[[], float] = get_loop_time
