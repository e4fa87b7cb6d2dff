"""Transfers that outlast their timeouts on a slow link, in virtual time."""

import asyncio
from unittest import mock

import pytest

from dualgap.client.session.blob_retries import RetryingBlobClient
from dualgap.errors import DiskFailureError, UnavailableError
from dualgap.ingest import importer
from dualgap.runtime.concurrency import get_loop_time
from dualgap.runtime.retries import MAX_BACKOFF_SECONDS, retry_unavailable
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.blob_messages import MAX_REPLY_SIZE, FindBlobs, PutBlob
from dualgap.storage.digests import compute_digest
from dualgap.storage.placement import ServerInfo, ServerSet
from dualgap.transport.tcp import TcpNetwork
from tests.storage.fakes import use_virtual_time

SERVER_SET = ServerSet((ServerInfo("server-0", "host:0", ""),), 1)


def create_client(monkeypatch, read_extent=None):
    async def answer_request(network, address, request, timeout):
        if isinstance(request, FindBlobs):
            return request.digests
        return [await read_extent(*request.extents[0])]

    monkeypatch.setattr(TcpNetwork, "call", answer_request)
    client = RetryingBlobClient(TcpNetwork(None), 15, mock.AsyncMock(return_value=SERVER_SET))
    client.server_set = SERVER_SET
    return client


@pytest.mark.parametrize("on_workers", [False, True])
@use_virtual_time
async def test_slow_put_is_repeated_after_each_restart(monkeypatch, on_workers):
    failure_delays = [40, 0, 0, 40, 0]

    async def send_put(*_):
        if failure_delays:
            await asyncio.sleep(failure_delays.pop(0))
            raise UnavailableError("stored on 1 of 2 required servers")
        return "digest"

    def put_blob(timeout):
        return blobs.put_blob(b"content", 0, timeout)

    monkeypatch.setattr(BlobClient, "send_put", send_put)
    blobs = BlobClient(None) if on_workers else create_client(monkeypatch)
    assert await importer.retry_put(blobs, put_blob) == "digest"

    failure_delays, start_time = [0] * 1000, get_loop_time()
    with pytest.raises(UnavailableError, match="1 of 2"):
        await importer.retry_put(blobs, put_blob)
    expected_seconds = importer.PUT_RETRY_SECONDS if on_workers else 15
    assert get_loop_time() - start_time == pytest.approx(expected_seconds, abs=1)


@use_virtual_time
async def test_read_times_out_only_without_replies(monkeypatch):
    content, reply_seconds = memoryview(bytes(4 * MAX_REPLY_SIZE + 1)), 40

    async def read_extent(blob, offset, length):
        await asyncio.sleep(reply_seconds)
        return content[offset : offset + MAX_REPLY_SIZE]

    blobs = create_client(monkeypatch, read_extent)
    assert len(await blobs.get_blob(compute_digest(content), 60)) == len(content)

    reply_seconds, start_time = 10_000, get_loop_time()
    with pytest.raises(UnavailableError, match="timeout=60 s expired"):
        await blobs.get_blob(compute_digest(content), 60)
    assert get_loop_time() - start_time == pytest.approx(60, abs=1)


@pytest.mark.parametrize("on_workers", [False, True])
@use_virtual_time
async def test_put_that_keeps_failing_slowly_ends_at_its_retry_timeout(monkeypatch, on_workers):
    async def send_put(*_):
        await asyncio.sleep(5)
        blobs.import_window.release_count += 1
        raise UnavailableError("stored on 1 of 2 required servers")

    monkeypatch.setattr(BlobClient, "send_put", send_put)
    blobs = BlobClient(None) if on_workers else create_client(monkeypatch)
    start_time = get_loop_time()
    with pytest.raises(UnavailableError, match="1 of 2"):
        await importer.retry_put(blobs, lambda timeout: blobs.put_blob(b"content", 0, timeout))
    expected_seconds = importer.PUT_RETRY_SECONDS if on_workers else 15
    assert get_loop_time() - start_time == pytest.approx(expected_seconds, abs=1)


