"""The upgrade of docs/operations.md, from the programs of each earlier release."""

import subprocess

import pytest

from dualgap import Client, LocalCluster, ReadOptions
from dualgap.cli.main import main
from dualgap.errors import ConflictError
from tests.compatibility.client_process import RETRY_TIMEOUT, ClientProcess
from tests.compatibility.input_files import write_rows, write_table
from tests.compatibility.mixed_cluster import MixedCluster
from tests.compatibility.releases import extract_release
from tests.helpers import wait_until

ENDLESS_OPTIONS = {
    "loss": "hinge",
    "gap": 1e-9,
    "l2": 1e-9,
    "method": "cocoa+",
    "max_rounds": 10**6,
}


def wait_for_rounds(client, job_id):
    initial_count = client.get_job(job_id).job.round_count

    def has_advanced():
        job = client.get_job(job_id).job
        assert job.is_active, job.reason
        return job.round_count > initial_count + 3

    wait_until(has_advanced, f"rounds of job {job_id}")


@pytest.mark.parametrize(
    ("release", "metadata_count", "server_count"),
    [
        ("0.1.0", 0, 1),
        ("0.1.0", 3, 3),
        ("0.1.0", 3, 6),
        ("0.2.0", 0, 2),
        ("0.2.0", 3, 5),
        ("0.3.0", 0, 2),
        ("0.3.0", 3, 3),
        ("0.4.0", 0, 2),
        ("0.4.0", 3, 3),
    ],
)
def test_upgrade_keeps_data_jobs_and_readers(
    tmp_path, cache, release, metadata_count, server_count
):
    python_command = extract_release(release, cache)
    counts = {"metadata": metadata_count, "server": server_count, "coordinator": 2, "worker": 2}
    with (
        MixedCluster(tmp_path, counts) as cluster,
        ClientProcess(python_command, cluster.urls) as old_client,
        Client(cluster.urls, retry_timeout=RETRY_TIMEOUT) as client,
    ):
        call_method = old_client.call_method
        for node in cluster.nodes:
            cluster.start_node(node, python_command, release)
        wait_until(lambda: len(call_method("get_status")["nodes"]) == server_count + 4)
        call_method("import_files", "rows", write_rows(tmp_path, 0))
        pinned = call_method("train_model", "ctr", "rows")["version"]
        if release != "0.1.0":
            call_method("pin_version", "ctr", pinned)
            call_method("import_files", "table", write_table(tmp_path, 0))
            call_method("train_model", "hashed", "table")
        call_method("train_model", "other", "rows", l2=1)
        weights = {model: call_method("download_weights", model) for model in ("ctr", "other")}
        call_method("promote_version", "served", "ctr")
        call_method("start_reader", cluster.urls, "served")
        call_method("queue_job", "endless", "rows", **ENDLESS_OPTIONS)
        call_method("queue_job", "queued", "rows")
        wait_until(lambda: call_method("get_job", "endless")["job"]["round_count"] > 2)

        cluster.stop_nodes(cluster.nodes)
        assert call_method("get_reader_weights") == weights["ctr"]
        cluster.start_current_release(cluster.nodes)

        assert client.promote_version("served", "other").version == 2
        wait_until(lambda: call_method("get_reader_weights") == weights["other"])
        wait_for_rounds(client, "endless")
        client.cancel_job("endless")
        assert client.wait_for_job("queued").state == "certified"
        for model in ("ctr", "endless", "queued"):
            assert client.audit_version(model).is_match, model
        assert client.import_files("rows", tmp_path / "0.libsvm").skipped
        assert client.import_files("rows", write_rows(tmp_path, 1)).added
        assert len(client.get_dataset("rows").partitions) == 2
        assert client.train_model("ctr", "rows", warm_start=True).certified
        assert client.audit_version("ctr").is_match
        assert client.get_version("ctr", pinned).pinned == (release != "0.1.0")
        assert client.download_model("ctr", pinned).weights.tolist() == weights["ctr"]
        if release != "0.1.0":
            version = client.get_dataset("table").specification.hashing.version
            options = ReadOptions(hashing_version=version)
            client.import_files("new-table", write_table(tmp_path, 1), options)
            assert client.evaluate_version("hashed", "new-table")["auc"] > 0.7
            client.train_model("hashed", ["table", "new-table"], warm_start=True)
            assert client.audit_version("hashed").is_match
            call_method("export_model", "hashed", tmp_path / "hashed.npz")
        wait_until(lambda: client.get_status().under_replicated_blob_count == 0, "replication")


@pytest.mark.parametrize("release", ["0.3.0", "0.4.0"])
def test_local_cluster_is_stopped_before_its_upgrade(tmp_path, cache, release):
    directory = tmp_path / "cluster"
    old_command = (*extract_release(release, cache), "-m", "dualgap")
    start_command = (*old_command, "cluster", "start", "--workers=1", f"--directory={directory}")
    subprocess.run(start_command, check=True)
    try:
        with pytest.raises(ConflictError, match="earlier release; stop it first"):
            LocalCluster.start(directory, None, is_detached=True)
        with pytest.raises(ConflictError, match="earlier release; stop it first"):
            LocalCluster(directory).restart_nodes(["server-0"])
    finally:
        LocalCluster(directory).stop()
    with LocalCluster.start(directory, None) as cluster, Client(cluster.urls) as client:
        assert client.list_datasets() == {}
    result = subprocess.run(start_command, capture_output=True, text=True)
    assert result.returncode == 2
    assert "has format version 3, this release reads" in result.stderr


def test_repeated_command_attaches_to_the_table_job_of_an_earlier_release(tmp_path, cache):
    python_command, path = extract_release("0.3.0", cache), write_table(tmp_path, 0)
    with (
        MixedCluster(tmp_path, {"server": 1, "coordinator": 1, "worker": 1}) as cluster,
        Client(cluster.urls, retry_timeout=RETRY_TIMEOUT) as client,
    ):
        for node in cluster.nodes:
            cluster.start_node(node, python_command)
        arguments = (
            "train",
            str(path),
            "--model=ctr",
            "--job-id=run",
            f"--cluster={cluster.urls[0]}",
        )
        subprocess.run([*python_command, "-m", "dualgap", *arguments], check=True)
        cluster.stop_nodes(cluster.nodes)
        cluster.start_current_release(cluster.nodes)
        assert main(list(arguments)) == 0
        assert [job.options.job_id for job in client.list_jobs()] == ["run"]
