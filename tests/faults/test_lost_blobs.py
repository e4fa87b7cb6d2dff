"""Imports whose blobs are moved or lost, before their commit or after it."""

import contextlib
import gzip
import shutil
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from dualgap import Client
from dualgap.client.datasets import imports, partition_repair
from dualgap.ingest.damaged_partitions import find_damaged_partitions
from dualgap.protocol.records import BlockList
from dualgap.storage.blob_messages import FindBlobs
from dualgap.storage.records import EncodedRecord, decode_record
from tests.client.problems import write_partitions
from tests.faults.lost_blobs import (
    list_copies,
    open_cluster,
    stop_nodes,
    train_and_audit,
    wait_for_repair,
)
from tests.helpers import wait_until


@contextlib.contextmanager
def hold_import_before_commit(client, paths, monkeypatch):
    written, released, decide_import = threading.Event(), threading.Event(), imports.decide_import

    def plan_after_release(*arguments):
        written.set()
        released.wait()
        return decide_import(*arguments)

    monkeypatch.setattr(imports, "decide_import", plan_after_release)
    with ThreadPoolExecutor(1) as executor:
        result = executor.submit(client.import_files, "rows", paths)
        try:
            wait_until(written.is_set, "the writes of the import")
            yield
        finally:
            released.set()
        assert len(result.result().added) == len(paths)


@pytest.mark.parametrize("metadata", ["sqlite", "etcd"])
def test_open_import_survives_the_removal_of_drained_servers(tmp_path, monkeypatch, metadata):
    paths = write_partitions(tmp_path / "input", 20)
    with open_cluster(tmp_path, 6, metadata) as (cluster, client, servers):
        with (
            hold_import_before_commit(client, paths, monkeypatch),
            Client(cluster.urls) as operator,
        ):
            for server in servers[:3]:
                operator.drain_node(server.node_id)
            wait_for_repair(operator)
            shutil.rmtree(tmp_path / "input")  # The import cannot write its rows again.
            cluster.kill_nodes([server.node_id for server in servers[:3]])
        train_and_audit(client, "model")
        wait_for_repair(client)


def test_import_writes_its_rows_again_after_a_restore(tmp_path, monkeypatch):
    paths = write_partitions(tmp_path / "input", 2)
    with open_cluster(tmp_path, 3, "etcd") as (cluster, client, _):
        nodes = cluster.nodes
        with stop_nodes(cluster, nodes):
            for node in nodes:
                shutil.copytree(node.data_directory, tmp_path / "backup" / node.node_id)
        with hold_import_before_commit(client, paths, monkeypatch), stop_nodes(cluster, nodes):
            for node in nodes:
                shutil.rmtree(node.data_directory)
                shutil.copytree(tmp_path / "backup" / node.node_id, node.data_directory)
        wait_until(lambda: client.get_status().missing_blob_count is not None, "a scan")
        assert not client.get_status().missing_blob_count
        train_and_audit(client, "model")


def erase_copies(server, digest):
    for disk, entry in list_copies(server, digest):
        disk.write_file(entry.file_name, entry.offset, [bytes(entry.length)])


@pytest.mark.parametrize("lost_blob", ["segment", "block_list"])
def test_importing_a_file_again_restores_its_partition(tmp_path, lost_blob):
    paths = write_partitions(tmp_path / "input", 3)
    with open_cluster(tmp_path, 1) as (cluster, client, (server,)):
        stored = client.import_files("rows", paths, expected_partitions=100).added
        with stop_nodes(cluster, [server]):
            for digest in (partition.block_list for partition in stored[:2]):
                if lost_blob == "segment":
                    disk, entry = list_copies(server, digest)[0]
                    block_list = decode_record(disk.read_file(*entry[:3]), BlockList)
                    digest = block_list.blocks[0].location.blob
                erase_copies(server, digest)
        wait_until(lambda: client.get_status().missing_blob_count == 2, "a scrub and a scan")
        compressed_path = tmp_path / "copy.libsvm.gz"
        compressed_path.write_bytes(gzip.compress(paths[1].read_bytes()))
        result = client.import_files("rows", [paths[0], compressed_path, paths[2]])
        identities = [partition.identity for partition in stored]
        assert [partition.identity for partition in result.restored] == identities[:2]
        partitions = client.get_dataset("rows").partitions
        assert [partition.identity for partition in partitions] == identities
        assert [path.resolved for path in partitions[1].paths] == [
            str(compressed_path),
            str(paths[1]),
        ]
        expected = stored[0], replace(stored[1], paths=partitions[1].paths), stored[2]
        # Without its block list, a partition gets the block size of the second import.
        assert (partitions == expected) == (lost_blob == "segment")
        wait_for_repair(client)
        train_and_audit(client, "model")
        assert not client.import_files("rows", paths).restored


