"""What the cluster relies on: exact sums, repeatable attempts, reassignment and audits."""

import dataclasses

import numpy as np
import pytest

from benchmarks.matrices import convert_to_csr
from benchmarks.simulation import Simulation, generate_partitions, split_partitions
from dualgap.data.generator import GeneratorSettings
from dualgap.data.objective import LOSSES, Objective
from dualgap.data.rows import concatenate_rows
from dualgap.errors import InvalidInputError
from dualgap.solver.audit import verify_step
from dualgap.solver.certificate import compute_bounds
from dualgap.solver.codecs import encode_integers
from dualgap.solver.controller import plan_step
from dualgap.solver.feature_lists import decode_feature_list, encode_feature_list
from dualgap.solver.local_problem import StepInterruptedError
from dualgap.solver.shard import decode_shard_state
from dualgap.solver.updates import UpdateSum
from tests.solver.problems import create_simulation, generate_rows, train_and_check_bounds

OBJECTIVE = Objective("logistic", 0.003, 0.01, True)


def run_rounds(simulation, count):
    return [simulation.run_round() for _ in range(count)]


def prepare_step(simulation):
    """Apply the current model on every worker, and return the next step's parameters."""
    for worker in simulation.workers:
        worker.pull_model(simulation.shards)
    summaries = [shard.summary for shard in simulation.shards]
    return plan_step(simulation.problem, simulation.controller, summaries, len(simulation.workers))


def create_click_simulation(worker_count):
    partitions = generate_partitions(GeneratorSettings(80_000, 50_000, 8))
    objective = Objective("logistic", 0.0, 10 / 80_000, True)
    return Simulation(split_partitions(partitions, 64), objective, worker_count, shard_count=3)


@pytest.fixture
def simulation():
    simulation = create_simulation(generate_rows("logistic"), OBJECTIVE)
    run_rounds(simulation, 5)
    return simulation


def test_repeated_attempt_loses_only_the_local_momentum(simulation):
    parameters, worker = prepare_step(simulation), simulation.workers[0]
    original = worker.duals.copy()

    def run_attempt():
        return worker.local.run_step(parameters, worker.duals, None, 7, lambda: False)

    first, *repeats = (run_attempt() for _ in range(3))
    worker.local.change_blocks({}, ())
    worker.applied = [None] * len(simulation.shards)
    worker.pull_model(simulation.shards)
    expected = run_attempt()
    assert np.array_equal(worker.duals, original)
    assert not np.array_equal(first.duals, expected.duals)
    for repeat in repeats:
        assert np.array_equal(repeat.duals, expected.duals)
        assert repeat.updates == expected.updates
        assert all(map(np.array_equal, repeat.block_sums, first.block_sums))
    selected = worker.local.block_ids[1::2]
    sums = worker.local.evaluate_blocks(parameters, worker.duals, selected[::-1])
    assert np.array_equal(sums.by_block, first.block_sums.by_block[1::2])


def test_block_sums_do_not_depend_on_the_owner_or_on_its_model_history(simulation):
    def evaluate_all_blocks():
        parameters, sums = prepare_step(simulation), {}
        for worker in simulation.workers:
            block_ids = worker.local.block_ids
            block_sums = worker.local.evaluate_blocks(parameters, worker.duals, block_ids).by_block
            sums.update(zip(block_ids, block_sums.tolist(), strict=True))
        return sums

    expected = evaluate_all_blocks()
    simulation.reassign_blocks(2, seed=5)
    assert evaluate_all_blocks() == expected
    summaries = [shard.summary for shard in simulation.shards]
    bounds = compute_bounds(simulation.problem, summaries, np.sum(list(expected.values()), axis=0))
    audited = simulation.audit_state().bounds
    assert (bounds.primal, bounds.dual) == pytest.approx((audited.primal, audited.dual), rel=1e-12)


def test_undone_and_malformed_updates_leave_the_sum_unchanged(simulation):
    parameters, worker = prepare_step(simulation), simulation.workers[0]
    update = worker.local.run_step(parameters, worker.duals, None, 0, lambda _: False).updates[0]
    total = UpdateSum(simulation.problem, 0, parameters)
    total.add_update(worker.features[0], update, 1)
    assert total.limbs.any()
    for payload in [update + b"\0", *(update[:size] for size in range(len(update)))]:
        with pytest.raises(InvalidInputError):
            total.add_update(worker.features[0], payload, 1)
    total.add_update(worker.features[0], update, -1)
    assert not total.limbs.any()


