"""A read error, a corrupt header, a failed write or a full disk causes no further loss."""

import asyncio
import contextlib
import errno

import msgspec
import pytest

from dualgap.consensus.root_record import RootPointer
from dualgap.errors import DiskFullError, MissingBlobError, UnavailableError
from dualgap.storage.blob_messages import PutBlob
from dualgap.storage.blob_service import (
    COMPACTION_RESERVE_SIZE,
    RECORD_RESERVE_SIZE,
    SCRUB_PASS_INTERVAL,
)
from dualgap.storage.digests import compute_digest
from dualgap.storage.maintenance import maintain_blobs
from dualgap.storage.pack_format import HEADER_SIZE, encode_header
from dualgap.storage.pack_store import LARGE_WRITE_SIZE
from dualgap.storage.record_files import read_record_file, write_record_file
from dualgap.transport.calls import Access
from tests.simulation.disk import File
from tests.storage.fakes import MemoryCluster, MemoryDisk, use_virtual_time
from tests.storage.support import (
    DIGESTS,
    FIRST_PACK,
    SECOND_PACK,
    assert_blobs_stored,
    create_blob,
    create_content,
    create_single_server,
    inject_errors,
    open_store,
    put_contents,
    put_on_all_servers,
)


def contains_bytes(disk, content):
    return any(content in file.content for file in disk.files.values())


@use_virtual_time
async def test_single_read_error_is_invisible():
    cluster, client, digest = await create_single_server(b"content")
    failures = iter([True])
    with inject_errors(cluster.disks["s0"], "read_file", lambda *_: next(failures, False)):
        assert await client.get_blob(digest, 5.0) == b"content"


@pytest.mark.parametrize("restarts_during_errors", [False, True])
@use_virtual_time
async def test_only_copy_survives_a_period_of_read_errors(restarts_during_errors):
    content = create_content(LARGE_WRITE_SIZE)
    cluster, client, digest = await create_single_server(content)
    with inject_errors(cluster.disks["s0"], "read_file"):
        with pytest.raises(UnavailableError):
            await client.get_blob(digest, 5.0)
        if restarts_during_errors:
            cluster.start_server("s0", cluster.disks["s0"])
        await client.put_blob(b"garbage", 1, 5.0)
        assert (await maintain_blobs(client, [digest], 2)).missing_count == 1
        await asyncio.sleep(200)
        with pytest.raises(UnavailableError, match="disk of s0 for read errors"):
            await client.get_blob(digest, 5.0)
    await asyncio.sleep(60)
    assert (await maintain_blobs(client, [digest], 2)).missing_count == 0
    assert await client.get_blob(digest, 5.0) == content


@use_virtual_time
async def test_blob_is_missing_once_its_unreadable_pages_are_zeroed():
    cluster, client, digest = await create_single_server(b"content")
    disk = cluster.disks["s0"]
    with inject_errors(disk, "read_file"), pytest.raises(UnavailableError):
        await client.get_blob(digest, 5.0)
    disk.write_file(FIRST_PACK, HEADER_SIZE, [bytes(7)])
    cluster.start_server("s0", disk)
    with pytest.raises(MissingBlobError):
        await client.get_blob(digest, 5.0)


@use_virtual_time
async def test_query_of_an_old_client_finds_a_blob_in_an_unreadable_pack():
    cluster, _, digest = await create_single_server(b"content")
    with inject_errors(cluster.disks["s0"], "read_file"):
        cluster.start_server("s0", cluster.disks["s0"])
        body = msgspec.msgpack.encode({"digests": [digest]})  # The fields of release 0.2.0.
        assert await cluster.routers["s0"].dispatch_request("FindBlobs", body, Access.READER)


@use_virtual_time
async def test_corrupt_copy_is_kept_until_it_is_garbage():
    content = create_content(LARGE_WRITE_SIZE)
    cluster, client, digest = await create_single_server(content)
    cluster.disks["s0"].corrupt_bytes(content[:20])
    for referenced in [digest], []:
        await asyncio.sleep(100)
        await client.put_blob(b"garbage", 1, 5.0)
        await maintain_blobs(client, referenced, 2)
        assert contains_bytes(cluster.disks["s0"], content[20:]) == bool(referenced)


