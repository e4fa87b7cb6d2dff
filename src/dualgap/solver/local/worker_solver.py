"""A worker's part of each step. Its state is a cache of rows, and carries over from job to job."""

import math
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np
from msgspec import structs

from dualgap.solver.certificate.row_sums import SUM_COUNT
from dualgap.solver.dense.block import decode_changes, decode_matrix, decode_vector
from dualgap.solver.exchange.feature_sets import FeatureSet
from dualgap.solver.exchange.selections import SelectedModel
from dualgap.solver.exchange.updates import ShardUpdate
from dualgap.solver.kernels.arrays import Floats, Integers
from dualgap.solver.kernels.reusable_memory import ReusableMemory
from dualgap.solver.kernels.threads import Threads
from dualgap.solver.local.batches import create_row_settings, stack_probes
from dualgap.solver.local.block_scanner import (
    NO_WEIGHTS,
    BlockScanner,
    add_private_limbs,
    create_shared_limbs,
)
from dualgap.solver.local.block_table import BlockSelection, PackedBlock
from dualgap.solver.local.compact_duals import AnyDuals, compare_duals, expand_duals
from dualgap.solver.local.coordinate_pass import DenseModel, PassSettings
from dualgap.solver.local.feature_space import FeatureSpace
from dualgap.solver.local.integer_repair import choose_dual_changes
from dualgap.solver.local.model import LocalModel
from dualgap.solver.local.pass_runner import Clock, PassRows, PassRunner
from dualgap.solver.local.row_sample import sample_rows
from dualgap.solver.local.shard_features import encode_statistics
from dualgap.solver.local.square_sums import SquareSums
from dualgap.solver.method.frequent_columns import decode_singles
from dualgap.solver.parameters import PassMeasures, StepKind, StepParameters, WorkerReport
from dualgap.solver.problem import Problem

# A thread is worth its private records and its larger sigma if it gets this many rows.
_MIN_THREAD_ROW_COUNT = 4096
# Ranked copies repay their time in two passes. A warm start makes them only after this many, so
# that a refresh leaves them to the idle time that follows it.
_MAX_UNCOPIED_PASS_COUNT = 4
# Statistics of less than this fraction of the rows number their features separately.
_MAX_SMALL_SCAN_FRACTION = 0.25
# The workers' samples for a new metric have at least this many rows and this many blocks in total,
# and each has at least the third number of blocks.
_METRIC_ROW_COUNT, _METRIC_BLOCK_COUNT, _MIN_WORKER_METRIC_BLOCK_COUNT = 2**21, 256, 8


class StepInput(NamedTuple):
    """duals has the committed ones of all rows of selection.

    models has the base for each of the sets of list_feature_sets. Cold statistics need none.
    """

    problem: Problem
    parameters: StepParameters
    models: Sequence[SelectedModel]
    selection: Sequence[BlockSelection]
    duals: AnyDuals


class FeatureSets(NamedTuple):
    """A set for each shard. Temporary ones serve only one scan."""

    sets: Sequence[FeatureSet]
    is_temporary: bool

    def match_models(self, models: Sequence[SelectedModel]) -> bool:
        return [item.digest for item in self.sets] == [item.features.digest for item in models]


@dataclass(frozen=True)
class StepResult:
    """report.row_sums covers exactly the first completed_count blocks, unless that is 0.

    duals has the new duals of the first blocks, or none. updates has one for each shard.
    """

    report: WorkerReport
    completed_count: int
    duals: Integers | None = None
    updates: Sequence[ShardUpdate] = ()