@pytest.mark.parametrize("words", [[], [1, 1], [1 << 40]])
def test_feature_list_outside_the_shard_is_rejected(simulation, words):
    with pytest.raises(InvalidInputError, match="shard_size"):
        decode_feature_list(simulation.problem, 0, encode_feature_list(np.array(words, np.int64)))


def test_worker_rejects_a_stale_incomplete_or_forgotten_model(simulation):
    worker = simulation.workers[0]
    record = simulation.run_round()
    payload = simulation.shards[0].encode_model(worker.features[0], record.base[0])
    worker.local.apply_model(0, payload)
    with pytest.raises(InvalidInputError, match="difference from step"):
        worker.local.apply_model(0, payload)
    with pytest.raises(InvalidInputError, match="applied models"):
        worker.local.run_step(record.parameters, worker.duals, None, 0, lambda _: False)
    worker.local.change_blocks({}, ())
    with pytest.raises(InvalidInputError, match="applied models"):
        worker.local.evaluate_blocks(record.parameters, worker.duals, [])


def test_block_with_a_feature_outside_the_model_is_rejected(simulation):
    rows = generate_rows("logistic", feature_count=31)
    with pytest.raises(InvalidInputError, match="feature index 30"):
        simulation.workers[0].local.change_blocks({99: rows}, ())


def test_sweep_over_several_rounds_and_owners_gives_the_same_model():
    rows = generate_rows("logistic")
    expected, interrupted = (create_simulation(rows, OBJECTIVE) for _ in range(2))
    expected.run_round()
    interrupted.run_round(absent=[2])
    interrupted.shards = [
        decode_shard_state(interrupted.problem, index, shard.encode_parts())
        for index, shard in enumerate(interrupted.shards)
    ]
    interrupted.reassign_blocks(2, seed=1)
    assert interrupted.run_round().parameters.is_sweep
    for shard, expected_shard in zip(interrupted.shards, expected.shards, strict=True):
        assert np.array_equal(shard.get_weights(), expected_shard.get_weights())


@pytest.mark.parametrize("loss", LOSSES)
def test_every_version_passes_the_audit_with_absent_workers_and_reloaded_shards(loss):
    simulation = create_simulation(generate_rows(loss), Objective(loss, 0.003, 0.01, True), 5)
    generator = np.random.default_rng(0)
    run_rounds(simulation, 2)
    for index in range(20):
        record = simulation.run_round(absent=generator.choice(5, 2).tolist())
        simulation.shards = [
            decode_shard_state(simulation.problem, shard.shard_index, shard.encode_parts())
            for shard in simulation.shards
        ]
        assert simulation.audit_state().mismatches == []
        for base, shard in zip(record.base, simulation.shards, strict=True):
            assert verify_step(base, shard, record.step)
            assert base.encode_parts()[1] == shard.encode_parts()[1]
        if index % 7 == 6:
            simulation.reassign_blocks(len(simulation.workers) - 1, seed=index)


def test_audit_detects_a_dual_that_differs_by_one_unit(simulation):
    duals = simulation.workers[0].duals
    duals[0] -= np.sign(duals[0])
    assert any("v recomputed" in line for line in simulation.audit_state().mismatches)
    duals[0] *= -1
    assert any("feasible range" in line for line in simulation.audit_state().mismatches)


def test_replay_detects_a_skipped_version(simulation):
    first, second = run_rounds(simulation, 2)
    assert not verify_step(first.base[0], simulation.shards[0], second.step)


def test_textbook_weights_are_the_gradient_of_the_conjugate():
    rows = generate_rows("logistic")
    simulation = create_simulation(rows, OBJECTIVE, method="cocoa+")
    assert run_rounds(simulation, 10)[-1].parameters.safety_factor == 3
    problem = simulation.problem
    duals = np.concatenate([part for _, part in sorted(simulation.get_duals().items())])
    shared = convert_to_csr(rows, problem.feature_count).T @ (duals * problem.dual_unit)
    expected = np.sign(shared) * np.maximum(np.abs(shared) - problem.l1, 0) / problem.l2
    assert simulation.get_model(simulation.shards)[0] == pytest.approx(expected, rel=0, abs=1e-12)


