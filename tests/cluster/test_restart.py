"""Restarts of nodes after the cluster's owner has exited, or while the layout cannot be written."""

import subprocess
import sys

import pytest

from dualgap import LocalCluster
from dualgap.cluster import local
from dualgap.cluster.layout import read_layout
from dualgap.cluster.processes import identify_process, is_process_running, kill_process_groups

OWNER_PROGRAM = """
import sys
from dualgap import LocalCluster
LocalCluster.start(sys.argv[1], 1).stop()
"""
FAILING_LAUNCHER_PROGRAM = """
import errno, sys
from pathlib import Path
from dualgap.cluster import launcher

def fail_write(directory, layout):
    (directory / "pid").write_text(str(layout.list_nodes("server")[0].process.pid))
    raise OSError(errno.ENOSPC, "No space left on device")

launcher.write_layout = fail_write
launcher.run_launcher(Path(sys.argv[1]), {"server-0"})
"""


def test_nodes_restart_after_the_owner_has_exited(tmp_path):
    subprocess.run([sys.executable, "-c", OWNER_PROGRAM, tmp_path], check=True)
    with LocalCluster.open(tmp_path) as cluster:
        cluster.restart_nodes(node.node_id for node in cluster.nodes)
        assert read_layout(tmp_path).owner is None
        cluster.wait_until_ready()


def test_restart_keeps_a_running_owner(tmp_path):
    with LocalCluster.start(tmp_path, 1) as cluster:
        cluster.restart_nodes(["worker-0"])
        assert is_process_running(read_layout(tmp_path).owner)


def test_restart_kills_no_node_if_the_layout_cannot_be_written(tmp_path, monkeypatch):
    def fail_write(directory, layout):
        raise OSError("No space left on device")

    with LocalCluster.start(tmp_path, 1) as cluster:
        nodes = cluster.nodes
        monkeypatch.setattr(local, "write_layout", fail_write)
        with pytest.raises(OSError, match="No space"):
            cluster.restart_nodes(["server-0"])
        assert all(is_process_running(node.process) for node in nodes)


def test_launcher_kills_nodes_that_it_cannot_record(tmp_path):
    LocalCluster.start(tmp_path, 1).stop()
    command = [sys.executable, "-c", FAILING_LAUNCHER_PROGRAM, tmp_path]
    layout = read_layout(tmp_path)
    layout.owner = None
    local.write_layout(tmp_path, layout)
    assert subprocess.run(command, stdin=subprocess.DEVNULL).returncode == 1
    process = identify_process(int((tmp_path / "pid").read_text()))
    kill_process_groups([process])
    assert process is None
