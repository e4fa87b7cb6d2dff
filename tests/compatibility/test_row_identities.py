"""Rows that an earlier release stored are hashed once, and compared like new ones."""

import numpy as np
import pytest

from dualgap import Client
from dualgap.errors import InvalidInputError
from dualgap.rows.feature_sketch import sketch_features
from tests.compatibility.client_process import RETRY_TIMEOUT, ClientProcess
from tests.compatibility.mixed_cluster import MixedCluster
from tests.compatibility.releases import extract_release
from tests.helpers import wait_until
from tests.ingest.support import LINES, write_content, write_lines

FILES = {
    "log": {"log": LINES[:600]},
    "snapshots": {"monday": LINES[:600], "tuesday": LINES[:900]},
    "overlap": {"first": LINES[:600], "second": LINES[300:]},
    "copies": {"original": LINES, "copy": LINES},
}


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.3.0"])
def test_stored_rows_count_once_after_an_upgrade(tmp_path, cache, release):
    def count_trained_rows(dataset):
        client.train_model(dataset, dataset, l2=1.0)
        return client.download_model(dataset).metadata.row_count

    python_command = extract_release(release, cache)
    with (
        MixedCluster(tmp_path, {"server": 1, "coordinator": 1, "worker": 1}) as cluster,
        ClientProcess(python_command, cluster.urls) as old_client,
        Client(cluster.urls, retry_timeout=RETRY_TIMEOUT) as client,
    ):
        for node in cluster.nodes:
            cluster.start_node(node, python_command, release)
        wait_until(lambda: len(old_client.call_method("get_status")["nodes"]) == 3)
        for dataset, files in FILES.items():
            for name, lines in files.items():
                write_content(tmp_path / dataset / name, b"".join(lines))
            old_client.call_method("import_files", dataset, tmp_path / dataset)
        matrix = np.arange(1.0, 201.0)[:, None].tolist()
        for count in 100, 200:
            old_client.call_method(
                "import_matrix", "matrices", matrix[:count], [0, 1] * (count // 2)
            )
        cluster.stop_nodes(cluster.nodes)
        cluster.start_current_release(cluster.nodes)

        assert not client.import_files("log", write_lines(tmp_path / "shorter", 555)).added
        assert client.import_files("log", write_lines(tmp_path / "longer", 900)).deleted
        assert count_trained_rows("log") == 900
        assert count_trained_rows("copies") == 1000
        client.accept_overlap("copies")
        assert count_trained_rows("copies") == 1000
        assert count_trained_rows("matrices") == 300
        for partition in client.get_dataset("matrices").partitions:
            features = np.zeros(1, np.int32)
            assert partition.summary.feature_sketch == sketch_features(features, features)
        for dataset in "snapshots", "overlap":
            with pytest.raises(InvalidInputError, match="would count twice"):
                count_trained_rows(dataset)
        client.import_files("snapshots", tmp_path / "snapshots", replace=True)
        assert count_trained_rows("snapshots") == 900
        client.import_files("overlap", tmp_path / "overlap" / "second", append=True)
        assert count_trained_rows("overlap") == 1300
        log = cluster.read_log(*cluster.list_nodes("coordinator"))
        assert log.count("partitions_hashed") == len(FILES) + 1


def test_reordered_copy_of_rows_that_0_4_0_stored_is_refused(tmp_path, cache):
    python_command = extract_release("0.4.0", cache)
    original = write_content(tmp_path / "original", b"".join(LINES))
    reordered = write_content(tmp_path / "reordered", b"".join(LINES[::-1]))
    with (
        MixedCluster(tmp_path, {"server": 1, "coordinator": 1, "worker": 1}) as cluster,
        ClientProcess(python_command, cluster.urls) as old_client,
        Client(cluster.urls, retry_timeout=RETRY_TIMEOUT) as client,
    ):
        for node in cluster.nodes:
            cluster.start_node(node, python_command)
        wait_until(lambda: len(old_client.call_method("get_status")["nodes"]) == 3)
        old_client.call_method("import_files", "log", original)
        cluster.stop_nodes(cluster.nodes)
        cluster.start_current_release(cluster.nodes)

        assert client.import_files("log", original).skipped
        wait_until(lambda: client.get_dataset("log").partitions[0].row_identity.overlap_keys)
        with pytest.raises(InvalidInputError, match="in another order"):
            client.import_files("log", reordered)
