"""A node that serves a few test requests on a loopback port."""

import asyncio
import functools
from contextlib import asynccontextmanager

import uvloop
from aiohttp import web

from dualgap import errors
from dualgap.transport.calls import Access, Request, Router
from dualgap.transport.http import create_application, require_access, run_application
from dualgap.transport.listener import bind_socket, open_listener
from dualgap.transport.tcp import TcpNetwork

TIMEOUT = 60.0


class Echo(Request[bytes], frozen=True):
    content: memoryview


class EchoList(Request[list[bytes | None]], frozen=True):
    contents: list[bytes | None]


class Fail(Request[None], frozen=True):
    error_name: str


class AwaitRelease(Request[bytes], frozen=True):
    reply_size: int = 0


class EchoService:
    def __init__(self, address, tls):
        self.address = address
        self.network = TcpNetwork(tls)
        self.echoed_sizes = []
        self.started = asyncio.Event()
        self.released = asyncio.Event()
        self.finished = asyncio.Event()
        self.router = Router()
        self.router.add_handler(Echo, self.echo_content, Access.READER)
        self.router.add_handler(EchoList, self.echo_list)
        self.router.add_handler(Fail, self.raise_error, Access.OPERATOR)
        self.router.add_handler(AwaitRelease, self.await_release)

    async def echo_content(self, request):
        self.echoed_sizes.append(len(request.content))
        return request.content

    async def echo_list(self, request):
        return request.contents

    async def raise_error(self, request):
        raise getattr(errors, request.error_name, KeyError)("expected message")

    async def await_release(self, request):
        self.started.set()
        await self.released.wait()
        self.finished.set()
        return bytes(request.reply_size)


async def get_model(request):
    if request.match_info["name"] != "clicks":
        raise errors.NotFoundError("unknown model")
    return web.json_response({"version": 1})


async def submit_job(request):
    require_access(request, Access.OPERATOR)
    return web.json_response(await request.json())


@asynccontextmanager
async def open_service(address="127.0.0.1:0", tls=None):
    listening_socket = bind_socket(address)
    service = EchoService(f"127.0.0.1:{listening_socket.getsockname()[1]}", tls)
    application = create_application("coordinator.test:1")
    application.add_routes([web.get("/models/{name}", get_model), web.post("/jobs", submit_job)])
    async with (
        run_application(application) as create_http_protocol,
        open_listener(listening_socket, service.network, service.router, create_http_protocol),
    ):
        yield service
    await service.network.close()


@asynccontextmanager
async def open_network(tls=None):
    network = TcpNetwork(tls)
    try:
        yield network
    finally:
        await network.close()


def run_on_uvloop(test):
    @functools.wraps(test)
    def run_test(*args, **kwargs):
        uvloop.run(test(*args, **kwargs))

    return run_test
