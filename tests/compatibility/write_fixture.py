"""Write a cluster directory and a model file, which every later release must open.

Run it once for each release that changes a stored format, and never replace an existing fixture:

    python -m tests.compatibility.write_fixture tests/compatibility/fixtures/VERSION
"""

import contextlib
import re
import shutil
import sqlite3
import sys
import time
from pathlib import Path

import msgspec
import numpy as np
from sklearn.datasets import dump_svmlight_file

from dualgap import Client, LocalCluster
from dualgap.client.jobs import create_job_options
from dualgap.cluster.layout import LAYOUT_FILE, LOG_DIRECTORY, NodeEntry, read_layout
from dualgap.cluster.versioned_files import write_versioned_file

ROW_COUNT, FEATURE_COUNT = 300, 30
MIN_UNFINISHED_ROUNDS = 5


def write_rows(path: Path) -> None:
    generator = np.random.default_rng(0)
    shape = ROW_COUNT, FEATURE_COUNT
    matrix = generator.integers(1, 9, shape) / 4 * (generator.random(shape) < 0.2)
    margins = matrix @ generator.normal(size=FEATURE_COUNT) + generator.logistic(size=ROW_COUNT)
    dump_svmlight_file(matrix, (margins > 0).astype(int), str(path), zero_based=True)


def run_jobs(cluster: LocalCluster, client: Client) -> None:
    """Finish one job, and interrupt another by killing the workers."""
    client.import_files("rows", "rows.libsvm")
    client.train_model("finished", "rows", job_id="finished", l2="30/n", gap=1e-3)
    client.export_model("finished", "model.npz")
    options = {"l1": "1/n", "l2": "0.1/n", "gap": 1e-7}
    client.submit_job(create_job_options("unfinished", "rows", job_id="unfinished", **options))
    while client.get_job("unfinished").job.round_count < MIN_UNFINISHED_ROUNDS:
        time.sleep(0.001)
    cluster.kill_nodes(node.node_id for node in cluster.nodes if node.role == "worker")
    time.sleep(1)  # A round whose updates were already staged still commits.
    assert client.get_job("unfinished").job.state == "running"
    versions = msgspec.json.format(msgspec.json.encode(client.list_versions()))
    Path("versions.json").write_bytes(versions + b"\n")


def remove_machine_state(directory: Path) -> None:
    """Remove paths, process ids and ports, so that a copy never contacts an unrelated process."""
    shutil.rmtree(directory / LOG_DIRECTORY)
    for path in directory.rglob("*lock"):
        path.unlink()
    layout = read_layout(directory)
    layout.nodes = [NodeEntry(node.node_id, node.role) for node in layout.nodes]
    layout.owner = layout.directory_inode = None
    write_versioned_file(directory / LAYOUT_FILE, layout)
    # The lease and the registrations stay, because a later release must decode them. Port 0 is
    # padded to the previous length, which the encoding stores.
    connection = sqlite3.connect(directory / "metadata.sqlite3", isolation_level=None)
    with contextlib.closing(connection):
        for key, value in connection.execute("SELECT key, value FROM entries").fetchall():
            value = re.sub(rb"127\.0\.0\.1:\d{5}", b"127.0.0.1:00000", value)
            connection.execute("UPDATE entries SET value = ? WHERE key = ?", (value, key))
        connection.execute("VACUUM")


def write_fixture(output_directory: Path) -> None:
    output_directory.mkdir(parents=True)
    with contextlib.chdir(output_directory):  # A partition's name is the path that was imported.
        write_rows(Path("rows.libsvm"))
        cluster = LocalCluster.start("cluster", worker_count=2, server_count=2)
        with cluster, Client(cluster.urls) as client:
            run_jobs(cluster, client)
        remove_machine_state(cluster.directory)


if __name__ == "__main__":
    write_fixture(Path(sys.argv[1]))
