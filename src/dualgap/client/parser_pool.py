"""Processes that parse files for a client.

Threads do not scale here: small blocks and small files release and take the GIL too often. The
pools of multiprocessing are not used because they run a caller's main module again, or else fork a
process that has threads.
"""

import asyncio
import os
import socket
import subprocess
import sys
import threading
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from typing import cast

from dualgap.client.parser_messages import HEADER, ChangeDirectory
from dualgap.cluster.settings import NODE_ENVIRONMENT
from dualgap.errors import DualgapError
from dualgap.transport.calls import Reply, Request
from dualgap.transport.frames import REQUEST
from dualgap.transport.messages import decode_response, encode_request

STREAM_BUFFER_BYTES = 2**26


class ForkServer:
    """Runs parser_process.py from its first use until this process exits."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._control: socket.socket | None = None

    def start_process(self) -> socket.socket:
        """Return the control socket, without waiting until the server has loaded its code."""
        with self._lock:
            if self._control is None:
                control, remote = socket.socketpair()
                import_path = {"PYTHONPATH": os.pathsep.join(map(os.path.abspath, sys.path))}
                with remote:
                    process = subprocess.Popen(
                        [sys.executable, "-P", "-m", "dualgap.client.parser_process"],
                        stdin=remote.fileno(),
                        stdout=subprocess.DEVNULL,
                        env=os.environ | NODE_ENVIRONMENT | import_path,
                        start_new_session=True,  # Ctrl-C must interrupt only the client.
                    )
                self._control = control
                threading.Thread(target=self._reap_process, args=[process], daemon=True).start()
            return self._control

    def fork_parser(self) -> socket.socket:
        connection, remote = socket.socketpair()
        with remote:
            socket.send_fds(self.start_process(), [b"\0"], [remote.fileno()])
        return connection

    def _reap_process(self, process: subprocess.Popen[bytes]) -> None:
        process.wait()
        with self._lock:
            assert self._control is not None
            self._control.close()
            self._control = None


fork_server = ForkServer()


class Parser:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader = reader
        self._writer = writer

    async def send_request(self, request: Request[Reply]) -> Reply:
        body = encode_request(request)
        try:
            self._writer.write(HEADER.pack(REQUEST, len(body)) + body)
            kind, length = HEADER.unpack(await self._reader.readexactly(HEADER.size))
            body = await self._reader.readexactly(length)
        except (ConnectionError, EOFError) as error:
            raise DualgapError(f"a parser process exited during {request}") from error
        return cast(Reply, decode_response(request, kind, body))

    def close(self) -> None:
        self._writer.close()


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
            if self._idle_parsers:
                parser = self._idle_parsers.pop()
            else:
                connection = fork_server.fork_parser()
                streams = asyncio.open_unix_connection(sock=connection, limit=STREAM_BUFFER_BYTES)
                parser = Parser(*await streams)
            try:
                await parser.send_request(ChangeDirectory(os.getcwdb()))
                yield parser
            except BaseException:
                parser.close()
                raise
            self._idle_parsers.append(parser)

    async def close(self) -> None:
        while self._idle_parsers:
            self._idle_parsers.pop().close()
