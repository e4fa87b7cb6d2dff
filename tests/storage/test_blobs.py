import asyncio
from collections import Counter
from types import SimpleNamespace

import pytest

from dualgap.consensus.root_register import RootPointer
from dualgap.errors import DiskFullError, InvalidInputError, NotFoundError, UnavailableError
from dualgap.storage.blob_client import BlobClient, BlobRange
from dualgap.storage.blob_messages import (
    MAX_REPLY_SIZE,
    DeleteBlobs,
    ProtectedWriteSequences,
    PutBlob,
    RelayPutBlob,
)
from dualgap.storage.blob_service import RECORD_RESERVE_SIZE, SCRUB_PASS_INTERVAL
from dualgap.storage.digests import compute_digest
from dualgap.storage.maintenance import maintain_blobs
from dualgap.storage.placement import ServerInfo, ServerSet, rank_servers, select_servers
from tests.storage.fakes import MemoryCluster, MemoryDisk, measure_duration, use_virtual_time
from tests.storage.support import create_content


def create_range(content, offset, length):
    digest = compute_digest(content[offset : offset + length])
    return BlobRange(compute_digest(content), offset, length, digest)


def rank_addresses(cluster, content):
    ranked = rank_servers(cluster.servers.values(), compute_digest(content))
    return [server.address for server in ranked]


def test_placement_is_balanced_and_uses_distinct_zones():
    servers = [ServerInfo(f"server-{index}", f"s{index}", f"z{index % 3}") for index in range(12)]
    counts = Counter()
    for index in range(4000):
        selected = select_servers(rank_servers(servers, compute_digest(b"%d" % index)), 3)
        assert len({server.zone for server in selected}) == 3
        counts.update(selected)
    assert all(850 < counts[server] < 1150 for server in servers)


@pytest.mark.parametrize("replica_count", [1, 3])
@pytest.mark.parametrize("size", [0, 1, MAX_REPLY_SIZE, 2 * MAX_REPLY_SIZE + 1])
@use_virtual_time
async def test_acknowledged_blob_survives_power_loss(replica_count, size):
    cluster = MemoryCluster(5, replica_count)
    content = create_content(size)
    digest = await cluster.create_client().put_blob(content, 1, 5.0)
    for address in cluster.servers:
        cluster.start_server(address)
    assert replica_count // 2 < len(await cluster.list_write_sequences(digest)) <= replica_count
    assert await cluster.create_client().get_blob(digest, 5.0) == content


@use_virtual_time
async def test_ranges_are_batched_into_bounded_replies():
    cluster = MemoryCluster(3)
    client = cluster.create_client()
    content = create_content(3 * MAX_REPLY_SIZE)
    await client.put_blob(content, 1, 5.0)
    extents = [(index * 1000, 900) for index in range(500)]
    extents += [(7, 2 * MAX_REPLY_SIZE + 5), (9, MAX_REPLY_SIZE), (3, 0), (0, 900)]
    buffers = await client.get_ranges([create_range(content, *item) for item in extents], 5.0)
    assert buffers == [content[offset : offset + length] for offset, length in extents]
    assert cluster.call_counts["ReadExtents"] <= 7
    assert max(cluster.reply_sizes) < MAX_REPLY_SIZE + 100
    assert await client.get_ranges([], 5.0) == []


@use_virtual_time
async def test_concurrent_puts_share_syncs():
    cluster = MemoryCluster(1, 1)
    client = cluster.create_client()
    await asyncio.gather(*(client.put_blob(b"%d" % index, 1, 5.0) for index in range(200)))
    assert cluster.disks["s0"].sync_count < 10


@use_virtual_time
async def test_put_with_wrong_digest_is_refused():
    cluster = MemoryCluster(1, 1)
    with pytest.raises(InvalidInputError, match="does not match"):
        await cluster.call("s0", PutBlob("../name", 1, False, memoryview(b"content")), 1.0)
    assert not cluster.disks["s0"].files


