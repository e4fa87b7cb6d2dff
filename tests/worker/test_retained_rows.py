"""Which blocks workers decode again for a later job. The simulator audits every version."""

import asyncio

import pytest

from dualgap.protocol import api
from dualgap.protocol.records import JobOptions
from dualgap.worker.open_blocks import OpenBlocks
from tests.simulation.runner import Simulation, wait_until
from tests.simulation.scenario import Scenario

BLOCK_COUNT = 7
LOAD_SECONDS = 4.0
RETENTION_SECONDS = 20.0


def run_two_jobs(monkeypatch, idle_seconds=0.0, deleted=(), loses_worker=False, **options):
    """Return the second job, and the number of blocks that were decoded for it."""
    scenario = Scenario(
        0,
        activities=(),
        initial_partitions=("p0", "p1", "p2"),
        read_seconds=50.0,
        constants={"worker.node.ROW_RETENTION_SECONDS": RETENTION_SECONDS},
    )
    simulation, loaded_blocks, load_batch = Simulation(scenario), [], OpenBlocks._open_batch
    client, states = simulation.client, simulation.history.states

    async def load_batch_slowly(self, blocks, *arguments):
        loaded_blocks.extend(blocks)
        await asyncio.sleep(LOAD_SECONDS)
        await load_batch(self, blocks, *arguments)

    async def run_job(name, **options):
        job_options = JobOptions(name, name, ("window",), gap=0.01, **options)
        await client.send_change(api.SubmitJob(job_options))
        if loses_worker and name == "first":
            await wait_until(lambda: states[-1].find_job(name).round_count)
            simulation.cluster.machines["worker-0"].begin_outage(loses_power=False)
        await wait_until(lambda: states[-1].find_job(name).state == "certified")

    async def run_jobs():
        await wait_until(lambda: states[-1].datasets)
        await run_job("first")
        assert len(loaded_blocks) >= BLOCK_COUNT
        assert (len(loaded_blocks) > BLOCK_COUNT) == loses_worker
        loaded_blocks.clear()
        if deleted:
            await client.send_change(api.DeleteDataset("window", deleted))
        await asyncio.sleep(idle_seconds)
        await run_job("second", **options)

    monkeypatch.setattr(OpenBlocks, "_open_batch", load_batch_slowly)
    simulation.run_scenario(run_jobs)
    return states[-1].find_job("second"), len(loaded_blocks)


@pytest.mark.parametrize(
    ("arguments", "expected_count"),
    [
        ({"l2": "2/n"}, 0),
        ({"fit_intercept": False}, 0),
        ({"idle_seconds": RETENTION_SECONDS - 1}, 0),
        ({"idle_seconds": 2 * RETENTION_SECONDS}, BLOCK_COUNT),
        ({"loss": "squared"}, 0),
    ],
)
def test_second_job_decodes_only_blocks_that_are_not_retained(
    monkeypatch, arguments, expected_count
):
    assert run_two_jobs(monkeypatch, **arguments)[1] == expected_count


@pytest.mark.parametrize("identity", ["p0", "p2"])
def test_rows_are_reused_after_a_partition_is_deleted(monkeypatch, identity):
    # Balancing may move one block to another worker.
    assert run_two_jobs(monkeypatch, deleted=(identity,))[1] <= 1


def test_blocks_of_a_lost_worker_stay_with_their_new_owners(monkeypatch):
    assert run_two_jobs(monkeypatch, loses_worker=True)[1] == 0


def test_deadline_covers_a_reload_although_nothing_was_loaded(monkeypatch):
    job, _ = run_two_jobs(monkeypatch)
    assert job.evaluated_version.round_deadline_seconds > 0.3 / 0.7 * LOAD_SECONDS
