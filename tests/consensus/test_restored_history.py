"""Servers whose disks do not belong to the metadata store's history, in the simulator."""

import asyncio
import itertools

import pytest

from dualgap.consensus.witness_record_file import SLOT_NAMES
from dualgap.errors import ConflictError, NotFoundError, UnavailableError
from dualgap.node.cluster_binding import CLUSTER_FILE
from dualgap.protocol import api
from tests.consensus.cluster_operator import Operator, copy_disks, erase_disks, restore_disks
from tests.simulation.cluster import Machine
from tests.simulation.identity_faults import copy_machine
from tests.simulation.metadata import MetadataServer

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


@pytest.mark.parametrize(
    ("replica_count", "added_count", "order"),
    [
        *((3, count, order) for count in (2, 5) for order in ("first", "together", "last")),
        (3, 2, "after_etcd_loss"),
        (3, 2, "never_stopped"),
        (1, 1, "first"),
        (1, 1, "last"),
    ],
)
def test_servers_added_after_a_backup_do_not_undo_its_restore(replica_count, added_count, order):
    operator = Operator(replica_count, replica_count)
    cluster, originals = operator.cluster, operator.machines
    added = [Machine(cluster, "server", 3 + index) for index in range(added_count)]

    async def restore_backup():
        await operator.start_machines(originals)
        await operator.stop_machines(originals)
        backup, store_backup = copy_disks(originals), cluster.metadata.revisions[-1:]
        await operator.start_machines(originals + added)
        for server in operator.servers if added_count == 5 else ():
            await operator.send_request(api.DrainNode(server.node_id))
            await asyncio.sleep(3.0)
        await operator.commit_drains(*[False, True] * 20)
        if order == "never_stopped":
            for machine in added:
                machine.loop.pause_count += 1
        await operator.stop_machines(originals + added * (order != "never_stopped"))
        restore_disks(backup)
        cluster.metadata.revisions = store_backup
        expected_disks = copy_disks(added)

        others = [machine for machine in originals if machine.role != "server"]
        groups = {
            "first": [added + others, operator.servers],
            "together": [added + originals],
            "last": [originals, added],
        }
        for machines in groups.get(order, [originals]):
            await operator.start_machines(machines)
        if order == "after_etcd_loss":
            await operator.stop_machines(originals)
            cluster.metadata.revisions = [{}]
            await operator.start_machines(added + others)
            await operator.start_machines(operator.servers)
        if order == "never_stopped":
            for machine in added:
                machine.loop.resume_process()
            await asyncio.sleep(15.0)
        assert not await operator.is_worker_drained()
        assert operator.refusals.keys() == {machine.node_id for machine in added}
        assert all("empty its data directory" in text for text in operator.refusals.values())
        assert order == "never_stopped" or copy_disks(added) == expected_disks

        for machine in added:
            erase_disks(machine)
        await operator.start_machines(added)
        assert not operator.refusals and not await operator.is_worker_drained()

    operator.run_steps(restore_backup)


@pytest.mark.parametrize("disk", ["empty", "empty_with_new_id", "old"])
def test_server_without_replicas_needs_the_disk_that_it_last_used(disk):
    operator = Operator(1, 2)
    server, machines = operator.servers[1], operator.machines

    async def start_with_another_disk():
        await operator.start_machines(machines)
        await operator.stop_machines(machines)
        old_disks = copy_disks([server])
        await operator.start_machines(machines)
        await operator.commit_drains(True)
        await operator.stop_machines(machines)
        current_disks = copy_disks([server])
        restore_disks(old_disks) if disk == "old" else erase_disks(server)
        if disk == "empty_with_new_id":
            server.node_id = "new"
        await operator.start_machines(machines)
        assert "declare-lost server-1" in operator.refusals.pop(server.node_id)
        server.node_id = "server-1"
        restore_disks(current_disks)
        await operator.start_machines([server])
        assert not operator.refusals and await operator.is_worker_drained()

    operator.run_steps(start_with_another_disk)


@pytest.mark.parametrize("decision", ["drain", "undrain", "declare_lost"])
def test_operator_lets_a_server_without_replicas_start_empty(decision):
    operator = Operator(1, 2)
    server = operator.servers[1]

    async def replace_disk():
        await operator.start_machines(operator.machines)
        for node_id, error_type in ("server-1", ConflictError), ("worker-0", NotFoundError):
            with pytest.raises(error_type):
                await operator.send_request(api.DeclareServerLost(node_id))
        if decision != "declare_lost":
            await operator.send_request(api.DrainNode("server-1"))
            while (await operator.send_request(api.GetStatus())).under_replicated_blob_count != 0:
                await asyncio.sleep(0.01)
        if decision == "undrain":
            await operator.send_request(api.DrainNode("server-1", False))
            await asyncio.sleep(2.0)
        await operator.stop_machines([server])
        if decision == "declare_lost":
            await operator.send_request(api.DeclareServerLost("server-1"))
        erase_disks(server)
        await operator.start_machines([server])
        assert bool(operator.refusals) == (decision == "undrain")

    operator.run_steps(replace_disk)


def test_server_without_replicas_refuses_the_store_of_a_copy_that_has_run():
    operator = Operator(1, 1)
    cluster, (server,) = operator.cluster, operator.servers

    async def use_copied_store():
        await operator.start_machines(operator.machines)
        await operator.stop_machines(operator.machines)
        store = MetadataServer("copy")
        store.revisions = cluster.metadata.revisions[-1:]
        copies = [copy_machine(cluster, item, "copy-", store) for item in operator.machines]
        await operator.start_machines(copies)
        await operator.stop_machines([copy for copy in copies if copy.role == "server"])
        assert not operator.refusals
        server.metadata, expected_disks = store, copy_disks([server])
        await operator.start_machines([server])
        assert "--metadata-endpoints" in operator.refusals["server-0"]
        assert copy_disks([server]) == expected_disks

    operator.run_steps(use_copied_store)


