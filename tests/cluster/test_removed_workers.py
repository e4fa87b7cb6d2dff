from dualgap import Client, LocalCluster
from tests.client.problems import write_partitions


def test_lower_worker_count_drains_workers_until_they_return(tmp_path):
    files = tmp_path / "files"
    write_partitions(files, 2)
    for worker_count, expected_drained_ids in (2, []), (1, ["worker-1"]), (2, []):
        with (
            LocalCluster.start(
                tmp_path / "cluster", worker_count, import_directory=files
            ) as cluster,
            Client(cluster.urls) as client,
        ):
            nodes = client.get_status().nodes
            assert [node.node_id for node in nodes if node.is_draining] == expected_drained_ids
            assert len(client.import_files("rows", ".", on_workers=True).list_partitions()) == 2


def test_operator_drain_outlasts_a_lower_worker_count(tmp_path):
    with LocalCluster.start(tmp_path / "cluster", 2) as cluster, Client(cluster.urls) as client:
        client.drain_node("worker-1")
    LocalCluster.start(tmp_path / "cluster", 1).stop()
    with LocalCluster.start(tmp_path / "cluster", 2) as cluster:
        nodes = cluster.get_status().nodes
        assert [node.node_id for node in nodes if node.is_draining] == ["worker-1"]
