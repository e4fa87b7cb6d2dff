"""Train a fixed sample of objectives on hard inputs, and list the cases that do not certify.

    python -m benchmarks.hard_inputs --losses logistic squared

Cases are input x loss x penalty x intercept x row weights x worker count x passes per round.
"""

import argparse
import collections
import dataclasses
import itertools
import math
import multiprocessing
import os
import random
import statistics
import sys
from collections.abc import Callable, Sequence
from typing import NamedTuple
from unittest import mock

import numpy as np
from scipy import sparse

from benchmarks.in_process import InProcessJob
from benchmarks.matrices import convert_to_csr
from benchmarks.simulation import create_job, generate_partitions
from dualgap.errors import NotCertifiedError
from dualgap.model.objective import LOSSES, Objective
from dualgap.rows.matrices import create_rows
from dualgap.rows.sparse_rows import Rows, concatenate_rows
from dualgap.solver.controller import rules
from dualgap.solver.warmup import load_kernels
from dualgap.synthetic.generator import GeneratorSettings
from tests.solver.problems import compute_objective, generate_rows

# (l1, l2) in sum-loss units for rows of weight 1.
PENALTIES = {"l2": (0.0, 1.0), "both": (1.0, 1.0), "l1": (2.0, 0.0)}
WORKER_COUNTS = (1, 4, 16, 64)
DEFAULT_MAX_ROUND_COUNT = 5000


def generate_clicks(row_count: int, feature_count: int, seed: int = 0, **options) -> Rows:
    options = {"positive_rate": 0.2, "signal": 3.0} | options
    settings = GeneratorSettings(row_count, feature_count, 8, seed=seed, **options)
    return concatenate_rows(generate_partitions(settings))


def transform_rows(seed: int, transform_matrix: Callable[[np.ndarray], np.ndarray]) -> Rows:
    """Return 400 rows whose 30 columns are transformed after the labels are drawn."""
    rows = generate_rows("logistic", seed, is_weighted=False)
    matrix = transform_matrix(convert_to_csr(rows, 30).toarray())
    return create_rows(sparse.csr_array(matrix), rows.labels)


def generate_sorted_rows(seed: int) -> Rows:
    rows = generate_rows("logistic", seed, is_weighted=False)
    order = np.argsort(rows.labels, kind="stable")
    return create_rows(convert_to_csr(rows, 30)[order], rows.labels[order])


def generate_separable_rows(seed: int, scale: float) -> Rows:
    generator = np.random.default_rng(seed)
    matrix = generator.normal(size=(600, 20)) * (generator.random((600, 20)) < 0.3) * scale
    return create_rows(sparse.csr_array(matrix), (matrix @ generator.normal(size=20) > 0) * 1.0)


def generate_table(seed: int, has_timestamps: bool, row_count: int = 800) -> Rows:
    """Return the columns of an ordinary CSV file in their own units. Each affects the label."""
    generator = np.random.default_rng(seed)
    columns = [
        generator.integers(2000, 2025, row_count),  # Year.
        generator.normal(37.7, 0.1, row_count),  # Latitude.
        generator.normal(-122.4, 0.1, row_count),  # Longitude.
        generator.lognormal(13, 0.5, row_count).round(),  # Price.
        generator.poisson(2, row_count),
        *np.eye(5)[generator.integers(5, size=row_count)].T,
    ]
    if has_timestamps:
        columns.append(1.7e9 + np.sort(generator.integers(30 * 86400, size=row_count)))
    matrix = np.column_stack(columns)
    return create_rows(sparse.csr_array(matrix), draw_labels(generator, matrix))


def draw_labels(generator: np.random.Generator, factors: np.ndarray) -> np.ndarray:
    """Return 0/1 labels that every column of factors affects, whatever its unit."""
    standardized = (factors - factors.mean(0)) / factors.std(0)
    margins = standardized @ generator.normal(0, 0.5, factors.shape[1])
    return (margins + generator.logistic(size=len(margins)) > 0.5) * 1.0


