"""The peak memory of a job on servers and workers. docs/performance.md has the measurements."""

import math
from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple, TypeVar

from dualgap.errors import DualgapError, InvalidInputError
from dualgap.membership.heartbeats import NodeIdentity
from dualgap.model.sparse_weights import MAX_DENSE_FEATURE_COUNT
from dualgap.rows.summary import RowSummary, estimate_column_count
from dualgap.solver.problem import Problem

# The leader plans with this fraction of a worker's memory.
MAX_MEMORY_FRACTION = 0.8
# `python -m benchmarks.admission` checks these sizes.
SERVER_BYTES_PER_COLUMN, WORKER_BYTES_PER_COLUMN = 350, 40
# In addition, for a feature with values other than 1.
SERVER_BYTES_PER_VALUED_COLUMN, WORKER_BYTES_PER_VALUED_COLUMN = 100, 150
# A worker's record is part of the above. It is wide with L1, and for a tiny gap's long weights.
RECORD_BYTES, WIDE_RECORD_BYTES, MIN_COMPACT_GAP = 16, 36, 1e-6
# A thread decodes the model of one shard at a time, and has private records of frequent features.
DECODED_BYTES_PER_COLUMN, MAX_PRIVATE_BYTES_PER_THREAD = 80, 2**25
# The fixed memory of a worker's process includes this much for each job's features.
PROCESS_FEATURE_BYTES = 2**16
# A server keeps each worker's update until the attempt closes.
UPDATE_BYTES_PER_COLUMN = 4
# A numbering is a bitmap of all features, unless a hash table is smaller.
BITMAP_BYTES_PER_FEATURE, HASHED_BYTES_PER_COLUMN, MIN_BITMAP_DENSITY = 1 / 4, 36, 1 / 128
# Those of SparseWeights, which has a word for each nonempty group of 32 features.
BYTES_PER_WEIGHT, BYTES_PER_WEIGHT_WORD = 2.2, 8
# At the target size, each of 64 workers has a quarter of a server's columns, in 2 bytes each.
FEATURE_SET_FRACTION = 0.15
# The models that a node serves or evaluates take at most this fraction of its memory.
MODEL_MEMORY_FRACTION = 0.5
# A working copy, two compact copies and the encoded changes.
DUAL_BYTES_PER_ROW = 16
MAX_RESIDENT_FRACTION = 0.9
# A job is admitted only if it also fits without this percentage of the workers.
MAX_LOST_PERCENT = 30
# Apart from the largest, the states of stopped jobs take at most this fraction of a node's memory.
MAX_RETAINED_FRACTION, MAX_RETAINED_JOB_COUNT = 0.25, 32
# An idle worker keeps its rows in memory for this long, which covers retraining every few hours.
ROW_RETENTION_SECONDS = 12 * 3600.0
_REMEDY = "add machines, or use fewer rows or distinct features"
Key = TypeVar("Key")


class FeatureCounts(NamedTuple):
    """The distinct features of some rows, those with values other than 1, and all entries."""

    column_count: float = 0
    valued_count: float = 0
    nonzero_count: float = 0


def limit_feature_counts(
    problem: Problem, column_count: float, nonzero_count: float
) -> FeatureCounts:
    """Return the counts of a part of the job's rows that has at most column_count features."""
    column_count = min(column_count, problem.column_count, nonzero_count)
    valued_count = problem.valued_column_count * column_count / max(1, problem.column_count)
    return FeatureCounts(column_count, valued_count, nonzero_count)


def estimate_shard_bytes(problem: Problem) -> float:
    valued_bytes = SERVER_BYTES_PER_VALUED_COLUMN * problem.valued_column_count
    return (SERVER_BYTES_PER_COLUMN * problem.column_count + valued_bytes) / problem.shard_count


def estimate_numbering_bytes(feature_count: int, counts: FeatureCounts) -> float:
    """Each numbering is built in a bitmap if there are enough entries, beside its predecessor."""
    bitmap_bytes = BITMAP_BYTES_PER_FEATURE * feature_count
    has_bitmap = counts.nonzero_count >= MIN_BITMAP_DENSITY * feature_count
    hashed_sizes = (HASHED_BYTES_PER_COLUMN * count for count in counts[:2])
    return has_bitmap * bitmap_bytes + sum(min(bitmap_bytes, size) for size in hashed_sizes)


def get_record_bytes(problem: Problem) -> int:
    is_wide = problem.l1 > 0 or problem.target_gap < MIN_COMPACT_GAP
    return WIDE_RECORD_BYTES if is_wide else RECORD_BYTES


def estimate_feature_bytes(problem: Problem, counts: FeatureCounts, thread_count: int) -> float:
    """Return the peak memory of a worker's solver, apart from its rows and duals."""
    column_bytes = WORKER_BYTES_PER_COLUMN - RECORD_BYTES + get_record_bytes(problem)
    decoded_fraction = min(1, (thread_count + 1) / problem.shard_count)
    state_bytes = (
        column_bytes * counts.column_count + WORKER_BYTES_PER_VALUED_COLUMN * counts.valued_count
    )
    byte_count = (
        state_bytes
        + decoded_fraction * DECODED_BYTES_PER_COLUMN * (counts.column_count + counts.valued_count)
        + (thread_count - 1) * min(MAX_PRIVATE_BYTES_PER_THREAD, state_bytes)
        + estimate_numbering_bytes(problem.feature_count, counts)
    )
    return max(0.0, byte_count - PROCESS_FEATURE_BYTES)


def estimate_column_bytes(problem: Problem) -> float:
    """Return the mean bytes of a feature on a worker."""
    counts = limit_feature_counts(problem, math.inf, problem.nonzero_count)
    byte_count = estimate_feature_bytes(problem, counts, 1) / max(1, counts.column_count)
    return max(WORKER_BYTES_PER_COLUMN, byte_count)


