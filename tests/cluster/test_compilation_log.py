"""What a node logs while it compiles its kernels."""

import contextlib
import os

import psutil
import pytest

from dualgap import LocalCluster
from tests.helpers import DUALGAP_COMMAND, wait_until

EVENT = "event=kernel_compilation_started"


@pytest.mark.parametrize(
    ("arguments", "log_name"),
    [
        ("coordinator --data-directory node", "stderr"),
        ("cluster start --workers 1 --directory cluster", "cluster/logs/launcher.log"),
    ],
)
def test_compilation_is_logged_before_it_ends(tmp_path, arguments, log_name):
    log_path, cache_directory = tmp_path / log_name, tmp_path / "kernels"
    environment = os.environ | {"NUMBA_CACHE_DIR": str(cache_directory)}
    with (tmp_path / "stderr").open("w") as stderr:
        command = [*DUALGAP_COMMAND, *arguments.split()]
        process = psutil.Popen(command, cwd=tmp_path, env=environment, stderr=stderr)
    try:
        wait_until(lambda: any(cache_directory.rglob("*.nbc")), "the first kernel", timeout=120)
        assert log_path.read_text().count(EVENT) == 1
    finally:
        for started_process in [process, *process.children(recursive=True)]:
            with contextlib.suppress(psutil.NoSuchProcess):
                started_process.kill()
        process.wait()


def test_start_with_cached_kernels_logs_no_compilation(tmp_path):
    for name in ("first", "second"):
        LocalCluster.start(tmp_path / name, 1).stop()
    assert EVENT not in (tmp_path / "second/logs/launcher.log").read_text()
