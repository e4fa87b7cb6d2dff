"""Parsing files before their plan is known, and the processes that do it."""

import asyncio
import os
import socket
import subprocess

import pytest

from dualgap.client.datasets.local_sources import LocalFiles
from dualgap.cluster.fork_server import ForkServer, fork_server
from dualgap.errors import InvalidInputError, UnavailableError
from dualgap.ingest.import_planning import PartitionPlan
from dualgap.ingest.parser_pool import ListFiles, ParserPool
from dualgap.rows.packed.dictionary import EMPTY_DICTIONARY
from dualgap.schema.specification import ReadOptions
from dualgap.storage.blob_client import BlobClient
from dualgap.transport.tcp import TcpNetwork
from tests.helpers import DUALGAP_COMMAND
from tests.transport.echo_service import run_on_uvloop


class RecordingBlobs(BlobClient):
    def __init__(self):
        super().__init__(TcpNetwork())

    async def put_blob(self, content, write_sequence, timeout):
        self.byte_count = len(content)

    async def put_record(self, record, write_sequence, timeout):
        self.blocks = record.blocks
        return "digest"


@pytest.mark.parametrize("prefetched_rows_per_block", [10, 25])
@run_on_uvloop
async def test_blocks_follow_the_actual_plan(tmp_path, prefetched_rows_per_block):
    path = tmp_path / "rows"
    path.write_text("1 1:1\n0 2:1\n" * 15)
    files, blobs = LocalFiles(ReadOptions()), RecordingBlobs()
    try:
        await files.describe_files([path])
        (source,) = files.create_listing(blobs).sources

        def create_plan(rows_per_block):
            return PartitionPlan(source.description, "identity", 1.0, rows_per_block, 0)

        await files.start_prefetch({0: create_plan(prefetched_rows_per_block)})
        await asyncio.sleep(0)
        for _ in range(2):  # A partition is written again after its lease has expired.
            partition = await source.write_partition(create_plan(10), EMPTY_DICTIONARY)
            assert partition.summary.row_count == 30
            assert [block.row_count for block in blobs.blocks] == [10, 10, 10]
            assert sum(block.location.length for block in blobs.blocks) == blobs.byte_count
    finally:
        await files.close()


@run_on_uvloop
async def test_parser_follows_the_working_directory_and_survives_an_error(tmp_path, monkeypatch):
    pool = ParserPool(1, fork_server.fork_parser)
    for name in ("first", "second"):
        (tmp_path / name).mkdir()
        (tmp_path / name / name).write_text("1 1:1\n")
        monkeypatch.chdir(tmp_path / name)
        (states,) = await pool.collect_replies(ListFiles([b"."]))
        assert list(states) == [name.encode()]
    with pytest.raises(InvalidInputError, match="first: cannot read"):
        await pool.collect_replies(ListFiles([b"first"]))
    (states,) = await pool.collect_replies(ListFiles([b"second"]))
    assert list(states) == [b"second"]
    pool.close()


@run_on_uvloop
async def test_exit_of_a_parser_is_an_error():
    connection, remote = socket.socketpair()
    connection.setblocking(False)
    remote.close()
    with pytest.raises(UnavailableError, match="a parser process exited during ListFiles"):
        await ParserPool(1, lambda: connection).collect_replies(ListFiles([b"."]))


def test_fork_server_starts_again_after_it_was_killed():
    server = ForkServer()
    control = server.start_process()
    assert server.start_process() is control
    server._process.kill()
    assert control.recv(1) == b""
    with server.start_process() as new_control:
        assert new_control is not control
    assert server._process.wait() == 0


def test_invalid_prefetched_file_leaves_no_directory(tmp_path):
    (tmp_path / "rows").write_text("1 1:1\n0 2:x\n")
    temporary_directory = tmp_path / "temporary"
    temporary_directory.mkdir()
    result = subprocess.run(
        [*DUALGAP_COMMAND, "train", "rows", "--workers", "2"],
        cwd=tmp_path,
        env=os.environ | {"TMPDIR": str(temporary_directory)},
        capture_output=True,
        text=True,
    )
    assert result.returncode == 2
    assert "rows, line 2" in result.stderr
    assert "Traceback" not in result.stderr
    assert not list(temporary_directory.iterdir())
