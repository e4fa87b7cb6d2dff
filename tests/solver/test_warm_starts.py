"""Warm starts after a sliding window has moved: the new rows' duals and the round count."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks import round_table
from benchmarks.simulation import Simulation, split_partitions
from dualgap.data.matrices import create_rows
from dualgap.data.objective import LOSSES, Objective
from dualgap.solver.audit import verify_step
from dualgap.solver.controller import plan_step
from dualgap.solver.warm_steps import get_scale_offset_share
from tests.solver.problems import generate_rows

OLD_BLOCK_COUNT = 12


def create_biased_warm_start(loss):
    """Return a warm start whose new rows have larger labels than the previous model predicts."""
    objective = Objective(loss, 0.0, 0.01, True)
    old_blocks = split_partitions([generate_rows(loss)], OLD_BLOCK_COUNT)
    previous = Simulation(old_blocks, objective, 3, shard_count=2)
    list(previous.run_rounds(1000))
    rows = generate_rows(loss)
    labels = np.where(np.arange(rows.row_count) % 3, rows.labels, rows.labels.max())
    added = split_partitions([dataclasses.replace(rows, labels=labels)], 12)
    blocks = old_blocks | {OLD_BLOCK_COUNT + index: block for index, block in added.items()}
    return Simulation(blocks, objective, 3, shard_count=2, previous=previous)


@pytest.mark.parametrize(("case_index", "seed"), [(0, 1), (0, 2), (4, 2), (4, 6), (8, 1)])
def test_sliding_window_takes_at_most_half_of_the_cold_rounds(case_index, seed):
    case, worker_count = round_table.CASES[case_index], 40
    settings = round_table.create_settings(case, 400_000, partition_count=96, seed=seed)
    old_blocks, new_blocks = round_table.generate_windows(settings, worker_count)
    cold = round_table.create_simulation(case, old_blocks, worker_count)
    assert round_table.count_rounds(cold) <= case.target_round_count
    warm = round_table.create_simulation(case, new_blocks, worker_count, previous=cold)
    for record in warm.run_rounds(cold.round_count // 2):
        if not record.parameters.is_sweep:
            assert verify_step(record.base[0], warm.shards[0], record.step)
    assert record.gap <= round_table.TARGET_GAP
    assert warm.audit_state().mismatches == []


def create_warm_opening():
    case, worker_count = round_table.CASES[0], 8
    settings = round_table.create_settings(case, 400_000, partition_count=96, seed=1)
    old_blocks, new_blocks = round_table.generate_windows(settings, worker_count, 160)
    cold = round_table.create_simulation(case, old_blocks, worker_count)
    round_table.count_rounds(cold)
    return round_table.create_simulation(case, new_blocks, worker_count, previous=cold)


def test_sliding_window_on_few_workers_takes_one_solve_step():
    warm = create_warm_opening()
    assert round_table.count_rounds(warm) <= 3
    assert warm.audit_state().mismatches == []


def test_second_pass_of_a_warm_opening_ends_with_the_budget():
    warm = create_warm_opening()
    warm.run_round()
    summaries = [shard.summary for shard in warm.shards]
    parameters = plan_step(warm.problem, warm.controller, summaries, len(warm.workers))
    worker = warm.workers[0]

    def run_step(step_parameters, should_stop):
        worker.pull_model(warm.shards)
        return worker.local.run_step(step_parameters, worker.duals, None, 0, should_stop)

    single_pass = replace(parameters, pass_count=1)
    interrupted = run_step(parameters, lambda progress: progress == 1)
    assert interrupted.report.processed_row_count == len(worker.duals)
    assert interrupted.evaluated_block_ids == worker.local.block_ids
    assert interrupted.updates == run_step(single_pass, lambda _: False).updates
    assert interrupted.updates != run_step(parameters, lambda _: False).updates
    assert run_step(parameters, lambda _: True).report.processed_row_count < len(worker.duals)


@pytest.mark.parametrize("loss", LOSSES)
def test_sweep_in_two_rounds_removes_the_bias_of_new_duals_like_one_round(loss):
    complete, interrupted = create_biased_warm_start(loss), create_biased_warm_start(loss)
    complete.run_round()
    interrupted.run_round(absent=[0])
    interrupted.run_round()
    duals = interrupted.get_duals()
    new_duals = np.concatenate([duals[index] for index in duals if index >= OLD_BLOCK_COUNT])
    assert abs(new_duals.sum()) < 0.02 * abs(new_duals).sum()
    assert complete.controller.new_row_shift.value > 0
    assert interrupted.controller.new_row_shift == pytest.approx(complete.controller.new_row_shift)


@pytest.mark.parametrize("is_reassigned", [False, True])
@pytest.mark.parametrize("loss", LOSSES)
def test_common_shift_keeps_v_exact_when_a_worker_is_late_or_loses_its_cache(loss, is_reassigned):
    warm = create_biased_warm_start(loss)
    warm.run_round()
    if is_reassigned:
        warm.reassign_blocks(2, seed=1)
    for absent in ([0], []):
        warm.run_round(absent=absent)
        assert warm.audit_state().mismatches == []
    assert list(warm.run_rounds(200))[-1].gap <= 1e-4


def test_repeated_attempt_of_the_first_step_gives_the_same_update():
    warm = create_biased_warm_start("logistic")
    warm.run_round()
    summaries = [shard.summary for shard in warm.shards]
    parameters = plan_step(warm.problem, warm.controller, summaries, len(warm.workers))
    worker, results = warm.workers[0], []
    for _ in range(2):
        worker.pull_model(warm.shards)
        results.append(worker.local.run_step(parameters, worker.duals, None, 0, lambda _: False))
    assert results[0].updates == results[1].updates
    assert np.array_equal(results[0].duals, results[1].duals)


@pytest.mark.parametrize(("old_scale", "new_scale"), [(1, 1e5), (1, 1e9), (1e4, 1e10)])
def test_regression_certifies_after_a_column_has_grown(old_scale, new_scale):
    generator = np.random.default_rng(0)
    matrix = generator.normal(size=(1000, 3))
    labels = matrix.sum(axis=1) + generator.normal(size=1000)
    matrix[:, 0] *= np.where(np.arange(1000) < 900, old_scale, new_scale)
    blocks = split_partitions([create_rows(matrix, labels)], 10)
    objective = Objective("squared", 0.0, 1e-3, True)
    previous = Simulation({key: blocks[key] for key in range(8)}, objective, 3)
    list(previous.run_rounds(100))
    assert list(Simulation(blocks, objective, 3, previous=previous).run_rounds(100))[-1].gap <= 1e-4


def train_on_window(case, seed):
    """Return a certified job on 8 workers, and the blocks of the next window."""
    settings = round_table.create_settings(case, 100_000, partition_count=96, seed=seed)
    old_blocks, new_blocks = round_table.generate_windows(settings, 8, 160)
    previous = round_table.create_simulation(case, old_blocks, 8, shard_count=2)
    round_table.count_rounds(previous)
    return previous, new_blocks


@pytest.mark.parametrize("case_index", [0, 6, 8])
def test_model_that_is_worse_than_the_constant_model_is_discarded(case_index):
    case = round_table.CASES[case_index]
    previous, blocks = train_on_window(case, seed=1)
    for block_id in blocks.keys() - previous.blocks.keys():
        blocks[block_id].values[blocks[block_id].valued_indices == 2] *= 100
    cold, warm = (
        round_table.create_simulation(case, blocks, 8, shard_count=2, previous=source)
        for source in (None, previous)
    )
    assert warm.run_round().step.resets_weights
    assert warm.audit_state().mismatches == []
    assert round_table.count_rounds(warm) <= round_table.count_rounds(cold)


def test_sweep_in_two_rounds_keeps_a_good_model_and_counts_each_row_once():
    case = round_table.CASES[0]
    previous, blocks = train_on_window(case, seed=1)
    warm = round_table.create_simulation(case, blocks, 8, shard_count=2, previous=previous)
    warm.run_round(absent=[0, 1])
    warm.reassign_blocks(6, seed=1)
    assert not warm.run_round().step.resets_weights
    new_row_count = sum(blocks[key].row_count for key in blocks.keys() - previous.blocks.keys())
    assert warm.controller.starting_fit.new_weight_sum == new_row_count


def test_warm_start_on_an_unrelated_dataset_is_as_fast_as_a_cold_start():
    case = round_table.CASES[0]
    previous, cold = (train_on_window(case, seed)[0] for seed in (1, 2))
    blocks = {len(previous.blocks) + key: rows for key, rows in cold.blocks.items()}
    warm = round_table.create_simulation(case, blocks, 8, shard_count=2, previous=previous)
    assert round_table.count_rounds(warm) <= cold.round_count


def test_hinge_scale_offset_is_reduced_only_in_a_warm_start_with_new_rows():
    simulation = create_biased_warm_start("hinge")
    problem, without_new_rows = simulation.problem, simulation.controller
    simulation.run_round()
    assert get_scale_offset_share(problem, simulation.controller) < 1
    assert get_scale_offset_share(problem, without_new_rows) == 1
    cold_problem = replace(problem, previous_dual_unit=None)
    assert get_scale_offset_share(cold_problem, simulation.controller) == 1
