"""Servers that are started with an empty store or with another cluster's, in the simulator."""

import asyncio
import contextlib
from unittest import mock

import pytest

from dualgap.consensus.root_record import RootRecord
from dualgap.consensus.witness import WitnessService
from dualgap.errors import DualgapError, UnavailableError
from dualgap.node.cluster_binding import CLUSTER_FILE, STORE_FILE_PREFIX
from dualgap.protocol import api
from dualgap.runtime.retries import retry_unavailable
from dualgap.storage.blob_owner import (
    OWNER_FILE_PREFIX,
    derive_owner_ids,
    list_owner_ids,
    write_owner_file,
)
from dualgap.storage.records import decode_record
from tests.simulation.identity_faults import copy_machine, use_foreign_store
from tests.simulation.metadata import MetadataServer
from tests.simulation.network import MemoryNetwork
from tests.simulation.runner import Simulation, wait_until
from tests.simulation.scenario import EAGER_COLLECTION, Scenario
from tests.simulation.violations import Violation


def copy_to_empty_store(cluster):
    """Return stopped copies of a coordinator and of the servers."""
    metadata = MetadataServer("empty")
    machines = cluster.list_machines("coordinator")[:1] + cluster.list_machines("server")
    return [copy_machine(cluster, machine, "new-", metadata) for machine in machines]


async def call_new_coordinator(cluster, request):
    network = MemoryNetwork(cluster.bus, cluster.scheduler.control_loop, "new-client")
    return await retry_unavailable(lambda: network.call("new-coordinator-0", request, 5.0), 10.0)


def corrupt_cluster_file(server):
    server.disks[1].corrupt_byte(CLUSTER_FILE, 0)


def delete_store_file(server):
    """Earlier releases wrote none."""
    server.disks[1].delete_file(STORE_FILE_PREFIX + server.metadata.store_id)


@pytest.mark.parametrize("damage_disk", [None, delete_store_file, corrupt_cluster_file])
def test_witness_does_not_fork_its_cluster_into_an_empty_store(damage_disk):
    """Empty servers with its peers' ids would catch up from it. On its return, it would impose
    the witness record of that fork on its own cluster.
    """
    simulation = Simulation(Scenario(0, activities=()))
    cluster = simulation.cluster
    witness = cluster.machines["server-0"]

    async def visit_empty_store():
        await wait_until(lambda: simulation.history.states[-1].datasets)
        coordinator, _, *servers = copy_to_empty_store(cluster)
        if damage_disk:
            damage_disk(witness)
        witness.restart_with_store(coordinator.metadata)
        for machine in coordinator, *servers:
            for disk in machine.disks:
                disk.restore_snapshot({})
            machine.end_outage()
        with pytest.raises(DualgapError) as refusal:
            for request in [api.DeleteDataset("window")] + [api.DrainNode("server-0", False)] * 9:
                await call_new_coordinator(cluster, request)
        assert refusal.errisinstance(UnavailableError)
        witness.restart_with_store(cluster.metadata)
        await asyncio.sleep(5.0)
        await simulation.client.send_change(api.DrainNode("server-0", False))
        assert "window" in await simulation.client.send_request(api.ListDatasets())

    simulation.run_scenario(visit_empty_store)


def test_servers_without_their_cluster_file_restore_an_empty_store():
    simulation = Simulation(Scenario(0, activities=()))
    cluster = simulation.cluster

    async def move_cluster():
        await wait_until(lambda: simulation.history.states[-1].datasets)
        await asyncio.sleep(1.0)
        for machine in copy_to_empty_store(cluster):
            for disk in machine.disks:
                disk.delete_file(CLUSTER_FILE)
            machine.end_outage()
        assert "window" in await call_new_coordinator(cluster, api.ListDatasets())

    simulation.run_scenario(move_cluster)


def delete_id_files(server):
    (cluster_id,) = list_owner_ids(server.disks[0])
    server.disks[0].delete_file(OWNER_FILE_PREFIX + cluster_id)
    server.disks[1].delete_file(CLUSTER_FILE)


@pytest.mark.parametrize(
    ("replica_count", "has_witness_records"), [(1, True), (1, False), (3, True)]
)
@pytest.mark.parametrize("remove_id", [corrupt_cluster_file, delete_id_files])
def test_server_without_its_id_keeps_its_blobs_in_another_cluster(
    remove_id, replica_count, has_witness_records
):
    """The job needs every blob, after the servers have returned to their own cluster."""
    scenario = Scenario(
        0, replica_count, server_count=replica_count, target_gap=0.01, constants=EAGER_COLLECTION
    )
    simulation = Simulation(scenario)
    cluster, servers = simulation.cluster, simulation.cluster.list_machines("server")

    async def visit_other_cluster():
        await wait_until(lambda: simulation.history.rounds.models)
        for server in servers:
            remove_id(server)
        await use_foreign_store(cluster, "other-", servers, 10.0)

    # A witness record also refuses other stores, but the SQLite clusters of earlier releases have
    # none.
    ignore_witness_records = mock.patch.object(WitnessService, "verify_history")
    with contextlib.nullcontext() if has_witness_records else ignore_witness_records:
        simulation.run_scenario(visit_other_cluster)
    assert simulation.count_events()["jobs_certified"] == 1


def test_server_stores_no_blob_before_its_cluster_id():
    """After a restart it would have blobs without an id, and could be refused."""
    simulation = Simulation(Scenario(0, server_count=4, target_gap=0.01))
    blob_disk, witness_record_disk = simulation.cluster.machines["server-3"].disks
    witness_record_disk.rejects_writes = True

    async def repair_disk():
        await wait_until(lambda: simulation.history.rounds.models)
        assert derive_owner_ids(blob_disk) is None
        witness_record_disk.rejects_writes = False

    simulation.run_scenario(repair_disk)
    assert derive_owner_ids(blob_disk) is not None


def test_server_with_files_of_two_clusters_exits():
    simulation = Simulation(Scenario(0, activities=()))
    server = simulation.cluster.machines["server-0"]

    async def add_foreign_file():
        await wait_until(lambda: list_owner_ids(server.disks[0]))
        write_owner_file(server.disks[0], "other")
        server.restart_with_store(server.metadata)
        await asyncio.sleep(1.0)

    with pytest.raises(Violation, match="server-0 has files of several clusters"):
        simulation.run_scenario(add_foreign_file)


@pytest.mark.parametrize("replica_count", [1, 3])
def test_cluster_starts_if_its_first_leader_is_killed_during_the_first_commit(replica_count):
    """The id is then committed, but no node knows it."""
    simulation = Simulation(Scenario(0, replica_count, coordinator_count=1, activities=()))
    metadata = simulation.cluster.metadata

    def restart_leader(value):
        if decode_record(value, RootRecord).cluster_id:
            metadata.root_observers.remove(restart_leader)
            simulation.cluster.machines["coordinator-0"].restart_with_store(metadata)

    metadata.root_observers.append(restart_leader)
    simulation.run_scenario()
    assert restart_leader not in metadata.root_observers
