"""A worker's part of each step. Its state is a cache of rows, and carries over from job to job."""

import math
from collections.abc import Collection, Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from dualgap.errors import InternalError
from dualgap.solver.dense.block import decode_changes, decode_matrix, decode_vector
from dualgap.solver.kernels.arrays import Floats, Integers, extend_array
from dualgap.solver.kernels.fixed_point import DUAL_LIMB_COUNT
from dualgap.solver.kernels.threads import Threads
from dualgap.solver.local.batches import RowSettings, create_row_settings
from dualgap.solver.local.block_scanner import NO_WEIGHTS, BlockScanner
from dualgap.solver.local.coordinate_pass import DenseModel, PassSettings
from dualgap.solver.local.fingerprints import compute_packed_fingerprints
from dualgap.solver.local.integer_repair import choose_dual_changes
from dualgap.solver.local.matrix import BlockGroup, BlockSelection, LocalMatrix, RowTable
from dualgap.solver.local.model import LocalModel, ModelPayloads
from dualgap.solver.local.pass_runner import (
    MIN_CALL_ROWS,
    Clock,
    PassRunner,
    choose_run_length,
    create_sparse_state,
    list_runs,
)
from dualgap.solver.method.frequent_columns import decode_singles
from dualgap.solver.parameters import PassMeasures, StepKind, StepParameters, WorkerReport
from dualgap.solver.problem import Problem

# A thread is worth its private records and its larger sigma if it gets this many kernel calls.
_MIN_CALLS_PER_THREAD = 8
_COPY_ROW_COUNT = 2**20


class StateMismatchError(InternalError):
    """A worker's memory differs from the blocks or the layout of the job."""


class StepInput(NamedTuple):
    """duals has the committed ones of all rows of selection."""

    problem: Problem
    parameters: StepParameters
    payloads: Sequence[ModelPayloads]
    selection: Sequence[BlockSelection]
    duals: Integers


@dataclass(frozen=True)
class StepResult:
    """report.row_sums covers exactly the first completed_count blocks, unless that is 0.

    duals has the new duals of the first blocks, or none. updates has a payload for each shard.
    """

    report: WorkerReport
    completed_count: int
    duals: Integers | None = None
    updates: Sequence[bytes] = ()


