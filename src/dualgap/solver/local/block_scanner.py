"""Runs the scans of scans.py over whole blocks, on all threads, until a time limit."""

from collections.abc import Iterator, Sequence
from contextlib import closing
from typing import NamedTuple

import numpy as np

from dualgap.solver.certificate.row_sums import SUM_COUNT
from dualgap.solver.dense.algebra import compute_factor
from dualgap.solver.kernels.arrays import Floats, Integers, Singles, allocate_aligned
from dualgap.solver.kernels.fixed_point import BINARY_LIMB_COUNT, VALUED_LIMB_COUNT
from dualgap.solver.local.batches import RowSettings, create_batch, stack_probes
from dualgap.solver.local.block_table import (
    TILE_SHIFT,
    BlockSelection,
    StateMismatchError,
    list_tiles,
)
from dualgap.solver.local.buckets import create_buckets, flush_buckets
from dualgap.solver.local.chunks import Chunk, Visits, check_chunk, create_chunk
from dualgap.solver.local.feature_space import FeatureSpace, ScanWeights
from dualgap.solver.local.pass_runner import Clock, choose_call_size
from dualgap.solver.local.scans import (
    EVALUATION,
    MARGINS,
    MAX_WEIGHT,
    MIN_WEIGHT,
    NO_TERMS,
    SLACK_FACTOR,
    SQUARE_SUMS,
    STATISTICS,
    Limbs,
    Scan,
    StatisticsSettings,
    ThreadSums,
    scan_tiles,
)
from dualgap.solver.local.windows import stream_parts
from dualgap.solver.losses import squared
from dualgap.solver.parameters import DualRepair
from dualgap.solver.problem import Problem

# A kernel call processes a group of whole blocks.
_MIN_GROUP_ROWS = 4096
NO_WEIGHTS = ScanWeights()


def never_expire() -> float:
    return 0.0


class Statistics(NamedTuple):
    """The sums of add_statistics, except for the shared limbs. terms is that of ThreadSums."""

    dense_sums: Integers
    factor: Floats
    row_sums: Floats
    constant_loss_sum: float
    private_limbs: Limbs
    terms: Floats


def create_shared_limbs(space: FeatureSpace) -> Limbs:
    space.update_numberings()
    (count, slot_count), integers = (
        (item.feature_count + 1 for item in space.numberings),
        np.dtype(np.int64),
    )
    binary = space.record_memory.allocate_zeros((count, BINARY_LIMB_COUNT), integers)
    return Limbs(binary, allocate_aligned((slot_count, VALUED_LIMB_COUNT), integers))


def add_private_limbs(space: FeatureSpace, private: Limbs, shared: Limbs) -> None:
    shared.binary[space.private_ranks] += private.binary
    shared.valued[space.private_slots] += private.valued


def merge_terms(parts: Sequence[Floats]) -> Floats:
    terms = np.array([NO_TERMS, *parts])
    minima, maxima = terms[:, MIN_WEIGHT:MAX_WEIGHT].min(axis=0), terms[:, MAX_WEIGHT:].max(axis=0)
    return np.concatenate([terms[:, :MIN_WEIGHT].sum(axis=0), minima, maxima])


