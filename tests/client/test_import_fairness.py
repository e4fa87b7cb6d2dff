"""An import whose plan is slow commits although other imports keep changing its dataset."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from dualgap import Client
from dualgap.client import imports
from dualgap.client.connection import Connection
from dualgap.coordinator import retrying_imports
from dualgap.errors import InvalidInputError, UnavailableError
from dualgap.node import changes
from dualgap.protocol.api import AddPartitions, CloseImport, DeleteDataset, OpenImport
from tests.client.problems import create_problem
from tests.helpers import wait_until
from tests.known_issues import KnownIssueError, mark_known_issue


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


@pytest.mark.parametrize("retry_timeouts", [(5, 600), (600, 5)])
def test_blocked_retry_delays_other_imports_for_the_shorter_retry_timeout(
    shared_cluster, shared_client, unique_name, monkeypatch, retry_timeouts
):
    is_released, (matrix, labels) = threading.Event(), create_problem()

    async def plan_change(lease, cache):
        if cache:
            await asyncio.to_thread(is_released.wait)
            raise InvalidInputError("the blocked worker has failed")
        cache["conflict"] = await asyncio.to_thread(
            shared_client.import_matrix, unique_name, matrix, labels
        )
        return DeleteDataset(unique_name)

    monkeypatch.setattr(imports, "RENEWAL_SECONDS", 0.02)
    with (
        Client(shared_cluster.urls, retry_timeout=retry_timeouts[0]) as blocked_client,
        Client(shared_cluster.urls, retry_timeout=retry_timeouts[1]) as client,
        ThreadPoolExecutor(2) as executor,
    ):
        try:
            commit = imports.commit_with_lease(blocked_client._connection, plan_change, unique_name)
            executor.submit(blocked_client._run_coroutine, commit)
            probe = OpenImport(unique_name, None, unique_name)
            wait_until(lambda: shared_client._send_read(probe).has_retrying_import)
            shared_client._send_read(CloseImport(unique_name))
            future = executor.submit(client.import_matrix, unique_name, matrix * 2, labels)
            assert future.result(imports.ADMISSION_TIMEOUT / 2).added
        finally:
            is_released.set()


@mark_known_issue("large-import-starves")
@pytest.mark.parametrize("competitor", ["import", "deletion"])
def test_retrying_import_precedes_changes_that_do_not_wait(
    shared_cluster, shared_client, unique_name, monkeypatch, competitor
):
    """A change commits between each read and its request. Imports wait only for a timeout."""
    call_coordinators, (matrix, labels) = Connection._call_coordinators, create_problem()
    identities = {
        factor: shared_client.import_matrix(unique_name, matrix * factor, labels).added[0].identity
        for factor in range(2, 7)
    }

    def commit_competing_change():
        factor, identity = identities.popitem()
        if competitor == "import":
            other_client.import_matrix(unique_name, matrix * -factor, labels)
        else:
            other_client.delete_dataset(unique_name, [identity])

    async def intercept_call(connection, request, *arguments):
        if connection is shared_client._connection and isinstance(request, AddPartitions):
            future = asyncio.wrap_future(executor.submit(commit_competing_change))
            await asyncio.wait([future], timeout=30)
        return await call_coordinators(connection, request, *arguments)

    if competitor == "import":
        monkeypatch.setattr(imports, "ADMISSION_TIMEOUT", 0.0)
    monkeypatch.setattr(imports, "RENEWAL_SECONDS", 0.02)
    monkeypatch.setattr(changes, "MAX_CONFLICT_COUNT", len(identities) - 1)
    monkeypatch.setattr(changes, "MAX_BACKOFF_SECONDS", 0.1)
    monkeypatch.setattr(Connection, "_call_coordinators", intercept_call)
    with Client(shared_cluster.urls) as other_client, ThreadPoolExecutor(1) as executor:
        try:
            assert shared_client.import_matrix(unique_name, matrix, labels).added
        except UnavailableError as error:
            assert "concurrent changes" in str(error)
            raise KnownIssueError("every attempt of the import had a conflict") from error
