"""Open bugs of the coordinator's state. Each test also runs without its trigger."""

import asyncio

import pytest
from msgspec.structs import replace

from dualgap.coordinator.state.reads import StateReader
from dualgap.errors import UnavailableError
from dualgap.protocol.records import Dataset
from dualgap.schema.specification import FeatureSpecification
from tests.coordinator.state.absent_nodes import simulation as simulation
from tests.coordinator.support import ENCODED
from tests.known_issues import KnownIssueError, mark_known_issue
from tests.storage.fakes import MemoryCluster, use_virtual_time

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


@pytest.mark.parametrize(
    "bytes_per_second",
    [1e9, pytest.param(5e6, marks=mark_known_issue("large-record-on-a-slow-link"))],
)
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
    try:
        actual = await StateReader(None, blobs, cluster.metadata).read_record(digest, Dataset)
    except UnavailableError as error:
        assert "timeout" in str(error)
        raise KnownIssueError(str(error)) from error
    assert len(actual.partitions) == len(dataset.partitions)
