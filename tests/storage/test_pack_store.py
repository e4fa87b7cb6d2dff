import asyncio
import copy

import pytest

from dualgap.storage.disk import FileDisk
from dualgap.storage.pack_store import SHARED_PACK_SIZE
from tests.storage.fakes import MemoryDisk, use_virtual_time
from tests.storage.support import assert_blobs_stored, create_blob, open_store


def test_blobs_survive_reopening_a_directory(tmp_path):
    async def run_test():
        store = open_store(FileDisk(tmp_path / "node" / "blobs"))
        blobs = [create_blob(size, size) for size in (0, 1, 50_000, 20, 2 << 20)]
        for blob in blobs + blobs:
            await store.write_blobs([blob])
        disk = FileDisk(tmp_path / "node" / "blobs")
        assert len(disk.list_files()) == 2
        await assert_blobs_stored(disk, blobs)

    asyncio.run(run_test())


@use_virtual_time
async def test_torn_duplicate_never_hides_an_acknowledged_blob():
    disk = MemoryDisk()
    store = open_store(disk)
    await store.write_blobs([create_blob(0)])
    ((name, durable_size),) = disk.list_files().items()
    await store.write_blobs([create_blob(0, write_sequence=2)])
    content = disk.files[name].content
    for size in range(durable_size, len(content)):
        for torn_content in content[:size], content[:size].ljust(len(content), b"\0"):
            disk.restore_snapshot({name: torn_content})
            await open_store(disk).write_blobs([create_blob(1)])
            await assert_blobs_stored(disk, [create_blob(0), create_blob(1)])


@use_virtual_time
async def test_unsynced_duplicate_is_synced_before_the_original_is_deleted():
    disk, other_disk = MemoryDisk(), MemoryDisk()
    await open_store(disk).write_blobs([create_blob(0)])
    await open_store(other_disk).write_blobs([create_blob(0, write_sequence=2)])
    (disk.files["000000000001.pack"],) = other_disk.files.values()
    await open_store(disk).reclaim_space()
    await assert_blobs_stored(disk.copy_durable_state(), [create_blob(0, write_sequence=2)])


@use_virtual_time
async def test_writes_after_a_partial_write_survive_a_restart():
    disk = MemoryDisk()
    store = open_store(disk)
    await store.write_blobs([create_blob(0)])
    disk.capacity = disk.get_used_byte_count() + 20
    with pytest.raises(OSError, match="No space"):
        await store.write_blobs([create_blob(1)])
    disk.capacity = 1 << 30
    await store.write_blobs([create_blob(2)])
    await assert_blobs_stored(copy.deepcopy(disk), [create_blob(0), create_blob(2)])


@pytest.mark.parametrize("remaining_size", [None, 30])
def test_append_after_external_damage_survives_a_restart(tmp_path, remaining_size):
    async def run_test():
        store = open_store(FileDisk(tmp_path))
        await store.write_blobs([create_blob(0)])
        (path,) = tmp_path.iterdir()
        if remaining_size is None:
            path.unlink()
        else:
            path.write_bytes(path.read_bytes()[:remaining_size])
        assert await store.read_blobs([create_blob(0).digest]) == []
        await store.write_blobs([create_blob(0)])
        await assert_blobs_stored(FileDisk(tmp_path), [create_blob(0)])

    asyncio.run(run_test())


@use_virtual_time
async def test_scrub_rewrites_blobs_behind_a_corrupt_header():
    disk = MemoryDisk()
    store = open_store(disk)
    blobs = [create_blob(seed) for seed in range(5)]
    await store.write_blobs(blobs)
    disk.corrupt_bytes(bytes.fromhex(blobs[1].digest))
    await store.scrub_pack(store.list_packs()[0])
    await assert_blobs_stored(disk.copy_durable_state(), blobs)


@use_virtual_time
async def test_compaction_bounds_disk_use_while_reads_continue():
    disk = MemoryDisk()
    store = open_store(disk)
    retained = []

    async def read_retained_blobs():
        for _ in range(10):
            extents = [(blob.digest, 5, 10) for blob in retained]
            assert await store.read_extents(extents) == [blob.content[5:15] for blob in retained]

    for write_sequence in range(60):
        blobs = [
            create_blob(write_sequence * 10 + index, 50_000, write_sequence) for index in range(10)
        ]
        await store.write_blobs(blobs)
        retained.append(blobs.pop())
        for blob in blobs:
            store.remove_blob(blob.digest)
        await asyncio.gather(store.reclaim_space(), store.reclaim_space(), read_retained_blobs())
        live_byte_count = sum(entry.length for entry in store.entries.values())
        assert disk.get_used_byte_count() < 2 * live_byte_count + 2 * SHARED_PACK_SIZE
    await assert_blobs_stored(disk.copy_durable_state(), retained)
