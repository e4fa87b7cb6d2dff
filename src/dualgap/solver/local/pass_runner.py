"""The order in which a worker's threads visit its rows, and how a pass meets its time limit."""

from collections.abc import Callable, Iterator

import numpy as np

from dualgap.solver.certificate.row_sums import SUM_COUNT
from dualgap.solver.kernels.arrays import Flags, Floats, Integers, Records, allocate_aligned
from dualgap.solver.kernels.fixed_point import DUAL_LIMB_COUNT
from dualgap.solver.kernels.vectors import LANE_COUNT
from dualgap.solver.local.batches import RUN_SHIFT
from dualgap.solver.local.coordinate_pass import (
    MEASURE_COUNT,
    RECORD_TYPE,
    DenseModel,
    PassSettings,
    Progress,
    SparseState,
    ThreadState,
    visit_runs,
)
from dualgap.solver.local.matrix import MAX_RUN_LENGTH, PRIVATE_COUNT, LocalMatrix, RowTable

# Returns the fraction of the time for a pass that has elapsed. At 1 or more, the pass ends.
Clock = Callable[[], float]

# Runs of consecutive rows read memory sequentially. They must be short and many, because the rows
# of a block are correlated, and the local model would follow one block at a time.
_MIN_RUN_COUNT = 8192
# A kernel call processes at least this many rows, which repays the call, and at most this many.
MIN_CALL_ROWS, _MAX_CALL_ROWS, _CALLS_PER_THREAD = 512, 65_536, 32
# A worker whose rows lag its clock ends earlier, because it also sends its update more slowly.
_LAG_FACTOR = 1.5
_MAX_REVISIT_COUNT = 16


