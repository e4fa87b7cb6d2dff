"""The local cluster that training uses when it is given no URL."""

import atexit
import math
import os
import threading
from collections.abc import Coroutine, Iterator, Sequence
from contextlib import contextmanager
from typing import Any, TypeVar

from dualgap.client.client import Client
from dualgap.cluster.local import LocalCluster, LocalNode
from dualgap.errors import UnavailableError
from dualgap.runtime.concurrency import await_with_check
from dualgap.runtime.parallel import count_cores

Result = TypeVar("Result")
NODE_POLL_SECONDS = 0.5
# A pass over less input is shorter than the messages of a round, and each worker adds rounds.
MIN_BYTES_PER_WORKER = 16 * 2**20


def choose_worker_count(input_byte_count: int) -> int:
    return max(1, min(count_cores(), math.ceil(input_byte_count / MIN_BYTES_PER_WORKER)))


async def await_with_nodes(
    coroutine: Coroutine[Any, Any, Result], nodes: Sequence[LocalNode]
) -> Result:
    """Raise as soon as a temporary cluster cannot continue, because nothing restarts its nodes."""

    def require_nodes() -> None:
        has_worker = any(node.is_running for node in nodes if node.role == "worker")
        for node in nodes:
            if not (has_worker if node.role == "worker" else node.is_running):
                raise UnavailableError(
                    f"{node.node_id} (pid {node.pid}) of the temporary cluster has exited; "
                    "it may have been killed for lack of memory"
                )

    return await await_with_check(coroutine, require_nodes, NODE_POLL_SECONDS)


class TemporaryClient(Client):
    def __init__(self, cluster: LocalCluster, retry_timeout: float | None = None) -> None:
        super().__init__(cluster.urls, retry_timeout=retry_timeout)
        self._nodes = cluster.nodes

    def _run_coroutine(self, coroutine: Coroutine[Any, Any, Result]) -> Result:
        return super()._run_coroutine(await_with_nodes(coroutine, self._nodes))


class SharedCluster:
    """Keeps one temporary cluster between uses, because a start takes longer than a small job."""

    _cluster: LocalCluster | None

    def __init__(self) -> None:
        self._reset_state()
        atexit.register(self._stop_own_cluster)
        # A forked child must neither use nor stop its parent's cluster.
        os.register_at_fork(after_in_child=self._reset_state)

    @contextmanager
    def acquire_cluster(self, worker_count: int) -> Iterator[LocalCluster]:
        """Yield a running cluster of worker_count workers, to one thread at a time."""
        self._detect_native_fork()
        with self._lock:
            if self._cluster is None or not _is_reusable(self._cluster, worker_count):
                self._stop_cluster()
                self._cluster = LocalCluster.start(None, worker_count)
            yield self._cluster

    def _reset_state(self) -> None:
        self._lock = threading.Lock()
        self._cluster = None
        self._process_id = os.getpid()

    def _detect_native_fork(self) -> None:
        if self._process_id != os.getpid():
            self._reset_state()

    def _stop_own_cluster(self) -> None:
        self._detect_native_fork()
        self._stop_cluster()

    def _stop_cluster(self) -> None:
        cluster, self._cluster = self._cluster, None
        if cluster is not None:
            cluster.stop()


def _is_reusable(cluster: LocalCluster, worker_count: int) -> bool:
    nodes = cluster.nodes if cluster.directory.exists() else []
    roles = [node.role for node in nodes]
    return roles.count("worker") == worker_count and all(node.is_running for node in nodes)
