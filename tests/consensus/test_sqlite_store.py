"""Processes that are paused or killed while they write to a SQLite store."""

import asyncio
import fcntl
import os
import signal
import subprocess
import sys
import time

import psutil
import pytest

from dualgap.consensus.sqlite_store import SqliteStore
from dualgap.errors import UnavailableError
from dualgap.runtime.retries import retry_unavailable
from tests.helpers import wait_until

TIMEOUT = 30.0
WRITER_SCRIPT = """
import asyncio, itertools, pathlib, sys
from dualgap.consensus.sqlite_store import SqliteStore
from dualgap.runtime.retries import retry_unavailable

async def write_values():
    store = SqliteStore(pathlib.Path(sys.argv[1]))
    for index in itertools.count():
        await retry_unavailable(lambda: store.put_value("large", b"%8d" % index * 100_000), 60)

asyncio.run(write_values())
"""


def is_write_locked(path):
    with open(f"{path}-lock", "ab") as lock_file:
        try:
            fcntl.flock(lock_file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
    return False


@pytest.mark.xfail(strict=True, raises=UnavailableError, reason="the frozen child holds the lock")
def test_node_that_is_frozen_with_its_writer_process_does_not_block_others(tmp_path):
    path, deadline = tmp_path / "store", time.monotonic() + TIMEOUT

    async def write_value():
        store = SqliteStore(path)
        try:
            await store.put_value("key", b"value")
        finally:
            await store.close()

    with psutil.Popen([sys.executable, "-c", WRITER_SCRIPT, path]) as node:
        try:
            wait_until(node.children)
            (writer,) = node.children()
            while True:
                writer.suspend()
                wait_until(lambda: writer.status() == psutil.STATUS_STOPPED)
                if is_write_locked(path):
                    break
                writer.resume()
                assert time.monotonic() < deadline
                time.sleep(0.01)
            node.suspend()
            asyncio.run(write_value())
        finally:
            for process in [node, *node.children()]:
                process.kill()


def test_node_that_is_paused_during_a_write_does_not_block_others(tmp_path):
    path = tmp_path / "store"

    async def write_value(value):
        store = SqliteStore(path)
        try:
            await retry_unavailable(lambda: store.put_value("key", value), TIMEOUT)
            assert await store.read_value("key") == value
        finally:
            await store.close()

    command = [sys.executable, "-c", WRITER_SCRIPT, path]
    with subprocess.Popen(command, start_new_session=True) as node:
        try:
            for index in range(5):
                deadline = time.monotonic() + TIMEOUT
                while not is_write_locked(path):
                    assert time.monotonic() < deadline
                    time.sleep(0.001)
                os.killpg(node.pid, signal.SIGSTOP)
                asyncio.run(write_value(b"%d" % index))
                os.killpg(node.pid, signal.SIGCONT)
        finally:
            node.kill()


def test_store_replaces_a_writer_process_that_was_killed(tmp_path):
    async def run_test():
        store = SqliteStore(tmp_path / "store")
        other_children = set(psutil.Process().children())
        await store.put_value("key", b"1")
        (writer,) = set(psutil.Process().children()) - other_children
        writer.kill()
        with pytest.raises(UnavailableError, match="writer process exited"):
            await store.swap_value("key", b"1", b"2")
        assert await store.swap_value("key", b"1", b"2") == b"2"
        await store.close()
        assert set(psutil.Process().children()) <= other_children

    asyncio.run(run_test())
