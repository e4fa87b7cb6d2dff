"""Runs the steps of a test in an idle simulated cluster, and damages its servers."""

import asyncio
import contextlib

import pytest

from dualgap.protocol import api
from dualgap.protocol.records import JobOptions
from dualgap.schema.specification import FeatureSpecification
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.digests import compute_digest
from dualgap.storage.placement import ServerSet
from tests.simulation.datasets import encode_partition
from tests.simulation.network import LOST
from tests.simulation.runner import POLL_SECONDS, Simulation, wait_until
from tests.simulation.scenario import Scenario
from tests.storage.support import inject_errors

ENCODED = encode_partition("p2")
SEGMENT = compute_digest(ENCODED.segment)


def create_simulation(**options):
    simulation = Simulation(Scenario(0, activities=(), read_seconds=1000.0, **options))
    return simulation, simulation.client, simulation.cluster.list_machines("server")


def run_steps(simulation, steps):
    """Run steps after the initial import, without the final checks, which need every server."""

    async def run_until_finished():
        await wait_until(lambda: simulation.history.states[-1].datasets)
        await asyncio.sleep(3.0)
        await steps()
        raise ScenarioFinished

    with pytest.raises(ScenarioFinished):
        simulation.run_scenario(run_until_finished)


async def stage_partition(client, lease, servers):
    """Write the partition to servers only, as a client that knows of no drain."""
    blobs, node_ids = BlobClient(client.network), [server.node_id for server in servers]
    selected = tuple(item for item in lease.server_set.servers if item.node_id in node_ids)
    blobs.server_set = ServerSet(selected, lease.server_set.replica_count)
    await ENCODED.write_blobs(blobs, lease.write_sequence, 1.0)
    await asyncio.sleep(0.1)


async def commit_partition(client, lease):
    request = api.AddPartitions(
        "new", FeatureSpecification(), (ENCODED.partition,), lease.write_sequence
    )
    assert await client.send_change(request, is_repeated=False) is None


def drop_messages(simulation, name):
    simulation.cluster.bus.rules.append(lambda *message: LOST if message[2] == name else 0.0)


async def train_model(simulation):
    """Return the root once the job is archived. The simulator then tolerates lost blobs."""
    history = simulation.history
    await simulation.client.send_change(
        api.SubmitJob(JobOptions("job", "model", ("window",), gap=0.1))
    )
    await wait_until(lambda: history.states[-1].root.job_archive)
    await asyncio.sleep(5.0)
    history.replicas.check_durability = history._check_jobs = lambda *_: None
    return history.states[-1].root


def remove_blob(servers, digest):
    for server in servers:
        server.node._blob_service._store.remove_blob(digest)


class ScenarioFinished(Exception):
    """Ends a scenario before the simulator requires every blob to be replicated."""


async def count_under_replicated(simulation):
    return (await simulation.client.send_request(api.GetStatus())).under_replicated_blob_count


async def wait_for_repair(simulation):
    while await count_under_replicated(simulation) != 0:
        await asyncio.sleep(POLL_SECONDS)


def kill_server(machine):
    machine.begin_outage(loses_power=False)


def erase_server(machine):
    kill_server(machine)
    for disk in machine.disks:
        disk.restore_snapshot({})


def create_idle_simulation(server_count=3):
    scenario = Scenario(0, server_count=server_count, activities=(), read_seconds=1000.0)
    simulation = Simulation(scenario)
    return simulation, simulation.cluster.list_machines("server")


@contextlib.contextmanager
def inject_read_errors(server, digest, restarts):
    """Fail the reads of a blob's content, or those of its header during a restart."""
    store = server.node._blob_service._store
    entry = store.entries[digest]

    def is_failing(name, offset, length):
        failing_offset = entry.offset - restarts  # The header precedes the content.
        return name == entry.file_name and offset <= failing_offset < offset + length

    with inject_errors(store._disk, "read_file", is_failing):
        if restarts:
            store.__init__(store._disk)
            store.load_index()
        yield store
