"""Write a cluster directory whose versions and active jobs have wrong column sums.

Only commit f43e12c has the bug that this needs. Run it with that commit's package:

    python -m tests.compatibility.write_corrupted_fixture tests/compatibility/corrupted
"""

import contextlib
import os
import shutil
import signal
import sys
import time
from pathlib import Path

from sklearn.datasets import load_svmlight_file

from dualgap import Client, LocalCluster
from dualgap.client.jobs import create_job_options
from tests.compatibility.fixture_jobs import L1, ROW_COUNT, write_rows
from tests.compatibility.write_fixture import MIN_UNFINISHED_ROUNDS, remove_machine_state

PARTITION_ROW_COUNT = 50


def import_twice(client: Client, worker_pid: int) -> None:
    """While the worker is paused, the leader queues both imports' blocks in one preload."""
    matrix, labels = load_svmlight_file("rows.libsvm", zero_based=True)
    os.kill(worker_pid, signal.SIGSTOP)
    for start in range(0, ROW_COUNT, PARTITION_ROW_COUNT):
        rows = slice(start, start + PARTITION_ROW_COUNT)
        for dataset in ("rows", "copy"):
            client.import_matrix(dataset, matrix[rows], labels[rows])
    os.kill(worker_pid, signal.SIGCONT)
    time.sleep(2)


def write_fixture(output_directory: Path) -> None:
    output_directory.mkdir(parents=True)
    with contextlib.chdir(output_directory):
        write_rows(Path("rows.libsvm"))
        with LocalCluster.start("cluster", 1) as cluster, Client(cluster.urls) as client:
            (worker,) = (node for node in cluster.nodes if node.role == "worker")
            import_twice(client, worker.pid)
            for model in ("finished", "queued"):
                assert client.train_model(model, "rows", l2="30/n").certified
                assert client.audit_version(model).mismatches
            options = create_job_options("unfinished", "rows", job_id="unfinished", gap=1e-7, **L1)
            client.submit_job(options)
            while client.get_job("unfinished").job.round_count < MIN_UNFINISHED_ROUNDS:
                time.sleep(0.001)
            cluster.kill_nodes([worker.node_id])
            time.sleep(1)  # A round whose updates were already staged still commits.
            options = create_job_options("queued", "rows", job_id="queued", warm_start=True)
            client.submit_job(options)
            assert [job.state for job in client.list_jobs()[-2:]] == ["running", "queued"]
        remove_machine_state(cluster.directory)
        shutil.rmtree(cluster.directory / worker.node_id / "cache")


if __name__ == "__main__":
    write_fixture(Path(sys.argv[1]))
