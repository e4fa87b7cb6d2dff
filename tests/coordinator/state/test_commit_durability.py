"""A commit references only durable blobs, and what a job or an import needs is not collected."""

import asyncio

import pytest
from msgspec.structs import replace

from dualgap.coordinator.maintenance.garbage_collector import GRACE_SECONDS
from dualgap.errors import UnavailableError
from dualgap.node.readiness import CheckReadiness
from dualgap.protocol import api
from dualgap.protocol.records import BlockList, JobOptions
from dualgap.schema.specification import FeatureSpecification
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.blob_messages import PutBlob
from dualgap.storage.blob_service import RECORD_RESERVE_SIZE
from dualgap.storage.digests import compute_digest
from dualgap.storage.placement import rank_servers
from tests.coordinator.support import (
    ENCODED,
    SEGMENT,
    commit_partition,
    create_simulation,
    drop_messages,
    erase_server,
    run_steps,
    stage_partition,
    wait_for_repair,
)
from tests.simulation.replicas import get_index_entries
from tests.simulation.runner import wait_until
from tests.simulation.scenario import EAGER_COLLECTION
from tests.storage.support import inject_errors


async def drain_servers(client, servers):
    for server in servers:
        await client.send_change(api.DrainNode(server.node_id))


@pytest.mark.parametrize(
    "digest",
    [SEGMENT, ENCODED.partition.block_list, ENCODED.dictionary.digest],
    ids=["rows", "record", "dictionary"],
)
def test_import_whose_blob_was_lost_is_not_committed(digest):
    simulation, client, servers = create_simulation()

    async def lose_staged_blob():
        lease = await client.send_request(api.OpenImport("lease"))
        await stage_partition(client, lease, servers)
        for server in servers:
            server.node._blob_service._store.remove_blob(digest)
        with pytest.raises(UnavailableError, match="lost before its commit"):
            await commit_partition(client, lease)
        await stage_partition(client, lease, servers)
        await commit_partition(client, lease)

    run_steps(simulation, lose_staged_blob)


@pytest.mark.parametrize("replica_count", [1, 3])
def test_drained_servers_can_be_erased_as_soon_as_the_count_is_zero(replica_count):
    simulation, client, servers = create_simulation(
        replica_count=replica_count, server_count=2 * replica_count
    )
    drained = servers[:replica_count]

    async def remove_servers_during_import():
        lease = await client.send_request(api.OpenImport("lease"))
        await stage_partition(client, lease, drained)
        await drain_servers(client, drained)
        await wait_for_repair(simulation)
        with pytest.raises(UnavailableError, match="is draining"):
            await stage_partition(client, lease, drained)
        for server in drained:
            erase_server(server)
        await commit_partition(client, lease)

    run_steps(simulation, remove_servers_during_import)


def test_count_is_not_zero_while_a_drained_server_is_a_witness():
    simulation, client, servers = create_simulation(server_count=6)

    async def delay_witness_change():
        drop_messages(simulation, "PeekWitnessRecord")
        witness = next(server for server in servers if "mark-0" in server.disks[1].files)
        await drain_servers(client, [witness])
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(wait_for_repair(simulation), 10.0)
        simulation.cluster.bus.rules.clear()
        await wait_for_repair(simulation)

    run_steps(simulation, delay_witness_change)


def test_commit_copies_new_blobs_from_draining_servers():
    simulation, client, servers = create_simulation(server_count=6)

    async def commit_before_repair():
        drop_messages(simulation, "ListBlobs")
        lease = await client.send_request(api.OpenImport("lease"))
        await stage_partition(client, lease, servers[:3])
        await drain_servers(client, servers[:3])
        await commit_partition(client, lease)
        assert sum(SEGMENT in get_index_entries(server) for server in servers[3:]) >= 2

    run_steps(simulation, commit_before_repair)


def test_only_server_can_be_drained_and_used_again():
    simulation, client, servers = create_simulation(replica_count=1, server_count=1)

    async def import_during_drain():
        await drain_servers(client, servers)
        lease = await client.send_request(api.OpenImport("lease"))
        await asyncio.sleep(1.0)
        await stage_partition(client, lease, servers)
        await commit_partition(client, lease)
        assert await client.send_change(api.DrainNode("server-0", is_draining=False)) is None

    run_steps(simulation, import_during_drain)


def test_open_import_protects_only_its_own_blobs():
    simulation, client, servers = create_simulation()

    async def renew_lease(lease):
        for _ in range(int(GRACE_SECONDS)):
            await asyncio.sleep(2.0)
            renewed = await client.send_request(api.OpenImport("slow", lease.write_sequence))
            assert renewed.write_sequence == lease.write_sequence

    async def create_garbage_during_import():
        lease = await client.send_request(api.OpenImport("slow"))
        await stage_partition(client, lease, servers)
        roots = []
        for _ in range(3):
            await client.send_change(api.DeleteDataset("absent"))
            roots.append(simulation.history.states[-1].digest)
        await renew_lease(lease)
        assert not any(roots[1] in get_index_entries(server) for server in servers)
        (leader,) = simulation.cluster.list_leaders()
        leader.begin_outage(loses_power=False)
        await renew_lease(lease)
        client.addresses.remove(leader.address)
        await commit_partition(client, lease)

    run_steps(simulation, create_garbage_during_import)


