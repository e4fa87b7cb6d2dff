"""After a start, a copy counts as a replica only if it is intact and durable."""

import asyncio

import pytest

from dualgap.storage import pack_store
from dualgap.storage.maintenance import maintain_blobs
from dualgap.storage.pack_format import encode_header
from dualgap.storage.pack_store import LARGE_WRITE_SIZE
from tests.simulation.disk import File
from tests.storage.fakes import MemoryCluster, MemoryDisk, use_virtual_time
from tests.storage.test_disk_faults import FIRST_PACK, create_single_server, inject_errors
from tests.storage.test_pack_store import assert_blobs_stored, create_blob, open_store


@pytest.mark.parametrize("is_torn", [False, True])
@use_virtual_time
async def test_drain_counts_no_interrupted_copy(is_torn):
    cluster, disk = MemoryCluster(1, 1), MemoryDisk()
    client = cluster.create_client()
    blobs = [create_blob(seed, LARGE_WRITE_SIZE) for seed in range(4)]
    for index, (digest, stamp, content) in enumerate(blobs):
        await client.put_blob(content, stamp, 5.0)
        stored = content[:-4096] + bytes(4096) if is_torn else content
        disk.files[f"{index:012d}.pack"] = File(encode_header(digest, stamp, len(content)) + stored)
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
