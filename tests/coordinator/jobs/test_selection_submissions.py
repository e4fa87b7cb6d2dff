"""Submissions with --where, in the simulator."""

import asyncio
import dataclasses
import itertools

import numpy as np
import pytest
from msgspec.structs import replace

from dualgap.coordinator.state.references import list_references
from dualgap.operations.selection_tasks import SelectionTasks
from dualgap.protocol import api
from dualgap.protocol.records import BlockList, JobOptions
from dualgap.rows.row_filter import ConditionList
from dualgap.rows.sparse_rows import Attribute
from dualgap.schema.specification import ExtraColumns, FeatureSpecification
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.digests import compute_digest
from dualgap.storage.records import encode_record
from dualgap.training.manifest import Manifest, Plan
from tests.coordinator.support import create_simulation, run_steps
from tests.known_issues import KnownIssueError, mark_known_issue
from tests.simulation import datasets
from tests.simulation.datasets import LOG_HOURS
from tests.simulation.history import History
from tests.simulation.replicas import get_index_entries
from tests.simulation.runner import wait_until
from tests.simulation.scenario import EAGER_COLLECTION

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
COLUMNS = ExtraColumns(attributes=("market",))


@pytest.fixture
def simulation(monkeypatch):
    for name in "_check_jobs", "_check_model":  # These know the rows of no selection.
        monkeypatch.setattr(History, name, lambda *_: None)
    return create_simulation(worker_count=4)[0]


async def import_partition(simulation, row_count):
    """Add rows to the dataset "logs". A quarter have market=fr, and the others market=de."""
    identity, client = f"log-{row_count}", simulation.client
    with pytest.MonkeyPatch.context() as patch:
        patch.setitem(datasets.PARTITION_SHAPES, identity, (row_count, datasets.MAX_FEATURE_COUNT))
        markets = Attribute((b"de", b"fr"), (np.arange(row_count) % 4 == 0).astype(np.int32))
        rows = dataclasses.replace(datasets.create_original_rows(identity), attributes=(markets,))
        patch.setattr(datasets, "create_original_rows", lambda _: rows)
        encoded = datasets.encode_partition(identity)
    lease, blobs = await client.send_request(api.OpenImport(identity)), BlobClient(client.network)
    blobs.server_set = lease.server_set
    await encoded.write_blobs(blobs, lease.write_sequence, 5.0)
    partitions = (replace(encoded.partition, extra_columns=COLUMNS),)
    specification = FeatureSpecification(extra_columns=COLUMNS)
    request = api.AddPartitions("logs", specification, partitions, lease.write_sequence)
    assert await client.send_change(request) is None


async def submit_selection(simulation, markets):
    options = JobOptions("job", "model", ("logs",), gap=0.01, where={"market": markets})
    assert (await simulation.client.send_change(api.SubmitJob(options))).is_active


@pytest.mark.parametrize("has_imports", [False, True])
def test_selection_is_submitted_with_a_cut_off_worker(simulation, has_imports):
    """The worker is the first that a scan chooses."""
    workers = simulation.cluster.list_machines("worker")
    worker = min(workers, key=lambda machine: compute_digest(machine.node_id.encode()))

    def delay_messages(source, target, name):
        return 1000 * (source == worker.address and "server" in target)

    async def import_periodically():
        for row_count in itertools.count(21):
            await import_partition(simulation, row_count)
            await asyncio.sleep(2)

    async def submit_job():
        await import_partition(simulation, 20)
        simulation.cluster.bus.rules.append(delay_messages)
        tasks = [asyncio.create_task(submit_selection(simulation, ("de",)))]
        if has_imports:
            tasks.append(asyncio.create_task(import_periodically()))
        done, _ = await asyncio.wait(tasks, timeout=40, return_when=asyncio.FIRST_COMPLETED)
        assert done, "the job was not queued within timeout=40 s"
        done.pop().result()

    run_steps(simulation, submit_job)


