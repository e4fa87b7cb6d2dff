"""The error feedback on a simulated cluster, whose checker audits every committed round."""

import pytest

from dualgap.coordinator.jobs.job_runner import JobRunner
from dualgap.protocol import api
from dualgap.protocol.records import JobOptions
from dualgap.solver.local.worker_solver import WorkerSolver
from dualgap.training.attempt import Attempt
from tests.simulation.backups import BACKUP_CONSTANTS
from tests.simulation.runner import Simulation, wait_until
from tests.simulation.scenario import Scenario
from tests.simulation.support import restart_leader, suspend_job

CONSTANTS = {
    "training.planning.MIN_SHARD_FEATURES": 4,
    "solver.method.frequent_columns.FREQUENT_COUNT": 6,
    "solver.controller.rules._MAX_PASS_COUNT": 1,
}
INTERRUPTED_ROUND, ROUND_COUNT = 4, 9


def run_job(monkeypatch, omitted_rounds, interrupt_job=None, has_backups=False, **job_options):
    """Return the job's committed steps, and for each worker's pass whether it had drift shifts and
    the worker's last update, both by round."""
    accept_report, run_round = Attempt.accept_report, JobRunner._run_round
    prepare_step, steps, passes, blocked_runners = WorkerSolver.prepare_step, {}, {}, []
    current_round = [None]

    async def record_round(runner, *arguments):
        is_observed, manifest = runner.job.options.job_id == "job", runner.workers.manifest
        current_round[0] = manifest.round + 1 if is_observed else None
        if is_observed:
            steps[manifest.round] = manifest.step
        if interrupt_job and manifest.round == INTERRUPTED_ROUND and not blocked_runners:
            blocked_runners.append(runner)
            await wait_until(lambda: states[-1].find_job("urgent"))
            return  # The runner is suspended before its next round. A restart ends it earlier.
        await run_round(runner, *arguments)

    def omit_report(attempt, worker_id, result):
        is_pass = attempt.request.phase == "pass" and current_round[0] in omitted_rounds
        if is_pass and worker_id == min(attempt.groups):
            return False
        return accept_report(attempt, worker_id, result)

    def record_pass(solver, step, last):
        inputs = bool(step.parameters.drift_shifts), last is not None
        passes.setdefault(current_round[0], []).append(inputs)
        prepare_step(solver, step, last)

    monkeypatch.setattr(JobRunner, "_run_round", record_round)
    monkeypatch.setattr(Attempt, "accept_report", omit_report)
    monkeypatch.setattr(WorkerSolver, "prepare_step", record_pass)
    constants = CONSTANTS | (BACKUP_CONSTANTS if has_backups else {})
    simulation = Simulation(Scenario(0, activities=(), constants=constants))
    states = simulation.history.states

    async def submit_job():
        await wait_until(lambda: states[-1].datasets)
        options = JobOptions(
            "job", "model", ("window",), gap=1e-12, max_rounds=ROUND_COUNT, **job_options
        )
        await simulation.client.send_change(api.SubmitJob(options))
        if interrupt_job:
            await wait_until(lambda: blocked_runners)
            await interrupt_job(simulation)
        await wait_until(lambda: not states[-1].find_job("job").is_active)
        assert states[-1].find_job("job").round_count == ROUND_COUNT

    simulation.run_scenario(submit_job)
    return steps, passes


def list_pending_rounds(steps):
    return [number for number, step in steps.items() if step and step.pending is not None]


def test_omitted_slopes_are_pending_and_added_in_the_next_pass(monkeypatch):
    steps, passes = run_job(monkeypatch, {4})
    assert list_pending_rounds(steps) == [4]
    assert [number for number, inputs in passes.items() if inputs[0][0]] == [5, 6]


def test_backup_tasks_add_the_slopes_of_their_owner(monkeypatch):
    steps, passes = run_job(monkeypatch, {4}, has_backups=True)
    assert not list_pending_rounds(steps) and steps[4].absent_fraction == 0
    # The tasks have no last update, and nor has the owner in the next pass.
    assert set(passes[4]) == {(False, True), (True, False)}
    assert set(passes[5]) == {(True, True), (True, False)}
    assert set(passes[6]) == {(False, True)}


@pytest.mark.parametrize("omitted_rounds", [set(), {4, 5}], ids=["complete", "omitted"])
def test_suspended_job_keeps_its_feedback_and_the_last_updates(monkeypatch, omitted_rounds):
    steps, passes = run_job(monkeypatch, omitted_rounds, suspend_job)
    assert list_pending_rounds(steps) == sorted(omitted_rounds)
    has_omission = bool(omitted_rounds)
    assert passes[5].count((has_omission, True)) == len(passes[5]) - has_omission > 0


def test_new_leader_has_feedback_from_its_second_round(monkeypatch):
    steps, _ = run_job(monkeypatch, {4, 5, 7}, restart_leader)
    assert list_pending_rounds(steps) == [4, 7] and steps[5].absent_fraction > 0


def list_shifted_rounds(steps):
    return [number for number, step in steps.items() if step and step.shift is not None]


@pytest.mark.parametrize("interrupt_job", [None, suspend_job, restart_leader])
def test_each_pass_of_an_l1_job_has_a_newton_step(monkeypatch, interrupt_job):
    steps, _ = run_job(monkeypatch, {4, 7}, interrupt_job, l1="0.5/n", l2="0")
    assert list_shifted_rounds(steps) == list(range(2, ROUND_COUNT + 1))


def test_new_leader_omits_the_newton_step_while_it_lacks_the_feedback(monkeypatch):
    steps, _ = run_job(monkeypatch, {5}, restart_leader, l1="0.5/n", l2="0")
    assert list_shifted_rounds(steps) == [2, 3, 4, *range(6, ROUND_COUNT + 1)]
