"""The local cluster that training uses when it is given no URL."""

import atexit
import math
import os
import threading
from collections.abc import Iterator
from contextlib import contextmanager

from dualgap.cluster.local import LocalCluster
from dualgap.data.parallel import count_cores

# A pass over less input is shorter than the messages of a round, and each worker adds rounds.
MIN_BYTES_PER_WORKER = 16 * 2**20


def choose_worker_count(input_byte_count: int) -> int:
    return max(1, min(count_cores(), math.ceil(input_byte_count / MIN_BYTES_PER_WORKER)))


class SharedCluster:
    """Keeps one temporary cluster between uses, because a start takes longer than a small job."""

    _cluster: LocalCluster | None

    def __init__(self) -> None:
        self._reset_state()
        atexit.register(self._stop_cluster)
        # A forked child must neither use nor stop its parent's cluster.
        os.register_at_fork(after_in_child=self._reset_state)

    @contextmanager
    def acquire_cluster(self, worker_count: int) -> Iterator[LocalCluster]:
        """Yield a running cluster of worker_count workers, to one thread at a time."""
        with self._lock:
            if self._cluster is None or not _is_reusable(self._cluster, worker_count):
                self._stop_cluster()
                self._cluster = LocalCluster.start(None, worker_count)
            yield self._cluster

    def _reset_state(self) -> None:
        self._lock = threading.Lock()
        self._cluster = None

    def _stop_cluster(self) -> None:
        cluster, self._cluster = self._cluster, None
        if cluster is not None:
            cluster.stop()


def _is_reusable(cluster: LocalCluster, worker_count: int) -> bool:
    nodes = cluster.nodes if cluster.directory.exists() else []
    roles = [node.role for node in nodes]
    return roles.count("worker") == worker_count and all(node.is_running for node in nodes)
