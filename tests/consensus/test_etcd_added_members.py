"""The fourth and fifth members do not overwrite the restored data of the first three."""

import asyncio
import contextlib

import pytest

from dualgap.cluster.etcd_supervisor import ELECTION_TIMEOUT
from tests.consensus.etcd_cluster import EtcdCluster
from tests.consensus.etcd_members import (
    copy_disk,
    erase_members,
    etcd_version,  # noqa: F401
    restart_members,
    wait_for_one_store,
    wait_for_readiness,
)

pytestmark = pytest.mark.usefixtures("etcd_version")


def test_members_that_were_added_after_a_backup_do_not_undo_its_restore(tmp_path):
    async def run_test():
        cluster = EtcdCluster(tmp_path, member_count=5)
        cluster.start_members(0, 1, 2, member_count=3)
        try:
            await cluster.replace_value(None, b"backup")
            for index in range(3):
                await cluster.read_from_member(index, "key")
            backups = [copy_disk(cluster, index, "backup") for index in range(3)]
            for index in 3, 4:
                cluster.start_members(index)
                await wait_for_readiness(cluster, index)
            await cluster.replace_value(b"backup", b"discarded")
            await cluster.read_from_all_members("key")
            await cluster.kill_members(3, 4)
            await erase_members(cluster, 0, 1, 2)
            for index, backup in enumerate(backups):
                backup.rename(cluster.directories[index])

            cluster.start_members(0, 3, 4)
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(wait_for_readiness(cluster, 3), 3 * ELECTION_TIMEOUT)
            cluster.start_members(1, 2)
            assert await cluster.read_from_all_members("key") == [b"backup"] * 5
        finally:
            await cluster.__aexit__()

    asyncio.run(run_test())


def test_added_members_restart_with_one_initial_member_and_with_three_empty_ones(tmp_path):
    async def run_test():
        async with EtcdCluster(tmp_path, member_count=5) as cluster:
            await cluster.read_from_all_members("key")
            await cluster.replace_value(None, b"1")
            await cluster.read_from_all_members("key")
            await cluster.kill_members(*cluster.indices)
            cluster.start_members(2, 3, 4)
            assert await cluster.read_from_member(4, "key") == b"1"
            cluster.start_members(0, 1)
            await wait_for_one_store(cluster)
            await restart_members(cluster, {0: "empty", 1: "empty", 2: "empty", 3: "own", 4: "own"})
            await wait_for_one_store(cluster)

    asyncio.run(run_test())
