"""Print the warm-start table of docs/convergence.md, from the product's solver code.

    python -m benchmarks.warm_table

Rounds are counted as in round_table.py. Each cold start has the rows and penalties of its warm one.
"""

import argparse
import dataclasses
import itertools
import multiprocessing
import os

from benchmarks.round_table import (
    BLOCKS_PER_WORKER,
    CASES,
    WINDOW_LENGTH,
    Case,
    count_rounds,
    create_settings,
    create_simulation,
    format_counts,
    generate_windows,
)
from dualgap.solver.warmup import load_kernels

# The solver's constants were chosen on other seeds.
SEEDS = (7001, 7002, 7003)
# The workers and the blocks per worker of a single machine, which uses the opening.
SMALL_LAYOUT = 8, 160


def count_warm_rounds(run: tuple[int, tuple[int, int], Case, int]) -> list[float]:
    """Return the cold and warm rounds after a window step, and then after halving the penalties."""
    row_count, (worker_count, blocks_per_worker), case, seed = run
    settings = create_settings(case, row_count, partition_count=WINDOW_LENGTH, seed=seed)
    old_blocks, new_blocks = generate_windows(settings, worker_count, blocks_per_worker)
    first = create_simulation(case, old_blocks, worker_count)
    count_rounds(first)
    halved = dataclasses.replace(case, l1=case.l1 / 2, l2=case.l2 / 2)
    return [
        count_rounds(create_simulation(*change, worker_count, previous=previous))
        for change in ((case, new_blocks), (halved, old_blocks))
        for previous in (None, first)
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=2_000_000)
    parser.add_argument("--workers", type=int, default=400)
    parser.add_argument("--processes", type=int, default=min(8, os.cpu_count() or 1))
    arguments = parser.parse_args()
    layouts = (arguments.workers, BLOCKS_PER_WORKER), SMALL_LAYOUT
    load_kernels()
    print("| Workers | Problem | Window: cold | Window: warm | Penalties: cold | Penalties: warm |")
    print("|---" * 6 + "|")
    with multiprocessing.Pool(arguments.processes, maxtasksperchild=1) as pool:
        runs = itertools.product([arguments.rows], layouts, CASES, SEEDS)
        results = pool.imap(count_warm_rounds, runs)
        for (worker_count, _), case in itertools.product(layouts, CASES):
            cells = map(format_counts, zip(*itertools.islice(results, len(SEEDS)), strict=True))
            print(f"| {worker_count} | {case.name} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
