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
