"""Counts the passes of hourly refreshes of the main job in miniature, in the in-process solver.

    python -m benchmarks.refreshes --feature-bits 17 --hours 336

The rows are hashed raw logs in a decaying window, with the target's rows per feature. The first
refresh has a peak hour. A slow worker visits hardly any row, and others evaluate its rows.
"""

import argparse
import collections
import itertools

import numpy as np

from benchmarks.in_process import InProcessJob, pack_blocks
from benchmarks.retrain.presets import HALF_LIFE_HOURS, WINDOW_HOURS
from dualgap.model.objective import Objective
from dualgap.rows.sparse_rows import Rows, concatenate_rows, slice_rows
from dualgap.rows.summary import RowSummary, merge_summaries, summarize_rows
from dualgap.solver.kernels.threads import Threads
from dualgap.solver.local.block_table import PackedBlock
from dualgap.solver.problem import create_problem
from dualgap.synthetic.log_kernels import hash_pairs
from dualgap.synthetic.raw_logs import LogSettings, Sample, count_file_rows
from dualgap.training.planning import DECAY_HEADROOM

ROWS_PER_FEATURE, COUNTER_COUNT, TARGET_GAP, MAX_PASS_COUNT = 7.8, 8, 1e-4, 100


def generate_file(settings: LogSettings, feature_count: int, hour: int, index: int) -> Rows:
    """The counters have the first features."""
    count = count_file_rows(settings, hour, index)
    sample = Sample(settings, hour, index, np.arange(count))
    columns = [
        hash_pairs(ids, np.full(count, salt)) % (feature_count - COUNTER_COUNT) + COUNTER_COUNT
        for salt, ids in enumerate(sample.ids.values())
    ]
    features = np.sort(np.array(columns, np.int32).T, axis=1)
    is_distinct = np.diff(features, axis=1, prepend=-1) != 0
    values = np.log1p(np.array(list(sample.counts.values()), np.float64).T)
    return Rows(
        np.r_[0, np.cumsum(is_distinct.sum(axis=1))],
        features[is_distinct],
        np.r_[0, np.cumsum((values != 0).sum(axis=1))],
        np.nonzero(values)[1].astype(np.int32),
        values[values != 0],
        sample.draw_labels()[0].astype(np.float64),
        np.full(count, compute_weight(hour)),
    )


def compute_weight(hour: int) -> float:
    return 2.0 ** ((hour - WINDOW_HOURS + 1) / HALF_LIFE_HOURS)


class Window:
    """Each worker has one block of every hour."""

    def __init__(self, feature_bits: int, worker_count: int, seed: int) -> None:
        self._feature_count, self._worker_count = 2**feature_bits, worker_count
        self._settings = LogSettings(int(ROWS_PER_FEATURE * self._feature_count), seed=seed)
        self._blocks: dict[int, Rows] = {}
        self._summaries: dict[int, RowSummary] = {}
        self._packed_blocks: dict[int, PackedBlock] = {}
        self._hour_count = 0
        for _ in range(WINDOW_HOURS):
            self.advance_hour()

    def advance_hour(self) -> None:
        hour, count, settings = self._hour_count, self._worker_count, self._settings
        indices = range(settings.files_per_hour)
        rows = concatenate_rows(
            [generate_file(settings, self._feature_count, hour, index) for index in indices]
        )
        self._summaries[hour] = summarize_rows(rows)
        self._summaries.pop(hour - WINDOW_HOURS, None)
        offsets = [rows.row_count * part // count for part in range(count + 1)]
        for worker, (start, stop) in enumerate(itertools.pairwise(offsets)):
            self._blocks[hour * count + worker] = slice_rows(rows, start, stop)
            for blocks in self._blocks, self._packed_blocks:
                blocks.pop((hour - WINDOW_HOURS) * count + worker, None)
        self._hour_count += 1

    def create_job(self, previous: InProcessJob | None, objective: Objective) -> InProcessJob:
        """objective has the penalties in sum-loss units, for a newest row of weight 1."""
        summary = merge_summaries(self._summaries.values())
        weight_sum = summary.weight_sum / compute_weight(self._hour_count - 1)
        problem = create_problem(
            Objective(objective.loss, objective.l1 / weight_sum, objective.l2 / weight_sum, True),
            "anchored",
            TARGET_GAP,
            summary,
            self._feature_count,
            1,
            previous.problem if previous else None,
            weight_headroom=DECAY_HEADROOM,
        )
        new = {key: rows for key, rows in self._blocks.items() if key not in self._packed_blocks}
        self._packed_blocks |= pack_blocks(new, Threads()) if new else {}
        count = self._worker_count
        assignment = [list(self._blocks)[worker::count] for worker in range(count)]
        return InProcessJob(
            problem, self._blocks, assignment, previous, packed_blocks=self._packed_blocks
        )


def run_job(job: InProcessJob, slow_count: int, generator: np.random.Generator) -> list[float]:
    """Return the gap after each pass, which is NaN if the pass has not evaluated all rows."""
    job.run_round()
    gaps: list[float] = []
    while job.certified is None and len(gaps) < MAX_PASS_COUNT:
        slow = generator.choice(len(job.solvers), slow_count, replace=False).tolist()
        record = job.run_round(slow=slow)
        gaps.append(np.nan if record.gap is None else record.gap)
    return gaps


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--feature-bits", type=int, default=17)
    parser.add_argument("--workers", type=int, default=64)
    parser.add_argument("--slow-workers", type=int, default=3, help="other ones in each pass")
    parser.add_argument("--hours", type=int, default=8)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--loss", default="logistic", choices=["logistic", "hinge", "squared"])
    parser.add_argument("--l1", type=float, default=0.0, help="times n")
    parser.add_argument("--l2", type=float, default=10.0, help="times n")
    arguments = parser.parse_args()
    window, job = Window(arguments.feature_bits, arguments.workers, arguments.seed), None
    objective = Objective(arguments.loss, arguments.l1, arguments.l2, True)
    generator, counts = np.random.default_rng(arguments.seed), collections.Counter[int]()
    for hour in range(arguments.hours + 1):
        job = window.create_job(job, objective)
        gaps = run_job(job, arguments.slow_workers, generator)
        counts[len(gaps)] += hour > 0
        listing = ",".join(f"{gap:.2e}" for gap in gaps[-4:])
        print(f"{hour=} passes={len(gaps)} gaps={listing} keeps_sums={job.problem.keeps_sums}")
        window.advance_hour()
    print("refreshes by their number of passes:", dict(sorted((+counts).items())))


if __name__ == "__main__":
    main()
