"""A lost blob, a full disk or a long absence causes no further failure."""

import asyncio

import pytest

from dualgap.consensus.witness_record_file import SLOT_NAMES, WitnessRecordFile
from dualgap.coordinator.state import node_registry
from dualgap.coordinator.state.references import ManifestReferences
from dualgap.errors import LostRecordError, UnavailableError
from dualgap.protocol import api
from dualgap.protocol.records import JobOptions
from dualgap.protocol.snapshots import DescribeLostBlob, TakeSnapshot
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.blob_messages import ListBlobs, PutBlob, ReplicateBlobs
from dualgap.storage.blob_service import RECORD_RESERVE_SIZE
from dualgap.storage.digests import compute_digest
from dualgap.storage.weights import WeightIndex
from tests.consensus.cluster_operator import Operator, copy_disks, erase_disks, restore_disks
from tests.coordinator.support import create_simulation, remove_blob, run_steps, train_model
from tests.simulation.cluster import Machine
from tests.simulation.network import LOST
from tests.simulation.runner import wait_until
from tests.storage.support import inject_errors

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
PUT_REQUEST = PutBlob(compute_digest(b"content"), 1000, False, memoryview(b"content"))


@pytest.mark.parametrize("is_index_lost", [False, True])
def test_version_with_lost_weights_is_not_promoted(is_index_lost):
    simulation, client, servers = create_simulation(coordinator_count=1)

    async def promote_version():
        weights = (await train_model(simulation)).models["model"].versions[-1].weights
        blobs = BlobClient(client.network)
        blobs.server_set = servers[0].node.blobs.server_set
        index = await blobs.get_record(weights, WeightIndex, 1.0)
        remove_blob(servers, weights if is_index_lost else index.parts[0])
        with pytest.raises(LostRecordError, match="weights to publish"):
            request = api.PromoteVersion("served", "model", "certified")
            await client.network.call("coordinator-0", request, 30.0)
        assert "served" not in simulation.history.states[-1].root.models

    run_steps(simulation, promote_version)


def test_refused_rollback_of_a_protected_model_names_its_source():
    simulation, client, servers = create_simulation(coordinator_count=1)

    async def promote_version():
        source = (await train_model(simulation)).models["model"].versions[-1]
        await client.send_change(api.SubmitJob(JobOptions("b", "other", ("window",), gap=0.01)))
        await wait_until(lambda: simulation.history.states[-1].find_version("other", "certified"))
        await client.send_change(api.PromoteVersion("served", "other", "certified"))
        await client.send_change(api.ConfigureModel("served", is_protected=True))
        remove_blob(servers, source.weights)
        with pytest.raises(LostRecordError, match=f"version {source.version} of model 'model'"):
            request = api.PromoteVersion("served", "model", "certified")
            await client.network.call("coordinator-0", request, 30.0)

    run_steps(simulation, promote_version)


@pytest.mark.parametrize("is_manifest_lost", [False, True])
def test_failed_backup_names_the_version_that_has_lost_its_duals(is_manifest_lost):
    simulation, client, servers = create_simulation(coordinator_count=1)

    async def describe_loss():
        version = (await train_model(simulation)).models["model"].versions[-1]
        blobs = BlobClient(client.network)
        blobs.server_set = servers[0].node.blobs.server_set
        manifest = await blobs.get_record(version.manifest, ManifestReferences, 1.0)
        digest = version.manifest if is_manifest_lost else manifest.groups[0].chain[-1].blob
        remove_blob(servers, digest)
        (leader,) = simulation.cluster.list_leaders()
        leader.begin_outage(loses_power=False)
        leader.end_outage()
        await asyncio.sleep(10.0)
        if is_manifest_lost:
            with pytest.raises(UnavailableError) as failure:
                await client.network.call("coordinator-0", TakeSnapshot("lease"), 30.0)
            description = str(failure.value)
        else:
            description = await client.network.call("coordinator-0", DescribeLostBlob(digest), 30.0)
        assert f"version {version.version} of model 'model'" in description
        assert "dataset 'window'" not in description
        await client.send_change(api.DeleteModel("model"))
        snapshot = await client.network.call("coordinator-0", TakeSnapshot("lease"), 30.0)
        assert digest not in snapshot.blobs

    run_steps(simulation, describe_loss)


