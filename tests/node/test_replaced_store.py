"""Without replicas, the servers' marks refuse an old store, also without a clean start."""

import asyncio
import contextlib

import pytest
from msgspec.structs import replace

from dualgap.consensus.mark_file import SLOT_NAMES, MarkFile, WitnessState
from dualgap.consensus.root_record import INITIAL_RECORD
from dualgap.errors import ConflictError, UnavailableError
from dualgap.protocol import api
from dualgap.server.node import Server
from tests.known_issues import KnownIssueError, mark_known_issue
from tests.node.test_restored_history import Operator, copy_disks, restore_disks
from tests.simulation.disk import MemoryDisk
from tests.storage.test_disk_faults import inject_errors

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


@pytest.mark.parametrize(
    ("is_root_collected", "is_coordinator_stopped"),
    [
        (False, True),
        (True, True),
        (True, False),
        pytest.param(False, False, marks=mark_known_issue("store-replaced-under-a-coordinator")),
    ],
)
def test_old_store_is_refused_beside_a_running_server(
    is_root_collected, is_coordinator_stopped, monkeypatch
):
    # A server that has the replaced file open does not notice the old store.
    monkeypatch.setattr(Server, "_monitor_history", lambda _: asyncio.Event().wait())
    operator = Operator(1, 1)
    store, coordinators = operator.cluster.metadata, operator.cluster.list_machines("coordinator")

    async def replace_store():
        old_revisions = await create_old_store(operator, COLLECTION_SECONDS * is_root_collected)
        await operator.stop_machines(coordinators * is_coordinator_stopped)
        current_revisions, store.revisions = store.revisions, old_revisions
        if is_coordinator_stopped:
            await operator.start_machines(coordinators)
        try:
            await operator.send_request(api.ListDatasets(), 10.0)
        except UnavailableError as error:
            assert "use the current SQLite file" in str(error)
        else:
            raise KnownIssueError("the old store was read")
        await operator.stop_machines(operator.machines)
        store.revisions = current_revisions
        await operator.start_machines(operator.machines)
        assert not operator.refusals and not await operator.is_worker_drained()

    operator.run_steps(replace_store)


@pytest.mark.parametrize("is_store_old", [False, True])
@pytest.mark.parametrize("operation", ["sync_file", "read_file"])
def test_io_errors_at_a_start_do_not_hide_the_marks(operation, is_store_old):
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
        await asyncio.sleep(15.0)
        if is_store_old:
            assert "use the current SQLite file" in operator.refusals.get(server.node_id, "")
        else:
            assert not operator.refusals and not await operator.is_worker_drained()

    operator.run_steps(start_with_errors)


@pytest.mark.parametrize("operation", ["sync_file", "read_file"])
def test_mark_that_is_saved_after_a_failed_load_is_the_newest(operation):
    disk = MemoryDisk()
    file = MarkFile(disk, has_votes=False)
    for revision in 1, 2, 3:
        file.save_state(WitnessState(replace(INITIAL_RECORD, revision=revision)))
    file = MarkFile(disk, has_votes=False)
    with inject_errors(disk, operation, suffix=""):
        file.load_state()
    file.save_state(WitnessState(replace(INITIAL_RECORD, revision=3)))
    assert MarkFile(disk, has_votes=False).load_state().mark.revision == 3


@mark_known_issue("io-errors-at-a-start-hide-the-marks")
def test_corrupt_marks_do_not_accept_an_old_store():
    operator = Operator(1, 1)
    (server,) = operator.servers

    async def start_with_corrupt_marks():
        old_revisions = await create_old_store(operator, COLLECTION_SECONDS)
        await operator.stop_machines(operator.machines)
        operator.cluster.metadata.revisions = old_revisions
        for disk in server.disks:
            for name in disk.list_files().keys() & set(SLOT_NAMES):
                disk.write_file(name, 0, [bytes(disk.list_files()[name])])
        await operator.start_machines(operator.machines)
        with contextlib.suppress(UnavailableError):
            if await operator.is_worker_drained():
                raise KnownIssueError("the old store was read")

    operator.run_steps(start_with_corrupt_marks)


@pytest.mark.parametrize(
    "is_server_stopped",
    [True, pytest.param(False, marks=mark_known_issue("store-of-another-branch-is-served"))],
)
def test_store_of_another_branch_is_refused(is_server_stopped):
    operator = Operator(1, 1)
    store, machines = operator.cluster.metadata, operator.machines
    restarted = machines if is_server_stopped else operator.cluster.list_machines("coordinator")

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
        with contextlib.suppress(UnavailableError):
            assert await operator.is_worker_drained()
            raise KnownIssueError("the store of the discarded branch was read")
        await operator.stop_machines(machines)
        store.revisions = current_revisions
        await operator.start_machines(machines)
        assert not operator.refusals and not await operator.is_worker_drained()

    operator.run_steps(replace_store)


@mark_known_issue("waiting-server-is-reported-as-stopped")
@pytest.mark.parametrize("is_declared_lost", [False, True])
def test_server_with_unreadable_marks_is_not_reported_as_stopped(is_declared_lost):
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
            assert server.node and not operator.refusals
            if is_declared_lost:
                with contextlib.suppress(ConflictError):
                    await operator.send_request(api.DeclareServerLost(server.node_id), 10.0)
                    raise KnownIssueError("a running server was declared lost")
            else:
                with pytest.raises(UnavailableError) as caught:
                    await operator.send_request(api.ListDatasets(), 10.0)
                if "start it" in str(caught.value):
                    raise KnownIssueError(f"the server is running: {caught.value}")
                assert server.node_id in str(caught.value)

    operator.run_steps(start_with_read_errors)
