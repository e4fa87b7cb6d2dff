"""Resets during a handshake, renewed credentials, stalled downloads and descriptor limits."""

import asyncio
import contextlib
import resource
import shutil
import socket
import weakref
from types import SimpleNamespace

import pytest

from dualgap.client.session.connection import Connection
from dualgap.client.session.loop_thread import LoopThread
from dualgap.cluster.certificates import create_certificates
from dualgap.errors import UnavailableError
from dualgap.server import http as server_http
from dualgap.server.model_files import ModelFile
from dualgap.transport import tcp
from dualgap.transport.calls import Router
from dualgap.transport.http import create_application, run_application
from dualgap.transport.listener import bind_socket, open_listener
from dualgap.transport.tls import load_tls
from tests.transport.echo_service import (
    TIMEOUT,
    AwaitRelease,
    Echo,
    open_network,
    open_service,
    run_on_uvloop,
)


def test_reset_before_the_handshake_logs_nothing(tmp_path, monkeypatch, caplog):
    def reset_connection(transport, timeout):
        transport.abort()  # As if the loop had read a reset before the connecting task resumed.

    create_certificates(tmp_path)
    network = tcp.TcpNetwork(load_tls(tmp_path))
    monkeypatch.setattr(tcp, "configure_transport", reset_connection)
    with (
        bind_socket("127.0.0.1:0") as listener,
        contextlib.closing(LoopThread(network.close)) as loop,
    ):
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        with pytest.raises(UnavailableError, match="connect"):
            loop.run_coroutine(network.call(address, Echo(b""), TIMEOUT))
    assert not [record for record in caplog.records if "SSL" in record.getMessage()]


@run_on_uvloop
async def test_caller_loads_a_renewed_credential(tmp_path):
    for name in "old", "new":
        create_certificates(tmp_path / name)
    async with (
        open_network(load_tls(tmp_path / "old/reader")) as network,
        open_service(tls=load_tls(tmp_path / "new")) as service,
    ):
        shutil.rmtree(tmp_path / "old")
        with pytest.raises(UnavailableError, match="certificate"):
            await network.call(service.address, Echo(b"1"), TIMEOUT)
        shutil.copytree(tmp_path / "new", tmp_path / "old")
        with contextlib.suppress(UnavailableError):
            await network.call(service.address, Echo(b"2"), TIMEOUT)
        assert await network.call(service.address, Echo(b"3"), TIMEOUT) == b"3"


@run_on_uvloop
async def test_stalled_download_releases_its_file(monkeypatch):
    released = asyncio.Event()

    @contextlib.asynccontextmanager
    async def open_file(model, selector, file_format):
        content = memoryview(bytes(2**27))
        weakref.finalize(content, released.set)
        chunks = (chunk for chunk in [content])
        del content
        yield ModelFile(chunks, 2**27, "digest")

    monkeypatch.setattr(server_http, "STALL_TIMEOUT_SECONDS", 1, raising=False)
    application = create_application("localhost:1")
    server_http.add_routes(
        application, SimpleNamespace(model_files=SimpleNamespace(open_file=open_file))
    )
    listener = bind_socket("127.0.0.1:0")
    async with (
        open_network() as network,
        run_application(application) as create_protocol,
        open_listener(listener, network, Router(), create_protocol),
    ):
        with socket.create_connection(listener.getsockname()) as reader:
            reader.sendall(
                b"GET /v1/models/m/versions/1/weights HTTP/1.1\r\nHost: localhost\r\n\r\n"
            )
            assert await asyncio.wait_for(released.wait(), 30)


def test_client_raises_its_soft_descriptor_limit():
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1] - 1, limits[1]))
    try:
        Connection("127.0.0.1:1", None, None)
        assert resource.getrlimit(resource.RLIMIT_NOFILE)[0] == limits[1]
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)


@run_on_uvloop
async def test_closed_network_opens_no_connection():
    """A hedged read fails over when its node exits. Its new call would outlive the event loop,
    and cancelling it would then write to a closed transport.
    """

    async def call_replicas():
        with contextlib.suppress(UnavailableError):
            await network.call(service.address, AwaitRelease(), TIMEOUT)
        await network.open_connection(service.address, TIMEOUT)
        await network.call(service.address, Echo(b"1"), TIMEOUT)

    async with open_service() as service, open_network() as network:
        read = asyncio.create_task(call_replicas())
        await service.started.wait()
        await network.close()
        with pytest.raises(UnavailableError, match="the network was closed"):
            await read
        assert not service.echoed_sizes
