"""A commit's blobs become durable although the servers that the leader reaches are disconnected."""

import asyncio

import pytest

from dualgap.errors import UnavailableError
from dualgap.storage import blob_service
from dualgap.storage.blob_messages import ProtectedWriteSequences, PutBlob
from dualgap.storage.digests import compute_digest
from dualgap.storage.durability import COPY_BATCH_SIZE, DurabilityCheck
from tests.known_issues import KnownIssueError, mark_known_issue
from tests.storage.fakes import MemoryCluster, measure_duration, use_virtual_time


async def measure_relayed_copies(monkeypatch, failure_seconds, batch_count):
    async def fail_reads(*_):
        await asyncio.sleep(failure_seconds)
        raise UnavailableError("s0 did not answer ReadExtents")

    monkeypatch.setattr(blob_service, "stream_ranges", fail_reads)
    cluster = MemoryCluster(3)
    cluster.stop_server("s1")
    contents = [b"blob %d" % index for index in range(batch_count * COPY_BATCH_SIZE)]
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


@mark_known_issue("cut-links-stop-commit-copies")
@use_virtual_time
async def test_relay_does_not_wait_for_the_timeout_of_a_direct_copy(monkeypatch):
    if await measure_relayed_copies(monkeypatch, blob_service.REPLICATION_READ_TIMEOUT, 3) >= 4.0:
        raise KnownIssueError("the commit waited for the direct copy")
