"""After a start, a copy counts as a replica only if it is intact and durable."""

import asyncio
import contextlib

import pytest

from dualgap.consensus.witness_record_file import SLOT_NAMES, WitnessRecordFile, WitnessState
from dualgap.storage import pack_store
from dualgap.storage.blob_messages import FindBlobs, ProtectedWriteSequences
from dualgap.storage.blob_service import PURGE_INTERVAL
from dualgap.storage.durability import DurabilityCheck
from dualgap.storage.maintenance import maintain_blobs
from dualgap.storage.pack_format import encode_header
from dualgap.storage.pack_store import LARGE_WRITE_SIZE
from tests.simulation.disk import File
from tests.storage.fakes import MemoryCluster, MemoryDisk, use_virtual_time
from tests.storage.support import (
    FIRST_PACK,
    SECOND_PACK,
    assert_blobs_stored,
    create_blob,
    create_single_server,
    inject_errors,
    open_store,
)


@pytest.mark.parametrize("is_torn", [False, True])
@use_virtual_time
async def test_drain_counts_no_interrupted_copy(is_torn):
    cluster, disk = MemoryCluster(1, 1), MemoryDisk()
    client = cluster.create_client()
    blobs = [create_blob(seed, LARGE_WRITE_SIZE) for seed in range(4)]
    for index, (digest, write_sequence, content) in enumerate(blobs):
        await client.put_blob(content, write_sequence, 5.0)
        stored = content[:-4096] + bytes(4096) if is_torn else content
        disk.files[f"{index:012d}.pack"] = File(
            encode_header(digest, write_sequence, len(content)) + stored
        )
    if is_torn:
        disk.flush_page_cache()
    cluster.start_server("s1", disk)
    cluster.update_server("s0", is_draining=True)
    report = await maintain_blobs(client, [blob.digest for blob in blobs], 2)
    assert report.under_replicated_count == 0
    cluster.stop_server("s0")
    cluster.start_server("s1")
    for blob in blobs:
        assert await client.get_blob(blob.digest, 5.0) == blob.content


@use_virtual_time
async def test_server_that_cannot_sync_serves_reads():
    cluster, client, digest = await create_single_server(b"content")
    with inject_errors(cluster.disks["s0"], "sync_file"):
        cluster.start_server("s0", cluster.disks["s0"])
        assert await client.get_blob(digest, 5.0) == b"content"


@use_virtual_time
async def test_small_blob_is_appended_to_a_recent_pack():
    store = open_store(MemoryDisk())
    for seed in range(pack_store.RECENT_PACK_COUNT + 2):
        await store.write_blobs([blob := create_blob(seed)])
        recent_names = store.list_packs()[-pack_store.RECENT_PACK_COUNT :]
        assert store.entries[blob.digest].file_name in recent_names
        await store.write_blobs([create_blob(seed, LARGE_WRITE_SIZE)])


@use_virtual_time
async def test_pack_with_a_pending_write_remains_recent(monkeypatch):
    disk, run_disk_operation = MemoryDisk(), pack_store.run_disk_operation

    async def delay_first_pack(function, name, *arguments):
        result = await run_disk_operation(function, name, *arguments)
        await asyncio.sleep(10.0 * (name == FIRST_PACK))
        return result

    store, pack_count = open_store(disk), pack_store.RECENT_PACK_COUNT
    blobs = [create_blob(seed, LARGE_WRITE_SIZE) for seed in range(pack_count + 2)]
    with monkeypatch.context() as patch:
        patch.setattr(pack_store, "run_disk_operation", delay_first_pack)
        writes = asyncio.gather(*(store.write_blobs([blob]) for blob in blobs))
        await asyncio.sleep(5.0)
        assert FIRST_PACK in sorted(disk.files)[-pack_count:]
        await writes
    await assert_blobs_stored(disk, blobs)


async def start_drain_with_interrupted_copy(stack, is_torn, method_name, is_failing):
    """Start the target s1 with an unsynced copy, and with errors until stack is closed."""
    cluster, disk = MemoryCluster(1, 1), MemoryDisk()
    client, blob = cluster.create_client(), create_blob(0, LARGE_WRITE_SIZE)
    await client.put_blob(blob.content, blob.write_sequence, 5.0)
    stored = blob.content[:-4096] + bytes(4096) if is_torn else blob.content
    disk.files[FIRST_PACK] = File(
        encode_header(blob.digest, blob.write_sequence, len(stored)) + stored
    )
    stack.enter_context(inject_errors(disk, method_name, is_failing))
    cluster.start_server("s1", disk)
    cluster.update_server("s0", is_draining=True)
    await asyncio.sleep(1.0)
    return cluster, client, blob


