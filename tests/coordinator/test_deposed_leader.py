"""The late requests of a deposed leader remove nothing on which its successor relies."""

import asyncio
import contextlib

import pytest

from dualgap.consensus.root_record import RootRecord
from dualgap.consensus.witness_client import WitnessClient
from dualgap.errors import UnavailableError
from dualgap.protocol import api
from dualgap.runtime.concurrency import start_shared_task
from dualgap.storage.blob_service import BlobService
from dualgap.storage.maintenance import _MaintenancePass
from dualgap.storage.placement import rank_servers
from dualgap.storage.records import decode_record
from tests.consensus.cluster_operator import Operator, erase_disks
from tests.coordinator.support import (
    SEGMENT,
    commit_partition,
    create_simulation,
    kill_server,
    run_steps,
    stage_partition,
    wait_for_repair,
)
from tests.simulation.metadata import MetadataClient
from tests.simulation.replicas import get_index_entries
from tests.simulation.runner import wait_until


@pytest.fixture
def simulation():
    return create_simulation(replica_count=1, server_count=2, coordinator_count=2)[0]


async def drain_server(simulation, server):
    await simulation.client.send_change(api.DrainNode(server.node_id))
    await wait_for_repair(simulation)


async def restart_server(server):
    kill_server(server)
    server.end_outage()
    await wait_until(lambda: get_index_entries(server))


async def create_surplus_replica(simulation):
    """Return the server whose copy of SEGMENT a scan retains, and the one with the surplus."""
    client = simulation.client
    lease = await client.send_request(api.OpenImport("lease"))
    ranked = rank_servers(lease.server_set.servers, SEGMENT)
    retained, surplus = (simulation.cluster.machines[server.address] for server in ranked)
    await stage_partition(client, lease, [retained])
    await commit_partition(client, lease)
    await drain_server(simulation, retained)
    await client.send_change(api.DrainNode(retained.node_id, False))
    await client.send_request(api.CloseImport("lease"))
    return retained, surplus


async def pause_process(paused_loops):
    paused_loops.append(asyncio.get_running_loop())
    paused_loops[-1].pause_count += 1
    await asyncio.sleep(0.001)


@pytest.mark.parametrize("restarts_server", [False, True])
def test_late_deletion_keeps_the_replica_that_a_drain_relies_on(
    simulation, monkeypatch, restarts_server
):
    delete_blobs, late_requests = BlobService._delete_blobs, []

    async def delay_deletion(service, request):
        if SEGMENT in request.digests and not simulation.history.states[-1].root.drained_nodes:
            late_requests.append(request)
            return 0
        return await delete_blobs(service, request)

    async def delete_after_drain():
        retained, surplus = await create_surplus_replica(simulation)
        await wait_until(lambda: late_requests)
        await drain_server(simulation, retained)
        if restarts_server:
            await restart_server(surplus)
        with contextlib.suppress(UnavailableError):
            await simulation.client.network.call(surplus.address, late_requests[0], 1.0)
        assert SEGMENT in get_index_entries(surplus)

    monkeypatch.setattr(BlobService, "_delete_blobs", delay_deletion)
    run_steps(simulation, delete_after_drain)


def test_late_scan_of_a_restarted_server_deletes_no_surplus(simulation, monkeypatch):
    """The restarted server has seen no listing of the later leader."""
    run_pass, paused_loops, staged_write_sequences = _MaintenancePass.run_pass, [], []

    async def run_late_pass(scan, *arguments):
        if (
            staged_write_sequences
            and staged_write_sequences[0] not in scan._protected_write_sequences
            and not paused_loops
        ):
            await pause_process(paused_loops)
            # The deposed leader may notice the end of its term after any delay.
            return await asyncio.shield(start_shared_task(run_pass(scan, *arguments)))
        if paused_loops and not simulation.history.states[-1].root.drained_nodes:
            raise UnavailableError("a scan before the drain would remove the surplus")
        return await run_pass(scan, *arguments)

    async def scan_after_drain():
        retained, surplus = await create_surplus_replica(simulation)
        staged_write_sequences.append(get_index_entries(surplus)[SEGMENT].write_sequence)
        await wait_until(lambda: paused_loops)
        await drain_server(simulation, retained)
        for machine in simulation.cluster.list_machines("coordinator"):
            machine.loop.pause_count += machine.loop not in paused_loops
        await restart_server(surplus)
        paused_loops[0].resume_process()
        await asyncio.sleep(1.0)
        assert SEGMENT in get_index_entries(surplus)

    monkeypatch.setattr(_MaintenancePass, "run_pass", run_late_pass)
    run_steps(simulation, scan_after_drain)


def test_resumed_leader_does_not_release_the_disk_of_an_undrained_server(simulation, monkeypatch):
    copy_witness_record, paused_loops = WitnessClient.copy_witness_record, []
    server, store = simulation.cluster.machines["server-0"], simulation.cluster.metadata

    async def pause_before_release(client, record, servers):
        witness_records = await copy_witness_record(client, record, servers)
        if client._blobs.server_set.list_removable_servers() and not paused_loops:
            await pause_process(paused_loops)
        return witness_records

    async def resume_after_undrain():
        await simulation.client.send_change(api.DrainNode(server.node_id))
        await wait_until(lambda: paused_loops)
        await simulation.client.send_change(api.DrainNode(server.node_id, False))
        await asyncio.sleep(3.0)
        records = []
        store.root_observers.append(lambda value: records.append(decode_record(value, RootRecord)))
        paused_loops[0].resume_process()
        await asyncio.sleep(1.0)
        await simulation.client.send_change(api.DrainNode("worker-0"))
        assert {len(record.members) for record in records} == {2}

    monkeypatch.setattr(WitnessClient, "copy_witness_record", pause_before_release)
    run_steps(simulation, resume_after_undrain)


@pytest.mark.parametrize("restarts_leader", [False, True])
def test_late_release_does_not_admit_an_empty_disk_after_an_undrain(monkeypatch, restarts_leader):
    operator, call_server, late_writes = Operator(1, 2), MetadataClient._call_server, []
    server, coordinators = operator.servers[1], operator.cluster.list_machines("coordinator")

    async def delay_release(client, name, operation, *arguments):
        if name == "SwapRoot" and len(decode_record(arguments[-1], RootRecord).members) == 1:
            late_writes.append(lambda: operation(*arguments))
            raise UnavailableError("the write timed out")
        return await call_server(client, name, operation, *arguments)

    async def release_after_undrain():
        await operator.start_machines(operator.machines)
        monkeypatch.setattr(MetadataClient, "_call_server", delay_release)
        await operator.send_request(api.DrainNode(server.node_id))
        await wait_until(lambda: late_writes)
        await operator.stop_machines(coordinators * restarts_leader)
        await operator.start_machines(coordinators * restarts_leader)
        await operator.send_request(api.DrainNode(server.node_id, False))
        await operator.stop_machines([server, *coordinators])
        for apply_write in late_writes:
            apply_write()
        erase_disks(server)
        await operator.start_machines([server])
        assert "mount that disk" in operator.refusals.get(server.node_id, "")

    operator.run_steps(release_after_undrain)
