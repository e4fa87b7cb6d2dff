"""A server whose disk operations are slow or do not return."""

import asyncio
import contextlib

import pytest

from dualgap.consensus import witness
from dualgap.consensus.witness_client import RAISE_TIMEOUT
from dualgap.errors import UnavailableError
from dualgap.protocol import api
from dualgap.runtime.concurrency import get_loop_time, run_disk_operation
from dualgap.storage import pack_store
from dualgap.storage.blob_messages import CheckDisk, ReplicateBlobs
from dualgap.storage.maintenance import maintain_blobs
from tests.consensus.cluster_operator import Operator
from tests.simulation.metadata import MetadataClient
from tests.storage.fakes import MemoryCluster, MemoryDisk, measure_duration, use_virtual_time
from tests.storage.support import DIGESTS, put_contents

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


@pytest.fixture
def stalled_loops(monkeypatch):
    loops = []

    async def run_after_stall(*arguments):
        while asyncio.get_running_loop() in loops:
            await asyncio.sleep(0.5)
        return await run_disk_operation(*arguments)

    for module in witness, pack_store:
        monkeypatch.setattr(module, "run_disk_operation", run_after_stall)
    return loops


def test_restarted_witness_catches_up_from_a_peer_with_a_stalled_disk(stalled_loops):
    operator = Operator(3, 3)
    stalled, restarted, _ = operator.servers

    async def restart_witness():
        await operator.start_machines(operator.machines)
        stalled_loops.append(stalled.loop)
        await operator.stop_machines([restarted])
        await operator.start_machines([restarted])
        await operator.send_request(api.DrainNode("worker-0"), 30.0)
        assert await operator.is_worker_drained()

    operator.run_steps(restart_witness)


def test_server_is_unwritable_while_its_disk_is_stalled(stalled_loops):
    operator = Operator(3, 3)

    async def list_unwritable_ids():
        status = await operator.send_request(api.GetStatus())
        return [server.node_id for server in status.server_set.servers if not server.is_writable]

    async def stall_disk():
        await operator.start_machines(operator.machines)
        stalled_loops.append(operator.servers[0].loop)
        await asyncio.sleep(90.0)
        assert await list_unwritable_ids() == ["server-0"]
        stalled_loops.clear()
        await asyncio.sleep(5.0)
        assert await list_unwritable_ids() == []

    operator.run_steps(stall_disk)


def test_unreplicated_commit_does_not_wait_for_the_stalled_disk_of_a_drained_server(stalled_loops):
    operator = Operator(1, 2)
    stalled = operator.servers[0]

    async def drain_server():
        await operator.start_machines(operator.machines)
        stalled_loops.append(stalled.loop)
        await operator.send_request(api.DrainNode(stalled.node_id))
        await asyncio.sleep(90.0)
        start_time = get_loop_time()
        await operator.commit_drains(True, False, True)
        assert get_loop_time() - start_time < RAISE_TIMEOUT

        stalled_loops.clear()
        await operator.send_request(api.DrainNode(stalled.node_id, is_draining=False))
        await operator.stop_machines(operator.machines)
        await operator.start_machines(operator.machines)
        assert await operator.is_worker_drained() and not operator.refusals

    operator.run_steps(drain_server)


def test_server_is_not_ready_while_its_disk_is_stalled(stalled_loops):
    operator = Operator(3, 3)
    server = operator.servers[0]

    async def stall_disk():
        await operator.start_machines(operator.machines)
        stalled_loops.append(server.loop)
        await asyncio.sleep(90.0)
        with pytest.raises(UnavailableError, match="a write has taken over 30 s"):
            await server.node._blob_service._check_disk(CheckDisk())
        stalled_loops.clear()
        await asyncio.sleep(5.0)
        await server.node._blob_service._check_disk(CheckDisk())

    operator.run_steps(stall_disk)


@pytest.mark.parametrize("write_seconds", [3.5, 8.0])
def test_unreplicated_commit_waits_for_a_slow_witness_record_write(monkeypatch, write_seconds):
    operator = Operator(1, 1)

    async def run_after_delay(*arguments):
        await asyncio.sleep(write_seconds)
        return await run_disk_operation(*arguments)

    async def commit_drain():
        await operator.start_machines(operator.machines)
        await asyncio.sleep(60.0)  # The last GC watermark is committed.
        monkeypatch.setattr(witness, "run_disk_operation", run_after_delay)
        timeout = 1.5 * write_seconds
        await operator._network.call("coordinator-0", api.DrainNode("worker-0"), timeout)
        assert await operator.is_worker_drained()

    operator.run_steps(commit_drain)


