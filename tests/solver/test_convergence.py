"""Every objective certifies on hard inputs, with absent workers, and in the fallback."""

from dataclasses import astuple

import numpy as np
import pytest

from benchmarks import hard_inputs
from benchmarks.hard_inputs import (
    BASIC_INPUTS,
    HARD_INPUTS,
    PENALTIES,
    Case,
    count_verified_rounds,
    create_objective,
    generate_clicks,
    transform_rows,
)
from benchmarks.round_table import CASES, create_case_job, create_settings
from benchmarks.simulation import count_rounds, create_job, generate_partitions
from dualgap.errors import NotCertifiedError
from dualgap.model.objective import LOSSES, Objective
from dualgap.rows.matrices import create_rows
from dualgap.solver.controller import rho, safeguard
from dualgap.solver.controller.tuning import Constant, Tuning
from dualgap.solver.parameters import StepKind
from tests.solver.problems import generate_rows

pytestmark = pytest.mark.slow

LARGE_INPUTS = (
    "two timestamps in seconds",
    "999999999 in the same rows",
    "-9999 in the same rows",
    "60 large columns",
    "150 large columns",
    "two timestamps in microseconds",
    "999999999 in one class",
    "-9999 in overlapping rows of one class",
)


def assert_certified(job, rows, max_round_count):
    assert count_verified_rounds(job, rows, True, max_round_count) <= max_round_count


