"""The main job in miniature: hashed raw logs in a decaying window, in the in-process solver."""

import itertools
import math

import numpy as np

from benchmarks.in_process import InProcessJob
from dualgap.model.objective import Objective
from dualgap.rows.sparse_rows import Rows, concatenate_rows, slice_rows
from dualgap.rows.summary import merge_summaries, summarize_rows
from dualgap.solver.problem import create_problem
from dualgap.synthetic.log_kernels import hash_pairs
from dualgap.synthetic.raw_logs import LogSettings, Sample, count_file_rows

ROWS_PER_FEATURE, WINDOW_HOURS, HALF_LIFE_HOURS, COUNTER_COUNT = 7.8, 168, 72, 8


def hash_sample(sample: Sample, feature_count: int) -> np.ndarray:
    """Return a matrix of features, with one row for each row. The counters have the first ones."""
    columns = [
        hash_pairs(ids, np.full(len(ids), salt)) % (feature_count - COUNTER_COUNT) + COUNTER_COUNT
        for salt, ids in enumerate(sample.ids.values())
    ]
    return np.array(columns, np.int32).T


def generate_file(settings: LogSettings, feature_count: int, hour: int, index: int) -> Rows:
    count = count_file_rows(settings, hour, index)
    sample = Sample(settings, hour, index, np.arange(count))
    features = np.sort(hash_sample(sample, feature_count), axis=1)
    is_distinct = np.diff(features, axis=1, prepend=-1) != 0
    values = np.log1p(np.array(list(sample.counts.values()), np.float64).T)
    return Rows(
        np.r_[0, np.cumsum(is_distinct.sum(axis=1))],
        features[is_distinct],
        np.r_[0, np.cumsum((values != 0).sum(axis=1))],
        np.nonzero(values)[1].astype(np.int32),
        values[values != 0],
        sample.draw_labels()[0].astype(np.float64),
        np.full(count, 2.0 ** ((hour - WINDOW_HOURS + 1) / HALF_LIFE_HOURS)),
    )


class WindowJob(InProcessJob):
    """A job whose workers keep their rows from the previous one."""

    def __init__(self, problem, blocks, assignment, previous) -> None:
        self._kept_solvers = previous.solvers if previous else None
        super().__init__(problem, blocks, assignment, previous)

    def assign_blocks(self, assignment) -> None:
        self.solvers = self._kept_solvers or self.solvers
        super().assign_blocks(assignment)


class Window:
    """Each worker has one block of every hour."""

    def __init__(self, feature_bits: int, worker_count: int, seed: int = 0) -> None:
        self.feature_count, self.worker_count = 2**feature_bits, worker_count
        self.settings = LogSettings(int(ROWS_PER_FEATURE * self.feature_count), seed=seed)
        self.blocks, self.summaries, self.hour_count = {}, {}, 0
        for _ in range(WINDOW_HOURS):
            self.advance_hour()

    def advance_hour(self) -> None:
        hour, count = self.hour_count, self.worker_count
        rows = concatenate_rows(
            [
                generate_file(self.settings, self.feature_count, hour, index)
                for index in range(self.settings.files_per_hour)
            ]
        )
        self.summaries[hour] = summarize_rows(rows)
        self.summaries.pop(hour - WINDOW_HOURS, None)
        offsets = [rows.row_count * part // count for part in range(count + 1)]
        for worker, (start, stop) in enumerate(itertools.pairwise(offsets)):
            self.blocks[hour * count + worker] = slice_rows(rows, start, stop)
            self.blocks.pop((hour - WINDOW_HOURS) * count + worker, None)
        self.hour_count += 1

    def create_job(self, previous=None, job_type=WindowJob, loss="logistic", l1=0.0, l2=10.0):
        summary = merge_summaries(self.summaries.values())
        max_scale = math.pow(2, (self.hour_count - WINDOW_HOURS) / HALF_LIFE_HOURS)
        weight_sum = summary.weight_sum / max_scale
        objective = Objective(loss, l1 / weight_sum, l2 / weight_sum, True)
        problem = create_problem(
            objective,
            "anchored",
            1e-4,
            summary,
            self.feature_count,
            1,
            previous and previous.problem,
        )
        assignment = [[] for _ in range(self.worker_count)]
        for key in self.blocks:
            assignment[key % self.worker_count].append(key)
        return job_type(problem, self.blocks, assignment, previous)
