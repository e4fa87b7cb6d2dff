"""Without replicas, the witnesses restore an old or empty store, and refuse another branch."""

import asyncio
import contextlib
from functools import partial

import pytest

from dualgap.consensus.witness_record_file import SLOT_NAMES
from dualgap.errors import UnavailableError
from dualgap.protocol import api
from dualgap.runtime.tasks import Batcher
from dualgap.server.node import Server
from tests.consensus.cluster_operator import (
    Operator,
    copy_disks,
    make_disks_read_only,
    restore_disks,
)
from tests.simulation.cluster import Machine
from tests.storage.fakes import measure_duration
from tests.storage.support import inject_errors

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
COLLECTION_SECONDS = 120.0


async def create_old_store(operator, age_seconds):
    """Return the revisions of a store in which the worker is still drained."""
    await operator.start_machines(operator.machines)
    await operator.commit_drains(True)
    old_revisions = operator.cluster.metadata.revisions[-1:]
    await operator.commit_drains(*[False, True] * 4, False)
    await asyncio.sleep(age_seconds)
    return old_revisions


@pytest.mark.parametrize("server_count", [1, 2, 5])
@pytest.mark.parametrize("stopped", ["none", "coordinator", "all"])
@pytest.mark.parametrize("store_state", ["old", "collected", "empty"])
def test_store_is_restored(store_state, stopped, server_count, monkeypatch):
    # A server that has the replaced file open does not notice the old store.
    monkeypatch.setattr(Server, "_monitor_history", lambda _: asyncio.Event().wait())
    operator = Operator(1, server_count)
    machines = [item for item in operator.machines if stopped in ("all", item.role)]

    async def replace_store():
        revisions = await create_old_store(operator, COLLECTION_SECONDS * (store_state != "old"))
        await operator.stop_machines(machines)
        operator.cluster.metadata.revisions = [{}] if store_state == "empty" else revisions
        if machines:
            await operator.start_machines(machines)
        assert not operator.refusals and not await operator.is_worker_drained()
        await operator.commit_drains(True)
        assert await operator.is_worker_drained()

    operator.run_steps(replace_store)


@pytest.mark.parametrize("server_count", [1, 2])
def test_store_without_the_last_commit_is_restored(server_count):
    operator = Operator(1, server_count)

    async def lose_last_commit():
        await operator.start_machines(operator.machines)
        old_revisions = operator.cluster.metadata.revisions[-1:]
        await operator.commit_drains(True)
        await operator.stop_machines(operator.machines)
        operator.cluster.metadata.revisions = old_revisions
        await operator.start_machines(operator.machines)
        assert not operator.refusals and await operator.is_worker_drained()

    operator.run_steps(lose_last_commit)


@pytest.mark.parametrize("is_store_empty", [False, True])
@pytest.mark.parametrize("cause", ["stopped", "read_only", "running"])
def test_server_that_missed_the_last_commits_serves_no_store_without_them(cause, is_store_empty):
    """In the case "running", only its link to the coordinator has failed."""
    operator = Operator(1, 2)
    cluster, (current, absent) = operator.cluster, operator.servers

    async def start_with_old_store():
        await operator.start_machines(operator.machines)
        old_revisions = [{}] if is_store_empty else cluster.metadata.revisions[-1:]
        with make_disks_read_only(absent) if cause == "read_only" else contextlib.nullcontext():
            await operator.stop_machines([absent] * (cause == "stopped"))
            cluster.bus.rules.append(
                lambda source, target, _: 1e6 * (cause == "running" and target == absent.address)
            )
            await operator.commit_drains(True)
            stopped = operator.list_other_machines(*[absent] * (cause == "running"))
            await operator.stop_machines(stopped)
        cluster.bus.rules.clear()
        cluster.metadata.revisions = old_revisions
        await operator.start_machines([item for item in stopped if item is not current])
        for request in api.ListDatasets(), api.DrainNode("worker-0", False):
            with pytest.raises(UnavailableError, match="server-0"):
                await operator.send_request(request, 10.0)
        await operator.start_machines([current])
        assert not operator.refusals and await operator.is_worker_drained()

    operator.run_steps(start_with_old_store)


def test_store_is_not_served_without_the_commits_that_a_read_only_server_has_missed():
    """The only witness must store the change that adds a successor, so nothing is committed."""
    operator = Operator(1, 1)
    store, added = operator.cluster.metadata, [Machine(operator.cluster, "server", 1)]

    async def start_with_old_store():
        await operator.start_machines(operator.machines)
        old_revisions = store.revisions[-1:]
        with make_disks_read_only(operator.servers[0]):
            await operator.start_machines(added)
            with pytest.raises(UnavailableError, match="server-0 cannot store its witness record"):
                await operator.send_request(api.DrainNode("worker-0"), 30.0)
            await operator.stop_machines(operator.machines + added)
        store.revisions = old_revisions
        await operator.start_machines(operator.machines + added)
        await operator.commit_drains(True)
        assert not operator.refusals and await operator.is_worker_drained()

    operator.run_steps(start_with_old_store)


@pytest.mark.parametrize("is_store_old", [False, True])
@pytest.mark.parametrize("operation", ["sync_file", "read_file"])
def test_io_errors_at_a_start_do_not_hide_the_witness_records(operation, is_store_old):
    operator = Operator(1, 1)
    (server,) = operator.servers

    async def start_with_errors():
        old_revisions = await create_old_store(operator, COLLECTION_SECONDS)
        await operator.stop_machines(operator.machines)
        if is_store_old:
            operator.cluster.metadata.revisions = old_revisions
        with contextlib.ExitStack() as stack:
            for disk in server.disks:
                stack.enter_context(inject_errors(disk, operation, suffix=""))
            await operator.start_machines(operator.machines)
        assert "unreadable" in operator.refusals[server.node_id]
        await operator.start_machines([server])
        assert not operator.refusals and not await operator.is_worker_drained()

    operator.run_steps(start_with_errors)


