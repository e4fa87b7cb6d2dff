"""The records of a pass hold the model exactly, in memory that depends only on the rows."""

import dataclasses
import tracemalloc

import numpy as np
import pytest
from msgspec.structs import replace

from dualgap.solver.exchange.narrow_integers import narrow_integers
from dualgap.solver.exchange.selections import SelectedModel
from dualgap.solver.local.numbering import list_features
from dualgap.solver.steps import plan_step
from tests.solver.random_jobs import Job, create_data


def prepare_job(l1=0.0, traits=()):
    job = Job(create_data("logistic", traits, column_count=300), "logistic", l1, worker_count=1)
    list(job.run_rounds(3))
    return job, job.add_models(0, job.create_input(0, plan_step(job.problem, job.head.state)))


@pytest.mark.parametrize(("factor", "is_wide"), [(1, False), (2**30 + 1, True)])
def test_records_are_wide_if_a_weight_is_not_a_float32(factor, is_wide):
    job, step = prepare_job()
    models = [
        dataclasses.replace(model, weights=narrow_integers(factor * model.weights.widen_values()))
        for model in step.models
    ]
    (solver,) = job.solvers
    solver.prepare_step(step._replace(models=models), None)
    records, (weights, _) = solver._model.records, job.get_sparse_model(job.head)
    features = list_features(records.numbering, solver.threads).tolist()
    expected = [
        0.0 if feature in job.problem.dense_features else factor * weights.get(feature, 0.0)
        for feature in features
    ]
    assert records.is_wide == is_wide and np.count_nonzero(expected) > 100
    assert (records.wide if is_wide else records.compact)["weight"][:-1].tolist() == expected


def test_records_get_thresholds_when_a_job_with_the_same_columns_has_l1():
    job, step = prepare_job(l1=0.1)
    (solver,) = job.solvers
    solver.remove_blocks(list(solver.blocks))
    solver.add_blocks(job.packed_blocks)
    objective = replace(step.problem.objective, l1=0.0)
    for problem, is_wide in (
        (replace(step.problem, objective=objective), False),
        (job.problem, True),
    ):
        solver.prepare_step(step._replace(problem=problem), None)
        assert solver._model.records.is_wide == is_wide


def test_small_job_allocates_nothing_in_proportion_to_its_largest_feature():
    prepare_job(traits=["high_indices"])
    tracemalloc.start()
    try:
        job, _ = prepare_job(traits=["high_indices"])
        assert job.problem.feature_count == 2**30
        assert tracemalloc.get_traced_memory()[1] < 2**24
    finally:
        tracemalloc.stop()


@pytest.mark.parametrize("l1", [0.0, 0.1])
def test_scan_has_the_same_weights_with_records_of_this_model_or_an_earlier_one(l1, monkeypatch):
    monkeypatch.setattr("dualgap.solver.local.model._PART_LENGTH", 64)
    job, step = prepare_job(l1)
    (solver,) = job.solvers
    decoded = solver._model.get_weights(step.problem, step.models)
    solver.prepare_step(step, None)
    monkeypatch.setattr(SelectedModel, "compute_weights", None)
    copied = solver._model.get_weights(step.problem, step.models)
    assert copied is not decoded and np.count_nonzero(copied.singles) > 20
    assert [item.tobytes() for item in copied] == [item.tobytes() for item in decoded]
