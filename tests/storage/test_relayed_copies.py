"""A commit's blobs become durable although the servers that the leader reaches are disconnected."""

import asyncio

import pytest

from dualgap.errors import UnavailableError
from dualgap.storage import blob_service
from dualgap.storage.blob_messages import ProtectedStamps, PutBlob
from dualgap.storage.digests import compute_digest
from dualgap.storage.durability import COPY_BATCH_SIZE, DurabilityCheck
from tests.storage.fakes import MemoryCluster, measure_duration, use_virtual_time


@pytest.mark.parametrize("failure_seconds", [0.0, blob_service.REPLICATION_READ_TIMEOUT])
@use_virtual_time
async def test_leader_relays_the_copies_between_disconnected_servers(monkeypatch, failure_seconds):
    async def fail_reads(*_):
        await asyncio.sleep(failure_seconds)
        raise UnavailableError("s0 did not answer ReadExtents")

    monkeypatch.setattr(blob_service, "stream_ranges", fail_reads)
    cluster = MemoryCluster(3)
    cluster.stop_server("s1")
    contents = [b"blob %d" % index for index in range(3 * COPY_BATCH_SIZE)]
    digests = list(map(compute_digest, contents))
    for digest, content in zip(digests, contents, strict=True):
        await cluster.call("s0", PutBlob(digest, 1, False, memoryview(content)), 5.0)

    def create_check():
        return DurabilityCheck(cluster, cluster.get_server_set(), ProtectedStamps(1), digests)

    assert not await (check := create_check()).query_servers()
    assert await measure_duration(check.add_replicas(2)) < min(failure_seconds + 1.0, 4.0)
    assert await create_check().query_servers()
