"""Transfers that take longer than retry_timeout while one of three servers is down."""

import asyncio

import pytest

from dualgap.client.session.blob_retries import RetryingBlobClient
from dualgap.errors import RetryTimeoutError, UnavailableError
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.digests import compute_digest
from dualgap.storage.placement import ServerInfo, ServerSet
from dualgap.transport.tcp import TcpNetwork

RETRY_TIMEOUT = 0.1
CONTENT = b"content"
DIGEST = compute_digest(CONTENT)


@pytest.fixture
def blobs(monkeypatch):
    """A transfer ends after 12 probes, which take at least three times RETRY_TIMEOUT."""
    probes = asyncio.Semaphore(0)

    async def answer_probe(network, address, request, timeout):
        if address == "host:2":
            probes.release()
            raise UnavailableError("connection refused")
        return [digest for digest in request.digests if (digest, address) == (DIGEST, "host:1")]

    async def finish_transfer(result):
        for _ in range(12):
            await probes.acquire()
        return result

    monkeypatch.setattr(TcpNetwork, "call", answer_probe)
    monkeypatch.setattr(BlobClient, "send_put", lambda *_: finish_transfer(DIGEST))
    monkeypatch.setattr(BlobClient, "get_ranges", lambda *_: finish_transfer([CONTENT]))
    client = RetryingBlobClient(TcpNetwork(None), RETRY_TIMEOUT, read_server_set=None)
    servers = (ServerInfo(f"server-{index}", f"host:{index}", "") for index in range(3))
    client.server_set = ServerSet(tuple(servers), 3)
    return client


def test_slow_write_needs_only_a_majority(blobs):
    assert asyncio.run(blobs.put_blob(CONTENT, 0, 60)) == DIGEST


def test_slow_read_needs_only_one_replica(blobs):
    assert asyncio.run(blobs.get_blob(DIGEST, 60)) == CONTENT


def test_read_without_a_reachable_replica_ends_after_retry_timeout(blobs):
    with pytest.raises(RetryTimeoutError, match="server-2"):
        asyncio.run(blobs.get_blob(compute_digest(b"other"), 60))
