"""Versions of a job in which every pass leaves some rows unevaluated."""

from msgspec.structs import replace

from dualgap.protocol import api
from dualgap.protocol.attempt import Attempt
from dualgap.protocol.records import JobOptions
from tests.simulation.runner import Simulation, wait_until
from tests.simulation.scenario import Scenario


def test_every_fifth_model_is_evaluated_and_published(monkeypatch):
    accept_report = Attempt.accept_report

    def accept_partial_report(attempt, worker_id, result):
        if attempt.request.phase == "pass" and worker_id == min(attempt.groups):
            result = replace(result, evaluated_block_ids=())
        return accept_report(attempt, worker_id, result)

    monkeypatch.setattr(Attempt, "accept_report", accept_partial_report)
    simulation = Simulation(Scenario(0, activities=()))
    states, client = simulation.history.states, simulation.client

    async def run_job():
        await wait_until(lambda: states[-1].datasets)
        options = JobOptions("job", "model", ("window",), gap=1e-12, max_rounds=13)
        await client.send_change(api.SubmitJob(options))
        await wait_until(lambda: not states[-1].find_job("job").is_active)
        status = await client.send_request(api.GetJob("job"))
        versions = [record.version for record in status.rounds if record.version.version]
        assert [version.round for version in versions] == [1, 6, 11, 13]
        assert [version.version for version in versions] == [1, 2, 3, 4]
        assert [version.gap is None for version in versions] == [True, False, False, False]

    simulation.run_scenario(run_job)
