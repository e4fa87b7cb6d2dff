"""Copies of a node or of a whole cluster that are started while the original trains."""

import contextlib
import shutil

import pytest

from tests.faults.client import PROGRESS_TIMEOUT, require_success, wait_until
from tests.faults.clusters import ProxiedCluster
from tests.faults.scenario import DATASET, Scenario

REFUSAL_STATUS = 2


def read_stored_data(directory):
    paths = [*(directory / "blobs").rglob("*"), *(directory / "marks").rglob("*")]
    return {path: path.read_bytes() for path in paths if path.is_file()}


def test_duplicate_of_a_running_node_exits(open_proxied_scenario, tmp_path, capfd):
    with open_proxied_scenario() as scenario, scenario.run_endless_job():
        cluster = scenario.cluster
        for node_id in "metadata-0", "coordinator-0", "server-0", "worker-0":
            directory = cluster.copy_disk(node_id, tmp_path / node_id)
            with cluster.run_duplicate(node_id, directory) as duplicate:
                assert duplicate.wait(PROGRESS_TIMEOUT) == REFUSAL_STATUS
            is_member = cluster.roles[node_id] == "metadata"
            expected = "belongs to the etcd member" if is_member else "is already running"
            assert expected in capfd.readouterr().err
        scenario.wait_for_all_workers()


@pytest.mark.parametrize("role", ["coordinator", "server", "worker"])
def test_duplicate_replaces_a_paused_node(open_proxied_scenario, tmp_path, role):
    with open_proxied_scenario() as scenario, scenario.run_endless_job():
        cluster = scenario.cluster
        node_id = scenario.get_leader() if role == "coordinator" else f"{role}-0"
        original_address = scenario.get_nodes()[node_id]["address"]
        scenario.client = scenario.create_client(min(cluster.urls.keys() - {node_id}))
        directory = cluster.copy_disk(node_id, tmp_path / node_id)
        scenario.wait_for_rounds()  # The copy is now an old disk.

        def is_replaced():
            node = scenario.get_nodes()[node_id]
            return node["is_live"] and node["address"] != original_address

        cluster.pause_nodes([node_id])
        with cluster.run_duplicate(node_id, directory) as duplicate:
            wait_until(is_replaced, f"a new address of {node_id}")
            scenario.wait_for_all_workers()
            cluster.resume_nodes([node_id])
            assert cluster.processes[node_id].wait(PROGRESS_TIMEOUT) == REFUSAL_STATUS
            scenario.wait_for_all_workers()
            assert duplicate.poll() is None
            scenario.wait_for_repair()
        cluster.start_nodes([node_id])
        scenario.wait_for_live_nodes()
        scenario.wait_for_repair()


def test_copied_servers_form_a_separate_cluster(open_proxied_scenario, tmp_path, capfd):
    """Follows the procedure for new member addresses, and then mixes up the two clusters."""
    with open_proxied_scenario() as scenario:
        cluster, version = scenario.cluster, scenario.certify_model()["version"]
        scenario.wait_for_repair()
        servers = cluster.list_nodes("server")
        cluster.kill_nodes(servers)
        for server in servers:
            directory = shutil.copytree(
                cluster.data_directories[server], tmp_path / "copy" / server
            )
            (directory / "marks" / "cluster-id").unlink()
        cluster.start_nodes(servers)
        with (
            scenario.run_endless_job(),
            contextlib.closing(ProxiedCluster(tmp_path / "copy", 1, len(servers))) as copy,
        ):
            other = Scenario(copy, scenario.datasets[DATASET], tmp_path / "other", scenario.model)
            assert other.get_head()["version"] == version
            other.audit_head()
            require_success(other.client.delete_dataset(DATASET))

            cluster.kill_nodes(["server-0"])
            directory = cluster.data_directories["server-0"]
            stored_data = read_stored_data(directory)
            copy.kill_nodes(["server-0"])
            with copy.run_duplicate("server-0", directory) as misplaced:
                assert misplaced.wait(PROGRESS_TIMEOUT) == REFUSAL_STATUS
            assert "correct --metadata-endpoints" in capfd.readouterr().err
            assert read_stored_data(directory) == stored_data

            # The copy's server has the node id, the cluster id and now the port of the original's.
            port = cluster.ports["server-0"]
            with copy.run_duplicate("server-0", copy.data_directories["server-0"], port):
                wait_until(
                    lambda: other.get_nodes()["server-0"]["address"].endswith(f":{port}"),
                    f"a server of the copy on port={port}",
                )
                scenario.wait_for_repair()
                scenario.wait_for_rounds(10)
                assert not scenario.get_nodes()["server-0"]["is_live"]
                assert other.get_head()["version"] == version
                other.audit_head()
        cluster.start_nodes(["server-0"])
        scenario.wait_for_live_nodes()
        scenario.wait_for_repair()
