"""The memory of downloads whose readers are slow."""

import contextlib
import tracemalloc
from types import SimpleNamespace

import numpy as np
import pytest
from scipy import sparse

from dualgap.errors import UnavailableError
from dualgap.server.model_files import MODEL_MEMORY_FRACTION, ModelFiles
from tests.known_issues import KnownIssueError, mark_known_issue

FEATURE_COUNT, MEMORY_BYTE_COUNT = 2**20, 2**27


@pytest.mark.parametrize(
    "download_count", [2, pytest.param(30, marks=mark_known_issue("downloads-exhaust-a-server"))]
)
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
    if byte_count > MODEL_MEMORY_FRACTION * MEMORY_BYTE_COUNT:
        raise KnownIssueError(f"{download_count=} takes {byte_count=}")