def test_weights_on_a_server_that_does_not_answer_are_not_reported_as_lost():
    simulation, client, servers = create_simulation(coordinator_count=1)

    def delay_query(source, target, name):
        return 60.0 * ((target, name) == ("server-0", "FindBlobs"))

    async def promote_version():
        weights = (await train_model(simulation)).models["model"].versions[-1].weights
        await asyncio.sleep(5.0)  # The third replica is written after the commit.
        remove_blob(servers[1:], weights)
        simulation.cluster.bus.rules.append(delay_query)
        request = api.PromoteVersion("served", "model", "certified")
        with pytest.raises(UnavailableError, match="start server-0"):
            await client.network.call("coordinator-0", request, 30.0)
        simulation.cluster.bus.rules.remove(delay_query)
        await client.send_change(request)
        assert "served" in simulation.history.states[-1].root.models

    run_steps(simulation, promote_version)


@pytest.mark.parametrize(
    "change", [api.DeleteModel("model"), api.DrainNode("server-0")], ids=["delete", "drain"]
)
@pytest.mark.parametrize("is_archive_lost", [False, True])
def test_deletion_or_drain_removes_a_lost_job_record(is_archive_lost, change):
    simulation, client, servers = create_simulation(server_count=4, coordinator_count=1)

    async def count_missing_blobs():
        await asyncio.sleep(15.0)
        return (await client.send_request(api.GetStatus())).missing_blob_count

    async def lose_record():
        root = await train_model(simulation)
        (job,) = await client.send_request(api.ListJobs())
        remove_blob(servers, root.job_archive if is_archive_lost else job.history)
        simulation.cluster.machines["coordinator-0"].restart_with_store(simulation.cluster.metadata)
        assert await count_missing_blobs() == 1
        await client.send_change(change)
        assert await count_missing_blobs() == 0
        assert len(await client.send_request(api.ListJobs())) == (not is_archive_lost)

    run_steps(simulation, lose_record)


@pytest.mark.parametrize("fault", ["stopped", "read_error"])
def test_deletion_keeps_a_job_record_whose_last_copy_is_temporarily_unavailable(fault):
    simulation, client, servers = create_simulation(server_count=4, coordinator_count=1)

    async def delete_model():
        digest = (await train_model(simulation)).job_archive
        replica = next(item for item in servers if digest in item.node._blob_service._store.entries)
        remove_blob([server for server in servers if server is not replica], digest)
        simulation.cluster.machines["coordinator-0"].restart_with_store(simulation.cluster.metadata)
        with inject_errors(replica.disks[0], "read_file"):
            if fault == "stopped":
                replica.begin_outage(loses_power=False)
            await client.send_change(api.DeleteModel("model"))
            await asyncio.sleep(20.0)
        if fault == "stopped":
            replica.end_outage()
        await asyncio.sleep(15.0)
        assert len(await client.send_request(api.ListJobs())) == 1

    run_steps(simulation, delete_model)


def test_drained_server_without_replicas_can_start_empty_after_it_has_expired(monkeypatch):
    monkeypatch.setattr(node_registry, "DRAINED_EXPIRY_SECONDS", 10.0)
    operator = Operator(1, 2)
    server = operator.servers[1]

    async def replace_disk():
        await operator.start_machines(operator.machines)
        await operator.send_request(api.DrainNode(server.node_id))
        await asyncio.sleep(10.0)
        await operator.stop_machines([server])
        erase_disks(server)
        await asyncio.sleep(30.0)
        assert len((await operator.send_request(api.GetStatus())).server_set.servers) == 1
        await operator.start_machines([server])
        assert not operator.refusals

    operator.run_steps(replace_disk)


def test_server_that_restarts_while_its_store_refuses_writes_serves_its_blobs():
    operator = Operator(1, 1)
    rules, network = operator.cluster.bus.rules, operator._network

    async def restart_server():
        await operator.start_machines(operator.machines)
        await operator.stop_machines(operator.servers)
        rules.append(
            lambda source, _, name: (
                LOST if source == "server-0" and name in ("SwapValue", "PutValue") else 0.0
            )
        )
        await operator.start_machines(operator.servers)
        assert await network.call("server-0", ListBlobs(), 5.0)
        await network.call("server-0", PUT_REQUEST, 5.0)
        rules.clear()
        await operator.commit_drains(True)

    operator.run_steps(restart_server)


