"""Chooses whole units for a few duals, whose products with large values cancel an error of v."""

import numpy as np

from dualgap.solver.dense.lattice import find_integer_combination
from dualgap.solver.kernels.arrays import Floats, Integers
from dualgap.solver.local.batches import (
    BATCH_SIZE,
    DUAL,
    LOWER,
    UPPER,
    create_batch,
    create_row_settings,
    load_batch,
)
from dualgap.solver.local.chunks import ROW_COUNT, Visits, check_chunk, create_chunk, select_rows
from dualgap.solver.local.decoder import decode_chunk
from dualgap.solver.local.pass_runner import PassRows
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
    rows: PassRows,
    duals: Integers,
    generator: np.random.Generator,
) -> tuple[Visits, Floats]:
    """Return visits of one row, and the change of each row's dual in units of dual_unit."""
    positions = generator.choice(len(duals), min(len(duals), _SAMPLE_ROW_COUNT), replace=False)
    positions.sort()
    values, (current, lower, upper) = _load_rows(problem, rows, positions, duals)
    is_usable = upper - lower > 2 * _LIMIT_DISTANCE
    shifts = current.clip(lower + _LIMIT_DISTANCE, upper - _LIMIT_DISTANCE) - current
    scales = np.array([problem.scales.dense[column][0] for column in repair.columns])
    vectors = values[:, repair.columns] * scales * is_usable[:, None]
    # Sampling by leverage includes the rows of a rare column.
    directions, singular_values, _ = np.linalg.svd(vectors, full_matrices=False)
    leverages = is_usable * (directions[:, singular_values > _MIN_SINGULAR_VALUE] ** 2).sum(axis=1)
    count = min(_ROWS_PER_COLUMN * len(scales) + _EXTRA_ROW_COUNT, np.count_nonzero(leverages))
    chosen = np.argsort(-leverages / generator.exponential(size=len(positions)))[:count]
    vectors, shifts = vectors[chosen], shifts[chosen]
    target = scales * repair.errors / problem.scales.dual_unit - shifts @ vectors
    changes = shifts + find_integer_combination(vectors, target)
    return select_rows(rows.table, positions[chosen]), changes


def _load_rows(
    problem: Problem, rows: PassRows, positions: Integers, duals: Integers
) -> tuple[Floats, Floats]:
    """Return the dense values at the ascending positions, and the fields DUAL, LOWER and UPPER."""
    settings, weights = create_row_settings(problem), np.zeros(problem.dense_count)
    tiles, masks = select_rows(rows.table, positions)
    starts = np.flatnonzero(np.diff(tiles, prepend=-1))
    visits = Visits(tiles[starts], np.bitwise_or.reduceat(masks, starts))
    chunk, (batch, dense) = create_chunk(rows.table), create_batch(len(weights))
    values, fields, index = [], [], 0
    while index < len(starts):
        index = decode_chunk(rows.table, visits, index, chunk)
        check_chunk(chunk, rows.selection)
        for start in range(0, chunk.status[ROW_COUNT], BATCH_SIZE):
            size = min(BATCH_SIZE, int(chunk.status[ROW_COUNT]) - start)
            load_batch(settings, chunk, start, size, duals, weights, batch, dense)
            values.append(dense[:, :size].T.copy())
            fields.append(np.array([batch[item:][:size] for item in (DUAL, LOWER, UPPER)]))
    return np.vstack(values), np.hstack(fields)
