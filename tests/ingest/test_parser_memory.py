"""A worker's parsers reserve their memory, and have only the threads that fit."""

import asyncio
import contextlib
import re
import socket
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from dualgap.cluster.fork_server import ForkServer
from dualgap.errors import MemoryFullError
from dualgap.ingest.import_planning import SourceFile
from dualgap.ingest.parser_pool import (
    BYTES_PER_THREAD,
    HEADER,
    PARSER_BYTES,
    ListFiles,
    ParseFile,
    ParserPool,
    SampleFile,
)
from dualgap.ingest.source_files import inspect_file
from dualgap.schema.specification import ReadOptions
from dualgap.transport.frames import REPLY
from dualgap.worker import import_directory
from tests.known_issues import KnownIssueError, mark_known_issue


def list_reservations(file_byte_count, memory_byte_count, **options):
    class ForkedError(Exception):
        pass

    def reserve_memory(byte_count):
        sizes.append(byte_count)
        return contextlib.nullcontext()

    def fork_parser():
        raise ForkedError

    sizes, pool = [], ParserPool(8, fork_parser, reserve_memory, memory_byte_count)
    file = SourceFile("file", file_byte_count, "")
    request = ParseFile(file, ReadOptions(**options), None, b"", 8, 0)
    with pytest.raises(ForkedError):
        asyncio.run(pool.collect_replies(request))
    return sizes


@pytest.mark.parametrize(("capacity", "thread_count"), [(1, 1), (2.5, 2), (100, 8)])
def test_parser_has_the_threads_that_fit(capacity, thread_count):
    sizes = list_reservations(10**9, PARSER_BYTES + capacity * BYTES_PER_THREAD)
    assert sizes == [PARSER_BYTES + thread_count * BYTES_PER_THREAD]


def test_small_worker_parses_only_small_files():
    assert list_reservations(10**6, 2e8)[0] <= 2e8
    with pytest.raises(MemoryFullError, match="import without --on-workers"):
        list_reservations(10**9, 2e8)


@pytest.mark.parametrize("memory_byte_count", [2e8, 1e10])
@pytest.mark.parametrize("is_stored", [False, True])
def test_small_file_with_crosses_reserves_a_full_parser(memory_byte_count, is_stored):
    options = {"crosses": (("a", "b"),)}
    if is_stored:
        options = {"dataset_specification": SimpleNamespace(hashing=SimpleNamespace(**options))}
    expected = min(memory_byte_count, PARSER_BYTES + 8 * BYTES_PER_THREAD)
    assert list_reservations(10**6, memory_byte_count, **options) == [expected]


def test_idle_parser_ends_while_a_request_waits_for_memory():
    def fork_parser():
        connection, remote = socket.socketpair()
        connection.setblocking(False)
        remote.sendall(HEADER.pack(REPLY, 0))
        connections.append(stack.enter_context(connection))
        stack.enter_context(remote)
        return connection

    async def run_requests():
        memory = asyncio.Lock()
        pool = ParserPool(1, fork_parser, lambda _: memory)
        await pool.collect_replies(ListFiles([]))
        async with memory:
            task = asyncio.create_task(pool.collect_replies(ListFiles([])))
            await asyncio.sleep(0.01)  # The request starts its timer.
            await asyncio.sleep(0.5)
            assert connections[0].fileno() == -1
        await task
        await asyncio.sleep(0.5)
        assert connections[1].fileno() != -1

    with contextlib.ExitStack() as stack:
        connections = []
        asyncio.run(run_requests())


@pytest.mark.parametrize(("heap_byte_count", "is_trimmed"), [(1e8, False), (0.99e9, True)])
def test_worker_returns_the_free_heap_that_a_parser_needs(monkeypatch, heap_byte_count, is_trimmed):
    context = mock.Mock(import_directory=None, memory_byte_count=1e9, thread_count=1)
    context.fork_parser.side_effect = ChildProcessError
    monkeypatch.setattr(import_directory, "get_anonymous_bytes", lambda: heap_byte_count)
    monkeypatch.setattr(import_directory, "trim_heap", trim_heap := mock.Mock())
    directory = import_directory.ImportDirectory(context, mock.Mock())
    with directory._use_pool() as pool, pytest.raises(ChildProcessError):
        asyncio.run(pool.collect_replies(ListFiles([])))
    assert trim_heap.called == is_trimmed


@mark_known_issue("small-files-with-crosses-kill-a-worker")
def test_cross_of_long_lists_fits_a_small_worker_or_is_refused(tmp_path):
    def read_peak_bytes(process):
        status = Path(f"/proc/{process.pid}/status").read_text()
        return 1024 * int(re.search(r"VmHWM:\s*(\d+)", status)[1])

    path, row_count, memory_byte_count = tmp_path / "rows.parquet", 1000, 1e8
    lists = np.random.default_rng(0).integers(0, 3000, (2, row_count, 100)).tolist()
    pq.write_table(pa.table({"a": lists[0], "b": lists[1], "label": [1] * row_count}), path)
    options, server = ReadOptions(crosses=(("a", "b"),)), ForkServer()
    request = SampleFile(inspect_file(path, str(path)), options, 0, row_count)
    pool = ParserPool(1, server.fork_parser, memory_byte_count=memory_byte_count)
    with server.start_process(path), contextlib.closing(pool), contextlib.suppress(MemoryFullError):
        asyncio.run(pool.collect_replies(request))
        parent = psutil.Process(server._process.pid)
        byte_count = max(map(read_peak_bytes, parent.children())) - parent.memory_info().rss
        if byte_count > memory_byte_count:
            raise KnownIssueError(f"the parser took {byte_count} bytes")
