"""The dual bound with tolerances is true, compared with a minimizer in rational arithmetic."""

from fractions import Fraction

import numpy as np
import pytest

from benchmarks.simulation import create_job
from dualgap.model.objective import Objective
from dualgap.rows.matrices import create_rows
from dualgap.solver.dense.block import decode_vector
from tests.solver.dense_tolerances import TOLERANCE_MISMATCH, audit_tolerances, generate_table

convert_to_fractions = np.vectorize(Fraction, [object])


def compute_exact_objective(table, objective, point):
    """The last entry of point is the intercept."""
    matrix, labels, row_weights, offsets = map(convert_to_fractions, table)
    residuals = matrix @ point[:-1] + point[-1] + offsets - labels
    penalty = Fraction(objective.l2) * (point[:-1] @ point[:-1])
    return (row_weights @ residuals**2 / row_weights.sum() + penalty) / 2


def solve_ridge_exactly(table, objective):
    matrix, labels, row_weights, offsets = map(convert_to_fractions, table)
    design = np.c_[matrix, np.full(len(matrix), Fraction(objective.fit_intercept))]
    system = (design.T * row_weights / row_weights.sum()) @ np.c_[design, labels - offsets]
    penalties = [objective.l2] * matrix.shape[1] + [not objective.fit_intercept]
    for index, penalty in enumerate(penalties):
        system[index, index] += Fraction(penalty)
    for index in range(len(system)):
        pivot_row = system[index] / system[index, index]
        system -= np.outer(system[:, index], pivot_row)
        system[index] = pivot_row
    return system[:, -1]


@pytest.mark.parametrize("fit_intercept", [True, False])
@pytest.mark.parametrize("seed", range(8))
def test_cold_and_warm_bounds_enclose_the_exact_objective(seed, fit_intercept):
    objective, job = Objective("squared", 0.0, 10.0 ** -(seed % 4), fit_intercept), None
    table = generate_table(seed, 240)
    for indices in (0, 1, 2), (1, 2, 3):
        parts = {index: [array[index::4] for array in table] for index in indices}
        window = [np.concatenate(arrays) for arrays in zip(*parts.values(), strict=True)]
        partitions = {index: create_rows(*part) for index, part in parts.items()}
        job = create_job(partitions, objective, 2, previous=job)
        minimizer = solve_ridge_exactly(window, objective)
        *_, record = job.run_rounds(200)
        point = convert_to_fractions(np.append(*job.get_model(record.base)))
        assert record.is_certified
        assert job.best_dual <= compute_exact_objective(window, objective, minimizer)
        assert compute_exact_objective(window, objective, point) <= record.bounds.primal
        tolerances = decode_vector(job.head.state.dense.tolerances)[fit_intercept:]
        max_cost = job.problem.tolerance_cost * job.problem.weight_sum
        assert 0 < tolerances @ abs(minimizer[:2]) <= max_cost


def test_dependent_columns_have_no_tolerance():
    matrix, labels, _, _ = generate_table(0)
    matrix[:, 1] = matrix[:, 0] / 3
    job = create_job([create_rows(matrix, labels)], Objective("squared", 0.0, 1e-6, True), 1)
    job.run_round()
    assert not decode_vector(job.head.state.dense.tolerances).any()


@pytest.mark.parametrize("factor", [1, 2])
def test_audit_recomputes_the_tolerances(factor):
    job = create_job([create_rows(*generate_table(0))], Objective("squared", 0.0, 1.0, True), 2)
    base = job.run_round().base
    tolerances = factor * decode_vector(job.head.state.dense.tolerances)
    assert audit_tolerances(job, base, tolerances) == [TOLERANCE_MISMATCH] * (factor > 1)
