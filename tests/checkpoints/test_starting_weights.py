"""The bytes that the shards of a warm start read."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest
from scipy import sparse

from dualgap import Client, LocalCluster
from dualgap.checkpoints.committed_state import find_manifest, read_shard_weights
from dualgap.coordinator.jobs.starting_weights import write_shard_parts
from dualgap.errors import UnavailableError
from dualgap.model.model_file import save_model
from dualgap.model.shard_layout import ShardLayout
from dualgap.server.weight_partitioning import merge_weights, split_weights
from dualgap.storage.digests import compute_digest
from dualgap.storage.weights import WeightIndex, encode_weight_part
from dualgap.training.messages import SplitWeights
from tests.helpers import wait_until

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


@pytest.mark.parametrize("model", ["promoted", "loaded"])
def test_shards_read_the_starting_weights_once(client, tmp_path, monkeypatch, model):
    """The warm start has no intercept, so it continues no shard."""
    blobs, sizes = client._connection.blobs, []
    get_ranges, weights = blobs.get_ranges, np.zeros(FEATURE_COUNT)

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
            arguments = blobs, plan.problem, shard_index, plan.starting_weights
            features, values = await read_shard_weights(*arguments)
            weights[features] = values
        return sum(sizes) / model_size

    plan = wait_until(run_warm_start, "a job with a shard on each server")
    read_count = client._run_coroutine(count_reads(plan))
    assert 1 <= read_count <= 1.3
    assert np.array_equal(weights, client.download_model("trained").weights)


@pytest.mark.parametrize("source_layout", [ShardLayout(1, 0), ShardLayout(9, 0), ShardLayout(6, 4)])
@pytest.mark.parametrize("layout", [ShardLayout(2, 10), ShardLayout(7, 3), ShardLayout(300, 10)])
def test_each_new_part_has_exactly_the_weights_of_its_shard(source_layout, layout):
    """Two of the three servers are lost meanwhile."""
    generator, contents = np.random.default_rng(0), {}
    features = np.flatnonzero(generator.random(FEATURE_COUNT) < 0.3)
    weights = generator.normal(size=len(features))

    def encode_parts(layout):
        masks = (layout.find_shards(features) == index for index in range(layout.shard_count))
        return [encode_weight_part(features[mask], weights[mask]) for mask in masks]

    async def put_blob(content, *_):
        contents[digest := compute_digest(content)] = content
        return digest

    async def get_blob(digest, _):
        return contents[digest]

    async def get_ranges(ranges, _):
        return [contents[item.blob][item.offset : item.offset + item.length] for item in ranges]

    async def call_server(address, request, _):
        if address == "failing":
            raise UnavailableError("the connection was lost")
        if address == "paused":
            del servers["paused"]
            await asyncio.Event().wait()
        return await (split_weights if type(request) is SplitWeights else merge_weights)(
            blobs, request
        )

    async def write_parts():
        parts = [await put_blob(content) for content in encode_parts(source_layout)]
        return await write_shard_parts(term, parts, layout, 0)

    blobs = SimpleNamespace(get_blob=get_blob, get_ranges=get_ranges, put_blob=put_blob)
    names = "failing", "paused", "healthy"
    servers = {name: SimpleNamespace(node_id=name, address=name) for name in names}
    term = mock.Mock(get_tick_seconds=lambda: 0.01)
    term.context.network.call = call_server
    term.membership.list_available_nodes.return_value = servers
    assert [contents[digest] for digest in asyncio.run(write_parts())] == encode_parts(layout)
