"""Copying and restoring the data directories, and the restarts of a rolling upgrade."""

import shutil

import numpy as np
import pytest

from dualgap import Client, LocalCluster, ModelReader, create_job_options
from tests.client.problems import create_problem
from tests.helpers import wait_until

requires_etcd = pytest.mark.skipif(shutil.which("etcd") is None, reason="etcd is not installed")
UPGRADE_ORDER = ("metadata", "server", "coordinator", "worker")


@pytest.mark.parametrize("metadata", ["sqlite", pytest.param("etcd", marks=requires_etcd)])
def test_restored_cluster_has_the_models_rows_and_jobs_of_the_backup(tmp_path, metadata):
    directory, backup = tmp_path / "cluster", tmp_path / "backup"
    with (
        LocalCluster.start(directory, 1, metadata=metadata) as cluster,
        Client(cluster.urls, retry_timeout=60) as client,
    ):
        client.import_matrix("rows", *create_problem())
        saved = client.train_model("ctr", "rows")
        weights = client.download_model("ctr").weights
        client.submit_job(
            create_job_options("endless", "rows", "endless", gap=1e-30, l2=1e-9, method="cocoa+")
        )
        wait_until(lambda: client.get_job("endless").job.round_count > 2)
    shutil.copytree(directory, backup)
    with (
        LocalCluster.start(directory, None) as cluster,
        Client(cluster.urls, retry_timeout=60) as client,
    ):
        client.cancel_job("endless")
        client.train_model("ctr", "rows", l2=10)
        client.delete_dataset("rows")
    shutil.rmtree(directory)
    shutil.copytree(backup, directory)
    with (
        LocalCluster.start(directory, None) as cluster,
        Client(cluster.urls, retry_timeout=60) as client,
    ):
        assert client.get_version("ctr").version == saved.version
        assert np.array_equal(client.download_model("ctr").weights, weights)
        assert client.audit_version("ctr").is_match
        round_count = client.get_job("endless").job.round_count
        wait_until(lambda: client.get_job("endless").job.round_count > round_count)
        client.cancel_job("endless")
        assert client.train_model("ctr", "rows", warm_start=True).certified


@requires_etcd
def test_cluster_serves_while_each_node_restarts_in_turn():
    with (
        LocalCluster.start(None, 2, metadata="etcd") as cluster,
        Client(cluster.urls, retry_timeout=60) as client,
    ):
        client.import_matrix("rows", *create_problem())
        client.train_model("ctr", "rows")
        weights = client.download_model("ctr").weights
        with ModelReader(cluster.urls, "ctr") as reader:
            for node in sorted(cluster.nodes, key=lambda node: UPGRADE_ORDER.index(node.role)):
                cluster.kill_nodes([node.node_id])
                assert np.array_equal(client.download_model("ctr").weights, weights)
                cluster.restart_nodes([node.node_id])
                cluster.wait_until_ready(node_ids=[node.node_id])
            version = client.train_model("ctr", "rows", l2="10/n", warm_start=True)
            wait_until(lambda: reader.version == version.version)
