"""Processes that parse files for a client or a worker.

Threads do not scale here: small blocks and small files release and take the GIL too often.
"""

import asyncio
import os
import socket
from collections.abc import AsyncGenerator, AsyncIterator, Callable
from contextlib import asynccontextmanager
from typing import cast

from dualgap.errors import DualgapError
from dualgap.ingest.importer import Segment
from dualgap.ingest.parser_messages import HEADER, ChangeDirectory, OpenFile, ReadSegments
from dualgap.transport.calls import Reply, Request
from dualgap.transport.frames import REQUEST, allocate_buffer
from dualgap.transport.messages import decode_response, encode_request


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

    def __init__(self, process_count: int, fork_parser: Callable[[], socket.socket]) -> None:
        self._fork_parser = fork_parser
        self.process_count = process_count
        self._semaphore = asyncio.Semaphore(process_count)
        self._idle_parsers: list[Parser] = []

    @asynccontextmanager
    async def acquire_parser(self) -> AsyncIterator[Parser]:
        """After an exception the parser is discarded, because a reply may be in flight."""
        async with self._semaphore:
            is_new = not self._idle_parsers
            parser = Parser(self._fork_parser()) if is_new else self._idle_parsers.pop()
            try:
                if is_new:
                    await parser.send_request(ChangeDirectory(os.getcwdb()))
                yield parser
            except BaseException:
                parser.close()
                raise
            self._idle_parsers.append(parser)

    async def parse_file(
        self, request: OpenFile, report_invalid_count: Callable[[int], None]
    ) -> AsyncGenerator[Segment, None]:
        async with self.acquire_parser() as parser:
            batch = await parser.send_request(request)
            while not batch.is_last:
                for segment in batch.segments:
                    yield segment
                batch = await parser.send_request(ReadSegments())
        report_invalid_count(batch.invalid_row_count)
        for segment in batch.segments:
            yield segment

    def close(self) -> None:
        """End the idle parsers. The pool remains usable."""
        while self._idle_parsers:
            self._idle_parsers.pop().close()
