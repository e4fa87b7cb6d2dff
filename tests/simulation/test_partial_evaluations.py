"""Versions of a job in which every pass leaves some rows unevaluated."""

import pytest
from msgspec.structs import replace

from dualgap.coordinator.jobs.job_runner import JobRunner
from dualgap.protocol import api
from dualgap.protocol.records import JobOptions
from dualgap.training.attempt import Attempt
from tests.simulation.runner import Simulation, wait_until
from tests.simulation.scenario import Scenario
from tests.simulation.support import restart_leader, suspend_job


@pytest.mark.parametrize("interrupt_job", [None, restart_leader, suspend_job])
def test_every_fifth_model_is_evaluated_and_published(monkeypatch, interrupt_job):
    """interrupt_job stops the runner after round 4, which follows two unevaluated models."""
    accept_report, run_round, blocked_runners = Attempt.accept_report, JobRunner._run_round, []

    async def block_first_runner(runner, *arguments):
        if interrupt_job and runner.job.round_count == 4 and not blocked_runners:
            blocked_runners.append(runner)
            await wait_until(lambda: states[-1].find_job("urgent"))
            return  # The runner is suspended before its next round. A restart ends it earlier.
        await run_round(runner, *arguments)

    def accept_partial_report(attempt, worker_id, result):
        if attempt.request.phase == "pass" and worker_id == min(attempt.groups):
            result = replace(result, evaluated_block_ids=())
        return accept_report(attempt, worker_id, result)

    monkeypatch.setattr(Attempt, "accept_report", accept_partial_report)
    monkeypatch.setattr(JobRunner, "_run_round", block_first_runner)
    simulation = Simulation(Scenario(0, activities=()))
    states, client = simulation.history.states, simulation.client

    async def run_job():
        await wait_until(lambda: states[-1].datasets)
        options = JobOptions("job", "model", ("window",), gap=1e-12, max_rounds=13)
        await client.send_change(api.SubmitJob(options))
        if interrupt_job:
            await wait_until(lambda: blocked_runners)
            await interrupt_job(simulation)
        await wait_until(lambda: not states[-1].find_job("job").is_active)
        status = await client.send_request(api.GetJob("job"))
        versions = [record.version for record in status.rounds if record.version.version]
        assert [version.round for version in versions] == [1, 6, 11, 13]
        assert [version.version for version in versions] == [1, 2, 3, 4]
        assert [version.gap is None for version in versions] == [True, False, False, False]

    simulation.run_scenario(run_job)