class WorkerSolver:
    """No method may run at the same time as another.

    An instance is invalid once any method has raised an exception. can_copy_rows tells whether
    the heap has room for the blocks' rows, whose mapped pages are then released. is_temporary is
    that of FeatureSpace.
    """

    def __init__(
        self,
        threads: Threads,
        can_copy_rows: Callable[[], bool] = lambda: False,
        is_temporary: bool = False,
    ) -> None:
        self.threads, self._can_copy_rows, self._is_temporary = threads, can_copy_rows, is_temporary
        self._scan_solver: WorkerSolver | None = None
        self._dual_memory = ReusableMemory(threads)
        self._generator = np.random.default_rng(0)  # That of the last pass.
        self._last_pass: tuple[Problem, Sequence[BlockSelection]] | None = None
        self._create_space((), {})

    @property
    def blocks(self) -> Mapping[int, PackedBlock]:
        return self._space.blocks

    def add_blocks(self, blocks: Mapping[int, PackedBlock]) -> None:
        """No row is read until number_features or the next step."""
        if blocks:
            self._space.add_blocks(blocks)
            self._allow_copies()

    def remove_blocks(self, keys: Collection[int]) -> None:
        if keys:
            self._scan_solver = None
            self._square_sums.remove_blocks(keys)
            self._space.remove_blocks(keys)
            self._allow_copies()

    def discard_copies(self) -> None:
        self._space.discard_copies()
        self._allow_copies()

    def release_memory(self) -> None:
        """Free what the next step can restore from the blocks and the models that it is given."""
        self.discard_copies()
        self._model.release_records()
        self._space.record_memory.release_pages()
        self._dual_memory.release_pages()

    def has_copies(self) -> bool:
        return self._space.has_copies()

    def count_features(self) -> int:
        return self._space.numbering.feature_count + len(self._space.dense_features)

    def count_valued_features(self) -> int:
        return self._space.slots.feature_count

    def number_features(self, dense_features: tuple[int, ...]) -> None:
        """Do the work of any step with these dense features that needs only the blocks."""
        if dense_features != self._space.dense_features:
            self._create_space(dense_features, self.blocks)
        if not self._can_copy_rows():
            self.discard_copies()
        self._space.update_numberings()

    def list_feature_sets(self, problem: Problem, step: StepInput | None = None) -> FeatureSets:
        """Return the sets of step, or else those of a pass. Added blocks change them."""
        solver = self._choose_scan_solver(step) if step else self
        solver.number_features(problem.dense_features)
        return FeatureSets(solver._model.list_feature_sets(problem), solver is not self)

    def prepare_scan(self, step: StepInput) -> None:
        """Do the work of the next two methods that their clock does not limit."""
        solver = self._choose_scan_solver(step)
        solver.number_features(step.problem.dense_features)
        if step.models:
            solver._model.get_weights(step.problem, step.models)

    def compute_statistics(
        self, step: StepInput, clock: Clock, encodes_partial_sums: bool = True
    ) -> StepResult:
        solver, self._scan_solver = self._choose_scan_solver(step), None
        if solver is not self:
            return solver.compute_statistics(step, clock, encodes_partial_sums)
        problem, scanner = step.problem, self._create_scanner(step, step.problem.is_warm)
        self._model.release_records()
        if not problem.is_warm:  # Several passes follow.
            self._uncopied_pass_count = 0
        duals, limbs = expand_duals(step.duals, self._dual_memory), create_shared_limbs(self._space)
        factor, quantum = problem.inherited_dual_factor, step.parameters.passes.quantum
        count, statistics = scanner.add_statistics(problem, factor, quantum, duals, limbs, clock)
        first_rows = scanner.table.first_rows
        report = WorkerReport(
            len(duals),
            int(first_rows[count]),
            tuple(statistics.row_sums.tolist()),
            thread_count=self._count_threads(len(duals)),
            dense_sums=statistics.dense_sums.tobytes(),
            dense_matrix=statistics.factor.tobytes(),
            constant_loss_sum=statistics.constant_loss_sum,
        )
        self._square_sums.add_statistics(problem, step.selection[:count], limbs, statistics)
        if count < len(step.selection) and not encodes_partial_sums:
            return StepResult(report, count)
        add_private_limbs(self._space, statistics.private_limbs, limbs)
        updates = list(map(ShardUpdate, encode_statistics(self._space, limbs, problem.layout)))
        return StepResult(report, count, duals[: first_rows[count]], updates)

    def evaluate_blocks(self, step: StepInput, clock: Clock) -> StepResult:
        scanner = self._create_scanner(step, True)
        duals = expand_duals(step.duals, self._dual_memory)
        repair, probes = step.parameters.repair, step.parameters.probes
        count, sums = scanner.evaluate_rows(repair, duals, clock, probes)
        row_sums, probe_sums = tuple(sums[:SUM_COUNT].tolist()), tuple(sums[SUM_COUNT:].tolist())
        row_count = int(scanner.table.first_rows[count])
        return StepResult(
            WorkerReport(len(duals), row_count, row_sums, probe_sums=probe_sums), count
        )

    def prepare_step(self, step: StepInput, last: StepResult | None) -> None:
        """Apply the model for solve_step.

        last is this worker's result in the step that gave the model, if it was included.
        """
        updates, scale = last.updates if last else None, step.parameters.change_scale
        features, shifts = step.parameters.frequent_features, step.parameters.drift_shifts
        self.apply_models(step.problem, step.models, step.selection, updates, scale)
        if shifts:
            self._model.shift_drifts(step.problem, step.models, features, decode_singles(shifts))

    def select_blocks(self, problem: Problem, selection: Sequence[BlockSelection]) -> int:
        """Do the work of prepare_step that needs no model. Return the pass's thread count."""
        self.number_features(problem.dense_features)
        count = self._count_threads(sum(self.blocks[item.key].row_count for item in selection))
        # This reads the mapped blocks, so it precedes the release of their pages.
        self._space.find_spread_features(count)
        self._square_sums.select_blocks(selection, problem)
        if self._uncopied_pass_count == 0 and self._needs_copies():
            self._copy_rows()
        self._space.create_table(selection, count)
        self._last_pass = problem, selection
        return count

    def has_idle_work(self) -> bool:
        if self._last_pass is None:
            return False
        return self._needs_copies() or self._space.has_removed_features(is_idle=True)

    def use_idle_time(self, is_awaited: Callable[[], bool]) -> None:
        """Prepare for passes like the last one. is_awaited tells whether other work is waiting."""
        if is_awaited() or not (self._last_pass and self.has_idle_work()):
            return
        problem, selection = self._last_pass
        if self._space.has_removed_features(is_idle=True):
            self._space.reset_numberings()
            self._allow_copies()
        self.list_feature_sets(problem)
        self.select_blocks(problem, [item for item in selection if item.key in self.blocks])
        if self._needs_copies():
            self._copy_rows(is_awaited)

    def apply_models(
        self,
        problem: Problem,
        models: Sequence[SelectedModel | None],
        selection: Sequence[BlockSelection],
        last_updates: Sequence[ShardUpdate] | None,
        change_scale: float = 1.0,
    ) -> None:
        """Do the work of prepare_step for the shards whose model is for their current set."""
        count = self.select_blocks(problem, selection)
        self._model.apply_models(problem, models, last_updates, change_scale, count, selection)

    def solve_step(
        self, step: StepInput, last: StepResult | None, seed: int, clock: Clock
    ) -> StepResult:
        """Run a SOLVE or a REPAIR step. It changes neither step nor last, so it can be repeated."""
        problem, parameters, passes = step.problem, step.parameters, step.parameters.passes
        duals, generator = expand_duals(step.duals, self._dual_memory), np.random.default_rng(seed)
        thread_count = self._count_threads(len(duals))
        self._uncopied_pass_count -= self._uncopied_pass_count > 0
        blocks = [self.blocks[item.key] for item in step.selection]
        table = self._space.create_table(step.selection, thread_count)
        rows = PassRows(step.selection, blocks, table)
        settings = PassSettings(
            create_row_settings(problem, thread_count > 1),
            problem.l1 > 0,
            parameters.kind == StepKind.REPAIR,
            float(passes.quantum),
            passes.curvature_factor,
            passes.inactive_fraction,
            problem.scales.sparse,
            parameters.repair,
            stack_probes(parameters.probes),
        )
        self._model.start_pass()
        model = self._create_dense_model(step, last), self._model.records
        runner = PassRunner(self.threads, thread_count, settings, rows, duals, *model, generator)
        row_count = runner.visit_rows(clock)
        for _ in range(1, passes.pass_count):
            if clock() < 1 and row_count == len(duals):
                runner.visit_rows(clock)
        if passes.revisit_fraction and clock() < 1:
            runner.revisit_rows(compare_duals(step.duals, duals), passes.revisit_fraction, clock)
        repair = parameters.dense.integer_repair
        if repair is not None and any(item.key == repair.block_key for item in step.selection):
            runner.change_duals(*choose_dual_changes(problem, repair, rows, duals, generator))
        totals, self._generator = runner.merge_threads(), generator
        probe_sums = runner.combine_probe_sums(totals.probe_sums, row_count == len(duals))
        report = WorkerReport(
            len(duals),
            row_count,
            tuple(totals.row_sums.tolist()),
            self._square_sums.weight_sum,
            PassMeasures(*totals.measures.tolist()),
            thread_count,
            totals.dense_sums.tobytes(),
            b"",
            runner.progress,
            step.selection[0].key if settings.is_repair else None,
            self._model.encode_frequent_sums(problem, step.models, parameters.frequent_features),
            probe_sums=tuple(probe_sums.tolist()),
        )
        return StepResult(report, len(step.selection) * (row_count == len(duals)), duals)

    def encode_updates(
        self, result: StepResult, is_cancelled: Callable[[], bool] = lambda: False
    ) -> StepResult:
        """Add the updates of the solve_step that has just ended, unless it is cancelled."""
        return replace(result, updates=self._model.encode_updates(is_cancelled))

    def add_curvature(self, step: StepInput, result: StepResult) -> StepResult:
        """Complete the report of the last solve_step. No update or dual depends on this."""
        parameters, report, duals = step.parameters, result.report, result.duals
        assert duals is not None
        if parameters.resets_metric or parameters.measures_gram:
            factor = self._compute_dense_factor(step, duals, report.slope_fraction)
            report = structs.replace(report, dense_matrix=factor.tobytes())
        if parameters.sample_fraction:
            blocks = [self.blocks[item.key] for item in step.selection]
            arguments = step.problem, parameters, blocks, step.selection, duals, self._generator
            report = structs.replace(report, row_sample=sample_rows(*arguments))
            self._space.unmap_copied_blocks()
        return replace(result, report=report)

    def _allow_copies(self) -> None:
        if self._uncopied_pass_count < 0:
            self._uncopied_pass_count = _MAX_UNCOPIED_PASS_COUNT

    def _needs_copies(self) -> bool:
        is_allowed = self._uncopied_pass_count >= 0 and self._can_copy_rows()
        return is_allowed and self._space.lacks_copies()

    def _copy_rows(self, is_awaited: Callable[[], bool] = lambda: False) -> None:
        """Unless is_awaited ends this attempt, only a change allows another one."""
        if self._space.copy_blocks(is_awaited) or not is_awaited():
            self._uncopied_pass_count = -1

    def _choose_scan_solver(self, step: StepInput) -> "WorkerSolver":
        """Statistics have sums for all features of a space, so a few blocks get their own."""
        if not step.parameters.is_statistics:
            return self
        blocks = {item.key: self.blocks[item.key] for item in step.selection}
        counts = [sum(block.row_count for block in part.values()) for part in (blocks, self.blocks)]
        if counts[0] >= _MAX_SMALL_SCAN_FRACTION * counts[1]:
            return self
        if self._scan_solver is None or self._scan_solver.blocks.keys() != blocks.keys():
            self._scan_solver = WorkerSolver(self.threads, is_temporary=True)
            self._scan_solver.add_blocks(blocks)
        return self._scan_solver

    def _compute_dense_factor(self, step: StepInput, duals: Integers, progress: float) -> Floats:
        """A late worker estimates it from the fraction of its blocks that it has time for.

        A new metric lasts for the job, so only a very slow worker estimates that, and none if the
        tolerances of the certificate follow from it. Without large values, which a sample could
        miss, a job with many rows always estimates it.
        """
        resets_metric, is_exact = step.parameters.resets_metric, bool(step.problem.solution_norms)
        if resets_metric and (progress > 0.5 or is_exact):
            progress = 1.0
        selection, row_count = step.selection, step.problem.row_count
        count = math.ceil(progress * len(selection))
        if resets_metric and not (is_exact or step.problem.has_large_values):
            sufficient_count = max(
                len(selection) * _METRIC_ROW_COUNT / row_count,
                _METRIC_BLOCK_COUNT * len(duals) / row_count,
                _MIN_WORKER_METRIC_BLOCK_COUNT,
            )
            count = min(count, math.ceil(sufficient_count))
        # All workers have blocks of the same partitions, so each starts its sample elsewhere.
        offset = selection[0].key % len(selection)
        indices = [(index * len(selection) + offset) // count for index in range(count)]
        sample = [selection[index] for index in indices]
        scanner = self._create_scanner(step._replace(selection=sample), False)
        scale = math.sqrt(len(duals) / max(1, scanner.table.first_rows[-1]))
        if resets_metric:
            return scale * scanner.compute_gram_factor()
        if count < len(selection):
            starts = np.cumsum([0, *(self.blocks[item.key].row_count for item in selection)])
            duals = np.concatenate([duals[starts[index] : starts[index + 1]] for index in indices])
        return scale * scanner.compute_slack_factor(duals)

    def _count_threads(self, row_count: int) -> int:
        useful_count = row_count // _MIN_THREAD_ROW_COUNT
        return max(1, min(self.threads.count, useful_count))

    def _create_space(
        self, dense_features: tuple[int, ...], blocks: Mapping[int, PackedBlock]
    ) -> None:
        self._space = FeatureSpace(dense_features, self.threads, self._is_temporary)
        self._space.add_blocks(blocks)
        self._square_sums = SquareSums(self._space)
        # The passes that remain before the blocks are copied, or -1 after an attempt to copy them.
        self._uncopied_pass_count = _MAX_UNCOPIED_PASS_COUNT
        self._last_pass = None
        self._model: LocalModel = LocalModel(self._space, self._square_sums)

    def _create_scanner(self, step: StepInput, has_sparse_weights: bool) -> BlockScanner:
        self.number_features(step.problem.dense_features)
        weights = NO_WEIGHTS
        if has_sparse_weights:
            weights = self._model.get_weights(step.problem, step.models)
        settings, dense = create_row_settings(step.problem), step.parameters.dense.weights
        return BlockScanner(self._space, step.selection, settings, decode_vector(dense), weights)

    def _create_dense_model(self, step: StepInput, last: StepResult | None) -> DenseModel:
        problem, dense = step.problem, step.parameters.dense
        gain = step.parameters.proximal.sigma or max(
            1.0, problem.weight_sum / max(self._square_sums.weight_sum, 1e-300)
        )
        transform, slopes = decode_matrix(dense.transform), decode_vector(dense.drift)
        if last is not None:
            change = transform @ decode_changes(problem, [last.report])[0]
            slopes -= dense.momentum * gain * step.parameters.change_scale * change
        factor = step.parameters.proximal.dense_gain_factor
        scales = np.array(problem.scales.dense).reshape(-1, 2)
        slopes *= factor
        if step.parameters.kind == StepKind.REPAIR:
            transform, slopes = np.eye(len(slopes)), decode_vector(dense.direction)
        return DenseModel(decode_vector(dense.weights), transform, slopes, factor * gain, scales)