@pytest.mark.parametrize(
    ("is_torn", "method_name", "is_failing", "error_seconds"),
    [
        (False, "sync_file", lambda name: name == FIRST_PACK, 0.0),
        (False, "sync_file", lambda name: True, 0.0),
        (True, "read_file", lambda name, offset, length: offset > 0, 0.0),
        (True, "read_file", lambda name, offset, length: True, PURGE_INTERVAL),
    ],
    ids=["one_sync", "all_syncs", "content_read", "header_read"],
)
@use_virtual_time
async def test_drain_counts_no_copy_that_a_start_could_not_check(
    monkeypatch, is_torn, method_name, is_failing, error_seconds
):
    monkeypatch.setattr(pack_store.PackStore, "list_packs", lambda _: [])  # Disables the scrub.
    with contextlib.ExitStack() as stack:
        arguments = stack, is_torn, method_name, is_failing
        cluster, client, blob = await start_drain_with_interrupted_copy(*arguments)
    await asyncio.sleep(error_seconds)
    for _ in range(10):
        if not (await maintain_blobs(client, [blob.digest], 2)).under_replicated_count:
            break
        await asyncio.sleep(10.0)
    else:
        pytest.fail("the drain does not complete")
    cluster.stop_server("s0")
    cluster.start_server("s1")
    assert await client.get_blob(blob.digest, 5.0) == blob.content


@use_virtual_time
async def test_unsynced_copy_is_a_source_but_no_replica():
    cluster, client, digest = await create_single_server(b"content")
    with inject_errors(cluster.disks["s0"], "sync_file"):
        cluster.start_server("s0", cluster.disks["s0"])
        assert not await cluster.call("s0", FindBlobs([digest], ProtectedWriteSequences(0)), 5.0)
        report = await maintain_blobs(client, [digest], 2)
        assert (report.under_replicated_count, report.missing_count) == (1, 0)
        cluster.start_server("s1", MemoryDisk())
        for gc_watermark in 2, 3:
            assert (
                await maintain_blobs(client, [digest], gc_watermark)
            ).under_replicated_count == 0
        assert list(await cluster.list_write_sequences(digest)) == ["s1"]


@use_virtual_time
async def test_unsynced_blob_is_neither_durable_nor_lost():
    cluster, client, digest = await create_single_server(b"content")
    with inject_errors(cluster.disks["s0"], "sync_file"):
        cluster.start_server("s0", cluster.disks["s0"])
        arguments = client.network, client.server_set, ProtectedWriteSequences(0), [digest]
        assert not await DurabilityCheck(*arguments).query_servers()
        assert await DurabilityCheck(*arguments).find_lost_blobs() == []


@use_virtual_time
async def test_unreadable_duplicate_leaves_the_verified_copy_in_the_index():
    disk, blob = MemoryDisk(), create_blob(0, LARGE_WRITE_SIZE)
    await open_store(disk).write_blobs([blob])
    disk.files[SECOND_PACK] = File(disk.files[FIRST_PACK].content[:-4096] + bytes(4096))
    with inject_errors(disk, "read_file", lambda name, offset, _: name == SECOND_PACK and offset):
        assert open_store(disk).entries[blob.digest].file_name == FIRST_PACK


@use_virtual_time
async def test_unverified_copy_is_recoverable_until_it_is_found_corrupt():
    disk, blobs = MemoryDisk(), [create_blob(seed, LARGE_WRITE_SIZE) for seed in range(2)]
    for blob in blobs:
        await open_store(disk).write_blobs([blob])
    disk.corrupt_byte(SECOND_PACK, 1000)
    with inject_errors(disk, "read_file", lambda name, offset, length: offset > 0):
        store = open_store(disk)
        await store.retry_failed_reads()
        assert not store.entries and all(store.may_have_blob(blob.digest) for blob in blobs)
    await store.retry_failed_reads()
    assert list(store.entries) == [blobs[0].digest] and not store.may_have_blob(blobs[1].digest)


async def write_newer_packs(store):
    for seed in range(pack_store.RECENT_PACK_COUNT):
        await store.write_blobs([create_blob(100 + seed, LARGE_WRITE_SIZE)])