def choose_run_length(row_count: int) -> int:
    return min(MAX_RUN_LENGTH, max(1, row_count // _MIN_RUN_COUNT))


def choose_call_size(row_count: int, thread_count: int) -> int:
    rows = row_count // (_CALLS_PER_THREAD * thread_count)
    return min(_MAX_CALL_ROWS, max(MIN_CALL_ROWS, rows))


def list_runs(first_rows: Integers, run_length: int) -> Integers:
    """Return the runs of all blocks, in order."""
    counts = -(-np.diff(first_rows) // run_length)
    starts = (np.arange(len(counts)) << RUN_SHIFT) - run_length * (np.cumsum(counts) - counts)
    runs: Integers = np.repeat(starts, counts) + run_length * np.arange(counts.sum())
    return runs


def convert_to_runs(table: RowTable, positions: Integers) -> Integers:
    """Return a run of one row for each position in the duals."""
    blocks = table.first_rows.searchsorted(positions, "right") - 1
    runs: Integers = blocks << RUN_SHIFT | positions - table.first_rows[blocks]
    return runs


def create_sparse_state(records: Records, slot_count: int) -> SparseState:
    words = records.view(np.int64).reshape(-1, 4)
    return SparseState(records, words, np.zeros((slot_count, DUAL_LIMB_COUNT), np.int64))


class PassRunner:
    """The passes of one step. They change duals and shared."""

    def __init__(
        self,
        matrix: LocalMatrix,
        thread_count: int,
        settings: PassSettings,
        table: RowTable,
        duals: Integers,
        model: DenseModel,
        shared: SparseState,
    ) -> None:
        self._threads, self._settings, self._table = matrix.threads, settings, table
        self._duals, self._shared = duals, shared
        padding = 0, -len(model.slopes) % LANE_COUNT
        self._model = model._replace(
            transform=np.pad(model.transform.T, [(0, 0), padding]).copy(),
            slopes=np.pad(model.slopes, padding),
            gain=thread_count * model.gain,
        )
        is_spread = matrix.find_spread_features(thread_count)
        self._states = self._threads.map_items(
            lambda _: self._create_state(is_spread, thread_count), range(thread_count)
        )
        self._private_progress = [0.0] * thread_count
        self.progress = 0.0

    def visit_rows(self, runs: Integers, run_length: int, clock: Clock) -> tuple[int, int]:
        """Visit runs until all are done or the time is up. Return the numbers of runs and rows."""
        is_first_visit, thread_count = self.progress == 0, len(self._states)
        call_size = choose_call_size(len(runs) * run_length, thread_count) // run_length
        settings = self._settings._replace(run_length=run_length)

        def list_calls() -> Iterator[tuple[Integers, float, float]]:
            for start in range(0, len(runs), call_size):
                fraction, before = min(1.0, (start + call_size) / len(runs)), self.progress
                elapsed = clock()
                if is_first_visit:
                    elapsed += _LAG_FACTOR * max(0.0, elapsed - fraction)
                    self.progress = fraction
                yield runs[start : start + call_size], before, self.progress - before
                if elapsed >= 1:
                    return

        def visit_part(thread: int, call: tuple[Integers, float, float]) -> int:
            part, before, increase = call
            progress = Progress(
                before, increase, self._private_progress[thread], thread_count * increase
            )
            self._private_progress[thread] += progress.private_increase
            states = self._duals, self._model, self._states[thread]
            return visit_runs(settings, self._table, part, progress, is_first_visit, *states)

        for state in self._states:
            state.measures[1:] = 0  # Only row_movement sums over all passes.
        row_counts = self._threads.deal_items(visit_part, list_calls(), thread_count)
        return min(len(runs), len(row_counts) * call_size), sum(row_counts)

    def revisit_rows(
        self, is_changed: Flags, fraction: float, generator: np.random.Generator, clock: Clock
    ) -> None:
        """Most duals of hinge loss stay at a limit, so solving for the others costs little."""
        measures = [state.measures.copy() for state in self._states]
        runs = convert_to_runs(self._table, np.flatnonzero(is_changed))
        for _ in range(
            min(_MAX_REVISIT_COUNT, int(fraction * len(is_changed) / max(1, len(runs))))
        ):
            self.visit_rows(generator.permutation(runs), 1, clock)
        for state, values in zip(self._states, measures, strict=True):
            state.measures[:] = values

    def change_duals(self, runs: Integers, changes: Floats) -> None:
        """After the pass of a REPAIR step, add changes to the duals of runs of one row."""
        settings, progress = self._settings._replace(run_length=1), Progress(1.0, 0.0, 1.0, 0.0)
        states = self._duals, self._model._replace(dual_changes=changes), self._states[0]
        visit_runs(settings, self._table, runs, progress, False, *states)

    def merge_threads(self) -> ThreadState:
        """Add the changes of the private features to shared, and return the other sums."""
        total, (_, words, valued_sums) = self._states[0], self._shared
        for state in self._states:
            words[:PRIVATE_COUNT, 1] += state.private.words[:, 1]
            valued_sums[:PRIVATE_COUNT] += state.private.valued_sums
        for state in self._states[1:]:
            for name in ("dense_sums", "row_sums", "measures"):
                getattr(total, name)[:] += getattr(state, name)
        return total

    def _create_state(self, is_spread: Flags, thread_count: int) -> ThreadState:
        count, dense_count = len(self._shared.records[:PRIVATE_COUNT]), len(self._model.weights)
        records = allocate_aligned((count,), RECORD_TYPE)
        records.view(np.int64)[:] = self._shared.words[:count].ravel()
        records["gain"] *= thread_count
        # Aligned arrays do not share a cache line with those of another thread.
        floats, integers = np.dtype(np.float64), np.dtype(np.int64)
        return ThreadState(
            self._shared,
            create_sparse_state(records, len(self._shared.valued_sums[:PRIVATE_COUNT])),
            is_spread,
            allocate_aligned(self._model.slopes.shape, floats),
            allocate_aligned((DUAL_LIMB_COUNT, dense_count), integers),
            allocate_aligned((SUM_COUNT,), floats),
            allocate_aligned((MEASURE_COUNT,), floats),
        )
