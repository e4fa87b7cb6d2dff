import asyncio
import contextlib
import gc
import random
import tracemalloc

import pytest
import uvloop

from dualgap import errors
from dualgap.errors import InvalidInputError, UnavailableError
from dualgap.transport import frames, listener, tcp
from dualgap.transport.addresses import parse_address
from dualgap.transport.connection import BULK_FRAMES_PER_ITERATION
from dualgap.transport.frames import CHUNK_SIZE, HEADER, MAGIC, REQUEST, encode_header
from dualgap.transport.listener import bind_socket
from tests.transport.echo_service import (
    TIMEOUT,
    AwaitRelease,
    Echo,
    EchoList,
    Fail,
    open_network,
    open_service,
    run_on_uvloop,
)


@pytest.mark.parametrize("run_loop", [uvloop.run, asyncio.run], ids=["uvloop", "asyncio"])
def test_concurrent_calls_of_all_sizes_get_their_own_replies(run_loop):
    generator = random.Random(0)
    sizes = [3_000_000, 0, 1, 70_000, *range(CHUNK_SIZE - 25, CHUNK_SIZE + 2), 9_000_000]
    contents = [generator.randbytes(size) for size in sizes]

    async def run_calls():
        async with open_service() as service, open_network() as network:
            calls = [network.call(service.address, Echo(item), TIMEOUT) for item in contents]
            assert await asyncio.gather(*calls) == contents
            assert network.sent_byte_count == service.network.received_byte_count
            assert network.received_byte_count == service.network.sent_byte_count
            assert sum(sizes) < network.sent_byte_count < 1.001 * sum(sizes)

    run_loop(run_calls())


@pytest.mark.parametrize(
    "sizes", [[], [0], [5, None], [CHUNK_SIZE - 10, 0, 1, 3 * CHUNK_SIZE, 0], [300] * 3000]
)
@run_on_uvloop
async def test_list_of_byte_strings_is_reassembled_from_its_parts(sizes):
    generator = random.Random(0)
    contents = [None if size is None else generator.randbytes(size) for size in sizes]
    async with open_service() as service, open_network() as network:
        assert await network.call(service.address, EchoList(contents), TIMEOUT) == contents


@run_on_uvloop
async def test_pings_are_sent_only_while_a_call_is_pending(monkeypatch):
    monkeypatch.setattr(tcp, "PING_INTERVAL_SECONDS", 0.01)
    async with open_service() as service, open_network() as network:
        call = asyncio.create_task(network.call(service.address, AwaitRelease(), TIMEOUT))
        await service.started.wait()
        expected_count = service.network.received_byte_count + 3 * HEADER.size
        async with asyncio.timeout(TIMEOUT):
            while service.network.received_byte_count < expected_count:
                await asyncio.sleep(0.01)
        service.released.set()
        assert await call == b""
        sent_byte_count = network.sent_byte_count
        await asyncio.sleep(0.05)
        assert network.sent_byte_count == sent_byte_count


@pytest.mark.parametrize("error_name", ["DualgapError", "NotFoundError", "DiskFullError"])
@run_on_uvloop
async def test_error_keeps_its_type(error_name):
    async with open_service() as service, open_network() as network:
        with pytest.raises(errors.DualgapError, match=r"^expected message$") as raised:
            await network.call(service.address, Fail(error_name), TIMEOUT)
        assert raised.type is getattr(errors, error_name)


@run_on_uvloop
async def test_unexpected_exception_fails_only_its_call():
    async with open_service() as service, open_network() as network:
        with pytest.raises(UnavailableError, match="Fail failed: KeyError"):
            await network.call(service.address, Fail("KeyError"), TIMEOUT)
        assert await network.call(service.address, Echo(b"a"), TIMEOUT) == b"a"


@run_on_uvloop
async def test_small_call_overtakes_a_partly_sent_large_call():
    async with open_service() as service, open_network() as network:
        request = Echo(bytes(64 << 20))
        large_call = asyncio.create_task(network.call(service.address, request, TIMEOUT))
        while network.sent_byte_count == 0:
            await asyncio.sleep(0)
        await network.call(service.address, Echo(b"a"), TIMEOUT)
        await large_call
        assert service.echoed_sizes == [1, 64 << 20]


@run_on_uvloop
async def test_one_loop_iteration_transfers_a_bounded_part_of_large_messages():
    connection_count, content = 2 * BULK_FRAMES_PER_ITERATION, bytes(30 * CHUNK_SIZE)
    async with open_service() as service, contextlib.AsyncExitStack() as stack:
        networks = [
            await stack.enter_async_context(open_network()) for _ in range(connection_count)
        ]
        request, endpoint = Echo(memoryview(content)), service.network
        calls = asyncio.gather(*(item.call(service.address, request, TIMEOUT) for item in networks))
        while not calls.done():
            received_count, sent_count = endpoint.received_byte_count, endpoint.sent_byte_count
            await asyncio.sleep(0)
            assert (
                endpoint.received_byte_count - received_count <= 2 * connection_count * CHUNK_SIZE
            )
            assert endpoint.sent_byte_count - sent_count <= connection_count * CHUNK_SIZE
        assert calls.result() == [content] * connection_count


