"""The rolling upgrade of docs/operations.md, from the programs of each earlier release."""

import numpy as np
import pytest

from dualgap import Client
from tests.compatibility.client_process import RETRY_TIMEOUT, ClientProcess
from tests.compatibility.mixed_cluster import MixedCluster, wait_until_ready
from tests.compatibility.releases import extract_release
from tests.helpers import wait_until

ENDLESS_OPTIONS = {
    "loss": "hinge",
    "gap": 1e-9,
    "l2": 1e-9,
    "method": "cocoa+",
    "max_rounds": 10**6,
}
FOLLOWER_PROGRAM = """
import asyncio, runpy, sys
from dualgap.coordinator.node import Coordinator

Coordinator._run_elections = lambda _: asyncio.Event().wait()
del sys.argv[:2]
runpy.run_module("dualgap", run_name="__main__")
"""


def write_rows(directory, seed):
    random, path = np.random.default_rng(seed), directory / f"{seed}.libsvm"
    with path.open("w") as file:
        for values in random.normal(size=(500, 8)):
            features = (f"{index}:{value:.3f}" for index, value in enumerate(values, 1))
            print(int(values[0] + random.logistic() > 0), *features, file=file)
    return path


def write_table(directory, seed):
    random, path = np.random.default_rng(seed), directory / f"{seed}.csv"
    rows = (f"{int(random.random() < site / 9)},s{site}\n" for site in random.integers(1, 9, 500))
    path.write_text("label,site\n" + "".join(rows))
    return path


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
        ("0.1.0", 3, 3),
        ("0.1.0", 3, 5),
        ("0.1.0", 3, 6),
        ("0.2.0", 0, 2),
        ("0.2.0", 3, 3),
        ("0.2.0", 3, 5),
    ],
)
def test_upgrade_keeps_data_jobs_and_clients(
    tmp_path, cache, release, metadata_count, server_count
):
    python_command = extract_release(release, cache)
    counts = {"metadata": metadata_count, "server": server_count, "coordinator": 3, "worker": 2}
    with (
        MixedCluster(tmp_path, counts) as cluster,
        ClientProcess(python_command, cluster.urls) as old_client,
        Client(cluster.urls, retry_timeout=RETRY_TIMEOUT) as client,
    ):
        call_method = old_client.call_method
        for node in cluster.nodes:
            cluster.start_node(node, python_command, release)
        wait_until(lambda: len(call_method("get_status")["nodes"]) == server_count + 5)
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

        partition_count = 1
        for step, node in enumerate(cluster.nodes, 1):
            cluster.upgrade_nodes([node])
            model = list(weights)[step % 2]
            assert call_method("promote_version", "served", model)["version"] == step + 1
            wait_until(lambda model=model: call_method("get_reader_weights") == weights[model])
            if release != "0.1.0":
                call_method("import_files", "rows", write_rows(tmp_path, step))
                partition_count += 1
            job = call_method("get_job", "endless")["job"]
            assert job["state"] in ("queued", "running"), (node.node_id, job["reason"])

        wait_for_rounds(client, "endless")
        call_method("cancel_job", "endless")
        assert call_method("wait_for_job", "queued")["state"] == "certified"
        assert len(client.get_dataset("rows").partitions) == partition_count
        for model in ("ctr", "endless", "queued"):
            assert client.audit_version(model).is_match, model
        assert client.import_files("rows", tmp_path / "0.libsvm").skipped
        assert call_method("train_model", "ctr", "rows", warm_start=True)["certified"]
        assert client.audit_version("ctr").is_match
        assert client.get_version("ctr", pinned).pinned == (release != "0.1.0")
        assert client.download_model("ctr", pinned).weights.tolist() == weights["ctr"]
        if release != "0.1.0":
            client.import_files("new-table", write_table(tmp_path, 1))
            assert call_method("evaluate_version", "hashed", "new-table")["auc"] > 0.7
            client.train_model("hashed", ["table", "new-table"], warm_start=True)
            assert client.audit_version("hashed").is_match
            call_method("export_model", "hashed", tmp_path / "hashed.npz")
        wait_until(lambda: client.get_status().under_replicated_blob_count == 0, "replication")


def test_job_cancelled_during_the_upgrade_reports_its_last_evaluated_version(tmp_path, cache):
    """The old worker keeps the job between the restart of its statistics and its next round."""
    python_command = extract_release("0.2.0", cache)
    with (
        MixedCluster(tmp_path, {"server": 1, "coordinator": 1, "worker": 1}) as cluster,
        ClientProcess(python_command, cluster.urls) as old_client,
        Client(cluster.urls, retry_timeout=RETRY_TIMEOUT) as client,
    ):
        for node in cluster.nodes:
            cluster.start_node(node, python_command)
        wait_until(lambda: len(old_client.call_method("get_status")["nodes"]) == 3)
        old_client.call_method("import_files", "rows", write_rows(tmp_path, 0))
        old_client.call_method("queue_job", "endless", "rows", **ENDLESS_OPTIONS)
        wait_for_rounds(client, "endless")
        for node in cluster.nodes[:2]:
            cluster.upgrade_nodes([node])
        wait_until(lambda: "release 0.2.0" in (client.get_job("endless").last_error or ""))
        client.cancel_job("endless")
        status = client.get_job("endless")
        versions = [record.version for record in status.rounds if record.version]
        evaluated_versions = [version for version in versions if version.gap is not None]
        assert status.job.evaluated_version == evaluated_versions[-1]
        assert status.job.get_dual_bound_version() is None


@pytest.mark.parametrize("metadata_count", [0, 3])
def test_new_coordinator_leads_only_after_the_last_old_one(tmp_path, cache, metadata_count):
    """An old coordinator cannot serve reads from a root that a new leader has written."""
    python_command = extract_release("0.2.0", cache)
    counts = {"metadata": metadata_count, "server": 3, "coordinator": 3}
    with MixedCluster(tmp_path, counts) as cluster:
        *others, old_leader, old_coordinator, new_coordinator = cluster.nodes
        for node in others:
            cluster.start_node(node)
        cluster.start_node(old_leader, python_command)
        # This process never competes for the lease, so the new one wins the next election.
        cluster.start_node(old_coordinator, (*python_command, "-c", FOLLOWER_PROGRAM))
        with ClientProcess(python_command, [old_coordinator.url]) as old_client:
            with Client(old_leader.url, retry_timeout=RETRY_TIMEOUT) as client:
                wait_until(lambda: sum(node.is_live for node in client.get_status().nodes) == 5)
            cluster.start_node(new_coordinator)
            wait_until_ready(new_coordinator)
            cluster.stop_nodes([old_leader])
            log_path = tmp_path / f"{new_coordinator.node_id}.log"
            wait_until(lambda: "event=term_" in log_path.read_text(), "an election")
            assert old_client.call_method("list_datasets") == {}
        cluster.stop_nodes([old_coordinator])
        with Client(new_coordinator.url, retry_timeout=RETRY_TIMEOUT) as client:
            assert client.get_status().leader == new_coordinator.node_id
