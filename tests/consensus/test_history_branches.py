"""Recovery of etcd while former witnesses or servers of a discarded history run."""

import asyncio
import contextlib
import itertools

import pytest

from dualgap.consensus.witness_record_file import SLOT_NAMES
from dualgap.coordinator.node import KNOWN_RECORD_REFRESH_SECONDS
from dualgap.errors import UnavailableError
from dualgap.protocol import api
from tests.consensus.cluster_operator import BranchOperator, copy_disks, erase_disks, restore_disks
from tests.known_issues import KnownIssueError, mark_known_issue
from tests.simulation.cluster import Machine

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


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


@pytest.mark.parametrize("has_rejoined", [True, False])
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


@pytest.mark.parametrize("has_witness_record", [True, False])
def test_stale_witness_and_erased_peers_do_not_confirm_a_rollback(has_witness_record):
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
        for name in () if has_witness_record else SLOT_NAMES:
            operator.servers[0].disks[1].delete_file(name)
        await operator.start_machines(operator.machines)
        await operator.start_machines(successors)
        assert not operator.refusals and await operator.is_worker_drained()

    operator.run_steps(roll_back_metadata)


def test_idle_follower_does_not_wait_for_replaced_witnesses_after_a_loss_of_etcd():
    operator = BranchOperator()
    successors = operator.create_servers(range(3, 6))

    async def lose_metadata():
        await operator.start_machines(operator.machines)
        operator.other_machines.append(Machine(operator.cluster, "coordinator", 1))
        await operator.start_machines(operator.other_machines[-1:])
        await operator._network.call("coordinator-1", api.ListDatasets(), 5.0)
        await operator.start_machines(successors)
        await operator.drain_servers(operator.servers)
        await operator.commit_drains(True)
        await asyncio.sleep(KNOWN_RECORD_REFRESH_SECONDS)
        await operator.replace_store([{}], operator.servers + successors)
        await operator.start_machines(operator.other_machines)
        await operator.start_machines(successors)
        assert not operator.refusals and await operator.is_worker_drained()

    operator.run_steps(lose_metadata)


@pytest.mark.parametrize(
    ("decision", "server_count", "has_root"),
    [
        *itertools.product(["restore", "keep_commits"], [3, 5], [True]),
        ("restore", 5, False),
        pytest.param("keep_commits", 5, False, marks=mark_known_issue("kept-commits-lack-a-root")),
    ],
)
def test_restore_that_omits_the_directory_of_one_witness_is_not_undone(
    decision, server_count, has_root
):
    operator = BranchOperator(server_count)

    async def restore_backup():
        omitted = await operator.restore_all_but_one(1, has_root)
        restored = [server for server in operator.servers if server is not omitted]
        await operator.start_machines(operator.servers)
        await operator.start_machines(operator.other_machines)
        with pytest.raises(
            UnavailableError, match=f"If a backup was restored, stop {omitted.node_id},"
        ):
            await operator.send_request(api.ListDatasets(), 10.0)
        await operator.stop_machines([omitted] if decision == "restore" else restored)
        if decision == "restore":
            erase_disks(omitted)
        else:
            for server, name in itertools.product(restored, SLOT_NAMES):
                server.disks[1].delete_file(name)
        await operator.start_machines([omitted] if decision == "restore" else restored)
        try:
            assert await operator.is_worker_drained() == (decision == "restore")
        except UnavailableError as error:
            raise KnownIssueError if "no server has Root" in str(error) else error from None
        assert not operator.refusals

    operator.run_steps(restore_backup)


@pytest.mark.parametrize("is_paused", [False, True])
@pytest.mark.parametrize("commit_count", [0, 7, 8, 9, 10, 11, 12, 20])
def test_omitted_witness_that_returns_late_undoes_no_commit(commit_count, is_paused):
    operator = BranchOperator(5)
    omitted, *restored = operator.servers

    async def return_late():
        await operator.restore_servers(restored, commit_count=10, paused=[omitted] * is_paused)
        await operator.start_machines(restored + operator.other_machines)
        await operator.commit_drains(*[True] * commit_count)
        if is_paused:
            omitted.loop.resume_process()
        await operator.start_machines([omitted] * (not is_paused))
        assert await operator.is_worker_drained()
        assert operator.refusals.keys() <= {"server-0"}
        assert commit_count > 7 or "restore or empty" in operator.refusals["server-0"]

    operator.run_steps(return_late)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="equals a rollback with one old disk")
def test_restore_that_omits_a_majority_of_witnesses_is_not_undone():
    operator = BranchOperator()

    async def restore_backup():
        await operator.restore_servers(operator.servers[:1], commit_count=1)
        await operator.start_machines(operator.machines)
        with contextlib.suppress(UnavailableError):
            assert await operator.is_worker_drained()

    operator.run_steps(restore_backup)
