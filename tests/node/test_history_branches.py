"""Recovery of etcd while former witnesses or servers of a discarded history run."""

import asyncio

import pytest

from dualgap.errors import UnavailableError
from dualgap.protocol import api
from tests.node.test_restored_history import Operator, copy_disks, erase_disks, restore_disks
from tests.simulation.cluster import Machine

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


class BranchOperator(Operator):
    """In each test, only the current history ends with a drained worker."""

    def __init__(self, server_count=3):
        super().__init__(3, server_count)
        self.other_machines = [item for item in self.machines if item.role != "server"]

    def create_servers(self, indexes):
        return [Machine(self.cluster, "server", index) for index in indexes]

    async def drain_servers(self, servers):
        for server in servers:
            await self.send_request(api.DrainNode(server.node_id))
            await asyncio.sleep(3.0)
        while (await self.send_request(api.GetStatus())).under_replicated_blob_count != 0:
            await asyncio.sleep(0.5)

    async def discard_history(self, added, drained):
        """Back up, replace the drained servers by the added ones, stop all nodes, and restore."""
        await self.start_machines(self.machines)
        await self.stop_machines(self.machines)
        backup, store_backup = copy_disks(self.machines), self.cluster.metadata.revisions[-1:]
        await self.start_machines(self.machines + added)
        await self.drain_servers(drained)
        await self.commit_drains(*[True, False] * 10)
        await self.stop_machines(self.machines + added)
        restore_disks(backup)
        self.cluster.metadata.revisions = store_backup

    async def replace_store(self, revisions, running_servers):
        await self.stop_machines(self.other_machines + running_servers)
        self.cluster.metadata.revisions = revisions


@pytest.mark.parametrize("has_new_witness", [False, True])
@pytest.mark.parametrize("commit_count", [2, 80])
def test_empty_store_is_restored_from_the_branch_of_the_backup(commit_count, has_new_witness):
    operator = BranchOperator()
    discarded = operator.create_servers(range(3, 6))
    current = operator.servers + operator.create_servers([6] * has_new_witness)

    async def lose_metadata():
        await operator.discard_history(discarded, operator.servers)
        await operator.start_machines(current + operator.other_machines)
        await operator.drain_servers(operator.servers[:has_new_witness])
        await operator.commit_drains(*[False, True] * (commit_count // 2))
        await operator.replace_store([{}], current)
        await operator.start_machines(current + discarded)
        await operator.start_machines(operator.other_machines)
        assert await operator.is_worker_drained()
        assert operator.refusals.keys() <= {server.node_id for server in discarded}

    operator.run_steps(lose_metadata)


@pytest.mark.parametrize(
    "has_rejoined",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="no running node knows of the restore"
            ),
        ),
    ],
)
def test_discarded_servers_that_start_first_after_a_loss_of_etcd_keep_the_restore(has_rejoined):
    operator = BranchOperator(5)
    discarded = operator.create_servers(range(5, 8))

    async def lose_metadata():
        await operator.discard_history(discarded, operator.servers)
        await operator.start_machines(operator.machines)
        await operator.commit_drains(*[False, True] * 40)
        await operator.start_machines(discarded * has_rejoined)
        await operator.replace_store([{}], operator.servers + discarded)
        await operator.start_machines(discarded + operator.other_machines)
        await operator.start_machines(operator.servers)
        assert not operator.refusals and await operator.is_worker_drained()

    operator.run_steps(lose_metadata)


def test_discarded_server_that_was_no_witness_does_not_restore_etcd():
    operator = BranchOperator()
    discarded = operator.create_servers([3])

    async def lose_metadata():
        await operator.start_machines(operator.machines)
        await operator.commit_drains(True)
        await operator.stop_machines(operator.machines)
        backup = copy_disks(operator.servers)
        await operator.start_machines(operator.machines)
        await operator.commit_drains(*[True, False] * 10)
        await operator.start_machines(discarded)
        await operator.replace_store([{}], operator.servers + discarded)
        restore_disks(backup)
        await operator.start_machines(operator.machines + discarded)
        assert await operator.is_worker_drained() and operator.refusals.keys() == {"server-3"}

    operator.run_steps(lose_metadata)


