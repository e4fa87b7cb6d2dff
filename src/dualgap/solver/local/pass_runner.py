"""The order in which a worker's threads visit its rows, and how a pass meets its time limit."""

from collections.abc import Callable, Generator, Iterator, Sequence
from contextlib import closing
from typing import NamedTuple

import numpy as np

from dualgap.rows.packed.layout import TILE_ROW_COUNT
from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.certificate.row_sums import SUM_COUNT
from dualgap.solver.kernels.arrays import Flags, Floats, Indices, Integers, allocate_aligned
from dualgap.solver.kernels.fixed_point import DUAL_LIMB_COUNT
from dualgap.solver.kernels.threads import Threads
from dualgap.solver.kernels.vectors import LANE_COUNT
from dualgap.solver.local.batches import BATCH_SIZE, create_batch
from dualgap.solver.local.block_table import (
    TILE_MASK,
    TILE_SHIFT,
    BlockSelection,
    BlockTable,
    PackedBlock,
    list_tiles,
)
from dualgap.solver.local.chunks import CHUNK_TILE_COUNT, Chunk, Visits, check_chunk, create_chunk
from dualgap.solver.local.coordinate_pass import (
    AFTER_VISITS,
    BEFORE_FIRST_VISITS,
    BEFORE_LATER_VISITS,
    MEASURE_COUNT,
    Call,
    DenseModel,
    PassSettings,
    Progress,
    ThreadState,
    visit_tiles,
)
from dualgap.solver.local.records import RECORD_TYPE, SparseRecords
from dualgap.solver.local.windows import list_windows

# Returns the fraction of the time for a pass that has elapsed. At 1 or more, the pass ends.
Clock = Callable[[], float]

# The rows of a tile are correlated, and with few tiles the local model would follow one at a time.
# A worker with fewer rows than the first therefore shuffles the rows of up to this many tiles.
# So does every revisit, which would otherwise repeat the order within each tile many times.
_MIN_UNSHUFFLED_ROW_COUNT, _SHUFFLED_TILE_COUNT = 2**18, 1024
# A kernel call processes at least this many rows, unless the threads would then get too few
# calls, and at most this many. Rows are shuffled only within a call.
MIN_CALL_ROWS, _MAX_CALL_ROWS, _CALLS_PER_THREAD = 8192, 65_536, 128
# A worker whose rows lag its clock ends earlier, because it also sends its update more slowly.
_LAG_FACTOR = 3.0
_MAX_REVISIT_COUNT = 16
# A single thread shuffles the rows of this many calls in one, if it has no others. A call that
# starts after the time limit has at most this many tiles.
_MAX_MERGED_CALL_COUNT, _LATE_TILE_COUNT = 4, 16
# The clock is read between calls, so a call of long rows has fewer. This many take about 30 ms.
_MAX_CALL_NONZERO_COUNT = 2**21
# A thread rebases its offsets after this many rows, and at least two for each private record.
_MIN_REBASE_ROW_COUNT = 2**16


class PassRows(NamedTuple):
    """blocks and table have an element for each item of selection."""

    selection: Sequence[BlockSelection]
    blocks: Sequence[PackedBlock]
    table: BlockTable