@use_virtual_time
async def test_put_requires_a_majority_of_distinct_servers():
    cluster = MemoryCluster(3)
    cluster.servers["alias"] = ServerInfo("alias", "s0", "")
    cluster.stop_server("s1")
    cluster.paused.add("s2")
    with pytest.raises(UnavailableError, match="1 of 2"):
        await cluster.create_client().put_blob(b"content", 1, 5.0)


@use_virtual_time
async def test_not_found_requires_an_answer_from_every_server():
    cluster = MemoryCluster(8)
    with pytest.raises(NotFoundError):
        await cluster.create_client().get_blob(compute_digest(b"absent"), 5.0)
    cluster.stop_server(rank_addresses(cluster, b"absent")[-1])
    with pytest.raises(UnavailableError):
        await cluster.create_client().get_blob(compute_digest(b"absent"), 5.0)


@pytest.mark.parametrize("paused_address", [None, "s0", "s20"])
@use_virtual_time
async def test_blobs_are_found_after_many_servers_were_added(paused_address):
    cluster = MemoryCluster(3)
    client = cluster.create_client()
    contents = [b"%d" % index for index in range(60)]
    for content in contents:
        await client.put_blob(content, 1, 5.0)
    for index in range(3, 30):
        cluster.start_server(f"s{index}", MemoryDisk())
    cluster.paused.add(paused_address)
    ranges = [create_range(content, 0, len(content)) for content in contents]
    assert await client.get_ranges(ranges, 5.0) == contents


@use_virtual_time
async def test_paused_replica_delays_one_read_and_is_used_again_after_it_resumes():
    cluster = MemoryCluster(3)
    client = cluster.create_client()
    digest = await client.put_blob(b"content", 1, 5.0)
    cluster.paused.add(rank_addresses(cluster, b"content")[0])
    assert 0.09 < await measure_duration(client.get_blob(digest, 5.0)) < 0.15
    for _ in range(10):
        await asyncio.sleep(1.1)
        assert await measure_duration(client.get_blob(digest, 5.0)) < 0.02
    cluster.paused.clear()
    await asyncio.sleep(0.5)
    assert len(await cluster.list_write_sequences(await client.put_blob(b"other", 1, 5.0))) == 3


@pytest.mark.parametrize(
    ("server_count", "replica_count", "max_duration"), [(5, 1, 0.25), (3, 3, 0.02), (5, 3, 0.25)]
)
@use_virtual_time
async def test_put_does_not_wait_for_a_paused_server(server_count, replica_count, max_duration):
    cluster = MemoryCluster(server_count, replica_count)
    client = cluster.create_client()
    cluster.paused.add(rank_addresses(cluster, b"content")[0])
    assert await measure_duration(client.put_blob(b"content", 1, 5.0)) < max_duration
    await asyncio.sleep(0.5)
    assert await measure_duration(client.put_blob(b"content", 2, 5.0)) < 0.02
    assert len(await cluster.list_write_sequences(compute_digest(b"content"))) == min(
        replica_count, server_count - 1
    )


@pytest.mark.parametrize(("stopped_count", "expected_count"), [(0, 3), (1, 3), (2, 3), (3, 2)])
@use_virtual_time
async def test_put_waits_for_three_servers_unless_all_others_fail(stopped_count, expected_count):
    cluster = MemoryCluster(5)
    *running, slow = rank_addresses(cluster, b"content")[: 5 - stopped_count]
    for address in cluster.servers.keys() - {*running, slow}:
        cluster.stop_server(address)
    cluster.paused.update([*running[2:], slow])
    put = asyncio.create_task(cluster.create_client().put_blob(b"content", 1, 5.0))
    await asyncio.sleep(3)
    assert not put.done()
    cluster.paused.remove(slow)
    assert len(await cluster.list_write_sequences(await put)) == expected_count