@use_virtual_time
async def test_scrub_continues_after_any_read_error():
    cluster = MemoryCluster(3)
    client, disk = cluster.create_client(), cluster.disks["s0"]
    contents = [create_content(LARGE_WRITE_SIZE, seed) for seed in range(2)]
    digests = [await put_on_all_servers(cluster, content) for content in contents]
    disk.corrupt_bytes(contents[0][:20])
    with inject_errors(disk, "read_file", lambda name, *_: name == SECOND_PACK, errno.EBADMSG):
        await asyncio.sleep(SCRUB_PASS_INTERVAL + 5)
        for digest in digests:
            assert sorted(await cluster.list_write_sequences(digest)) == ["s1", "s2"]
        assert (await maintain_blobs(client, digests, 2)).under_replicated_count == 0
    assert SECOND_PACK not in disk.files


@use_virtual_time
async def test_flipped_header_bit_loses_no_blob():
    blobs = [create_blob(seed, 20_000) for seed in range(3)]
    for blob_index in range(len(blobs)):
        for offset in range(HEADER_SIZE):
            disk = MemoryDisk()
            await open_store(disk).write_blobs(blobs)
            disk.corrupt_byte(FIRST_PACK, blob_index * (HEADER_SIZE + 20_000) + offset)
            stored = await open_store(disk).read_blobs(blob.digest for blob in blobs)
            assert [blob.digest for blob in stored] == [blob.digest for blob in blobs]


@pytest.mark.parametrize("size", [0, 50, *range(16_290, 16_350, 7)])
@use_virtual_time
async def test_erased_header_loses_only_its_blob(size):
    """The first content includes a header whose length would skip the next entries."""
    disk, blobs = MemoryDisk(), [create_blob(seed) for seed in range(1, 4)]
    content = encode_header("0" * 32, 1, size + 200) + bytes(size)
    await open_store(disk).write_blobs([create_blob(0)._replace(content=content), *blobs])
    disk.write_file(FIRST_PACK, 0, [bytes(HEADER_SIZE)])
    await assert_blobs_stored(disk, blobs)


@use_virtual_time
async def test_unreadable_sector_loses_only_its_blob():
    disk, blobs = MemoryDisk(), [create_blob(seed, 5000) for seed in range(5)]
    await open_store(disk).write_blobs(blobs)
    with inject_errors(disk, "read_file", lambda name, offset, length: offset < 512):
        await assert_blobs_stored(disk, blobs[1:])


@pytest.mark.parametrize("size", [100, LARGE_WRITE_SIZE])
@use_virtual_time
async def test_blob_of_a_failed_sync_is_no_replica_after_a_restart(size):
    disk = MemoryDisk()
    store = open_store(disk)
    await store.write_blobs([create_blob(0)])
    with inject_errors(disk, "sync_file"), pytest.raises(OSError, match="injected"):
        await store.write_blobs([create_blob(1, size)])
    assert list(open_store(disk).entries) == [create_blob(0).digest]


@use_virtual_time
async def test_duplicate_that_no_sync_makes_durable_does_not_supersede_the_original():
    """After a failed fdatasync, Linux marks the pages clean, and later calls write nothing."""
    disk, other_disk = MemoryDisk(), MemoryDisk()
    await open_store(disk).write_blobs([create_blob(0)])
    await open_store(other_disk).write_blobs([create_blob(0, write_sequence=2)])
    disk.files[SECOND_PACK] = File(other_disk.files[FIRST_PACK].content)
    sync_file = disk.sync_file
    disk.sync_file = lambda name: name == SECOND_PACK or sync_file(name)
    await open_store(disk).reclaim_space()
    assert await open_store(disk.copy_durable_state()).read_blobs([create_blob(0).digest])


