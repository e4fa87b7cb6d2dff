"""Without replicas, a draining server receives commits once the other one is declared lost."""

import asyncio

import pytest

from dualgap.coordinator.maintenance import garbage_collector
from dualgap.errors import UnavailableError
from dualgap.protocol import api
from dualgap.storage.blob_service import RECORD_RESERVE_SIZE
from tests.consensus.cluster_operator import Operator, copy_disks, erase_disks, restore_disks
from tests.simulation.cluster import Machine
from tests.simulation.network import LOST
from tests.simulation.runner import wait_until

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


def test_cluster_restarts_if_only_a_drained_server_remains():
    operator = Operator(1, 2)
    lost_server, drained_server = operator.servers

    async def restart_nodes():
        await operator.start_machines(operator.machines)
        await operator.send_request(api.DrainNode(drained_server.node_id))
        await asyncio.sleep(10.0)
        await operator.commit_drains(True)
        await operator.stop_machines(operator.machines)
        await operator.start_machines([item for item in operator.machines if item != lost_server])
        await operator.send_request(api.DeclareServerLost(lost_server.node_id))
        await operator.send_request(api.DrainNode(drained_server.node_id, False), 30.0)
        assert await operator.is_worker_drained()

    operator.run_steps(restart_nodes)


def test_report_is_void_if_a_server_is_removed_and_returns_during_a_scan(monkeypatch):
    operator = Operator(1, 2)
    drained_server, paused_server = operator.servers
    maintain_blobs = garbage_collector.maintain_blobs
    scan_paused, scan_resumed = asyncio.Event(), asyncio.Event()

    async def pause_scan(*arguments, **options):
        report = await maintain_blobs(*arguments, **options)
        scan_paused.set()
        await wait_until(scan_resumed.is_set)
        return report

    async def count_under_replicated_blobs():
        return (await operator.send_request(api.GetStatus())).under_replicated_blob_count

    async def remove_server_during_scan():
        await operator.start_machines(operator.machines)
        await operator.send_request(api.DrainNode(drained_server.node_id))
        await asyncio.sleep(60.0)  # The last GC watermark is committed.
        assert await count_under_replicated_blobs() == 0
        monkeypatch.setattr(garbage_collector, "maintain_blobs", pause_scan)
        await wait_until(scan_paused.is_set)
        paused_server.loop.pause_count += 1
        await operator.send_request(api.DeclareServerLost(paused_server.node_id))
        await asyncio.sleep(5.0)
        await operator.commit_drains(False)  # Changes no drain. drained_server stores this root.
        paused_server.loop.resume_process()
        await asyncio.sleep(15.0)
        assert await count_under_replicated_blobs() is None
        scan_resumed.set()
        await asyncio.sleep(10.0)
        assert await count_under_replicated_blobs() == 0

    operator.run_steps(remove_server_during_scan)


async def commit_on_drained_survivor(operator):
    """Return the store's revisions from directly after the declaration of loss."""
    survivor, lost_server = operator.servers
    await operator.start_machines(operator.machines)
    await operator.send_request(api.DrainNode(survivor.node_id))
    await asyncio.sleep(60.0)  # The drain completes.
    await operator.stop_machines([lost_server])
    await operator.send_request(api.DeclareServerLost(lost_server.node_id))
    old_revisions = operator.cluster.metadata.revisions[-1:]
    await operator.send_request(api.DrainNode("worker-0"), 30.0)
    return old_revisions


@pytest.mark.parametrize("idle_seconds", [0.0, 60.0])
def test_drained_survivor_requires_its_disk_until_it_has_a_successor(idle_seconds):
    operator = Operator(1, 2)
    survivor = operator.servers[0]

    async def restart_with_empty_disk():
        await operator.stop_machines([survivor])
        backup = copy_disks([survivor])
        erase_disks(survivor)
        await operator.start_machines([survivor])
        return backup

    async def replace_disk():
        await commit_on_drained_survivor(operator)
        await asyncio.sleep(idle_seconds)
        restore_disks(await restart_with_empty_disk())
        assert "mount that disk" in operator.refusals[survivor.node_id]
        await operator.start_machines([survivor, Machine(operator.cluster, "server", 2)])
        await asyncio.sleep(60.0)  # The drain completes again.
        await restart_with_empty_disk()
        assert not operator.refusals and await operator.is_worker_drained()

    operator.run_steps(replace_disk)


def test_old_store_waits_for_a_drained_survivor():
    operator = Operator(1, 2)

    async def start_with_old_store():
        old_revisions = await commit_on_drained_survivor(operator)
        await operator.stop_machines([item for item in operator.machines if item.node])
        operator.cluster.metadata.revisions = old_revisions
        machines = [item for item in operator.machines if item not in operator.servers]
        await operator.start_machines(machines)
        with pytest.raises(UnavailableError, match="no server answers"):
            await operator.send_request(api.ListDatasets(), 20.0)

    operator.run_steps(start_with_old_store)


def test_new_leader_keeps_the_release_of_a_stopped_server_beside_a_drained_survivor():
    operator = Operator(1, 3)
    survivor, erased_server, lost_server = operator.servers
    other_machines = [item for item in operator.machines if item not in operator.servers]

    async def replace_disk():
        await operator.start_machines(operator.machines)
        for server in survivor, erased_server:
            await operator.send_request(api.DrainNode(server.node_id))
        await asyncio.sleep(60.0)  # The drains complete.
        await operator.stop_machines([erased_server, lost_server])
        erase_disks(erased_server)
        await operator.stop_machines(other_machines)
        await operator.start_machines(other_machines)
        await operator.send_request(api.DeclareServerLost(lost_server.node_id))
        await operator.send_request(api.DrainNode("worker-0"), 30.0)
        await operator.start_machines([erased_server])
        assert not operator.refusals

    operator.run_steps(replace_disk)


def test_nearly_full_drained_survivor_accepts_commits():
    operator = Operator(1, 2)
    operator.servers[0].disks[0].free_byte_count = RECORD_RESERVE_SIZE // 2

    async def commit_drain():
        await commit_on_drained_survivor(operator)
        status = await operator.send_request(api.GetStatus())
        assert [server.is_writable for server in status.server_set.servers] == [False]
        assert await operator.is_worker_drained()

    operator.run_steps(commit_drain)


def test_no_commit_relies_on_a_drained_survivor_that_misses_its_witness_record():
    operator = Operator(1, 3)
    root_server, witness_record_server, lost_server = operator.servers

    def drop_request(source, target, name):
        dropped = (
            (root_server.node_id, "StoreWitnessRecord"),
            (witness_record_server.node_id, "PutBlob"),
        )
        return LOST if (target, name) in dropped else 0.0

    async def restart_with_empty_disk():
        await operator.start_machines(operator.machines)
        for server in root_server, witness_record_server:
            await operator.send_request(api.DrainNode(server.node_id))
        await asyncio.sleep(60.0)  # The drains complete.
        await operator.stop_machines([lost_server])
        operator.cluster.bus.rules.append(drop_request)
        await operator.send_request(api.DeclareServerLost(lost_server.node_id))
        with pytest.raises(UnavailableError, match=root_server.node_id):
            await operator.send_request(api.DrainNode("worker-0"), 30.0)
        operator.cluster.bus.rules.clear()
        await operator.send_request(api.DrainNode("worker-0"), 30.0)
        await operator.stop_machines([root_server])
        erase_disks(root_server)
        await operator.start_machines([root_server])
        assert "mount that disk" in operator.refusals[root_server.node_id]

    operator.run_steps(restart_with_empty_disk)