def test_unreplicated_commit_does_not_wait_for_a_stalled_disk(stalled_loops):
    operator = Operator(1, 2)

    async def commit_drain():
        await operator.start_machines(operator.machines)
        stalled_loops.append(operator.servers[0].loop)
        await asyncio.sleep(90.0)
        assert await measure_duration(operator.commit_drains(True)) < RAISE_TIMEOUT

    operator.run_steps(commit_drain)


@pytest.mark.parametrize("stop_time", ["before_commit", "during_commit"])
def test_unreplicated_cluster_elects_a_leader_beside_a_stalled_disk(stalled_loops, stop_time):
    operator = Operator(1, 2)
    coordinators = operator.cluster.list_machines("coordinator")

    async def restart_leader():
        await operator.start_machines(operator.machines)
        await asyncio.sleep(60.0)  # The last GC watermark is committed.
        stalled_loops.append(operator.servers[0].loop)
        if stop_time == "during_commit":
            with pytest.raises(UnavailableError):
                await operator._network.call("coordinator-0", api.DrainNode("worker-0"), 1.5)
        assert len(operator.list_witness_ids()) == 2
        await operator.stop_machines(coordinators)
        await operator.start_machines(coordinators)
        assert await measure_duration(operator.commit_drains(True)) < RAISE_TIMEOUT
        stalled_loops.clear()
        await asyncio.sleep(10.0)
        assert len(operator.list_witness_ids()) == 2

    operator.run_steps(restart_leader)


@use_virtual_time
async def test_drain_does_not_wait_for_a_source_with_a_stalled_disk(monkeypatch):
    cluster, read_extents = MemoryCluster(3), pack_store.PackStore.read_extents
    client = cluster.create_client()
    await put_contents(client)
    cluster.start_server("s3", MemoryDisk())
    cluster.update_server("s0", is_writable=False, is_draining=True)

    async def read_after_stall(store, extents):
        await asyncio.sleep(600.0 * (store._disk is cluster.disks["s0"]))
        return await read_extents(store, extents)

    monkeypatch.setattr(pack_store.PackStore, "read_extents", read_after_stall)
    report = await maintain_blobs(client, DIGESTS, 2)
    assert report.missing_count == report.under_replicated_count == 0


@use_virtual_time
async def test_unwritable_source_is_used_if_the_target_reaches_no_other():
    async def deliver_request(address, request):
        if isinstance(request, ReplicateBlobs) and request.source_address != "s0":
            raise UnavailableError(f"cannot connect to {request.source_address}")
        return await MemoryCluster.deliver_request(cluster, address, request)

    cluster = MemoryCluster(3)
    client = cluster.create_client()
    await put_contents(client)
    cluster.start_server("s3", MemoryDisk())
    cluster.update_server("s0", is_writable=False, is_draining=True)
    cluster.deliver_request = deliver_request
    assert (await maintain_blobs(client, DIGESTS, 2)).under_replicated_count == 0


@use_virtual_time
async def test_collection_does_not_wait_for_a_stalled_disk(monkeypatch):
    cluster, reclaim_space = MemoryCluster(3), pack_store.PackStore.reclaim_space
    client = cluster.create_client()
    await put_contents(client)

    def is_stalled(store):
        return store._disk is cluster.disks["s0"]

    async def reclaim_after_stall(store, **options):
        await asyncio.sleep(600.0 * is_stalled(store))
        await reclaim_space(store, **options)

    monkeypatch.setattr(pack_store.PackStore, "has_stalled_write", property(is_stalled))
    monkeypatch.setattr(pack_store.PackStore, "reclaim_space", reclaim_after_stall)
    assert await measure_duration(maintain_blobs(client, (), 2)) < 1.0


def test_change_on_a_slow_store_disk_ends_within_the_default_retry_timeout(monkeypatch):
    operator, write_lock = Operator(1, 1), asyncio.Lock()

    def delay_call(function, lock):
        async def call_after_sync(*arguments):
            async with lock:
                await asyncio.sleep(3.0)
                return await function(*arguments)

        return call_after_sync

    async def commit_drain():
        await operator.start_machines(operator.machines)
        await asyncio.sleep(60.0)  # The last GC watermark is committed.
        for name in "put_value", "swap_value":  # SQLite has one writer at a time.
            write = delay_call(getattr(MetadataClient, name), write_lock)
            monkeypatch.setattr(MetadataClient, name, write)
        witness_record_write = delay_call(run_disk_operation, contextlib.nullcontext())
        monkeypatch.setattr(witness, "run_disk_operation", witness_record_write)
        await asyncio.sleep(1.0)
        change = operator._network.call("coordinator-0", api.DrainNode("worker-0"), 60.0)
        assert await measure_duration(change) <= 15.0

    operator.run_steps(commit_drain)
