"""A job without progress ends with the gap of its last version."""

from dualgap.protocol import api
from dualgap.protocol.records import JobOptions
from dualgap.solver.controller import safeguard
from tests.simulation.runner import Simulation, wait_until
from tests.simulation.scenario import Scenario


def test_stalled_job_records_the_gap_of_its_last_version(monkeypatch):
    monkeypatch.setattr(safeguard, "FAILURE_TIMEOUT", 2)
    monkeypatch.setattr(safeguard, "_MIN_PROGRESS", 1e-30)
    simulation = Simulation(Scenario(0, activities=()))
    states = simulation.history.states
    simulation.history.stalling_job_ids.add("job")

    async def run_stalled_job():
        await wait_until(lambda: states[-1].datasets)
        options = JobOptions("job", "model", ("window",), gap=1e-9)
        await simulation.client.send_change(api.SubmitJob(options))
        await wait_until(lambda: not states[-1].find_job("job").is_active)
        job = states[-1].find_job("job")
        assert "no progress" in job.reason
        latest = await simulation.client.send_request(api.GetVersion("model", "latest"))
        assert latest == job.evaluated_version

    simulation.run_scenario(run_stalled_job)
