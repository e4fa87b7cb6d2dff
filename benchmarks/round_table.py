"""Print the tables of docs/convergence.md and draw its plot, from the product's solver code.

    python -m benchmarks.round_table [--plot docs/convergence.svg]
    python -m benchmarks.round_table --datasets DIRECTORY --workers 4 64

Every exchange counts as a round: the statistics and the evaluation of the final model too.
Each subdirectory of DIRECTORY is a dataset, with one file per partition and labels 0 and 1.
"""

import argparse
import dataclasses
import functools
import itertools
import os
import statistics
from collections.abc import Mapping, Sequence
from multiprocessing.pool import Pool
from pathlib import Path

import numpy as np
from scipy.optimize import minimize
from scipy.special import expit

from benchmarks.in_process import InProcessJob
from benchmarks.matrices import convert_to_csr
from benchmarks.simulation import count_rounds, create_job, generate_partitions
from dualgap.formats.readers import ReadOptions, list_partition_files, read_rows
from dualgap.model.losses import Loss
from dualgap.model.objective import Objective
from dualgap.rows.sparse_rows import Rows, concatenate_rows
from dualgap.solver.warmup import load_kernels
from dualgap.synthetic.generator import PARTITION_KEYS, GeneratorSettings

# The solver's constants were chosen on seeds below 6,000.
SEEDS = (6001, 6002, 6003)
TARGET_GAP = 1e-4
BLOCKS_PER_WORKER = 64
MAX_ROUND_COUNT = 400
PLOTTED_ROUND_COUNT = 200


@dataclasses.dataclass(frozen=True)
class Case:
    """The penalties are in sum-loss units."""

    name: str
    loss: Loss
    l1: float
    l2: float
    target_round_count: int
    has_counter_column: bool = False


CASES = (
    Case("logistic, `l2*n` = 10", "logistic", 0, 10, 15),
    Case("logistic, `l2*n` = 100", "logistic", 0, 100, 15),
    Case("logistic, `l2*n` = 1", "logistic", 0, 1, 25),
    Case("logistic, `l1*n` = 4, `l2*n` = 0.1", "logistic", 4, 0.1, 25),
    Case("logistic, `l2*n` = 10, unscaled counter", "logistic", 0, 10, 20, True),
    Case("logistic, `l1*n` = 4", "logistic", 4, 0, 80),
    Case("elastic net, `l1*n` = `l2*n` = 10", "squared", 10, 10, 50),
    Case("lasso, `l1*n` = 20", "squared", 20, 0, 80),
    Case("hinge, `l2*n` = 10", "hinge", 0, 10, 120),
)
DATASET_CASES = (
    Case("logistic, `l2*n` = 10", "logistic", 0, 10, 15),
    Case("logistic, `l2*n` = 1", "logistic", 0, 1, 25),
    Case("logistic, `l1*n` = 1", "logistic", 1, 0, 80),
    Case("lasso, `l1*n` = 1", "squared", 1, 0, 80),
    Case("hinge, `l2*n` = 1", "hinge", 0, 1, 150),
)


def create_settings(case: Case, row_count: int, **options) -> GeneratorSettings:
    if case.loss == "hinge":  # By default the constant classifier is nearly optimal.
        options |= {"positive_rate": 0.2, "signal": 3.0}
    return GeneratorSettings(
        row_count,
        row_count // 80,
        has_counter_column=case.has_counter_column,
        is_regression=case.loss == "squared",
        **({"partition_count": 400} | options),
    )


