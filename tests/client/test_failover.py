"""The client while coordinators, workers or the whole cluster fail, over mutual TLS."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from dualgap import Client, LocalCluster, ModelReader, create_job_options
from dualgap.cluster.certificates import create_certificates
from dualgap.errors import PermissionDeniedError, UnavailableError
from dualgap.operations import dataset_evaluation
from dualgap.transport.calls import Access
from tests.client.primal_bounds import require_tight_primal
from tests.client.problems import create_problem, write_partitions
from tests.helpers import wait_until


@pytest.fixture(scope="module")
def credentials(tmp_path_factory):
    return create_certificates(tmp_path_factory.mktemp("certificates"))


@pytest.fixture
def cluster(credentials, tmp_path):
    write_partitions(tmp_path / "files", 3)
    with LocalCluster.start(
        tmp_path / "cluster",
        worker_count=2,
        coordinator_count=3,
        tls_directory=credentials[Access.NODE],
        import_directory=tmp_path / "files",
    ) as cluster:
        yield cluster


@pytest.fixture
def client(cluster, credentials):
    # Only failover, and not the expiry of a call, can end a wait on a paused node in time.
    tls_directory = credentials[Access.OPERATOR]
    with Client(cluster.urls, tls_directory=tls_directory, retry_timeout=3600) as client:
        client.import_matrix("rows", *create_problem())
        yield client


def test_client_fails_over_from_paused_leader(cluster, client, credentials):
    leader = next(node for node in cluster.nodes if node.node_id == client.get_status().leader)
    urls = [leader.url, *cluster.urls]
    os.kill(leader.pid, signal.SIGSTOP)
    with Client(urls, tls_directory=credentials[Access.OPERATOR], retry_timeout=3600) as operator:
        version = operator.train_model("model", "rows")
        assert operator.audit_version("model").is_match
    with ModelReader(urls, "model", tls_directory=credentials[Access.READER]) as reader:
        assert reader.version == version.version
    with (
        Client(urls, tls_directory=credentials[Access.READER]) as restricted,
        pytest.raises(PermissionDeniedError),
    ):
        restricted.delete_model("model")


def test_waiting_survives_cluster_restart(cluster, client):
    options = create_job_options("model", "rows", "job", method="cocoa+", l2=1e-10)
    client.submit_job(options)
    rounds = []
    with ThreadPoolExecutor() as executor:
        waiting = executor.submit(
            client.wait_for_job, "job", lambda status: rounds.extend(status.rounds)
        )
        try:
            wait_until(lambda: len(rounds) >= 3)
            cluster.restart_nodes(node.node_id for node in cluster.nodes)
            round_count = client.get_job("job").job.round_count
            wait_until(lambda: len(rounds) >= round_count + 3)
        finally:
            client.cancel_job("job")
        job = waiting.result()
    assert job.state == "cancelled"
    assert [record.round for record in rounds] == list(range(1, job.round_count + 1))


def test_operations_with_dead_worker(cluster, client, credentials, monkeypatch):
    version = client.train_model("model", "rows")
    monkeypatch.setattr(dataset_evaluation, "SCAN_BATCH_SIZE", 1)
    cluster.kill_nodes(["worker-0"])
    metrics = client.evaluate_version("model", "rows")
    assert metrics["row_count"] == 600
    require_tight_primal(client, version, metrics["objective"], 1e-8)

    with (
        Client(cluster.urls, tls_directory=credentials[Access.OPERATOR], retry_timeout=3) as other,
        pytest.raises(UnavailableError, match=r"worker-0.*drain"),
    ):
        other.import_files("files", ".", on_workers=True)
    client.drain_node("worker-0")
    assert len(client.import_files("files", ".", on_workers=True).added) == 3
