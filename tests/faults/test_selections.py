"""Selections whose workers fail, or whose blobs are collected."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from dualgap import Client, LocalCluster, create_job_options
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


def list_blobs(client, partitions):
    blobs = client._connection.blobs
    reads = (blobs.get_record(part.block_list, BlockList, 10) for part in partitions)
    records = map(client._run_coroutine, reads)
    segments = {block.location.blob for record in records for block in record.blocks}
    return sorted(segments.union(part.block_list for part in partitions))


def find_blobs(client, digests):
    (server,) = (node for node in client.get_status().nodes if node.role == "server")
    network = client._connection.blobs.network
    return client._run_coroutine(network.call(server.address, FindBlobs(digests), 10))


def test_suspended_selection_delays_no_collection_and_survives_that_of_its_rows(cluster, scenario):
    client = scenario.client
    client.delete_model("main")
    endless = {"method": "cocoa+", "l2": 1e-9, "gap": 1e-30, "max_rounds": 10**6}
    client.submit_job(create_job_options("urgent", "logs-own", "urgent", priority=1, **endless))
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(scenario.train_model, where="market=se")
        try:
            assert not wait([future], 3).done
            scenario.import_tables([create_logs(3)], dataset="-later")
            expired, *kept = client.get_dataset("logs").partitions
            later = client.get_dataset("logs-later").partitions
            unneeded = list_blobs(client, [expired, *later])
            client.delete_dataset("logs-later")
            client.delete_partitions("logs", keep_last=len(kept))
            wait_until(lambda: not find_blobs(client, unneeded), "the collection of the rows")
            assert not future.done()
        finally:
            client.cancel_job("urgent")
    expected_count = sum((create_logs(seed).market == "se").sum() for seed in (1, 2))
    assert client.download_model(future.result().model).metadata.row_count == expected_count
    assert client.audit_version("logs", "certified").is_match


def test_version_retains_its_selected_rows_without_the_dataset(cluster, scenario):
    client = scenario.client
    version = scenario.require_equal_jobs("view", "market=de")
    stored = list_blobs(client, client.get_dataset("logs").partitions)
    selected = list_blobs(client, client.read_trained_partitions(version))
    unneeded = sorted(set(stored) - set(selected))
    client.delete_model("main")
    client.delete_dataset("logs")
    wait_until(lambda: not find_blobs(client, unneeded), "the collection of the dataset")
    assert client.audit_version("logs", "certified").is_match
    client.delete_model("logs")
    wait_until(lambda: not find_blobs(client, selected), "the collection of the selection")
