"""The directory of a temporary cluster is always deleted, and a copy of it never."""

import os
import shutil
import signal
import subprocess
import sys

import pytest

from dualgap import LocalCluster
from dualgap.cli.main import main
from dualgap.cluster.layout import LAYOUT_FILE
from tests.helpers import wait_until

OWNER_PROGRAM = """
import os, signal, sys, tempfile
from dualgap.cluster import local

def kill_owner(*arguments):
    assert os.listdir(tempfile.gettempdir())
    os.killpg(0, signal.SIGKILL)

for function_name in sys.argv[1:]:
    assert hasattr(local, function_name)
    setattr(local, function_name, kill_owner)
local.LocalCluster.start(None, 1, on_launch=kill_owner)
"""


@pytest.mark.parametrize("function_names", [["write_layout"], ["start_module"], []], ids=str)
def test_directory_is_deleted_after_a_kill_during_the_start(tmp_path, function_names):
    command = [sys.executable, "-c", OWNER_PROGRAM, *function_names]
    environment = os.environ | {"TMPDIR": str(tmp_path)}
    assert subprocess.call(command, env=environment, process_group=0) == -signal.SIGKILL
    wait_until(lambda: not any(tmp_path.iterdir()))


def test_stop_deletes_a_file_that_is_created_during_the_deletion(monkeypatch):
    def create_file_before_removal(path, **options):
        if path == cluster.directory and pending_names:
            (path / pending_names.pop()).touch()
        remove_directory(path, **options)

    remove_directory, pending_names = os.rmdir, ["metadata.sqlite3-lock"]
    with LocalCluster.start(None, 1) as cluster:
        monkeypatch.setattr(os, "rmdir", create_file_before_removal)
    assert not pending_names and not cluster.directory.exists()


def test_stop_keeps_a_copy_of_a_temporary_cluster(tmp_path):
    with LocalCluster.start(None, 1) as cluster:
        cluster.kill_nodes([node.node_id for node in cluster.nodes])
        shutil.copytree(cluster.directory, tmp_path / "copy")
    assert main(["cluster", "stop", "--directory", str(tmp_path / "copy")]) == 0
    assert (tmp_path / "copy" / LAYOUT_FILE).exists()
    assert any((tmp_path / "copy" / "server-0").iterdir())
