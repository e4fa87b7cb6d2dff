"""What a coordinator answers while the cluster has no quorum and no leader."""

import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from dualgap import Client, LocalCluster
from tests.coordinator.web.helpers import (
    CERTIFIED_JOB,
    CERTIFIED_MODEL,
    DATASET,
    get_json,
    scrape_metrics,
    send_request,
    train_certified_model,
)
from tests.helpers import wait_until


@pytest.mark.skipif(shutil.which("etcd") is None, reason="etcd is not installed")
def test_requests_are_refused_but_metrics_answer_without_a_quorum():
    with LocalCluster.start(None, 1, coordinator_count=1, metadata="etcd") as cluster:
        with Client(cluster.urls, retry_timeout=60) as client:
            version = train_certified_model(client)
        url = cluster.url
        version_url = f"{url}/v1/models/{CERTIFIED_MODEL}/versions/latest"
        members = [node.node_id for node in cluster.nodes if node.role == "metadata"]
        cluster.kill_nodes(members)
        wait_until(lambda: not scrape_metrics(url)["dualgap_leader_reachable",])
        initial_count = scrape_metrics(url)["dualgap_version_reads_total", "refused"]
        requests = [
            ("GET", version_url, None),
            ("GET", f"{version_url}/weights", None),
            ("GET", f"{url}/v1/models/unknown/versions/latest", None),
            ("GET", f"{url}/v1/status", None),
            ("GET", f"{url}/v1/jobs", None),
            ("GET", f"{url}/v1/jobs/{CERTIFIED_JOB}", None),
            ("DELETE", f"{url}/v1/jobs/{CERTIFIED_JOB}", None),
            ("POST", f"{url}/v1/jobs", {"model": "other", "dataset": DATASET}),
        ]
        with ThreadPoolExecutor(len(requests)) as executor:  # Each waits for a timeout.
            for response in executor.map(lambda request: send_request(*request), requests):
                assert response.parse_json(503)["type"] == "UnavailableError"
        metrics = scrape_metrics(url)
        assert metrics["dualgap_version_reads_total", "refused"] == initial_count + 3
        assert metrics["dualgap_state_readable",] == metrics["dualgap_is_leader",] == 0
        assert not any(name.startswith(("dualgap_model", "dualgap_nodes")) for name, *_ in metrics)
        state = get_json(f"{url}/dashboard/state")
        assert not state["has_leader"] and not state["has_quorum"]

        cluster.restart_nodes(members)
        wait_until(lambda: scrape_metrics(url)["dualgap_leader_reachable",])
        assert get_json(version_url)["version"] == version.version
