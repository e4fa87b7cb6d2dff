"""A record that a read error hides is unavailable and not lost, in the simulator."""

import asyncio
from contextlib import ExitStack

import pytest

from dualgap.protocol import api
from dualgap.protocol.records import JobArchive
from dualgap.runtime.tasks import TaskCache
from tests.coordinator.support import create_simulation, inject_read_errors, run_steps, train_model

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


@pytest.mark.parametrize("restarts", [False, True])
def test_deletion_keeps_a_job_archive_with_read_errors(monkeypatch, restarts):
    monkeypatch.setattr("dualgap.storage.pack_store.TRANSIENT_ERROR_SECONDS", 0)
    simulation, client, servers = create_simulation(coordinator_count=1)

    async def delete_model():
        digest = (await train_model(simulation)).job_archive
        await asyncio.sleep(30.0)  # Compaction would move the blob away from the failing offset.
        with ExitStack() as stack:
            for server in servers:
                store = stack.enter_context(inject_read_errors(server, digest, restarts))
                assert await store.read_blobs([digest]) == []
            cluster = simulation.cluster
            cluster.machines["coordinator-0"].node.reader._records[JobArchive] = TaskCache(2)
            await client.send_change(api.DeleteModel("model"))
            await asyncio.sleep(20.0)
        for server in servers:
            await server.node._blob_service._store.retry_failed_reads()
        assert len(await client.send_request(api.ListJobs())) == 1

    run_steps(simulation, delete_model)