def test_copies_of_staged_blobs_keep_the_write_sequence_of_their_import():
    simulation, client, servers = create_simulation(replica_count=1, server_count=2)

    async def move_blobs_of_two_imports():
        lease = await client.send_request(api.OpenImport("slow"))
        await stage_partition(client, lease, servers[:1])
        await client.send_change(api.DeleteDataset("absent"))
        other_blob = PutBlob(
            compute_digest(b"other"), lease.write_sequence + 1, False, memoryview(b"other")
        )
        await client.network.call(servers[0].address, other_blob, 1.0)
        await drain_servers(client, servers[:1])
        await wait_for_repair(simulation)
        erase_server(servers[0])
        await asyncio.sleep(2 * GRACE_SECONDS)
        await commit_partition(client, lease)

    run_steps(simulation, move_blobs_of_two_imports)


def test_commit_protects_blobs_that_an_abandoned_import_has_written():
    simulation, client, servers = create_simulation()

    async def commit_before_delayed_deletions():
        lease = await client.send_request(api.OpenImport("slow"))
        await stage_partition(client, lease, servers)
        await client.send_change(api.DeleteDataset("absent"))
        await stage_partition(client, await client.send_request(api.OpenImport("other")), servers)
        await client.send_request(api.CloseImport("other"))
        simulation.cluster.bus.rules.append(lambda *message: 20.0 * (message[2] == "DeleteBlobs"))
        await wait_until(
            lambda: simulation.history.states[-1].root.gc_watermark > lease.write_sequence + 1
        )
        await asyncio.sleep(1.0)
        await commit_partition(client, lease)
        await asyncio.sleep(25.0)
        simulation.history.check_durability()

    run_steps(simulation, commit_before_delayed_deletions)


def test_repair_avoids_a_server_that_is_nearly_full():
    simulation, client, servers = create_simulation(server_count=5)

    async def drain_beside_full_server():
        lease = await client.send_request(api.OpenImport("lease"))
        await stage_partition(client, lease, servers)
        await commit_partition(client, lease)
        ranked = rank_servers(lease.server_set.servers, SEGMENT)
        disk = simulation.cluster.machines[ranked[3].address].disks[0]
        disk.free_byte_count = RECORD_RESERVE_SIZE + 1
        await drain_servers(client, ranked[:1])
        await wait_for_repair(simulation)

    run_steps(simulation, drain_beside_full_server)


def test_cluster_without_its_reserve_elects_a_leader_and_deletes():
    simulation, client, servers = create_simulation()

    async def delete_after_failover():
        for server in servers:
            server.disks[0].free_byte_count = 100_000
        simulation.cluster.list_leaders()[0].begin_outage(loses_power=False)
        assert await client.send_change(api.DeleteDataset("window")) is None

    run_steps(simulation, delete_after_failover)


def test_candidate_keeps_its_weights_during_long_rounds():
    simulation, client, servers = create_simulation(constants=EAGER_COLLECTION, worker_count=1)
    history = simulation.history
    # These checks require one chain of rounds per job.
    history._check_jobs = history._check_model = lambda *_: None
    options = JobOptions(
        "job", "model", ("window",), gap=0.03, l2_path=("10/n", "2/n"), validation_dataset="new"
    )

    async def select_penalty():
        lease = await client.send_request(api.OpenImport("lease"))
        await stage_partition(client, lease, servers)
        await commit_partition(client, lease)
        simulation.cluster.bus.rules.append(lambda *message: 2.0 * (message[2] == "RunAttempt"))
        await client.send_change(api.SubmitJob(options))
        await wait_until(lambda: not history.states[-1].find_job("job").is_active)
        job = history.states[-1].find_job("job")
        assert job.state == "certified", job.reason
        await asyncio.sleep(2.0)
        history.check_durability()

    run_steps(simulation, select_penalty)


def test_repair_avoids_a_server_whose_disk_has_failed():
    simulation, client, servers = create_simulation(server_count=4)
    failed, disk = servers[3], servers[3].disks[0]

    async def fail_disk():
        with inject_errors(disk, "read_file"), inject_errors(disk, "write_file"):
            await wait_until(lambda: not get_index_entries(failed))
            await asyncio.sleep(10.0)
            await wait_for_repair(simulation)
            references = simulation.history.states[-1].references
            assert set(simulation.history.replicas.count_copies(references).values()) == {3}
            with pytest.raises(UnavailableError, match="cannot write to its disk"):
                await client.network.call(failed.address, CheckReadiness(), 10.0)
        await asyncio.sleep(3.0)
        await client.network.call(failed.address, CheckReadiness(), 10.0)

    run_steps(simulation, fail_disk)


def test_lost_record_does_not_make_a_scan_read_the_others_singly():
    simulation, client, servers = create_simulation()
    simulation.history.replicas.check_durability = lambda references: None
    message_names = []

    async def scan_with_lost_record():
        lease = await client.send_request(api.OpenImport("lease"))
        await stage_partition(client, lease, servers)
        blobs, partitions = BlobClient(client.network), []
        blobs.server_set = lease.server_set
        for count in range(1, 101):
            digest = await blobs.put_record(
                BlockList(ENCODED.block_list.blocks * count), lease.write_sequence, 1.0
            )
            partitions.append(replace(ENCODED.partition, identity=str(count), block_list=digest))
        await client.send_change(
            api.AddPartitions(
                "many", FeatureSpecification(), tuple(partitions), lease.write_sequence
            )
        )
        for server in servers:
            server.node._blob_service._store.remove_blob(partitions[0].block_list)
        simulation.cluster.list_leaders()[0].begin_outage(loses_power=False)
        simulation.cluster.bus.send_observers.append(lambda *item: message_names.append(item[2]))
        while (await client.send_request(api.GetStatus())).missing_blob_count != 1:
            await asyncio.sleep(0.1)
        assert message_names.count("ReadExtents") < 30

    run_steps(simulation, scan_with_lost_record)
