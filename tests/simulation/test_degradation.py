"""Progress while a fault lasts, and bounded disk use."""

import asyncio

import pytest

from dualgap.protocol import api
from tests.simulation.disk import DEFAULT_FREE_BYTE_COUNT
from tests.simulation.network import LOST
from tests.simulation.replicas import get_index_entries
from tests.simulation.runner import Simulation, wait_until
from tests.simulation.scenario import Scenario

THREE_SHARDS = {"training.planning.MIN_SHARD_FEATURES": 4}
# Prefixes of the sender's and the receiver's address.
BROKEN_LINKS = [
    ("leader", "worker"),
    ("leader", "server"),
    ("leader", "server-0"),
    ("leader", "metadata"),
    ("worker-0", "server-0"),
    ("worker", "server-0"),
    ("server-0", "server"),
]


def run_job_during_fault(apply_fault, seed=0):
    """apply_fault returns the function that removes the fault."""
    simulation = Simulation(Scenario(seed, worker_count=4, target_gap=0.01, constants=THREE_SHARDS))
    history = simulation.history

    async def inject_fault():
        await wait_until(lambda: history.rounds.models)
        remove_fault = apply_fault(simulation.cluster)
        await wait_until(lambda: history.states[-1].jobs[0].state == "certified")
        remove_fault()

    simulation.run_scenario(inject_fault)
    return simulation


def break_link(cluster, link):
    (leader,) = cluster.list_leaders()
    sender, receiver = (leader.address if prefix == "leader" else prefix for prefix in link)

    def drop_message(source, target, name):
        return LOST if source.startswith(sender) and target.startswith(receiver) else 0.0

    cluster.bus.rules.append(drop_message)
    return cluster.bus.rules.clear


@pytest.mark.parametrize(
    "link", BROKEN_LINKS + [link[::-1] for link in BROKEN_LINKS], ids="-to-".join
)
def test_job_is_certified_during_one_way_partition(link):
    run_job_during_fault(lambda cluster: break_link(cluster, link))


def test_job_is_certified_with_a_slow_and_full_server():
    def degrade_server(cluster):
        server = cluster.machines["server-0"]
        server.loop.slowdown_factor, server.disks[0].free_byte_count = 20, 0
        return lambda: setattr(server.disks[0], "free_byte_count", DEFAULT_FREE_BYTE_COUNT)

    run_job_during_fault(degrade_server)


def test_deletion_frees_every_unreferenced_blob_on_full_servers():
    simulation = Simulation(Scenario(0, target_gap=1e-12, read_seconds=5.0))
    history, servers = simulation.history, simulation.cluster.list_machines("server")

    def set_free_byte_count(byte_count):
        for server in servers:
            server.disks[0].free_byte_count = byte_count

    def is_collected():
        """The commit of a GC watermark leaves the previous root behind, until the next change."""
        expected = {
            *history.states[-1].references,
            *(state.digest for state in history.states[-3:]),
        }
        return all(get_index_entries(server).keys() <= expected for server in servers)

    async def fill_disks():
        await wait_until(lambda: history.rounds.models)
        set_free_byte_count(32 << 20)
        await asyncio.sleep(1.0)
        (job,) = history.states[-1].jobs
        await simulation.client.send_change(api.CancelJob(job.options.job_id))
        await simulation.client.send_change(api.DeleteModel(job.options.model))
        await simulation.client.send_change(api.DeleteDataset(*job.options.datasets))
        await wait_until(is_collected)
        set_free_byte_count(DEFAULT_FREE_BYTE_COUNT)

    simulation.run_scenario(fill_disks)
    assert set(history.states[-1].references.values()) == {"root", "job archive", "round history"}
