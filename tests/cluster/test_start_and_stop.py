"""Starts that fail, overlap or add TLS, and stops after a reboot or an interrupt."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait

import msgspec
import pytest

from dualgap import Client, LocalCluster
from dualgap.cluster import local
from dualgap.cluster.certificates import create_certificates
from dualgap.cluster.layout import LAYOUT_FILE, read_layout
from dualgap.cluster.processes import identify_process, kill_process_groups
from dualgap.errors import ConflictError
from dualgap.transport.calls import Access
from tests.helpers import wait_until


def raise_interrupt(*arguments):
    raise KeyboardInterrupt


def test_tls_can_be_added_to_an_etcd_cluster(tmp_path):
    directory, credentials = tmp_path / "cluster", create_certificates(tmp_path / "tls")
    (tmp_path / "rows.svm").write_text("1 1:1\n0 2:1\n")
    with (
        LocalCluster.start(directory, 1, metadata="etcd") as cluster,
        Client(cluster.urls) as client,
    ):
        client.import_files("rows", tmp_path / "rows.svm")
    for tls_directory in credentials[Access.NODE], None:
        with (
            LocalCluster.start(directory, None, tls_directory=tls_directory) as cluster,
            Client(cluster.urls, tls_directory=credentials[Access.READER]) as client,
        ):
            assert cluster.url.startswith("https://")
            assert len(client.list_datasets()) == 1


def test_failed_start_does_not_store_its_options(tmp_path):
    directory, tls_directory = tmp_path / "cluster", tmp_path / "tls"
    create_certificates(tls_directory)
    LocalCluster.start(directory, 1).stop()
    with pytest.raises(KeyboardInterrupt):
        LocalCluster.start(directory, 2, tls_directory=tls_directory, on_launch=raise_interrupt)
    with LocalCluster.start(directory, None) as cluster:
        assert cluster.url.startswith("http://")
        assert len(read_layout(directory).list_nodes("worker")) == 1


def test_concurrent_start_waits_for_the_first(tmp_path):
    starts = []
    with ThreadPoolExecutor(1) as executor:

        def start_larger_cluster():
            starts.append(executor.submit(LocalCluster.start, tmp_path, 1, server_count=5))
            wait(starts, timeout=1)

        with (
            LocalCluster.start(tmp_path, 1, metadata="etcd", on_launch=start_larger_cluster),
            pytest.raises(ConflictError, match="stop it first"),
        ):
            starts[0].result()


@pytest.mark.parametrize("boot_id", ["earlier boot", None])
def test_stop_spares_a_process_of_another_boot(tmp_path, boot_id):
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE, process_group=0) as process:
        identity = msgspec.to_builtins(identify_process(process.pid)) | {"boot_id": boot_id}
        nodes = [{"node_id": "worker-0", "role": "worker", "process": identity}]
        (tmp_path / LAYOUT_FILE).write_text(json.dumps({"metadata": "sqlite", "nodes": nodes}))
        LocalCluster.open(tmp_path).stop()
        assert (process.poll() is None) == (boot_id is not None)


def test_interrupted_stop_deletes_a_temporary_directory(monkeypatch):
    cluster = LocalCluster.start(None, 1)
    monkeypatch.setattr(
        local, "kill_process_groups", lambda leaders: raise_interrupt(kill_process_groups(leaders))
    )
    with pytest.raises(KeyboardInterrupt):
        cluster.stop()
    wait_until(lambda: not cluster.directory.exists())
