"""An HTTP request that its caller has abandoned does not undo a later change."""

import http.client
import os
import signal
import time
from contextlib import closing
from urllib.parse import urlsplit

import pytest

from tests.coordinator.web.helpers import CERTIFIED_MODEL, get_json, send_request


@pytest.fixture
def pin_path(client, certified_version, unique_name):
    client.promote_version(unique_name, CERTIFIED_MODEL)
    return f"/v1/models/{unique_name}/versions/1/pin"


def test_resumed_follower_discards_the_request_of_a_closed_connection(
    cluster, client, url, pin_path, unique_name
):
    (follower,) = (node for node in cluster.nodes if node.url == url)
    os.kill(follower.process.pid, signal.SIGSTOP)
    try:
        with closing(http.client.HTTPConnection(urlsplit(url).netloc)) as connection:
            connection.request("DELETE", pin_path)
        client.pin_version(unique_name, 1)
    finally:
        os.kill(follower.process.pid, signal.SIGCONT)
    get_json(f"{url}/v1/jobs")
    time.sleep(1)  # Nothing signals that the request was discarded.
    assert client.get_version(unique_name).pinned


def test_request_with_a_revision_is_refused_after_a_later_change(
    client, url, pin_path, unique_name
):
    revision = get_json(f"{url}/v1/revision")["revision"]
    client.promote_version(f"{unique_name}-other", CERTIFIED_MODEL)
    assert send_request("PUT", f"{url}{pin_path}?revision={revision}").parse_json()["pinned"]
    error = send_request("DELETE", f"{url}{pin_path}?revision={revision}").parse_json(409)
    assert error["type"] == "StaleRequestError"
    for invalid_revision in ("x", revision + 10**6):
        send_request("DELETE", f"{url}{pin_path}?revision={invalid_revision}").parse_json(400)
    assert client.get_version(unique_name).pinned
