"""Runs the pass of the product's WorkerSolver on packed blocks, with records from its own."""

import os

import numpy as np

from benchmarks.packed_blocks.engine import Engine, compact_records
from dualgap.solver.kernels.numbering import MISSING
from dualgap.solver.local.batches import create_row_settings
from dualgap.solver.local.coordinate_pass import RECORD_TYPE, PassSettings
from dualgap.solver.local.worker_solver import StepResult, WorkerSolver
from dualgap.solver.parameters import PassMeasures, WorkerReport


def find_numbers(numbering, features: np.ndarray) -> np.ndarray:
    return numbering.find_numbers(features)[0]


def copy_records(solver: WorkerSolver, numbers: np.ndarray, square_sums: np.ndarray) -> np.ndarray:
    """Each record of a feature is a worker of its own, whose sigma follows from its square sum."""
    words = solver._model.records.view(np.int64).reshape(-1, 4).take(numbers, 0, mode="clip")
    words[numbers == MISSING] = 0
    records = words.reshape(-1).view(RECORD_TYPE)
    totals = solver._square_sums.take(numbers, mode="clip")
    records["gain"] *= np.maximum(1, totals / np.where(square_sums > 0, square_sums, np.inf))
    return records


class Step:
    """The inputs of one pass, after WorkerSolver.prepare_step."""

    def __init__(self, solver: WorkerSolver, engine: Engine, step, last, is_wide: bool) -> None:
        problem, passes = step.problem, step.parameters.passes
        self.solver, self.engine, self.step = solver, engine, step
        self.thread_count = solver._count_threads(len(step.duals))
        self.settings = PassSettings(
            create_row_settings(problem, self.thread_count > 1),
            int(os.environ.get("GROUP_SIZE", 1)),
            problem.l1 > 0,
            False,
            float(passes.quantum),
            passes.curvature_factor,
            passes.inactive_fraction,
            problem.scales.sparse,
            step.parameters.repair,
        )
        model = solver._create_dense_model(step, last)
        padding = 0, -len(model.slopes) % 8
        self.model = model._replace(
            transform=np.pad(model.transform.T, [(0, 0), padding]).copy(),
            slopes=np.pad(model.slopes, padding),
            gain=self.thread_count * model.gain,
        )
        features = engine.private_features, engine.list_record_features(), engine.slot_features
        self.numbers = [find_numbers(solver.matrix.numbering, item) for item in features]
        self.private = copy_records(solver, self.numbers[0], engine.private_square_sums)
        records = copy_records(solver, self.numbers[1], engine.square_sums)
        self.shared = engine.create_shared(is_wide or problem.l1 > 0)
        if not self.shared.is_wide and not compact_records(records, self.shared.words):
            self.shared = engine.create_shared(True)
        if self.shared.is_wide:
            self.shared.words[:] = records.view(np.int64)
        self.shared.slot_records[:] = copy_records(solver, self.numbers[2], engine.slot_square_sums)

    def run_passes(self, seed: int) -> None:
        generator, progress = np.random.default_rng(seed), []
        self.duals = self.step.duals.copy()
        self.states = self.engine.create_states(self.private, self.model, self.thread_count)
        for _ in range(self.step.parameters.passes.pass_count):
            for state in self.states:
                state.measures[1:] = 0
            visits = generator.permutation(self.engine.visits)
            inputs = self.duals, self.model, self.shared, self.states
            self.engine.visit_rows(self.settings, visits, *inputs, progress)

    def return_changes(self) -> StepResult:
        """Store the changes where WorkerSolver.encode_updates reads them."""
        solver, states, engine = self.solver, self.states, self.engine
        changes = solver._model.records.view(np.int64).reshape(-1, 4)[:, 1]
        changes[: solver.matrix.numbering.count] = 0
        shared = self.shared.records["change"] if self.shared.is_wide else self.shared.words[::2]
        private = sum(state.records["change"] for state in states)
        for numbers, values in zip(self.numbers, (private, shared), strict=False):
            changes[numbers[numbers != MISSING]] += values[numbers != MISSING]
        solver._valued_sums = np.zeros((solver.matrix.slots.count, 2), np.int64)
        private = sum(state.valued_sums for state in states)
        pairs = (engine.private_features, private), (engine.slot_features, self.shared.slot_sums)
        for features, values in pairs:
            slots = find_numbers(solver.matrix.slots, features)
            solver._valued_sums[slots[slots != MISSING]] += values[slots != MISSING]
        solver._model.pass_inputs = None
        report = WorkerReport(
            len(self.duals),
            len(self.duals),
            tuple(sum(state.row_sums for state in states).tolist()),
            solver._weight_sum,
            PassMeasures(*sum(state.measures for state in states).tolist()),
            self.thread_count,
            sum(state.dense_sums for state in states).tobytes(),
            self._compute_factor(),
            1.0,
            None,
            solver._model.encode_frequent_sums(
                self.step.problem, solver._square_sums, solver._valued_sums
            ),
        )
        return StepResult(report, len(self.step.selection), self.duals)

    def _compute_factor(self) -> bytes:
        if not self.step.parameters.measures_gram:
            return b""
        scanner = self.solver._create_scanner(self.step, False)
        return scanner.compute_slack_factor(self.duals).tobytes()
