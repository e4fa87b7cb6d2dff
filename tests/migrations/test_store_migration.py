"""The first start of a SQLite cluster of an earlier release checks each server once."""

import msgspec
import pytest

from dualgap.consensus.root_record import RootRecord
from dualgap.consensus.stored_record import ROOT_KEY
from dualgap.consensus.witness_record_file import SLOT_NAMES, WitnessRecordFile, WitnessState
from dualgap.errors import ConflictError, NotFoundError, UnavailableError
from dualgap.migrations import unwitnessed_store
from dualgap.node.leader_link import get_registration_key
from dualgap.protocol import api
from dualgap.storage.record_files import create_empty_file
from dualgap.storage.records import encode_record
from tests.consensus.cluster_operator import Operator, copy_disks, erase_disks, restore_disks

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


async def stop_as_earlier_release(operator, has_witness_records):
    """Stop all nodes, and store the last commit as 0.3.0 does, or without has_witness_records as
    0.2.0.
    """
    await operator.stop_machines(operator.machines)
    store, last = operator.cluster.metadata, operator.read_record()
    record = RootRecord(last.revision, last.pointer, last.previous_pointer, (), (), last.cluster_id)
    store.put_value(ROOT_KEY, encode_record(record))
    operator.cluster.machines["coordinator-0"].known_record_disk.restore_snapshot({})
    for server in operator.servers:
        for disk in server.disks:
            for name in SLOT_NAMES:
                disk.delete_file(name)
            if has_witness_records:
                state = WitnessState(record, generations={server.node_id: (1, "earlier")})
                WitnessRecordFile(disk).save_state(state)
        if has_witness_records:
            create_empty_file(server.disks[0], f"disk-{record.revision}")
            store.put_value(f"disks/{server.node_id}", f"disk-{record.revision}".encode())
    if has_witness_records:
        revisions = {server.node_id: record.revision for server in operator.servers}
        store.put_value("mark-revisions", msgspec.msgpack.encode(revisions))
    return store.revisions[-1:]


async def create_earlier_cluster(operator, has_witness_records=True):
    await operator.start_machines(operator.machines)
    await operator.commit_drains(True)
    return await stop_as_earlier_release(operator, has_witness_records)


@pytest.mark.parametrize("has_witness_records", [False, True])
@pytest.mark.parametrize("server_count", [1, 2])
def test_servers_become_witnesses_and_restore_the_unmigrated_store(
    server_count, has_witness_records
):
    operator = Operator(1, server_count)
    store = operator.cluster.metadata

    async def start_twice():
        old_revisions = await create_earlier_cluster(operator, has_witness_records)
        await operator.start_machines(operator.machines)
        assert await operator.is_worker_drained()
        assert len(operator.list_witness_ids()) == server_count
        assert not any(map(store.list_values, unwitnessed_store.OBSOLETE_PREFIXES))
        await operator.commit_drains(False)
        await operator.stop_machines(operator.machines)
        store.revisions = old_revisions
        await operator.start_machines(operator.machines)
        assert not operator.refusals and not await operator.is_worker_drained()

    operator.run_steps(start_twice)


@pytest.mark.parametrize("is_store_empty", [False, True])
def test_witness_records_of_an_earlier_release_refuse_an_old_store(is_store_empty):
    operator = Operator(1, 2)
    store = operator.cluster.metadata

    async def start_with_old_store():
        old_revisions = await create_earlier_cluster(operator)
        await operator.start_machines(operator.machines)
        await operator.commit_drains(False)
        current_revisions = await stop_as_earlier_release(operator, has_witness_records=True)
        store.revisions = [{}] if is_store_empty else old_revisions
        expected_disks = copy_disks(operator.servers)
        await operator.start_machines(operator.machines)
        with pytest.raises(UnavailableError):
            await operator.send_request(api.ListDatasets(), 10.0)
        assert all("-wal" in operator.refusals[server.node_id] for server in operator.servers)
        assert copy_disks(operator.servers) == expected_disks
        await operator.stop_machines(operator.machines)
        store.revisions = current_revisions
        await operator.start_machines(operator.machines)
        assert not operator.refusals and not await operator.is_worker_drained()

    operator.run_steps(start_with_old_store)