def test_server_that_refused_a_copy_becomes_writable_again():
    operator = Operator(1, 2)
    server, network = operator.servers[1], operator._network

    async def refuse_copy():
        await operator.start_machines(operator.machines)
        content = memoryview(bytes(1 << 20))
        request = PutBlob(compute_digest(content), 1000, False, content)
        await network.call("server-0", request, 5.0)
        server.disks[0].free_byte_count = RECORD_RESERVE_SIZE + len(content) // 2
        with pytest.raises(UnavailableError, match="disk is full"):
            await network.call("server-1", ReplicateBlobs([request.digest], "server-0", 1000), 5.0)
        assert not server.node._blob_service.is_writable
        await asyncio.sleep(65.0)
        assert server.node._blob_service.is_writable

    operator.run_steps(refuse_copy)


@pytest.mark.parametrize("is_added_later", [False, True])
def test_server_without_replicas_refuses_a_copy_from_after_its_last_start(is_added_later):
    operator = Operator(1, 1)
    server = Machine(operator.cluster, "server", 1) if is_added_later else operator.servers[0]

    async def start_with_copy():
        await operator.start_machines(operator.machines)
        await operator.start_machines([server] * is_added_later)
        old_disks = copy_disks([server])
        await operator.commit_drains(True)
        await operator.stop_machines([server])
        current_disks = copy_disks([server])
        restore_disks(old_disks)
        await operator.start_machines([server])
        assert "declare-lost" in operator.refusals[server.node_id]
        assert copy_disks([server]) == old_disks
        restore_disks(current_disks)
        await operator.start_machines([server])
        assert not operator.refusals and await operator.is_worker_drained()

    operator.run_steps(start_with_copy)


@pytest.mark.parametrize("cause", ["absence", "declared_lost", *SLOT_NAMES])
def test_server_without_replicas_starts_with_an_old_witness_record_that_has_a_cause(cause):
    operator = Operator(1, 2)
    server = operator.servers[1]

    async def restart_server():
        await operator.start_machines(operator.machines)
        old_disks = copy_disks([server])
        await operator.stop_machines([server] * (cause == "absence"))
        await operator.commit_drains(True)
        others = operator.list_other_machines(server) * (cause in SLOT_NAMES)
        await operator.stop_machines([server, *others])
        if cause == "declared_lost":
            await operator.send_request(api.DeclareServerLost(server.node_id))
            restore_disks(old_disks)
        elif cause in SLOT_NAMES:
            server.disks[0].corrupt_byte(cause, 0)
        for _ in range(2):
            await operator.start_machines([server])
            assert not operator.refusals
            await operator.stop_machines([server])

    operator.run_steps(restart_server)


@pytest.mark.parametrize("slot_name", SLOT_NAMES)
def test_lagging_server_with_a_corrupt_witness_record_starts_or_has_a_remedy(slot_name):
    """Without its newest record it equals an old copy, and so needs a declaration."""
    operator = Operator(1, 2)
    server = operator.servers[1]

    async def restart_server():
        await operator.start_machines(operator.machines)
        await operator.commit_drains(True)
        await operator.stop_machines([server])
        state = WitnessRecordFile(server.disks[0]).load_state()
        server.disks[0].corrupt_byte(slot_name, 0)
        is_newest = WitnessRecordFile(server.disks[0]).load_state() != state
        await operator.start_machines([server])
        assert bool(operator.refusals) == is_newest
        if is_newest:
            assert "declare-lost server-1" in operator.refusals[server.node_id]
            await operator.send_request(api.DeclareServerLost(server.node_id))
            await operator.start_machines([server])
        assert (await operator.send_request(api.GetStatus())).missing_blob_count == 0
        assert not operator.refusals and len(operator.list_witness_ids()) == 2

    operator.run_steps(restart_server)


@pytest.mark.parametrize("cause", ["drained", "declared_lost", "running_peer"])
def test_coordinator_without_replicas_starts_without_a_server_that_it_does_not_need(cause):
    operator = Operator(1, 1)
    absent = Machine(operator.cluster, "server", 1)
    coordinators = operator.cluster.list_machines("coordinator")
    restarted = coordinators if cause == "running_peer" else operator.machines

    async def restart_nodes():
        await operator.start_machines(operator.machines)
        await asyncio.sleep(30.0)  # The last GC watermark is committed, so server-0 has the root.
        await operator.start_machines([absent])
        if cause == "drained":
            await operator.send_request(api.DrainNode(absent.node_id))
            await asyncio.sleep(10.0)
        if cause == "running_peer":  # The leader makes it lagging.
            await operator.stop_machines([absent])
        await operator.stop_machines([absent, *restarted])
        await operator.start_machines(restarted)
        if cause == "declared_lost":
            await operator.send_request(api.DeclareServerLost(absent.node_id))
        await operator.commit_drains(True)
        assert await operator.is_worker_drained()

    operator.run_steps(restart_nodes)
