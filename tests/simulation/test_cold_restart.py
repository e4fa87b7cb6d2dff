"""A warm start that stalls continues as a cold start, once, within the same job."""

import pytest

from dualgap.coordinator import cold_restart, job_runner
from dualgap.protocol import api
from dualgap.protocol.manifest import Manifest
from dualgap.protocol.records import JobOptions
from dualgap.solver.controller.safeguard import StalledJobError
from dualgap.solver.steps import decide_step
from tests.simulation.runner import Simulation, wait_until
from tests.simulation.scenario import Scenario


def run_warm_start(monkeypatch, **options):
    """Return the warm start, which alone has L1, and the rounds at which it restarted."""
    simulation, restart_rounds = Simulation(Scenario(0, activities=())), []
    history, check_round = simulation.history, simulation.history.rounds.check_round

    def check_round_or_restart(base, head):
        if (manifest := history.replicas.get_record(head, Manifest)).base:
            return check_round(base, head)
        return restart_rounds.append(manifest.round)

    # The history still audits every version, and compares its bounds with the optimum.
    monkeypatch.setattr(history.rounds, "check_round", check_round_or_restart)
    monkeypatch.setattr(history, "_check_job_result", lambda job, latest: None)

    async def run_job(job_id, **options):
        options = JobOptions(job_id, "model", ("window",), **options)
        await simulation.client.send_change(api.SubmitJob(options))
        await wait_until(lambda: not history.states[-1].find_job(job_id).is_active)
        return history.states[-1].find_job(job_id)

    async def run_jobs():
        await wait_until(lambda: history.states[-1].datasets)
        await run_job("first")
        job = await run_job("second", l1=1e-3, warm_start=True, **options)
        assert job.evaluated_version == history.states[-1].find_version("model", "latest")
        assert (await run_job("third", warm_start=True)).state == "certified"

    simulation.run_scenario(run_jobs)
    return history.states[-1].find_job("second"), restart_rounds


@pytest.mark.parametrize(
    ("does_cold_start_stall", "max_rounds", "expected_state", "restart_count"),
    [(False, 1000, "certified", 1), (True, 1000, "failed", 1), (False, 100, "failed", 0)],
)
def test_stalled_warm_start_restarts_cold(
    monkeypatch, does_cold_start_stall, max_rounds, expected_state, restart_count
):
    def stall_third_step(problem, state, *arguments):
        is_affected = problem.objective.l1 and (problem.is_warm or does_cold_start_stall)
        if is_affected and state.controller.safeguard.step_count == 2:
            raise StalledJobError("injected stall")
        return decide_step(problem, state, *arguments)

    monkeypatch.setattr(job_runner, "decide_step", stall_third_step)
    job, restart_rounds = run_warm_start(monkeypatch, gap=1e-6, max_rounds=max_rounds)
    assert (job.state, len(restart_rounds)) == (expected_state, restart_count), job.reason


@pytest.mark.parametrize(
    ("method", "max_gap_ratio", "expected_rounds"),
    [("anchored", 10, [4]), ("anchored", 1e9, []), ("cocoa+", 10, [])],
)
def test_slow_warm_start_leaves_the_reserved_rounds_to_a_cold_start(
    monkeypatch, method, max_gap_ratio, expected_rounds
):
    monkeypatch.setattr(cold_restart, "_RESERVED_SHARE", 124 / 128)
    monkeypatch.setattr(cold_restart, "_MIN_RESERVED_ROUND_COUNT", 100)
    monkeypatch.setattr(cold_restart, "_MAX_GAP_RATIO", max_gap_ratio)
    job, restart_rounds = run_warm_start(monkeypatch, gap=1e-8, max_rounds=128, method=method)
    assert restart_rounds == expected_rounds
    assert job.state == "certified" or method == "cocoa+"
