"""Without replicas, a cluster continues once the server of its root is declared lost."""

import asyncio

import pytest

from dualgap.consensus.mark_file import SLOT_NAMES
from dualgap.consensus.root_copies import COPY_KEY_PREFIX
from dualgap.consensus.root_register import ROOT_KEY
from dualgap.errors import MissingBlobError, UnavailableError
from dualgap.node.disk_registration import DRAINED, RELEASE_KEY_PREFIX
from dualgap.protocol import api
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.digests import compute_digest
from tests.known_issues import KnownIssueError, mark_known_issue
from tests.node.test_restored_history import Operator, erase_disks
from tests.simulation.metadata import MetadataClient
from tests.simulation.network import LOST

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


@pytest.mark.parametrize("has_failed_commit", [False, True])
@pytest.mark.parametrize("server_count", [1, 2])
def test_last_commit_survives_the_server_of_its_root(server_count, has_failed_commit):
    operator = Operator(1, server_count)
    (server, *other_servers), rules = operator.servers, operator.cluster.bus.rules

    async def replace_disk():
        await operator.start_machines(operator.machines)
        await asyncio.sleep(30.0)  # The last horizon is committed.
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


def test_first_root_of_a_term_has_a_copy_in_a_store_with_space_for_two(monkeypatch):
    operator = Operator(1, 1)
    store, put_value = operator.cluster.metadata, MetadataClient.put_value

    async def refuse_third_copy(client, key, value):
        keys = {key, *store.list_values(COPY_KEY_PREFIX)}
        if value and key.startswith(COPY_KEY_PREFIX) and len(keys) > 2:
            raise UnavailableError("the disk is full")
        await put_value(client, key, value)

    async def replace_disk():
        await operator.start_machines(operator.machines)
        await operator.commit_drains(True, False, True)
        await operator.stop_machines(operator.machines)
        monkeypatch.setattr(MetadataClient, "put_value", refuse_third_copy)
        for machine in operator.machines:
            machine.end_outage()
        await operator.send_request(api.GetStatus())
        await operator.stop_machines(operator.servers)
        erase_disks(operator.servers[0])
        await operator.stop_machines(operator.machines)
        await operator.start_machines(operator.machines)
        await operator.send_request(api.DeclareServerLost("server-0"))
        await operator.start_machines(operator.servers)
        assert await operator.is_worker_drained()

    operator.run_steps(replace_disk)


def corrupt_last_blobs(servers):
    for server in servers:
        for name, size in server.disks[0].list_files().items():
            if name.endswith(".pack"):
                server.disks[0].corrupt_byte(name, size - 1)


@mark_known_issue("corrupt-root-stays-missing-while-idle")
def test_idle_leader_replaces_a_corrupt_root():
    operator = Operator(1, 1)

    async def count_missing_blobs():
        await operator.start_machines(operator.machines)
        await operator.commit_drains(True)
        await asyncio.sleep(120.0)  # The last horizon is committed.
        await operator.stop_machines(operator.servers)
        corrupt_last_blobs(operator.servers)
        await operator.start_machines(operator.servers)
        await asyncio.sleep(120.0)
        idle_count = (await operator.send_request(api.GetStatus())).missing_blob_count
        await operator.commit_drains(False)
        await asyncio.sleep(120.0)
        assert (await operator.send_request(api.GetStatus())).missing_blob_count == 0
        if idle_count:
            raise KnownIssueError(f"missing_blob_count={idle_count}")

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


@pytest.mark.parametrize("has_restarted", [False, True])
@pytest.mark.parametrize("server_count", [1, 2])
def test_old_store_without_its_root_is_served_once_all_marks_are_deleted(
    server_count, has_restarted
):
    operator = Operator(1, server_count)
    store = operator.cluster.metadata

    async def follow_advice():
        await operator.start_machines(operator.machines)
        await operator.commit_drains(True)
        old_revisions = store.revisions[-1:]
        if has_restarted:
            await operator.stop_machines(operator.servers)
            await operator.start_machines(operator.servers)
        await operator.commit_drains(False)
        await asyncio.sleep(120.0)  # The old root is collected.
        await operator.stop_machines(operator.machines)
        store.revisions = old_revisions
        await operator.start_machines(operator.machines)
        for server in operator.servers:
            for disk in reversed(server.disks):  # The loss of marks/ alone accepts no old store.
                assert "mark-0 and mark-1 in both" in operator.refusals[server.node_id]
                with pytest.raises(UnavailableError):
                    await operator.send_request(api.ListDatasets(), 10.0)
                for name in SLOT_NAMES:
                    disk.delete_file(name)
                await operator.start_machines([server])
        if has_restarted:  # The old store lacks the servers' disk ids.
            for server in operator.servers:
                await operator.send_request(api.DeclareServerLost(server.node_id), 20.0)
                await operator.start_machines([server])
        assert not operator.refusals and await operator.is_worker_drained()

    operator.run_steps(follow_advice)


@pytest.mark.parametrize("has_late_release", [False, True])
def test_drain_of_the_last_server_requires_the_disk_with_its_root(has_late_release, monkeypatch):
    operator = Operator(1, 2)
    (server, other_server), store = operator.servers, operator.cluster.metadata
    key, swap_value = RELEASE_KEY_PREFIX + server.node_id, MetadataClient.swap_value

    async def release_before_root_swap(client, swapped_key, expected, value):
        if swapped_key == ROOT_KEY:  # A scan releases the disk while the old root is current.
            await client.put_value(key, DRAINED)
        return await swap_value(client, swapped_key, expected, value)

    async def start_with_empty_disk():
        await operator.start_machines(operator.machines)
        await operator.send_request(api.DrainNode(server.node_id))
        await asyncio.sleep(60.0)
        assert store.list_values(key) == {key: DRAINED}
        if has_late_release:
            monkeypatch.setattr(MetadataClient, "swap_value", release_before_root_swap)
        await operator.send_request(api.DrainNode(other_server.node_id))
        await operator.stop_machines(operator.machines)
        monkeypatch.undo()
        erase_disks(server)
        await operator.start_machines([server])
        assert operator.refusals.keys() == {server.node_id}

    operator.run_steps(start_with_empty_disk)
