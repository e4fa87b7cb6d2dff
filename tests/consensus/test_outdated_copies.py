"""Without replicas, old copies of a server's blobs or of the store undo no commit."""

import asyncio

import pytest

from dualgap.consensus.witness_record_file import SLOT_NAMES
from dualgap.errors import UnavailableError
from dualgap.protocol import api
from tests.consensus.cluster_operator import (
    Operator,
    copy_disks,
    make_disks_read_only,
    restore_disks,
)
from tests.simulation.cluster import Machine
from tests.simulation.runner import wait_until

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


@pytest.mark.parametrize("witness_records", ["deleted", "corrupt", "current"])
def test_server_without_replicas_refuses_outdated_packs(witness_records):
    operator = Operator(1, 1)
    (server,) = operator.servers

    async def start_with_copy():
        await operator.start_machines(operator.machines)
        backup, (blob_disk, witness_record_disk) = copy_disks([server]), server.disks
        await operator.commit_drains(True)
        await asyncio.sleep(1.5)  # A successor record proves that the server has that commit.
        await operator.stop_machines([server])
        current_blobs = blob_disk.create_snapshot()
        if witness_records == "current":
            del backup[witness_record_disk]
        restore_disks(backup)
        for name in set(SLOT_NAMES).intersection(blob_disk.list_files()):
            if witness_records == "deleted":
                blob_disk.delete_file(name)
            elif witness_records == "corrupt":
                blob_disk.corrupt_byte(name, 0)
        await operator.start_machines([server])
        assert "declare-lost server-0" in operator.refusals["server-0"]
        blob_disk.restore_snapshot(current_blobs)
        await operator.start_machines([server])
        assert not operator.refusals and await operator.is_worker_drained()

    operator.run_steps(start_with_copy)


@pytest.mark.parametrize("remedy", ["start", "declare_lost"])
@pytest.mark.parametrize("stop_time", ["before_change", "during_swap"])
@pytest.mark.parametrize("change", ["add", "undrain"])
def test_commit_requires_a_server_that_an_old_store_waits_for(change, stop_time, remedy):
    operator = Operator(1, 1)
    cluster, (first_server,) = operator.cluster, operator.servers
    second_server = Machine(cluster, "server", 1)
    first_request = (
        api.DrainNode("worker-0") if change == "add" else api.DrainNode("server-1", False)
    )

    def stop_server_at_swap(source, target, name):
        if name == "SwapRoot" and first_server.node:
            first_server.begin_outage(loses_power=False)
        return 0.0

    async def start_with_old_store():
        await operator.start_machines(operator.machines)
        if change == "undrain":
            await operator.start_machines([second_server])
            await operator.send_request(api.DrainNode("server-1"))
        await asyncio.sleep(60.0)  # The last GC watermark is committed.
        await operator.send_request(api.ListDatasets())  # The coordinator caches the root.
        old_revisions = cluster.metadata.revisions[-1:]
        if stop_time == "before_change":
            await operator.stop_machines([first_server])
        else:
            cluster.bus.rules.append(stop_server_at_swap)
        if change == "add":
            await operator.start_machines([second_server])
        await asyncio.sleep(3.0)
        with pytest.raises(UnavailableError, match=r"server-0|required servers"):
            await operator.send_request(first_request, 40.0)
        assert first_server.node is None
        cluster.bus.rules.clear()
        if remedy == "start":
            await operator.start_machines([first_server])
        else:
            await operator.send_request(api.DeclareServerLost("server-0"))
        await operator.send_request(first_request, 40.0)
        await operator.commit_drains(True)
        assert await operator.is_worker_drained()
        if remedy == "start":
            await operator.stop_machines([first_server])
            await operator.commit_drains(False, True)  # server-1 now suffices.
            await operator.stop_machines([*operator.machines, second_server])
            cluster.metadata.revisions = old_revisions
            await operator.start_machines(operator.machines)
            with pytest.raises(UnavailableError, match="server-1"):
                await operator.is_worker_drained()
            await operator.start_machines([second_server])
            assert not operator.refusals and await operator.is_worker_drained()

    operator.run_steps(start_with_old_store)


def test_server_is_drained_after_its_disk_has_become_read_only():
    operator = Operator(1, 2)
    server = operator.servers[0]

    async def replace_server():
        await operator.start_machines(operator.machines)
        await operator.commit_drains(True)
        with make_disks_read_only(server):
            await operator.send_request(api.DrainNode(server.node_id), 30.0)
            while (await operator.send_request(api.GetStatus())).under_replicated_blob_count != 0:
                await asyncio.sleep(0.01)
            await operator.stop_machines([server])
        assert await operator.is_worker_drained()
        await operator.commit_drains(False)

    operator.run_steps(replace_server)


@pytest.mark.parametrize("change", ["add", "undrain"])
def test_server_suffices_for_commits_as_soon_as_it_is_added_or_undrained(change):
    operator = Operator(1, 1)
    server = Machine(operator.cluster, "server", 1)

    async def stop_first_server():
        await operator.start_machines(operator.machines)
        await asyncio.sleep(60.0)  # The last GC watermark is committed.
        server.end_outage()
        await wait_until(lambda: server.node and server.node._link.received_servers.is_set())
        if change == "undrain":
            await operator.send_request(api.DrainNode(server.node_id))
            await operator.send_request(api.DrainNode(server.node_id, False))
        await operator.send_request(api.ListDatasets())  # The coordinator caches the root.
        await operator.stop_machines(operator.servers)
        await operator.send_request(api.DrainNode("worker-0"), 30.0)
        assert await operator.is_worker_drained()

    operator.run_steps(stop_first_server)


def test_current_packs_restore_an_old_store_beside_an_old_marks_directory():
    operator = Operator(1, 1)
    store, (server,) = operator.cluster.metadata, operator.servers

    async def start_with_old_store():
        await operator.start_machines(operator.machines)
        old_revisions, old_witness_records = store.revisions[-1:], server.disks[1].create_snapshot()
        await operator.commit_drains(True)
        await operator.stop_machines(operator.machines)
        store.revisions = old_revisions
        server.disks[1].restore_snapshot(old_witness_records)
        await operator.start_machines(operator.machines)
        assert not operator.refusals and await operator.is_worker_drained()

    operator.run_steps(start_with_old_store)
