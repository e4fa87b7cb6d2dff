"""The tables of docs/convergence.md at a tenth of their size."""

import dataclasses

import pytest

from benchmarks.round_table import CASES, create_case_job, create_settings
from benchmarks.simulation import count_rounds, generate_partitions
from dualgap.synthetic.generator import GeneratorSettings

pytestmark = pytest.mark.slow

WORKER_COUNT, MAX_ROUND_COUNT = 20, 100


def generate_windows(case, seed=0):
    """Return 25 partitions, and the same window after a step of one."""
    settings = create_settings(case, 200_000, partition_count=25, seed=seed)
    partitions = list(enumerate(generate_partitions(settings, 1)))
    return dict(partitions[:-1]), dict(partitions[1:])


def train_job(case, partitions, previous=None):
    job = create_case_job(case, partitions, WORKER_COUNT, block_row_count=1, previous=previous)
    return job, count_rounds(job, max(MAX_ROUND_COUNT, case.target_round_count))


@pytest.mark.parametrize("case", CASES, ids=lambda case: case.name)
def test_click_job_meets_its_target_and_a_warm_start_is_faster(case):
    old_window, new_window = generate_windows(case)
    cold, cold_count = train_job(case, old_window)
    assert cold_count <= case.target_round_count
    max_fraction = 0.7
    assert train_job(case, new_window, cold)[1] <= max_fraction * cold_count


def test_margin_of_a_weak_lasso_does_not_oscillate_at_a_small_rho():
    partitions = generate_partitions(GeneratorSettings(800_000, 10_000, 16, 1, schema="criteo"))
    case = dataclasses.replace(CASES[7], l1=0.3)
    assert count_rounds(create_case_job(case, dict(enumerate(partitions)), 8), 40) <= 40


def test_model_of_unrelated_rows_costs_a_warm_start_few_rounds():
    case = CASES[0]
    previous, _ = train_job(case, generate_windows(case, seed=1)[0])
    partitions = {100 + index: rows for index, rows in generate_windows(case)[0].items()}
    assert train_job(case, partitions, previous)[1] <= 1.5 * train_job(case, partitions)[1]


def test_warm_start_after_a_change_of_the_penalty_is_faster_than_a_cold_start():
    window, case = generate_windows(CASES[0])[0], dataclasses.replace(CASES[0], l2=5)
    previous, _ = train_job(CASES[0], window)
    assert train_job(case, window, previous)[1] < train_job(case, window)[1]


@pytest.mark.parametrize("fault", ["absent", "slow"])
def test_one_delayed_worker_in_each_early_round_costs_few_rounds(fault):
    case = CASES[0]
    job = create_case_job(case, generate_windows(case)[0], WORKER_COUNT)
    job.run_round()
    for worker in range(4):
        job.run_round(**{fault: [worker]})
    assert 5 + count_rounds(job, MAX_ROUND_COUNT) <= case.target_round_count


@pytest.mark.parametrize("fault", ["absent", "slow"])
def test_worker_that_misses_the_first_pass_catches_up(fault):
    case = CASES[1]
    partitions = generate_windows(case)[0]
    job = create_case_job(case, partitions, WORKER_COUNT, block_row_count=1)
    job.run_round()
    job.run_round(**{fault: [0]})
    assert 2 + count_rounds(job, MAX_ROUND_COUNT) <= train_job(case, partitions)[1] + 2


def test_workers_that_leave_after_a_pass_cost_few_rounds():
    case = CASES[1]
    partitions = generate_windows(case)[0]
    job = create_case_job(case, partitions, WORKER_COUNT, block_row_count=1)
    job.run_round()
    job.run_round(absent=[WORKER_COUNT - 1])
    moved, kept = [key for keys in job.assignment[:6] for key in keys], job.assignment[6:]
    job.assign_blocks([[]] * 6 + [keys + moved[i :: len(kept)] for i, keys in enumerate(kept)])
    assert 2 + count_rounds(job, MAX_ROUND_COUNT) <= train_job(case, partitions)[1] + 2
