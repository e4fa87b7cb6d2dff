"""Upgrades that restart the nodes in another order, or replace them."""

from dualgap import Client
from dualgap.consensus.mark_file import SLOT_NAMES
from tests.compatibility.client_process import RETRY_TIMEOUT
from tests.compatibility.mixed_cluster import MixedCluster, wait_until_ready
from tests.compatibility.releases import extract_release
from tests.helpers import wait_until


def test_sqlite_server_is_upgraded_after_its_coordinator(tmp_path, cache):
    python_command = extract_release("0.2.0", cache)
    with MixedCluster(tmp_path, {"server": 1, "coordinator": 1}) as cluster:
        server, coordinator = cluster.nodes
        for node in cluster.nodes:
            cluster.start_node(node, python_command)
        wait_until_ready(server)
        cluster.upgrade_nodes([coordinator])
        wait_until((tmp_path / server.node_id / "marks" / SLOT_NAMES[0]).exists)
        for _ in range(2):
            cluster.upgrade_nodes([server])
        with Client(cluster.urls, retry_timeout=RETRY_TIMEOUT) as client:
            assert client.list_datasets() == {}


def test_coordinator_leads_at_an_alias_of_an_old_coordinator(tmp_path, cache):
    python_command = extract_release("0.2.0", cache)
    with MixedCluster(tmp_path, {"server": 1, "coordinator": 2}) as cluster:
        server, old_coordinator, new_coordinator = cluster.nodes
        port = new_coordinator.port = old_coordinator.port
        shell_command = "sh", "-c", f'exec "$@" --advertise=localhost:{port}', "sh"
        cluster.start_node(server)
        cluster.start_node(old_coordinator, (*shell_command, *python_command))
        wait_until_ready(server)
        cluster.stop_nodes([old_coordinator])
        cluster.start_node(new_coordinator)
        log_path = tmp_path / f"{new_coordinator.node_id}.log"
        wait_until(lambda: "event=term_" in log_path.read_text(), "an election")
        assert "earlier release" not in log_path.read_text()
        with Client(new_coordinator.url, retry_timeout=RETRY_TIMEOUT) as client:
            assert client.get_status().leader == new_coordinator.node_id
