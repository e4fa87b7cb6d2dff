"""Processes that parse files for a client or a worker, and the requests that they serve.

Threads do not scale here: small blocks and small files release and take the GIL too often.
"""

import asyncio
import math
import os
import socket
import struct
from collections.abc import AsyncGenerator, AsyncIterator, Callable
from contextlib import AbstractAsyncContextManager, asynccontextmanager, nullcontext
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from dualgap.errors import MemoryFullError, UnavailableError
from dualgap.files.listing import FileState
from dualgap.files.locations import parse_location
from dualgap.ingest.import_planning import PartitionPlan, SourceDescription, SourceFile
from dualgap.ingest.importer import Segment
from dualgap.lake.snapshots import TableListing
from dualgap.rows.feature_presence import FeaturePresence
from dualgap.rows.packed.dictionary import SampleCounts
from dualgap.schema.specification import ReadOptions
from dualgap.storage.digests import Digest
from dualgap.transport.calls import Reply, Request
from dualgap.transport.frames import REQUEST, allocate_buffer
from dualgap.transport.messages import decode_response

# The frame kind and the length of the body. An empty body follows the last reply to a request.
HEADER = struct.Struct("<BQ")
# The memory of a parser on a large file, and what bounds that on a small one.
PARSER_BYTES, BYTES_PER_THREAD = 300e6, 120e6
MIN_PARSER_BYTES, MAX_FILE_EXPANSION = 20e6, 100
# While a request waits for memory, idle parsers end after at most this time.
MAX_IDLE_SECONDS = 0.1


class ListFiles(Request[dict[bytes, FileState]], frozen=True, tag=True):
    paths: list[bytes]
    allow_missing: bool = False
    allow_empty: bool = False


class ListTable(Request[TableListing | None], frozen=True, tag=True):
    """paths has one path. The reply is that of list_table."""

    paths: list[bytes]
    snapshot_id: int | None
    root: bytes = b""


class DescribeFiles(Request[tuple[SourceFile, SourceDescription | None]], frozen=True, tag=True):
    """There is no reply for a file among skipped_files, and no description for expired_keys.

    A file is refused unless it is still that of its entry in listed_states. If paths belong to
    a table, data_files has them, and each has a reply with a description.
    """

    paths: list[bytes]
    options: ReadOptions
    thread_count: int
    skipped_files: frozenset[SourceFile] = frozenset()
    listed_states: dict[bytes, FileState] = msgspec.field(default_factory=dict)
    expired_keys: frozenset[int] = frozenset()
    defers_chunks: bool = False
    data_files: dict[bytes, SourceFile] = msgspec.field(default_factory=dict)


class HashFile(Request[bytes], frozen=True, tag=True):
    file: SourceFile
    start: int
    stop: int
    thread_count: int


class SampleFile(Request[SampleCounts], frozen=True, tag=True):
    """Count the features and numbers of the first row_count rows from the part bound start."""

    file: SourceFile
    options: ReadOptions
    start: int
    row_count: int


class ParseResult(NamedTuple):
    """The fields of a partition that only the parser knows."""

    invalid_row_count: int
    stated_feature_count: int
    unterminated_length: int
    presence: FeaturePresence | None


class ParseFile(Request[Segment | ParseResult], frozen=True, tag=True):
    """The replies are the segments of one part, and then the result.

    dictionary is the content of the plan's. The pool omits it if the parser's last file had it.
    """

    file: SourceFile
    options: ReadOptions
    plan: PartitionPlan
    dictionary: bytes
    thread_count: int
    part_index: int


ParserRequest = ListFiles | ListTable | DescribeFiles | HashFile | SampleFile | ParseFile
ParseReplies = AsyncGenerator[Segment | ParseResult, None]


