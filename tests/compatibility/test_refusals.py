"""Programs of earlier releases beside programs of this one."""

import subprocess
import sys

import pytest

from dualgap import Client
from dualgap.cluster.status_query import require_ready_nodes
from dualgap.errors import UnavailableError
from tests.compatibility.client_process import RETRY_TIMEOUT, ClientProcess
from tests.compatibility.input_files import write_rows
from tests.compatibility.mixed_cluster import STOP_TIMEOUT, MixedCluster, wait_until_ready
from tests.compatibility.releases import RELEASE_COMMITS, extract_release
from tests.helpers import DUALGAP_COMMAND, wait_until

# A program that retries a refusal does not end before the timeout of the test.
ENDLESS_RETRY_OPTION = "--retry-timeout=100000"


@pytest.fixture(params=RELEASE_COMMITS)
def release(request):
    return request.param


@pytest.fixture
def python_command(release, cache):
    return extract_release(release, cache)


def run_refused_command(command, *arguments):
    result = subprocess.run(
        [*command, *map(str, arguments), ENDLESS_RETRY_OPTION],
        capture_output=True,
        text=True,
        timeout=STOP_TIMEOUT,
    )
    assert result.returncode == 2, result.stderr
    return result.stderr


def test_old_client_is_refused(shared_cluster, python_command, release, tmp_path):
    name, path = f"refused-{release}", write_rows(tmp_path, 0)
    with Client(shared_cluster.urls, retry_timeout=RETRY_TIMEOUT) as client:
        client.import_files(name, path)
        dataset = client.get_dataset(name)
        for arguments in (
            ["import", write_rows(tmp_path, 1), f"--dataset={name}", "--replace"],
            ["dataset", "delete", name],
            ["train", path, f"--model={name}"],
            ["status"],
        ):
            command = (*python_command, "-m", "dualgap")
            message = run_refused_command(command, *arguments, f"--cluster={shared_cluster.url}")
            assert "this program must be upgraded" in message
        assert client.get_dataset(name) == dataset
        assert name not in {job.options.model for job in client.list_jobs()}


def test_old_cluster_is_refused(tmp_path, python_command, release):
    """The second coordinator is down, and the worker has been upgraded too early."""
    with (
        MixedCluster(tmp_path, {"server": 1, "coordinator": 2, "worker": 1}) as cluster,
        ClientProcess(python_command, cluster.urls) as old_client,
    ):
        server, coordinator, _, worker = cluster.nodes
        for node in (server, coordinator):
            cluster.start_node(node, python_command, release)
        cluster.start_node(worker)
        old_client.call_method("get_status")
        message = run_refused_command(
            DUALGAP_COMMAND, "status", f"--cluster={','.join(cluster.urls)}"
        )
        assert "the cluster must be upgraded" in message
        wait_until(lambda: "the cluster must be upgraded" in cluster.read_log(worker))
        with pytest.raises(UnavailableError, match="the cluster must be upgraded"):
            require_ready_nodes([worker.url], None)

        cluster.stop_nodes([server, coordinator])
        cluster.start_current_release([server, coordinator])
        wait_until_ready(worker)


def test_old_cluster_outlasts_nodes_that_are_upgraded_too_early(tmp_path, cache):
    """The leader knows their addresses, and calls them for the next import and job."""
    python_command = extract_release("0.3.0", cache)
    counts = {"metadata": 3, "server": 3, "coordinator": 1, "worker": 2}
    with (
        MixedCluster(tmp_path, counts) as cluster,
        ClientProcess(python_command, cluster.urls) as old_client,
    ):
        for node in cluster.nodes:
            cluster.start_node(node, python_command)
        for node in cluster.nodes:
            wait_until_ready(node)
        upgraded_nodes = [cluster.list_nodes(role)[0] for role in ("server", "worker")]
        cluster.stop_nodes(upgraded_nodes)
        for node in upgraded_nodes:
            cluster.start_node(node)
            wait_until(lambda node=node: "the cluster must be upgraded" in cluster.read_log(node))
        old_client.call_method("import_files", "rows", write_rows(tmp_path, 0))
        assert old_client.call_method("train_model", "ctr", "rows")["certified"]
        assert all(node.process.poll() is None for node in cluster.nodes)


