"""Without replicas, a cluster continues once the server of its root is declared lost."""

import asyncio

import pytest

from dualgap.errors import MissingBlobError, UnavailableError
from dualgap.protocol import api
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.digests import compute_digest
from tests.consensus.cluster_operator import Operator, erase_disks
from tests.simulation.network import LOST

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


@pytest.mark.parametrize("has_failed_commit", [False, True])
@pytest.mark.parametrize("server_count", [1, 2])
def test_last_commit_survives_the_server_of_its_root(server_count, has_failed_commit):
    operator = Operator(1, server_count)
    (server, *other_servers), rules = operator.servers, operator.cluster.bus.rules

    async def replace_disk():
        await operator.start_machines(operator.machines)
        await asyncio.sleep(30.0)  # The last GC watermark is committed.
        await operator.send_request(api.ListDatasets())  # The coordinator caches the root.
        await operator.stop_machines(other_servers)
        await operator.commit_drains(True)
        if has_failed_commit:
            rules.append(lambda source, target, name: LOST if name == "SwapRoot" else 0.0)
            with pytest.raises(UnavailableError):
                await operator.send_request(api.DrainNode("worker-0", False), 30.0)
        await operator.stop_machines(operator.machines)
        rules.clear()
        erase_disks(server)
        await operator.start_machines([item for item in operator.machines if item is not server])
        await operator.send_request(api.DeclareServerLost(server.node_id))
        await operator.start_machines([server])
        assert not operator.refusals and await operator.is_worker_drained()
        await operator.commit_drains(False)
        assert not await operator.is_worker_drained()

    operator.run_steps(replace_disk)


def test_metadata_store_does_not_grow_with_commits_or_terms():
    operator = Operator(1, 1)

    async def count_keys():
        await operator.start_machines(operator.machines)
        await operator.commit_drains(True, False, True, False)
        await asyncio.sleep(5.0)
        await operator.stop_machines(operator.machines)
        return len(operator.cluster.metadata.list_values(""))

    async def restart_nodes():
        assert await count_keys() == await count_keys() == await count_keys()

    operator.run_steps(restart_nodes)


def test_server_that_resumes_after_it_was_declared_lost_requires_its_disk_again():
    operator = Operator(1, 2)
    server = operator.servers[1]

    async def restart_with_empty_disk():
        await operator.start_machines(operator.machines)
        server.loop.pause_count += 1
        await operator.send_request(api.DeclareServerLost(server.node_id))
        server.loop.resume_process()
        await asyncio.sleep(15.0)
        await operator.stop_machines([server])
        erase_disks(server)
        await operator.start_machines([server])
        assert operator.refusals.keys() == {server.node_id}

    operator.run_steps(restart_with_empty_disk)


@pytest.mark.parametrize("is_disk_erased", [False, True])
def test_server_that_is_declared_lost_needs_no_replacement(is_disk_erased):
    operator = Operator(1, 2)
    server = operator.servers[1]
    coordinator = operator.cluster.machines["coordinator-0"]
    blobs = BlobClient(operator._network)

    async def count_servers():
        return len((await operator.send_request(api.GetStatus())).server_set.servers)

    async def remove_server():
        await operator.start_machines(operator.machines)
        await operator.stop_machines([server])
        await asyncio.sleep(15.0)
        assert await count_servers() == 2
        for _ in range(2):
            await operator.send_request(api.DeclareServerLost(server.node_id))
            await asyncio.sleep(5.0)
            blobs.server_set = coordinator.node.blobs.server_set
            with pytest.raises(MissingBlobError):
                await blobs.get_blob(compute_digest(b"lost"), 5.0)
            await operator.stop_machines([coordinator])
            await operator.start_machines([coordinator])
        if is_disk_erased:
            erase_disks(server)
        await operator.start_machines([server])
        assert not operator.refusals and await count_servers() == 2
        await operator.stop_machines([server])
        await asyncio.sleep(15.0)
        assert await count_servers() == 2

    operator.run_steps(remove_server)


def test_undrain_keeps_a_loss_declaration():
    operator = Operator(1, 2)
    server = operator.servers[1]

    async def replace_disk():
        await operator.start_machines(operator.machines)
        await operator.send_request(api.DrainNode(server.node_id))
        await operator.stop_machines([server])
        erase_disks(server)
        await operator.send_request(api.DeclareServerLost(server.node_id))
        await operator.send_request(api.DrainNode(server.node_id, False))
        await operator.start_machines([server])
        assert not operator.refusals

    operator.run_steps(replace_disk)


