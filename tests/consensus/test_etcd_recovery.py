"""Five etcd members, growth from three, recovery without an operator, and etcd's versions."""

import asyncio
import shutil
import subprocess

import psutil
import pytest

from dualgap.cluster.certificates import create_certificates
from dualgap.cluster.etcd_process import read_minor_version
from dualgap.consensus.etcd_gateway import EtcdGateway
from dualgap.errors import UnavailableError
from tests.consensus.etcd_cluster import EtcdCluster, retry_operation, wait_until_exited
from tests.consensus.etcd_members import (
    call_member,
    erase_members,
    prepend_path,
    use_etcd_35,
    wait_for_readiness,
)
from tests.consensus.etcd_members import etcd_version as etcd_version


async def list_member_ids(cluster, index):
    """Return the ids by peer port."""
    members = (await call_member(cluster, index, "cluster/member/list", {}))["members"]
    return {int(item["peerURLs"][0].rpartition(":")[2]): item["ID"] for item in members}


@pytest.mark.parametrize("is_paused", [False, True])
def test_one_of_five_is_down_while_another_rejoins(tmp_path, etcd_version, is_paused):
    async def restart_with_each_disk(cluster):
        for value, disk in enumerate(["own", "old", "empty"]):
            old_id = (await list_member_ids(cluster, 2))[cluster.peer_ports[1]]
            await cluster.kill_members(1)
            if disk == "own":
                shutil.copytree(cluster.directories[1], tmp_path / "old")
            else:
                shutil.rmtree(cluster.directories[1])
            if disk == "old":
                (tmp_path / "old").rename(cluster.directories[1])
            await cluster.replace_value(b"%d" % value, b"%d" % (value + 1))
            cluster.start_members(1)
            await wait_for_readiness(cluster, 1)
            assert await cluster.read_from_member(1, "key") == b"%d" % (value + 1)
            assert (await list_member_ids(cluster, 1))[cluster.peer_ports[1]] != old_id

    async def run_test():
        async with EtcdCluster(tmp_path, member_count=5) as cluster:
            await cluster.replace_value(None, b"0")
            await cluster.read_from_all_members("key")
            if is_paused:
                with cluster.pause_member(0):
                    await restart_with_each_disk(cluster)
            else:
                await cluster.kill_members(0)
                await restart_with_each_disk(cluster)
                cluster.start_members(0)
            assert await cluster.read_from_all_members("key") == [b"3"] * 5

    asyncio.run(run_test())


def test_stopped_learner_does_not_block_another_member(tmp_path):
    async def run_test():
        async with EtcdCluster(tmp_path, member_count=5) as cluster:
            await cluster.read_from_all_members("key")
            await erase_members(cluster, 0, 1)
            member_id = (await list_member_ids(cluster, 2))[cluster.peer_ports[0]]
            await call_member(cluster, 2, "cluster/member/remove", {"ID": member_id})
            learner = {"peerURLs": [f"http://127.0.0.1:{cluster.peer_ports[0]}"], "isLearner": True}
            await call_member(cluster, 2, "cluster/member/add", learner)
            for index in 1, 0:
                cluster.start_members(index)
                await wait_for_readiness(cluster, index)

    asyncio.run(run_test())


def test_three_members_grow_to_five_and_keep_their_id_without_a_majority_of_disks(tmp_path):
    async def run_test():
        cluster = EtcdCluster(tmp_path, member_count=5)
        cluster.start_members(0, 1, 2, member_count=3)
        try:
            await cluster.replace_value(None, b"1")
            store_id = await retry_operation(cluster.store.read_store_id)
            for index in range(5):
                await cluster.kill_members(*{index} & {0, 1, 2})
                cluster.start_members(index)
                await wait_for_readiness(cluster, index)
            await cluster.kill_members(0, 1)
            assert await cluster.read_from_member(4, "key") == b"1"
            await erase_members(cluster, 2)
            for index in 0, 1:
                shutil.rmtree(cluster.directories[index])
            cluster.start_members(0, 1, 2)
            assert await cluster.read_from_all_members("key") == [None] * 5
            assert await cluster.store.read_store_id() == store_id
        finally:
            await cluster.__aexit__()

    asyncio.run(run_test())


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_members_recover_when_one_of_two_voters_loses_its_disk(tmp_path, etcd_version, disk):
    """Member 0 has left to rejoin, as at each restart, when member 1 fails."""

    async def run_test():
        async with EtcdCluster(tmp_path) as cluster:
            await cluster.read_from_all_members("key")
            await cluster.kill_members(1)
            shutil.copytree(cluster.directories[1], tmp_path / "old")
            cluster.start_members(1)
            await wait_for_readiness(cluster, 1)
            await erase_members(cluster, 0)
            member_id = (await list_member_ids(cluster, 2))[cluster.peer_ports[0]]
            await call_member(cluster, 2, "cluster/member/remove", {"ID": member_id})
            await erase_members(cluster, 1)
            cluster.start_members(0)
            advice = f"start the metadata node at {cluster.endpoints[1]}"
            await wait_for_readiness(cluster, 0, 503, advice)
            with pytest.raises(UnavailableError, match=advice) as failure:
                await cluster.store.read_value("key")
            assert str(failure.value).count("start the") == 1
            assert (cluster.directories[2] / "etcd").exists()
            if disk == "old":
                (tmp_path / "old").rename(cluster.directories[1])
            cluster.start_members(1)
            await cluster.replace_value(None, b"1")
            assert await cluster.read_from_all_members("key") == [b"1"] * 3

    asyncio.run(run_test())


