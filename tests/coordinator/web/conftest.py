"""A cluster with a leader, a follower and a certified model, and a browser."""

import itertools
import re
import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

from dualgap import Client, LocalCluster
from tests.coordinator.web.helpers import (
    ENDLESS_JOB_FIELDS,
    get_json,
    send_request,
    train_certified_model,
)
from tests.helpers import wait_until

# Equal jobs would store equal weights, which one job's versions would retain for the other.
PENALTY_FACTORS = itertools.count(2)
TIMEOUT_MILLISECONDS = 120_000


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
def page():
    """Fails the test after a script error or a violation of the Content-Security-Policy.

    Playwright runs an event loop in this thread, so it must not outlive the test.
    """
    if shutil.which("chromium") is None:
        pytest.skip("chromium is not installed")
    errors = []

    def record_violation(message):
        if re.search("Content.Security.Policy|Trusted|attribute", message.text):
            errors.append(message.text)

    expect.set_options(timeout=TIMEOUT_MILLISECONDS)
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        page = browser.new_page()
        page.set_default_timeout(TIMEOUT_MILLISECONDS)
        page.on("pageerror", lambda error: errors.append(error.message))
        page.on("console", record_violation)
        yield page
        browser.close()
    assert errors == []


@pytest.fixture
def running_job(url, unique_name):
    """The name of a job, and of its model, that has committed several rounds."""
    body = {"id": unique_name, "model": unique_name, **ENDLESS_JOB_FIELDS}
    body["l2"] *= next(PENALTY_FACTORS)
    send_request("POST", f"{url}/v1/jobs", body).parse_json()
    wait_until(lambda: get_json(f"{url}/v1/jobs/{unique_name}")["rounds"] >= 5)
    yield unique_name
    send_request("DELETE", f"{url}/v1/jobs/{unique_name}").parse_json()
