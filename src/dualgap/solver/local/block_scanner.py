"""Runs the kernels of scans.py over whole blocks, on all threads, until a time limit."""

import threading
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

from dualgap.solver.certificate.row_sums import SUM_COUNT
from dualgap.solver.dense.algebra import compute_factor
from dualgap.solver.kernels.arrays import Floats, Integers
from dualgap.solver.kernels.fixed_point import VALUED_LIMB_COUNT
from dualgap.solver.local.batches import RUN_SHIFT, RowSettings
from dualgap.solver.local.matrix import PRIVATE_COUNT, BlockSelection, LocalMatrix
from dualgap.solver.local.pass_runner import Clock, choose_call_size, list_runs
from dualgap.solver.local.scans import (
    Scan,
    SparseSums,
    StatisticsSettings,
    add_slack_factor,
    add_square_sums,
    add_statistics,
    evaluate_rows,
)
from dualgap.solver.parameters import DualRepair
from dualgap.solver.problem import Problem

# A kernel call processes a group of whole blocks, in runs of this length.
_MIN_GROUP_ROWS, _RUN_LENGTH = 4096, 256
# A scan that lags its clock by this much will not finish in time, so others take over at once.
_MAX_LAG = 0.2
NO_WEIGHTS = np.zeros((0, 1))


def never_expire() -> float:
    return 0.0


class Statistics(NamedTuple):
    """The sums of add_statistics that have a fixed size."""

    dense_sums: Integers
    factor: Floats
    row_sums: Floats


class BlockScanner:
    """A scan processes blocks in order, and at least one. It returns how many it has completed."""

    def __init__(
        self,
        matrix: LocalMatrix,
        selection: Sequence[BlockSelection],
        settings: RowSettings,
        dense_weights: Floats,
        sparse_weights: Floats = NO_WEIGHTS,
    ) -> None:
        self.table = table = matrix.create_table(selection)
        self._matrix, self._selection = matrix, selection
        group_size = max(
            _MIN_GROUP_ROWS, choose_call_size(int(table.first_rows[-1]), matrix.threads.count)
        )
        # A group has blocks that are all retired or all current.
        keys = np.stack(
            [table.first_rows[:-1] // group_size, [item.is_retired for item in selection]]
        )
        self._starts = [
            *np.flatnonzero(np.diff(keys, prepend=-1).any(axis=0)).tolist(),
            len(selection),
        ]
        self._thread_count = max(1, min(matrix.threads.count, len(self._starts) - 1))
        settings = settings._replace(is_shared=self._thread_count > 1)
        self._scan = Scan(
            settings, table, np.zeros(0, np.int64), _RUN_LENGTH, dense_weights, sparse_weights
        )

    def evaluate_rows(
        self, repair: DualRepair, duals: Integers, clock: Clock
    ) -> tuple[int, Floats]:
        sums = [np.zeros(SUM_COUNT) for _ in range(self._thread_count)]
        count = self._scan_blocks(
            lambda thread, scan, _: evaluate_rows(scan, repair, duals, sums[thread]), clock
        )
        return count, np.sum(sums, axis=0)

    def compute_slack_factor(self, duals: Integers) -> Floats:
        size = len(self._scan.dense_weights)
        factors = np.zeros((self._thread_count, size, size))
        self._scan_blocks(
            lambda thread, scan, _: add_slack_factor(scan, duals, factors[thread]), never_expire
        )
        return compute_factor(*factors)

    def add_square_sums(self, square_sums: Floats) -> float:
        """Add S_kj by number, or subtract that of retired blocks. Return the change of weight."""
        square_sums = square_sums[: self._matrix.numbering.count]
        frequent, weights = (
            np.zeros((self._thread_count, len(square_sums[:PRIVATE_COUNT]))),
            [],
        )
        self._scan_blocks(
            lambda thread, scan, sign: weights.append(
                add_square_sums(scan, sign, frequent[thread], square_sums)
            ),
            never_expire,
        )
        square_sums[:PRIVATE_COUNT] += frequent.sum(axis=0)
        return sum(weights)

    def add_statistics(
        self,
        problem: Problem,
        dual_factor: float,
        quantum: int,
        duals: Integers,
        sums: SparseSums,
        clock: Clock,
    ) -> tuple[int, Statistics]:
        """Change duals as scans.add_statistics does, and add the sparse columns to sums."""
        scales, count, size = problem.scales, PRIVATE_COUNT, problem.dense_count
        dense_scales = np.array(scales.dense).reshape(-1, 2)
        shift = problem.starting_margin_shift
        settings = StatisticsSettings(
            1.0, dual_factor, float(quantum), shift, scales.sparse, scales.squares, dense_scales
        )
        frequent = [
            SparseSums(*(np.zeros(item[:count].shape, np.int64) for item in sums))
            for _ in range(self._thread_count)
        ]
        parts = [
            Statistics(
                np.zeros((VALUED_LIMB_COUNT, size), np.int64),
                np.zeros((size, size)),
                np.zeros(SUM_COUNT),
            )
            for _ in frequent
        ]

        def add_rows(thread: int, scan: Scan, sign: float) -> None:
            add_statistics(
                scan, settings._replace(sign=sign), duals, frequent[thread], sums, *parts[thread]
            )

        block_count = self._scan_blocks(add_rows, clock)
        for private in frequent:
            sums.binary[:count] += private.binary
            sums.valued[:count] += private.valued
        dense_sums, factors, row_sums = zip(*parts, strict=True)
        return block_count, Statistics(
            np.sum(dense_sums, axis=0), compute_factor(*factors), np.sum(row_sums, axis=0)
        )

    def _scan_blocks(self, function: Callable[[int, Scan, float], None], clock: Clock) -> int:
        lock, group_count = threading.Lock(), 0

        def run_thread(thread: int) -> None:
            nonlocal group_count
            while True:
                with lock:
                    progress = group_count / (len(self._starts) - 1)
                    if progress == 1 or (progress and clock() >= min(1, progress + _MAX_LAG)):
                        return
                    start, stop = self._starts[group_count : group_count + 2]
                    group_count += 1
                runs = list_runs(self.table.first_rows[start : stop + 1], _RUN_LENGTH) + (
                    start << RUN_SHIFT
                )
                function(
                    thread,
                    self._scan._replace(runs=runs),
                    -1.0 if self._selection[start].is_retired else 1.0,
                )

        self._matrix.threads.run_tasks(run_thread, self._thread_count)
        return self._starts[group_count]
