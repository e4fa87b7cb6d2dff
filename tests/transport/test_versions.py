"""Peers with another protocol version."""

import asyncio

import pytest

from dualgap.client.session.connection import Connection
from dualgap.errors import FormatVersionError, OutdatedProgramError, ProtocolVersionError
from dualgap.protocol.api import GetClusterTag
from dualgap.transport.addresses import parse_address
from dualgap.transport.frames import ERROR, HEADER, REPLY, REQUEST, encode_header
from dualgap.transport.messages import encode_request
from dualgap.transport.versions import PROTOCOL_VERSION, READER_PROTOCOL_VERSIONS
from tests.transport.echo_service import TIMEOUT, Echo, open_network, open_service, run_on_uvloop


async def start_peer(version):
    async def refuse_connection(reader, writer):
        writer.write(encode_header(ERROR, 0, 0, version=version))
        await reader.read()
        writer.close()

    server = await asyncio.start_server(refuse_connection, "127.0.0.1")
    return server, f"127.0.0.1:{server.sockets[0].getsockname()[1]}"


async def get_cluster_tag(request):
    return "tag"


@pytest.mark.parametrize(
    ("version", "error_type", "message"),
    [
        (PROTOCOL_VERSION - 1, ProtocolVersionError, "the cluster must be upgraded"),
        (PROTOCOL_VERSION + 1, OutdatedProgramError, "this program must be upgraded"),
    ],
)
@run_on_uvloop
async def test_caller_names_the_side_that_must_be_upgraded(version, error_type, message):
    server, address = await start_peer(version)
    async with server, open_network() as network:
        with pytest.raises(error_type, match=f"{message}.*protocol_version={version}"):
            await network.call(address, Echo(b""), TIMEOUT)


@pytest.mark.parametrize(
    ("version", "request_", "expected_version", "expected_kind"),
    [
        (1, GetClusterTag(), PROTOCOL_VERSION, ERROR),
        *((version, GetClusterTag(), version, REPLY) for version in READER_PROTOCOL_VERSIONS),
        *((version, Echo(b""), version, ERROR) for version in READER_PROTOCOL_VERSIONS),
        (PROTOCOL_VERSION, GetClusterTag(), PROTOCOL_VERSION, REPLY),
        (PROTOCOL_VERSION + 1, Echo(b""), PROTOCOL_VERSION, ERROR),
    ],
)
@run_on_uvloop
async def test_node_serves_only_reader_requests_of_another_version(
    version, request_, expected_version, expected_kind
):
    body = encode_request(request_)
    async with open_service() as service:
        service.router.add_handler(GetClusterTag, get_cluster_tag)
        reader, writer = await asyncio.open_connection(*parse_address(service.address))
        header = encode_header(REQUEST, 1, len(body), version=version)
        for part in (header[:1], header[1:2], header[2:] + body):
            await asyncio.sleep(0.01)
            writer.write(part)
        _, reply_version, kind, *_ = HEADER.unpack(await reader.readexactly(HEADER.size))
        writer.close()
        assert (reply_version, kind, service.echoed_sizes) == (expected_version, expected_kind, [])


@run_on_uvloop
async def test_client_fails_over_from_an_outdated_coordinator():
    server, address = await start_peer(PROTOCOL_VERSION - 1)
    async with server, open_service() as service:
        service.router.add_handler(GetClusterTag, get_cluster_tag)
        connection = Connection([address, service.address], None, TIMEOUT)
        try:
            assert await connection.send_read(GetClusterTag()) == "tag"
        finally:
            await connection.network.close()


@pytest.mark.parametrize("version", [PROTOCOL_VERSION - 1, PROTOCOL_VERSION + 1])
@run_on_uvloop
async def test_client_does_not_retry_another_version(version):
    server, address = await start_peer(version)
    async with server, asyncio.timeout(TIMEOUT):
        connection = Connection(address, None, 10 * TIMEOUT)
        with pytest.raises(FormatVersionError, match="must be upgraded"):
            await connection.send_read(GetClusterTag())
        await connection.network.close()
