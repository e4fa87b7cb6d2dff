"""An HTTP client that follows no redirect, and builders shared by the coordinator's tests."""

import http.client
import json
from contextlib import closing
from dataclasses import dataclass
from urllib.parse import urlsplit

from prometheus_client.parser import text_string_to_metric_families

from dualgap.protocol.api import ClusterStatus, NodeStatus
from dualgap.storage.placement import ServerSet
from tests.client.problems import create_problem

DATASET = "rows"
CERTIFIED_MODEL = "clicks"
CERTIFIED_JOB = "daily:2025-01-01+a@b"
# With so weak a penalty, this method barely lowers the gap, so the job runs until it is cancelled.
ENDLESS_OPTIONS = {"l2": 1e-9, "gap": 1e-30, "max_rounds": 10**9, "method": "cocoa+"}
ENDLESS_JOB_FIELDS = {"dataset": DATASET, **ENDLESS_OPTIONS}


@dataclass
class Response:
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    def parse_json(self, expected_status=200):
        assert self.status == expected_status, self.body
        assert self.headers.get_content_type() == "application/json"
        return json.loads(self.body)


def send_request(method, url, body=None, headers=None, tls=None):
    parts = urlsplit(url)
    if body is not None:
        headers = {"Content-Type": "application/json"} | (headers or {})
        body = body if isinstance(body, bytes) else json.dumps(body).encode()
    if tls is None:
        connection = http.client.HTTPConnection(parts.netloc, timeout=120)
    else:
        connection = http.client.HTTPSConnection(parts.netloc, timeout=120, context=tls)
    with closing(connection):
        connection.request(method, f"{parts.path}?{parts.query}".rstrip("?"), body, headers or {})
        response = connection.getresponse()
        return Response(response.status, response.headers, response.read())


def get_json(url, expected_status=200):
    return send_request("GET", url).parse_json(expected_status)


def get_figure(page, name):
    return page.locator(f"#job dt:text-is('{name}') + dd")


def parse_metrics(content):
    """Return the values by (name, *label values), with labels in alphabetical order."""
    return {
        (sample.name, *(value for _, value in sorted(sample.labels.items()))): sample.value
        for family in text_string_to_metric_families(content.decode())
        for sample in family.samples
    }


def scrape_metrics(url):
    response = send_request("GET", f"{url}/metrics")
    assert (response.status, response.headers.get_content_type()) == (200, "text/plain")
    return parse_metrics(response.body)


def train_certified_model(client):
    client.import_matrix(DATASET, *create_problem())
    return client.train_model(CERTIFIED_MODEL, DATASET, job_id=CERTIFIED_JOB, gap=1e-6)


def create_cluster_status(worker_count):
    """Workers 0, 1, 2 and 3 are absent, suspended, draining and idle. All others own blocks."""
    nodes = tuple(
        NodeStatus(
            node_id=f"worker-{index}",
            role="worker",
            address=f"127.0.0.1:{10000 + index}",
            zone="",
            is_live=index != 0,
            is_suspended=index == 1,
            is_draining=index == 2,
            free_byte_count=1000 + index,
            sent_byte_count=0,
            received_byte_count=0,
            block_count=64 if index > 3 else 0,
        )
        for index in range(worker_count)
    )
    return ClusterStatus("coordinator-0", nodes, ServerSet((), 1), 7, 2, 1000, ())
