"""Every round's bounds must be true, whether or not the job converges."""

import numpy as np
import pytest

from dualgap.model.objective import LOSSES
from tests.solver.oracles import Reference
from tests.solver.random_jobs import TRAITS, Job, create_data

PENALTIES = [(0, 1), (1, 0), (4, 0.1)]


def check_bounds(job, round_count=25, run_round=None):
    """Return an upper bound on P*: the best value of the reference solver and of all versions."""
    reference, values, duals = Reference(job), [], []
    for _ in range(round_count):
        record = (run_round or job.run_round)()
        if record.bounds is not None:
            values.append(reference.compute_value(*job.get_sparse_model(record.base)))
            duals.append(record.bounds.dual)
            assert values[-1] <= record.bounds.primal < np.inf
            assert duals[-1] <= reference.compute_dual_value(record.base, record.parameters.repair)
        if record.is_certified:
            break
    optimum = min(reference.find_optimum(), *values)
    assert max(duals) <= optimum
    return optimum


@pytest.mark.parametrize("has_intercept", [True, False])
@pytest.mark.parametrize(("l1", "l2"), PENALTIES)
@pytest.mark.parametrize("loss", LOSSES)
def test_bounds_are_true_and_approach_the_optimum(loss, l1, l2, has_intercept):
    job = Job(create_data(loss), loss, l1, l2, has_intercept, gap=1e-10)
    assert job.best_dual == 0
    optimum = check_bounds(job, 200)
    assert job.best_dual > 0.99 * optimum


@pytest.mark.slow
@pytest.mark.parametrize("trait", TRAITS)
@pytest.mark.parametrize("loss", LOSSES)
def test_bounds_are_true_on_unusual_rows(loss, trait):
    for seed, (l1, l2) in enumerate(PENALTIES):
        check_bounds(
            Job(create_data(loss, [trait], seed=seed), loss, l1, l2, has_intercept=seed < 2)
        )


@pytest.mark.parametrize("loss", LOSSES)
def test_bounds_are_true_with_all_kinds_of_row_weights_together(loss):
    data = create_data(loss, ["weights", "rates", "base_margins", "sampling"])
    job = Job(data, loss, l2=100, gap=1e-10)  # The mean row weight is about 400.
    optimum = check_bounds(job, 60)
    assert job.best_dual > 0.99 * optimum


@pytest.mark.parametrize("method", ["anchored", "cocoa+"])
@pytest.mark.parametrize("loss", LOSSES)
def test_bounds_are_true_with_absent_and_slow_workers(loss, method):
    job = Job(create_data(loss, row_count=3000), loss, 1, 1, method=method)
    random = np.random.default_rng(0)
    check_bounds(job, 40, lambda: job.run_faulty_round(random))


@pytest.mark.parametrize("loss", LOSSES)
@pytest.mark.parametrize("previous_loss", LOSSES)
def test_bounds_are_true_after_a_warm_start_with_other_rows_and_penalties(previous_loss, loss):
    data = create_data("logistic", ["sampling", "base_margins"])
    previous = Job(data.select_blocks(range(10)), previous_loss)
    list(previous.run_rounds(10))
    check_bounds(Job(data.select_blocks(range(2, 12)), loss, 1, 0.1, previous=previous))


@pytest.mark.parametrize("loss", LOSSES)
def test_audit_confirms_the_bounds_and_detects_changed_duals(loss):
    job = Job(create_data(loss, ["weights", "sampling", "counters"]), loss, 1, 1, gap=1e-12)
    for _ in range(4):
        base = job.run_round().base
    mismatches, bounds = job.audit_head(base)
    assert mismatches == []
    audited = job.head
    expected = job.run_round().bounds
    assert (bounds.primal, bounds.dual) == pytest.approx((expected.primal, expected.dual))

    job.head = audited._replace(duals={**audited.duals, 0: audited.duals[0] // 2})
    assert any("column sums" in mismatch for mismatch in job.audit_head(base)[0])
