"""The peak memory of a job on servers and workers. docs/performance.md has the measurements."""

import math
from collections.abc import Collection, Sequence

from dualgap.errors import DualgapError, InvalidInputError
from dualgap.membership.heartbeats import NodeIdentity
from dualgap.rows.summary import RowSummary, estimate_column_count
from dualgap.solver.problem import Problem

# The leader plans with this fraction of a worker's memory.
MAX_MEMORY_FRACTION = 0.8
SERVER_BYTES_PER_COLUMN, WORKER_BYTES_PER_COLUMN = 350, 40
DUAL_BYTES_PER_ROW = 20
# The interpreter, the kernels and the buffers of a worker.
PROCESS_BYTES = 300e6
MAX_RESIDENT_FRACTION = 0.9
WORKER_BYTES_PER_ROW, WORKER_BYTES_PER_NONZERO, WORKER_BYTES_PER_DENSE_VALUE = 56, 4, 8
_REMEDY = "add machines, or use fewer rows or distinct features"


def estimate_shard_bytes(problem: Problem) -> float:
    return SERVER_BYTES_PER_COLUMN * problem.column_count / problem.shard_count


def estimate_row_bytes(row_count: int, nonzero_count: int, dense_count: int) -> int:
    row_bytes = WORKER_BYTES_PER_ROW + WORKER_BYTES_PER_DENSE_VALUE * dense_count
    return row_bytes * row_count + WORKER_BYTES_PER_NONZERO * nonzero_count


def estimate_dual_bytes(row_count: int) -> int:
    return DUAL_BYTES_PER_ROW * row_count


def compute_resident_bytes(memory_byte_count: float, row_count: int, column_count: int) -> float:
    """Return the memory that remains for a worker's mapped rows."""
    used = PROCESS_BYTES + estimate_dual_bytes(row_count) + WORKER_BYTES_PER_COLUMN * column_count
    return MAX_RESIDENT_FRACTION * memory_byte_count - used


def estimate_worker_columns(
    problem: Problem, summaries: Sequence[RowSummary], worker_count: int
) -> float:
    """Estimate how many features occur in one worker's rows, rather too few than too many.

    A worker has blocks of all partitions, and so at least the features of whole partitions with as
    many rows. Each feature also occurs on some worker.
    """
    sample, row_count = [], 0
    for summary in summaries[::worker_count]:
        if summary.feature_sketch and (row_count + summary.row_count) * worker_count <= (
            problem.row_count
        ):
            sample.append(summary)
            row_count += summary.row_count
    return max(estimate_column_count(sample), problem.sketched_column_count / worker_count)


def require_memory(
    required: float,
    available: float | None,
    subject: str,
    owner: str,
    error_type: type[DualgapError] = InvalidInputError,
) -> None:
    """A job outlives the nodes that it exhausts, so it would stop each of them in turn."""
    if available is not None and required > available:
        raise error_type(
            f"{subject} need about {required / 1e9:.1f} GB of memory, but {owner} "
            f"{available / 1e9:.1f} GB; {_REMEDY}"
        )


def sum_memory(nodes: Collection[NodeIdentity]) -> float:
    """Return infinity if there is no node, or if the memory of any is unknown."""
    return sum(node.memory_byte_count or math.inf for node in nodes) or math.inf


def compute_shard_capacity(problem: Problem, server: NodeIdentity) -> int:
    """Return how many of the shards fit the memory of server."""
    if not (server.memory_byte_count and (shard_bytes := estimate_shard_bytes(problem))):
        return problem.shard_count
    return min(problem.shard_count, int(server.memory_byte_count // shard_bytes))


def find_shard_shortage(problem: Problem, servers: Collection[NodeIdentity]) -> str | None:
    """Return an error message if no placement of the shards fits servers."""
    capacity = sum(compute_shard_capacity(problem, server) for server in servers)
    if capacity >= problem.shard_count:
        return None
    return (
        f"{problem.shard_count} shards need about {estimate_shard_bytes(problem) / 1e9:.2g} GB of "
        f"memory each, but the servers can hold {capacity}; {_REMEDY}"
    )


def admit_job(
    problem: Problem,
    summaries: Sequence[RowSummary],
    servers: Collection[NodeIdentity],
    workers: Collection[NodeIdentity],
) -> None:
    """servers and workers include briefly absent ones. Each node also checks its own share."""
    row_bytes = estimate_row_bytes(
        problem.row_count, problem.nonzero_count, len(problem.dense_features)
    )
    worker_count = max(1, len(workers))
    column_count = worker_count * estimate_worker_columns(problem, summaries, worker_count)
    features = f"{problem.column_count} distinct features"
    needs = (
        (servers, problem.shard_count * estimate_shard_bytes(problem), features, "servers"),
        (
            workers,
            row_bytes + WORKER_BYTES_PER_COLUMN * column_count,
            f"{problem.row_count} rows with {features}",
            "workers",
        ),
    )
    for nodes, required, subject, role in needs:
        require_memory(required, sum_memory(nodes), subject, f"the {role} have")
    if servers and (shortage := find_shard_shortage(problem, servers)):
        raise InvalidInputError(shortage)