@use_virtual_time
async def test_slow_put_to_failed_disks_is_not_repeated(monkeypatch):
    async def answer_request(network, address, request, timeout):
        if not isinstance(request, PutBlob):
            return []
        await asyncio.sleep(30)
        raise DiskFailureError("PutBlob failed on disk")

    blobs, start_time = create_client(monkeypatch), get_loop_time()
    monkeypatch.setattr(TcpNetwork, "call", answer_request)
    with pytest.raises(UnavailableError, match="failed on disk"):
        await blobs.put_blob(b"content", 0, importer.PUT_TIMEOUT)
    assert get_loop_time() - start_time == pytest.approx(30, abs=1)


@use_virtual_time
async def test_fast_reads_do_not_extend_a_stalled_read(monkeypatch):
    async def read_extent(blob, offset, length):
        await asyncio.sleep(0.05 if blob == compute_digest(b"content") else 10_000)
        return memoryview(b"content")

    blobs, start_time = create_client(monkeypatch, read_extent), get_loop_time()
    stalled_read = asyncio.create_task(blobs.get_blob(compute_digest(b"stalled"), 60))
    while not (await asyncio.wait([stalled_read], timeout=0.5))[0]:
        assert await blobs.get_blob(compute_digest(b"content"), 60) == b"content"
    with pytest.raises(UnavailableError, match="timeout=60 s expired"):
        await stalled_read
    assert get_loop_time() - start_time == pytest.approx(60, abs=1)


@pytest.mark.parametrize(
    ("retry_timeout", "failure_delays"), [(15, [18, 5, 5]), (15, [18, 18, 5]), (60, [70, 10, 10])]
)
@use_virtual_time
async def test_connect_timeouts_after_a_slow_transfer_get_the_retry_timeout(
    retry_timeout, failure_delays
):
    delays = iter(failure_delays)

    async def send_put():
        if delay := next(delays, None):
            await asyncio.sleep(delay)
            raise UnavailableError("stored on 0 of 1 required servers")
        return "digest"

    assert await retry_unavailable(send_put, retry_timeout, 120) == "digest"


@pytest.mark.parametrize(("outage_seconds", "outage_count"), [(14, 1), (6, 2)])
@use_virtual_time
async def test_short_transfer_does_not_count_as_an_outage(outage_seconds, outage_count):
    delays = iter([5.0, *[0.0] * int(outage_seconds / MAX_BACKOFF_SECONDS)] * outage_count)

    async def send_put():
        if (delay := next(delays, None)) is not None:
            await asyncio.sleep(delay)
            raise UnavailableError("stored on 0 of 1 required servers")
        return "digest"

    assert await retry_unavailable(send_put, 15, 120) == "digest"


@use_virtual_time
async def test_connect_timeouts_after_a_short_transfer_get_the_retry_timeout(monkeypatch):
    """The put is reset after 5.5 s, and the outage lasts for two connect timeouts of 5 s."""
    network, addresses = TcpNetwork(None), []

    async def drop_packets(*_):
        await asyncio.Event().wait()

    async def call_server(address, request, timeout):
        addresses.extend([address] * isinstance(request, PutBlob))
        if len(addresses) == 1:
            await asyncio.sleep(5.5)
            raise UnavailableError("the connection was reset")
        return await network.call(address, request, timeout) if len(addresses) <= 3 else "server-0"

    monkeypatch.setattr(asyncio.get_running_loop(), "create_connection", drop_packets)
    blobs = BlobClient(mock.Mock(call=call_server))
    blobs.server_set = ServerSet((ServerInfo("server-0", "127.0.0.1:1", ""),), 1)
    digest = await retry_unavailable(lambda: blobs.put_blob(b"content", 0, 120), 15, 120)
    assert digest == compute_digest(b"content") and len(addresses) == 4
