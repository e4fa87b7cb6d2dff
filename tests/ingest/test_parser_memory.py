"""A worker's parsers reserve their memory, and have only the threads that fit."""

import asyncio
import contextlib

import pytest

from dualgap.errors import MemoryFullError
from dualgap.ingest.import_planning import SourceFile
from dualgap.ingest.parser_pool import BYTES_PER_THREAD, PARSER_BYTES, ParseFile, ParserPool


def list_reservations(file_byte_count, memory_byte_count):
    class ForkedError(Exception):
        pass

    def reserve_memory(byte_count):
        sizes.append(byte_count)
        return contextlib.nullcontext()

    def fork_parser():
        raise ForkedError

    sizes, pool = [], ParserPool(8, fork_parser, reserve_memory, memory_byte_count)
    request = ParseFile(SourceFile("file", file_byte_count, ""), None, None, b"", 8, 0)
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
