"""A commit's blobs become durable although the servers that the leader reaches are disconnected."""

import asyncio

import pytest

from dualgap.errors import UnavailableError
from dualgap.runtime.concurrency import get_loop_time
from dualgap.storage import blob_service
from dualgap.storage.blob_messages import (
    ProbeServer,
    ProtectedWriteSequences,
    PutBlob,
    ReadExtents,
    ReplicateBlobs,
)
from dualgap.storage.digests import compute_digest
from dualgap.storage.durability import COPY_BATCH_SIZE, DurabilityCheck
from tests.storage.fakes import MemoryCluster, measure_duration, use_virtual_time


async def measure_relayed_copies(
    monkeypatch, failure_seconds, batch_count, cluster=None, fails_probes=False
):
    """The link from s2 to s0 fails each read after failure_seconds."""

    async def fail_reads(*_):
        await asyncio.sleep(failure_seconds)
        raise UnavailableError("s0 did not answer ReadExtents")

    async def deliver_request(address, request):
        if fails_probes and isinstance(request, ProbeServer):
            await fail_reads()
        return await MemoryCluster.deliver_request(cluster, address, request)

    monkeypatch.setattr(blob_service, "stream_ranges", fail_reads)
    cluster = cluster or MemoryCluster(3)
    cluster.deliver_request = deliver_request
    cluster.stop_server("s1")
    contents = [
        b"blob %d %f" % (index, get_loop_time()) for index in range(batch_count * COPY_BATCH_SIZE)
    ]
    digests = list(map(compute_digest, contents))
    for digest, content in zip(digests, contents, strict=True):
        await cluster.call("s0", PutBlob(digest, 1, False, memoryview(content)), 5.0)

    def create_check():
        return DurabilityCheck(
            cluster, cluster.get_server_set(), ProtectedWriteSequences(1), digests
        )

    check = create_check()
    assert not await check.query_servers()
    duration = await measure_duration(check.add_replicas(2))
    assert await create_check().query_servers()
    return duration


@pytest.mark.parametrize("failure_seconds", [0.0, blob_service.REPLICATION_READ_TIMEOUT])
@use_virtual_time
async def test_leader_relays_the_copies_between_disconnected_servers(monkeypatch, failure_seconds):
    assert await measure_relayed_copies(monkeypatch, failure_seconds, 3) < failure_seconds + 1.0


@use_virtual_time
async def test_relay_waits_only_once_for_a_direct_copy(monkeypatch):
    timeout = blob_service.REPLICATION_READ_TIMEOUT
    assert await measure_relayed_copies(monkeypatch, timeout, 30) < timeout + 4.0


@use_virtual_time
async def test_relay_does_not_wait_for_the_timeout_of_a_direct_copy(monkeypatch):
    timeout, cluster = blob_service.REPLICATION_READ_TIMEOUT, MemoryCluster(3)
    assert await measure_relayed_copies(monkeypatch, timeout, 3, cluster, fails_probes=True) < 4.0
    assert await measure_relayed_copies(monkeypatch, timeout, 1, cluster, fails_probes=True) < 0.5


@use_virtual_time
async def test_slow_copy_continues_while_its_source_answers_again():
    async def deliver_request(address, request):
        await asyncio.sleep(8.0 * isinstance(request, ReadExtents))
        return await MemoryCluster.deliver_request(cluster, address, request)

    cluster, digest = MemoryCluster(2), compute_digest(b"blob")
    cluster.deliver_request = deliver_request
    await cluster.call("s0", PutBlob(digest, 1, False, memoryview(b"blob")), 5.0)
    cluster.paused.add("s0")
    with pytest.raises(UnavailableError, match="has sent nothing"):
        await cluster.call("s1", ReplicateBlobs([digest], "s0", 1), 15.0)
    cluster.paused.clear()
    assert await cluster.call("s1", ReplicateBlobs([digest], "s0", 1), 15.0) == [digest]
