"""Print the table of docs/convergence.md for slow, absent and lost workers.

    python -m benchmarks.fault_table [--workers 100] [--cases 0 5] [--shards 4] [--warm]
    python -m benchmarks.fault_table --datasets DIRECTORY --workers 64

Rounds are counted as in round_table.py. As on a cluster, a model that is probably certified gets an
evaluation of all rows, and the statistics and repairs wait for every worker.
"""

import argparse
import dataclasses
import functools
import itertools
import math
import multiprocessing
import os
from collections.abc import Callable, Mapping
from pathlib import Path
from unittest import mock

import numpy as np

from benchmarks.in_process import InProcessJob
from benchmarks.round_table import (
    CASES,
    DATASET_CASES,
    MAX_ROUND_COUNT,
    Case,
    create_case_job,
    create_settings,
)
from benchmarks.simulation import count_rounds, generate_partitions
from dualgap.formats.readers import ReadOptions, list_partition_files, read_rows
from dualgap.rows.sparse_rows import Rows, concatenate_rows
from dualgap.solver.local import pass_runner
from dualgap.solver.parameters import StepKind
from dualgap.solver.steps import estimate_next_residuals
from dualgap.solver.warmup import load_kernels
from dualgap.synthetic.generator import PARTITION_KEYS

ROWS_PER_WORKER, FAULTY_FRACTION = 5000, 0.3
SPEED_SIGMA, SLOW_FRACTION, SLOWDOWN = 0.2, 0.05, 5
# Gives a pass enough kernel calls to end near any fraction of its rows.
CALL_ROWS = 128
# A model is evaluated if its estimated gap is at most this multiple of the target.
MAX_ESTIMATE_RATIO = 10
# Returns the fraction of its rows that each worker processes in the pass with the given number.
FaultPattern = Callable[[InProcessJob, int, np.random.Generator], np.ndarray]


def run_all_workers(job: InProcessJob, *_) -> np.ndarray:
    return np.ones(len(job.assignment))


def close_at_median(job: InProcessJob, _: int, generator: np.random.Generator) -> np.ndarray:
    count = len(job.assignment)
    speeds = generator.lognormal(0, SPEED_SIGMA, count)
    speeds[generator.choice(count, math.ceil(SLOW_FRACTION * count), replace=False)] /= SLOWDOWN
    return np.minimum(1, speeds / np.median(speeds))


def interrupt_same_workers(job: InProcessJob, number: int, _: np.random.Generator) -> np.ndarray:
    """The worst case of close_at_median: speeds never change, and no block moves."""
    return close_at_median(job, number, np.random.default_rng(0))


def omit_workers(job: InProcessJob, _: int, generator: np.random.Generator) -> np.ndarray:
    count = len(job.assignment)
    return 1.0 * (generator.permutation(count) >= round(FAULTY_FRACTION * count))


def lose_workers(job: InProcessJob, number: int, _: np.random.Generator) -> np.ndarray:
    """Some workers miss the first two passes, and then their blocks move to the others."""
    count = round(FAULTY_FRACTION * len(job.assignment))
    if number == 3:
        moved, kept = list(itertools.chain(*job.assignment[:count])), job.assignment[count:]
        extended = [[*keys, *moved[index :: len(kept)]] for index, keys in enumerate(kept)]
        job.assign_blocks([[]] * count + extended)
    return 1.0 * (np.arange(len(job.assignment)) >= count)


def restart_workers(job: InProcessJob, number: int, _: np.random.Generator) -> np.ndarray:
    if 2 <= number <= 5:
        job.restart_workers()
    return run_all_workers(job)


PATTERNS: dict[str, FaultPattern] = {
    "Undisturbed": run_all_workers,
    "Median": close_at_median,
    "Same speeds": interrupt_same_workers,
    "30% absent": omit_workers,
    "30% lost": lose_workers,
    "4 restarts": restart_workers,
}


