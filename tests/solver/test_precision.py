"""A tight target gap refines the grids, which must not damage the model."""

import numpy as np
import pytest

from benchmarks.hard_inputs import create_objective
from dualgap.data.matrices import create_rows
from tests.solver.problems import compute_objective, create_simulation


@pytest.mark.parametrize("fit_intercept", [False, True])
def test_weights_stay_in_the_range_of_a_fine_grid(fit_intercept):
    generator = np.random.default_rng(0)
    timestamps = generator.uniform(1.7e9, 1.73e9, (500, 2)).round()
    timestamps[::30, 0] = 0
    matrix = np.c_[generator.random((500, 5)) < 0.2, timestamps]
    rows = create_rows(matrix, 100 + matrix[:, 0] + generator.normal(size=500))
    objective = create_objective(rows, "squared", "l1", fit_intercept)
    simulation = create_simulation(rows, objective, target_gap=1e-14, feature_count=2**20)
    *_, record = simulation.run_rounds(300)
    primal = compute_objective(rows, objective, *simulation.get_model(record.base))
    assert simulation.best_dual <= primal <= record.bounds.primal <= simulation.best_dual + 1e-5
