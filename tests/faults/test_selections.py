"""Selections whose workers fail, or whose blobs are collected."""

import os
import signal

import pytest

from dualgap import Client, LocalCluster
from dualgap.protocol.records import BlockList
from dualgap.storage.blob_messages import FindBlobs
from tests.client.datasets.selections import Scenario, create_logs
from tests.helpers import wait_until


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster.start(tmp_path / "cluster", 3, 1, 1, thread_count=1) as cluster:
        yield cluster


@pytest.fixture
def scenario(cluster, tmp_path):
    with Client(cluster.urls, retry_timeout=120) as client:
        scenario = Scenario(client, tmp_path, "logs")
        tables = [create_logs(seed) for seed in range(3)]
        scenario.import_tables(tables)
        scenario.import_selection(tables, "view", "market == 'de'")
        client.train_model("main", "logs")  # The workers cache the blocks.
        yield scenario


def test_selection_survives_a_paused_and_a_killed_holder(cluster, scenario):
    paused, killed, _ = (node for node in cluster.nodes if node.role == "worker")
    cluster.kill_nodes([killed.node_id])
    os.kill(paused.pid, signal.SIGSTOP)
    try:
        scenario.require_equal_jobs("view", "market=de")
    finally:
        os.kill(paused.pid, signal.SIGCONT)


def test_version_retains_its_selected_rows_without_the_dataset(cluster, scenario):
    client = scenario.client
    version = scenario.require_equal_jobs("view", "market=de")
    (server,) = (node for node in client.get_status().nodes if node.role == "server")
    blobs = client._connection.blobs

    def find_blobs(digests):
        return client._run_coroutine(blobs.network.call(server.address, FindBlobs(digests), 10))

    def list_blobs(partitions):
        reads = (blobs.get_record(part.block_list, BlockList, 10) for part in partitions)
        records = map(client._run_coroutine, reads)
        segments = {block.location.blob for record in records for block in record.blocks}
        return sorted(segments.union(part.block_list for part in partitions))

    stored = list_blobs(client.get_dataset("logs").partitions)
    selected = list_blobs(client.read_trained_partitions(version))
    unneeded = sorted(set(stored) - set(selected))
    client.delete_model("main")
    client.delete_dataset("logs")
    wait_until(lambda: not find_blobs(unneeded), "the collection of the dataset")
    assert client.audit_version("logs", "certified").is_match
    client.delete_model("logs")
    wait_until(lambda: not find_blobs(selected), "the collection of the selection")
