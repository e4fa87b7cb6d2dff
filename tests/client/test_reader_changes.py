"""A reader of a large model downloads only its changes, and whole parts if that fails."""

import os
import signal

import numpy as np
import pytest
import scipy.sparse

from dualgap import Client, LocalCluster, ModelReader
from dualgap.checkpoints import weight_loader
from dualgap.storage import weight_changes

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
    client.train_model("clicks", "rows", l2="10/n", warm_start=seed > 0)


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
            assert ratio > 1 if fault == "checksum" else ratio < (0.9 if fault else 0.7)
