"""Workers that import from one URI have no files of their own, so a preempted one is not needed."""

import pytest
from msgspec.structs import replace

from dualgap import Client
from dualgap.client.session.connection import Connection
from dualgap.errors import UnavailableError
from tests.files.object_stores import bucket as bucket
from tests.ingest.uri_workers import uri_workers as uri_workers


def test_absent_worker_is_needed_only_if_no_live_one_has_its_uri(uri_workers, monkeypatch):
    async def get_stale_status(connection):
        monkeypatch.setattr(Connection, "get_status", get_status)
        return replace(await connection.get_status(), nodes=stale_nodes)

    get_status, stale_nodes = Connection.get_status, uri_workers.client.get_status().nodes
    assert "s3://" not in repr(stale_nodes)
    uri_workers.stop_worker("a")
    assert uri_workers.import_files() == [5, 7]

    with Client(uri_workers.cluster.urls, retry_timeout=5) as client:
        monkeypatch.setattr(Connection, "get_status", get_stale_status)
        client.import_files("before-expiry", "logs", on_workers=True)
        assert len(client.get_dataset("before-expiry").partitions) == 2

        uri_workers.stop_worker("b")
        with pytest.raises(UnavailableError, match="drain the worker"):
            client.import_files("logs", "logs", on_workers=True, replace=True, missing="delete")
    assert uri_workers.list_row_counts() == [5, 7]
