"""The dashboard, the metrics and the status agree with a cluster's faults."""

import json
import os
import re
import resource
import shutil
import signal
import subprocess
import sys

import pytest
from playwright.sync_api import expect

from dualgap import LocalCluster
from tests.coordinator.web.helpers import scrape_metrics
from tests.helpers import wait_until


def find_node(cluster, role):
    return next(node for node in cluster.nodes if node.role == role)


def run_status(cluster, *options):
    command = [sys.executable, "-m", "dualgap", "status", "--cluster", cluster.url, *options]
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout


def open_healthy_page(page, cluster):
    page.goto(cluster.url)
    expect(page.locator("#health")).to_have_text("Healthy")
    return page.locator("#health")


@pytest.fixture
def small_cluster():
    with LocalCluster.start(None, 1, server_count=1) as cluster:
        yield cluster


@pytest.mark.skipif(shutil.which("etcd") is None, reason="etcd is not installed")
def test_a_dead_metadata_node_is_absent(page):
    with LocalCluster.start(None, 1, coordinator_count=1, metadata="etcd") as cluster:
        health, node_id = open_healthy_page(page, cluster), find_node(cluster, "metadata").node_id
        cluster.kill_nodes([node_id])
        expect(health).to_have_text(re.compile(r"^Degraded. 1 of 3 metadata nodes absent: http"))
        key = "dualgap_nodes", "metadata", "absent"
        wait_until(lambda: scrape_metrics(cluster.url).get(key) == 1)
        assert re.search(r"metadata +absent +http", run_status(cluster))
        nodes = json.loads(run_status(cluster, "--json"))["metadata_nodes"]
        assert len(nodes) == 3 and nodes[0]["state"] == "absent"
        cluster.restart_nodes([node_id])
        expect(health).to_have_text("Healthy")


@pytest.mark.skipif(shutil.which("etcd") is None, reason="etcd is not installed")
def test_only_the_dead_metadata_nodes_are_named_without_a_quorum(page):
    with LocalCluster.start(None, 1, coordinator_count=1, metadata="etcd") as cluster:
        health = open_healthy_page(page, cluster)
        cluster.kill_nodes([node.node_id for node in cluster.nodes if node.role == "metadata"][:2])
        expect(health).to_have_text(re.compile(r"No leader.* 2 of 3 metadata nodes absent: http"))


def test_an_idle_server_that_cannot_write_is_an_outage(page, small_cluster):
    health, pid = open_healthy_page(page, small_cluster), find_node(small_cluster, "server").pid
    limits = resource.prlimit(pid, resource.RLIMIT_FSIZE)
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (1, limits[1]))
    expect(health).to_have_text("Outage. Too few servers accept writes. server-0 refuses new blobs")
    assert scrape_metrics(small_cluster.url)["dualgap_unwritable_servers",] == 1
    assert re.search(r"server +unwritable", run_status(small_cluster))
    resource.prlimit(pid, resource.RLIMIT_FSIZE, limits)
    expect(health).to_have_text("Healthy")


def test_the_stored_size_is_unknown_without_the_server(page, small_cluster):
    open_healthy_page(page, small_cluster)
    small_cluster.kill_nodes(["server-0"])
    expect(page.locator("#storage")).to_have_text(re.compile(r"[1-9]\d* missing"))
    assert page.locator("#storage").inner_text().startswith("Unknown size")
    assert ("dualgap_stored_bytes",) not in scrape_metrics(small_cluster.url)
    assert json.loads(run_status(small_cluster, "--json"))["stored_bytes"] is None


def test_a_hung_coordinator_is_not_healthy_until_the_request_timeout(page, small_cluster):
    health = open_healthy_page(page, small_cluster)
    health.evaluate(
        """element => {
          window.labels = [];
          const recordLabel = () => labels.push(element.firstChild.textContent);
          const options = { subtree: true, childList: true, characterData: true };
          new MutationObserver(recordLabel).observe(element, options);
        }"""
    )
    pid = find_node(small_cluster, "coordinator").pid
    os.kill(pid, signal.SIGSTOP)
    try:
        expect(health).to_contain_text("Outage. This coordinator does not answer")
        assert page.evaluate("labels")[-2:] == ["Unknown", "Outage"]
    finally:
        os.kill(pid, signal.SIGCONT)
    expect(health).to_have_text("Healthy")
