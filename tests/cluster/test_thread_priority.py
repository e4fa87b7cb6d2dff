"""A worker's event loop has precedence over its computation."""

import json
import os
import sys

import pytest
from scipy import sparse

from dualgap import Client, LocalCluster
from dualgap.cluster.process_setup import NICE_INCREMENT
from tests.faults.client import run_dualgap

pytestmark = [pytest.mark.slow, pytest.mark.skipif(sys.platform != "linux", reason="needs /proc")]


def test_only_the_compute_threads_of_a_worker_have_a_lower_priority():
    with LocalCluster.start(None, 1) as cluster, Client(cluster.urls, retry_timeout=60) as client:
        client.import_matrix("rows", sparse.identity(4, format="csr"), [0, 1, 0, 1])
        client.train_model("model", "rows")
        output = run_dualgap("cluster", "status", "--directory", cluster.directory, "--json")
        normal = os.getpriority(os.PRIO_PROCESS, 0)
        for node in json.loads(output)["nodes"]:
            thread_ids = map(int, os.listdir(f"/proc/{node['pid']}/task"))
            priorities = {os.getpriority(os.PRIO_PROCESS, item) for item in thread_ids}
            lowest = min(19, normal + NICE_INCREMENT * (node["role"] == "worker"))
            assert priorities == {normal, lowest}
            assert os.getpriority(os.PRIO_PROCESS, node["pid"]) == normal
