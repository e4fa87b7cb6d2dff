import asyncio
import contextlib
import shutil
import socket

import aiohttp
import psutil
import pytest

from dualgap.cluster.etcd_process import EtcdSettings
from dualgap.consensus.metadata_factory import open_metadata_store
from dualgap.errors import InvalidInputError, UnavailableError
from tests.consensus.etcd_cluster import EtcdCluster


@pytest.mark.parametrize(
    ("ports", "message"),
    [((10, 20), "3 distinct"), ((20, 30, 40), "include this member"), ((10, 11, 20), "overlap")],
)
def test_invalid_endpoints_are_refused(tmp_path, ports, message):
    endpoints = tuple(f"http://127.0.0.1:{port}" for port in ports)
    with pytest.raises(InvalidInputError, match=message):
        EtcdSettings("metadata", tmp_path, "127.0.0.1:10", "127.0.0.1:10", endpoints, 1)


def test_members_rejoin_after_an_old_disk_an_empty_disk_and_a_crash(tmp_path):
    async def run_test():
        async with EtcdCluster(tmp_path) as cluster:
            await cluster.replace_value(None, b"1")
            assert await cluster.read_from_all_members("key") == [b"1"] * 3
            await cluster.kill_members(0, 1, 2)
            shutil.copytree(cluster.directories[0], tmp_path / "old")
            cluster.start_members(0, 1, 2)
            await cluster.replace_value(b"1", b"2")
            assert await cluster.read_from_all_members("key") == [b"2"] * 3

            for index in 0, 1:
                await cluster.kill_members(index)
                shutil.rmtree(cluster.directories[index])
                if index == 0:
                    (tmp_path / "old").rename(cluster.directories[0])
                cluster.start_members(index)
                assert await cluster.read_from_member(index, "key") == b"2"

            (etcd_process,) = psutil.Process(cluster.processes[2].pid).children()
            etcd_process.kill()
            await cluster.replace_value(b"2", b"3")
            assert await cluster.read_from_all_members("key") == [b"3"] * 3

    asyncio.run(run_test())


def test_empty_member_forms_no_quorum_with_a_stale_member(tmp_path):
    async def run_test():
        async with EtcdCluster(tmp_path) as cluster:
            await cluster.read_from_all_members("key")
            await cluster.kill_members(2)
            await cluster.replace_value(None, b"1")
            await cluster.kill_members(0, 1)
            shutil.rmtree(cluster.directories[0])
            cluster.start_members(0, 2)
            for _ in range(3):
                with pytest.raises(UnavailableError):
                    await cluster.store.read_value("key")
            cluster.start_members(1)
            assert await cluster.read_from_all_members("key") == [b"1"] * 3

    asyncio.run(run_test())


def test_paused_member_is_bypassed_and_then_serves_no_stale_read(tmp_path):
    async def run_test():
        async with EtcdCluster(tmp_path) as cluster:
            await cluster.read_from_all_members("key")
            value = None
            for index in range(3):
                with cluster.pause_member(index):
                    await cluster.replace_value(value, value := b"%d" % index)
                    read = asyncio.create_task(cluster.read_from_member(index, "key"))
                    await asyncio.sleep(0.1)
                assert await read == value

    asyncio.run(run_test())


def test_requests_with_the_host_header_of_a_browser_are_refused(tmp_path):
    async def run_test():
        async with EtcdCluster(tmp_path) as cluster, aiohttp.ClientSession() as session:
            await cluster.read_from_member(0, "key")
            url = f"{cluster.endpoints[0]}/v3/kv/put"
            async with session.post(url, data='{"key": "YQ=="}') as response:
                assert response.status == 421

    asyncio.run(run_test())


def test_member_does_not_join_another_cluster_at_the_address_of_a_stopped_member(tmp_path):
    async def run_test():
        async with EtcdCluster(tmp_path / "other") as other:
            await other.replace_value(None, b"other")
            await other.read_from_all_members("key")
            cluster = EtcdCluster(tmp_path / "own")
            cluster.peer_ports[2], cluster.endpoints[2] = other.peer_ports[2], other.endpoints[2]
            store = open_metadata_store(cluster.endpoints[:1], None)
            cluster.start_members(0)
            try:
                await wait_until_listening(cluster.peer_ports[0])
                for _ in range(3):
                    with pytest.raises(UnavailableError):
                        await store.list_values("key")
                assert not (cluster.directories[0] / "etcd").exists()
            finally:
                await cluster.kill_members(0)
                await store.close()

    asyncio.run(run_test())


async def wait_until_listening(port):
    async with asyncio.timeout(90):
        while True:
            with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port)):
                return
            await asyncio.sleep(0.1)