@use_virtual_time
async def test_general_overload_does_not_multiply_requests():
    cluster = MemoryCluster(12)
    client = cluster.create_client()
    cluster.latency = 0.5
    contents = [b"%d" % index for index in range(200)]
    for content in contents:
        await client.put_blob(content, 1, 60.0)
    assert cluster.call_counts["PutBlob"] < 1.05 * 3 * len(contents)
    ranges = [create_range(content, 0, len(content)) for content in contents]
    for index in range(0, len(ranges), 8):
        await client.get_ranges(ranges[index : index + 8], 60.0)
    assert cluster.call_counts["ReadExtents"] < 1.1 * len(contents)


@pytest.mark.parametrize("detection", ["read", "range_read", "scrub"])
@use_virtual_time
async def test_corrupt_replica_is_removed_and_repaired(detection):
    cluster = MemoryCluster(3)
    client = cluster.create_client()
    content = create_content(5000)
    digest = await client.put_blob(content, 1, 5.0)
    await asyncio.sleep(0.1)
    address, *others = rank_addresses(cluster, content)
    cluster.disks[address].corrupt_bytes(content[100:120])
    if detection == "read":
        assert await client.get_blob(digest, 5.0) == content
    elif detection == "range_read":
        assert await client.get_ranges([create_range(content, 50, 100)], 5.0) == [content[50:150]]
    else:
        await asyncio.sleep(SCRUB_PASS_INTERVAL + 1)
    assert sorted(await cluster.list_write_sequences(digest)) == sorted(others)
    assert (await maintain_blobs(client, [digest], 2)).under_replicated_count == 0
    for other in others:
        cluster.stop_server(other)
    cluster.start_server(address)
    assert await client.get_blob(digest, 5.0) == content


@use_virtual_time
async def test_duplicate_put_replaces_a_corrupt_copy():
    cluster = MemoryCluster(1, 1)
    client = cluster.create_client()
    digest = await client.put_blob(b"content", 5, 5.0)
    cluster.disks["s0"].corrupt_bytes(b"content")
    await client.put_blob(b"content", 3, 5.0)
    cluster.start_server("s0")
    assert await client.get_blob(digest, 5.0) == b"content"
    assert await cluster.list_write_sequences(digest) == {"s0": 5}


@pytest.mark.parametrize("size", [10, 1 << 20])
@use_virtual_time
async def test_delayed_delete_never_removes_an_acknowledged_duplicate(size):
    cluster = MemoryCluster(1, 1)
    client = cluster.create_client()

    async def delay_operation(delay, operation):
        await asyncio.sleep(delay)
        await operation

    for index in range(60):
        content = create_content(size, index)
        digest = await client.put_blob(content, 1, 5.0)
        deletion = DeleteBlobs([digest], ProtectedWriteSequences(5))
        await asyncio.gather(
            delay_operation(0.005, client.put_blob(content, 5, 5.0)),
            delay_operation(index * 0.0002, cluster.call("s0", deletion, 5.0)),
        )
        cluster.start_server("s0")
        assert await cluster.call("s0", deletion, 5.0) == 0
        assert await client.get_blob(digest, 5.0) == content


@use_virtual_time
async def test_full_server_is_skipped():
    cluster = MemoryCluster(4)
    address, *others = rank_addresses(cluster, b"content")
    cluster.disks[address].capacity = 0
    digest = await cluster.create_client().put_blob(b"content", 1, 5.0)
    assert sorted(await cluster.list_write_sequences(digest)) == sorted(others)


