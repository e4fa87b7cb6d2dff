"""The bytes that the shards of a warm start read."""

import numpy as np
import pytest
from scipy import sparse

from dualgap import Client, LocalCluster
from dualgap.checkpoints.committed_state import find_manifest, read_shard_weights
from dualgap.model.model_file import save_model
from dualgap.storage.weights import WeightIndex
from tests.helpers import wait_until
from tests.known_issues import KnownIssueError, mark_known_issue

pytestmark = pytest.mark.slow

FEATURE_COUNT, SHARD_COUNT = 40_000, 2


def train_model(client, model, **options):
    """Return the plan, or delete the model if the leader took a busy server for absent."""
    version = client.train_model(model, "rows", **options)
    _, plan = client._run_coroutine(find_manifest(client._connection.blobs, version.manifest))
    if plan.problem.shard_count == SHARD_COUNT:
        return plan
    client.delete_model(model)
    return None


@pytest.fixture(scope="module")
def client():
    with (
        LocalCluster.start(None, 1, SHARD_COUNT) as cluster,
        Client(cluster.urls, retry_timeout=60) as client,
    ):
        labels = np.random.default_rng(0).integers(2, size=FEATURE_COUNT)
        client.import_matrix("rows", sparse.identity(FEATURE_COUNT, format="csr"), labels)
        wait_until(lambda: train_model(client, "trained"), "a job with a shard on each server")
        yield client


@pytest.mark.parametrize(
    "model",
    [
        "promoted",
        pytest.param("loaded", marks=mark_known_issue("every-shard-reads-a-loaded-model")),
    ],
)
def test_shards_read_the_starting_weights_once(client, tmp_path, monkeypatch, model):
    """The warm start has no intercept, so it continues no shard."""
    blobs, sizes = client._connection.blobs, []
    get_ranges = blobs.get_ranges

    def run_warm_start():
        if model == "promoted":
            client.promote_version(model, "trained")
        else:
            save_model(tmp_path / "model.sparse", client.download_model("trained"))
            client.upload_model(model, tmp_path / "model.sparse")
        return train_model(client, model, warm_start=True, fit_intercept=False)

    async def record_sizes(*arguments):
        sizes.extend(map(len, contents := await get_ranges(*arguments)))
        return contents

    async def count_reads(plan):
        index = await blobs.get_record(plan.starting_weights, WeightIndex, 60)
        model_size = sum([len(await blobs.get_blob(part, 60)) for part in index.parts])
        monkeypatch.setattr(blobs, "get_ranges", record_sizes)
        for shard_index in range(SHARD_COUNT):
            await read_shard_weights(blobs, plan.problem, shard_index, plan.starting_weights)
        return sum(sizes) / model_size

    plan = wait_until(run_warm_start, "a job with a shard on each server")
    read_count = client._run_coroutine(count_reads(plan))
    assert read_count >= 1
    if read_count > 1.3:
        raise KnownIssueError(f"the shards read the model {read_count:.1f} times")
