"""Compares warm refreshes with cold jobs on the same rows, on a seeded family of hourly logs.

    python -m benchmarks.warm_bound --seeds 1000 1300

A seed draws the objective, the layout, the columns and an event in one hour. A refresh
meets the bound if it takes at most 1.2 times the rounds of the cold job, plus 2. Jobs have the
default gap, and rounds are counted as in round_table.py.
"""

import argparse
import math
import multiprocessing
import os
import statistics
from collections.abc import Mapping, Sequence
from typing import NamedTuple
from unittest import mock

import numpy as np
from scipy import sparse
from scipy.special import expit

from benchmarks.in_process import InProcessJob, pack_blocks
from benchmarks.simulation import count_rounds
from dualgap.model.losses import Loss
from dualgap.model.objective import Objective
from dualgap.protocol.default_gap import NOMINAL_GAP, compute_default_gap
from dualgap.rows.matrices import create_rows
from dualgap.rows.sparse_rows import Rows, slice_rows
from dualgap.rows.summary import merge_summaries, summarize_rows
from dualgap.solver.certificate.bounds import estimate_rounding_error
from dualgap.solver.kernels.threads import ONE_THREAD
from dualgap.solver.local import windows
from dualgap.solver.problem import Problem, create_problem
from dualgap.solver.warmup import load_kernels
from tests.solver.streamed_blocks import scale_window_sizes, stream_blocks

# The loss, and the factors of the penalty in l1 and in l2.
OBJECTIVES: dict[str, tuple[Loss, float, float]] = {
    "logistic L2": ("logistic", 0, 1),
    "logistic L1": ("logistic", 1, 0),
    "logistic elastic net": ("logistic", 1, 1),
    "ridge": ("squared", 0, 1),
    "lasso": ("squared", 1, 0),
    "hinge": ("hinge", 0, 1),
}
EVENTS = "none", "flash sale", "replaced ids", "bots", "lost clicks"
# The last field is a list of tags. Each field has a second range of ids, which only events use.
CARDINALITIES = np.array([24, 5, 40, 300, 2000, 20_000, 500])
FIELD_STARTS = 2 * (CARDINALITIES.cumsum() - CARDINALITIES)
ID_COUNT = 2 * int(CARDINALITIES.sum())
COUNTER_COUNT, MAX_TAG_COUNT, MAX_ROUND_COUNT = 2, 8, 400


class Scenario(NamedTuple):
    """The event affects event_fraction of the rows of the new hour, or of the one that expires.

    A flash sale and bots also multiply its rows by event_growth. penalty is in sum-loss units.
    weight_spread is the deviation of the logarithm of the row weights, which are integers.
    """

    seed: int
    objective: str
    event: str
    click_rate: float
    event_fraction: float
    event_growth: int
    is_event_new: bool
    penalty: float
    hour_count: int
    row_count: int
    worker_count: int
    weight_spread: float
    counter_scale: int
    has_lists: bool
    has_revenue: bool
    is_streamed: bool


CHOICES = {
    "event_fraction": (0.3, 0.7, 0.95),
    "event_growth": (1, 3, 10),
    "is_event_new": (True, True, True, False),
    "penalty": (1.0, 3.0, 10.0),
    "hour_count": (12, 24, 48),
    "row_count": (48_000, 144_000),
    "worker_count": (1, 4, 16),
    "weight_spread": (0.0, 0.8, 1.5),
    "counter_scale": (0, 0, 3, 1000),
    "has_lists": (False, True),
    "has_revenue": (False, True),
    "is_streamed": (False, False, True),
}


def draw_scenario(seed: int) -> Scenario:
    """Any 30 consecutive seeds have each pair of an objective and an event."""
    generator, objective = np.random.default_rng(seed), list(OBJECTIVES)[seed % len(OBJECTIVES)]
    # With rare clicks, the constant classifier is optimal for hinge loss.
    click_rates = (0.1, 0.3) if objective == "hinge" else (0.001, 0.02, 0.1)
    choices = CHOICES | {"click_rate": click_rates}
    fields = {name: generator.choice(values).item() for name, values in choices.items()}
    return Scenario(seed, objective, EVENTS[seed % len(EVENTS)], **fields)


