"""Runs the kernels of scans.py over whole blocks, on all threads, until a time limit."""

from collections.abc import Callable, Iterator, Sequence
from typing import Any, NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from dualgap.solver.certificate.row_sums import SUM_COUNT
from dualgap.solver.dense.algebra import compute_factor
from dualgap.solver.kernels.arrays import Floats, Integers
from dualgap.solver.kernels.fixed_point import VALUED_LIMB_COUNT
from dualgap.solver.local.batches import RUN_SHIFT, RowSettings
from dualgap.solver.local.matrix import PRIVATE_COUNT, BlockSelection, LocalMatrix
from dualgap.solver.local.pass_runner import Clock, choose_call_size, list_runs
from dualgap.solver.local.scans import (
    RUN_LENGTH,
    Scan,
    SparseSums,
    StatisticsSettings,
    add_slack_factor,
    add_square_sums,
    add_statistics,
    evaluate_rows,
)
from dualgap.solver.method.losses import SQUARED
from dualgap.solver.parameters import DualRepair
from dualgap.solver.problem import Problem

# A kernel call processes a group of whole blocks.
_MIN_GROUP_ROWS = 4096
# A scan that lags its clock by this much will not finish in time, so others take over at once.
_MAX_LAG = 0.2
NO_WEIGHTS = np.zeros((0, 1))
Result = TypeVar("Result")


def never_expire() -> float:
    return 0.0


class Statistics(NamedTuple):
    """The sums of add_statistics that have a fixed size."""

    dense_sums: Integers
    factor: Floats
    row_sums: Floats
    constant_loss_sum: float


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
        call_size = choose_call_size(int(table.first_rows[-1]), matrix.threads.count)
        # A group has blocks that are all retired or all current.
        groups = table.first_rows[:-1] // max(_MIN_GROUP_ROWS, call_size)
        keys = 2 * groups + [item.is_retired for item in selection]
        self._starts = [*np.flatnonzero(np.diff(keys, prepend=-1)).tolist(), len(selection)]
        self._thread_count = max(1, min(matrix.threads.count, len(self._starts) - 1))
        settings = settings._replace(is_cross_thread=self._thread_count > 1)
        runs = list_runs(table.first_rows, RUN_LENGTH)
        self._scan = Scan(settings, table, runs, 1.0, dense_weights, sparse_weights)

    def evaluate_rows(
        self, repair: DualRepair, duals: Integers, clock: Clock
    ) -> tuple[int, Floats]:
        count, sums = self._scan_blocks(lambda _, scan: evaluate_rows(scan, repair, duals), clock)
        return count, sum(sums, np.zeros(SUM_COUNT))

    def compute_slack_factor(self, duals: Integers) -> Floats:
        return self._compute_factor(lambda scan, factor: add_slack_factor(scan, duals, factor))

    def compute_gram_factor(self) -> Floats:
        """Return the factor that add_statistics gives. With squared loss, every slack is 1."""
        settings, no_duals = self._scan.settings._replace(loss=SQUARED), np.empty(0, np.int64)
        return self._compute_factor(
            lambda scan, factor: add_slack_factor(
                scan._replace(settings=settings), no_duals, factor
            )
        )

    def _compute_factor(self, add_rows: Callable[[Scan, Floats], None]) -> Floats:
        size = len(self._scan.dense_weights)
        factors = np.zeros((self._thread_count, size, size))
        self._scan_blocks(lambda thread, scan: add_rows(scan, factors[thread]))
        return compute_factor(*factors)

    def add_square_sums(self, square_sums: Floats) -> float:
        """Add S_kj by number, and return the sum of the weights."""
        sums = square_sums[: self._matrix.numbering.count]
        private = self._create_private_sums(sums)
        _, weights = self._scan_blocks(
            lambda thread, scan: add_square_sums(scan, private[thread], sums)
        )
        sums[:PRIVATE_COUNT] += private.sum(axis=0)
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
        scales, size, shift = problem.scales, problem.dense_count, problem.starting_margin_shift
        dense_scales = np.array(scales.dense).reshape(-1, 2)
        settings = StatisticsSettings(
            dual_factor,
            float(quantum),
            shift,
            scales.sparse,
            scales.squares,
            dense_scales,
            problem.is_warm,
            problem.constant_margin,
        )
        binary, valued = map(self._create_private_sums, sums)
        dense_sums = [np.zeros((VALUED_LIMB_COUNT, size), np.int64) for _ in binary]
        factors = [np.zeros((size, size)) for _ in binary]

        def add_rows(thread: int, scan: Scan) -> Floats:
            private, dense = SparseSums(binary[thread], valued[thread]), dense_sums[thread]
            return add_statistics(scan, settings, duals, private, sums, dense, factors[thread])

        block_count, row_sums = self._scan_blocks(add_rows, clock)
        sums.binary[:PRIVATE_COUNT] += binary.sum(axis=0)
        sums.valued[:PRIVATE_COUNT] += valued.sum(axis=0)
        total, factor = sum(row_sums, np.zeros(SUM_COUNT + 1)), compute_factor(*factors)
        return block_count, Statistics(
            np.sum(dense_sums, axis=0), factor, total[:SUM_COUNT], float(total[SUM_COUNT])
        )

    def _create_private_sums(self, sums: NDArray[Any]) -> NDArray[Any]:
        return np.zeros((self._thread_count, *sums[:PRIVATE_COUNT].shape), sums.dtype)

    def _scan_blocks(
        self, function: Callable[[int, Scan], Result], clock: Clock = never_expire
    ) -> tuple[int, list[Result]]:
        def list_scans() -> Iterator[Scan]:
            offsets = self._scan.runs.searchsorted(np.array(self._starts) << RUN_SHIFT).tolist()
            for group, start in enumerate(self._starts[:-1]):
                if group and clock() >= min(1, group / (len(self._starts) - 1) + _MAX_LAG):
                    return
                runs = self._scan.runs[offsets[group] : offsets[group + 1]]
                sign = -1.0 if self._selection[start].is_retired else 1.0
                yield self._scan._replace(runs=runs, sign=sign)

        results = self._matrix.threads.deal_items(function, list_scans(), self._thread_count)
        return self._starts[len(results)], results