@run_on_uvloop
async def test_expired_calls_to_a_paused_peer_release_their_memory():
    with bind_socket("127.0.0.1:0") as paused_socket:
        address = f"127.0.0.1:{paused_socket.getsockname()[1]}"
        async with open_network() as network:
            gc.disable()
            tracemalloc.start()
            try:
                for _ in range(50):
                    with pytest.raises(UnavailableError):
                        await network.call(address, Echo(bytes(4 << 20)), 0.005)
                retained_size, _ = tracemalloc.get_traced_memory()
            finally:
                tracemalloc.stop()
                gc.enable()
    assert retained_size < 20 << 20


@run_on_uvloop
async def test_connection_survives_the_cancellation_of_a_partly_sent_call():
    async with open_service() as service, open_network() as network:
        call = asyncio.create_task(network.call(service.address, Echo(bytes(64 << 20)), TIMEOUT))
        while network.sent_byte_count == 0:
            await asyncio.sleep(0)
        call.cancel()
        content = random.Random(0).randbytes(1 << 20)
        assert await network.call(service.address, Echo(content), TIMEOUT) == content
        assert service.echoed_sizes == [len(content)]


@pytest.mark.parametrize("is_local", [False, True])
@run_on_uvloop
async def test_cancelled_call_finishes_its_handler_and_sends_no_reply(is_local):
    async with open_service() as service, open_network() as network:
        if is_local:
            network.add_local_router(service.address, service.router)
        call = asyncio.create_task(network.call(service.address, AwaitRelease(10_000), TIMEOUT))
        await service.started.wait()
        call.cancel()
        await asyncio.wait([call])
        await network.call(service.address, Echo(b""), TIMEOUT)
        service.released.set()
        await service.finished.wait()
        await network.call(service.address, Echo(b""), TIMEOUT)
        assert service.network.sent_byte_count < (1 if is_local else 100)


@run_on_uvloop
async def test_pending_call_fails_when_the_peer_stops_and_the_next_call_reconnects():
    async with open_network() as network:
        async with open_service() as service:
            call = asyncio.create_task(network.call(service.address, AwaitRelease(), TIMEOUT))
            await service.started.wait()
        with pytest.raises(UnavailableError, match="lost the connection"):
            await call
        async with open_service(service.address):
            assert await network.call(service.address, Echo(b"a"), TIMEOUT) == b"a"


@run_on_uvloop
async def test_calls_beyond_the_concurrency_limit_are_refused(monkeypatch):
    monkeypatch.setattr(listener, "MAX_CONCURRENT_CALLS", 1)
    async with open_service() as service, open_network() as network:
        call = asyncio.create_task(network.call(service.address, AwaitRelease(), TIMEOUT))
        await service.started.wait()
        with pytest.raises(UnavailableError, match="pending calls"):
            await network.call(service.address, Echo(b""), TIMEOUT)
        service.released.set()
        assert await call == b""


INVALID_STREAMS = {
    b"protocol_version=9": HEADER.pack(MAGIC, 9, REQUEST, 1, 0, 0),
    b"the limit is": encode_header(REQUEST, 1, frames.MAX_MESSAGE_SIZE + 1),
    b"unknown kind": encode_header(200, 1, 0),
    b"not a new request": encode_header(frames.REPLY, 1, 0),
    b"continues no message": encode_header(REQUEST, 1, 2 * CHUNK_SIZE, CHUNK_SIZE),
    b"magic": MAGIC[:1] * HEADER.size,
    b"": bytes(100),
}


@pytest.mark.parametrize("expected_reason", INVALID_STREAMS)
@run_on_uvloop
async def test_invalid_frame_closes_only_its_connection(expected_reason):
    async with open_service() as service, open_network() as network:
        call = asyncio.create_task(network.call(service.address, AwaitRelease(), TIMEOUT))
        await service.started.wait()
        reader, writer = await asyncio.open_connection(*parse_address(service.address))
        writer.write(INVALID_STREAMS[expected_reason])
        assert expected_reason in await reader.read()
        writer.close()
        service.released.set()
        assert await call == b""


@pytest.mark.parametrize("address", ["", "host", ":1", "host:", "host:x", "host:65536"])
def test_malformed_address_is_refused(address):
    with pytest.raises(InvalidInputError, match="HOST:PORT"):
        parse_address(address)
