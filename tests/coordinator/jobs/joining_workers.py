"""A simulated job whose workers join while it runs."""

from dualgap.protocol import api
from dualgap.protocol.records import JobOptions
from tests.simulation.runner import Simulation, wait_until
from tests.simulation.scenario import Scenario


def create_simulation(worker_count):
    options = {"activities": (), "initial_partitions": ("large",), "read_seconds": 50.0}
    return Simulation(Scenario(0, worker_count=worker_count, **options))


async def run_job(simulation, name, is_finished=lambda job: job.state == "certified", **options):
    states = simulation.history.states
    await wait_until(lambda: states[-1].datasets)
    await simulation.client.send_change(
        api.SubmitJob(JobOptions(name, name, ("window",), **options))
    )
    await wait_until(lambda: is_finished(states[-1].find_job(name)))
    return states[-1].find_job(name)
