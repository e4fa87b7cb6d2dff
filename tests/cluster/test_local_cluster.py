import asyncio
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
from pathlib import Path

import psutil
import pytest

from dualgap.client.client import Client
from dualgap.cluster.certificates import create_certificates
from dualgap.cluster.layout import LAYOUT_FILE
from dualgap.cluster.local import LocalCluster
from dualgap.cluster.ports import LOOPBACK_HOST, PortReservations
from dualgap.cluster.processes import ProcessIdentity, identify_process, kill_process_groups
from dualgap.consensus.metadata_factory import open_metadata_store
from dualgap.errors import (
    ConflictError,
    FormatVersionError,
    InvalidInputError,
    NotFoundError,
    UnavailableError,
)
from dualgap.transport.calls import Access
from dualgap.transport.listener import bind_socket
from dualgap.transport.tls import load_tls
from tests.helpers import DUALGAP_COMMAND, wait_until

OWNER_PROGRAM = """
import sys
from dualgap.cluster.local import LocalCluster
print(LocalCluster.start(None, 2).directory, flush=True)
sys.stdin.read()
"""


def get_nodes(cluster):
    return {node.node_id: node for node in cluster.nodes}


def run_cluster_command(action, directory, *arguments):
    command = [*DUALGAP_COMMAND, "cluster", action, "--directory", directory]
    return json.loads(subprocess.check_output([*command, "--json", *arguments]))


def test_commands_start_restart_stop_and_resume_a_detached_cluster(tmp_path):
    directory = tmp_path / "name with, separators"
    try:
        started = run_cluster_command("start", directory, "--workers", "2")
        assert run_cluster_command("status", directory) == started
        assert run_cluster_command("start", directory) == started
        coordinator, server, *workers = started["nodes"]
        assert coordinator["leader"] and coordinator["url"] == started["url"]
        assert [node["id"] for node in workers] == ["worker-0", "worker-1"]
        assert all(Path(node["data_directory"]).is_dir() for node in started["nodes"])

        os.kill(server["pid"], signal.SIGSTOP)
        restarted = run_cluster_command("restart", directory, "server-0")
        new_pid = restarted["nodes"][1]["pid"]
        assert restarted["nodes"] == [coordinator, {**server, "pid": new_pid}, *workers]
        assert not psutil.pid_exists(server["pid"])

        run_cluster_command("stop", directory)
        stopped = run_cluster_command("status", directory)
        assert not any(node["running"] or node.get("leader") for node in stopped["nodes"])

        resumed = run_cluster_command("start", directory, "--workers", "3")
        assert [node["running"] for node in resumed["nodes"]] == [True] * 5
    finally:
        LocalCluster(directory).stop()


def test_resumed_node_moves_to_another_port_if_its_own_is_in_use(tmp_path):
    with LocalCluster.start(tmp_path, 1) as cluster:
        address = get_nodes(cluster)["server-0"].address
        with pytest.raises(NotFoundError, match="worker-1"):
            cluster.restart_nodes(["worker-0", "worker-1"])
        with pytest.raises(ConflictError, match="--servers 1"):
            LocalCluster.start(tmp_path, 1, server_count=2)
        with pytest.raises(ConflictError, match="import_directory"):
            LocalCluster.start(tmp_path, 1, import_directory=tmp_path)
        assert all(node.is_running for node in cluster.nodes)
    with bind_socket(address), LocalCluster.start(tmp_path, None) as cluster:
        assert get_nodes(cluster)["server-0"].address != address


def test_copy_of_a_directory_does_not_control_the_original_processes(tmp_path):
    with LocalCluster.start(None, 1) as cluster:
        shutil.copy(cluster.directory / LAYOUT_FILE, tmp_path)
        LocalCluster.open(tmp_path).stop()
        assert all(node.is_running for node in cluster.nodes)


def test_copy_of_a_directory_runs_independently_of_the_original(tmp_path):
    directories = tmp_path / "original", tmp_path / "copy"
    LocalCluster.start(directories[0], 1).stop()
    shutil.copytree(*directories)
    with (
        LocalCluster.start(directories[0], None) as original,
        LocalCluster.start(directories[1], None) as copy,
    ):
        for cluster in original, copy:
            with Client(cluster.urls, retry_timeout=60) as client:
                client.import_matrix(cluster.directory.name, [[1, 0], [0, 1]], [0, 1])
            addresses = {node.address for node in cluster.get_status().nodes}
            assert addresses == {node.address for node in cluster.nodes}
    for directory in directories:
        with LocalCluster.start(directory, None) as cluster, Client(cluster.urls) as client:
            assert list(client.list_datasets()) == [directory.name]


def test_temporary_cluster_starts_inside_an_event_loop_and_deletes_its_data():
    async def run_cluster():
        with LocalCluster.start(None, 1) as cluster:
            assert cluster.get_status().leader == "coordinator-0"
        return cluster

    assert not asyncio.run(run_cluster()).directory.exists()