def generate_hour(scenario: Scenario, hour: int) -> Rows:
    generator = np.random.default_rng([scenario.seed, 1, hour])
    event = scenario.event if hour == scenario.hour_count * scenario.is_event_new else "none"
    count = scenario.row_count // scenario.hour_count
    count *= scenario.event_growth if event in ("flash sale", "bots") else 1
    is_affected = generator.random(count) < scenario.event_fraction
    fields = np.minimum(np.arange(len(CARDINALITIES) - 1 + MAX_TAG_COUNT), len(CARDINALITIES) - 1)
    sizes = CARDINALITIES[fields]
    ids = ((sizes + 1) ** generator.random((count, len(fields)))).astype(int) - 1
    ids[:, 0] = hour % 24
    tag_counts = generator.integers(MAX_TAG_COUNT + 1, size=(count, 1)) * scenario.has_lists
    is_present = np.arange(len(fields)) < len(CARDINALITIES) - 1 + tag_counts
    true_weights = np.random.default_rng([scenario.seed, 0]).normal(0, 0.35, ID_COUNT)
    margins = (true_weights[ids + FIELD_STARTS[fields]] * is_present).sum(axis=1)
    activity = generator.lognormal(0, 1.2, (count, COUNTER_COUNT))
    counters = np.floor(scenario.counter_scale * activity)
    margins += np.log1p(activity) @ [0.1, -0.1] + math.log(scenario.click_rate)
    if event == "flash sale":
        ids[is_affected, 2:4], margins = sizes[2:4], margins + 2 * is_affected
    elif event == "replaced ids":
        ids[is_affected, 2:5] += sizes[2:5]
    elif event == "bots":
        ids[is_affected, 4:6] = sizes[4:6] + generator.integers(5, size=(is_affected.sum(), 1))
        margins[is_affected] = 1.0
    elif event == "lost clicks":
        margins[is_affected] = -np.inf
    labels = (generator.random(count) < expit(margins)).astype(float)
    if scenario.has_revenue and OBJECTIVES[scenario.objective][0] == "squared":
        labels *= generator.lognormal(0, 1, count)
    entries = np.nonzero(is_present)[0], (ids + FIELD_STARTS[fields])[is_present]
    matrix = sparse.csr_array((np.ones(is_present.sum()), entries), (count, ID_COUNT)).sign()
    weights = np.ceil(generator.lognormal(0, scenario.weight_spread, count))
    return create_rows(sparse.hstack([matrix, sparse.csr_array(counters)]), labels, weights)


def create_window_job(
    scenario: Scenario, hours: Mapping[int, Rows], previous: InProcessJob | None = None
) -> InProcessJob:
    """Each worker has one block of every hour, and each hour a dictionary of its own."""
    summary = merge_summaries(list(map(summarize_rows, hours.values())))
    loss, l1, l2 = OBJECTIVES[scenario.objective]
    penalty = scenario.penalty / summary.weight_sum
    objective = Objective(loss, l1 * penalty, l2 * penalty, True)

    def create_problem_for_gap(gap: float) -> Problem:
        last = previous.problem if previous else None
        return create_problem(
            objective, "anchored", gap, summary, ID_COUNT + COUNTER_COUNT, 1, last
        )

    problem = create_problem_for_gap(NOMINAL_GAP)
    error = estimate_rounding_error(problem, problem.constant_loss)
    gap = compute_default_gap(problem.constant_loss, error)
    count, blocks, packed = scenario.worker_count, {}, {}
    for hour, rows in hours.items():
        offsets = [rows.row_count * worker // count for worker in range(count + 1)]
        parts = {hour * count + i: slice_rows(rows, *offsets[i : i + 2]) for i in range(count)}
        blocks |= parts
        packed |= pack_blocks(parts, ONE_THREAD)
    for key in blocks if scenario.is_streamed else ():
        stream_blocks(packed, [key], [])
    assignment = [list(blocks)[worker::count] for worker in range(count)]
    problem = create_problem_for_gap(gap)
    return InProcessJob(problem, blocks, assignment, previous, packed_blocks=packed)


def count_job_rounds(job: InProcessJob, max_round_count: int = MAX_ROUND_COUNT) -> float:
    with mock.patch.multiple(windows, **scale_window_sizes(job.packed_blocks.values())):
        return count_rounds(job, max_round_count)


def count_scenario_rounds(scenario: Scenario) -> tuple[float, float]:
    """Return the rounds of the cold job and of the warm one, after the window has moved."""
    hours = {hour: generate_hour(scenario, hour) for hour in range(scenario.hour_count + 1)}
    previous = create_window_job(scenario, dict(list(hours.items())[:-1]))
    count_job_rounds(previous)
    del hours[0]
    cold, warm = (create_window_job(scenario, hours, start) for start in (None, previous))
    return count_job_rounds(cold), count_job_rounds(warm)


def compute_round_bound(cold_count: float) -> float:
    return 1.2 * cold_count + 2


def format_group(name: str, counts: Sequence[tuple[float, float]]) -> str:
    """A job without a certificate counts as MAX_ROUND_COUNT rounds."""
    colds, warms = np.minimum(counts, MAX_ROUND_COUNT).T
    means = " | ".join(f"{statistics.geometric_mean(item):.1f}" for item in (colds, warms))
    ratios = warms / [compute_round_bound(count) for count in colds]
    return f"| {name} | {len(counts)} | {means} | {(ratios > 1).sum()} | {ratios.max():.2f} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs=2, default=(1000, 1300), help="start and stop")
    parser.add_argument("--processes", type=int, default=min(8, os.cpu_count() or 1))
    arguments = parser.parse_args()
    load_kernels()
    scenarios = [draw_scenario(seed) for seed in range(*arguments.seeds)]
    with multiprocessing.Pool(arguments.processes) as pool:
        results = dict(zip(scenarios, pool.map(count_scenario_rounds, scenarios, 1), strict=True))
    for scenario, (cold_count, warm_count) in results.items():
        if warm_count > compute_round_bound(cold_count):
            print(f"{cold_count=} {warm_count=} {scenario}")
    print("| Scenarios | Count | Cold | Warm | Above the bound | Largest warm / bound |")
    print("|---" * 6 + "|")
    for name in *OBJECTIVES, *EVENTS:
        if counts := [item for key, item in results.items() if name in (key.objective, key.event)]:
            print(format_group(name, counts))
    print(format_group("all", list(results.values())))


if __name__ == "__main__":
    main()
