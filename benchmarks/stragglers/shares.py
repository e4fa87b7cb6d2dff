"""Applies the leader's shares to modelled workers, and prints the slowest time of each attempt.

    python -m benchmarks.stragglers.shares --lasting 0.15 --transient 0.1

A worker's slowdown is lognormal, with a lasting part and a transient one that decays by
--correlation per attempt. Times are relative to the median worker. No pass is interrupted.
"""

import argparse

import numpy as np

from dualgap.scheduling.throughput import Throughput
from tests.scheduling.model import create_assignment, create_shares, create_table, load_targets

WORKER_COUNT, ATTEMPT_COUNT, SEED_COUNT = 100, 18, 20
# The parts of a full-size attempt, and the delay of a worker that has received blocks.
FIXED_SECONDS, PASS_SECONDS, RECEIVER_SECONDS = 1.1, 2.3, 0.7


def run_attempts(arguments: argparse.Namespace, seed: int) -> list[tuple[float, float]]:
    """Return the slowest time of each attempt, and the share of the blocks that moved before it."""
    generator, table = np.random.default_rng(seed), create_table([100] * 200)
    worker_ids, throughput = list(create_shares(WORKER_COUNT)), Throughput()
    assignment = create_assignment(table, create_shares(WORKER_COUNT))
    lasting, transient = generator.normal(size=(2, WORKER_COUNT))
    results = []
    for _ in range(ATTEMPT_COUNT):
        loads = load_targets(assignment, throughput.compute_shares(worker_ids))
        change = generator.normal(0, np.sqrt(1 - arguments.correlation**2), WORKER_COUNT)
        transient = arguments.correlation * transient + change
        slowdowns = np.exp(arguments.lasting * lasting + arguments.transient * transient)
        costs = np.array([assignment.get_costs()[key] for key in worker_ids])
        fixed_seconds = FIXED_SECONDS + RECEIVER_SECONDS * np.isin(worker_ids, list(loads))
        seconds = slowdowns * (fixed_seconds + PASS_SECONDS * costs / costs.mean()) * (costs > 0)
        full_seconds = FIXED_SECONDS + PASS_SECONDS
        samples = zip(worker_ids, full_seconds * slowdowns, costs, strict=True)
        if measured := {key: item for key, item, cost in samples if cost and key not in loads}:
            throughput.record_attempt(measured)
        results.append((seconds.max() / full_seconds, sum(map(len, loads.values())) / len(table)))
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--lasting", type=float, default=0.15)
    parser.add_argument("--transient", type=float, default=0.1)
    parser.add_argument("--correlation", type=float, default=0.5)
    arguments = parser.parse_args()
    runs = np.array([run_attempts(arguments, seed) for seed in range(SEED_COUNT)])
    for start in range(0, ATTEMPT_COUNT, 6):
        slowest, moved = runs[:, start : start + 6].mean(axis=(0, 1))
        print(f"attempts {start + 1}-{start + 6}: slowest={slowest:.2f} moved={moved:.2%}")


if __name__ == "__main__":
    main()
