"""The timeout of a record's read follows its progress."""

import asyncio

import pytest
from msgspec.structs import replace

from dualgap.coordinator.state.reads import StateReader
from dualgap.errors import UnavailableError
from dualgap.protocol.records import Dataset
from dualgap.schema.specification import FeatureSpecification
from dualgap.storage.blob_messages import MAX_REPLY_SIZE
from tests.coordinator.state.absent_nodes import simulation as simulation
from tests.coordinator.support import ENCODED
from tests.storage.fakes import MemoryCluster, use_virtual_time


@pytest.mark.parametrize("bytes_per_second", [1e9, 5e6])
@use_virtual_time
async def test_dataset_record_is_read_while_its_bytes_arrive(bytes_per_second):
    """The record has 16 MB, and each of its replies takes under a second."""
    cluster = MemoryCluster(1, 1)
    blobs, deliver_request = cluster.create_client(), cluster.deliver_request

    async def deliver_slowly(address, request):
        reply = await deliver_request(address, request)
        await asyncio.sleep(cluster.reply_sizes[-1] / bytes_per_second)
        return reply

    partitions = (replace(ENCODED.partition, name=f"{index:0160000}") for index in range(100))
    dataset = Dataset(FeatureSpecification(), tuple(partitions))
    digest = await blobs.put_record(dataset, 1, 5.0)
    cluster.deliver_request = deliver_slowly
    actual = await StateReader(None, blobs, cluster.metadata).read_record(digest, Dataset)
    assert len(actual.partitions) == len(dataset.partitions)


@use_virtual_time
async def test_read_ends_once_its_bytes_stop_arriving():
    cluster = MemoryCluster(1, 1)
    blobs, deliver_request, delays = cluster.create_client(), cluster.deliver_request, [1000, 1, 1]

    async def deliver_slowly(address, request):
        await asyncio.sleep(delays.pop() if len(delays) > 1 else delays[0])
        return await deliver_request(address, request)

    digest = await blobs.put_blob(bytes(4 * MAX_REPLY_SIZE), 1, 5.0)
    cluster.deliver_request = deliver_slowly
    with pytest.raises(UnavailableError, match=r"timeout=1\.5 s expired"):
        await asyncio.wait_for(blobs.get_blob(digest, 1.5), 6.0)
    assert len(delays) == 1
