"""A reader of a large model downloads only its changes, and whole parts if that fails."""

import asyncio
import os
import pickle
import signal

import numpy as np
import pytest
import scipy.sparse
from msgspec.structs import replace
from scipy.special import expit

from dualgap import Client, LocalCluster, ModelReader
from dualgap.checkpoints import weight_loader
from dualgap.coordinator.state.reads import MAX_PENDING_ROUND, find_pending_weights
from dualgap.errors import DualgapError
from dualgap.protocol.records import Root
from dualgap.protocol.version_polls import PollVersion, VersionPoll
from dualgap.storage import weight_changes
from dualgap.storage.placement import GetServerSet
from tests.client.interception import intercept_request

FEATURE_COUNT, ROW_LENGTH = 2**18, 20


def refresh_model(client, directory, seed):
    row_count, generator = 2000 if seed else 50_000, np.random.default_rng(seed)
    features = generator.integers(FEATURE_COUNT, size=row_count * ROW_LENGTH)
    offsets = np.arange(row_count + 1) * ROW_LENGTH
    matrix = scipy.sparse.csr_array((np.ones(len(features)), features, offsets))
    matrix.sum_duplicates()
    arrays = {"data": matrix.data, "indices": matrix.indices, "indptr": matrix.indptr}
    labels, path = generator.integers(2, size=row_count), directory / f"{seed}.npz"
    np.savez(path, **arrays, labels=labels, shape=(row_count, FEATURE_COUNT))
    client.import_files("rows", path)
    return client.train_model("clicks", "rows", l2="10/n", warm_start=seed > 0)


@pytest.mark.parametrize("fault", [None, "paused server", "checksum"])
def test_reader_gets_the_bits_of_a_refresh(tmp_path, monkeypatch, fault):
    monkeypatch.setattr(weight_loader, "MIN_KERNEL_WEIGHT_COUNT", 0)
    with (
        LocalCluster.start(None, 1, server_count=3, metadata="etcd") as cluster,
        Client(cluster.urls) as client,
    ):
        refresh_model(client, tmp_path, 0)
        with ModelReader(cluster.urls, "clicks", poll_seconds=None) as reader:
            network = reader._connection.network
            cold_byte_count = network.received_byte_count
            for seed in (1, 2):  # The reader skips a version.
                refresh_model(client, tmp_path, seed)
            expected = client.download_model("clicks").weights
            assert (expected != reader.model.weights).mean() > 0.1
            server = next(node for node in cluster.nodes if node.role == "server")
            if fault == "checksum":
                monkeypatch.setattr(weight_changes, "_compute_checksum", lambda part: "")
            try:
                os.kill(server.pid, signal.SIGSTOP if fault == "paused server" else 0)
                assert reader.refresh_model(), reader.last_error
            finally:
                os.kill(server.pid, signal.SIGCONT)
            assert reader.model.weights.tobytes() == expected.tobytes()
            ratio = network.received_byte_count / cold_byte_count - 1
            assert ratio > 1 if fault == "checksum" else ratio < 0.7


@pytest.mark.parametrize(
    ("outcome", "is_large"),
    [("certified", False)]
    + [(item, True) for item in ("certified", "repeated", "superseded", "lost", "withdrawn")],
)
def test_pending_weights_are_served_only_as_their_version(tmp_path, monkeypatch, outcome, is_large):
    def poll_with(pending_weights, is_pull_complete=True):
        async def get_reply(_):
            return VersionPoll(first, pending_weights, is_pull_complete)

        with intercept_request(PollVersion, get_reply):
            assert not reader.refresh_model() and reader.last_error is None

    async def refuse_request(_):
        raise DualgapError("injected")

    if is_large:
        monkeypatch.setattr(weight_loader, "MIN_KERNEL_WEIGHT_COUNT", 0)
    with LocalCluster.start(None, 1) as cluster, Client(cluster.urls) as client:
        first = refresh_model(client, tmp_path, 0)
        with ModelReader(cluster.urls, "clicks", poll_seconds=None) as reader:
            network, old_model = reader._connection.network, reader.model
            cold_byte_count = network.received_byte_count
            second = refresh_model(client, tmp_path, 1)
            for _ in range(3):
                poll_with(second.weights, is_pull_complete=False)
            assert reader._prefetch._task is None
            if outcome == "repeated":
                with intercept_request(GetServerSet, refuse_request):
                    poll_with(second.weights)
                    reader._loop.run_coroutine(asyncio.wait([reader._prefetch._task]))
            poll_with("0" * 32 if outcome == "lost" else second.weights)
            poll_with("0" * 32 if outcome == "lost" else second.weights, is_pull_complete=False)
            reader._loop.run_coroutine(asyncio.wait([reader._prefetch._task]))
            assert reader.model is old_model
            if outcome == "superseded":
                refresh_model(client, tmp_path, 2)
            if outcome == "withdrawn":
                poll_with(None)
            byte_count = network.received_byte_count
            assert reader.refresh_model(), reader.last_error
            expected = client.download_model("clicks")
            assert reader.model.weights.tobytes() == expected.weights.tobytes()
            assert reader.model.intercept == expected.intercept
            assert reader.model.metadata == expected.metadata
            ratio = (network.received_byte_count - byte_count) / cold_byte_count
            assert (ratio < 0.03) == (outcome in ("certified", "repeated"))


def test_reader_of_a_small_model_creates_its_tables_only_on_demand(tmp_path):
    with LocalCluster.start(None, 1) as cluster, Client(cluster.urls) as client:
        refresh_model(client, tmp_path, 0)
        expected = client.download_model("clicks")
        with ModelReader(cluster.urls, "clicks", poll_seconds=None) as reader:
            model, row = reader.model, scipy.sparse.eye_array(1, FEATURE_COUNT, k=7)
            assert reader.predict(row) == pytest.approx(expit(model.weights[7] + model.intercept))
    assert model.weights.tobytes() == expected.weights.tobytes()
    assert model.weight_density == expected.weight_density
    assert "_tables" not in vars(model.sparse_weights)
    assert model.penalty == expected.penalty
    assert pickle.loads(pickle.dumps(model)).sparse_weights.compute_norms() == (
        expected.sparse_weights.compute_norms()
    )


def test_only_an_early_head_of_the_models_warm_start_is_pending(tmp_path):
    with LocalCluster.start(None, 1) as cluster, Client(cluster.urls) as client:
        for seed in range(2):
            version = refresh_model(client, tmp_path, seed)
        status = client.get_job(version.job)
    head = replace(status.rounds[0].version, version=0)
    rounds = (replace(status.rounds[0], version=head),)
    job = replace(
        status.job, state="running", head=head.manifest, round_count=1, recent_rounds=rounds
    )

    def find_weights(model="clicks", **changes):
        return find_pending_weights(Root(jobs=(replace(job, **changes),)), model)

    assert head.weights and find_weights() == head.weights
    assert find_weights("other") is find_weights(state="failed") is None
    assert find_weights(warm_start_version=None) is None
    assert find_weights(round_count=MAX_PENDING_ROUND + 1) is None
