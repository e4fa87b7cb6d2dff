"""The memory of downloads whose readers are slow."""

import asyncio
import contextlib
import tracemalloc
from types import SimpleNamespace

import numpy as np
import pytest
from scipy import sparse

from dualgap.errors import UnavailableError
from dualgap.protocol import api
from dualgap.server import job_shards, model_files
from dualgap.server.model_files import MODEL_MEMORY_FRACTION, ModelFiles
from tests.coordinator.jobs.support import ENDLESS, SmallCluster
from tests.simulation.cluster import DownloadModel

FEATURE_COUNT, MEMORY_BYTE_COUNT = 2**20, 2**27


@pytest.mark.parametrize("download_count", [2, 30, 300])
def test_downloads_stay_within_the_memory_for_models(shared_client, unique_name, download_count):
    matrix = sparse.csr_array(([1.0, 1.0], [0, FEATURE_COUNT - 1], [0, 1, 2]))
    shared_client.import_matrix(unique_name, matrix, np.array([0, 1]))
    shared_client.train_model(unique_name, unique_name, l2=0.1)
    connection = shared_client._connection
    link = SimpleNamespace(
        identity=SimpleNamespace(node_id="server", memory_byte_count=MEMORY_BYTE_COUNT),
        blobs=connection.blobs,
        call_coordinator=connection.send_read,
    )

    async def measure_downloads(files, count):
        """Each download stops at its first chunk of weights, unless it is refused."""
        async with contextlib.AsyncExitStack() as stack:
            downloads = []
            for _ in range(count):
                with contextlib.suppress(UnavailableError):
                    context = files.open_file(unique_name, "certified", "npz")
                    downloads.append(file := await stack.enter_async_context(context))
                    assert len(next(file.chunks)) + len(next(file.chunks)) < file.byte_count
            assert downloads
            return tracemalloc.get_traced_memory()[0]

    files = ModelFiles(link)
    shared_client._run_coroutine(measure_downloads(files, 1))  # Loads the modules and the weights.
    tracemalloc.start()
    try:
        byte_count = shared_client._run_coroutine(measure_downloads(files, download_count))
    finally:
        tracemalloc.stop()
    assert byte_count <= MODEL_MEMORY_FRACTION * MEMORY_BYTE_COUNT


def test_downloads_get_only_the_memory_that_running_jobs_leave(monkeypatch):
    monkeypatch.setattr(model_files, "_estimate_download_bytes", lambda _: 0.2 * MEMORY_BYTE_COUNT)
    monkeypatch.setattr(job_shards, "estimate_shard_bytes", lambda _: 0.9 * MEMORY_BYTE_COUNT)
    cluster = SmallCluster(monkeypatch, {"server": MEMORY_BYTE_COUNT})

    async def count_refusals():
        count, request = 0, DownloadModel("model", "certified")
        for server in cluster.list_machines("server"):
            try:
                await cluster.simulation.client.network.call(server.address, request, 5.0)
            except UnavailableError as error:
                count += "jobs use too much" in str(error)
        return count

    async def download_models():
        await cluster.submit_job("cold", gap=0.01)
        await cluster.wait_for_state("certified")
        await cluster.submit_job("running", model="other", **ENDLESS)
        await cluster.wait_for_rounds()
        assert await count_refusals() > 0
        await cluster.send_change(api.CancelJob("running"))
        await asyncio.sleep(5)
        assert await count_refusals() == 0

    cluster.simulation.run_scenario(download_models)