@mark_known_issue("selection-trails-continuous-imports")
def test_selection_is_submitted_if_its_scans_are_slower_than_the_imports(simulation):
    async def import_periodically():
        for row_count in itertools.count(21):
            await import_partition(simulation, row_count)
            await asyncio.sleep(1)

    async def submit_job():
        await import_partition(simulation, 20)
        simulation.cluster.bus.rules.append(lambda *call: 2.0 * (call[2] == "SelectPartitions"))
        coroutines = submit_selection(simulation, ("de",)), import_periodically()
        tasks = list(map(asyncio.create_task, coroutines))
        if not (await asyncio.wait(tasks, timeout=20, return_when=asyncio.FIRST_COMPLETED))[0]:
            raise KnownIssueError("the job was not queued within timeout=20 s")
        tasks[0].result()

    run_steps(simulation, submit_job)


def test_scan_continues_without_a_holder_that_is_cut_off_from_the_servers(simulation, monkeypatch):
    """As after its restart, it has the blocks, but waits for their dictionary."""
    worker, filter_blocks = simulation.cluster.machines["worker-1"], SelectionTasks.filter_blocks

    def delay_messages(source, target, name):
        return 1000 * (source == worker.address and "server" in target)

    async def read_and_filter(tasks, request):
        await asyncio.sleep(30 * (asyncio.get_running_loop() is worker.loop))
        return await filter_blocks(tasks, request)

    async def submit_job():
        await import_partition(simulation, 20 * datasets.ROWS_PER_BLOCK)
        options = JobOptions("all", "all", ("logs",), gap=0.1)
        await simulation.client.send_change(api.SubmitJob(options))
        await wait_until(lambda: simulation.history.states[-1].find_version("all", "certified"))
        await asyncio.sleep(2)
        assert worker.node._get_block_keys()
        simulation.cluster.bus.rules.append(delay_messages)
        await asyncio.wait_for(submit_selection(simulation, ("de",)), 15)

    monkeypatch.setattr(SelectionTasks, "filter_blocks", read_and_filter)
    run_steps(simulation, submit_job)


@pytest.mark.parametrize("block_count", [1, 10])
def test_block_list_has_the_values_of_a_condition_at_most_once(simulation, block_count):
    """The leader sends these references to the workers."""
    history, unused_value = simulation.history, "unused-market"

    async def count_copies():
        await import_partition(simulation, block_count * datasets.ROWS_PER_BLOCK)
        await submit_selection(simulation, ("de", unused_value))
        await wait_until(lambda: history.states[-1].find_version("model", "certified"))
        get_record = history.replicas.get_record
        manifest = get_record(history.states[-1].find_version("model", "latest").manifest, Manifest)
        (partition,) = get_record(manifest.plan, Plan).partitions
        block_list = get_record(partition.block_list, BlockList)
        assert encode_record(block_list).count(unused_value.encode()) <= 1
        (digest,) = {block.conditions_blob for block in block_list.blocks}
        assert digest in list_references(block_list)
        assert unused_value.encode() in get_record(digest, ConditionList).conditions[0].values

    run_steps(simulation, count_copies)


def test_selection_is_submitted_if_a_partition_is_collected_during_its_scan(monkeypatch):
    """With an absent server, a worker cannot tell that the partition's blobs are deleted."""
    simulation, client, servers = create_simulation(server_count=4, constants=EAGER_COLLECTION)
    workload, history = simulation._workload, simulation.history
    identities, select_partitions = tuple(LOG_HOURS)[:3], SelectionTasks.select_partitions
    block_list, requests = datasets.encode_partition(identities[0]).partition.block_list, []

    async def select_after_collection(tasks, request):
        requests.append(request)
        await wait_until(
            lambda: all(block_list not in get_index_entries(item) for item in servers[1:])
        )
        return await select_partitions(tasks, request)

    async def submit_job():
        await workload._import_window("logs", LOG_HOURS, identities)
        servers[0].begin_outage(loses_power=True)
        submission = asyncio.create_task(submit_selection(simulation, ("de",)))
        await wait_until(lambda: requests)
        await client.send_change(api.DeleteDataset("logs", identities[:1]))
        await asyncio.wait_for(submission, 30)
        await wait_until(lambda: history.states[-1].find_version("model", "certified"))

    monkeypatch.setattr(SelectionTasks, "select_partitions", select_after_collection)
    run_steps(simulation, submit_job)