def draw_small_columns(generator: np.random.Generator, row_count: int) -> np.ndarray:
    """Return a count, a measurement, an age, a year and a one-hot category."""
    return np.c_[
        generator.poisson(2, row_count),
        generator.normal(size=row_count),
        generator.integers(18, 80, row_count),
        generator.integers(2000, 2025, row_count),
        np.eye(5)[generator.integers(5, size=row_count)],
    ]


def generate_events(seed: int, unit: float, has_duration: bool, row_count: int = 800) -> Rows:
    """Return creation and update times, about 10 minutes apart in 30 days, in 1/unit seconds."""
    generator = np.random.default_rng(seed)
    small = draw_small_columns(generator, row_count)
    created = (unit * (1.7e9 + np.sort(generator.uniform(0, 30 * 86400, row_count)))).round()
    duration = generator.exponential(600 * unit, row_count).round()
    matrix = np.column_stack([small, created, created + duration, *[duration] * has_duration])
    return create_rows(matrix, draw_labels(generator, np.c_[small, created, duration]))


def generate_event_pairs(seed: int, pair_count: int, row_count: int = 800) -> Rows:
    """Return independent pairs of start and end times in seconds."""
    generator = np.random.default_rng(seed)
    starts = 1.7e9 + generator.integers(30 * 86400, size=(row_count, pair_count))
    durations = generator.exponential(600, starts.shape).round()
    return create_rows(np.c_[starts, starts + durations], draw_labels(generator, durations))


def generate_sentinels(seed: int, sentinel: float, pattern: str, row_count: int = 800) -> Rows:
    """Replace 5% of 4 columns: "independent" cells, the "same rows", or cells of "one class"."""
    generator = np.random.default_rng(seed)
    matrix = draw_small_columns(generator, row_count)
    labels = draw_labels(generator, matrix)
    is_missing = generator.random((row_count, 1 if pattern == "same rows" else 4)) < 0.05
    if pattern == "one class":
        is_missing[labels == 1] = False
    matrix[:, :4] = np.where(is_missing, sentinel, matrix[:, :4])
    return create_rows(matrix, labels)


def generate_partial_sentinels(
    seed: int, sentinel: float, fractions: tuple[float, float], overlap: float, row_count: int = 800
) -> Rows:
    """Select fractions of each class. In those rows, replace the fraction overlap of 4 columns."""
    generator = np.random.default_rng(seed)
    matrix = draw_small_columns(generator, row_count)
    labels = draw_labels(generator, matrix)
    is_selected = generator.random(row_count) < np.take(fractions, labels.astype(int))
    is_missing = is_selected[:, None] & (generator.random((row_count, 4)) < overlap)
    matrix[:, :4] = np.where(is_missing, sentinel, matrix[:, :4])
    return create_rows(matrix, labels)


def generate_constants(seed: int, row_count: int = 800) -> Rows:
    """Return a table with a constant column, a nearly constant one and two one-hot fields."""
    generator = np.random.default_rng([seed, 1])
    rows = generate_table(seed, True, row_count)
    constants = [2024, 1.7e12] * generator.normal(1, [0, 1e-6], (row_count, 2))
    months = np.eye(12)[generator.integers(12, size=row_count)]
    return create_rows(np.c_[convert_to_csr(rows, 11).toarray(), months, constants], rows.labels)


def generate_price_labels(seed: int, row_count: int = 800) -> Rows:
    """Return a table whose labels are prices. It needs squared loss and a gap in their unit."""
    matrix = convert_to_csr(generate_table(seed, False, row_count), 10).toarray()
    prices = matrix[:, 3] * (1 + 0.2 * matrix[:, 4]) + 3e4 * matrix[:, 5]
    noise = np.random.default_rng([seed, 1]).lognormal(0, 0.2, row_count)
    matrix[:, 3] = (matrix[:, 3] / 300 * noise).round()  # Area.
    return create_rows(matrix, prices + 1e5 * (matrix[:, 1] - 37.7))


