"""Recompute a model version and its bounds from rows and committed duals."""

import math
import threading
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from dualgap.data.rows import Rows, compute_margins
from dualgap.errors import InvalidInputError
from dualgap.solver.arrays import Bytes, Floats, Integers, Matrix
from dualgap.solver.centering import center_rows
from dualgap.solver.certificate import (
    Bounds,
    bound_loss_error,
    choose_dual_repair,
    choose_intercept_repair,
    compute_bounds,
)
from dualgap.solver.controller_state import ControllerState
from dualgap.solver.evaluation import LOSS_SUM, compute_block_sums, count_sums
from dualgap.solver.exact_objective import sum_exact_losses
from dualgap.solver.fixed_point import LIMB_COUNT
from dualgap.solver.large_columns import assign_slots
from dualgap.solver.losses import LOSS_CODES
from dualgap.solver.outliers import measure_outlier_sizes
from dualgap.solver.parameters import ShardStep
from dualgap.solver.problem import Problem
from dualgap.solver.shard import ModelState, ShardState, assemble_weights
from dualgap.solver.shard_statistics import ShardStatistics
from dualgap.solver.sweep import (
    CHANNEL_COUNT,
    ColumnSums,
    compute_dual_range,
    compute_statistics,
    convert_labels,
)

_MAX_REPRODUCIBLE_ERROR = 5e-11


@dataclass(frozen=True)
class AuditResult:
    """bounds are true only if mismatches is empty.

    objective is P(w) from the original rows and the exported weights. It is set if the rounding
    errors of the margins, which depend on the order of their terms, can show in the primal bound.
    """

    mismatches: list[str]
    bounds: Bounds
    objective: float | None = None