class BlockScanner:
    """A scan processes blocks in order, and at least one. It returns how many it has completed."""

    def __init__(
        self,
        space: FeatureSpace,
        selection: Sequence[BlockSelection],
        settings: RowSettings,
        dense_weights: Floats,
        weights: ScanWeights = NO_WEIGHTS,
    ) -> None:
        self.table = table = space.create_table(selection)
        self._space, self._selection = space, selection
        call_size = choose_call_size(int(table.first_rows[-1]), space.threads.count)
        # A group has blocks that are all retired or all current.
        groups = table.first_rows[:-1] // max(_MIN_GROUP_ROWS, call_size)
        keys = 2 * groups + np.array([item.is_retired for item in selection], np.int64)
        self._starts = [*np.flatnonzero(np.diff(keys, prepend=-1)).tolist(), len(selection)]
        self._thread_count = max(1, min(space.threads.count, len(self._starts) - 1))
        settings = settings._replace(is_cross_thread=self._thread_count > 1)
        self._scan = Scan(EVALUATION, settings, table, *space.numberings, dense_weights, weights)

    def evaluate_rows(
        self, repair: DualRepair, duals: Integers, clock: Clock, probes: Sequence[DualRepair] = ()
    ) -> tuple[int, Floats]:
        """The row sums are followed by the probe sums."""
        scan = self._scan._replace(duals=duals, repair=repair, probes=stack_probes(probes))
        return self._scan_blocks(scan, clock)[:2]

    def compute_margins(self) -> Floats:
        """Return Scan.columns."""
        columns = np.empty((3, self.table.first_rows[-1]))
        self._scan_blocks(self._scan._replace(kind=MARGINS, columns=columns))
        return columns

    def compute_slack_factor(self, duals: Integers) -> Floats:
        """Return the triangular factor of the dense rows sqrt(weight_i * slack_i) * x_i."""
        return self._compute_factor(self._scan._replace(duals=duals))

    def compute_gram_factor(self) -> Floats:
        """Return the factor that add_statistics gives. With squared loss, every slack is 1."""
        settings = self._scan.settings._replace(loss=squared.CODE)
        return self._compute_factor(self._scan._replace(settings=settings))

    def _compute_factor(self, scan: Scan) -> Floats:
        _, _, parts = self._scan_blocks(scan._replace(kind=SLACK_FACTOR, weights=NO_WEIGHTS))
        return compute_factor(*(part.factor for part in parts))

    def add_square_sums(self, shared: Singles, slots: Floats, private: Floats) -> Floats:
        """Add weight_i * x_ij^2, or subtract it for retired rows. Return ThreadSums.terms."""
        scan = self._scan._replace(kind=SQUARE_SUMS, squares=shared, slot_squares=slots)
        table = self.table._replace(has_dense_values=False)
        _, _, parts = self._scan_blocks(scan._replace(table=table))
        private += sum(part.squares for part in parts)
        return merge_terms([part.terms for part in parts])

    def add_statistics(
        self,
        problem: Problem,
        dual_factor: float,
        quantum: int,
        duals: Integers,
        limbs: Limbs,
        clock: Clock,
        repair: DualRepair | None = None,
    ) -> tuple[int, Statistics]:
        """Make duals feasible, and add the entries that are not private to limbs."""
        settings = StatisticsSettings(
            dual_factor,
            float(quantum),
            problem.starting_margin_shift,
            problem.scales.sparse,
            problem.scales.squares,
            np.array(problem.scales.dense).reshape(-1, 2),
            problem.is_warm,
            problem.constant_margin,
        )
        scan = self._scan._replace(kind=STATISTICS, duals=duals, statistics=settings, limbs=limbs)
        count, sums, parts = self._scan_blocks(scan._replace(repair=repair or scan.repair), clock)
        arguments = scan.numbering, limbs.binary, scan.settings.is_cross_thread
        threads = self._space.threads
        if not all(threads.map_items(lambda part: flush_buckets(part.buckets, *arguments), parts)):
            raise StateMismatchError("a row has a feature that the numbering lacks")
        for part in parts[1:]:
            for total, addend in zip(parts[0].limbs, part.limbs, strict=True):
                total += addend
        lower, upper = np.split(parts[0].limbs.binary, 2)
        binary = np.column_stack([lower[:, 0] + upper[:, 0], upper[:, 1], lower[:, 1]])
        return count, Statistics(
            np.sum([part.dense_sums for part in parts], axis=0),
            compute_factor(*(part.factor for part in parts)),
            sums[:SUM_COUNT],
            float(sums[SUM_COUNT]),
            Limbs(binary, parts[0].limbs.valued),
            merge_terms([part.terms for part in parts]),
        )

    def _create_sums(self, scan: Scan) -> ThreadSums:
        size, count = len(scan.dense_weights), len(self._space.private_features)
        terms = allocate_aligned((len(NO_TERMS),), np.dtype(np.float64))
        terms[:] = NO_TERMS
        limb_count, integers = count * (scan.kind == STATISTICS), np.dtype(np.int64)
        sums = ThreadSums(
            np.zeros(0),
            terms,
            allocate_aligned((size, size), np.dtype(np.float64)),
            allocate_aligned((VALUED_LIMB_COUNT, size), integers),
            Limbs(
                allocate_aligned((2 * limb_count, 2), integers),
                allocate_aligned((limb_count, VALUED_LIMB_COUNT), integers),
            ),
            np.zeros((2, count * (scan.kind == SQUARE_SUMS))),
        )
        if scan.kind != STATISTICS:
            return sums
        has_ranks = scan.table.has_ranks or len(scan.weights.private) or scan.numbering.hash_shift
        return sums._replace(buckets=create_buckets(scan.numbering, not has_ranks))

    def _scan_blocks(
        self, scan: Scan, clock: Clock = never_expire
    ) -> tuple[int, Floats, list[ThreadSums]]:
        """Return the number of completed blocks, their row sums, and each thread's other sums."""

        def list_groups() -> Iterator[tuple[int, tuple[Visits, float]]]:
            tiles = list_tiles(self.table.first_rows)
            offsets = tiles.searchsorted(np.array(self._starts) << TILE_SHIFT).tolist()
            for group, start in enumerate(self._starts[:-1]):
                if group and clock() >= 1:
                    return
                self._space.threads.progress = (group + 1) / (len(self._starts) - 1)
                sign = -1.0 if self._selection[start].is_retired else 1.0
                yield start, (Visits(tiles[offsets[group] : offsets[group + 1]]), sign)

        def scan_group(thread: int, group: tuple[Visits, float]) -> Floats:
            if thread not in buffers:
                buffers[thread] = create_chunk(scan.table), *create_batch(len(scan.dense_weights))
            row_sums = allocate_aligned((sum_count,), np.dtype(np.float64))
            (visits, sign), (chunk, batch, dense) = group, buffers[thread]
            sums = parts[thread]._replace(row_sums=row_sums)
            scan_tiles(scan, visits, sign, chunk, batch, dense, sums)
            check_chunk(chunk, self._selection)
            return row_sums

        sum_count = SUM_COUNT + 2 * len(scan.probes) + (scan.kind == STATISTICS)
        buffers: dict[int, tuple[Chunk, Floats, Floats]] = {}
        parts = [self._create_sums(scan) for _ in range(self._thread_count)]
        blocks = [self._space.blocks[item.key] for item in self._selection]
        with closing(stream_parts(blocks, list_groups())) as groups:
            sums = self._space.threads.deal_items(scan_group, groups, self._thread_count)
        return self._starts[len(sums)], sum(sums, np.zeros(sum_count)), parts
