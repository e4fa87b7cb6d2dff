"""Safeguards whose absence another safeguard would hide. Each test depends on only one."""

import pytest

from dualgap.errors import ExpiredWriteSequenceError
from dualgap.node.leader_link import get_registration_key
from dualgap.protocol import api
from dualgap.storage.blob_messages import DeleteBlobs, ProtectedWriteSequences
from tests.coordinator.support import (
    SEGMENT,
    commit_partition,
    create_simulation,
    drop_messages,
    run_steps,
    stage_partition,
)
from tests.simulation.identity_faults import copy_machine, run_machines
from tests.simulation.runner import wait_until
from tests.simulation.scenario import EAGER_COLLECTION
from tests.simulation.violations import Violation


def test_expired_import_is_refused_although_its_blobs_exist():
    simulation, client, servers = create_simulation(constants=EAGER_COLLECTION)

    async def commit_after_expiry():
        drop_messages(simulation, "DeleteBlobs")
        lease = await client.send_request(api.OpenImport("lease"))
        await stage_partition(client, lease, servers)
        await client.send_change(api.DeleteDataset("absent"))
        states = simulation.history.states
        await wait_until(
            lambda: lease.write_sequence not in states[-1].root.protected_write_sequences
        )
        with pytest.raises(ExpiredWriteSequenceError, match="expired before their commit"):
            await commit_partition(client, lease)

    run_steps(simulation, commit_after_expiry)


def test_deletion_keeps_a_protected_blob():
    """An import can rewrite a blob between the collector's listing and its deletion."""
    simulation, client, servers = create_simulation()

    async def delete_staged_blob():
        lease = await client.send_request(api.OpenImport("lease"))
        await stage_partition(client, lease, servers)
        for write_sequences, deleted_count in (
            (ProtectedWriteSequences(lease.write_sequence), 0),
            (ProtectedWriteSequences(lease.write_sequence + 1, (lease.write_sequence,)), 0),
            (ProtectedWriteSequences(lease.write_sequence + 1), 1),
        ):
            scan_id = servers[0].node._blob_service._scan_id
            request = DeleteBlobs([SEGMENT], write_sequences, scan_id)
            assert await client.network.call(servers[0].address, request, 1.0) == deleted_count

    run_steps(simulation, delete_staged_blob)


@pytest.mark.parametrize("node_id", ["server-0", "worker-0"])
def test_duplicate_of_a_running_node_exits_without_registering(node_id):
    """A server checks its own registration, and the leader checks a worker's first heartbeat."""
    simulation, _, _ = create_simulation()
    cluster, machine = simulation.cluster, simulation.cluster.machines[node_id]
    key = get_registration_key(machine.role, node_id)

    async def start_duplicate():
        await wait_until(lambda: key in cluster.metadata.revisions[-1])
        duplicate = copy_machine(cluster, machine, "duplicate-", cluster.metadata)
        duplicate.may_be_refused = False
        await run_machines([duplicate], 5.0)

    with pytest.raises(Violation, match=f"{node_id} is already running at {machine.address}"):
        run_steps(simulation, start_duplicate)
    assert not any(b"duplicate-" in values.get(key, b"") for values in cluster.metadata.revisions)
