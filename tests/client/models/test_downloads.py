"""Downloads after a failure or a restore, and with a reader's credential."""

import asyncio
import os
import shutil
import signal

import numpy as np
import pytest

from dualgap import Client, LocalCluster, ModelReader
from dualgap.client.models import downloads
from dualgap.cluster.certificates import create_certificates
from dualgap.errors import ConflictError, PermissionDeniedError
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.weights import WeightIndex
from dualgap.transport.calls import Access
from dualgap.transport.tcp import TcpNetwork
from dualgap.transport.tls import load_tls
from tests.client.problems import create_problem
from tests.coordinator.web.helpers import send_request

TIMEOUT = 30.0


def train_model(client, name, **options):
    client.import_matrix("rows", *create_problem())
    return client.train_model(name, "rows", **options)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_download_needs_no_retry_after_a_server_fails(signal_number, monkeypatch):
    with LocalCluster.start(None, 1, metadata="etcd") as cluster, Client(cluster.urls) as client:
        train_model(client, "model", features=100_000)
        expected = client.download_model("model")
        monkeypatch.setattr(downloads, "retry_unavailable", lambda operation, _: operation())
        server = next(node for node in cluster.nodes if node.role == "server")
        os.kill(server.pid, signal_number)
        assert client.download_model("model").weights.tobytes() == expected.weights.tobytes()
        for _ in range(3):
            response = send_request("GET", f"{cluster.url}/v1/models/model/versions/latest/weights")
            assert server.address not in response.headers["Location"]


def test_reader_credential_reads_weights_and_no_other_blob(tmp_path):
    credentials = create_certificates(tmp_path / "tls")

    async def read_blobs():
        network = TcpNetwork(load_tls(credentials[Access.READER]))
        blobs = BlobClient(network)
        blobs.server_set = server_set
        index = await blobs.get_record(version.weights, WeightIndex, TIMEOUT)
        assert await blobs.get_blob(index.parts[0], TIMEOUT)
        for digest in (version.manifest, block_list):
            with pytest.raises(PermissionDeniedError, match="access=READER"):
                await blobs.get_blob(digest, TIMEOUT)
        await network.close()

    with (
        LocalCluster.start(None, 1, tls_directory=credentials[Access.NODE]) as cluster,
        Client(cluster.urls, tls_directory=credentials[Access.OPERATOR]) as client,
    ):
        version = train_model(client, "model")
        server_set = client.get_status().server_set
        block_list = client.get_dataset("rows").partitions[0].block_list
        asyncio.run(read_blobs())


def test_reader_notices_a_restored_cluster(tmp_path):
    directory, backup = tmp_path / "cluster", tmp_path / "backup"
    with LocalCluster.start(directory, 1) as cluster, Client(cluster.urls) as client:
        for name, l2 in {"first": 1.0, "discarded": 0.1, "corrected": 0.01}.items():
            train_model(client, name, l2=l2)
        client.promote_version("served", "first")
    shutil.copytree(directory, backup)
    with LocalCluster.start(directory, None) as cluster, Client(cluster.urls) as client:
        client.promote_version("served", "discarded")
        reader = ModelReader(cluster.urls, "served", poll_seconds=None, retry_timeout=TIMEOUT)
    for path in list(directory.rglob("*")):  # A new SQLite file would be another cluster's.
        if path.is_file() and path.name != "metadata.sqlite3":
            path.unlink()
    shutil.copytree(backup, directory, dirs_exist_ok=True)
    with reader, LocalCluster.start(directory, None) as cluster, Client(cluster.urls) as client:
        assert not reader.refresh_model() and reader.version == 2
        assert isinstance(reader.last_error, ConflictError) and "restore" in str(reader.last_error)
        assert client.promote_version("served", "corrected").version == reader.version
        assert reader.refresh_model() and reader.last_error is None
        assert np.array_equal(reader.model.weights, client.download_model("corrected").weights)
        assert not reader.refresh_model()
