"""A cluster with a leader, a follower and a certified model."""

import itertools

import pytest

from dualgap import Client, LocalCluster
from tests.coordinator.helpers import (
    ENDLESS_JOB_FIELDS,
    get_json,
    send_request,
    train_certified_model,
)
from tests.helpers import wait_until

# Equal jobs would store equal weights, which one job's versions would retain for the other.
PENALTY_FACTORS = itertools.count(2)


@pytest.fixture(scope="package")
def cluster():
    with LocalCluster.start(None, 2, server_count=2, coordinator_count=2) as cluster:
        yield cluster


@pytest.fixture(scope="package")
def client(cluster):
    with Client(cluster.urls, retry_timeout=60) as client:
        yield client


@pytest.fixture(scope="package")
def certified_version(client):
    return train_certified_model(client)


@pytest.fixture(scope="package")
def url(cluster, client, certified_version):
    """The URL of the follower, whose requests take the longer path."""
    leader_id = client.get_status().leader
    coordinators = [node for node in cluster.nodes if node.role == "coordinator"]
    return next(node.url for node in coordinators if node.node_id != leader_id)


@pytest.fixture
def running_job(url, unique_name):
    """The name of a job, and of its model, that has committed several rounds."""
    body = {"id": unique_name, "model": unique_name, **ENDLESS_JOB_FIELDS}
    body["l2"] *= next(PENALTY_FACTORS)
    send_request("POST", f"{url}/v1/jobs", body).parse_json()
    wait_until(lambda: get_json(f"{url}/v1/jobs/{unique_name}")["rounds"] >= 5)
    yield unique_name
    send_request("DELETE", f"{url}/v1/jobs/{unique_name}").parse_json()