class WorkerSolver:
    """No method may run at the same time as another, or as one of matrix.

    An instance is invalid once any method has raised an exception.
    """

    def __init__(self, dense_features: tuple[int, ...], threads: Threads) -> None:
        self.matrix = LocalMatrix(dense_features, threads)
        self._model = LocalModel(self.matrix, 1)
        self._valued_sums: Integers = np.zeros((0, DUAL_LIMB_COUNT), np.int64)
        # S_kj and the sum of the weights over the blocks of _summed, under _summed_labels.
        self._square_sums: Floats = np.zeros(0)
        self._weight_sum = 0.0
        self._summed: dict[int, BlockSelection] = {}
        self._summed_labels = 0.0, 1.0
        self._last_selection: list[BlockSelection] | None = None
        self._fingerprints: dict[int, int] = {}
        self._verified_table: RowTable | None = None

    def add_groups(
        self,
        groups: Sequence[BlockGroup],
        selection: Sequence[BlockSelection],
        labels: tuple[float, float] | None,
    ) -> None:
        """selection has the blocks of groups. labels are the job's class labels, if known."""
        self._verified_table = None
        self.matrix.add_groups(groups)
        for group in groups:
            self._fingerprints.update(group.fingerprints)
        self._model.reserve_records()
        added = [item for item in selection if not item.is_retired]
        self._add_sums(added, labels or self._summed_labels)

    def remove_blocks(self, keys: Collection[int]) -> None:
        if not self._summed.keys().isdisjoint(keys):
            self._clear_sums()
        if keys:
            self.matrix.remove_blocks(keys)
            for key in keys:
                self._fingerprints.pop(key, None)

    def verify_state(self, problem: Problem, selection: Sequence[BlockSelection]) -> None:
        """Raise StateMismatchError unless a step of problem would read the rows of selection."""
        matrix, expected = self.matrix, problem.dense_features
        layout = tuple(matrix.numbering.get_features()[: len(matrix.dense_features)].tolist())
        if layout != expected:
            raise StateMismatchError(f"the rows have dense_features={layout}, expected {expected}")
        if (table := matrix.create_table(selection)) is not self._verified_table:
            fingerprints = compute_packed_fingerprints(matrix, table)
            for item, fingerprint in zip(selection, fingerprints, strict=True):
                if fingerprint != self._fingerprints.get(item.key):
                    raise StateMismatchError(f"the block with key={item.key} has other rows")
            self._verified_table = table
        model = self._get_model(problem)
        model.add_new_features()
        if not model.matches_numbering():
            raise StateMismatchError("the shards' feature lists differ from the numbering")

    def select_blocks(
        self, selection: Sequence[BlockSelection], labels: tuple[float, float]
    ) -> None:
        """Prepare for passes over selection. If it only adds blocks, no others are read."""
        if (selection, labels) != (self._last_selection, self._summed_labels):
            if not set(selection).issuperset(self._summed.values()):
                self._clear_sums()
            self._add_sums([item for item in selection if item.key not in self._summed], labels)
        self._last_selection = list(selection)

    def _clear_sums(self) -> None:
        """Subtracting a block would leave a rounding error that can exceed the other rows' sums."""
        self._square_sums, self._weight_sum = np.zeros(0), 0.0
        self._summed, self._last_selection = {}, None

    def _add_sums(self, added: list[BlockSelection], labels: tuple[float, float]) -> None:
        if labels != self._summed_labels and any(
            len({*item.weight_scales}) > 1 for item in self._summed.values()
        ):
            added = [*self._summed.values(), *added]
            self._clear_sums()
        self._summed.update((item.key, item) for item in added)
        self._summed_labels, self._last_selection = labels, None
        count, threads = self.matrix.numbering.count, self.matrix.threads
        self._square_sums = extend_array(self._square_sums, count, threads)
        dense_count, (negative, positive) = len(self.matrix.dense_features), labels
        settings = RowSettings(0, negative, positive - negative, 0.0, 1.0, 1.0, dense_count, False)
        if added:
            scanner = BlockScanner(self.matrix, added, settings, np.zeros(dense_count))
            self._weight_sum += scanner.add_square_sums(self._square_sums)

    def prepare_scan(self, step: StepInput) -> None:
        """Do the work of the next two methods that does not depend on the number of rows."""
        model = self._get_model(step.problem)
        if step.payloads:
            model.get_weights(step.problem, step.payloads)
        else:
            model.add_new_features()

    def compute_statistics(self, step: StepInput, clock: Clock) -> StepResult:
        problem, scanner = step.problem, self._create_scanner(step, step.problem.is_warm)
        duals = self.concatenate_duals([step.duals])
        sums = self._get_model(problem).clear_sums()
        factor, quantum = problem.inherited_dual_factor, step.parameters.passes.quantum
        count, statistics = scanner.add_statistics(problem, factor, quantum, duals, sums, clock)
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
        updates = self._get_model(problem).encode_statistics(sums)
        return StepResult(report, count, duals[: first_rows[count]], updates)

    def evaluate_blocks(self, step: StepInput, clock: Clock) -> StepResult:
        scanner = self._create_scanner(step, True)
        duals = step.duals
        count, row_sums = scanner.evaluate_rows(step.parameters.repair, duals, clock)
        row_count = int(scanner.table.first_rows[count])
        return StepResult(WorkerReport(len(duals), row_count, tuple(row_sums.tolist())), count)

    def prepare_step(self, step: StepInput, last: StepResult | None) -> None:
        """Apply the model for solve_step.

        last is this worker's result in the step that gave the model, if it was included.
        """
        updates, scale = last.updates if last else None, step.parameters.change_scale
        self.apply_model(step.problem, step.payloads, step.selection, updates, scale)
        if shifts := step.parameters.drift_shifts:
            self._model.shift_drifts(decode_singles(shifts), self._square_sums)

    def apply_model(
        self,
        problem: Problem,
        payloads: Sequence[ModelPayloads],
        selection: Sequence[BlockSelection],
        last_updates: Sequence[bytes] | None,
        change_scale: float = 1.0,
    ) -> None:
        """Do the work of prepare_step, unless it has been done with these arguments."""
        model = self._get_model(problem)
        model.add_new_features()
        inputs = problem, payloads, selection, last_updates, change_scale
        self.select_blocks(selection, problem.class_labels or (0.0, 1.0))
        if model.pass_inputs != inputs:
            model.apply_payloads(problem, payloads, self._square_sums, last_updates, change_scale)
            model.pass_inputs = inputs

    def solve_step(
        self, step: StepInput, last: StepResult | None, seed: int, clock: Clock
    ) -> StepResult:
        """Run a SOLVE or a REPAIR step. It changes neither step nor last, so it can be repeated."""
        problem, parameters, passes = step.problem, step.parameters, step.parameters.passes
        table, generator = self.matrix.create_table(step.selection), np.random.default_rng(seed)
        duals = self.concatenate_duals([step.duals])
        run_length, thread_count = choose_run_length(len(duals)), self._count_threads(len(duals))
        settings = PassSettings(
            create_row_settings(problem, thread_count > 1),
            run_length,
            problem.l1 > 0,
            parameters.kind == StepKind.REPAIR,
            float(passes.quantum),
            passes.curvature_factor,
            passes.inactive_fraction,
            problem.scales.sparse,
            parameters.repair,
        )
        self._model.pass_inputs = None
        shared = create_sparse_state(self._model.records, self.matrix.slots.count)
        model = self._create_dense_model(step, last)
        runner = PassRunner(self.matrix, thread_count, settings, table, duals, model, shared)
        runs = generator.permutation(list_runs(table.first_rows, run_length))
        run_count, row_count = runner.visit_rows(runs, run_length, clock)
        for _ in range(1, passes.pass_count):
            if clock() < 1 and run_count == len(runs):
                runner.visit_rows(generator.permutation(runs), run_length, clock)
        if passes.revisit_fraction and clock() < 1:
            runner.revisit_rows(duals != step.duals, passes.revisit_fraction, generator, clock)
        repair = parameters.dense.integer_repair
        if repair is not None and any(item.key == repair.block_key for item in step.selection):
            runner.change_duals(*choose_dual_changes(problem, repair, table, duals, generator))
        totals, factor = runner.merge_threads(), b""
        if parameters.resets_metric:
            factor = self._create_scanner(step, False).compute_gram_factor().tobytes()
        elif parameters.measures_gram:
            # A late worker estimates the factor from the fraction of its blocks that it has time
            # for.
            sample = step.selection[: math.ceil(runner.progress * len(step.selection))]
            scanner = self._create_scanner(step._replace(selection=sample), False)
            scale = math.sqrt(len(duals) / max(1, scanner.table.first_rows[-1]))
            factor = (scale * scanner.compute_slack_factor(duals)).tobytes()
        report = WorkerReport(
            len(duals),
            row_count,
            tuple(totals.row_sums.tolist()),
            self._weight_sum,
            PassMeasures(*totals.measures.tolist()),
            thread_count,
            totals.dense_sums.tobytes(),
            factor,
            runner.progress,
            step.selection[0].key if settings.is_repair else None,
            self._model.encode_frequent_sums(problem, self._square_sums, shared.valued_sums),
        )
        self._valued_sums = shared.valued_sums
        return StepResult(report, len(step.selection) * (row_count == len(duals)), duals)

    def encode_updates(self, result: StepResult) -> StepResult:
        """Complete the result of the solve_step that has just ended."""
        return replace(result, updates=self._model.encode_updates(self._valued_sums))

    def concatenate_duals(self, parts: Sequence[Integers]) -> Integers:
        """Copy on all threads, because the pages of the result are slow to touch."""
        pieces, count = dict[int, list[Integers]](), 0
        for part in parts:
            for start in range(0, len(part), _COPY_ROW_COUNT):
                piece = part[start : start + _COPY_ROW_COUNT]
                pieces.setdefault(count // _COPY_ROW_COUNT, []).append(piece)
                count += len(piece)
        duals = np.empty(count, np.int64)
        outputs = np.split(duals, np.cumsum([sum(map(len, item)) for item in pieces.values()]))
        self.matrix.threads.map_items(
            lambda pair: np.concatenate(pair[0], out=pair[1]),
            zip(pieces.values(), outputs, strict=False),
        )
        return duals

    def _count_threads(self, row_count: int) -> int:
        useful_count = row_count // (_MIN_CALLS_PER_THREAD * MIN_CALL_ROWS)
        return max(1, min(self.matrix.threads.count, useful_count))

    def _get_model(self, problem: Problem) -> LocalModel:
        if self._model.shard_count != problem.shard_count:
            self._model.divide_features(problem.shard_count)
        return self._model

    def _create_scanner(self, step: StepInput, has_sparse_weights: bool) -> BlockScanner:
        weights = NO_WEIGHTS
        if has_sparse_weights:
            weights = self._get_model(step.problem).get_weights(step.problem, step.payloads)
        settings = create_row_settings(step.problem)
        return BlockScanner(
            self.matrix,
            step.selection,
            settings,
            decode_vector(step.parameters.dense.weights),
            weights,
        )

    def _create_dense_model(self, step: StepInput, last: StepResult | None) -> DenseModel:
        problem, dense = step.problem, step.parameters.dense
        gain = step.parameters.proximal.sigma or max(
            1.0, problem.weight_sum / max(self._weight_sum, 1e-300)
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
