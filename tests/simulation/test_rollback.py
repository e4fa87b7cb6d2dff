"""Rollbacks of the metadata store that are too specific for the fixed seeds to find."""

import asyncio
import contextlib

import pytest

from dualgap.consensus.root_record import RootRecord
from dualgap.consensus.stored_record import ROOT_KEY
from dualgap.errors import UnavailableError
from dualgap.node.leader_link import get_registration_key
from dualgap.protocol import api
from dualgap.storage.records import decode_record
from tests.simulation.network import LOST
from tests.simulation.runner import Simulation, wait_until
from tests.simulation.scenario import Fault, Scenario


@pytest.mark.parametrize("seed", range(3))
def test_vote_of_a_witness_that_then_lost_its_disk_does_not_count(seed):
    """server-0 marks a root, loses its disk while the store is rolled back, and catches up before
    server-1 receives that root. The late vote of server-1 must not complete a majority.
    """
    rollback = Fault("rollback", "SwapRoot", 1, "server", 0.0)  # inject_faults performs it.
    simulation = Simulation(
        Scenario(seed, activities=(), read_seconds=1000.0, fault_sequences=((rollback,),))
    )
    cluster, client = simulation.cluster, simulation.client

    async def read_datasets(address):
        with contextlib.suppress(UnavailableError):
            await client.call_coordinator(api.ListDatasets(), address)

    async def inject_faults():
        await wait_until(lambda: simulation.history.states[-1].datasets)
        await asyncio.sleep(0.1)
        (leader,) = (machine.address for machine in cluster.list_leaders())
        follower = next(address for address in client.addresses if address != leader)
        delays = {}

        def delay_witness_records(value):
            cluster.metadata.root_observers.remove(delay_witness_records)
            delays[leader, "server-1", "StoreWitnessRecord"] = 0.5
            delays[leader, "server-2", "StoreWitnessRecord"] = LOST
            delays[follower, "server-1", "StoreWitnessRecord"] = LOST

        cluster.bus.rules.append(lambda *message: delays.get(message, 0.0))
        cluster.metadata.root_observers.append(delay_witness_records)
        cluster.metadata.compact_revisions()
        deletion = asyncio.create_task(client.send_change(api.DeleteDataset("window")))
        await asyncio.sleep(0.2)
        cluster.metadata.discard_revisions(1000)
        witness = cluster.machines["server-0"]
        witness.begin_outage(loses_power=True)
        witness.disks[1].restore_snapshot({})
        witness.end_outage()
        await wait_until(lambda: witness.node and witness.node._link.joined.is_set())
        await read_datasets(follower)
        assert not deletion.done()
        await deletion
        await read_datasets(follower)
        delays.clear()

    simulation.run_scenario(inject_faults)


def test_restarted_worker_finds_leader_whose_registration_was_lost():
    simulation = Simulation(Scenario(0, coordinator_count=1, worker_count=1, target_gap=0.01))
    cluster = simulation.cluster

    async def inject_faults():
        await wait_until(lambda: simulation.history.rounds.models)
        cluster.metadata.put_value(get_registration_key("coordinator", "coordinator-0"), None)
        cluster.machines["worker-0"].begin_outage(loses_power=False)
        cluster.machines["worker-0"].end_outage()

    simulation.run_scenario(inject_faults)
    assert simulation.count_events()["jobs_certified"] == 1


@pytest.mark.parametrize("seed", range(3))
def test_job_waits_for_servers_whose_registrations_were_lost(seed):
    simulation = Simulation(Scenario(seed, server_count=8, target_gap=0.01))
    cluster = simulation.cluster

    async def inject_faults():
        await wait_until(lambda: simulation.history.rounds.models)
        record = decode_record(cluster.metadata.read_value(ROOT_KEY), RootRecord)
        servers_without_witness_record = [
            machine
            for machine in cluster.list_machines("server")
            if all(machine.node_id != witness.node_id for witness in record.all_witnesses)
        ]
        for machine in servers_without_witness_record:
            machine.begin_outage(loses_power=False)
        cluster.metadata.discard_revisions(1000)
        await asyncio.sleep(10.0)
        for machine in servers_without_witness_record:
            machine.end_outage()

    simulation.run_scenario(inject_faults)
    assert simulation.count_events()["jobs_certified"] == 1


@pytest.mark.parametrize("seed", range(3))
def test_job_waits_without_limit_for_the_unregistered_servers_of_its_rows(seed):
    simulation = Simulation(Scenario(seed, server_count=12, target_gap=0.01))
    cluster = simulation.cluster

    async def inject_faults():
        await wait_until(lambda: simulation.history.rounds.models)
        coordinators = cluster.list_machines("coordinator")
        for machine in cluster.list_machines("worker"):
            machine.begin_outage(loses_power=False)
        dataset = (await simulation.client.send_request(api.ListDatasets()))["window"]
        stopped_servers = [
            machine
            for machine in cluster.list_machines("server")
            if dataset.partitions[0].block_list in machine.node._blob_service._store.entries
        ]
        for machine in stopped_servers + coordinators:
            machine.begin_outage(loses_power=False)
        cluster.metadata.discard_revisions(1000)
        for machine in coordinators + cluster.list_machines("worker"):
            machine.end_outage()
        await asyncio.sleep(45.0)
        for machine in stopped_servers:
            machine.end_outage()

    simulation.run_scenario(inject_faults)
    assert simulation.count_events()["jobs_certified"] == 1


@pytest.mark.parametrize("seed", range(3))
def test_servers_that_wait_for_a_restored_store_register_again(seed):
    """The second rollback erases the registrations of servers that have not joined yet."""
    # Without a declared rollback, the history would count a swap that no witness has stored.
    rollback = Fault("rollback", "SwapRoot", 1, "server", 0.0)  # inject_faults performs it.
    simulation = Simulation(Scenario(seed, target_gap=0.01, fault_sequences=((rollback,),)))
    cluster = simulation.cluster

    async def inject_faults():
        await wait_until(lambda: simulation.history.rounds.models)
        servers, coordinators = map(cluster.list_machines, ("server", "coordinator"))
        for machine in servers + coordinators:
            machine.begin_outage(loses_power=False)
        cluster.metadata.discard_revisions(1000)
        for machine in servers:
            machine.end_outage()
        prefix = get_registration_key("server", "")
        await wait_until(lambda: len(cluster.metadata.list_values(prefix)) == len(servers))
        await asyncio.sleep(1.0)
        assert not any(machine.node._link.joined.is_set() for machine in servers)
        cluster.metadata.discard_revisions(1000)
        for machine in coordinators:
            machine.end_outage()

    simulation.run_scenario(inject_faults)
    assert simulation.count_events()["jobs_certified"] == 1
