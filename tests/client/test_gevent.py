"""gevent replaces threads with greenlets, in which the client's event loop cannot run."""

import subprocess
import sys

import pytest


@pytest.mark.parametrize("expression", ["Client(url)", "ModelReader(url, 'model')"])
def test_patched_threading_is_refused(shared_cluster, expression):
    program = (
        "from gevent import monkey; monkey.patch_all(); import dualgap; "
        f"url = {shared_cluster.url!r}; dualgap.{expression}"
    )
    command = [sys.executable, "-c", program]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert "DualgapError: dualgap needs native threads" in result.stderr
