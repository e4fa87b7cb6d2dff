"""Open bugs of recovery and availability, in the simulator."""

import contextlib

import pytest

from dualgap.consensus.root_copies import COPY_KEY_PREFIX
from dualgap.errors import MissingBlobError, UnavailableError
from dualgap.protocol import api
from tests.known_issues import KnownIssueError, mark_known_issue
from tests.node.test_history_branches import BranchOperator
from tests.node.test_outdated_copies import make_disks_read_only
from tests.node.test_restored_history import Operator, copy_disks, erase_disks, restore_disks
from tests.simulation.cluster import Machine

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


async def require_drained_worker(operator):
    with contextlib.suppress(UnavailableError):
        if not await operator.is_worker_drained():
            raise KnownIssueError("the cluster serves a history without the drain of worker-0")


@mark_known_issue("old-store-omits-an-undrain")
def test_store_is_not_served_without_the_commits_that_a_read_only_server_has_missed():
    operator = Operator(1, 1)
    store, added = operator.cluster.metadata, [Machine(operator.cluster, "server", 1)]

    async def start_with_old_store():
        await operator.start_machines(operator.machines)
        old_revisions = store.revisions[-1:]
        with make_disks_read_only(operator.servers[0]):
            await operator.start_machines(added)
            await operator.commit_drains(True)
            await operator.stop_machines(operator.machines + added)
        store.revisions = old_revisions
        await operator.start_machines(operator.machines + added)
        await require_drained_worker(operator)

    operator.run_steps(start_with_old_store)


@mark_known_issue("omitted-witness-undoes-a-restore")
def test_restore_that_omits_a_witness_with_running_successors_is_not_undone():
    operator = BranchOperator()
    successors, restored = operator.create_servers([3, 4]), operator.servers[1:]

    async def restore_backup():
        await operator.start_machines(operator.machines)
        await operator.commit_drains(True)
        await operator.stop_machines(operator.machines)
        backup, revisions = copy_disks(restored), operator.cluster.metadata.revisions[-1:]
        await operator.start_machines(operator.machines + successors)
        await operator.drain_servers(restored)
        await operator.commit_drains(False)
        await operator.replace_store(revisions, operator.servers + successors)
        restore_disks(backup)
        await operator.start_machines(operator.machines + successors)
        await require_drained_worker(operator)

    operator.run_steps(restore_backup)


@mark_known_issue("declare-lost-cannot-recover-the-root")
def test_cluster_continues_after_the_loss_of_a_root_that_an_earlier_release_committed():
    operator = Operator(1, 2)
    (server, other_server), store = operator.servers, operator.cluster.metadata

    async def replace_disk():
        await operator.start_machines(operator.machines)
        await operator.stop_machines([other_server])
        await operator.commit_drains(True)
        await operator.stop_machines(operator.machines)
        for key in store.list_values(COPY_KEY_PREFIX):  # An earlier release or full store has none.
            store.put_value(key, None)
        erase_disks(server)
        await operator.start_machines([item for item in operator.machines if item is not server])
        await operator.send_request(api.DeclareServerLost(server.node_id))
        await operator.start_machines([server])
        assert not operator.refusals
        try:
            await operator.send_request(api.ListDatasets(), 20.0)
        except (MissingBlobError, UnavailableError) as error:
            assert "no server has Root" in str(error)
            raise KnownIssueError("the cluster has no root") from error

    operator.run_steps(replace_disk)