@pytest.mark.parametrize(
    ("method_name", "is_failing"),
    [
        ("read_file", lambda *_: False),
        ("read_file", lambda name, offset, length: offset > 0),
        ("read_file", lambda *_: True),
        ("write_file", lambda *_: True),
    ],
    ids=["no_error", "content_read", "header_read", "marker_write"],
)
@use_virtual_time
async def test_torn_copy_is_not_indexed_once_its_pack_is_old(method_name, is_failing):
    disk, blob = MemoryDisk(), create_blob(0, LARGE_WRITE_SIZE)
    await open_store(disk).write_blobs([blob])
    disk.corrupt_byte(FIRST_PACK, 1000)
    with inject_errors(disk, method_name, is_failing, suffix=""):
        store = open_store(disk)
    await write_newer_packs(store)
    for _ in range(2):
        disk = disk.copy_durable_state()
        store = open_store(disk)
        assert store.list_unreadable_blobs() == [blob.digest]
    await store.write_blobs([blob])
    assert not any(name.startswith(FIRST_PACK) for name in disk.files)
    assert open_store(disk).is_blob_durable(blob.digest)


@use_virtual_time
async def test_copy_that_the_scrub_rejected_is_verified_at_each_start_until_it_is_intact():
    disk, blob = MemoryDisk(), create_blob(0, LARGE_WRITE_SIZE)
    await (store := open_store(disk)).write_blobs([blob])
    await write_newer_packs(store)
    names = set(disk.files)
    disk.corrupt_byte(FIRST_PACK, 1000)
    await store.scrub_pack(FIRST_PACK)
    await store.probe_disk()
    assert not open_store(disk).is_blob_durable(blob.digest)
    disk.corrupt_byte(FIRST_PACK, 1000)  # Restores the bit.
    assert open_store(disk).is_blob_durable(blob.digest)
    assert set(disk.files) == names


@use_virtual_time
async def test_second_start_does_not_hide_a_failed_sync():
    disk, blob = MemoryDisk(), create_blob(0, LARGE_WRITE_SIZE)
    await open_store(disk).write_blobs([blob])
    with inject_errors(disk, "sync_file", suffix=""):
        open_store(disk)
    store = open_store(disk)
    assert store.list_unsynced_blobs() == [blob.digest]
    await store.rewrite_unsynced_packs()
    assert list(disk.files) == [SECOND_PACK]
    assert open_store(disk).is_blob_durable(blob.digest)


@use_virtual_time
async def test_marker_of_a_deleted_pack_does_not_apply_to_a_new_pack():
    disk, blob = MemoryDisk(), create_blob(0, LARGE_WRITE_SIZE)
    await open_store(disk).write_blobs([blob])
    with inject_errors(disk, "sync_file"):
        open_store(disk)
    disk.delete_file(FIRST_PACK)
    await open_store(disk).write_blobs([blob])
    assert open_store(disk).is_blob_durable(blob.digest) and len(disk.files) == 1


@pytest.mark.parametrize("is_written", [False, True])
@use_virtual_time
async def test_second_start_does_not_hide_a_failed_sync_of_a_disk_that_creates_no_file(is_written):
    disk, blob = MemoryDisk(), create_blob(0, LARGE_WRITE_SIZE)
    content = encode_header(blob.digest, blob.write_sequence, len(blob.content)) + blob.content
    disk.files[FIRST_PACK] = File(content, unwritten_content=None if is_written else content)
    with inject_errors(disk, "sync_file"), inject_errors(disk, "write_file", suffix=""):
        assert open_store(disk).list_unsynced_blobs() == [blob.digest]
    assert open_store(disk).is_blob_durable(blob.digest) == is_written
    assert open_store(disk.copy_durable_state()).is_blob_durable(blob.digest) == is_written


@use_virtual_time
async def test_failed_write_that_could_not_be_undone_is_not_indexed_once_its_pack_is_old():
    disk, blob = MemoryDisk(), create_blob(0, LARGE_WRITE_SIZE)
    store = open_store(disk)
    with (
        inject_errors(disk, "sync_file"),
        inject_errors(disk, "delete_file"),
        pytest.raises(OSError, match="injected"),
    ):
        await store.write_blobs([blob])
    disk.files[FIRST_PACK].unwritten_content = disk.files[FIRST_PACK].content
    await write_newer_packs(store)
    assert not open_store(disk).is_blob_durable(blob.digest)


def test_start_loads_no_witness_record_whose_sync_has_failed():
    disk, states = MemoryDisk(), [WitnessState(promised_ballot=(n, "leader")) for n in (1, 2)]
    file = WitnessRecordFile(disk)
    file.save_state(states[0])
    with inject_errors(disk, "sync_file", suffix=""), pytest.raises(OSError, match="injected"):
        file.save_state(states[1])
    disk.files[SLOT_NAMES[1]].unwritten_content = disk.files[SLOT_NAMES[1]].content
    assert WitnessRecordFile(disk).load_state() == states[0]
