"""Members with any combination of current, old and empty disks recover once all of them run."""

import asyncio
import os
import random

import pytest

from dualgap.cluster.etcd_views import can_initialize_with
from tests.consensus.etcd_cluster import EtcdCluster, retry_operation
from tests.consensus.etcd_members import (
    call_member,
    copy_disk,
    erase_members,
    etcd_version,  # noqa: F401
    restart_members,
    wait_for_one_store,
    wait_for_readiness,
)

pytestmark = pytest.mark.usefixtures("etcd_version")
SEEDS = range(*map(int, os.environ.get("ETCD_SWEEP_SEEDS", "0:2").split(":")))


@pytest.mark.parametrize("seed", SEEDS)
def test_random_disks(tmp_path, seed):
    async def run_test():
        generator = random.Random(seed)
        async with EtcdCluster(tmp_path, member_count=(3, 5)[seed % 2]) as cluster:
            indices = cluster.indices
            disks = {index: ["own", "empty"] for index in indices}

            def copy_disks():
                for index in indices:
                    if cluster.directories[index].exists():
                        disks[index].append(copy_disk(cluster, index, len(disks[index])))

            await wait_for_one_store(cluster)
            for step in range(4):
                copy_disks()
                if step >= 2:
                    count = generator.choice([len(indices), generator.randint(2, len(indices))])
                    selected = generator.sample(indices, count)
                    choice = {index: generator.choice(disks[index]) for index in selected}
                elif generator.random() < 0.3:
                    choice = dict.fromkeys(indices, "empty")
                else:
                    choice = {generator.choice(indices): "own"}
                print(f"step={step} disks={choice}")
                await restart_members(cluster, choice)
                if generator.random() < 0.5:  # A second fault during the recovery.
                    await asyncio.sleep(generator.uniform(0.5, 3))
                    copy_disks()
                    index = generator.choice(indices)
                    await restart_members(cluster, {index: generator.choice(disks[index])})
                await wait_for_one_store(cluster)

    asyncio.run(run_test())


def test_members_recover_if_etcd_crashes_on_a_majority_of_disks(tmp_path):
    async def run_test():
        async with EtcdCluster(tmp_path) as cluster:
            await wait_for_one_store(cluster)
            await cluster.kill_members(1, 2)
            for index in 1, 2:
                (path,) = cluster.directories[index].glob("etcd/member/wal/*.wal")
                path.write_bytes(bytes([8, 0, 0, 0, 0, 0, 0, 0]) + b"\xff" * 4096)
            cluster.start_members(1, 2)
            await wait_for_one_store(cluster)

    asyncio.run(run_test())


def test_members_recover_if_a_voter_has_a_disk_with_another_member_id(tmp_path):
    async def run_test():
        async with EtcdCluster(tmp_path) as cluster:
            await wait_for_one_store(cluster)
            await restart_members(cluster, {2: "empty"})
            await wait_for_one_store(cluster)
            old_disk = copy_disk(cluster, 2, "old")
            await restart_members(cluster, dict.fromkeys(cluster.indices, "empty"))
            await wait_for_one_store(cluster)
            await restart_members(cluster, {0: "empty", 1: "own", 2: old_disk})
            await wait_for_one_store(cluster)

    asyncio.run(run_test())


def test_members_of_two_histories_with_equal_member_ids_converge(tmp_path):
    """Raft compares only terms and indices, so it appends one history to the other."""

    async def run_test():
        async with EtcdCluster(tmp_path) as cluster:
            disks_by_term = {}
            while True:
                await wait_for_one_store(cluster)
                term = (await call_member(cluster, 0, "maintenance/status", {}))["raftTerm"]
                if term in disks_by_term:
                    break
                disks_by_term[term] = copy_disk(cluster, 0, term)
                await restart_members(cluster, dict.fromkeys(cluster.indices, "empty"))
            for _ in range(200):
                await retry_operation(cluster.store.put_value, "padding", b"")
            await cluster.kill_members(2)
            await restart_members(cluster, {0: disks_by_term[term], 1: "own"})
            await wait_for_readiness(cluster, 1)
            cluster.start_members(2)
            await wait_for_one_store(cluster)

    asyncio.run(run_test())


def test_members_recover_if_a_voter_is_erased_while_a_learner_starts(tmp_path):
    async def run_test():
        async with EtcdCluster(tmp_path) as cluster:
            await wait_for_one_store(cluster)
            await cluster.kill_members(0)
            with (tmp_path / "log").open("w") as log_file:
                cluster.start_members(0, stderr=log_file)
            async with asyncio.timeout(90):
                while "etcd_started" not in (tmp_path / "log").read_text():
                    await asyncio.sleep(0.005)
            await restart_members(cluster, {1: "empty"})
            await wait_for_one_store(cluster)

    asyncio.run(run_test())


def test_only_the_initial_member_ids_permit_an_initialization(tmp_path):
    async def read_view_without_log(cluster):
        await wait_for_one_store(cluster)
        members = (await call_member(cluster, 0, "cluster/member/list", {}))["members"]
        return [{"id": int(member["ID"]), "peerURLs": member["peerURLs"]} for member in members]

    async def run_test():
        async with EtcdCluster(tmp_path) as cluster:
            assert can_initialize_with(await read_view_without_log(cluster))
            await restart_members(cluster, {0: "own"})
            assert not can_initialize_with(await read_view_without_log(cluster))

    asyncio.run(run_test())


def test_stopped_learner_is_removed_beside_three_voters(tmp_path):
    async def run_test():
        cluster = EtcdCluster(tmp_path, member_count=5)
        cluster.start_members(0, 1, 2, member_count=3)
        try:
            for index in range(3):
                await wait_for_readiness(cluster, index)
            learner = {"peerURLs": [f"http://127.0.0.1:{cluster.peer_ports[3]}"], "isLearner": True}
            await call_member(cluster, 2, "cluster/member/add", learner)
            await erase_members(cluster, 0)
            cluster.start_members(0)
            await wait_for_readiness(cluster, 0)
        finally:
            await cluster.__aexit__()

    asyncio.run(run_test())
