"""Processes that parse files for a client.

Threads do not scale here: small blocks and small files release and take the GIL too often. The
pools of multiprocessing are not used because they run a caller's main module again, or else fork a
process that has threads.
"""

import asyncio
import atexit
import os
import selectors
import socket
import threading
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from typing import cast

from dualgap.client.parser_messages import HEADER, ChangeDirectory
from dualgap.cluster.child_processes import ChildProcess, start_module
from dualgap.data.locations import AnyLocation
from dualgap.errors import DualgapError
from dualgap.transport.calls import Reply, Request
from dualgap.transport.frames import REQUEST, allocate_buffer
from dualgap.transport.messages import decode_response, encode_request

SOCKET_BUFFER_BYTES = 2**22


class ForkServer:
    """Runs parser_process.py from its first use until this process exits."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._control: socket.socket | None = None
        self._process: ChildProcess | None = None

    def start_process(self, sample_path: AnyLocation | None = None) -> socket.socket:
        """Return the control socket, without waiting until the server has loaded its code.

        A new server also loads the reader for the format of sample_path.
        """
        with self._lock:
            if self._control and self._process and _is_closed_by_peer(self._control):
                self._process.wait()
                self._control.close()
                self._control = None
            if self._control is None:
                arguments = [] if sample_path is None else [str(sample_path)]
                control, remote = socket.socketpair()
                with remote, open(os.devnull, "wb") as null_file:
                    streams = remote.fileno(), null_file.fileno(), None
                    self._process = start_module(
                        "dualgap.client.parser_process", arguments, streams
                    )
                self._control = control
                atexit.register(control.close)
            return self._control

    def fork_parser(self) -> socket.socket:
        connection, remote = socket.socketpair()
        connection.setblocking(False)
        with remote:
            remote.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, SOCKET_BUFFER_BYTES)
            socket.send_fds(self.start_process(), [b"\0"], [remote.fileno()])
        return connection


def _is_closed_by_peer(control: socket.socket) -> bool:
    """The fork server never writes, so its socket is readable only after it has exited."""
    with selectors.DefaultSelector() as selector:
        selector.register(control, selectors.EVENT_READ)
        return bool(selector.select(0))


fork_server = ForkServer()


class Parser:
    def __init__(self, connection: socket.socket) -> None:
        self._connection = connection
        self._loop = asyncio.get_running_loop()

    async def send_request(self, request: Request[Reply]) -> Reply:
        body = encode_request(request)
        try:
            await self._loop.sock_sendall(self._connection, HEADER.pack(REQUEST, len(body)) + body)
            kind, length = HEADER.unpack(await self._receive_bytes(HEADER.size))
            response = await self._receive_bytes(length)
        except (ConnectionError, EOFError) as error:
            raise DualgapError(f"a parser process exited during {request}") from error
        return cast(Reply, decode_response(request, kind, response))

    def close(self) -> None:
        self._connection.close()

    async def _receive_bytes(self, byte_count: int) -> memoryview:
        """Receive in place; an asyncio stream would copy each segment twice more."""
        buffer = remainder = allocate_buffer(byte_count)
        while remainder:
            received_count = await self._loop.sock_recv_into(self._connection, remainder)
            if received_count == 0:
                raise EOFError
            remainder = remainder[received_count:]
        return buffer


class ParserPool:
    """Forks up to process_count parsers as they are needed."""

    def __init__(self, process_count: int) -> None:
        self.process_count = process_count
        self._semaphore = asyncio.Semaphore(process_count)
        self._idle_parsers: list[Parser] = []

    @asynccontextmanager
    async def acquire_parser(self) -> AsyncIterator[Parser]:
        """After an exception the parser is discarded, because a reply may be in flight."""
        async with self._semaphore:
            is_new = not self._idle_parsers
            parser = Parser(fork_server.fork_parser()) if is_new else self._idle_parsers.pop()
            try:
                if is_new:
                    await parser.send_request(ChangeDirectory(os.getcwdb()))
                yield parser
            except BaseException:
                parser.close()
                raise
            self._idle_parsers.append(parser)

    def close(self) -> None:
        while self._idle_parsers:
            self._idle_parsers.pop().close()
