"""A node whose new thread ends before it has reported its start, as after a MemoryError."""

import signal
import subprocess
import sys

import pytest

PROGRAM = """
import asyncio, signal, threading
from dualgap.cli.main import run_program
from dualgap.cluster import node_process
from dualgap.runtime.concurrency import run_disk_operation

def raise_memory_error(thread):
    raise MemoryError

async def serve_role(*arguments):
    if {lacks_memory}:
        threading.Thread._bootstrap = raise_memory_error
    await asyncio.gather(*(run_disk_operation(threading.Thread().start) for _ in range(100)))
    assert signal.alarm(0) == 0

if {lacks_memory}:
    node_process.THREAD_START_TIMEOUT_SECONDS = 1
node_process.load_role = lambda is_metadata: serve_role
run_program()
"""


@pytest.mark.parametrize(("lacks_memory", "exit_status"), [(True, -signal.SIGALRM), (False, 0)])
def test_node_exits_only_if_a_thread_does_not_start(tmp_path, lacks_memory, exit_status):
    command = [sys.executable, "-c", PROGRAM.format(lacks_memory=lacks_memory), "coordinator"]
    result = subprocess.run([*command, "--data-directory", tmp_path], timeout=60)
    assert result.returncode == exit_status