@pytest.mark.parametrize("store_state", ["current", "old", "empty"])
def test_corrupt_witness_records_accept_a_store_only_after_a_declaration(store_state):
    operator = Operator(1, 1)
    (server,), store = operator.servers, operator.cluster.metadata

    async def start_with_corrupt_witness_records():
        old_revisions = await create_old_store(operator, COLLECTION_SECONDS)
        await operator.stop_machines(operator.machines)
        store.revisions = {"old": old_revisions, "empty": [{}]}.get(store_state, store.revisions)
        for name in SLOT_NAMES:
            server.disks[0].corrupt_byte(name, 0)
        await operator.start_machines(operator.machines)
        with pytest.raises(UnavailableError):
            await operator.is_worker_drained()
        if store_state == "current":
            assert "declare-lost server-0" in operator.refusals[server.node_id]
            await operator.send_request(api.DeclareServerLost(server.node_id), 10.0)
            await operator.start_machines([server])
            assert not operator.refusals and not await operator.is_worker_drained()

    operator.run_steps(start_with_corrupt_witness_records)


@pytest.mark.parametrize("server_count", [1, 3])
@pytest.mark.parametrize("stopped", ["none", "coordinator", "all"])
@pytest.mark.parametrize("remedy", ["current_store", "empty_store"])
def test_store_of_another_branch_is_refused(remedy, stopped, server_count):
    operator = Operator(1, server_count)
    store, machines = operator.cluster.metadata, operator.machines
    restarted = [item for item in machines if stopped in ("all", item.role)]

    async def replace_store():
        await operator.start_machines(machines)
        await operator.stop_machines(machines)
        first_disks, first_revisions = copy_disks(machines), store.revisions[-1:]
        await operator.start_machines(machines)
        await operator.commit_drains(*[False, True] * 10)
        await operator.stop_machines(machines)
        later_revisions = store.revisions[-1:]

        restore_disks(first_disks)
        store.revisions = first_revisions
        await operator.start_machines(machines)
        await operator.commit_drains(True, False)
        await operator.stop_machines(restarted)
        current_revisions, store.revisions = store.revisions, later_revisions
        await operator.start_machines(restarted)
        with pytest.raises(UnavailableError):
            await operator.send_request(api.ListDatasets(), 10.0)
        assert all("another backup" in operator.refusals[item.node_id] for item in operator.servers)
        await operator.stop_machines(machines)
        store.revisions = current_revisions if remedy == "current_store" else [{}]
        await operator.start_machines(machines)
        assert not operator.refusals and not await operator.is_worker_drained()

    operator.run_steps(replace_store)


def test_server_with_unreadable_witness_records_exits_with_the_cause():
    """A server that only waited was reported as stopped, and could be declared lost."""
    operator = Operator(1, 2)
    server = operator.servers[1]

    async def start_with_read_errors():
        await operator.start_machines(operator.machines)
        await operator.commit_drains(True, False)
        await operator.stop_machines(operator.machines)
        with contextlib.ExitStack() as stack:
            for disk in server.disks:
                stack.enter_context(inject_errors(disk, "read_file", suffix=""))
            await operator.start_machines(operator.machines)
        assert server.node is None and "unreadable" in operator.refusals[server.node_id]
        with pytest.raises(UnavailableError, match=server.node_id):
            await operator.send_request(api.ListDatasets(), 10.0)

    operator.run_steps(start_with_read_errors)


@pytest.mark.parametrize("server_count", [1, 2])
@pytest.mark.parametrize("fault", ["read_only", "stalled"])
@pytest.mark.parametrize("is_commit_pending", [False, True])
def test_reads_while_no_witness_can_vote(is_commit_pending, fault, server_count):
    """The store has a successor of the last acknowledged record. Only a new root stops reads."""
    operator = Operator(1, server_count)
    (coordinator,), faults = operator.cluster.list_machines("coordinator"), [fault]

    async def refuse_changes(service, changes):
        if "read_only" in faults:
            raise UnavailableError("Read-only file system")
        while faults:
            await asyncio.sleep(0.1)
        await service._store_changes(changes)

    async def read_without_votes():
        await operator.start_machines(operator.machines)
        await asyncio.sleep(60.0)  # The last horizon is committed.
        await operator.commit_drains(True)
        acknowledged = operator.read_record()
        for server in operator.servers:
            service = server.node._witness_service
            service._writes = Batcher(partial(refuse_changes, service))
        if is_commit_pending:
            with pytest.raises(UnavailableError):
                await operator.send_request(api.DrainNode("worker-0", False), 5.0)
        await asyncio.sleep(5.0)
        assert operator.read_record().revision > acknowledged.revision
        assert (operator.read_record().pointer != acknowledged.pointer) == is_commit_pending
        for _ in range(2):  # The second time, the coordinator has restarted.
            if is_commit_pending:
                with pytest.raises(UnavailableError, match="server-0"):
                    await operator.send_request(api.ListDatasets(), 5.0)
            else:
                await operator.send_request(api.ListDatasets(), 5.0)
                assert await measure_duration(operator.send_request(api.ListDatasets(), 5.0)) < 0.5
            await operator.stop_machines([coordinator])
            await operator.start_machines([coordinator])
        faults.clear()
        await operator.commit_drains(False)
        assert not await operator.is_worker_drained()

    operator.run_steps(read_without_votes)
