"""Stops, erases, copies and queries the members of an etcd cluster."""

import os
import shutil

import aiohttp
import pytest

from dualgap.cluster.etcd_process import read_minor_version
from dualgap.consensus.etcd_gateway import EtcdGateway
from dualgap.consensus.metadata_factory import open_metadata_store
from dualgap.errors import UnavailableError
from tests.consensus.etcd_cluster import retry_operation

# `make test` unpacks etcd 3.5 here.
ETCD_35_DIRECTORY = os.environ.get("ETCD_35_DIRECTORY", "")


async def wait_for_one_store(cluster):
    """Wait until all members vote under the same ids, and a swap takes effect on all of them."""

    async def require_one_store():
        value = os.urandom(8)
        await stores[0].swap_value("key", await stores[0].read_value("key"), value)
        member_ids = set()
        for store, endpoint in zip(stores, cluster.endpoints, strict=True):
            if await store.read_value("key") != value:
                raise UnavailableError(f"{endpoint} has another value")
            reply = await gateway.call_member(endpoint, "cluster/member/list", {}, 2)
            member_ids.update(member["ID"] for member in reply["members"])
        if len(member_ids) != len(stores):
            raise UnavailableError(f"member_ids={member_ids}")

    gateway = EtcdGateway(None)
    stores = [open_metadata_store([endpoint], None) for endpoint in cluster.endpoints]
    try:
        await retry_operation(require_one_store)
    finally:
        for client in gateway, *stores:
            await client.close()


def copy_disk(cluster, index, name):
    path = cluster.directories[index].with_suffix(f".{name}")
    with cluster.pause_member(index):
        return shutil.copytree(cluster.directories[index], path, copy_function=copy_sparse_file)


def copy_sparse_file(source, destination):
    """etcd preallocates 64 MB for each log file."""
    with open(source, "rb") as reader, open(destination, "wb") as writer:
        while chunk := reader.read(2**20):
            if chunk != bytes(len(chunk)):
                writer.write(chunk)
            writer.seek(reader.tell())
        writer.truncate()


async def restart_members(cluster, disks):
    """disks maps a member's index to "own", "empty" or the path of a copy."""
    await cluster.kill_members(*disks)
    for index, disk in disks.items():
        if disk != "own":
            shutil.rmtree(cluster.directories[index], ignore_errors=True)
        if disk not in ("own", "empty"):
            shutil.copytree(disk, cluster.directories[index], copy_function=copy_sparse_file)
    cluster.start_members(*disks)


def prepend_path(monkeypatch, directory):
    monkeypatch.setenv("PATH", f"{directory}{os.pathsep}{os.environ['PATH']}")


def use_etcd_35(monkeypatch):
    if not ETCD_35_DIRECTORY:
        pytest.skip("ETCD_35_DIRECTORY is not set")
    prepend_path(monkeypatch, ETCD_35_DIRECTORY)
    assert read_minor_version() == 5


@pytest.fixture(params=["system", "3.5"])
def etcd_version(request, monkeypatch):
    if request.param == "3.5":
        use_etcd_35(monkeypatch)


async def read_readiness(cluster, index):
    url = cluster.endpoints[index].rpartition(":")[0] + f":{cluster.ready_ports[index]}/v1/ready"
    try:
        async with aiohttp.request("GET", url) as response:
            return response.status, await response.text()
    except aiohttp.ClientError:
        return 0, ""


async def wait_for_readiness(cluster, index, expected_status=200, expected_text=""):
    async def require_reply():
        status, text = await read_readiness(cluster, index)
        if status != expected_status or expected_text not in text:
            raise UnavailableError(text)

    await retry_operation(require_reply)


async def call_member(cluster, index, method, body):
    gateway = EtcdGateway(cluster.tls)
    try:
        return await retry_operation(gateway.call_member, cluster.endpoints[index], method, body, 2)
    finally:
        await gateway.close()


async def erase_members(cluster, *indices):
    await cluster.kill_members(*indices)
    for index in indices:
        shutil.rmtree(cluster.directories[index])