def choose_call_size(row_count: int, thread_count: int) -> int:
    rows = row_count // (_CALLS_PER_THREAD * thread_count)
    min_rows = min(MIN_CALL_ROWS, row_count // thread_count**2)
    return min(_MAX_CALL_ROWS, max(1, min_rows, rows))


class PassRunner:
    """The passes of one step. They change duals and records."""

    def __init__(
        self,
        threads: Threads,
        thread_count: int,
        settings: PassSettings,
        rows: PassRows,
        duals: Integers,
        model: DenseModel,
        records: SparseRecords,
        generator: np.random.Generator,
    ) -> None:
        self._threads, self._settings, self._rows = threads, settings, rows
        self._duals, self._records, self._generator = duals, records, generator
        count = len(model.slopes)
        padded = np.zeros((count + 1, count + -count % LANE_COUNT))
        padded[:count, :count], padded[count, :count] = model.transform.T, model.slopes
        self._model = model._replace(
            transform=padded[:count], slopes=padded[count], gain=thread_count * model.gain
        )
        self._tiles = list_tiles(rows.table.first_rows)
        nonzero_count = sum(block.header.nonzero_count for block in rows.blocks)
        self._max_call_size = _MAX_CALL_NONZERO_COUNT * len(self._tiles) // max(1, nonzero_count)
        self._states = threads.map_items(self._create_state, [thread_count] * thread_count)
        self._chunks: dict[tuple[int, bool], tuple[Chunk, Chunk]] = {}
        self._private_progress = [0.0] * thread_count
        self._visit_counts, self._rebase_counts = [0] * thread_count, [0] * thread_count
        self.progress = 0.0

    def visit_rows(self, clock: Clock) -> int:
        """Visit all rows, or as many as the time allows. Return their number."""
        for state in self._states:
            state.measures[1:] = 0  # Only row_movement sums over all passes.
        return self._run_pass(Visits(self._tiles), len(self._duals), clock)

    def revisit_rows(self, is_changed: Flags, fraction: float, clock: Clock) -> None:
        """Most duals of hinge loss stay at a limit, so solving for the others costs little."""
        measures = [state.measures.copy() for state in self._states]
        first_rows, masks = self._rows.table.first_rows, np.zeros(len(self._tiles), np.uint32)
        row_count = _mark_changed_rows(first_rows, self._tiles, is_changed, masks)
        visits = Visits(self._tiles[masks != 0], masks[masks != 0])
        count = int(fraction * len(is_changed) / row_count) if row_count else 0
        for _ in range(min(_MAX_REVISIT_COUNT, count)):
            self._run_pass(visits, row_count, clock)
        for state, values in zip(self._states, measures, strict=True):
            state.measures[:] = values

    def change_duals(self, visits: Visits, changes: Floats) -> None:
        """After the pass of a REPAIR step, add changes to the duals of the rows of visits."""
        call = Call(visits, Progress(1.0, 0.0, 1.0, 0.0))
        self._run_call(0, call, self._model._replace(dual_changes=changes))

    def merge_threads(self) -> ThreadState:
        """Add the changes of the threads' private records to records, and return the other sums."""
        (total, *others), records = self._states, self._records
        for state in self._states if others else ():
            records.private["change"][1:] += state.private["change"][1:]
            records.private_sums[1:] += state.private_sums[1:]
        for state in others:
            for name in ("dense_sums", "row_sums", "probe_sums", "measures"):
                getattr(total, name)[:] += getattr(state, name)
        return total

    def combine_probe_sums(self, sums: Floats, is_complete: bool) -> Floats:
        """Return WorkerReport.probe_sums, given those of merge_threads.

        The term before a visit has the bits of the term after the previous one, so they cancel.
        The error of a summation grows with its terms, which the magnitudes' factor accounts for.
        """
        before = sums[BEFORE_LATER_VISITS] + (0 if is_complete else sums[BEFORE_FIRST_VISITS])
        result: Floats = sums[AFTER_VISITS] + before
        result[::2] = sums[AFTER_VISITS, ::2] - before[::2]
        result[1::2] *= max(1.0, sum(self._visit_counts) / max(1, len(self._duals)))
        return result

    def _run_pass(self, visits: Visits, row_count: int, clock: Clock) -> int:
        is_first_visit, thread_count = self.progress == 0, len(self._states)
        rebase_interval = max(_MIN_REBASE_ROW_COUNT, 2 * len(self._records.private))
        is_shuffled = row_count < _MIN_UNSHUFFLED_ROW_COUNT or len(visits.masks) > 0

        def list_calls() -> Iterator[Call]:
            tile_count = 0
            for part in parts:
                if (elapsed := clock()) >= 1:
                    part = Visits(part.tiles[:_LATE_TILE_COUNT], part.masks[:_LATE_TILE_COUNT])
                tile_count += len(part.tiles)
                fraction, before = tile_count / len(visits.tiles), self.progress
                if is_first_visit:
                    elapsed += _LAG_FACTOR * max(0.0, elapsed - fraction)
                    self.progress = self._threads.progress = fraction
                seed = int(self._generator.integers(1, 2**62)) if is_shuffled else 0
                progress = Progress(before, self.progress - before, 0.0, 0.0)
                yield Call(part, progress, is_first_visit, seed)
                if elapsed >= 1:
                    return

        def visit_part(thread: int, call: Call) -> int:
            if self._visit_counts[thread] >= self._rebase_counts[thread] + rebase_interval:
                self._rebase_offsets(thread)
            increase = thread_count * call.progress.shared_increase
            progress = Progress(*call.progress[:2], self._private_progress[thread], increase)
            self._private_progress[thread] += increase
            return self._run_call(thread, call._replace(progress=progress), self._model)

        call_size = choose_call_size(row_count, thread_count) * len(visits.tiles) / row_count
        if thread_count == 1 and row_count <= _MAX_MERGED_CALL_COUNT * MIN_CALL_ROWS:
            call_size = len(visits.tiles)
        call_size = max(1, min(int(call_size), self._max_call_size))
        with closing(self._shuffle_visits(visits, call_size)) as parts:
            return sum(self._threads.deal_items(visit_part, list_calls(), thread_count))

    def _rebase_offsets(self, thread: int) -> None:
        """Move the thread's progress into its offsets, which leaves its local model unchanged.

        The offset of a frequent feature cancels its slope, which can be 100 times the change of its
        weight. Rounding millions of steps to a float32 of that size would bias their sum.
        """
        state, progress = self._states[thread], self._private_progress[thread]
        state.private["offset"] += progress * state.private["slope"]
        state.dense_offsets[:] += progress * self._model.slopes
        self._private_progress[thread] = 0.0
        self._rebase_counts[thread] = self._visit_counts[thread]

    def _shuffle_visits(self, visits: Visits, call_size: int) -> Generator[Visits, None, None]:
        with closing(list_windows(self._rows.blocks, visits.tiles, self._generator)) as windows:
            for window in windows:
                for tiles in _shuffle_tiles(window, call_size, self._generator):
                    masks = visits.masks
                    yield Visits(
                        tiles, masks[visits.tiles.searchsorted(tiles)] if len(masks) else masks
                    )

    def _run_call(self, thread: int, call: Call, model: DenseModel) -> int:
        state, table, key = self._states[thread], self._rows.table, (thread, call.shuffle_seed > 0)
        if key not in self._chunks:
            tile_count = _SHUFFLED_TILE_COUNT if call.shuffle_seed else CHUNK_TILE_COUNT
            tile_count = min(tile_count, len(self._tiles))
            self._chunks[key] = create_chunk(table, tile_count), create_chunk(table, tile_count)
        chunks = self._chunks[key]
        row_count = visit_tiles(
            self._settings, table, call, self._duals, model, self._records, state, chunks
        )
        check_chunk(chunks[0], self._rows.selection)
        self._visit_counts[thread] += row_count
        return row_count

    def _create_state(self, thread_count: int) -> ThreadState:
        dense_count, shape = len(self._model.weights), self._model.slopes.shape
        # Aligned arrays do not share a cache line with those of another thread.
        floats, integers = np.dtype(np.float64), np.dtype(np.int64)
        private, private_sums = self._records.private, self._records.private_sums
        if thread_count > 1:  # A single thread needs no copy.
            private = allocate_aligned(private.shape, RECORD_TYPE)
            private.view(np.int64)[:] = self._records.private.view(np.int64)
            private["gain"] *= thread_count
            private_sums = allocate_aligned(private_sums.shape, integers)
        return ThreadState(
            private,
            private_sums,
            allocate_aligned(shape, floats),
            allocate_aligned((DUAL_LIMB_COUNT, dense_count), integers),
            allocate_aligned((SUM_COUNT,), floats),
            allocate_aligned((3, 2 * len(self._settings.probes)), floats),
            allocate_aligned((MEASURE_COUNT,), floats),
            *create_batch(dense_count),
            allocate_aligned((BATCH_SIZE, *shape), floats),
        )


def _shuffle_tiles(
    tiles: Integers, call_size: int, generator: np.random.Generator
) -> Iterator[Integers]:
    """Yield the tiles of each call: a random one of each consecutive group, in random order.

    The slopes grow evenly, so every call needs its share of each run of rows, such as an hour. With
    the same calls in every pass, the local model would follow the error that their duals share.
    """
    call_count = -(-len(tiles) // call_size)
    starts = np.arange(0, len(tiles), call_count)
    rotations = generator.integers(call_count, size=len(starts))
    for index in generator.permutation(call_count):
        indices = starts + (rotations + index) % call_count
        yield generator.permutation(tiles[indices[indices < len(tiles)]])


@compile_kernel()
def _mark_changed_rows(first_rows: Integers, tiles: Integers, flags: Flags, masks: Indices) -> int:
    """Set the bit of each row whose dual differs, and return their number."""
    count = 0
    for index, tile in enumerate(tiles):
        start = first_rows[tile >> TILE_SHIFT] + TILE_ROW_COUNT * (tile & TILE_MASK)
        for row in range(min(TILE_ROW_COUNT, first_rows[(tile >> TILE_SHIFT) + 1] - start)):
            is_changed = flags[start + row]
            masks[index] |= is_changed << row
            count += is_changed
    return count