def generate_amounts(seed: int, column_count: int, row_count: int = 800) -> Rows:
    """Return correlated amounts of money, whose medians range from 1e3 to 1e7."""
    generator = np.random.default_rng(seed)
    small = draw_small_columns(generator, row_count)
    amounts = generator.lognormal(0, 0.5, (row_count, column_count))
    labels = draw_labels(generator, np.c_[small, amounts[:, ::5]])
    amounts *= generator.lognormal(0, 0.5, (row_count, 1)) * np.logspace(3, 7, column_count)
    return create_rows(np.c_[small, amounts.round()], labels)


# Each function takes a seed and a worker count. Workers own consecutive rows, so the click rows
# are unmixed time-ordered partitions.
BASIC_INPUTS: dict[str, Callable[[int, int], Rows]] = {
    "200 time-ordered rows per worker": lambda seed, count: generate_clicks(200 * count, 60, seed),
    "far more features than rows": lambda seed, _: generate_clicks(200, 5_000, seed),
    "0.2% positives": lambda seed, _: generate_clicks(4000, 60, seed, positive_rate=0.002),
    "unit-norm rows": lambda seed, _: transform_rows(
        seed, lambda matrix: matrix / np.linalg.norm(matrix, axis=1, keepdims=True).clip(1e-9)
    ),
    "one class per worker": lambda seed, _: generate_sorted_rows(seed),
    "duplicate and constant columns": lambda seed, _: transform_rows(
        seed, lambda matrix: np.c_[matrix, matrix[:, ::3], np.full((len(matrix), 2), [1.0, 7.0])]
    ),
    "uncentered columns": lambda seed, _: transform_rows(seed, lambda matrix: matrix[:, -3:] + 100),
    "unscaled columns": lambda seed, _: transform_rows(
        seed, lambda matrix: matrix * np.logspace(-3, 3, 30)
    ),
    "separable rows scaled by 1000": lambda seed, _: generate_separable_rows(seed, 1000),
    "years, coordinates and prices": lambda seed, _: generate_table(seed, has_timestamps=False),
    "Unix timestamps": lambda seed, _: generate_table(seed, has_timestamps=True),
}
HARD_INPUTS = BASIC_INPUTS | {
    "two timestamps in seconds": lambda seed, _: generate_events(seed, 1, has_duration=False),
    "two timestamps in microseconds": lambda seed, _: generate_events(seed, 1e6, False),
    "start, end and duration in milliseconds": lambda seed, _: generate_events(seed, 1e3, True),
    "999999999 in independent cells": lambda seed, _: generate_sentinels(
        seed, 999999999, "independent"
    ),
    "999999999 in the same rows": lambda seed, _: generate_sentinels(seed, 999999999, "same rows"),
    "999999999 in one class": lambda seed, _: generate_sentinels(seed, 999999999, "one class"),
    "-9999 in the same rows": lambda seed, _: generate_sentinels(seed, -9999, "same rows"),
    "-9999 in one class": lambda seed, _: generate_sentinels(seed, -9999, "one class"),
    "999999999 in nearly the same rows": lambda seed, _: generate_partial_sentinels(
        seed, 999999999, (0.9, 0.02), 0.99
    ),
    "-9999 in overlapping rows of one class": lambda seed, _: generate_partial_sentinels(
        seed, -9999, (0.9, 0.0), 0.9
    ),
    "60 large columns": lambda seed, _: generate_amounts(seed, 60),
    "30 pairs of timestamps": lambda seed, _: generate_event_pairs(seed, 30),
    "150 large columns": lambda seed, _: generate_amounts(seed, 150, 2000),
    "constant columns and one-hot fields": lambda seed, _: generate_constants(seed),
}


class Case(NamedTuple):
    """Row weights range from 0.01 to 100. is_single_pass gives a small job a large job's rounds."""

    input_name: str
    loss: str
    penalty: str
    fit_intercept: bool = True
    is_weighted: bool = False
    worker_count: int = 4
    is_single_pass: bool = False
    seed: int = 0


def create_objective(rows: Rows, loss: str, penalty: str, fit_intercept: bool = True) -> Objective:
    l1, l2 = PENALTIES[penalty]
    return Objective(loss, l1 / rows.row_count, l2 / rows.row_count, fit_intercept)


