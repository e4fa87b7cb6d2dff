"""A refresh reads only what has changed since the leader's last job."""

import asyncio
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from dualgap.checkpoints import committed_state
from dualgap.coordinator import operations
from dualgap.coordinator.state import reads, references
from dualgap.coordinator.state.table_cache import BlockTableCache
from dualgap.protocol import api
from dualgap.protocol.records import BlockList, BlockReference, Dataset, JobOptions, Partition
from dualgap.rows.decay import Decay
from dualgap.rows.summary import merge_summaries
from dualgap.storage.blob_client import BlobClient, BlobRange
from dualgap.training.manifest import Plan
from tests.coordinator.support import create_simulation, run_steps
from tests.simulation.runner import wait_until
from tests.storage.fakes import use_virtual_time

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


def create_plan(indices, retired_indices=(), scale=1.0):
    """Partition i has i blocks."""

    def create_partitions(items):
        return tuple(Partition(f"p{i}", "", str(i), merge_summaries([]), 1) for i in items)

    problem = Mock(has_sampling_offsets=True)
    plan = Plan("job", problem, None, create_partitions(indices), (scale,) * len(indices))
    return replace(
        plan,
        retired_partitions=create_partitions(retired_indices),
        retired_weight_scales=(0.5,) * len(retired_indices),
        decays=((0, Decay(len(indices))),),
    )


@use_virtual_time
async def test_moved_window_reads_only_its_new_block_lists(monkeypatch):
    read_indices = []

    async def read_block_lists(_, partitions):
        indices = [int(partition.block_list) for partition in partitions]
        read_indices.extend(indices)
        return [
            BlockList(tuple(BlockReference(BlobRange("", 0, i, ""), i, j) for j in range(i)))
            for i in indices
        ]

    monkeypatch.setattr(committed_state, "read_block_lists", read_block_lists)
    cache = BlockTableCache(None)
    for plan, expected_indices in [
        (create_plan([3, 0, 1, 4]), [3, 0, 1, 4]),
        (create_plan([0, 1, 4, 5], [3, 1]), [5]),
        (create_plan([0, 1, 4, 5]), []),
        (create_plan([5, 2, 4], scale=2.0), [2]),
    ]:
        read_indices.clear()
        table = await cache.read_table(plan)
        assert read_indices == expected_indices
        expected = await BlockTableCache(None).read_table(plan)
        assert table.current_count == expected.current_count
        assert all(map(np.array_equal, table.list_columns(), expected.list_columns()))


def test_leader_reads_back_no_plan_or_dataset(monkeypatch):
    simulation, client, _ = create_simulation(coordinator_count=1, worker_count=2)
    record_types, compared_counts = [], []
    get_record, decode_record = BlobClient.get_record, references.decode_record
    describe_overlap = operations.describe_overlap

    async def record_read(blobs, digest, record_type, timeout):
        if blobs.network.address.startswith("coordinator"):
            record_types.append(record_type)
        return await get_record(blobs, digest, record_type, timeout)

    def record_decoding(content, record_type):
        record_types.append(record_type)
        return decode_record(content, record_type)

    def record_comparison(blobs, datasets):
        compared_counts.append(len(datasets["hours"].partitions))
        return describe_overlap(blobs, datasets)

    async def run_refreshes():
        monkeypatch.setattr(BlobClient, "get_record", record_read)
        monkeypatch.setattr(references, "decode_record", record_decoding)
        monkeypatch.setattr(reads, "decode_dataset", lambda item: record_decoding(item, Dataset))
        monkeypatch.setattr(operations, "describe_overlap", record_comparison)
        for index, job_id in enumerate(["cold", "warm"]):
            await simulation._workload._import_partitions("hours", (f"p{index}",))
            await asyncio.sleep(0.1)
            assert compared_counts == [1, 2] * index  # Only a dataset with a job is prepared.
            options = JobOptions(job_id, "model", ("hours",), gap=0.01, warm_start=True)
            await client.send_change(api.SubmitJob(options))
            await wait_until(lambda: not simulation.history.states[-1].find_job(job_id).is_active)  # noqa: B023
        assert compared_counts == [1, 2]
        assert record_types
        assert not {Plan, Dataset, references.StartingPlan}.intersection(record_types)

    run_steps(simulation, run_refreshes)


def test_coordinators_keep_no_superseded_datasets():
    simulation, client, _ = create_simulation()
    coordinators = simulation.cluster.list_machines("coordinator")

    async def change_dataset():
        for index in range(10):
            await client.send_change(api.DeleteDataset("window", (), {str(index): ()}))
            for machine in coordinators:
                await client.send_request(api.ListDatasets(), machine.address)
        readers = [machine.node.reader for machine in coordinators]
        assert max(len(reader._records[Dataset]._futures) for reader in readers) <= 2

    run_steps(simulation, change_dataset)