def create_case_job(
    case: Case, partitions: Mapping[int, Rows], worker_count: int, **options
) -> InProcessJob:
    row_count = sum(rows.row_count for rows in partitions.values())
    objective = Objective(case.loss, case.l1 / row_count, case.l2 / row_count, True)
    options.setdefault("block_row_count", max(1, row_count // (worker_count * BLOCKS_PER_WORKER)))
    return create_job(partitions, objective, worker_count, target_gap=TARGET_GAP, **options)


def count_case_rounds(row_count: int, worker_count: int, case: Case, key: str, seed: int) -> float:
    partitions = generate_partitions(create_settings(case, row_count, partition_key=key, seed=seed))
    job = create_case_job(case, dict(enumerate(partitions)), worker_count)
    return count_rounds(job, MAX_ROUND_COUNT)


def count_dataset_rounds(run: tuple[Path, Case, int]) -> float:
    directory, case, worker_count = run
    paths = list_partition_files([directory])
    partitions = [concatenate_rows(list(read_rows(path, ReadOptions()))) for path in paths]
    job = create_case_job(case, dict(enumerate(partitions)), worker_count)
    return count_rounds(job, MAX_ROUND_COUNT)


def compute_lbfgs_bounds(rows: Rows, feature_count: int, l2: float) -> list[float]:
    """Return |gradient|^2 / (2 * l2 * n) after each evaluation of the logistic objective.

    The bound treats the intercept as penalized, which favors L-BFGS.
    """
    matrix, rate = convert_to_csr(rows, feature_count), rows.labels.mean()
    squares = np.r_[rows.row_count, matrix.power(2).sum(axis=0)]
    scales = 1 / np.sqrt(rate * (1 - rate) * squares + l2)
    bounds = []

    def evaluate_objective(scaled: np.ndarray) -> tuple[float, np.ndarray]:
        intercept, weights = np.split(scaled * scales, [1])
        margins = matrix @ weights + intercept + np.log(rate / (1 - rate))
        residuals = expit(margins) - rows.labels
        gradient = np.r_[residuals.sum(), matrix.T @ residuals + l2 * weights]
        bounds.append(gradient @ gradient / (2 * l2 * rows.row_count))
        loss = np.logaddexp(0, margins).sum() - margins @ rows.labels
        return loss + l2 / 2 * weights @ weights, gradient * scales

    options = {"maxfun": PLOTTED_ROUND_COUNT, "ftol": 0, "gtol": 0}
    minimize(
        evaluate_objective, np.zeros(len(scales)), jac=True, method="L-BFGS-B", options=options
    )
    return bounds[: PLOTTED_ROUND_COUNT - 1]


def compute_gap_curve(row_count: int, worker_count: int, method: str) -> np.ndarray:
    """Return the best gap from round 2 on, up to a certificate. Round 1 computes column sums."""
    case = CASES[0]
    settings = create_settings(case, row_count, seed=SEEDS[0])
    partitions = generate_partitions(settings)
    if method == "L-BFGS":
        rows = concatenate_rows(partitions)
        gaps = compute_lbfgs_bounds(rows, settings.feature_count, case.l2)
    else:
        job = create_case_job(case, dict(enumerate(partitions)), worker_count, method=method)
        gaps = [record.gap for record in job.run_rounds(PLOTTED_ROUND_COUNT - 1)][1:]
    best_gaps = np.minimum.accumulate(gaps)
    return best_gaps[: np.count_nonzero(best_gaps > TARGET_GAP) + 1]


def draw_plot(path: Path, title: str, curves: dict[str, np.ndarray]) -> None:
    import matplotlib
    from matplotlib.figure import Figure

    figure = Figure(figsize=(7, 4), layout="constrained")
    axes = figure.subplots()
    for label, gaps in curves.items():
        axes.semilogy(np.arange(len(gaps)) + 2, gaps, label=label)
    axes.axhline(TARGET_GAP, color="gray", linestyle=":")
    axes.set(xlabel="round", ylabel="certified gap", title=title, xlim=(0, None), ylim=(5e-5, 1))
    axes.legend()
    with matplotlib.rc_context({"svg.fonttype": "none", "svg.hashsalt": "dualgap"}):
        figure.savefig(path, metadata={"Date": None})


def format_counts(counts: Sequence[float]) -> str:
    return ", ".join(f"{count:g}" for count in counts)


def print_generated_table(
    pool: Pool, row_count: int, worker_count: int, seeds: Sequence[int]
) -> None:
    print(f"| Problem | Target | Median | {' | '.join(f'By {key}' for key in PARTITION_KEYS)} |")
    print("|---" * (3 + len(PARTITION_KEYS)) + "|")
    for case in CASES:
        function = functools.partial(count_case_rounds, row_count, worker_count, case)
        counts = pool.starmap(function, itertools.product(PARTITION_KEYS, seeds), 1)
        cells = " | ".join(map(format_counts, np.reshape(counts, (-1, len(seeds))).tolist()))
        median = statistics.median(counts)
        print(f"| {case.name} | {case.target_round_count} | {median:g} | {cells} |", flush=True)


def print_dataset_table(pool: Pool, directory: Path, worker_counts: Sequence[int]) -> None:
    datasets = sorted(directory.iterdir())
    print(f"| Dataset | {' | '.join(case.name for case in DATASET_CASES)} |")
    print("|---" * (1 + len(DATASET_CASES)) + "|")
    print(f"| Target | {' | '.join(str(case.target_round_count) for case in DATASET_CASES)} |")
    runs = itertools.product(datasets, DATASET_CASES, worker_counts)
    counts = pool.imap(count_dataset_rounds, runs)
    for dataset in datasets:
        cells = (format_counts([next(counts) for _ in worker_counts]) for _ in DATASET_CASES)
        print(f"| {dataset.name} | {' | '.join(cells)} |", flush=True)


def compare_methods(pool: Pool, row_count: int, worker_count: int, path: Path) -> None:
    labels = {
        "anchored": "dualgap (anchored CoCoA+)",
        "L-BFGS": "diagonally preconditioned L-BFGS",
        "cocoa+": "textbook CoCoA+",
    }
    results = pool.map(functools.partial(compute_gap_curve, row_count, worker_count), labels)
    curves = dict(zip(labels.values(), results, strict=True))
    for label, gaps in curves.items():
        print(f"{label}: gap {gaps[-1]:.1e} after {len(gaps) + 1} rounds")
    draw_plot(path, f"Logistic loss, l2*n = 10, {row_count:,} rows, {worker_count} workers", curves)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=2_000_000)
    parser.add_argument("--workers", type=int, nargs="+", default=[400])
    parser.add_argument("--seeds", type=int, nargs="+", default=SEEDS)
    parser.add_argument("--processes", type=int, default=min(8, os.cpu_count() or 1))
    parser.add_argument("--datasets", type=Path, help="train on these instead of generated rows")
    parser.add_argument("--plot", type=Path, help="write this SVG file instead of a table")
    arguments = parser.parse_args()
    load_kernels()
    with Pool(arguments.processes, maxtasksperchild=1) as pool:
        if arguments.datasets:
            print_dataset_table(pool, arguments.datasets, arguments.workers)
        elif arguments.plot:
            compare_methods(pool, arguments.rows, arguments.workers[0], arguments.plot)
        else:
            for worker_count in arguments.workers:
                print_generated_table(pool, arguments.rows, worker_count, arguments.seeds)


if __name__ == "__main__":
    main()