@use_virtual_time
async def test_concurrent_writes_leave_the_reserve_free():
    cluster = MemoryCluster(1, 1)
    client, disk = cluster.create_client(), cluster.disks["s0"]
    cluster.latency, disk.capacity = 0.0, RECORD_RESERVE_SIZE + 3 * LARGE_WRITE_SIZE + 1000
    puts = (client.put_blob(create_content(LARGE_WRITE_SIZE, seed), 1, 5.0) for seed in range(10))
    results = await asyncio.gather(*puts, return_exceptions=True)
    assert sum(isinstance(result, DiskFullError) for result in results) == 7
    assert disk.get_free_byte_count() >= RECORD_RESERVE_SIZE


@use_virtual_time
async def test_server_deletes_torn_packs_without_a_leader():
    cluster, disk, blob = MemoryCluster(1, 1), MemoryDisk(), create_blob(0, 5000)
    disk.restore_snapshot({FIRST_PACK: encode_header(blob.digest, 1, 5000) + blob.content[:4000]})
    disk.capacity = disk.get_used_byte_count()
    cluster.start_server("s0", disk)
    await asyncio.sleep(60)
    assert FIRST_PACK not in disk.files


@use_virtual_time
async def test_surplus_replicas_are_deleted_from_full_servers():
    cluster = MemoryCluster(4)
    digest = await put_on_all_servers(cluster, create_content(LARGE_WRITE_SIZE))
    for address, disk in cluster.disks.items():
        disk.capacity = disk.get_used_byte_count() + RECORD_RESERVE_SIZE
        cluster.update_server(address, is_writable=False)
    await maintain_blobs(cluster.create_client(), [digest], 2)
    assert len(await cluster.list_write_sequences(digest)) == 3


@use_virtual_time
async def test_deleted_blob_leaves_a_pack_that_is_mostly_live():
    content = create_content(100_000)
    cluster, client, digest = await create_single_server(content)
    await client.put_blob(b"deleted rows", 1, 5.0)
    await maintain_blobs(client, [digest], 2)
    await asyncio.sleep(60)
    assert not contains_bytes(cluster.disks["s0"], b"deleted rows")
    cluster.start_server("s0")
    assert await client.get_blob(digest, 5.0) == content


@pytest.mark.parametrize("new_zones", ["bbcc", "b"])
@use_virtual_time
async def test_replicas_are_spread_over_zones_that_were_added(new_zones):
    cluster = MemoryCluster(3)
    client = cluster.create_client()
    await put_contents(client)
    with contextlib.ExitStack() as stack:
        for index, zone in enumerate(new_zones, 3):
            cluster.start_server(f"s{index}", MemoryDisk())
            cluster.update_server(f"s{index}", zone=zone)
            stack.enter_context(inject_errors(cluster.disks[f"s{index}"], "write_file"))
        assert (await maintain_blobs(client, DIGESTS, 2)).under_replicated_count == len(DIGESTS)
    for gc_watermark in 3, 4:
        assert (await maintain_blobs(client, DIGESTS, gc_watermark)).under_replicated_count == 0
    for digest in DIGESTS:
        zones = [
            cluster.servers[address].zone for address in await cluster.list_write_sequences(digest)
        ]
        assert (len(zones), set(zones)) == (3, {"", *new_zones})


def test_unreadable_record_file_counts_as_absent():
    disk = MemoryDisk()
    write_record_file(disk, FIRST_PACK, RootPointer(1, None))
    with inject_errors(disk, "read_file"):
        assert read_record_file(disk, FIRST_PACK, RootPointer) is None
    assert read_record_file(disk, FIRST_PACK, RootPointer) == RootPointer(1, None)


@use_virtual_time
async def test_records_leave_space_for_two_large_roots():
    cluster, root = MemoryCluster(1, 1), create_content(COMPACTION_RESERVE_SIZE)
    client, disk = cluster.create_client(), cluster.disks["s0"]
    await client.send_put(PutBlob(compute_digest(root), 1, True, memoryview(root), True), 5.0)
    disk.capacity = disk.get_used_byte_count() + 2 * len(root)
    with pytest.raises(DiskFullError):
        await client.send_put(PutBlob(compute_digest(b"a"), 1, True, memoryview(b"a")), 5.0)