def test_terminated_etcd_keeps_its_data(tmp_path, etcd_version):
    """systemd sends SIGTERM to etcd too, which must not look like the member's removal."""

    async def run_test():
        async with EtcdCluster(tmp_path) as cluster:
            await cluster.replace_value(None, b"1")
            await cluster.read_from_all_members("key")
            await cluster.kill_members(1, 2)
            supervisor = psutil.Process(cluster.processes[0].pid)
            (etcd_process,) = supervisor.children()
            etcd_process.terminate()
            await wait_until_exited(etcd_process)
            await asyncio.sleep(5)
            assert any(cluster.directories[0].glob("etcd/member/wal/*.wal"))
            cluster.start_members(1)
            assert await cluster.read_from_member(0, "key") == b"1"

    asyncio.run(run_test())


def write_program(directory, script):
    directory.mkdir(exist_ok=True)
    (directory / "etcd").write_text(f"#!/bin/sh\n{script}\n")
    (directory / "etcd").chmod(0o700)


async def require_refusal(cluster, message):
    """Require that member 0 exits, and that it has kept its data and its membership."""
    member_ids = await list_member_ids(cluster, 1)
    paths = sorted(cluster.directories[0].rglob("*"))
    cluster.start_members(0, stderr=subprocess.PIPE, text=True)
    process = cluster.processes[0]
    assert message in process.communicate(timeout=90)[1]
    assert cluster.processes.pop(0).returncode == 2
    assert sorted(cluster.directories[0].rglob("*")) == paths
    assert await list_member_ids(cluster, 1) == member_ids


def test_unusable_etcd_is_refused_before_data_is_touched(tmp_path, monkeypatch):
    scripts = {
        "echo etcd Version: 3.3.27": "is not supported ('etcd Version: 3.3.27')",
        "echo etcd Version: 4.0.0": "is not supported",
        "echo flag provided but not defined >&2; exit 2": "flag provided but not defined",
        "echo etcd Version: 3.7.0": "etcd 3.7 cannot join a cluster of version 3.",
    }

    async def run_test():
        async with EtcdCluster(tmp_path) as cluster:
            await cluster.read_from_all_members("key")
            await wait_for_cluster_version(cluster, read_minor_version())
            await cluster.kill_members(0)
            occupant = await asyncio.start_server(print, "127.0.0.1", cluster.ports[0])
            async with occupant:
                await require_refusal(cluster, f"cannot listen on port {cluster.ports[0]}")
            prepend_path(monkeypatch, tmp_path / "programs")
            for script, message in scripts.items():
                write_program(tmp_path / "programs", script)
                await require_refusal(cluster, message)

    asyncio.run(run_test())


async def wait_for_cluster_version(cluster, minor_version):
    gateway = EtcdGateway(cluster.tls)
    async with asyncio.timeout(90):
        for endpoint in cluster.endpoints:
            while await gateway.read_cluster_version(endpoint, 30) != f"3.{minor_version}.0":
                await asyncio.sleep(0.1)
    await gateway.close()


def test_rolling_upgrade_to_etcd_35_with_tls(tmp_path, monkeypatch):
    async def run_test():
        async with EtcdCluster(tmp_path, tmp_path / "tls") as cluster:
            await cluster.replace_value(None, b"1")
            await cluster.read_from_all_members("key")
            use_etcd_35(monkeypatch)
            for index in cluster.indices:
                await cluster.kill_members(index)
                cluster.start_members(index)
                assert await cluster.read_from_member(index, "key") == b"1"
            await wait_for_cluster_version(cluster, 5)

    create_certificates(tmp_path / "tls", ["127.0.0.1"], 1)
    asyncio.run(run_test())
