"""The error feedback for omitted slopes: its rounds, its state, and its audit."""

import dataclasses
import functools

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks import fault_table
from benchmarks.round_table import CASES, create_case_job, create_settings
from benchmarks.simulation import generate_partitions
from dualgap.model.objective import LOSSES
from dualgap.solver.controller.safeguard import Safeguard, observe_progress
from dualgap.solver.feedback import create_feedback
from dualgap.solver.method import frequent_columns
from tests.solver.oracles import Reference
from tests.solver.random_jobs import Job, create_data

WORKER_COUNT, SHARD_COUNT = 20, 3


@functools.cache
def generate_click_rows():
    settings = create_settings(CASES[1], 400_000, partition_count=25, seed=3)
    return dict(enumerate(generate_partitions(settings)))


@functools.cache
def count_click_rounds(pattern_name):
    job = create_case_job(CASES[1], generate_click_rows(), WORKER_COUNT, shard_count=SHARD_COUNT)
    return fault_table.count_disturbed_rounds(job, fault_table.PATTERNS[pattern_name], 0, 60)


@pytest.mark.parametrize(
    ("pattern_name", "max_extra_count"),
    [("Median", 1), ("30% absent", 4), ("30% lost", 2), ("4 restarts", 1)],
)
def test_fault_pattern_costs_few_rounds(pattern_name, max_extra_count):
    assert count_click_rounds(pattern_name) <= count_click_rounds("Undisturbed") + max_extra_count


def test_backup_tasks_for_other_workers_in_each_pass_cost_at_most_one_round(monkeypatch):
    """With few frequent features, most drifts are not shifted."""

    def count_rounds(replaced_count):
        job = create_case_job(CASES[0], generate_click_rows(), 8, shard_count=SHARD_COUNT)
        rounds = (
            job.run_round(replaced=[(3 * index + item) % 8 for item in range(replaced_count)])
            for index in range(60)
        )
        return next(index for index, item in enumerate(rounds) if item.is_certified)

    monkeypatch.setattr(frequent_columns, "FREQUENT_COUNT", 48)
    monkeypatch.setattr("dualgap.solver.controller.rules._MAX_PASS_COUNT", 1)
    assert count_rounds(2) <= count_rounds(0) + 1


@pytest.mark.slow
def test_interrupting_the_same_workers_costs_less_than_waiting_for_them():
    max_round_count = fault_table.SLOWDOWN * count_click_rounds("Undisturbed")
    assert count_click_rounds("Same speeds") < max_round_count


def create_started_job(loss="logistic", **options):
    data = create_data(loss, ["weights"], row_count=3000, column_count=300)
    job = Job(data, loss, 0.1, 0.1, gap=1e-12, worker_count=4, **options)
    list(job.run_rounds(2))
    return job


def test_workers_get_shifts_only_until_an_absence_is_compensated():
    job, has_shifts, has_pending = create_started_job(), [], []
    create_input = job.create_input

    def record_input(worker, parameters):
        has_shifts[-1] |= bool(parameters.drift_shifts)
        return create_input(worker, parameters)

    job.create_input = record_input
    for absent in ([], [1], [], [], []):
        has_shifts.append(False)
        job.run_round(absent=absent)
        has_pending.append(job.head.step.pending is not None)
    assert has_pending == [False, True, False, False, False]
    assert has_shifts == [False, False, True, True, False]


@pytest.mark.parametrize("loss", LOSSES)
def test_shifts_replace_the_last_updates_of_restarted_workers(loss):
    expected, restarted = create_started_job(loss), create_started_job(loss)
    base_weights, _ = expected.get_model()
    restarted.restart_workers()
    for job in (expected, restarted):
        job.run_round()
    weights, _ = expected.get_model()
    error = np.linalg.norm(restarted.get_model()[0] - weights)
    assert error < 0.1 * np.linalg.norm(weights - base_weights)


def test_state_is_divided_among_the_new_owners_of_the_blocks():
    job = create_started_job()
    job.run_round(absent=[0])
    old = job.feedback
    first, second, third, fourth = old.groups.values()
    new = old.assign_blocks({"a": (*second, first[0]), "b": third + first[1:]})
    assert new.groups[None] == fourth and old.pending[0].any()
    for name in ("fractions", "changes", "pending"):
        rows, part = getattr(old, name), 1 / len(first)
        expected = rows[1] + part * rows[0], rows[2] + (1 - part) * rows[0], rows[3]
        assert np.allclose(getattr(new, name), expected)


@pytest.mark.parametrize("frequent_count", [10, 1024])
@pytest.mark.parametrize("loss", LOSSES)
def test_audit_replays_a_step_only_with_its_pending_slopes(monkeypatch, loss, frequent_count):
    monkeypatch.setattr(frequent_columns, "FREQUENT_COUNT", frequent_count)
    job = create_started_job(loss)
    base = job.run_round(absent=[2]).base
    monkeypatch.undo()
    assert job.audit_head(base)[0] == []
    job.head = job.head._replace(step=replace(job.head.step, pending=None))
    features = frequent_columns.decode_features(job.head.state.frequent_features)
    assert len(job.audit_head(base)[0]) == len(set(job.problem.layout.find_shards(features))) + 1


@pytest.mark.parametrize("damage", ["lost", "random"])
def test_damaged_state_makes_no_bound_false(damage):
    job, generator = Job(create_data("logistic"), "logistic", gap=1e-6), np.random.default_rng(0)
    reference = Reference(job)
    for index in range(200):
        if 2 <= index < 6 and damage == "lost":
            job.feedback = create_feedback(job.blocks)
        elif 2 <= index < 6:
            pending = generator.normal(size=job.feedback.pending.shape)
            job.feedback = dataclasses.replace(job.feedback, pending=pending, is_local=False)
        record = job.run_round(absent=[1] * (index in (2, 4)))
        if record.bounds is not None:
            value = reference.compute_value(*job.get_sparse_model(record.base))
            assert record.bounds.dual <= reference.find_optimum() and value <= record.bounds.primal
        if record.is_certified:
            break
    assert record.is_certified


def test_textbook_method_has_no_feedback():
    job = create_started_job(method="cocoa+")
    job.run_round(absent=[0])
    assert job.head.step.pending is None


@pytest.mark.parametrize(("omits_rows", "expected"), [(True, 1.0), (False, 0.7)])
def test_acceleration_recovers_if_omitted_rows_preceded_the_damping(omits_rows, expected):
    problem, state, accelerations = create_started_job().problem, Safeguard(), []
    for step, error in enumerate([1e-3, 1e-2, 1e-3, 5e-4, 1e-4, 1e-5]):
        state = observe_progress(problem, state, error, error, error, omits_rows and step == 0)
        accelerations.append(state.acceleration)
    assert accelerations == [1.0, 0.7, 0.7, 0.7, expected, expected]


def test_frequent_features_do_not_depend_on_the_shards(monkeypatch):
    monkeypatch.setattr(frequent_columns, "FREQUENT_COUNT", 50)
    rows, lists = generate_click_rows()[0], []
    for shard_count in (1, 7):
        job = create_case_job(CASES[1], {0: rows}, 2, shard_count=shard_count)
        job.run_round()
        lists.append(frequent_columns.decode_features(job.head.state.frequent_features).tolist())
    counts = np.bincount(np.append(rows.binary_indices, rows.valued_indices))
    counts[list(job.problem.dense_features)] = 0
    assert lists[0] == lists[1] and len(lists[0]) == 50
    assert counts[lists[0]].min() >= np.delete(counts, lists[0]).max()