@pytest.mark.parametrize("loss", LOSSES)
def test_warm_start_with_new_blocks_features_and_penalties(loss):
    old_blocks = split_partitions([generate_rows(loss)], 12)
    previous = Simulation(old_blocks, Objective(loss, 0.0, 0.01, True), 3, shard_count=2)
    list(previous.run_rounds(1000))
    added = generate_rows(loss, seed=1, row_count=10, feature_count=45)
    blocks = old_blocks | {12: dataclasses.replace(added, weights=2 * added.weights)}
    del blocks[0]
    objective = Objective(loss, 0.001, 0.02, True)
    cold = list(Simulation(blocks, objective, 4, shard_count=2).run_rounds(1000))

    warm = Simulation(blocks, objective, 4, shard_count=2, previous=previous)
    assert warm.problem.dual_unit != previous.problem.dual_unit
    warm.run_round()
    assert warm.get_duals()[5] * warm.problem.dual_unit == pytest.approx(
        previous.get_duals()[5] * previous.problem.dual_unit, abs=1e-9
    )
    assert warm.get_duals()[12].any()
    rows = concatenate_rows(list(blocks.values()))
    assert train_and_check_bounds(warm, rows, cold[-1].bounds.primal, 1000).gap <= 1e-4
    assert warm.audit_state().mismatches == []


@pytest.mark.parametrize(("label_count", "message"), [(1, "one class"), (3, "at least 3")])
def test_classification_needs_two_classes(label_count, message):
    rows = generate_rows("logistic")
    labels = np.arange(rows.row_count, dtype=float) % label_count
    with pytest.raises(InvalidInputError, match=message):
        create_simulation(dataclasses.replace(rows, labels=labels), OBJECTIVE)


def test_stopped_pass_resumes_with_other_rows():
    simulation = create_click_simulation(1)
    run_rounds(simulation, 2)
    (worker,), changed = simulation.workers, []
    for _ in range(2):
        duals = worker.duals
        assert simulation.run_round(slow=[0]).gap is None
        changed.append(worker.duals != duals)
    assert changed[0].any() and changed[1].any()
    assert not (changed[0] & changed[1]).any()
    assert simulation.audit_state().mismatches == []


def test_stopped_passes_do_not_raise_the_objective(monkeypatch):
    monkeypatch.setattr("dualgap.solver.local_problem._NONZEROS_PER_POLL", 20_000)
    objectives = []
    for slow in ([], [0]):
        simulation = create_click_simulation(10)
        run_rounds(simulation, 6)
        simulation.run_round(slow=slow)
        objectives.append(simulation.run_round().bounds.primal)
    assert objectives[1] < objectives[0] + 3e-4


def test_click_job_meets_the_traffic_targets():
    simulation = create_click_simulation(4)
    records, dual_sizes = [], []
    worker, duals = simulation.workers[0], None
    for record in simulation.run_rounds(100):
        records.append(record)
        if not record.parameters.is_sweep:
            dual_sizes.append(len(encode_integers(worker.duals - duals)))
        duals = worker.duals
    assert records[-1].gap <= 1e-4
    touched_count = sum(record.touched_feature_count for record in records)
    assert sum(record.model_byte_count for record in records) <= 2 * touched_count
    assert sum(record.update_byte_count for record in records) <= 2 * touched_count
    assert max(dual_sizes) <= len(duals)


def test_stopped_sweep_resumes_only_with_the_same_blocks():
    simulation = create_click_simulation(1)
    (worker,) = simulation.workers
    parameters = plan_step(simulation.problem, simulation.controller, [], 1)

    def run_sweep(selected, stop_progress=1.0):
        polls = []

        def should_stop(progress):
            polls.append(progress)
            return progress > stop_progress

        result = worker.local.run_step(parameters, worker.duals, selected, 0, should_stop)
        return result.updates, result.duals.tolist(), polls[-1]

    for selected in (None, worker.local.block_ids[:3]):
        expected = run_sweep(selected)
        with pytest.raises(StepInterruptedError):
            run_sweep(None, stop_progress=0.5)
        resumed = run_sweep(selected)
        assert resumed[:2] == expected[:2]
        assert (resumed[2] < 0.5) == (selected is None)