def test_import_stores_a_lost_record_that_the_leader_has_cached(tmp_path):
    paths = write_partitions(tmp_path / "input", 2)
    with open_cluster(tmp_path, 1) as (cluster, client, (server,)):
        client.import_files("rows", paths)
        expected = client.get_dataset("rows")
        with stop_nodes(cluster, [server]):
            erase_copies(server, EncodedRecord.create(expected).digest)
        wait_until(lambda: client.get_status().missing_blob_count == 1, "a scrub and a scan")
        assert len(client.import_files("rows", paths).skipped) == 2
        cluster.restart_nodes(
            [node.node_id for node in cluster.nodes if node.role == "coordinator"]
        )
        assert client.get_dataset("rows") == expected


def test_import_restores_the_rows_of_a_dead_server_that_still_counts_as_live(tmp_path, monkeypatch):
    async def find_with_dead_server(blobs, *arguments, **options):
        """All blobs of the first import were on a server that refuses connections."""
        (server,) = blobs.server_set.servers
        servers = server, replace(server, node_id="dead", address=dead_address)
        stale = SimpleNamespace(
            network=blobs.network,
            server_set=replace(blobs.server_set, servers=servers),
            get_available_blobs=blobs.get_available_blobs,
        )
        return await find_damaged_partitions(stale, *arguments, **options)

    paths = write_partitions(tmp_path / "input", 1)
    with open_cluster(tmp_path, 1) as (cluster, client, (server,)), socket.socket() as dead_socket:
        dead_socket.bind(("127.0.0.1", 0))
        dead_address = f"127.0.0.1:{dead_socket.getsockname()[1]}"
        (stored,) = client.import_files("rows", paths).added
        with stop_nodes(cluster, [server]):
            erase_copies(server, stored.block_list)
        wait_until(lambda: client.get_status().missing_blob_count == 1, "a scrub and a scan")
        monkeypatch.setattr(partition_repair, "find_damaged_partitions", find_with_dead_server)
        assert client.import_files("rows", paths).restored
        train_and_audit(client, "model")


def test_importing_the_files_again_reproduces_a_lost_dictionary(tmp_path):
    paths = write_partitions(tmp_path / "input", 20, 1000)
    with open_cluster(tmp_path, 1) as (cluster, client, (server,)):
        stored = client.import_files("rows", paths[:3]).added
        train_and_audit(client, "model")
        with stop_nodes(cluster, cluster.nodes):
            erase_copies(server, stored[0].dictionary)
        wait_until(lambda: client.get_status().missing_blob_count == 1, "a scrub and a scan")
        assert client.import_files("rows", paths[:3]).restored == stored
        wait_until(lambda: client.get_status().missing_blob_count == 0, "a scan")
        assert not client.audit_version("model").mismatches


def test_lost_dictionary_is_not_reused_and_one_file_restores_its_partition(tmp_path):
    paths = write_partitions(tmp_path / "input", 20, 1000)
    with open_cluster(tmp_path, 1) as (cluster, client, (server,)):
        client.import_files("rows", paths[:17])
        (lost,) = client.import_files("rows", paths[17]).added
        with stop_nodes(cluster, [server]):
            erase_copies(server, lost.dictionary)
        wait_until(lambda: client.get_status().missing_blob_count == 1, "a scrub and a scan")
        (added,) = client.import_files("rows", paths[18]).added
        assert added.dictionary != lost.dictionary
        (restored,) = client.import_files("rows", paths[17]).restored
        assert restored.identity == lost.identity
        wait_until(lambda: client.get_status().missing_blob_count == 0, "a scan")
        train_and_audit(client, "model")


def test_reused_dictionary_survives_the_deletion_of_its_partition(tmp_path, monkeypatch):
    """The import commits after a scan has collected the other blobs of that partition."""
    paths = write_partitions(tmp_path / "input", 19, 1000)
    with open_cluster(tmp_path, 3, "etcd") as (cluster, client, servers):

        def count_copies(digest):
            async def find_blob(server):
                request = FindBlobs([digest], includes_recoverable=False)
                return await client._connection.network.call(server.address, request, 30.0)

            return sum(len(client._run_coroutine(find_blob(server))) for server in servers)

        first = client.import_files("rows", paths[:17]).added[0]
        (deleted,) = client.import_files("rows", paths[17]).added
        assert deleted.dictionary != first.dictionary
        with (
            hold_import_before_commit(client, paths[18:], monkeypatch),
            Client(cluster.urls) as other,
        ):
            other.delete_partitions("rows", [deleted.name])
            wait_until(lambda: not count_copies(deleted.block_list), "garbage collection")
        assert client.get_dataset("rows").partitions[-1].dictionary == deleted.dictionary
        wait_for_repair(client)
        assert count_copies(deleted.dictionary) == 3

        client.train_model("model", ["rows"], l2="10/n", gap=1e-2)
        client.delete_dataset("rows")
        (unused,) = client.import_files("other", paths[0]).added
        client.delete_dataset("other")
        wait_until(lambda: not count_copies(unused.dictionary), "garbage collection")
        with stop_nodes(cluster, servers[:1]):
            assert not client.audit_version("model").mismatches
        wait_until(lambda: all(node.is_live for node in client.get_status().nodes), "the restart")
        client.delete_model("model")
        wait_for_repair(client)
        wait_until(lambda: not count_copies(deleted.dictionary), "garbage collection")