def create_case_job(case: Case) -> tuple[InProcessJob, Rows]:
    rows = HARD_INPUTS[case.input_name](case.seed, case.worker_count)
    if case.is_weighted:
        weights = 10 ** np.random.default_rng(case.seed).uniform(-2, 2, rows.row_count)
        rows = dataclasses.replace(rows, weights=weights)
    objective = create_objective(rows, case.loss, case.penalty, case.fit_intercept)
    return create_job([rows], objective, case.worker_count), rows


def count_rounds(case: Case, max_round_count: int = DEFAULT_MAX_ROUND_COUNT) -> float:
    return count_verified_rounds(*create_case_job(case), case.is_single_pass, max_round_count)


def count_verified_rounds(
    job: InProcessJob, rows: Rows, is_single_pass: bool, max_round_count: int
) -> float:
    """Return the rounds to a certificate, or infinity. The bounds are checked against the rows."""
    max_pass_count = 1 if is_single_pass else rules._MAX_PASS_COUNT
    try:
        with mock.patch.object(rules, "_MAX_PASS_COUNT", max_pass_count):
            ((count, record),) = collections.deque(enumerate(job.run_rounds(max_round_count), 1), 1)
    except NotCertifiedError:
        return math.inf
    model = job.get_model(record.base)
    primal = compute_objective(rows, job.problem.objective, *model)
    assert job.best_dual <= primal <= record.bounds.primal, f"{job.problem} has a false bound"
    return count if record.is_certified else math.inf


def print_table(counts: dict[Case, float], field: str) -> None:
    """Print the median and the maximum for each value of field and each group of objectives."""
    groups = {
        "logistic, squared": lambda case: case.loss != "hinge",
        "hinge with L2": lambda case: case.loss == "hinge" and case.penalty != "l1",
        "hinge, L1 only": lambda case: case.loss == "hinge" and case.penalty == "l1",
    }
    print(f"| {field} | {' | '.join(groups)} |\n" + "|---" * (len(groups) + 1) + "|")
    for value in dict.fromkeys(getattr(case, field) for case in counts):
        cases = [case for case in counts if getattr(case, field) == value]
        columns = [[counts[case] for case in filter(test, cases)] for test in groups.values()]
        print(f"| {value} | {' | '.join(map(format_counts, columns))} |")
    print()


def format_counts(counts: Sequence[float]) -> str:
    return f"{statistics.median(counts):,.0f} ({max(counts):,.0f})" if counts else ""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1001, help="the solver was tuned on seed 0")
    parser.add_argument("--workers", type=int, nargs="+", default=WORKER_COUNTS)
    parser.add_argument("--losses", choices=LOSSES, nargs="+", default=LOSSES)
    parser.add_argument("--sample", type=int, default=300, help="the number of cases to run")
    parser.add_argument("--processes", type=int, default=min(8, os.cpu_count() or 1))
    arguments = parser.parse_args()
    flags = False, True
    axes = HARD_INPUTS, arguments.losses, PENALTIES, flags, flags, arguments.workers, flags
    cases = [Case(*values, arguments.seed) for values in itertools.product(*axes)]
    indices = random.Random(arguments.seed).sample(range(len(cases)), arguments.sample)
    cases = [cases[index] for index in sorted(indices)]
    load_kernels()
    with multiprocessing.Pool(arguments.processes) as pool:
        counts = dict(zip(cases, pool.map(count_rounds, cases, 1), strict=True))
    for field in ("input_name", "worker_count", "is_single_pass"):
        print_table(counts, field)
    failure_count = sum(count == math.inf for count in counts.values())
    for case in sorted(cases, key=counts.get, reverse=True)[: failure_count + 5]:
        print(counts[case], case)
    print(f"{failure_count} of {len(cases)} cases fail in {DEFAULT_MAX_ROUND_COUNT:,} rounds")
    sys.exit(failure_count > 0)


if __name__ == "__main__":
    main()
