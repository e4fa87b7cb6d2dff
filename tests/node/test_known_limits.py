"""Faults outside the fault model of docs/storage.md, in the simulator."""

import contextlib

import pytest

from dualgap.errors import UnavailableError
from tests.consensus.cluster_operator import BranchOperator, copy_disks, restore_disks
from tests.known_issues import KnownIssueError, mark_known_issue

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


async def require_drained_worker(operator):
    with contextlib.suppress(UnavailableError):
        if not await operator.is_worker_drained():
            raise KnownIssueError("the cluster serves a history without the drain of worker-0")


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
