"""The work of an import's planning, which must not prevent the renewal of its lease."""

import threading

from dualgap.client.datasets import import_lease, imports
from dualgap.client.session.connection import Connection
from dualgap.protocol.api import OpenImport
from tests.client.problems import create_problem


def test_lease_is_renewed_during_planning(shared_client, unique_name, monkeypatch):
    decide_import, send_read = imports.decide_import, Connection.send_read
    renewal = threading.Event()

    async def record_renewal(connection, request, *arguments):
        if isinstance(request, OpenImport):
            renewal.set()
        return await send_read(connection, request, *arguments)

    def call_after_renewal(*arguments):
        renewal.clear()
        assert renewal.wait(20)
        return decide_import(*arguments)

    monkeypatch.setattr(import_lease, "RENEWAL_SECONDS", 0.05)
    monkeypatch.setattr(imports, "decide_import", call_after_renewal)
    monkeypatch.setattr(Connection, "send_read", record_renewal)
    assert shared_client.import_matrix(unique_name, *create_problem()).added
