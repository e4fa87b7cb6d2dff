"""Decides which jobs run at the same time, and on which workers (journal/concurrent-jobs.md)."""

import math
from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

from dualgap.membership.heartbeats import NodeIdentity
from dualgap.training.memory import (
    MAX_MEMORY_FRACTION,
    MAX_RESIDENT_FRACTION,
    WORKER_BYTES_PER_COLUMN,
    estimate_dual_bytes,
    sum_memory,
)

MAX_JOBS_PER_WORKER = 8
# A job with a single worker would have nothing to compare it with if that became slow.
MIN_WORKER_COUNT = 2
# Beside other jobs, a job has at least one thread for this many rows, which keeps its passes short.
MAX_ROWS_PER_THREAD = 2**20
# A pass over fewer rows takes less time than the messages of a further worker.
MIN_ROWS_PER_WORKER = 2**15
# A job reserves rows only up to this fraction of a worker's memory, and streams the others.
MAX_RESERVED_FRACTION = 0.75
# One of k workers has about k to this power of a job's features: a quarter for 64.
FEATURE_EXPONENT = -1 / 3


class JobDemand(NamedTuple):
    """byte_count is that of the encoded rows. previous_ids are the workers that wrote duals."""

    row_count: int
    nonzero_count: int
    byte_count: int
    column_count: int
    server_byte_count: float
    previous_ids: frozenset[str] = frozenset()
    bytes_per_column: float = WORKER_BYTES_PER_COLUMN

    def estimate_state_bytes(self, worker_count: int) -> float:
        """Return the duals and features of one of worker_count workers."""
        column_count = min(
            self.column_count * worker_count**FEATURE_EXPONENT, self.nonzero_count / worker_count
        )
        dual_bytes = estimate_dual_bytes(self.row_count) / worker_count
        return float(dual_bytes + self.bytes_per_column * column_count)

    def estimate_worker_bytes(self, worker: NodeIdentity, worker_count: int) -> float:
        state_bytes = self.estimate_state_bytes(worker_count)
        limit = MAX_RESERVED_FRACTION * sum_memory([worker])
        return max(state_bytes, min(limit, state_bytes + self.byte_count / worker_count))


class Reservation(NamedTuple):
    """A job whose worker_ids are None uses all workers, also those that join later."""

    demand: JobDemand
    worker_ids: tuple[str, ...] | None = None


def count_useful_workers(demand: JobDemand) -> int:
    return max(MIN_WORKER_COUNT, demand.row_count // MIN_ROWS_PER_WORKER)


class ClusterCapacity:
    """slow_ids are the workers that a job with a choice avoids."""

    def __init__(
        self,
        workers: Iterable[NodeIdentity],
        servers: Collection[NodeIdentity],
        slow_ids: Collection[str] = (),
    ) -> None:
        self._workers = {worker.node_id: worker for worker in sorted(workers, key=_get_id)}
        self._server_byte_count, self._slow_ids = sum_memory(servers), slow_ids

    def count_workers(self, demand: JobDemand, total_row_count: int) -> int:
        """Return a part of the workers in proportion to the job's rows among total_row_count."""
        thread_counts = [worker.thread_count for worker in self._workers.values()]
        fraction = max(
            demand.row_count / max(1, total_row_count),
            demand.row_count / (MAX_ROWS_PER_THREAD * max(1, sum(thread_counts))),
        )
        return max(MIN_WORKER_COUNT, math.ceil(fraction * len(thread_counts)))

    def can_hold(self, demand: JobDemand) -> bool:
        """Tell whether the nodes have the memory for the job when it runs alone."""
        count = max(1, len(self._workers))
        return (
            count * demand.estimate_state_bytes(count) <= sum_memory(self._workers.values())
            and demand.server_byte_count <= self._server_byte_count
        )

    def place_job(
        self, demand: JobDemand, worker_count: int, *others: Sequence[Reservation]
    ) -> Reservation | str:
        """Return a reservation that fits beside each list of others, or else a Job.wait_reason.

        It has more than worker_count workers if it needs their memory, and all instead of most.
        """
        for reservations in filter(None, others):
            used = sum(item.demand.server_byte_count for item in reservations)
            if used + demand.server_byte_count > MAX_MEMORY_FRACTION * self._server_byte_count:
                return "memory: other jobs fill the servers"
        if any(others) and not self._workers:
            return "workers: none is available"
        usages = list(map(self._sum_usage, others))
        job_counts = usages[0][1]
        candidates = sorted(
            (
                key
                for key in self._workers
                if max(item[key] for _, item in usages) < MAX_JOBS_PER_WORKER
            ),
            key=lambda key: (
                key in self._slow_ids,
                job_counts[key],
                key not in demand.previous_ids,
            ),
        )

        def list_fitting_workers(count: int) -> list[str]:
            return [
                key
                for key in candidates
                if all(self._has_room(key, demand, count, sizes) for sizes, _ in usages)
            ]

        while worker_count <= max(MIN_WORKER_COUNT, len(self._workers) // 2):
            if len(worker_ids := list_fitting_workers(worker_count)) >= worker_count:
                is_all = worker_count == len(self._workers)
                return Reservation(demand, None if is_all else tuple(worker_ids[:worker_count]))
            worker_count *= 2
        if len(candidates) < len(self._workers):
            return f"workers: each runs at most {MAX_JOBS_PER_WORKER} jobs"
        if len(list_fitting_workers(len(self._workers))) < len(self._workers):
            return "memory: other jobs fill the workers"
        return Reservation(demand)

    def _has_room(
        self, worker_id: str, demand: JobDemand, count: int, sizes: Mapping[str, float]
    ) -> bool:
        worker, used = self._workers[worker_id], sizes.get(worker_id, 0.0)
        if not used and count == len(self._workers):
            return True  # The job would be no better off alone.
        required = used + demand.estimate_worker_bytes(worker, count)
        return required <= MAX_RESIDENT_FRACTION * sum_memory([worker])

    def _sum_usage(
        self, reservations: Iterable[Reservation]
    ) -> tuple[dict[str, float], Counter[str]]:
        """Return the reserved bytes and the number of jobs of each worker."""
        sizes, counts = dict.fromkeys(self._workers, 0.0), Counter[str]()
        for demand, worker_ids in reservations:
            keys = [key for key in worker_ids or self._workers if key in self._workers]
            counts.update(keys)
            for key in keys:
                sizes[key] += demand.estimate_worker_bytes(self._workers[key], len(keys))
        return sizes, counts


def _get_id(node: NodeIdentity) -> str:
    return node.node_id
