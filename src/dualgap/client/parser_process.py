"""The fork server of the parser processes: `python -m dualgap.client.parser_process`.

Standard input is a socket. For each descriptor that arrives on it, a child serves the requests of
parser_messages.py on that descriptor. Every process exits when the client closes its socket.
"""

import asyncio
import contextlib
import gc
import os
import signal
import socket
import sys
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import numpy as np

from dualgap.client import parser_messages as messages
from dualgap.client.parser_messages import HEADER
from dualgap.cluster.process_setup import configure_allocator, hide_blas
from dualgap.data.blocks import encode_block
from dualgap.data.normalization import normalize_rows
from dualgap.data.readers import list_partition_files
from dualgap.node.importer import Segment
from dualgap.node.source_files import describe_file, encode_file, inspect_file
from dualgap.protocol.import_planning import SourceDescription, SourceFile
from dualgap.transport.calls import Access, Router
from dualgap.transport.messages import serve_request

MAX_REUSED_ARRAY_BYTES = 2**25
MAX_FREE_HEAP_BYTES = 2**27


class _Parser:
    """Handlers block, because a parser serves one request at a time."""

    def __init__(self) -> None:
        self._segments: Iterator[Segment] = iter(())
        self._executor = ThreadPoolExecutor(1)
        self._next_segment: Future[Segment | None] = Future()
        self._router = Router()
        self._router.add_handler(messages.ChangeDirectory, self._change_directory)
        self._router.add_handler(messages.ListFiles, self._list_files)
        self._router.add_handler(messages.DescribeFile, self._describe_file)
        self._router.add_handler(messages.OpenFile, self._open_file)
        self._router.add_handler(messages.ReadSegment, self._read_segment)

    async def serve_requests(self, connection: socket.socket) -> None:
        with connection.makefile("rb") as stream:
            while len(header := stream.read(HEADER.size)) == HEADER.size:
                request = stream.read(HEADER.unpack(header)[1])
                kind, body = await serve_request(self._router, request, Access.NODE)
                connection.sendall(HEADER.pack(kind, len(body)))
                connection.sendall(body)

    async def _change_directory(self, request: messages.ChangeDirectory) -> None:
        os.chdir(request.path)

    async def _list_files(self, request: messages.ListFiles) -> list[SourceFile]:
        paths = list_partition_files([Path(os.fsdecode(path)) for path in request.paths])
        return [inspect_file(path, str(path)) for path in paths]

    async def _describe_file(self, request: messages.DescribeFile) -> SourceDescription:
        return describe_file(Path(request.file.name), request.file.name, request.options)

    async def _open_file(self, request: messages.OpenFile) -> None:
        file = request.file
        self._segments = encode_file(
            Path(file.name), file, request.options, request.rows_per_block, request.thread_count
        )
        self._prefetch_segment()

    async def _read_segment(self, request: messages.ReadSegment) -> Segment | None:
        segment = self._next_segment.result()
        self._prefetch_segment()
        return segment

    def _prefetch_segment(self) -> None:
        """Keep the file's threads busy while a reply is sent."""
        segments = self._segments
        self._next_segment = self._executor.submit(lambda: next(segments, None))


def run_fork_server() -> None:
    # The first kernel call initializes Numba, which children then inherit.
    offsets, indices = np.arange(2), np.zeros(1, np.int32)
    encode_block(normalize_rows(offsets, indices, np.ones(1), np.ones(1), None)[0])
    parser = _Parser()
    gc.freeze()
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)  # The kernel reaps the children.
    control = socket.socket(fileno=sys.stdin.fileno())
    while descriptors := socket.recv_fds(control, 1, 1)[1]:
        with socket.socket(fileno=descriptors[0]) as connection:
            if os.fork() == 0:
                control.close()
                with contextlib.suppress(ConnectionError):
                    asyncio.run(parser.serve_requests(connection))
                return


if __name__ == "__main__":
    configure_allocator(MAX_REUSED_ARRAY_BYTES, MAX_FREE_HEAP_BYTES)
    with hide_blas():
        run_fork_server()
    os._exit(0)  # The client's standard error stays open until every process has exited.