class Auditor:
    """Takes every block of a job once, in any order and from any thread."""

    def __init__(
        self, problem: Problem, controller: ControllerState, shards: Sequence[ShardState]
    ) -> None:
        self._problem = problem
        self._shards = [shard for shard in shards if isinstance(shard, ModelState)]
        if len(self._shards) != problem.shard_count:
            raise InvalidInputError("the audited state is not a model version")
        self._user_model = assemble_weights(problem, [shard.get_weights() for shard in shards])
        # The bounds start from the weights that workers evaluate, and cover the exported ones.
        columns = np.column_stack(
            [shard.retained.expand_elements(shard.weights) for shard in shards]
        )
        self._model = columns.ravel()[1:], float(columns[0, 0])
        self._has_exact_losses = bool(problem.large_columns) or problem.objective.loss == "squared"
        large_features = [column.feature for column in problem.large_columns]
        self._slot_weights = np.append(0.0, self._model[0][large_features])
        self._repair = choose_dual_repair(problem, [shard.summary for shard in shards])
        # Indexed by feature, with the intercept last: rolling by one gives column order.
        column_count = problem.shard_size * problem.shard_count
        self._large_slots = assign_slots(problem, np.arange(column_count, dtype=np.uint32))
        self._column_sums = ColumnSums(problem, column_count, column_count, self._large_slots)
        self._intercept_index = column_count - 1 if problem.has_intercept_column else -1
        self._column_lock = threading.Lock()
        self._total_lock = threading.Lock()
        self._sums = np.zeros(count_sums(problem))
        self._row_count = 0
        self._exact_loss_sum = 0.0
        self._mismatches: list[str] = []

    def add_block(self, rows: Rows, duals: Integers) -> None:
        problem = self._problem
        # Copies are writable, so the kernels have the same specialization as on workers.
        labels, weights = convert_labels(problem, rows.labels.copy()), rows.weights.copy()
        if (cause := self._find_invalid_input(rows, labels, duals)) is not None:
            self._mismatches.append(cause)
            return
        centered_rows, duals = center_rows(problem, rows), duals.copy()
        matrix = self._create_matrix(centered_rows)
        loss_sum = 0.0
        if self._has_exact_losses:
            loss, original_matrix = LOSS_CODES[problem.objective.loss], self._create_matrix(rows)
            loss_sum = sum_exact_losses(loss, original_matrix, labels, weights, *self._user_model)
        block_sums = compute_block_sums(
            problem,
            self._repair,
            matrix,
            self._large_slots,
            self._slot_weights,
            measure_outlier_sizes(problem, matrix, self._large_slots),
            labels,
            weights,
            duals,
            compute_margins(centered_rows, *self._model),
            *np.array([[0], [rows.row_count]]),
        )
        with self._column_lock:
            self._column_sums.add_rows(matrix, np.ones(len(duals), bool), duals, labels, weights)
        with self._total_lock:
            self._sums += block_sums.compute_total()
            self._exact_loss_sum += loss_sum
            self._row_count += rows.row_count

    def _create_matrix(self, rows: Rows) -> Matrix:
        return Matrix(
            rows.binary_offsets.astype(np.uint64),
            rows.binary_indices.astype(np.uint32),
            rows.valued_offsets.astype(np.uint64),
            rows.valued_indices.astype(np.uint32),
            rows.values.copy(),
            self._intercept_index,
        )

    def _find_invalid_input(self, rows: Rows, labels: Floats, duals: Integers) -> str | None:
        if len(duals) != rows.row_count:
            return f"a block has {rows.row_count} rows but {len(duals)} duals"
        max_index = rows.find_max_index()
        if max_index >= self._problem.feature_count:
            return f"a block has feature index {max_index}, outside the model"
        lower, upper = compute_dual_range(self._problem, labels, rows.weights)
        if infeasible_count := np.count_nonzero((duals < lower) | (duals > upper)):
            return f"a block has {infeasible_count} duals outside their feasible range"
        return None

    def finish_audit(self) -> AuditResult:
        problem = self._problem
        mismatches = sorted(self._mismatches)
        if self._row_count != problem.row_count:
            mismatches.append(f"{self._row_count} rows were audited; expected {problem.row_count}")
        for stored in self._shards:
            mismatches += [
                f"shard {stored.shard_index}: {name} recomputed from rows and duals differs"
                for name in self._compare_shard(stored)
            ]
        summaries = [shard.summary for shard in self._shards]
        objective = None
        loss_error = bound_loss_error(problem, summaries, self._sums)
        has_cancellation = loss_error > _MAX_REPRODUCIBLE_ERROR * self._sums[LOSS_SUM]
        if problem.large_columns or (self._has_exact_losses and has_cancellation):
            penalty = math.fsum(summary.penalty for summary in summaries)
            objective = (self._exact_loss_sum + penalty) / problem.weight_sum
        return AuditResult(mismatches, compute_bounds(problem, summaries, self._sums), objective)

    def _compare_shard(self, stored: ModelState) -> list[str]:
        """Return the names of the values that differ."""
        problem, shard_index = self._problem, stored.shard_index
        features = np.arange(problem.shard_size) * problem.shard_count + shard_index - 1
        limbs = np.empty((CHANNEL_COUNT, LIMB_COUNT, problem.shard_size), np.int64)
        limbs[:, 0] = self._column_sums.binary[features].T
        limbs[:, 1:] = self._column_sums.valued[features].T
        retained, nonzero_count = stored.retained, np.count_nonzero(limbs)
        limbs = retained.select_elements(limbs)
        intercept_sums = self._column_sums.binary[-1, :3] * problem.dual_unit
        expected = ModelState(
            problem,
            shard_index,
            stored.step_index,
            limbs[:1],
            ShardStatistics(
                problem, retained, compute_statistics(problem, shard_index, retained, limbs)
            ),
            stored.anchor,
            stored.drifts,
            stored.metric,
            choose_intercept_repair(problem, *intercept_sums.tolist()),
        )
        comparisons = {
            "the set of empty columns": np.count_nonzero(limbs) == nonzero_count,
            "v": np.array_equal(expected.limbs, stored.limbs),
            "statistics": _have_equal_bits(expected.statistics.columns, stored.statistics.columns),
            "weights": _have_equal_bits([expected.weights], [stored.weights]),
            "summary": expected.summary == stored.summary,
        }
        return [name for name, is_equal in comparisons.items() if not is_equal]


def verify_step(previous: ShardState, current: ShardState, step: ShardStep) -> bool:
    """Return whether step, applied to previous with the v of current, gives current."""
    if not (isinstance(previous, ModelState) and isinstance(current, ModelState)):
        return False
    if step.metric != current.metric:
        return False
    expected = previous.create_successor(current.limbs, step, current.skipped_shares)
    return expected.summary == current.summary and _have_equal_bits(
        [*expected.anchor, expected.weights, expected.history],
        [*current.anchor, current.weights, current.history],
    )


def _have_equal_bits(left: Sequence[Floats | Bytes], right: Sequence[Floats | Bytes]) -> bool:
    return all(
        np.array_equal(first.view(np.uint8), second.view(np.uint8))
        for first, second in zip(left, right, strict=True)
    )