@pytest.mark.parametrize("remedy", ["mount", "declare_lost"])
@pytest.mark.parametrize(
    "disk", ["empty", "empty_without_witness_records", "empty_with_new_id", "old"]
)
def test_migration_waits_for_the_disk_that_a_server_last_used(disk, remedy):
    operator = Operator(1, 2)
    server = operator.servers[1]

    async def start_with_another_disk():
        await create_earlier_cluster(operator)
        old_disks = copy_disks([server])
        await operator.start_machines(operator.machines)
        await operator.stop_machines([server])
        await operator.commit_drains(False, True)  # server-0 has the root.
        await stop_as_earlier_release(
            operator, has_witness_records=disk != "empty_without_witness_records"
        )
        current_disks = copy_disks([server])
        restore_disks(old_disks) if disk == "old" else erase_disks(server)
        server.node_id = "new" if disk == "empty_with_new_id" else "server-1"
        await operator.start_machines(operator.machines)
        assert "declare-lost server-1" in operator.refusals[server.node_id]
        with pytest.raises(UnavailableError, match="server-1 has not confirmed"):
            await operator.send_request(api.ListDatasets(), 10.0)
        if remedy == "mount":
            operator.refusals.clear()
            server.node_id = "server-1"
            restore_disks(current_disks)
        else:
            for node_id, error_type in ("server-0", ConflictError), ("worker-0", NotFoundError):
                with pytest.raises(error_type):
                    await operator.send_request(api.DeclareServerLost(node_id))
            await operator.send_request(api.DeclareServerLost("server-1"))
        await operator.start_machines([server])
        assert not operator.refusals and await operator.is_worker_drained()

    operator.run_steps(start_with_another_disk)


def test_migration_waits_for_a_server_whose_registration_was_deleted():
    """A local cluster deletes the registration of a node whose port is taken."""
    operator = Operator(1, 2)
    late_server = operator.servers[1]

    async def start_in_turn():
        await create_earlier_cluster(operator)
        operator.cluster.metadata.put_value(get_registration_key("server", "server-1"), None)
        await operator.start_machines(operator.list_other_machines(late_server))
        with pytest.raises(UnavailableError, match="server-1 has not confirmed"):
            await operator.send_request(api.ListDatasets(), 10.0)
        await operator.start_machines([late_server])
        assert await operator.is_worker_drained()

    operator.run_steps(start_in_turn)


@pytest.mark.parametrize("are_all_drained", [False, True])
def test_migration_omits_a_server_whose_drain_only_the_root_records(are_all_drained):
    operator = Operator(1, 2)
    remaining, removed = operator.servers

    async def restart_nodes():
        await operator.start_machines(operator.machines)
        await operator.send_request(api.DrainNode(removed.node_id))
        await operator.stop_machines([removed])
        await operator.send_request(api.DrainNode(remaining.node_id, are_all_drained))
        await operator.commit_drains(True)
        await stop_as_earlier_release(operator, has_witness_records=False)
        await operator.start_machines(operator.list_other_machines(removed))
        if are_all_drained:  # Then any of them can have received a later commit.
            with pytest.raises(UnavailableError, match="server-1 has not confirmed"):
                await operator.is_worker_drained()
        else:
            assert await operator.is_worker_drained()

    operator.run_steps(restart_nodes)


async def commit_to_first_server_as_earlier_release(operator):
    await operator.start_machines(operator.machines)
    await operator.stop_machines(operator.servers[1:])
    await operator.commit_drains(True)
    await stop_as_earlier_release(operator, has_witness_records=False)


def test_root_of_an_earlier_release_survives_its_server_after_the_first_start():
    operator = Operator(1, 2)
    server, other_server = operator.servers

    async def replace_disk():
        await commit_to_first_server_as_earlier_release(operator)
        await operator.start_machines(operator.machines)
        await operator.stop_machines(operator.machines)
        for machine in operator.servers:
            erase_disks(machine)
        await operator.start_machines(operator.list_other_machines(*operator.servers))
        with pytest.raises(UnavailableError, match="declare it lost too"):
            await operator.send_request(api.DeclareServerLost(server.node_id), 5.0)
        await operator.send_request(api.DeclareServerLost(other_server.node_id))
        await operator.start_machines([server])
        assert not operator.refusals and await operator.is_worker_drained()

    operator.run_steps(replace_disk)


def test_root_that_is_lost_before_the_migration_has_a_remedy():
    """Releases 0.1.0 and 0.2.0 stored the root on one server only."""
    operator = Operator(1, 2)
    server = operator.servers[0]

    async def replace_disk():
        await commit_to_first_server_as_earlier_release(operator)
        disks = copy_disks([server])
        erase_disks(server)
        await operator.start_machines(operator.list_other_machines(server))
        await operator.send_request(api.DeclareServerLost(server.node_id))
        await operator.start_machines([server])
        with pytest.raises(UnavailableError, match=r"no server has Root.*create a new cluster"):
            await operator.send_request(api.ListDatasets(), 20.0)
        await operator.stop_machines([server])
        restore_disks(disks)  # The declaration has destroyed nothing.
        await operator.send_request(api.DeclareServerLost(server.node_id), 20.0)
        await operator.start_machines([server])
        assert not operator.refusals and await operator.is_worker_drained()

    operator.run_steps(replace_disk)