def list_hard_cases():
    """Pair every input with every loss, and vary the other settings."""
    pairs = [(name, loss) for name in BASIC_INPUTS for loss in LOSSES]
    pairs += [(name, loss) for name in LARGE_INPUTS for loss in ("logistic", "squared")]
    return [
        Case(
            name,
            loss,
            penalty=list(PENALTIES)[(index + index // 3) % 3],
            fit_intercept=index % 4 != 0,
            is_weighted=index % 5 < 2,
            is_single_pass=index % 2 == 0,
        )
        for index, (name, loss) in enumerate(pairs)
        if "separable" not in name or loss != "hinge"
    ]


@pytest.mark.parametrize("case", list_hard_cases(), ids=lambda case: "-".join(map(str, case)))
def test_hard_input_certifies(case):
    assert hard_inputs.count_rounds(case) <= hard_inputs.DEFAULT_MAX_ROUND_COUNT


@pytest.mark.parametrize(("l1", "l2"), [(0.0, 0.1), (1.0, 1.0), (2.0, 0.0)])
@pytest.mark.parametrize("loss", ["logistic", "squared"])
def test_small_gap_is_certified(loss, l1, l2):
    rows = generate_rows(loss, row_count=200, feature_count=60)
    objective = Objective(loss, l1 / 200, l2 / 200, True)
    job = create_job([rows], objective, 2, target_gap=1e-9)
    assert count_verified_rounds(job, rows, False, 500) <= 500


def test_hinge_loss_certifies_a_small_gap():
    rows = generate_rows("hinge")
    job = create_job([rows], create_objective(rows, "hinge", "l2"), 3, target_gap=1e-9)
    assert_certified(job, rows, 1500)


@pytest.mark.parametrize("loss", LOSSES)
def test_job_certifies_after_many_rounds_with_absent_workers(loss):
    rows, generator = generate_clicks(8000, 100), np.random.default_rng(0)
    job = create_job([rows], create_objective(rows, loss, "both"), 10, target_gap=1e-3)
    for _ in range(40):
        job.run_round(absent=generator.choice(10, 3, replace=False).tolist())
    assert job.run_round().bounds.primal < job.problem.constant_loss
    assert_certified(job, rows, 500)


@pytest.mark.parametrize(
    ("loss", "penalty"), [("logistic", "l2"), ("squared", "l1"), ("hinge", "both")]
)
def test_fallback_alone_certifies(monkeypatch, loss, penalty):
    step_fraction = property(lambda state: 50 / (51 + state.step_count))
    monkeypatch.setattr(safeguard.Safeguard, "step_fraction", step_fraction)
    rows = generate_rows(loss)
    job = create_job([rows], create_objective(rows, loss, penalty), 3, target_gap=1e-3)
    assert_certified(job, rows, 2000)
    assert job.head.state.proximal.local_momentum == job.head.state.proximal.hessian_fraction == 0


@pytest.mark.parametrize("factor", [1e-4, 1e6])
@pytest.mark.parametrize("loss", LOSSES)
def test_controller_recovers_from_a_wrong_first_rho(monkeypatch, loss, factor):
    values = (factor * value for value in astuple(vars(Tuning)["cold_rho"]))
    monkeypatch.setattr(rho, "Tuning", type("Scaled", (Tuning,), {"cold_rho": Constant(*values)}))
    rows = generate_rows(loss)
    assert_certified(create_job([rows], create_objective(rows, loss, "l2"), 3), rows, 1000)


def test_stall_reduces_the_acceleration_then_starts_the_fallback_and_then_ends_the_job():
    rows = generate_rows("logistic")
    problem = create_job([rows], create_objective(rows, "logistic", "l2"), 1).problem
    state = safeguard.Safeguard()
    for step in range(50):
        state = safeguard.observe_progress(problem, state, 0.85**step, 0.0, 0.0)
    assert state.acceleration == state.step_fraction == 1
    for stalled_count in range(1, safeguard.FAILURE_TIMEOUT + 51):
        state = safeguard.observe_progress(problem, state, 1.0, 0.0, 0.0)
        assert (state.step_fraction < 1) == (stalled_count > safeguard.FALLBACK_TIMEOUT + 50)
    assert state.acceleration < 0.01
    assert safeguard.observe_progress(problem, state, 0.85**51, 0.0, 0.0).step_fraction == 1
    with pytest.raises(NotCertifiedError, match="raise the gap or the penalties"):
        safeguard.observe_progress(problem, state, 1.0, 0.0, 0.0)


def test_job_without_progress_names_its_largest_columns(monkeypatch):
    monkeypatch.setattr(safeguard, "FAILURE_TIMEOUT", 30)
    rows = transform_rows(0, lambda matrix: np.c_[matrix, 1e28 * np.cos(np.arange(len(matrix)))])
    job = create_job([rows], create_objective(rows, "logistic", "l2"), 2)
    with pytest.raises(NotCertifiedError, match=r"features \[30\].*rescale"):
        list(job.run_rounds(1000))


def test_gap_below_the_rounding_error_is_reported(monkeypatch):
    monkeypatch.setattr(safeguard, "FAILURE_TIMEOUT", 30)
    rows = hard_inputs.generate_price_labels(0)
    job = create_job([rows], create_objective(rows, "squared", "l2"), 2)
    with pytest.raises(NotCertifiedError, match="rounding error"):
        list(job.run_rounds(1000))


@pytest.mark.parametrize("loss", LOSSES)
def test_repair_certifies_timestamps(loss):
    rows = HARD_INPUTS["Unix timestamps"](0, 1)
    job = create_job([rows], create_objective(rows, loss, "l2"), 2)
    records = list(job.run_rounds(500))
    assert records[-1].is_certified
    assert StepKind.REPAIR in {record.parameters.kind for record in records}


@pytest.mark.parametrize("name", ["separable rows scaled by 1000", "999999999 in one class"])
def test_dense_metric_follows_a_vanishing_curvature(name):
    assert hard_inputs.count_rounds(Case(name, "logistic", "l2"), 150) <= 150


@pytest.mark.parametrize("loss", ["logistic", "squared"])
def test_microsecond_timestamps_certify_without_an_intercept(loss):
    case = Case("two timestamps in microseconds", loss, "l2", fit_intercept=False)
    assert hard_inputs.count_rounds(case, 500) <= 500


@pytest.mark.parametrize("row_count", [40_000, 41_000, 45_000])
def test_constant_column_converges_like_an_intercept(row_count):
    rows = generate_clicks(row_count, 500, positive_rate=0.01, signal=1.2)
    counts = [
        count_rounds(create_job([rows], create_objective(rows, "logistic", "l2", flag), 1), 100)
        for flag in (True, False)
    ]
    assert counts[1] <= counts[0] + 2


def test_workers_with_disjoint_categories_do_not_diverge():
    generator = np.random.default_rng(0)
    keys = np.sort(generator.integers(24, size=2000))
    fields = [(keys // size + (generator.random(2000) < 0.02)) % 24 for size in range(1, 13)]
    rows = create_rows(np.hstack([np.eye(24)[field] for field in fields]), keys % 5 < 2)
    assert_certified(create_job([rows], create_objective(rows, "squared", "l2"), 2), rows, 300)


def test_workers_whose_mean_labels_differ_are_reconciled():
    case = next(case for case in CASES if case.name.startswith("elastic net"))
    partitions = generate_partitions(create_settings(case, 300_000, partition_count=48, seed=5))
    job = create_case_job(case, dict(enumerate(partitions)), 16)
    assert list(job.run_rounds(25))[-1].is_certified


def test_subnormal_weight_is_harmless():
    rows = generate_rows("squared")
    rows.weights[0] = 5e-324
    assert_certified(create_job([rows], create_objective(rows, "squared", "l2"), 3), rows, 200)
