"""An import on workers directly after the removal of a worker."""

import pytest
from msgspec.structs import replace

from dualgap import Client
from dualgap.client.session.connection import Connection
from tests.ingest.support import start_worker_disks, write_rows


@pytest.mark.parametrize("is_replaced", [False, True])
def test_drained_worker_is_omitted_once_its_heartbeat_expires(tmp_path, monkeypatch, is_replaced):
    async def get_stale_status(connection):
        monkeypatch.undo()
        return replace(await connection.get_status(), nodes=stale_nodes)

    with start_worker_disks(tmp_path) as disks:
        write_rows(disks / "b/logs/hour-1", 5)
        disks.client.drain_node("a")
        stale_nodes = disks.client.get_status().nodes
        disks.stop_worker("a")
        if is_replaced:
            disks.replace_disk("d")
            disks.start_worker("d")
        monkeypatch.setattr(Connection, "get_status", get_stale_status)
        with Client(disks.cluster.urls) as client:
            client.import_files("logs", "logs", on_workers=True)
        assert disks.list_row_counts() == [5]
