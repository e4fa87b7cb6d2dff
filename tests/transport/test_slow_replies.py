"""Replies that take longer than their timeout to cross a slow link."""

import asyncio
from contextlib import asynccontextmanager
from types import SimpleNamespace

import pytest

from dualgap.client.session.blob_retries import RetryingBlobClient
from dualgap.client.session.connection import Connection
from dualgap.errors import CallTimeoutError, UnavailableError
from dualgap.operations import worker_calls
from dualgap.operations.worker_operations import AuditSplit, SplitResult
from dualgap.protocol.api import GetClusterTag, GetDataset, ListDatasets
from dualgap.protocol.records import Dataset
from dualgap.schema.specification import FeatureSpecification
from dualgap.solver.certificate.audit import RowAudit
from dualgap.storage.blob_messages import FindBlobs, ReadExtents
from dualgap.storage.digests import compute_digest
from dualgap.storage.placement import ServerInfo, ServerSet
from tests.transport.echo_service import open_network, open_service, run_on_uvloop

pytestmark = pytest.mark.slow

TIMEOUT = 3.0
PACKET_SIZE, PACKET_SECONDS = 100, 0.05
CONTENT = bytes(140 * PACKET_SIZE)
SPLIT_RESULT = SplitResult(RowAudit(1, 0, (), CONTENT), b"")
DATASET = Dataset(FeatureSpecification(), (), used_selectors={CONTENT.decode(): ()})


@asynccontextmanager
async def open_slow_node(max_packet_count=1000):
    """Yield the address of a proxy that forwards max_packet_count packets on each connection."""

    async def forward_bytes(reader, writer, packet_seconds):
        for _ in range(max_packet_count):
            if not (packet := await reader.read(PACKET_SIZE)):
                break
            writer.write(packet)
            await asyncio.sleep(packet_seconds)

    async def accept_connection(client_reader, client_writer):
        reader, writer = await asyncio.open_connection(*service.address.split(":"))
        writers.extend([writer, client_writer])
        tasks.append(asyncio.create_task(forward_bytes(client_reader, writer, 0)))
        tasks.append(asyncio.create_task(forward_bytes(reader, client_writer, PACKET_SECONDS)))

    tasks, writers = [], []
    async with open_service() as service:
        replies = {AuditSplit: SPLIT_RESULT, ReadExtents: [CONTENT], FindBlobs: []}
        replies |= {GetClusterTag: "", GetDataset: DATASET, ListDatasets: {"rows": DATASET}}
        for request_type, reply in replies.items():
            service.router.add_handler(request_type, lambda _, reply=reply: asyncio.sleep(0, reply))
        proxy = await asyncio.start_server(accept_connection, "127.0.0.1", 0)
        try:
            yield f"127.0.0.1:{proxy.sockets[0].getsockname()[1]}"
        finally:
            for task in tasks:
                task.cancel()
            for resource in (*writers, proxy):
                resource.close()


async def run_audit_split(monkeypatch, max_packet_count):
    monkeypatch.setattr(worker_calls, "CALL_TIMEOUT", TIMEOUT)
    async with open_slow_node(max_packet_count) as address, open_network() as network:
        workers = [SimpleNamespace(node_id="worker-0", address=address)]
        request = AuditSplit("id", compute_digest(b""), 0, 1)
        return await worker_calls.run_operation(network, workers, request, 0.0)


@run_on_uvloop
async def test_worker_call_continues_while_its_reply_arrives(monkeypatch):
    assert await run_audit_split(monkeypatch, 1000) == SPLIT_RESULT


@run_on_uvloop
async def test_worker_call_times_out_after_its_reply_stops(monkeypatch):
    with pytest.raises(CallTimeoutError):
        await run_audit_split(monkeypatch, 10)


@run_on_uvloop
async def test_read_continues_while_its_only_reply_arrives():
    async with open_slow_node() as address, open_network() as network:
        server_set = ServerSet((ServerInfo("server-0", address, ""),), 1)
        blobs = RetryingBlobClient(network, 15.0, lambda: asyncio.sleep(0, server_set))
        blobs.server_set = server_set
        assert await blobs.get_blob(compute_digest(CONTENT), TIMEOUT) == CONTENT


async def read_from_coordinator(request, max_packet_count):
    async with open_slow_node(max_packet_count) as address:
        connection = Connection(address, None, TIMEOUT)
        try:
            return await connection.send_read(request)
        finally:
            await connection.network.close()


@run_on_uvloop
async def test_dataset_reads_continue_while_their_replies_arrive():
    reads = (read_from_coordinator(item, 1000) for item in (GetDataset("rows"), ListDatasets()))
    assert await asyncio.gather(*reads) == [DATASET, {"rows": DATASET}]


@run_on_uvloop
async def test_dataset_read_times_out_after_its_reply_stops():
    with pytest.raises(UnavailableError):
        await read_from_coordinator(GetDataset("rows"), 10)
