"""A node reports a blob as missing only after the leader has confirmed its server set."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from dualgap.coordinator.jobs import job_queue
from dualgap.coordinator.state.term import SERVER_DISCOVERY_SECONDS
from dualgap.errors import MissingBlobError
from dualgap.protocol import api
from dualgap.protocol.records import JobOptions
from tests.coordinator.support import (
    SEGMENT,
    commit_partition,
    create_simulation,
    run_steps,
    stage_partition,
)
from tests.simulation.network import LOST
from tests.simulation.replicas import get_index_entries
from tests.simulation.runner import wait_until


def forget_server(machine, server):
    """Create the state of a node that has not heard of server yet."""
    link = machine.node._link
    server_set = link.blobs.server_set
    known = [item for item in server_set.servers if item.node_id != server.node_id]
    link.blobs.server_set = replace(server_set, servers=tuple(known))
    link._server_set_id = None


@pytest.mark.parametrize("is_lost", [False, True])
def test_selection_trains_again_only_if_no_server_has_the_weights(monkeypatch, is_lost):
    simulation, client, servers = create_simulation(replica_count=1, server_count=3, worker_count=1)
    history, (worker,) = simulation.history, simulation.cluster.list_machines("worker")
    history._check_jobs = history._check_model = lambda *_: None  # They allow one chain of rounds.
    options = JobOptions(
        "job", "model", ("window",), gap=0.03, l2_path=("10/n", "2/n"), validation_dataset="new"
    )
    replicas, lost, check_durability = [], set(), history.replicas.check_durability
    history.replicas.check_durability = lambda references: check_durability(
        {digest: kind for digest, kind in references.items() if digest not in lost}
    )
    discard_lost_candidates = mock.AsyncMock(side_effect=job_queue.discard_lost_candidates)
    monkeypatch.setattr(job_queue, "discard_lost_candidates", discard_lost_candidates)

    def hide_weights(source, target, name):
        if name != "EvaluateVersion" or replicas:
            return
        digest = history.states[-1].find_job("job").evaluated_version.weights
        replicas.extend(server for server in servers if digest in get_index_entries(server))
        if is_lost:
            replicas[0].node._blob_service._store.remove_blob(digest)
            lost.add(digest)
        else:
            forget_server(worker, replicas[0])

    async def select_penalty():
        lease = await client.send_request(api.OpenImport("lease"))
        await stage_partition(client, lease, servers)
        await commit_partition(client, lease)
        simulation.cluster.bus.send_observers.append(hide_weights)
        await client.send_change(api.SubmitJob(options))
        await wait_until(lambda: not history.states[-1].find_job("job").is_active)
        job = history.states[-1].find_job("job")
        assert len(replicas) == 1
        assert job.state == "certified", job.reason
        assert discard_lost_candidates.await_count == is_lost

    run_steps(simulation, select_penalty)


@pytest.mark.parametrize(
    ("role", "worker_count", "reply_delay"),
    [("worker", 1, 0.9), ("worker", 3, 0.9), ("worker", 3, LOST), ("server", 1, LOST)],
)
def test_late_heartbeat_replies_do_not_fail_a_job(monkeypatch, role, worker_count, reply_delay):
    """The replies that name the server of the job's rows, or of its plan, are late or lost.

    A server reads the plan only without OpenShards, so that message is lost too.
    """
    simulation, client, servers = create_simulation(
        replica_count=1, server_count=3, worker_count=worker_count
    )
    history, bus = simulation.history, simulation.cluster.bus
    machines, errors = simulation.cluster.list_machines(role), []

    def delay_reply(source, target, name):
        is_delayed = name in ("HeartbeatReply", "OpenShards")
        return reply_delay if is_delayed and target in (item.address for item in machines) else 0.0

    def hide_blob(source, target, name):
        if name != "LoadBlocks" or delay_reply in bus.rules:
            return
        digest = SEGMENT
        if role == "server":
            (leader,) = simulation.cluster.list_leaders()
            digest = leader.node._leader._jobs.list_runners()[0].workers.manifest.plan
        (replica,) = (server for server in servers if digest in get_index_entries(server))
        bus.rules.append(delay_reply)
        for machine in machines:
            forget_server(machine, replica)

    async def train_model():
        await asyncio.sleep(SERVER_DISCOVERY_SECONDS)
        lease = await client.send_request(api.OpenImport("lease"))
        await stage_partition(client, lease, servers)
        await commit_partition(client, lease)
        monkeypatch.setattr(MissingBlobError, "__init__", lambda error, *_: errors.append(error))
        bus.send_observers.append(hide_blob)
        await client.send_change(api.SubmitJob(JobOptions("job", "model", ("new",), gap=0.03)))
        await asyncio.sleep(20.0)
        bus.send_observers.remove(hide_blob)
        bus.rules.remove(delay_reply)
        await wait_until(lambda: not history.states[-1].find_job("job").is_active)
        job = history.states[-1].find_job("job")
        assert job.state == "certified", job.reason
        assert errors

    run_steps(simulation, train_model)
