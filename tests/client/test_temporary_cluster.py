import pytest

from dualgap import LocalCluster
from dualgap.client.temporary_cluster import TemporaryClient
from dualgap.errors import UnavailableError
from tests.client.problems import create_problem
from tests.coordinator.web.helpers import ENDLESS_OPTIONS


@pytest.mark.parametrize("node_id", ["worker-0", "server-0", "coordinator-0"])
def test_waiting_for_a_job_ends_with_the_name_of_a_killed_node(node_id):
    with LocalCluster.start(None, 1) as cluster, TemporaryClient(cluster, 600) as client:
        client.import_matrix("rows", *create_problem())
        with pytest.raises(UnavailableError, match=f"{node_id} .* has exited"):
            client.train_model(
                "model",
                "rows",
                **ENDLESS_OPTIONS,
                on_progress=lambda _: cluster.kill_nodes([node_id]),
            )


def test_job_continues_while_one_worker_runs():
    with LocalCluster.start(None, 2) as cluster, TemporaryClient(cluster, 60) as client:
        client.import_matrix("rows", *create_problem())
        cluster.kill_nodes(["worker-0"])
        assert client.train_model("model", "rows").certified
