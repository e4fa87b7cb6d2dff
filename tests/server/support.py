"""A simulated job without faults."""

from dualgap.protocol import api
from dualgap.protocol.records import JobOptions
from tests.simulation.runner import Simulation, wait_until
from tests.simulation.scenario import Scenario


def run_simulated_jobs(warm_start_count=0, **settings):
    """Certify a cold job, and then that many warm starts."""
    simulation = Simulation(Scenario(0, activities=(), read_seconds=50.0, **settings))
    states = simulation.history.states

    async def run_job(name, is_warm):
        options = JobOptions(name, "model", ("window",), gap=1e-3, warm_start=is_warm)
        await simulation.client.send_change(api.SubmitJob(options))
        await wait_until(lambda: states[-1].find_job(name).state == "certified")

    async def run_jobs():
        await wait_until(lambda: states[-1].datasets)
        for index in range(1 + warm_start_count):
            await run_job(f"job-{index}", index > 0)

    simulation.run_scenario(run_jobs)
