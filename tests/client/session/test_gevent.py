"""gevent replaces threads with greenlets, in which the client's event loop cannot run."""

import subprocess
import sys

import numpy as np
import pytest

from dualgap import Client


@pytest.mark.parametrize("expression", ["Client(url)", "ModelReader(url, 'model')"])
def test_patched_threading_is_refused(shared_cluster, expression):
    program = (
        "from gevent import monkey; monkey.patch_all(); import dualgap; "
        f"url = {shared_cluster.url!r}; dualgap.{expression}"
    )
    command = [sys.executable, "-c", program]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert "DualgapError: dualgap needs native threads" in result.stderr


def test_reader_loads_a_model_if_only_threading_is_unpatched(shared_cluster, unique_name):
    with Client(shared_cluster.urls) as client:
        client.import_matrix(unique_name, np.eye(2), [0, 1])
        client.train_model(unique_name, unique_name)
    program = (
        "from gevent import monkey; monkey.patch_all(thread=False); import dualgap; "
        f"dualgap.ModelReader({shared_cluster.url!r}, {unique_name!r}).close()"
    )
    command = [sys.executable, "-c", program]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60, check=True)
    assert "LoopExit" not in result.stderr


POOL_PROGRAM = """
from gevent import monkey
monkey.patch_all(thread=False)
import threading, time
from dualgap.runtime.parallel import run_in_order
from dualgap.solver.kernels.threads import Threads

# run_in_order starts tasks in advance, so each pool has its own barrier.
threads, barrier = Threads(2), threading.Barrier(2, timeout=20)
results = run_in_order(iter([threading.Barrier(2, timeout=20).wait] * 4), 2)
for _ in range(2):
    assert sorted([next(results), next(results)]) == [0, 1]
    assert sorted(threads.map_items(lambda _: barrier.wait(), range(2))) == [0, 1]
    time.sleep(0.2)  # The threads of both pools become idle.
"""


def test_idle_pool_threads_survive_if_only_threading_is_unpatched():
    command = [sys.executable, "-c", POOL_PROGRAM]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert (result.returncode, result.stderr) == (0, "")


@pytest.mark.parametrize("patched_module", ["socket", "subprocess", None])
def test_import_needs_unpatched_sockets_and_subprocesses(
    shared_cluster, unique_name, tmp_path, patched_module
):
    (path := tmp_path / "rows.svm").write_text("1 1:2\n0 1:3\n")
    options = {name: name == patched_module for name in ("socket", "subprocess")}
    program = f"""
from gevent import monkey
monkey.patch_all(thread=False, **{options})
import dualgap
with dualgap.Client({shared_cluster.url!r}) as client:
    client.import_files({unique_name!r}, {str(path)!r})
"""
    command = [sys.executable, "-c", program]
    result = subprocess.run(command, capture_output=True, text=True, timeout=120)
    if patched_module:
        assert "DualgapError: gevent has patched socket or subprocess" in result.stderr
    else:
        assert (result.returncode, result.stderr) == (0, "")
