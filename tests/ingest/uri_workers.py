"""Workers whose import directories are in a mock of S3."""

import os

import pytest

from tests.ingest.support import NODE_IDS, format_rows, start_worker_disks


@pytest.fixture
def uri_workers(tmp_path, bucket, monkeypatch):
    """The workers a and b import from one URI, and c from another."""
    # Child processes inherit the process's environment, not a replaced os.environ.
    for name in os.environ.keys() - bucket.environment.keys():
        monkeypatch.delenv(name)
    for name, value in bucket.environment.items():
        monkeypatch.setenv(name, value)
    bucket.put_objects({"first/logs/hour-1": format_rows(5), "second/logs/hour-2": format_rows(7)})
    with start_worker_disks(tmp_path) as disks:
        for node_id, prefix in zip(NODE_IDS, ("first", "first", "second"), strict=True):
            disks.stop_worker(node_id)
            disks.start_worker(node_id, uri=f"s3://logs/ads/{prefix}{bucket.query}")
        yield disks
