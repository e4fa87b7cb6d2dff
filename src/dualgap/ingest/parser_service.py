"""Serves the requests of parser_messages.py in a parser process."""

import os
import socket
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor

import numpy as np

from dualgap.data.locations import Location, format_location, parse_location
from dualgap.data.normalization import normalize_rows
from dualgap.data.readers import list_partition_files
from dualgap.ingest import parser_messages as messages
from dualgap.ingest.importer import Segment
from dualgap.ingest.parser_messages import HEADER, SegmentBatch
from dualgap.ingest.segments import MAX_SEGMENT_BYTES
from dualgap.ingest.source_files import describe_file, encode_file, inspect_file
from dualgap.protocol.import_planning import SourceDescription, SourceFile
from dualgap.transport.calls import Access, Router
from dualgap.transport.messages import serve_request


class ParserService:
    """Handlers block, because a parser serves one request at a time."""

    def __init__(self) -> None:
        self._segments: Iterator[Segment] = iter(())
        self._invalid_counts: list[int] = []
        self._executor = ThreadPoolExecutor(1)
        self._next_batch: Future[SegmentBatch] = Future()
        self._router = Router()
        self._router.add_handler(messages.ChangeDirectory, self._change_directory)
        self._router.add_handler(messages.ListFiles, self._list_files)
        self._router.add_handler(messages.DescribeFiles, self._describe_files)
        self._router.add_handler(messages.OpenFile, self._open_file)
        self._router.add_handler(messages.ReadSegments, self._read_segments)

    async def serve_requests(self, connection: socket.socket) -> None:
        with connection.makefile("rb") as stream:
            while len(header := stream.read(HEADER.size)) == HEADER.size:
                request = stream.read(HEADER.unpack(header)[1])
                kind, body = await serve_request(self._router, request, Access.NODE)
                connection.sendall(HEADER.pack(kind, len(body)))
                connection.sendall(body)

    async def _change_directory(self, request: messages.ChangeDirectory) -> None:
        os.chdir(request.path)

    async def _list_files(self, request: messages.ListFiles) -> list[bytes]:
        files = list_partition_files(_decode_paths(request.paths))
        return [os.fsencode(format_location(file)) for file in files]

    async def _describe_files(
        self, request: messages.DescribeFiles
    ) -> list[tuple[SourceFile, SourceDescription]]:
        return [
            (
                inspect_file(path, format_location(path)),
                describe_file(path, str(path), request.options),
            )
            for path in _decode_paths(request.paths)
        ]

    async def _open_file(self, request: messages.OpenFile) -> SegmentBatch:
        self._invalid_counts = []
        self._segments = encode_file(
            parse_location(request.file.name),
            request.file,
            request.options,
            request.rows_per_block,
            request.thread_count,
            self._invalid_counts.append,
        )
        return self._prefetch_after(_read_batch(self._segments))

    async def _read_segments(self, request: messages.ReadSegments) -> SegmentBatch:
        return self._prefetch_after(self._next_batch.result())

    def _prefetch_after(self, batch: SegmentBatch) -> SegmentBatch:
        """Keep the file's threads busy while batch is sent."""
        if batch.is_last:
            return SegmentBatch(batch.segments, True, sum(self._invalid_counts))
        self._next_batch = self._executor.submit(_read_batch, self._segments)
        return batch


def _read_batch(segments: Iterator[Segment]) -> SegmentBatch:
    """Stop at a large segment, which is unlikely to be the last."""
    batch = []
    for segment in segments:
        batch.append(segment)
        if 2 * len(segment.content) > MAX_SEGMENT_BYTES:
            return SegmentBatch(batch, is_last=False)
    return SegmentBatch(batch, is_last=True)


def _decode_paths(paths: list[bytes]) -> list[Location]:
    return [parse_location(os.fsdecode(path)) for path in paths]


def load_kernels() -> None:
    """Initialize Numba and load the kernel that sorts indices, for children to inherit."""
    normalize_rows(np.array([0, 2]), np.array([1, 0]), np.ones(2), np.ones(1))
