"""Record what a cold start and two refreshes exchange, for payloads.py and shard_step.py.

python -m benchmarks.exchange.capture rounds.pickle --feature-bits 20
"""

import argparse
import pickle
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from benchmarks.exchange.certificate import RefreshJob, run_job
from benchmarks.exchange.workload import Window


class Capture(NamedTuple):
    """update, features and both duals are of one worker. limit_sums is by significant bits."""

    hour: int
    parameters: Any
    step: Any
    base: Any
    shard: Any
    update: bytes
    features: np.ndarray
    duals: tuple[np.ndarray, np.ndarray]
    limit_sums: dict[tuple[str, int], np.ndarray]


def sum_limits(job: RefreshJob, keys: list[int], bit_count: int) -> np.ndarray:
    """Return both classes' column sums of limits that are rounded down to bit_count bits."""
    sums = np.zeros((2, job.problem.feature_count), np.int64)
    for rows in map(job.blocks.get, keys):
        limit = int(rows.weights[0] * job.problem.scales.limit_scale)
        shift = max(0, limit.bit_length() - bit_count)
        is_negative = np.repeat(rows.labels == 0, np.diff(rows.binary_offsets)).astype(int)
        np.add.at(sums, (is_negative, rows.binary_indices), limit >> shift << shift)
    return sums


class CapturingJob(RefreshJob):
    captures: list[Capture]
    hour: int

    def _commit_results(self, parameters, steps, results) -> None:
        base, worker = self.head, len(self.solvers) - 1
        super()._commit_results(parameters, steps, results)
        keys, limit_sums = [item.key for item in steps[worker].selection], {}
        for bit_count in (3, 4, 8, 53) if parameters.is_statistics else ():
            limit_sums["worker", bit_count] = sum_limits(self, keys, bit_count)
            if not self.hour:
                limit_sums["shard", bit_count] = sum_limits(self, list(self.blocks), bit_count)
        is_touched = np.zeros(self.problem.feature_count, bool)
        for key in keys:
            is_touched[self.blocks[key].binary_indices] = True
        states = self.head.step, base.shards[0], self.head.shards[0]
        update, duals = results[worker].updates[0], (steps[worker].duals, results[worker].duals)
        features = np.flatnonzero(is_touched)
        self.captures.append(
            Capture(self.hour, parameters, *states, update, features, duals, limit_sums)
        )


def read_captures(path: Path) -> list[Capture]:
    return [Capture(*fields) for fields in pickle.loads(path.read_bytes())]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path)
    parser.add_argument("--feature-bits", type=int, default=20)
    parser.add_argument("--workers", type=int, default=64)
    parser.add_argument("--l1", type=float, default=0.0)
    parser.add_argument("--l2", type=float, default=10.0)
    parser.add_argument("--hours", type=int, default=2)
    arguments = parser.parse_args()
    window, job, captures = Window(arguments.feature_bits, arguments.workers), None, []
    for hour in range(arguments.hours + 1):
        job = window.create_job(job, CapturingJob, l1=arguments.l1, l2=arguments.l2)
        job.captures, job.hour = captures, hour
        run_job(job, f"hour={hour}", False)
        window.advance_hour()
    arguments.output.write_bytes(pickle.dumps(list(map(tuple, captures))))


if __name__ == "__main__":
    main()
