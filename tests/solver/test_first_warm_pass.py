"""A warm start's first pass on many workers, whose rows' steps have a high curvature."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks import refreshes
from dualgap.model.objective import Objective
from dualgap.solver.completion import is_evaluation_promising
from dualgap.solver.controller.tuning import Tuning
from dualgap.solver.losses import logistic
from dualgap.solver.steps import estimate_next_residuals

# A weak penalty gives few rows the ratio H_j / l2 of a large job.
OBJECTIVE = Objective("logistic", 0.0, 0.3, True)


@pytest.fixture(scope="module")
def start_refresh():
    """Return a function that creates the same refresh, and commits its statistics."""
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(refreshes, "ROWS_PER_FEATURE", 600)
        window = refreshes.Window(9, 32, 0)
    cold = window.create_job(None, OBJECTIVE)
    refreshes.run_job(cold, 0, np.random.default_rng(0))
    window.advance_hour()

    def start_job():
        job = window.create_job(cold, OBJECTIVE)
        job.run_round()
        return job

    return start_job


def run_pass(job):
    """Return R of the pass's duals."""
    job.run_round()
    return estimate_next_residuals(job.problem, job.head.state).feature


def test_first_pass_leaves_a_smaller_residual_than_with_the_later_curvature_factor(start_refresh):
    baseline = start_refresh()
    state = baseline.head.state
    passes = replace(state.passes, curvature_factor=Tuning(baseline.problem).curvature_factor)
    baseline.head = baseline.head._replace(state=replace(state, passes=passes))
    assert run_pass(start_refresh()) < 0.7 * run_pass(baseline)


def test_second_pass_removes_most_of_the_feature_residual(start_refresh):
    job = start_refresh()
    first_residual = run_pass(job)
    assert run_pass(job) < first_residual / 4


def test_no_evaluation_follows_a_narrow_miss_whose_next_model_overshoots(start_refresh):
    run_pass(job := start_refresh())
    problem, (state, _, _, step) = job.problem, job.head
    base_gap = 1.2 * problem.target_gap
    assert not is_evaluation_promising(problem, state, step, base_gap)
    exact_step = replace(step, rule=step.rule._replace(relaxation=1.0))
    assert is_evaluation_promising(problem, state, exact_step, base_gap)


@pytest.mark.parametrize("label", [0.0, 0.3, 1.0])
@pytest.mark.parametrize("probability", [0.0, 1e-9, 0.03, 0.5, 1.0])
def test_dual_curvature_bound_holds_up_to_the_dual_of_the_margin(label, probability):
    dual = label - probability
    matching_margin = logistic.compute_matching_margin(dual, label)
    for distance in np.linspace(-2, 2, 41):
        margin = np.clip(matching_margin, -30, 30) + distance
        bound = logistic.bound_dual_curvature(dual, label, matching_margin, margin)
        curvatures = 2 + 2 * np.cosh(np.linspace(margin - distance, margin, 20))
        assert math.isfinite(bound)
        assert 0 <= bound <= (1 + 1e-6) * curvatures.min()
