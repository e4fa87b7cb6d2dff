"""A warm start that stalls continues as a cold start, once, within the same job."""

import pytest

from dualgap.coordinator import job_runner
from dualgap.coordinator.cold_restart import restart_job_cold
from dualgap.protocol import api
from dualgap.protocol.manifest import Manifest
from dualgap.protocol.records import JobOptions
from dualgap.solver.controller.safeguard import StalledJobError
from dualgap.solver.steps import decide_step
from tests.simulation.runner import Simulation, wait_until
from tests.simulation.scenario import Scenario

STALL_REASON = "injected stall"


def inject_stall(monkeypatch, does_cold_start_stall=False):
    def stall_third_step(problem, state, *arguments):
        is_affected = problem.objective.l1 and (problem.is_warm or does_cold_start_stall)
        if is_affected and state.controller.safeguard.step_count == 2:
            raise StalledJobError(STALL_REASON)
        return decide_step(problem, state, *arguments)

    monkeypatch.setattr(job_runner, "decide_step", stall_third_step)


def run_warm_start(monkeypatch, cancels_after_restart=False, **options):
    """Return the warm start, which alone has L1, and the rounds at which it restarted."""
    simulation, restart_rounds = Simulation(Scenario(0, activities=())), []
    history, check_round = simulation.history, simulation.history.rounds.check_round
    check_job_result = history._check_job_result

    def check_round_or_restart(base, head):
        if (manifest := history.replicas.get_record(head, Manifest)).base:
            return check_round(base, head)
        return restart_rounds.append(manifest.round)

    def check_result_or_injected_stall(job, latest):
        if (job.options.job_id, job.state, job.reason) != ("second", "failed", STALL_REASON):
            check_job_result(job, latest)

    async def restart_and_wait_for_cancellation(*arguments):
        await restart_job_cold(*arguments)
        await wait_until(lambda: not history.states[-1].find_job("second").is_active)

    # The history still audits every version, and compares its bounds with the optimum.
    monkeypatch.setattr(history.rounds, "check_round", check_round_or_restart)
    monkeypatch.setattr(history, "_check_job_result", check_result_or_injected_stall)
    if cancels_after_restart:
        monkeypatch.setattr(job_runner, "restart_job_cold", restart_and_wait_for_cancellation)

    async def run_job(job_id, **options):
        options = JobOptions(job_id, "model", ("window",), **options)
        await simulation.client.send_change(api.SubmitJob(options))
        if cancels_after_restart and job_id == "second":
            await wait_until(lambda: restart_rounds)
            await simulation.client.send_change(api.CancelJob(job_id))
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
    inject_stall(monkeypatch, does_cold_start_stall)
    job, restart_rounds = run_warm_start(monkeypatch, gap=1e-6, max_rounds=max_rounds)
    assert (job.state, len(restart_rounds)) == (expected_state, restart_count), job.reason
    assert job.state == "certified" or job.reason == STALL_REASON


def test_job_cancelled_after_its_restart_reports_its_last_evaluated_version(monkeypatch):
    inject_stall(monkeypatch)
    job, restart_rounds = run_warm_start(monkeypatch, cancels_after_restart=True, gap=1e-6)
    assert (job.state, restart_rounds) == ("cancelled", [job.round_count])
    assert job.evaluated_version.job == "second"
    assert job.get_last_gap() > job.target_gap
