"""Chooses whole units for a few duals, whose products with large values cancel an error of v."""

import numpy as np

from dualgap.solver.dense.lattice import find_integer_combination
from dualgap.solver.kernels.arrays import Floats, Integers
from dualgap.solver.local.batches import (
    BATCH_SIZE,
    DUAL,
    LOWER,
    UPPER,
    create_row_settings,
    list_rows,
    load_batch,
)
from dualgap.solver.local.matrix import RowTable
from dualgap.solver.local.pass_runner import convert_to_runs
from dualgap.solver.parameters import IntegerRepair
from dualgap.solver.problem import Problem

_SAMPLE_ROW_COUNT = 2**15
# With four rows for each column, changes of 10 bits give v_j another 30 bits.
_ROWS_PER_COLUMN, _EXTRA_ROW_COUNT = 4, 16
# The chosen duals first move this many units from their limits, so that either sign is feasible.
_LIMIT_DISTANCE = 2.0**22
_MIN_SINGULAR_VALUE = 2.0**-40


def choose_dual_changes(
    problem: Problem,
    repair: IntegerRepair,
    table: RowTable,
    duals: Integers,
    generator: np.random.Generator,
) -> tuple[Integers, Floats]:
    """Return runs of one row, and the change of each row's dual in units of dual_unit."""
    positions = generator.choice(len(duals), min(len(duals), _SAMPLE_ROW_COUNT), replace=False)
    runs = convert_to_runs(table, positions)
    values, (current, lower, upper) = _load_rows(problem, table, runs, duals)
    is_usable = upper - lower > 2 * _LIMIT_DISTANCE
    shifts = current.clip(lower + _LIMIT_DISTANCE, upper - _LIMIT_DISTANCE) - current
    scales = np.array([problem.scales.dense[column][0] for column in repair.columns])
    vectors = values[:, repair.columns] * scales * is_usable[:, None]
    # Sampling by leverage includes the rows of a rare column.
    directions, singular_values, _ = np.linalg.svd(vectors, full_matrices=False)
    leverages = is_usable * (directions[:, singular_values > _MIN_SINGULAR_VALUE] ** 2).sum(axis=1)
    count = min(_ROWS_PER_COLUMN * len(scales) + _EXTRA_ROW_COUNT, np.count_nonzero(leverages))
    chosen = np.argsort(-leverages / generator.exponential(size=len(runs)))[:count]
    vectors, shifts = vectors[chosen], shifts[chosen]
    target = scales * repair.errors / problem.scales.dual_unit - shifts @ vectors
    return runs[chosen], shifts + find_integer_combination(vectors, target)


def _load_rows(
    problem: Problem, table: RowTable, runs: Integers, duals: Integers
) -> tuple[Floats, Floats]:
    """Return the dense values of each row, and the fields DUAL, LOWER and UPPER."""
    settings, weights = create_row_settings(problem), np.zeros(problem.dense_count)
    rows, row_count, batch, dense = list_rows(table, runs, 1, len(weights))
    values, fields = np.empty((row_count, len(weights))), np.empty((3, row_count))
    for start in range(0, row_count, BATCH_SIZE):
        size = min(BATCH_SIZE, row_count - start)
        load_batch(settings, table, rows, start, size, duals, weights, batch, dense)
        values[start : start + size] = dense[:, :size].T
        fields[:, start : start + size] = [batch[item:][:size] for item in (DUAL, LOWER, UPPER)]
    return values, fields
