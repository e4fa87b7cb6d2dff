"""The bounds that need no further evaluation: of a pass's duals, and of a calibrated model."""

import math

import numpy as np
import pytest

from benchmarks import in_process
from benchmarks.refreshes import Window, run_job
from dualgap.model.objective import LOSSES, Objective
from dualgap.solver import steps
from dualgap.solver.certificate.bounds import compute_bounds
from dualgap.solver.certificate.calibration import bound_calibrated_primal
from dualgap.solver.certificate.probes import bound_probed_dual, list_probes
from dualgap.solver.parameters import ColumnSummary, DualRepair
from tests.solver.oracles import Reference
from tests.solver.random_jobs import TRAITS, Job, create_data

PENALTIES = [(0, 1), (1, 0), (4, 0.1)]


@pytest.fixture
def probe_every_pass(monkeypatch):
    monkeypatch.setattr(steps, "_PROBE_RATIO", math.inf)
    monkeypatch.setattr(in_process, "is_next_dual_promising", lambda *_: True)


def check_job(job, run_round, max_round_count=60):
    """Return the number of passes whose duals gave a bound."""
    reference, bound_count = Reference(job), 0
    optimum = reference.find_optimum()
    for _ in range(max_round_count):
        base = job.head
        record = run_round()
        if record.next_dual:
            repair = steps.choose_dual_repair(job.problem, job.head.state)
            assert record.next_dual <= reference.compute_dual_value(job.head, repair)
            assert record.next_dual <= optimum
            bound_count += 1
        if record.is_certified:
            value = reference.compute_value(*job.get_sparse_model(job.certified))
            assert value <= record.certificate.bounds.primal
            assert value - optimum <= record.gap <= job.problem.target_gap
            if record.next_dual:
                mismatches, bounds = job.audit_head(base)
                assert mismatches == []
                assert record.next_dual <= bounds.dual * (1 + 1e-10)
            break
    return bound_count


def check_random_job(seed):
    """Return the number of bounds in a cold and a warm job, whose workers may be absent or slow."""
    random = np.random.default_rng(seed)
    loss, (l1, l2) = LOSSES[seed % 3], PENALTIES[seed // 3 % 3]
    traits = random.choice(TRAITS, random.integers(3), replace=False).tolist()
    data = create_data(loss, traits, int(random.choice([600, 3000])), seed=seed)
    options = l1, l2, random.random() < 0.8, 10 ** random.uniform(-7, -2)
    cold = Job(data.select_blocks(range(11)), loss, *options)
    count = check_job(cold, lambda: cold.run_faulty_round(random))
    warm = Job(data.select_blocks(range(1, 12)), loss, *options, previous=cold)
    return count + check_job(warm, lambda: warm.run_faulty_round(random))


@pytest.mark.slow
@pytest.mark.usefixtures("probe_every_pass")
@pytest.mark.parametrize("first_seed", range(9))
def test_next_duals_give_true_bounds_with_absent_and_slow_workers(first_seed):
    assert sum(map(check_random_job, range(first_seed, 36, 9))) > 0


@pytest.mark.usefixtures("probe_every_pass")
@pytest.mark.parametrize(("l1", "l2"), PENALTIES)
@pytest.mark.parametrize("loss", LOSSES)
def test_probes_lose_a_small_fraction_of_the_target_gap(loss, l1, l2):
    job = Job(create_data(loss, ["weights"], 3000), loss, l1, l2, gap=1e-4)
    reference, losses = Reference(job), []
    for record in job.run_rounds(300):
        if record.next_dual:
            repair = steps.choose_dual_repair(job.problem, job.head.state)
            losses.append(reference.compute_dual_value(job.head, repair) - record.next_dual)
    assert record.is_certified
    assert 0 <= losses[-1] < 0.25 * job.problem.target_gap


@pytest.mark.parametrize(("l1", "l2"), [(0, 1), (1, 0)])
@pytest.mark.parametrize("loss", LOSSES)
def test_repair_beyond_the_probes_gives_no_bound(loss, l1, l2):
    problem = Job(create_data(loss), loss, l1, l2, gap=1e-4).problem
    probes = list_probes(problem)
    sums = [problem.weight_sum] * 2 * len(probes)
    for _, upper, lower in probes[1:3]:
        inside, outside = (DualRepair(1.0, ratio * upper, ratio * lower) for ratio in (0.9, 1.1))
        assert bound_probed_dual(problem, ColumnSummary(), inside, sums) == pytest.approx(1.0)
        assert bound_probed_dual(problem, ColumnSummary(), outside, sums) == 0
    if l1:
        columns = ColumnSummary(max_magnitude=2 * problem.l1)
        assert bound_probed_dual(problem, columns, DualRepair(), sums) == 0


@pytest.mark.parametrize("trait", TRAITS)
def test_bound_covers_any_small_change_of_the_intercept(trait):
    job = Job(create_data("logistic", [trait]), "logistic", gap=1e-12)
    *_, record = job.run_rounds(3)
    problem, reference = job.problem, Reference(job)
    columns, _ = steps.summarize_model(problem, record.base.state)
    row_sums = np.sum([report.row_sums for report in record.reports], axis=0).tolist()
    bounds = compute_bounds(problem, columns, row_sums)
    weights, intercept = job.get_sparse_model(record.base)
    rounding_error = bounds.primal - reference.compute_value(weights, intercept)
    for magnitude in 0.1, 1e-2, 1e-4, 1e-8, 1e-14:
        for changed in intercept - magnitude, intercept + magnitude:
            primal = bound_calibrated_primal(
                problem, columns, row_sums, bounds, changed - intercept
            )
            excess = primal - reference.compute_value(weights, changed)
            assert 0 <= excess <= 0.09 * magnitude**3 + 2 * rounding_error


def test_refreshes_with_a_slow_worker_certify_in_one_pass():
    window, job, objective = Window(14, 16, 0), None, Objective("logistic", 0.0, 10.0, True)
    generator, pass_counts, changes = np.random.default_rng(0), [], []
    for _ in range(5):
        job = window.create_job(job, objective)
        pass_counts.append(len(run_job(job, 1, generator)))
        changes.append(job.certified.step.intercept_change)
        window.advance_hour()
    assert pass_counts[1:] == [1] * 4
    assert any(changes[1:])