@use_virtual_time
async def test_full_cluster_still_reads_commits_and_deletes():
    cluster = MemoryCluster(3)
    client = cluster.create_client()
    content = create_content(2 << 20)
    digest = await client.put_blob(content, 1, 5.0)
    await asyncio.sleep(0.1)
    for address, disk in cluster.disks.items():
        disk.capacity = RECORD_RESERVE_SIZE + len(content)
        cluster.update_server(address, is_writable=False)
    with pytest.raises(DiskFullError):
        await client.put_blob(b"content", 1, 5.0)
    assert await client.get_blob(digest, 5.0) == content
    record_digest = await client.put_record(RootPointer(1, None), 2, 5.0)
    assert (await maintain_blobs(client, [record_digest], 2)).deleted_count == 3
    assert await client.get_record(record_digest, RootPointer, 5.0) == RootPointer(1, None)
    await client.put_blob(b"content", 2, 5.0)


@use_virtual_time
async def test_server_with_two_addresses_is_one_replica():
    cluster = MemoryCluster(3)
    cluster.stop_server("s1")
    cluster.stop_server("s2")
    cluster.routers["s1"] = cluster.routers["s0"]
    with pytest.raises(UnavailableError, match="stored on 1 of 2"):
        await cluster.create_client().put_blob(b"content", 1, 5.0)


@use_virtual_time
async def test_relayed_blob_is_sent_once_and_survives_power_loss():
    cluster = MemoryCluster(5)
    client, sent_requests = cluster.create_client(), []

    async def record_call(address, request, timeout):
        sent_requests.append(type(request))
        return await cluster.call(address, request, timeout)

    writer = BlobClient(SimpleNamespace(call=record_call))
    writer.server_set = client.server_set
    digest = await writer.relay_blob(b"content", 7, 5.0)
    for address in cluster.servers:
        cluster.start_server(address)
    assert sent_requests == [RelayPutBlob]
    expected_addresses = rank_addresses(cluster, b"content")[:3]
    assert await cluster.list_write_sequences(digest) == dict.fromkeys(expected_addresses, 7)


@pytest.mark.parametrize("fault", ["pause", "stop", "full_disk", "no_server_set"])
@pytest.mark.parametrize("rank", [0, 1])
@use_virtual_time
async def test_relayed_blob_bypasses_a_faulty_server(fault, rank):
    cluster = MemoryCluster(5)
    address = rank_addresses(cluster, b"content")[rank]
    if fault == "pause":
        cluster.paused.add(address)
    elif fault == "stop":
        cluster.stop_server(address)
    elif fault == "full_disk":
        cluster.disks[address].capacity = 0
    else:
        cluster.clients[int(address[1:])].server_set = ServerSet((), 1)
    assert await measure_duration(cluster.create_client().relay_blob(b"content", 1, 5.0)) < 0.5
    assert len(await cluster.list_write_sequences(compute_digest(b"content"))) == 3


@use_virtual_time
async def test_relayed_blob_requires_a_majority():
    cluster = MemoryCluster(3)
    for address in rank_addresses(cluster, b"content")[1:]:
        cluster.stop_server(address)
    with pytest.raises(UnavailableError, match="1 of 2"):
        await cluster.create_client().relay_blob(b"content", 1, 5.0)


@use_virtual_time
async def test_slow_network_does_not_prevent_relays():
    cluster = MemoryCluster(12)
    client = cluster.create_client()
    cluster.latency = 0.5
    for index in range(200):
        await client.relay_blob(b"%d" % index, 1, 60.0)
    assert cluster.call_counts["RelayPutBlob"] == 200
    assert cluster.call_counts["PutBlob"] < 1.2 * 3 * 200


@use_virtual_time
async def test_balanced_reads_load_all_servers_equally():
    cluster = MemoryCluster(8, 3)
    client, contents = cluster.create_client(), [create_content(1000, seed) for seed in range(64)]
    digests = [await client.put_blob(content, 1, 5.0) for content in contents]
    counts = Counter()
    assert [await client.get_balanced_blob(digest, 5.0, counts) for digest in digests] == contents
    assert cluster.call_counts["ReadExtents"] == counts.total() == 64
    first_counts = Counter(rank_addresses(cluster, content)[0] for content in contents)
    assert max(counts.values()) <= 9 < max(first_counts.values())