def test_node_exits_if_its_coordinator_has_a_later_version(tmp_path):
    program = (
        "import runpy, sys; from dualgap.transport import versions; del sys.argv[:2]; "
        "versions.PROTOCOL_VERSION += 1; runpy.run_module('dualgap', run_name='__main__')"
    )
    with MixedCluster(tmp_path, {"coordinator": 1, "worker": 1}) as cluster:
        coordinator, worker = cluster.nodes
        cluster.start_node(coordinator, (sys.executable, "-c", program))
        cluster.start_node(worker)
        assert worker.process.wait(STOP_TIMEOUT) == 2
        assert "this program must be upgraded" in cluster.read_log(worker)


def has_tried_to_lead(cluster, node):
    return node.process.poll() is not None or "event=term_" in cluster.read_log(node)


@pytest.mark.parametrize("metadata_count", [0, 3])
def test_old_nodes_change_nothing(tmp_path, python_command, release, metadata_count):
    server_count = metadata_count or 1
    counts = {"metadata": metadata_count, "server": server_count + 1, "coordinator": 2, "worker": 1}
    with MixedCluster(tmp_path, counts) as cluster:
        old_nodes = [cluster.list_nodes(role)[-1] for role in ("server", "coordinator", "worker")]
        cluster.start_current_release([node for node in cluster.nodes if node not in old_nodes])
        coordinator = cluster.list_nodes("coordinator")[0]
        with Client(cluster.urls, retry_timeout=RETRY_TIMEOUT) as client:
            client.import_files("rows", write_rows(tmp_path, 0))
            dataset, status = client.get_dataset("rows"), client.get_status()
            for node in old_nodes:
                cluster.start_node(node, python_command, release)
            for node in old_nodes:
                assert node.process.wait(STOP_TIMEOUT) == 2
                # A server of 0.3.0 reads the root pointer of a SQLite store before its first call.
                reads_store = (release, metadata_count, node) == ("0.3.0", 0, old_nodes[0])
                cause = "this release reads up to" if reads_store else "program must be upgraded"
                assert cause in cluster.read_log(node)

            # Without a leader, an old coordinator acquires the lease, and has an old server.
            cluster.stop_nodes([coordinator])
            for node in old_nodes[:2]:
                cluster.start_node(node, python_command, release)
            wait_until(lambda: has_tried_to_lead(cluster, old_nodes[1]))
            assert "event=term_started" not in cluster.read_log(old_nodes[1])
            cluster.start_current_release([coordinator])
            assert [node.process.wait(STOP_TIMEOUT) for node in old_nodes[:2]] == [2, 2]

            assert client.get_dataset("rows") == dataset
            assert client.import_files("rows", write_rows(tmp_path, 1)).added
            node_ids = [node.node_id for node in client.get_status().nodes]
            assert node_ids == [node.node_id for node in status.nodes]


def test_old_node_refuses_an_upgraded_data_directory(tmp_path, python_command, release):
    with MixedCluster(tmp_path, {"server": 1, "coordinator": 1}) as cluster:
        for node in cluster.nodes:
            cluster.start_node(node, python_command, release)
        with ClientProcess(python_command, cluster.urls) as old_client:
            old_client.call_method("get_status")
        cluster.stop_nodes(cluster.nodes)
        cluster.start_current_release(cluster.nodes)
        cluster.stop_nodes(cluster.nodes)
        for node in cluster.nodes:
            cluster.start_node(node, python_command, release)
            assert node.process.wait(STOP_TIMEOUT) == 2
            assert "has format version 3, this release reads" in cluster.read_log(node)
