"""A ModelReader keeps polling whatever happens to its process."""

import subprocess
import sys

import pytest

from dualgap import ModelReader
from dualgap.client import reader as reader_module
from tests.client.problems import create_problem
from tests.helpers import wait_until

SERVING_PROGRAM = """
import os, sys, threading, time
from dualgap import ModelReader

mode, url, model = sys.argv[1:]
reader = ModelReader(url, model, poll_seconds=0.05)
first_version = reader.version

def report_next_version():
    if mode == "main_thread_exit":
        threading.main_thread().join()
    os.write(1, b"ready\\n")
    deadline = time.monotonic() + 60
    while reader.version == first_version and time.monotonic() < deadline:
        time.sleep(0.01)
    os.write(1, b"%d\\n" % reader.version)
    reader.close()

if mode == "fork":
    child_id = os.fork()
    report_next_version()
    sys.exit(child_id and os.waitstatus_to_exitcode(os.waitpid(child_id, 0)[1]))
threading.Thread(target=report_next_version).start()
"""


@pytest.fixture
def model(shared_client, unique_name):
    shared_client.import_matrix(unique_name, *create_problem())
    shared_client.train_model(unique_name, unique_name)
    return unique_name


@pytest.mark.parametrize(("mode", "process_count"), [("fork", 2), ("main_thread_exit", 1)])
def test_every_serving_process_gets_the_next_version(
    shared_cluster, shared_client, model, mode, process_count
):
    command = [sys.executable, "-c", SERVING_PROGRAM, mode, shared_cluster.urls[0], model]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        for _ in range(process_count):
            assert process.stdout.readline() == "ready\n"
        version = shared_client.train_model(model, model, l2=0.1).version
        assert process.stdout.read().split() == [str(version)] * process_count
    assert process.returncode == 0


def test_unexpected_exception_is_reported_and_polling_continues(
    shared_cluster, shared_client, model, monkeypatch
):
    async def fail_download(*arguments):
        raise MemoryError

    with ModelReader(shared_cluster.urls, model, poll_seconds=0.05) as reader:
        with monkeypatch.context() as patch:
            patch.setattr(reader_module, "download_model", fail_download)
            version = shared_client.train_model(model, model, l2=0.1).version
            wait_until(lambda: "MemoryError" in str(reader.last_error))
        wait_until(lambda: (reader.version, reader.last_error) == (version, None))
