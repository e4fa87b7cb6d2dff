import asyncio

import pytest

from dualgap.errors import UnavailableError
from dualgap.storage.blob_messages import DeleteBlobs, ProtectedWriteSequences, PutBlob
from dualgap.storage.digests import compute_digest
from dualgap.storage.maintenance import MaintenanceReport, maintain_blobs
from dualgap.storage.placement import rank_servers
from tests.storage.fakes import MemoryCluster, MemoryDisk, use_virtual_time
from tests.storage.support import CONTENTS, DIGESTS, put_contents, put_on_all_servers


async def assert_contents_readable(cluster):
    client = cluster.create_client()
    assert [await client.get_blob(digest, 5.0) for digest in DIGESTS] == CONTENTS


@use_virtual_time
async def test_only_unreferenced_blobs_below_the_gc_watermark_are_deleted():
    cluster = MemoryCluster(4)
    client = cluster.create_client()
    referenced = await client.put_blob(b"aa", 1, 5.0)
    garbage = await client.put_blob(b"bb", 4, 5.0)
    await client.put_blob(b"cc", 5, 5.0)
    await asyncio.sleep(0.1)
    report = await maintain_blobs(client, [referenced, compute_digest(b"absent")], 5)
    assert report == MaintenanceReport(
        under_replicated_count=1, missing_count=1, deleted_count=3, stored_byte_count=12
    )
    assert not await cluster.list_write_sequences(garbage)


@pytest.mark.parametrize("server_count", [3, 6])
@use_virtual_time
async def test_every_server_is_replaced_in_turn(server_count):
    cluster = MemoryCluster(server_count)
    client = cluster.create_client()
    await put_contents(client)
    for gc_watermark, address in enumerate(cluster.servers, 2):
        cluster.start_server(address, MemoryDisk(), node_id=f"new-{address}")
        assert (await maintain_blobs(client, DIGESTS, gc_watermark)).under_replicated_count == 0
    await assert_contents_readable(cluster)


@pytest.mark.parametrize("replica_count", [1, 3])
@use_virtual_time
async def test_drained_servers_can_be_removed(replica_count):
    cluster = MemoryCluster(6, replica_count)
    client = cluster.create_client()
    await put_contents(client)
    for address in "s0", "s1", "s2":
        cluster.update_server(address, is_draining=True)
    assert (await maintain_blobs(client, DIGESTS, 2)).under_replicated_count == 0
    for address in "s0", "s1", "s2":
        cluster.stop_server(address)
    await assert_contents_readable(cluster)


@use_virtual_time
async def test_surplus_replicas_are_deleted_after_a_server_returns():
    cluster = MemoryCluster(5)
    client = cluster.create_client()
    await put_contents(client)
    cluster.stop_server("s0")
    assert (await maintain_blobs(client, DIGESTS, 2)).under_replicated_count == 0
    cluster.start_server("s0")
    assert (await maintain_blobs(client, DIGESTS, 3)).deleted_count > 0
    assert {len(await cluster.list_write_sequences(digest)) for digest in DIGESTS} == {3}


@use_virtual_time
async def test_corrupt_replicas_do_not_make_the_last_intact_one_surplus():
    cluster = MemoryCluster(4)
    client = cluster.create_client()
    digest = await put_on_all_servers(cluster, b"content")
    for server in rank_servers(cluster.servers.values(), digest)[:3]:
        cluster.disks[server.address].corrupt_bytes(b"content")
    for gc_watermark in range(2, 6):
        await maintain_blobs(client, [digest], gc_watermark)
    assert len(await cluster.list_write_sequences(digest)) == 3
    assert await client.get_blob(digest, 5.0) == b"content"


@pytest.mark.parametrize("second_gc_watermark", [2, 3])
@use_virtual_time
async def test_two_leaders_with_different_preferences_keep_a_replica(second_gc_watermark):
    for seed in range(30):
        cluster = MemoryCluster(2, 1, seed)
        digest = await put_on_all_servers(cluster, b"content")
        preferred = rank_servers(cluster.servers.values(), digest)[0]
        first_set = cluster.get_server_set()
        cluster.update_server(preferred.address, is_writable=False)
        first, second = cluster.create_client(), cluster.create_client()
        first.server_set = first_set
        await asyncio.gather(
            maintain_blobs(first, [digest], 2),
            maintain_blobs(second, [digest], second_gc_watermark),
        )
        for address in cluster.servers:
            await cluster.call(address, DeleteBlobs([digest], ProtectedWriteSequences(2)), 5.0)
        assert await first.get_blob(digest, 5.0) == b"content"


@use_virtual_time
async def test_surplus_replica_stays_until_the_retained_one_is_verified():
    cluster = MemoryCluster(2, 1)
    client = cluster.create_client()
    digest = await put_on_all_servers(cluster, b"content")
    disk = cluster.disks[rank_servers(cluster.servers.values(), digest)[0].address]
    disk.corrupt_bytes(b"content")
    disk.capacity = 0
    assert (await maintain_blobs(client, [digest], 2)).deleted_count == 0
    assert await client.get_blob(digest, 5.0) == b"content"


@use_virtual_time
async def test_deposed_leader_deletes_no_former_garbage_from_a_restarted_server():
    async def reject_leader():
        raise UnavailableError("this coordinator is no longer the leader")

    cluster = MemoryCluster(2, 1)
    client = cluster.create_client()
    # The successor imports deleted content again.
    for address, write_sequence in ("s0", 1), ("s1", 9):
        await cluster.call(
            address, PutBlob(DIGESTS[0], write_sequence, False, memoryview(CONTENTS[0])), 5.0
        )
    cluster.update_server("s1", is_draining=True)
    report = await maintain_blobs(client, DIGESTS[:1], 5, scan_id=(2, 1))
    assert report.under_replicated_count == 0
    cluster.stop_server("s1")
    cluster.start_server("s0")
    with pytest.raises(UnavailableError):
        await maintain_blobs(client, [], 5, scan_id=(1, 1), confirm_references=reject_leader)
    assert await client.get_blob(DIGESTS[0], 5.0) == CONTENTS[0]
