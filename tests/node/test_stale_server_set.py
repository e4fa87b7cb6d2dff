"""A worker reports a blob as missing only after the leader has confirmed its server set."""

import pytest
from msgspec.structs import replace

from dualgap.protocol import api
from dualgap.protocol.records import JobOptions
from tests.node.test_commit_durability import (
    commit_partition,
    create_simulation,
    run_steps,
    stage_partition,
)
from tests.simulation.replicas import get_index_entries
from tests.simulation.runner import wait_until


@pytest.mark.parametrize("is_lost", [False, True])
def test_selection_fails_only_if_no_server_has_the_weights(is_lost):
    simulation, client, servers = create_simulation(replica_count=1, server_count=3, worker_count=1)
    history, (worker,) = simulation.history, simulation.cluster.list_machines("worker")
    history._check_jobs = history._check_model = lambda *_: None  # They allow one chain of rounds.
    options = JobOptions(
        "job", "model", ("window",), gap=0.03, l2_path=("10/n", "2/n"), validation_dataset="new"
    )
    holders = []

    def hide_weights(source, target, name):
        if name != "EvaluateVersion" or holders:
            return
        digest = history.states[-1].find_job("job").evaluated_version.weights
        holders.extend(server for server in servers if digest in get_index_entries(server))
        link = worker.node._link
        if is_lost:
            holders[0].node._blob_service._store.remove_blob(digest)
        else:  # The state of a worker that has not heard of this server yet.
            server_set = link.blobs.server_set
            known = [item for item in server_set.servers if item.node_id != holders[0].node_id]
            link.blobs.server_set = replace(server_set, servers=tuple(known))
            link._server_set_id = None

    async def select_penalty():
        lease = await client.send_request(api.OpenImport("lease"))
        await stage_partition(client, lease, servers)
        await commit_partition(client, lease)
        simulation.cluster.bus.send_observers.append(hide_weights)
        await client.send_change(api.SubmitJob(options))
        await wait_until(lambda: not history.states[-1].find_job("job").is_active)
        job = history.states[-1].find_job("job")
        assert len(holders) == 1
        assert job.state == ("failed" if is_lost else "certified"), job.reason

    run_steps(simulation, select_penalty)