def estimate_model_bytes(feature_count: int, weight_count: float) -> float:
    dense_bytes = 8 * feature_count * (feature_count <= MAX_DENSE_FEATURE_COUNT)
    word_count = min(feature_count / 32, weight_count)
    return BYTES_PER_WEIGHT * weight_count + BYTES_PER_WEIGHT_WORD * word_count + dense_bytes


def compute_set_capacity(memory_byte_count: int | None, shard_byte_count: float) -> float:
    """Return the bytes in which a server caches its workers' feature sets, beside its shards."""
    available = memory_byte_count or math.inf
    return min(FEATURE_SET_FRACTION * available, available - shard_byte_count)


def estimate_dual_bytes(row_count: int) -> int:
    return DUAL_BYTES_PER_ROW * row_count


def compute_resident_bytes(memory_byte_count: float, row_count: int, feature_bytes: float) -> float:
    """Return the memory that remains for a worker's mapped rows."""
    used = estimate_dual_bytes(row_count) + feature_bytes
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


def select_evicted_jobs(
    sizes: Mapping[Key, float], required: float, available: float | None
) -> list[Key]:
    """Return the stopped jobs to evict, so that a node has required bytes for the running ones.

    sizes has the oldest job first. The largest costs the most to load again, so it goes last.
    """
    if not sizes:
        return []
    available = available or math.inf
    largest = max(reversed(list(sizes)), key=sizes.__getitem__)
    room, evicted = available - required - sizes[largest], []
    if room < 0:
        room, evicted = available - required, [largest]
    room, count = min(room, MAX_RETAINED_FRACTION * available), 1
    for key in reversed([key for key in sizes if key != largest]):
        if 0 < sizes[key] <= room and count < MAX_RETAINED_JOB_COUNT:
            room, count = room - sizes[key], count + 1
        else:
            evicted.append(key)
    return evicted


def require_memory(
    required: float,
    available: float | None,
    subject: str,
    owner: str,
    error_type: type[DualgapError] = InvalidInputError,
    resource: str = "memory",
) -> None:
    """A job outlives the nodes that it exhausts, so it would stop each of them in turn."""
    if available is not None and required > available:
        raise error_type(
            f"{subject} need about {required / 1e9:.1f} GB of {resource}, but {owner} "
            f"{available / 1e9:.1f} GB; {_REMEDY}"
        )


def sum_memory(nodes: Collection[NodeIdentity]) -> float:
    """Return infinity if there is no node, or if the memory of any is unknown."""
    return sum(node.memory_byte_count or math.inf for node in nodes) or math.inf


def compute_row_capacity(worker: NodeIdentity, row_count: int, stored_byte_count: int) -> float:
    """Return the fraction of a job's rows that worker can hold, apart from their features."""
    dual_bytes = estimate_dual_bytes(row_count)
    return min(
        sum_memory([worker]) / dual_bytes, _sum_space([worker]) / (dual_bytes + stored_byte_count)
    )


def _sum_space(workers: Collection[NodeIdentity]) -> float:
    sizes = (math.inf if item.disk_byte_count is None else item.disk_byte_count for item in workers)
    return sum_memory(workers) + sum(sizes)


def compute_shard_capacity(problem: Problem, server: NodeIdentity, used_bytes: float = 0) -> int:
    """Return how many of the shards fit the memory of server, apart from used_bytes."""
    if not (server.memory_byte_count and (shard_bytes := estimate_shard_bytes(problem))):
        return problem.shard_count
    return min(
        problem.shard_count, int(max(0, server.memory_byte_count - used_bytes) // shard_bytes)
    )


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
    stored_byte_count: int,
    servers: Collection[NodeIdentity],
    workers: Collection[NodeIdentity],
    is_validated: bool = False,
) -> None:
    """servers and workers include briefly absent ones. Each node also checks its own share.

    The workers load the whole model of a job that is_validated. With L1, its size is unknown.
    """
    features = f"{problem.column_count} distinct features"
    shard_bytes = problem.shard_count * estimate_shard_bytes(problem)
    count = max(1, len(workers))
    shard_bytes += (
        UPDATE_BYTES_PER_COLUMN * (count - 1) * estimate_worker_columns(problem, summaries, count)
    )
    require_memory(shard_bytes, sum_memory(servers), features, "the servers have")
    if servers and (shortage := find_shard_shortage(problem, servers)):
        raise InvalidInputError(shortage)
    count = max(1, len(workers) - len(workers) * MAX_LOST_PERCENT // 100)
    owner = "the workers have"
    if count < len(workers):
        owner = f"after a loss of {MAX_LOST_PERCENT}%, {owner}"
    column_count = estimate_worker_columns(problem, summaries, count)
    counts = limit_feature_counts(problem, column_count, problem.nonzero_count / count)
    smallest = sorted(workers, key=lambda worker: sum_memory([worker]))[:count]
    required = estimate_dual_bytes(problem.row_count) + sum(
        estimate_feature_bytes(problem, counts, worker.thread_count) for worker in smallest
    )
    subject = f"{problem.row_count} rows with {features}"
    require_memory(required, sum_memory(smallest), subject, owner)
    if is_validated and not problem.l1:
        model_bytes = estimate_model_bytes(problem.feature_count, problem.column_count)
        limit = MODEL_MEMORY_FRACTION * sum_memory(smallest[:1])
        weights = f"for --validation-dataset, the weights of {features}"
        require_memory(model_bytes, limit, weights, "a worker can give them")
    smallest = sorted(workers, key=lambda worker: _sum_space([worker]))[:count]
    required += stored_byte_count
    require_memory(required, _sum_space(smallest), subject, owner, resource="memory and disk")
