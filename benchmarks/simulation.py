"""Jobs in one process, with rows dealt to the workers as a cluster deals them."""

import itertools
import math
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor

from benchmarks.in_process import InProcessJob
from dualgap.errors import NotCertifiedError
from dualgap.model.objective import Objective
from dualgap.rows.sparse_rows import Rows, slice_rows
from dualgap.rows.summary import merge_summaries, summarize_rows
from dualgap.solver.problem import Method, create_problem
from dualgap.synthetic.generator import GeneratorSettings, generate_partition

GOLDEN_RATIO = (1 + math.sqrt(5)) / 2


def generate_partitions(settings: GeneratorSettings, extra_count: int = 0) -> list[Rows]:
    """The last extra_count partitions continue the timeline, and have new features."""
    indices = range(settings.partition_count + extra_count)
    with ThreadPoolExecutor(4) as executor:
        return list(executor.map(lambda index: generate_partition(settings, index), indices))


def create_job(
    partitions: Mapping[int, Rows] | Sequence[Rows],
    objective: Objective,
    worker_count: int,
    *,
    method: Method = "anchored",
    target_gap: float = 1e-4,
    feature_count: int = 0,
    shard_count: int = 1,
    block_row_count: int = 1,
    previous: InProcessJob | None = None,
    thread_count: int = 1,
    worker_thread_count: int = 1,
) -> InProcessJob:
    """Each worker gets one range of rows of every partition, if those have block_row_count rows.

    With previous, the job is a warm start that keeps the duals of partitions with equal indices.
    """
    if not isinstance(partitions, Mapping):
        partitions = dict(enumerate(partitions))
    summary = merge_summaries(summarize_rows(rows) for rows in partitions.values())
    last = previous and previous.problem
    feature_count = max(feature_count, summary.feature_count, last.feature_count if last else 0)
    problem = create_problem(
        objective, method, target_gap, summary, feature_count, shard_count, last
    )
    blocks, assignment = {}, [[] for _ in range(worker_count)]
    for index, rows in partitions.items():
        count = min(worker_count, max(1, round(rows.row_count / block_row_count)))
        offsets = [rows.row_count * part // count for part in range(count + 1)]
        first_worker = int(index * GOLDEN_RATIO * worker_count)
        for part, (start, stop) in enumerate(itertools.pairwise(offsets)):
            key = index * worker_count + part
            blocks[key] = slice_rows(rows, start, stop)
            assignment[(first_worker + part * worker_count // count) % worker_count].append(key)
    return InProcessJob(problem, blocks, assignment, previous, worker_thread_count, thread_count)


def count_rounds(job: InProcessJob, max_round_count: int) -> float:
    """Return the exchanges to a certificate, including the first and the last, or infinity."""
    try:
        for count, record in enumerate(job.run_rounds(max_round_count), 1):
            if record.is_certified:
                return count
    except NotCertifiedError:
        pass
    return math.inf
