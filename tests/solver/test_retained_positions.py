"""Shards that omit their empty columns give the same models as shards that hold all columns."""

import dataclasses

import numpy as np
import pytest
from scipy import sparse

from benchmarks.matrices import convert_to_csr
from benchmarks.simulation import Simulation
from dualgap.data.matrices import create_rows
from dualgap.data.objective import Objective
from dualgap.data.rows import slice_rows
from dualgap.solver import retained_positions
from dualgap.solver.audit import verify_step
from dualgap.solver.shard import create_shard_state, decode_shard_state
from tests.solver.problems import create_simulation, generate_rows

STRIDE = 7


def generate_scattered_rows(has_special_columns=False):
    """Only every STRIDE-th column is used. The last occurs in one row, whose dual must be 0."""
    rows = generate_rows("logistic")
    columns = convert_to_csr(rows, 33).toarray()
    if has_special_columns:
        columns[:, 30:32] = np.random.default_rng(0).normal([100, 0], [1, 1e9], (len(columns), 2))
    weights = rows.weights.copy()
    columns[0, -1], weights[0] = 1.0, 1e-25
    matrix = np.zeros((len(columns), 33 * STRIDE))
    matrix[:, ::STRIDE] = columns
    return create_rows(sparse.csr_array(matrix), rows.labels, weights)


def record_history(simulation):
    """Run rounds from reloaded shards, and return the weights and the gap of each."""
    simulation.run_round()
    history = []
    for _ in range(12):
        record = simulation.run_round()
        simulation.shards = [
            decode_shard_state(simulation.problem, shard.shard_index, shard.encode_parts())
            for shard in simulation.shards
        ]
        for base, shard in zip(record.base, simulation.shards, strict=True):
            assert verify_step(base, shard, record.step)
        history.append(np.r_[*simulation.get_model(simulation.shards), record.gap])
    assert simulation.audit_state().mismatches == []
    return np.array(history)


def compare_with_full_shards(monkeypatch, create_job):
    simulation = create_job()
    history = record_history(simulation)
    assert all(shard.retained.element_count <= 35 for shard in simulation.shards)
    monkeypatch.setattr(retained_positions, "_MAX_RETAINED_SHARE", 0.0)
    assert history == pytest.approx(record_history(create_job()), rel=1e-6, abs=0)


@pytest.mark.parametrize("fit_intercept", [False, True])
@pytest.mark.parametrize("has_special_columns", [False, True])
def test_models_do_not_depend_on_omitted_columns(monkeypatch, fit_intercept, has_special_columns):
    rows = generate_scattered_rows(has_special_columns)
    objective = Objective("logistic", 0.003, 0.01, fit_intercept)
    problem = create_simulation(rows, objective).problem
    assert bool(problem.offsets) == bool(problem.large_columns) == has_special_columns
    compare_with_full_shards(monkeypatch, lambda: create_simulation(rows, objective))


def test_warm_start_retains_the_weights_of_columns_that_no_longer_occur(monkeypatch):
    rows, objective = generate_scattered_rows(), Objective("squared", 0.0, 0.01, True)
    previous = create_simulation(rows, objective)
    list(previous.run_rounds(100))
    for index, shard in enumerate(previous.shards):
        warm_problem = create_simulation(rows, objective, previous=previous).problem
        state = create_shard_state(warm_problem, index, shard)
        assert np.array_equal(state.get_weights(), shard.get_weights())
    blocks = {99: slice_rows(rows, 1, 6)}
    compare_with_full_shards(
        monkeypatch, lambda: Simulation(blocks, objective, 1, shard_count=2, previous=previous)
    )


def test_audit_detects_entries_in_an_omitted_column():
    simulation = create_simulation(
        generate_scattered_rows(), Objective("logistic", 0.0, 0.01, True)
    )
    simulation.run_round()
    block = simulation.blocks[1]
    simulation.blocks[1] = dataclasses.replace(block, binary_indices=block.binary_indices + 1)
    assert any("empty columns" in line for line in simulation.audit_state().mismatches)
