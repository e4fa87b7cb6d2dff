"""A member without TLS survives the removal of its Unix sockets from $TMPDIR."""

import asyncio
import shutil

import pytest

from tests.consensus.etcd_cluster import EtcdCluster
from tests.consensus.etcd_members import etcd_version as etcd_version

pytestmark = pytest.mark.usefixtures("etcd_version")


def test_members_accept_connections_after_their_sockets_are_removed(tmp_path, monkeypatch):
    temporary_directory = tmp_path / "tmp"
    temporary_directory.mkdir()
    monkeypatch.setenv("TMPDIR", str(temporary_directory))

    async def run_test():
        async with EtcdCluster(tmp_path) as cluster:
            await cluster.replace_value(None, b"value")
            assert await cluster.read_from_all_members("key") == [b"value"] * 3
            socket_directories = list(temporary_directory.glob("dualgap-*"))
            assert socket_directories
            for directory in socket_directories:
                shutil.rmtree(directory)
            assert await cluster.read_from_all_members("key") == [b"value"] * 3

    asyncio.run(run_test())