def test_servers_that_are_lost_together_are_declared_in_turn():
    operator = Operator(1, 3)
    lost_servers = operator.servers[1:]

    async def declare_losses():
        await operator.start_machines(operator.machines)
        await operator.commit_drains(True)
        await operator.stop_machines(operator.machines)
        await operator.start_machines(operator.list_other_machines(*lost_servers))
        with pytest.raises(UnavailableError, match="server-2 may have later commits"):
            await operator.send_request(api.DeclareServerLost("server-1"), 5.0)
        await operator.send_request(api.DeclareServerLost("server-2"), 5.0)
        assert await operator.is_worker_drained()
        assert operator.list_witness_ids() == ["server-0"]

    operator.run_steps(declare_losses)


def test_incomplete_declaration_ends_when_its_server_returns():
    operator = Operator(1, 3)
    absent_servers = operator.servers[1:]

    async def declare_losses():
        await operator.start_machines(operator.machines)
        await operator.stop_machines(operator.machines)
        await operator.start_machines(operator.list_other_machines(*absent_servers))
        with pytest.raises(UnavailableError):
            await operator.send_request(api.DeclareServerLost("server-1"), 5.0)
        await operator.start_machines(absent_servers)
        await operator.stop_machines(absent_servers)
        await operator.send_request(api.DeclareServerLost("server-2"), 5.0)
        assert operator.read_record().lost_node_ids == ("server-2",)

    operator.run_steps(declare_losses)


def corrupt_last_blobs(servers):
    for server in servers:
        for name, size in server.disks[0].list_files().items():
            if name.endswith(".pack"):
                server.disks[0].corrupt_byte(name, size - 1)


def test_idle_leader_replaces_a_corrupt_root():
    operator = Operator(1, 1)

    async def count_missing_blobs():
        await operator.start_machines(operator.machines)
        await operator.commit_drains(True)
        await asyncio.sleep(120.0)  # The last GC watermark is committed.
        await operator.stop_machines(operator.servers)
        corrupt_last_blobs(operator.servers)
        await operator.start_machines(operator.servers)
        await asyncio.sleep(120.0)
        assert (await operator.send_request(api.GetStatus())).missing_blob_count == 0
        assert await operator.is_worker_drained()

    operator.run_steps(count_missing_blobs)


@pytest.mark.parametrize("server_count", [1, 2])
def test_cluster_continues_from_the_copy_of_a_corrupt_root(server_count):
    operator = Operator(1, server_count)

    async def recover_root():
        await operator.start_machines(operator.machines)
        await operator.commit_drains(True)
        await operator.stop_machines(operator.machines)
        corrupt_last_blobs(operator.servers)
        await operator.start_machines(operator.machines)
        assert await operator.is_worker_drained()
        await operator.commit_drains(False)

    operator.run_steps(recover_root)


def test_drain_of_the_last_server_requires_the_disk_with_its_root():
    operator = Operator(1, 2)

    async def start_with_empty_disks():
        await operator.start_machines(operator.machines)
        for server in operator.servers:
            await operator.send_request(api.DrainNode(server.node_id))
            await asyncio.sleep(60.0)
        await operator.stop_machines(operator.machines)
        for server in operator.servers:
            erase_disks(server)
        await operator.start_machines(operator.servers)
        assert operator.refusals.keys() == {"server-0", "server-1"}

    operator.run_steps(start_with_empty_disks)


def test_refusal_of_an_empty_disk_names_all_nodes_that_its_declaration_needs():
    operator = Operator(1, 3)
    server = operator.servers[1]

    async def follow_advice():
        await operator.start_machines(operator.machines)
        await operator.stop_machines(operator.machines)
        erase_disks(server)
        await operator.start_machines([server])
        node_ids = operator.refusals[server.node_id].split("--directory DIR")[1].split("`")[0]
        await operator.start_machines([operator.cluster.machines[key] for key in node_ids.split()])
        await operator.send_request(api.DeclareServerLost(server.node_id), 5.0)
        await operator.start_machines([server])
        assert not operator.refusals

    operator.run_steps(follow_advice)