def test_paused_and_restarted_nodes_exit_when_their_owner_is_killed():
    command = [sys.executable, "-c", OWNER_PROGRAM]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as owner:
        cluster = LocalCluster.open(Path(owner.stdout.readline().decode().strip()))
        cluster.restart_nodes(["worker-0"])
        nodes = get_nodes(cluster)
        os.kill(nodes["worker-1"].pid, signal.SIGSTOP)
        owner.kill()
        wait_until(lambda: not any(node.is_running for node in nodes.values()), timeout=60)
        wait_until(lambda: not cluster.directory.exists(), timeout=60)


def test_start_error_names_the_cause_while_another_node_prints_its_traceback(tmp_path):
    (tmp_path / "logs").mkdir()
    output = "node server-0 failed: wrong disk\nTraceback (most recent call last):\n"
    (tmp_path / "logs" / "launcher.log").write_text(output)
    assert "wrong disk" in str(LocalCluster(tmp_path)._create_start_error("a node has exited"))


def test_failed_start_names_the_cause_and_leaves_no_process(tmp_path):
    (tmp_path / "server-0").mkdir()
    (tmp_path / "server-0" / "node.json").write_text('{"format_version": 99}')
    with pytest.raises(UnavailableError, match=r"server-0 failed: .* format version 99"):
        LocalCluster.start(tmp_path, 1)
    assert not any(node.is_running for node in LocalCluster.open(tmp_path).nodes)


@pytest.mark.skipif(shutil.which("etcd") is None, reason="etcd is not installed")
def test_etcd_keeps_its_quorum_after_a_restart_and_accepts_only_the_node_credential(tmp_path):
    directories = create_certificates(tmp_path / "tls")

    async def write_value(endpoints, access):
        store = open_metadata_store(endpoints, load_tls(directories[access]).client)
        try:
            await store.put_value("test", b"value")
            return True
        except UnavailableError:
            return False
        finally:
            await store.close()

    with LocalCluster.start(
        tmp_path / "cluster", 1, metadata="etcd", tls_directory=directories[Access.NODE]
    ) as cluster:
        expected_roles = ["metadata"] * 3 + ["coordinator"] * 3 + ["server"] * 3 + ["worker"]
        assert [node.role for node in cluster.nodes] == expected_roles
        endpoints = [node.url for node in cluster.nodes[:3]]
        cluster.restart_nodes(["metadata-0"])
        cluster.wait_until_ready()
        cluster.kill_nodes(["metadata-1"])
        members = [node for node in cluster.nodes[:3] if node.is_running]
        wait_until(lambda: asyncio.run(write_value(endpoints, Access.NODE)), timeout=60)
        assert not asyncio.run(write_value(endpoints, Access.OPERATOR))
        assert not asyncio.run(write_value(endpoints, Access.READER))
        etcd_pids = [child.pid for node in members for child in psutil.Process(node.pid).children()]
        assert etcd_pids
    wait_until(lambda: not any(map(identify_process, etcd_pids)), timeout=60)


@pytest.mark.parametrize(
    "arguments",
    [
        {"worker_count": 0},
        {"worker_count": 1, "coordinator_count": -1},
        {"worker_count": 1, "server_count": 2, "metadata": "etcd"},
        {"worker_count": 1, "metadata": "redis"},
    ],
)
def test_invalid_arguments_create_no_directory(tmp_path, arguments):
    with pytest.raises(InvalidInputError):
        LocalCluster.start(tmp_path / "cluster", **arguments)
    assert not any(tmp_path.iterdir())


def test_unknown_cluster_directory_is_refused(tmp_path):
    with pytest.raises(NotFoundError, match="not a cluster directory"):
        LocalCluster.open(tmp_path)
    (tmp_path / LAYOUT_FILE).write_text('{"format_version": 99, "nodes": 5}')
    with pytest.raises(FormatVersionError, match="format version 99"):
        LocalCluster.start(tmp_path, 1)


def test_reserved_port_is_exclusive_and_refuses_connections_until_a_node_listens(monkeypatch):
    monkeypatch.setattr("random.SystemRandom.randrange", lambda generator, stop: 0)
    first, second = PortReservations(), PortReservations()
    ports = [reservations.reserve_unused_port() for reservations in (first, second) * 10]
    assert len(set(ports)) == len(ports)
    with pytest.raises(ConnectionRefusedError):
        socket.create_connection((LOOPBACK_HOST, ports[0]))
    with bind_socket(f"{LOOPBACK_HOST}:{ports[0]}"):
        assert not second.reserve_previous_port(ports[0])


def test_process_that_reuses_a_pid_is_not_killed():
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE, start_new_session=True) as process:
        identity = identify_process(process.pid)
        kill_process_groups([ProcessIdentity(identity.pid, identity.start_ticks - 1)])
        assert process.poll() is None
        kill_process_groups([identity])
        assert process.wait() == -signal.SIGKILL