def test_one_restored_witness_keeps_a_discarded_majority_from_restoring_etcd():
    operator = BranchOperator()
    discarded = operator.create_servers([3, 4])

    async def lose_metadata():
        await operator.discard_history(discarded, operator.servers[1:])
        await operator.start_machines(operator.machines)
        await operator.commit_drains(*[False, True] * 5)
        await operator.replace_store([{}], operator.servers)
        await operator.start_machines(discarded + operator.servers[:1])
        await operator.start_machines(operator.other_machines)
        with pytest.raises(UnavailableError):
            await operator.send_request(api.ListDatasets(), 10.0)
        await operator.start_machines(operator.servers[1:])
        assert await operator.is_worker_drained()

    operator.run_steps(lose_metadata)


@pytest.mark.parametrize("is_successor_late", [False, True])
@pytest.mark.parametrize("has_rejoined", [False, True])
def test_erased_former_witnesses_do_not_confirm_a_rollback(has_rejoined, is_successor_late):
    operator = BranchOperator()
    successors = operator.create_servers(range(3, 6))

    async def roll_back_metadata():
        await operator.start_machines(operator.machines)
        old_revisions = operator.cluster.metadata.revisions[-1:]
        await operator.start_machines(successors)
        await operator.drain_servers(operator.servers)
        await operator.stop_machines(operator.servers)
        for server in operator.servers:
            erase_disks(server)
        await operator.start_machines(operator.servers * has_rejoined)
        await operator.commit_drains(True)
        await operator.replace_store(old_revisions, operator.servers + successors)
        await operator.start_machines(operator.machines + successors * (not is_successor_late))
        await operator.start_machines(successors * is_successor_late)
        assert not operator.refusals and await operator.is_worker_drained()

    operator.run_steps(roll_back_metadata)


@pytest.mark.parametrize("is_stopped", [False, True])
def test_drained_witnesses_do_not_block_the_recovery_of_an_empty_store(is_stopped):
    operator = BranchOperator()
    drained, removed = operator.create_servers([3, 4]), operator.servers
    successors = operator.create_servers(range(5, 8))

    async def lose_metadata():
        await operator.start_machines(operator.machines)
        await operator.start_machines(drained)
        await operator.drain_servers(drained)
        await operator.stop_machines(drained * is_stopped)
        await operator.start_machines(successors)
        await operator.drain_servers(removed)
        await operator.commit_drains(True)
        await operator.replace_store([{}], drained + removed + successors)
        await operator.start_machines(drained + successors)
        await operator.start_machines(operator.other_machines)
        assert not operator.refusals and await operator.is_worker_drained()

    operator.run_steps(lose_metadata)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="equals a lost majority of witnesses")
def test_stale_witness_and_erased_peers_do_not_confirm_a_rollback():
    operator = BranchOperator()
    successors = operator.create_servers(range(3, 6))

    async def roll_back_metadata():
        await operator.start_machines(operator.machines)
        old_revisions = operator.cluster.metadata.revisions[-1:]
        await operator.stop_machines(operator.servers[:1])
        await operator.start_machines(successors)
        await operator.drain_servers(operator.servers)
        await operator.commit_drains(True)
        await operator.replace_store(old_revisions, operator.servers + successors)
        for server in operator.servers[1:]:
            erase_disks(server)
        await operator.start_machines(operator.machines)
        await operator.start_machines(successors)
        assert not operator.refusals and await operator.is_worker_drained()

    operator.run_steps(roll_back_metadata)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="equals a rollback with old disks")
def test_restore_that_omits_the_directory_of_one_witness_is_not_undone():
    operator = BranchOperator()

    async def restore_backup():
        await operator.start_machines(operator.machines)
        await operator.commit_drains(True)
        await operator.stop_machines(operator.machines)
        backup, revisions = (
            copy_disks(operator.servers[1:]),
            operator.cluster.metadata.revisions[-1:],
        )
        await operator.start_machines(operator.machines)
        await operator.commit_drains(False)
        await operator.replace_store(revisions, operator.servers)
        restore_disks(backup)
        await operator.start_machines(operator.machines)
        assert await operator.is_worker_drained()

    operator.run_steps(restore_backup)
