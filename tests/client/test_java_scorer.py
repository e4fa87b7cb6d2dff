"""examples/ModelFollower.java follows a real cluster, and predicts as the product does."""

import json
import socket
import subprocess

import numpy as np
import pytest

from dualgap import Client, LocalCluster, predict_row
from dualgap.model.linear_model import Model
from dualgap.model.model_file import save_model
from tests.client.serving import create_rows, import_rows, train_version
from tests.formats.java import compile_examples
from tests.helpers import wait_until

ROWS = create_rows(50, seed=1)


def test_java_scorer_follows_the_certified_version(tmp_path):
    java_command = compile_examples(tmp_path)
    with (
        LocalCluster.start(None, 1, coordinator_count=2) as cluster,
        Client(cluster.urls, retry_timeout=60) as client,
    ):
        import_rows(client, "clicks", tmp_path)
        first = train_version(client, "clicks", ROWS)
        command = *java_command, "ModelFollower", ",".join(cluster.urls), "clicks"
        pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
        with subprocess.Popen(command, text=True, **pipes) as process:

            def score_row(row):
                print(json.dumps(row), file=process.stdin, flush=True)
                return json.loads(process.stdout.readline() or pytest.fail(process.stderr.read()))

            def assert_predictions(expected):
                wait_until(lambda: score_row(ROWS[0])["version"] == expected["version"])
                predictions = [score_row(row)["prediction"] for row in ROWS]
                assert predictions == pytest.approx(expected["predictions"], rel=1e-12, abs=1e-12)

            assert_predictions(first)
            coordinator_ids = [node.node_id for node in cluster.nodes if node.role == "coordinator"]
            cluster.kill_nodes(coordinator_ids)
            assert f"keeping version {first['version']}" in process.stderr.readline()
            assert_predictions(first)
            cluster.restart_nodes(coordinator_ids[1:])
            assert_predictions(train_version(client, "clicks", ROWS, loss="hinge", l1="1/n"))

            # A third of these weights have a code, a third are exceptions, and the others are 0.
            model, random = client.download_model("clicks"), np.random.default_rng(0)
            values = random.normal(size=(count := model.feature_count))
            weights = random.integers(3, size=count).choose([0, values, np.round(values * 64) / 64])
            save_model(tmp_path / "model.sparse", model := Model(weights, 0.5, model.metadata))
            version = client.upload_model("clicks", tmp_path / "model.sparse").version
            assert_predictions(
                {"version": version, "predictions": [predict_row(row, model) for row in ROWS]}
            )
        assert process.returncode == 0


def test_java_scorer_skips_a_paused_coordinator(
    shared_cluster, shared_client, unique_name, tmp_path
):
    import_rows(shared_client, unique_name, tmp_path)
    expected = train_version(shared_client, unique_name, ROWS)
    # Like a paused process, this socket completes connections and never answers.
    with socket.create_server(("127.0.0.1", 0)) as paused_socket:
        urls = f"http://127.0.0.1:{paused_socket.getsockname()[1]},{shared_cluster.url}"
        command = *compile_examples(tmp_path), "ModelFollower", urls, unique_name
        # The timeout is below that of a download.
        output = subprocess.check_output(command, input=json.dumps(ROWS[0]), text=True, timeout=45)
    assert json.loads(output)["version"] == expected["version"]