class ParserPool:
    """Forks up to process_count parsers as they are needed.

    A request runs in the context that reserve_memory returns for its estimated bytes. It has at
    most the threads that fit memory_byte_count, and is refused if one does not.
    """

    def __init__(
        self,
        process_count: int,
        fork_parser: Callable[[], socket.socket],
        reserve_memory: Callable[[float], AbstractAsyncContextManager[object]] = nullcontext,
        memory_byte_count: float = math.inf,
    ) -> None:
        self._fork_parser, self._reserve_memory = fork_parser, reserve_memory
        self._memory_byte_count = memory_byte_count
        self._max_thread_count = max(1, (memory_byte_count - PARSER_BYTES) / BYTES_PER_THREAD)
        self.process_count = process_count
        self._semaphore = asyncio.Semaphore(process_count)
        self._waiting_count = 0
        self._idle_parsers: list[tuple[socket.socket, Digest]] = []  # With their dictionaries.

    async def collect_replies(self, request: Request[Reply]) -> list[Reply]:
        return [reply async for reply in self.stream_replies(request)]

    def close(self) -> None:
        """End the idle parsers. The pool remains usable."""
        while self._idle_parsers:
            self._idle_parsers.pop()[0].close()

    async def stream_replies(self, request: Request[Reply]) -> AsyncGenerator[Reply, None]:
        try:
            directory = os.getcwdb()
        except FileNotFoundError:  # It was deleted, and absolute paths do not need it.
            directory = os.fsencode(f"/proc/{os.getpid()}/cwd")
        async with self._acquire_process(request) as sent:
            idle = self._idle_parsers
            parser, dictionary = idle.pop() if idle else (self._fork_parser(), "")
            try:
                if isinstance(sent, ParseFile):
                    is_known, dictionary = dictionary == sent.plan.dictionary, sent.plan.dictionary
                    sent = replace(sent, dictionary=b"") if is_known else sent
                body = msgspec.msgpack.encode((directory, sent))
                message = HEADER.pack(REQUEST, len(body)) + body
                await asyncio.get_running_loop().sock_sendall(parser, message)
                while True:
                    kind, length = HEADER.unpack(await _receive_bytes(parser, HEADER.size))
                    if not length:
                        break
                    yield decode_response(request, kind, await _receive_bytes(parser, length))
            except BaseException as error:
                parser.close()  # A reply may be in flight.
                if isinstance(error, ConnectionError):
                    raise UnavailableError(  # Another worker or attempt can succeed.
                        f"a parser process exited during {_format_request(request)}"
                    ) from error
                raise
            self._idle_parsers.append((parser, dictionary))

    @asynccontextmanager
    async def _acquire_process(self, request: object) -> AsyncIterator[object]:
        """Give the last parts of a queue more threads, because the other parsers become idle."""
        is_queued = self._semaphore.locked()
        self._waiting_count += 1
        try:
            await self._semaphore.acquire()
        finally:
            self._waiting_count -= 1
        try:
            if is_queued and isinstance(request, ParseFile) and request.part_index:
                later_count = request.plan.source.part_count - request.part_index - 1
                share = round(self.process_count / (1 + max(later_count, self._waiting_count)))
                request = replace(request, thread_count=max(request.thread_count, share))
            if isinstance(request, ParseFile) and request.thread_count > self._max_thread_count:
                request = replace(request, thread_count=int(self._max_thread_count))
            byte_count, max_byte_count = _estimate_parser_bytes(request)
            if byte_count > self._memory_byte_count:
                raise MemoryFullError(
                    f"a parser needs {byte_count / 1e9:.2f} GB of memory beside the worker's "
                    f"process, which leaves {self._memory_byte_count / 1e9:.2f} GB; give the "
                    "worker more, or import without --on-workers"
                )
            async with self._await_memory(min(max_byte_count, self._memory_byte_count)):
                yield request
        finally:
            self._semaphore.release()

    @asynccontextmanager
    async def _await_memory(self, byte_count: float) -> AsyncIterator[None]:
        """End the idle parsers during the wait, because no reservation covers their memory."""

        timer: asyncio.TimerHandle

        def close_idle_parsers() -> None:
            nonlocal timer
            self.close()
            timer = loop.call_later(MAX_IDLE_SECONDS, close_idle_parsers)

        loop = asyncio.get_running_loop()
        timer = loop.call_later(MAX_IDLE_SECONDS, close_idle_parsers)
        try:
            async with self._reserve_memory(byte_count):
                timer.cancel()
                yield
        finally:
            timer.cancel()


def _estimate_parser_bytes(request: object) -> tuple[float, float]:
    """Return the bytes without and with crosses of lists, which the file size does not bound."""
    if not isinstance(request, ParseFile | SampleFile):
        return MIN_PARSER_BYTES, MIN_PARSER_BYTES
    thread_count = request.thread_count if isinstance(request, ParseFile) else 1
    limit = PARSER_BYTES + BYTES_PER_THREAD * thread_count
    byte_count = min(MIN_PARSER_BYTES + MAX_FILE_EXPANSION * request.file.byte_count, limit)
    specification = request.options.dataset_specification
    hashing = specification.hashing if specification else None
    has_crosses = request.options.crosses or (hashing and hashing.crosses)
    return byte_count, limit if has_crosses else byte_count


def _format_request(request: Request[Reply]) -> str:
    """Omit the queries of URIs, which may contain tokens."""
    assert isinstance(request, ParserRequest)
    paths: list[bytes] | list[str] = (
        [request.file.name]
        if isinstance(request, HashFile | SampleFile | ParseFile)
        else request.paths
    )
    names = ", ".join(str(parse_location(os.fsdecode(path))) for path in paths)
    return f"{type(request).__name__} of {names}"


async def _receive_bytes(connection: socket.socket, byte_count: int) -> memoryview:
    """Receive in place; an asyncio stream would copy each segment twice more."""
    buffer = remainder = allocate_buffer(byte_count)
    while remainder:
        received_count = await asyncio.get_running_loop().sock_recv_into(connection, remainder)
        if received_count == 0:
            raise ConnectionResetError
        remainder = remainder[received_count:]
    return buffer
