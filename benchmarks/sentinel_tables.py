"""Train on random tables with sentinels, zeros and corrupt rows, and list those that fail.

python -m benchmarks.sentinel_tables
"""

import argparse
import math
import multiprocessing
import os
from functools import partial

import numpy as np

from benchmarks.hard_inputs import (
    DEFAULT_MAX_ROUND_COUNT,
    PENALTIES,
    count_verified_rounds,
    create_objective,
    format_counts,
)
from benchmarks.simulation import create_job
from dualgap.model.objective import LOSSES
from dualgap.rows.matrices import create_rows
from dualgap.rows.sparse_rows import Rows
from dualgap.solver.warmup import load_kernels

SENTINELS = -999, -9999, 99999, 999999999, 2**31 - 1, -(2**31), 9999999999, 0


def generate_table(generator: np.random.Generator, row_count: int, column_count: int) -> Rows:
    factors = generator.normal(size=(row_count, column_count))
    margins = factors @ generator.normal(0, 1.5 / math.sqrt(column_count), column_count)
    labels = margins + generator.logistic(size=row_count) > generator.choice([0, 3.5])
    labels[:2] = False, True
    start_times = 1.7e9 + generator.integers(3_000_000, size=(row_count, 1))
    kinds = [
        factors,
        factors > 0.5,
        (40 + 12 * factors).round(),  # Age.
        (2012 + 5 * factors).round(),  # Year.
        40.7 + 0.05 * factors,  # Latitude.
        np.exp(9 + factors).round(2),  # Price.
        np.exp(1 + 1.5 * factors).round(),  # Counter.
        start_times + (600 * np.exp(factors)).round(),
    ]
    matrix = np.choose(generator.integers(len(kinds), size=column_count), kinds)
    corrupt_matrix = 1e6 * matrix
    for _ in range(generator.integers(1, 4)):
        fraction, overlap = (
            generator.choice([0.002, 0.01, 0.1, 0.6]),
            generator.choice([0.5, 0.9, 0.99, 1]),
        )
        class_factors = generator.permutation([1, generator.choice([1, 1, 0.02, 0])])
        replacement = generator.choice(SENTINELS)
        if generator.random() < 0.2:
            fraction, replacement = 4 / row_count, corrupt_matrix
        is_row = generator.random(row_count) < fraction * class_factors[labels.astype(int)]
        is_column = generator.permutation(column_count) <= generator.integers(
            max(8, column_count // 2)
        )
        is_cell = np.outer(is_row, is_column) & (generator.random(matrix.shape) < overlap)
        matrix = np.where(is_cell, replacement, matrix)
    weights = 10 ** generator.uniform(-1, 1, row_count) if generator.random() < 0.3 else None
    return create_rows(matrix, labels * 1.0, weights)


def count_table_rounds(arguments: argparse.Namespace, seed: int) -> tuple[str, float]:
    generator = np.random.default_rng(seed)
    rows = generate_table(generator, *map(generator.choice, (arguments.rows, arguments.columns)))
    loss, penalty = str(generator.choice(LOSSES)), generator.choice([*PENALTIES])
    objective = create_objective(rows, loss, penalty, bool(generator.random() < 0.75))
    job = create_job([rows], objective, int(generator.choice([1, 4, 16])))
    count = count_verified_rounds(job, rows, generator.random() < 0.5, arguments.max_rounds)
    if count == math.inf:
        print(f"seed {seed} is uncertified: {objective}", flush=True)
    return loss, count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=10_000)
    parser.add_argument("--count", type=int, default=1000)
    parser.add_argument("--rows", type=int, nargs="+", default=[300, 1000, 4000])
    parser.add_argument("--columns", type=int, nargs="+", default=[3, 6, 10, 20])
    parser.add_argument("--max-rounds", type=int, default=DEFAULT_MAX_ROUND_COUNT)
    parser.add_argument("--processes", type=int, default=min(8, os.cpu_count() or 1))
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.count)
    load_kernels()
    with multiprocessing.Pool(arguments.processes) as pool:
        results = pool.map(partial(count_table_rounds, arguments), seeds, 1)
    print("| Loss | Certified | Median (maximum) rounds |\n|---|---|---|")
    for loss in LOSSES:
        counts = [count for result_loss, count in results if result_loss == loss]
        certified = [count for count in counts if count < math.inf]
        print(f"| {loss} | {len(certified)} of {len(counts)} | {format_counts(certified)} |")


if __name__ == "__main__":
    main()
