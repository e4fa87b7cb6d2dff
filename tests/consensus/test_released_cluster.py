"""A cluster with three voters that release 0.1.0 has written can grow to five."""

import shutil

from dualgap import Client, LocalCluster
from dualgap.cluster.layout import read_layout
from tests.compatibility.fixed_ports import lock_fixed_ports
from tests.compatibility.stored_clusters import ETCD_DIRECTORIES, read_records
from tests.helpers import wait_until


def test_released_cluster_grows_and_then_serves_without_two_of_its_voters(tmp_path):
    fixture_directory = ETCD_DIRECTORIES[0]
    directory = shutil.copytree(fixture_directory / "cluster", tmp_path / "cluster")
    expected = next(
        item["version"] for item in read_records(fixture_directory) if item["version"]["certified"]
    )
    with (
        lock_fixed_ports(read_layout(directory)),
        LocalCluster.start(directory, None, server_count=5) as cluster,
        Client(cluster.urls, retry_timeout=60) as client,
    ):
        # The fixture's blobs have three replicas, so one remains.
        wait_until(lambda: client.get_status().under_replicated_blob_count == 0)
        cluster.kill_nodes(["metadata-0", "metadata-1", "server-0", "server-1"])
        version = client.get_version(expected["model"], expected["version"])
        assert (version.manifest, version.gap) == (expected["manifest"], expected["gap"])
        client.drain_node("worker-0")
