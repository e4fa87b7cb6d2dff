"""A connection that stays open and delivers nothing, as behind a proxy that has lost its peer."""

import asyncio

import pytest

from dualgap.errors import CallTimeoutError
from dualgap.transport import tcp
from tests.transport.echo_service import (
    TIMEOUT,
    AwaitRelease,
    Echo,
    open_network,
    open_service,
    run_on_uvloop,
)


@pytest.fixture(autouse=True)
def shorten_stall(monkeypatch):
    monkeypatch.setattr(tcp, "STALL_SECONDS", 0.15, raising=False)


@run_on_uvloop
async def test_stalled_connection_is_replaced():
    async with open_service() as service, open_network() as network:
        await network.call(service.address, Echo(b"first"), TIMEOUT)
        connection = network._connections[service.address]
        connection._transport.pause_reading()
        for _ in range(2):
            with pytest.raises(CallTimeoutError):
                await network.call(service.address, AwaitRelease(), 0.1)
        assert await network.call(service.address, Echo(b"second"), TIMEOUT) == b"second"
        assert connection.is_closed


@run_on_uvloop
async def test_pending_call_of_a_replaced_connection_gets_its_reply():
    async with open_service() as service, open_network() as network:
        pending = asyncio.create_task(network.call(service.address, AwaitRelease(1), TIMEOUT))
        await service.started.wait()
        with pytest.raises(CallTimeoutError):
            await network.call(service.address, AwaitRelease(), 0.2)
        assert await network.call(service.address, Echo(b"next"), TIMEOUT) == b"next"
        service.released.set()
        assert await pending == bytes(1)