def count_disturbed_rounds(
    job: InProcessJob, pattern: FaultPattern, seed: int = 0, max_round_count: int = MAX_ROUND_COUNT
) -> float:
    """Return the rounds to the first model whose gap meets the target, or infinity."""
    problem, generator = job.problem, np.random.default_rng(seed)
    job.run_round()
    # With these constants, a pass ends at the first kernel call at which its clock is 1.
    with mock.patch.multiple(pass_runner, _LAG_FACTOR=0.0, MIN_CALL_ROWS=CALL_ROWS):
        for number in range(1, max_round_count):
            fractions, state = pattern(job, number, generator), job.head.state
            if state.kind != StepKind.SOLVE:
                fractions = run_all_workers(job)
            estimate = sum(estimate_next_residuals(problem, state))
            is_near = fractions.min() < 1 and estimate <= MAX_ESTIMATE_RATIO * problem.target_gap
            if is_near and job.evaluate_gap() <= problem.target_gap:
                return number + 1
            clocks = {
                worker: create_clock(job, worker, fraction)
                for worker, fraction in enumerate(fractions)
                if 0 < fraction < 1
            }
            gap = job.run_round(np.flatnonzero(fractions == 0).tolist(), clocks=clocks).gap
            if gap is not None and gap <= problem.target_gap:
                return number + 1
    return math.inf


def create_clock(job: InProcessJob, worker: int, fraction: float) -> pass_runner.Clock:
    row_count = sum(job.blocks[key].row_count for key in job.assignment[worker])
    increase = pass_runner.choose_call_size(row_count, 1) / (fraction * max(1, row_count))
    return itertools.count(increase, increase).__next__


def load_partitions(arguments: argparse.Namespace, source: str | Path, case: Case) -> list[Rows]:
    if isinstance(source, Path):
        paths = list_partition_files([source])
        return [concatenate_rows(list(read_rows(path, ReadOptions()))) for path in paths]
    row_count = ROWS_PER_WORKER * arguments.workers
    settings = create_settings(case, row_count, partition_key=source, seed=arguments.seed)
    return generate_partitions(settings)


def create_table_row(arguments: argparse.Namespace, run: tuple[str | Path, Case]) -> str:
    source, case = run
    partitions: Mapping[int, Rows] = dict(enumerate(load_partitions(arguments, source, case)))
    options = {"worker_count": arguments.workers, "shard_count": arguments.shards}
    previous = None
    if arguments.warm:
        doubled = dataclasses.replace(case, l1=2 * case.l1, l2=2 * case.l2)
        count_rounds(previous := create_case_job(doubled, partitions, **options), MAX_ROUND_COUNT)
    counts = [
        count_disturbed_rounds(
            create_case_job(case, partitions, previous=previous, **options),
            pattern,
            arguments.seed,
            arguments.max_rounds,
        )
        for pattern in PATTERNS.values()
    ]
    return f"| {case.name} | {Path(source).name} | {' | '.join(map('{:g}'.format, counts))} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=100)
    parser.add_argument("--shards", type=int, default=1)
    parser.add_argument("--seed", type=int, default=8001, help="of the rows and of the faults")
    parser.add_argument("--cases", type=int, nargs="+", help="indices of round_table's problems")
    parser.add_argument("--keys", choices=PARTITION_KEYS, nargs="+", default=PARTITION_KEYS)
    parser.add_argument("--warm", action="store_true", help="start from twice the penalties")
    parser.add_argument("--max-rounds", type=int, default=MAX_ROUND_COUNT)
    parser.add_argument("--processes", type=int, default=min(8, os.cpu_count() or 1))
    parser.add_argument("--datasets", type=Path, help="train on these instead of generated rows")
    arguments = parser.parse_args()
    cases = DATASET_CASES if arguments.datasets else CASES
    cases = [cases[index] for index in arguments.cases or range(len(cases))]
    sources = sorted(arguments.datasets.iterdir()) if arguments.datasets else arguments.keys
    runs = [(source, case) for case in cases for source in sources]
    load_kernels()
    print(f"| Problem | Rows | {' | '.join(PATTERNS)} |\n" + "|---" * (2 + len(PATTERNS)) + "|")
    with multiprocessing.Pool(arguments.processes, maxtasksperchild=1) as pool:
        for row in pool.imap(functools.partial(create_table_row, arguments), runs):
            print(row, flush=True)


if __name__ == "__main__":
    main()
