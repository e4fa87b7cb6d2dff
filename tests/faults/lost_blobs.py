"""Finds and destroys the copies of a blob in a local cluster."""

import contextlib

from dualgap import Client, LocalCluster
from dualgap.storage.disk import FileDisk
from dualgap.storage.pack_format import scan_pack
from tests.helpers import wait_until


@contextlib.contextmanager
def open_cluster(directory, server_count, metadata=None):
    with (
        LocalCluster.start(directory / "cluster", 1, server_count, 1, metadata) as cluster,
        Client(cluster.urls, retry_timeout=120) as client,
    ):
        yield cluster, client, [node for node in cluster.nodes if node.role == "server"]


@contextlib.contextmanager
def stop_nodes(cluster, nodes):
    cluster.kill_nodes([node.node_id for node in nodes])
    yield
    cluster.restart_nodes([node.node_id for node in nodes])


def train_and_audit(client, model):
    client.train_model(model, ["rows"], l2="10/n", gap=1e-2)
    assert not client.audit_version(model).mismatches


def wait_for_repair(client):
    wait_until(lambda: client.get_status().under_replicated_blob_count == 0, "the repair")


def list_copies(server, digest):
    disk = FileDisk(server.data_directory / "blobs")
    scans = (scan_pack(disk, name, size) for name, size in disk.list_files().items())
    return [(disk, entry) for scan in scans for key, entry in scan if key == digest]