@pytest.mark.parametrize("has_copy_committed", [False, True])
def test_cluster_without_replicas_keeps_its_commits_between_copies_of_its_store(has_copy_committed):
    operator = Operator(1, 1)
    cluster = operator.cluster

    async def alternate_stores():
        await operator.start_machines(operator.machines)
        await operator.stop_machines(operator.machines)
        copy = MetadataServer("copy")
        copy.revisions = cluster.metadata.revisions[-1:]
        visitors = operator.machines if has_copy_committed else operator.servers
        for store, machines in (copy, visitors), (cluster.metadata, operator.machines):
            await operator.stop_machines(operator.machines)
            for machine in machines:
                machine.metadata = store
            await operator.start_machines(machines)
            if store is copy and has_copy_committed:
                await operator.commit_drains(True)
        assert not operator.refusals and await operator.is_worker_drained() == has_copy_committed

    operator.run_steps(alternate_stores)


@pytest.mark.parametrize(
    ("is_file_corrupt", "is_store_empty"), [(False, False), (True, False), (True, True)]
)
def test_server_without_an_intact_cluster_file_refuses_a_copy_of_etcd(
    is_file_corrupt, is_store_empty
):
    operator = Operator(3, 3)
    cluster, server = operator.cluster, operator.servers[0]

    async def use_copied_store():
        await operator.start_machines(operator.machines)
        await operator.stop_machines([server])
        server.metadata = MetadataServer("copy")
        server.metadata.revisions = [{}] if is_store_empty else cluster.metadata.revisions[-1:]
        if is_file_corrupt:
            server.disks[1].corrupt_byte(CLUSTER_FILE, 0)
        else:
            server.disks[1].delete_file(CLUSTER_FILE)
        await operator.start_machines([server])
        assert "--metadata-endpoints" in operator.refusals["server-0"]
        server.metadata = cluster.metadata
        await operator.start_machines([server])
        assert not operator.refusals

    operator.run_steps(use_copied_store)


@pytest.mark.parametrize(
    ("added_count", "coordinator"),
    [
        (2, "empty"),
        (3, "intact"),
        (3, "intact_follower"),
        pytest.param(
            3,
            "empty",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="empty nodes cannot know the old cluster"
            ),
        ),
    ],
)
def test_empty_servers_that_start_first_after_a_loss_of_etcd_keep_the_history(
    added_count, coordinator
):
    operator = Operator(3, 3)
    cluster, originals = operator.cluster, operator.machines
    added = [Machine(cluster, "server", 3 + index) for index in range(added_count)]

    async def lose_metadata():
        await operator.start_machines(originals)
        await operator.commit_drains(True)
        await operator.stop_machines(originals)
        cluster.metadata.revisions = [{}]
        if coordinator == "empty":
            cluster.machines["coordinator-0"].known_record_disk.restore_snapshot({})
        if coordinator == "intact_follower":
            await operator.start_machines([Machine(cluster, "coordinator", 1)])
        await operator.start_machines([item for item in originals if item.role != "server"])
        await operator.start_machines(added)
        await operator.start_machines(operator.servers)
        assert not operator.refusals and await operator.is_worker_drained()

    operator.run_steps(lose_metadata)


def test_new_cluster_requires_coordinators_that_know_no_other():
    operator = Operator(3, 3)
    (coordinator,) = operator.cluster.list_machines("coordinator")

    async def create_second_cluster():
        await operator.start_machines(operator.machines)
        await operator.stop_machines(operator.machines)
        operator.cluster.metadata.revisions = [{}]
        for server in operator.servers:
            erase_disks(server)
        await operator.start_machines(operator.machines)
        for request in api.GetStatus(), api.GetClusterTag(), api.CountResponses():
            with pytest.raises(UnavailableError, match="coordinator with an empty data directory"):
                await operator.send_request(request, 10.0)
        await operator.stop_machines([coordinator])
        coordinator.known_record_disk.restore_snapshot({})
        await operator.start_machines([coordinator])
        await operator.commit_drains(True)
        assert not operator.refusals and await operator.is_worker_drained()

    operator.run_steps(create_second_cluster)


@pytest.mark.parametrize(
    ("server_count", "decision"), [(3, "restore"), (3, "keep_commits"), (5, "restore")]
)
def test_restore_that_omits_a_witness_and_the_next_etcd_leader_waits(server_count, decision):
    operator = Operator(3, server_count)
    store, restored = operator.cluster.metadata, operator.servers[1:]

    async def restore_other_servers():
        await operator.start_machines(operator.machines)
        partial_backup, backup = copy_disks(restored), copy_disks(operator.servers)
        store_backup = store.revisions[-1:]
        await operator.commit_drains(True, False, True, False, True)
        await operator.stop_machines(operator.machines)
        restore_disks(partial_backup)
        await operator.start_machines(operator.servers)
        await operator.start_machines([item for item in operator.machines if item.role != "server"])
        with pytest.raises(UnavailableError, match="restore all servers and metadata nodes"):
            await operator.send_request(api.ListDatasets(), 10.0)
        await operator.stop_machines(operator.machines)
        if decision == "restore":
            restore_disks(backup)
            store.revisions = store_backup
        else:
            for server, name in itertools.product(restored, SLOT_NAMES):
                server.disks[1].delete_file(name)
        await operator.start_machines(operator.machines)
        assert await operator.is_worker_drained() == (decision == "keep_commits")

    operator.run_steps(restore_other_servers)
