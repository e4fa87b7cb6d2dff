"""An import whose plan is slow commits although other imports keep changing its dataset."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor

from dualgap import Client
from dualgap.client import imports
from dualgap.client.connection import Connection
from dualgap.coordinator import retrying_imports
from dualgap.node import changes
from dualgap.protocol.api import AddPartitions, OpenImport
from tests.client.problems import create_problem


def test_new_imports_wait_for_a_retrying_import(
    shared_cluster, shared_client, unique_name, monkeypatch
):
    call_coordinators, futures = Connection._call_coordinators, []
    has_committed_or_waited = threading.Event()
    matrix, labels = create_problem()

    def start_other_import():
        has_committed_or_waited.clear()
        rows = matrix * (2 + len(futures))
        futures.append(executor.submit(other_client.import_matrix, unique_name, rows, labels))
        futures[-1].add_done_callback(lambda _: has_committed_or_waited.set())
        assert has_committed_or_waited.wait(60)

    async def intercept_call(connection, request, *arguments):
        if connection is shared_client._connection:
            if isinstance(request, AddPartitions):
                await asyncio.to_thread(start_other_import)
            return await call_coordinators(connection, request, *arguments)
        reply = await call_coordinators(connection, request, *arguments)
        if isinstance(request, OpenImport):
            if request.stamp is not None and connection not in planning_connections:
                has_committed_or_waited.set()
            elif request.stamp is None:
                planning_connections.clear()
        return reply

    send_planned_change, planning_connections = Connection.send_planned_change, set()

    def record_planning(connection, *arguments):
        planning_connections.add(connection)
        return send_planned_change(connection, *arguments)

    monkeypatch.setattr(imports, "RENEWAL_SECONDS", 0.02)
    monkeypatch.setattr(changes, "MAX_CONFLICT_COUNT", 30)
    monkeypatch.setattr(changes, "MAX_BACKOFF_SECONDS", 0.1)
    monkeypatch.setattr(Connection, "_call_coordinators", intercept_call)
    monkeypatch.setattr(Connection, "send_planned_change", record_planning)
    with Client(shared_cluster.urls) as other_client, ThreadPoolExecutor(1) as executor:
        assert shared_client.import_matrix(unique_name, matrix, labels).added
        assert all(future.result().added for future in futures)
    assert len(shared_client.get_dataset(unique_name).partitions) == 1 + len(futures)


def test_priority_ends_with_the_renewals(monkeypatch):
    registry = retrying_imports.RetryingImports()
    monkeypatch.setattr(retrying_imports, "get_loop_time", lambda: 0)
    registry.record_renewal(OpenImport("first", 1, "logs", is_retrying=True))
    assert registry.has_import("logs")
    assert not registry.has_import("other")
    monkeypatch.setattr(retrying_imports, "get_loop_time", lambda: retrying_imports.EXPIRY_SECONDS)
    registry.record_renewal(OpenImport("second", None, "logs"))
    assert not registry.has_import("logs")
