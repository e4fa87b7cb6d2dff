"""Parsers leave no core idle at the end of a file, and load no kernel after their fork."""

import asyncio
import socket
import subprocess
import sys

import msgspec
import pytest

from dualgap.ingest.import_planning import PartitionPlan, SourceDescription, SourceFile
from dualgap.ingest.parser_pool import HEADER, ParseFile, ParserPool
from dualgap.schema.specification import FeatureSpecification, ReadOptions
from dualgap.transport.frames import REPLY

PROGRAM = """
import gc, pathlib, sys
import pyarrow as pa, pyarrow.parquet as pq
from numba.core.dispatcher import Dispatcher
from dualgap.ingest import source_files
from dualgap.ingest.import_planning import PartitionPlan
from dualgap.ingest.parser_service import load_kernels
from dualgap.rows.packed.dictionary import EMPTY_DICTIONARY
from dualgap.schema.specification import ReadOptions

def list_signatures():
    kernels = (item for item in gc.get_objects() if isinstance(item, Dispatcher))
    return {(kernel.__name__, item) for kernel in kernels for item in kernel.signatures}

path, ids = pathlib.Path(sys.argv[1]), range(40_000)
columns = {"label": [x % 2 for x in ids], "ad": ids, "market": ["ab"[x % 2] for x in ids]}
pq.write_table(pa.table(columns), path)
roles = {"crosses": (("ad", "market"),), "attribute_columns": ("market",)}
options = ReadOptions(label_column="label", **roles)
load_kernels()
loaded = list_signatures()
plan = PartitionPlan(source_files.describe_file(path, "", options), "", 1.0, 1000, 1)
file = source_files.inspect_file(path, str(path))
assert list(source_files.encode_file(path, file, options, plan, EMPTY_DICTIONARY, 1))[-1].presence
assert list_signatures() == loaded, list_signatures() - loaded
"""


def test_parser_uses_only_the_kernels_of_the_fork_server(tmp_path):
    subprocess.run([sys.executable, "-c", PROGRAM, tmp_path / "rows.parquet"], check=True)


async def list_thread_counts(process_count, part_counts):
    """Return the thread counts of the parts of all files."""
    thread_counts, parsers, loop = [], [], asyncio.get_running_loop()

    async def serve_requests(connection):
        with connection:
            while message := await loop.sock_recv(connection, 2**16):
                _, request = msgspec.msgpack.decode(message[HEADER.size :])
                thread_counts.append(request["thread_count"])
                await loop.sock_sendall(connection, HEADER.pack(REPLY, 0))

    def fork_parser():
        connection, remote = socket.socketpair()
        connection.setblocking(False)
        remote.setblocking(False)
        parsers.append(asyncio.create_task(serve_requests(remote)))
        return connection

    def create_request(part_count, index):
        bounds = tuple(range(part_count + 1))
        source = SourceDescription("", "", FeatureSpecification(), 1, 0, part_bounds=bounds)
        plan = PartitionPlan(source, "", 1.0, 1, 1)
        return ParseFile(SourceFile("", 1, ""), ReadOptions(), plan, b"", 1, index)

    pool = ParserPool(process_count, fork_parser)
    requests = [create_request(count, index) for count in part_counts for index in range(count)]
    await asyncio.gather(*map(pool.collect_replies, requests))
    pool.close()
    await asyncio.gather(*parsers)
    return thread_counts


@pytest.mark.parametrize(
    ("part_counts", "expected"),
    [([10], [1] * 8 + [2, 4]), ([6, 6], [1] * 10 + [2, 4]), ([1] * 10, [1] * 10), ([3], [1] * 3)],
)
def test_only_the_last_queued_parts_get_more_threads(part_counts, expected):
    assert sorted(asyncio.run(list_thread_counts(4, part_counts))) == expected
