"""A restore omits the next etcd leader and a witness that starts after the others."""

import pytest

from dualgap.consensus.witness_record_file import SLOT_NAMES
from dualgap.errors import UnavailableError
from dualgap.protocol import api
from tests.consensus.cluster_operator import Operator, copy_disks, restore_disks

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


@pytest.mark.parametrize("decision", ["restore", "keep_commits"])
def test_restore_that_omits_the_etcd_leader_and_a_late_witness_is_not_undone(decision):
    operator = Operator(3, 5)
    store, (omitted, *restored) = operator.cluster.metadata, operator.servers

    async def restore_backup():
        await operator.start_machines(operator.machines)
        await operator.commit_drains(True)
        partial_backup, backup = copy_disks(restored), copy_disks(operator.servers)
        store_backup = store.revisions[-1:]
        await operator.commit_drains(False, True, False, True, False)
        await operator.stop_machines(operator.machines)
        restore_disks(partial_backup)
        for machines in [item for item in operator.machines if item is not omitted], [omitted]:
            await operator.start_machines(machines)
            with pytest.raises(UnavailableError, match="restore all servers and metadata nodes"):
                await operator.send_request(api.ListDatasets(), 20.0)
        await operator.stop_machines(operator.machines)
        if decision == "restore":
            restore_disks(backup)
            store.revisions = store_backup
        else:
            for server in restored:
                for name in SLOT_NAMES:
                    server.disks[1].delete_file(name)
        await operator.start_machines(operator.machines)
        assert await operator.is_worker_drained() == (decision == "restore")

    operator.run_steps(restore_backup)


def test_running_witnesses_discard_a_refused_record_once_etcd_is_restored():
    operator = Operator(3, 3)
    store = operator.cluster.metadata
    other_machines = [item for item in operator.machines if item not in operator.servers]

    async def restore_backup():
        await operator.start_machines(operator.machines)
        await operator.commit_drains(True)
        backup, store_backup = copy_disks(operator.servers), store.revisions[-1:]
        await operator.commit_drains(False, True, False, True, False)
        await operator.stop_machines(operator.machines)
        restore_disks(backup)
        await operator.start_machines(operator.machines)
        with pytest.raises(UnavailableError, match="have lost commits"):
            await operator.send_request(api.ListDatasets(), 20.0)
        await operator.stop_machines(other_machines)
        store.revisions = store_backup
        await operator.start_machines(other_machines)
        assert await operator.is_worker_drained()

    operator.run_steps(restore_backup)
