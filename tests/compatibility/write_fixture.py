"""Write a cluster directory, its backup and model files, which every later release must open.

Run it once for each release that changes a stored format, and never replace an existing fixture:

    python -m tests.compatibility.write_fixture tests/compatibility/fixtures/VERSION sqlite
    python -m tests.compatibility.write_fixture tests/compatibility/fixtures/VERSION-etcd etcd
"""

import contextlib
import itertools
import re
import shutil
import sqlite3
import sys
import tempfile
import time
from pathlib import Path

import msgspec
import numpy as np
from sklearn.datasets import load_svmlight_file

from dualgap import Client, LocalCluster, ReadOptions, load_model, predict_files
from dualgap.client.jobs import create_job_options
from dualgap.cluster.layout import (
    LAYOUT_FILE,
    LOG_DIRECTORY,
    NodeEntry,
    plan_layout,
    read_layout,
    write_layout,
)
from dualgap.cluster.versioned_files import write_versioned_file
from tests.compatibility.fixed_ports import LOCK_PORT, lock_fixed_ports
from tests.compatibility.fixture_jobs import JOBS, L1, write_rows, write_tables
from tests.compatibility.fixture_logs import run_log_jobs

MIN_UNFINISHED_ROUNDS = 5
COLLECTION_SECONDS = 30


def run_model_jobs(client: Client) -> None:
    client.import_files("sampled", "rows.libsvm", negative_sampling_rate=0.5)
    for path in write_tables():
        client.import_files(
            path.stem, path, ReadOptions(feature_count=64 if path.suffix == ".csv" else None)
        )
    matrix, labels = load_svmlight_file("rows.libsvm", zero_based=True)
    client.import_matrix("base-margins", matrix, labels, offsets=np.linspace(-1, 1, len(labels)))
    for model, (dataset, options) in JOBS.items():
        options = {"gap": 1e-3, "max_rounds": 60, **options}
        client.submit_job(create_job_options(model, dataset, job_id=model, **options))
        client.wait_for_job(model)
    client.train_model("sharded", "rows", job_id="warm", l2="2/n", gap=1e-3, warm_start=True)
    client.promote_version("promoted", "l1")
    for suffix in "npz", "sparse", "parquet":
        client.export_model("hashed", f"hashed.{suffix}")
    np.savetxt("hashed-predictions.txt", *predict_files("hashed.csv", load_model("hashed.npz")))


def run_jobs(cluster: LocalCluster, client: Client) -> None:
    """Finish one job, interrupt another by killing the workers, and queue a warm start."""
    for model in ("finished", "queued"):
        client.train_model(model, "rows", job_id=f"{model}-cold", l2="30/n", gap=1e-3)
    client.export_model("finished", "model.npz")
    client.submit_job(create_job_options("unfinished", "rows", job_id="unfinished", gap=1e-7, **L1))
    while client.get_job("unfinished").job.round_count < MIN_UNFINISHED_ROUNDS:
        time.sleep(0.001)
    cluster.kill_nodes(node.node_id for node in cluster.nodes if node.role == "worker")
    time.sleep(1)  # A round whose updates were already staged still commits.
    client.submit_job(create_job_options("queued", "rows", job_id="queued", warm_start=True))
    assert [job.state for job in client.list_jobs()[-2:]] == ["running", "queued"]


def write_versions(client: Client) -> None:
    """Write a line for each retained version, with the model that a client downloads."""
    records = []
    for version in client.list_versions():
        model = client.download_model(version.model, version.version)
        features = np.flatnonzero(model.weights.view(np.int64))
        records.append(
            {
                "version": version,
                "metadata": model.metadata,
                "intercept": model.intercept,
                "feature_count": len(model.weights),
                "features": features.tolist(),
                "weights": model.weights[features].tolist(),
            }
        )
    Path("versions.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(records))


def write_backup(client: Client) -> None:
    """One archive replaces several hundred files."""
    with tempfile.TemporaryDirectory() as directory:
        client.create_backup(directory)
        shutil.make_archive("backups", "xztar", directory)


def remove_machine_state(directory: Path) -> None:
    """Remove paths, process ids and random ports, which a copy could share with other processes."""
    shutil.rmtree(directory / LOG_DIRECTORY)
    for path in directory.rglob("*lock"):
        path.unlink()
    layout = read_layout(directory)
    is_etcd = layout.metadata == "etcd"
    layout.nodes = [
        NodeEntry(node.node_id, node.role, node.ports if is_etcd else []) for node in layout.nodes
    ]
    layout.owner = layout.directory_inode = layout.directory_uri = None
    write_versioned_file(directory / LAYOUT_FILE, layout)
    (remove_preallocated_space if is_etcd else remove_sqlite_ports)(directory)


def remove_preallocated_space(directory: Path) -> None:
    """etcd fills its log, and a spare file for the next one, to 64 MB with zeros."""
    for path in directory.glob("*/etcd/member/wal/*"):
        if path.suffix == ".wal":
            # The last record may itself end with zeros.
            path.write_bytes(path.read_bytes().rstrip(b"\0") + bytes(4096))
        else:
            path.unlink()


def remove_sqlite_ports(directory: Path) -> None:
    # The lease and the registrations stay, because a later release must decode them. Port 0 is
    # padded to the previous length, which the encoding stores.
    connection = sqlite3.connect(directory / "metadata.sqlite3", isolation_level=None)
    with contextlib.closing(connection):
        for key, value in connection.execute("SELECT key, value FROM entries").fetchall():
            value = re.sub(rb"127\.0\.0\.1:\d{5}", b"127.0.0.1:00000", value)
            connection.execute("UPDATE entries SET value = ? WHERE key = ?", (value, key))
        connection.execute("VACUUM")


def write_fixture(output_directory: Path, metadata: str) -> None:
    layout = plan_layout(None, metadata, {"worker": 2, "server": 3 if metadata == "etcd" else 2})
    if metadata == "etcd":
        ports = itertools.count(LOCK_PORT + 1)
        for node in layout.nodes:
            node.ports = list(itertools.islice(ports, 3 if node.role == "metadata" else 1))
    output_directory.mkdir(parents=True)
    (output_directory / "cluster").mkdir()
    write_layout(output_directory / "cluster", layout)
    with contextlib.chdir(output_directory):  # A partition's name is the path that was imported.
        write_rows(Path("rows.libsvm"))
        with lock_fixed_ports(layout):
            with LocalCluster.start("cluster", None) as cluster, Client(cluster.urls) as client:
                client.import_files("rows", "rows.libsvm")
                if metadata == "sqlite":
                    run_model_jobs(client)
                    run_log_jobs(client)
            # A server compacts only the packs that it no longer appends to.
            with LocalCluster.start("cluster", None) as cluster, Client(cluster.urls) as client:
                time.sleep(COLLECTION_SECONDS)
                run_jobs(cluster, client)
                write_versions(client)
                if metadata == "sqlite":
                    write_backup(client)
        remove_machine_state(cluster.directory)


if __name__ == "__main__":
    write_fixture(Path(sys.argv[1]), sys.argv[2])
