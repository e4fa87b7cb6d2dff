"""The leader's hashing of the partitions of earlier releases."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from dualgap import create_job_options
from dualgap.coordinator.leader import Leader
from dualgap.errors import UnavailableError
from dualgap.migrations.identity_migration import IdentityMigration
from dualgap.protocol.api import MAX_WAIT_SECONDS, SubmitJob
from dualgap.protocol.records import Dataset
from tests.ingest.memory_partitions import SPECIFICATION, MemoryPartitions
from tests.storage.fakes import use_virtual_time


@use_virtual_time
async def test_slow_hashing_continues_and_omits_only_lost_partitions():
    async def get_ranges(ranges, timeout):
        await asyncio.sleep(1.5 * MAX_WAIT_SECONDS)
        return await store.get_ranges(ranges, timeout)

    async def put_record(record, *_):
        term.reader.read_dataset.return_value = record

    store, term = MemoryPartitions(), mock.MagicMock(writer=mock.MagicMock())
    intact, lost = (store.write_partition("log", range(start, 300)) for start in (0, 200))
    del store.blobs[lost.block_list]
    old = tuple(replace(part, row_identity=None) for part in (intact, lost))
    term.reader.read_dataset = mock.AsyncMock(return_value=Dataset(SPECIFICATION, old))
    term.blobs = mock.Mock(
        get_record=store.get_record, get_ranges=get_ranges, put_record=put_record
    )
    term.writer.commit_change, term.context.thread_count = mock.AsyncMock(), 2
    term.is_error_transient.return_value = False
    migration = IdentityMigration(term, lambda operation: operation())

    assert not await migration.hash_partitions(["logs"])
    while not await migration.hash_partitions(["logs"]):
        pass
    assert await migration.hash_partitions(["logs"])
    assert term.reader.read_dataset.return_value.partitions == (intact, old[1])
    assert (store.read_block_count, term.writer.commit_change.await_count) == (3, 1)


def test_job_is_not_accepted_before_its_rows_are_hashed():
    leader = mock.AsyncMock()
    leader._identities.hash_partitions.return_value = False
    request = SubmitJob(options=create_job_options("model", "logs"))
    with pytest.raises(UnavailableError, match="still reading"):
        asyncio.run(Leader.handle_request(leader, request))


@use_virtual_time
async def test_partitions_without_overlap_keys_delay_only_one_request():
    async def get_ranges(ranges, timeout):
        await asyncio.sleep(10 * MAX_WAIT_SECONDS)
        return await store.get_ranges(ranges, timeout)

    async def put_record(record, *_):
        term.reader.read_dataset.return_value = record

    store, term = MemoryPartitions(), mock.MagicMock(writer=mock.MagicMock())
    written = store.write_partition("log", range(300))
    expected = replace(written, row_identity=replace(written.row_identity, column_digest=7))
    old = replace(expected, row_identity=replace(expected.row_identity, overlap_keys=None))
    term.reader.read_dataset = mock.AsyncMock(return_value=Dataset(SPECIFICATION, (old,)))
    term.blobs = mock.Mock(
        get_record=store.get_record, get_ranges=get_ranges, put_record=put_record
    )
    term.writer.commit_change, term.context.thread_count = mock.AsyncMock(), 2
    migration = IdentityMigration(term, lambda operation: operation())

    start_time = asyncio.get_running_loop().time()
    assert all([await migration.hash_partitions(["logs"]) for _ in range(3)])
    assert asyncio.get_running_loop().time() - start_time < 2 * MAX_WAIT_SECONDS
    while not term.writer.commit_change.await_count:
        await asyncio.sleep(1)
    assert term.reader.read_dataset.return_value.partitions == (expected,)
