"""The operator's procedure after a power loss from which one server does not return."""

import pytest

from dualgap import Client, LocalCluster
from dualgap.cli.main import main
from dualgap.errors import UnavailableError
from tests.client.problems import create_problem
from tests.helpers import wait_until


def test_cluster_resumes_when_the_absent_witness_is_declared_lost(capsys):
    with LocalCluster.start(None, 1, server_count=3, metadata="etcd") as cluster:
        command = ["node", "declare-lost", "server-1", "--cluster", ",".join(cluster.urls)]
        with Client(cluster.urls, retry_timeout=60) as client:
            client.import_matrix("rows", *create_problem())
        assert main(command) == 2  # The server is running.
        node_ids = [node.node_id for node in cluster.nodes]
        cluster.kill_nodes(node_ids)
        cluster.restart_nodes(set(node_ids) - {"server-1"})

        def get_status_error():
            with (
                Client(cluster.urls, retry_timeout=3) as client,
                pytest.raises(UnavailableError) as failure,
            ):
                client.get_status()
            return str(failure.value)

        wait_until(lambda: "dualgap node declare-lost server-1" in get_status_error())
        assert main(command) == 0
        assert "only server-1 stored are lost" in capsys.readouterr().err
        with Client(cluster.urls, retry_timeout=60) as client:
            assert client.train_model("model", "rows").certified
