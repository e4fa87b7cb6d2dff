"""Print the warm-start table of docs/convergence.md, from the product's solver code.

    python -m benchmarks.warm_table

Rounds are counted as in round_table.py. Each cold start has the rows and penalties of its warm one.
"""

import argparse
import dataclasses
import functools
import itertools
import multiprocessing
import os

from benchmarks.round_table import (
    BLOCKS_PER_WORKER,
    CASES,
    MAX_ROUND_COUNT,
    Case,
    create_case_job,
    create_settings,
    format_counts,
)
from benchmarks.simulation import count_rounds, generate_partitions
from dualgap.solver.warmup import load_kernels

# The solver's constants were chosen on other seeds.
SEEDS = (7001, 7002, 7003)
WINDOW_LENGTH, WINDOW_STEP = 96, 4


def count_warm_rounds(run: tuple[int, int, Case, int]) -> list[float]:
    """Return the cold and warm rounds after a window step, and then after halving the penalties."""
    row_count, worker_count, case, seed = run
    settings = create_settings(case, row_count, partition_count=WINDOW_LENGTH, seed=seed)
    partitions = list(enumerate(generate_partitions(settings, WINDOW_STEP)))
    old_window, new_window = dict(partitions[:-WINDOW_STEP]), dict(partitions[WINDOW_STEP:])
    # A warm start needs the same blocks of the partitions that it keeps.
    block_row_count = max(1, row_count // (worker_count * BLOCKS_PER_WORKER))
    create_job = functools.partial(
        create_case_job, worker_count=worker_count, block_row_count=block_row_count
    )
    first = create_job(case, old_window)
    count_rounds(first, MAX_ROUND_COUNT)
    halved = dataclasses.replace(case, l1=case.l1 / 2, l2=case.l2 / 2)
    return [
        count_rounds(create_job(*change, previous=previous), MAX_ROUND_COUNT)
        for change in ((case, new_window), (halved, old_window))
        for previous in (None, first)
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=2_000_000)
    parser.add_argument("--workers", type=int, nargs="+", default=[400, 8])
    parser.add_argument("--seeds", type=int, nargs="+", default=SEEDS)
    parser.add_argument("--processes", type=int, default=min(8, os.cpu_count() or 1))
    arguments = parser.parse_args()
    load_kernels()
    print("| Workers | Problem | Window: cold | Window: warm | Penalties: cold | Penalties: warm |")
    print("|---" * 6 + "|")
    with multiprocessing.Pool(arguments.processes, maxtasksperchild=1) as pool:
        runs = itertools.product([arguments.rows], arguments.workers, CASES, arguments.seeds)
        results = pool.imap(count_warm_rounds, runs)
        for worker_count, case in itertools.product(arguments.workers, CASES):
            counts = itertools.islice(results, len(arguments.seeds))
            cells = map(format_counts, zip(*counts, strict=True))
            print(f"| {worker_count} | {case.name} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
