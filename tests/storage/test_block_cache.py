import asyncio
import gc
import random
import shutil
from pathlib import Path

import pytest

from dualgap.runtime.tasks import TaskSet
from dualgap.storage import block_cache
from dualgap.storage.blob_client import BlobClient, BlobRange
from dualgap.storage.blob_messages import DeleteBlobs, ProtectedWriteSequences
from dualgap.storage.block_cache import BlockCache
from dualgap.storage.cache_files import CacheDisk
from dualgap.storage.digests import compute_digest
from dualgap.storage.file_maps import find_map
from tests.storage.fakes import MemoryCluster, MemoryDisk, use_virtual_time


async def put_blocks(client, block_count, block_size, seed=0):
    generator = random.Random(seed)
    blocks = [generator.randbytes(block_size) for _ in range(block_count)]
    segment = await client.put_blob(b"".join(blocks), 1, 5.0)
    return blocks, [
        BlobRange(segment, index * block_size, block_size, compute_digest(block))
        for index, block in enumerate(blocks)
    ]


@use_virtual_time
async def test_cache_survives_a_restart_and_refetches_only_corrupt_files():
    cluster, disk = MemoryCluster(1, 1), MemoryDisk()
    client = cluster.create_client()
    blocks, ranges = await put_blocks(client, 500, 100)
    cache = BlockCache(disk, client)
    for start in range(0, 500, 5):
        assert await cache.get_ranges(ranges[start : start + 5], 5.0) == blocks[start : start + 5]
    assert (len(disk.files), disk.sync_count) == (100, 0)
    disk.corrupt_bytes(blocks[7])
    cluster.reply_sizes.clear()
    assert await BlockCache(disk, client).get_ranges(ranges, 5.0) == blocks
    assert 500 < sum(cluster.reply_sizes) < 600


@use_virtual_time
async def test_full_disk_only_causes_misses():
    client, disk = MemoryCluster(1, 1).create_client(), MemoryDisk()
    disk.capacity = 0
    blocks, ranges = await put_blocks(client, 5, 100)
    cache = BlockCache(disk, client)
    for _ in range(2):
        assert await cache.get_ranges(ranges, 5.0) == blocks


@use_virtual_time
async def test_least_recently_used_blocks_are_evicted():
    cluster, disk = MemoryCluster(1, 1), MemoryDisk()
    client = cluster.create_client()
    cache = BlockCache(disk, client)
    disk.capacity = block_cache.MIN_FREE_SIZE + (10 << 20)
    frequent_blocks, frequent_ranges = await put_blocks(client, 4, 1 << 18)
    for seed in range(1, 13):
        blocks, ranges = await put_blocks(client, 4, 1 << 18, seed)
        assert await cache.get_ranges(frequent_ranges, 5.0) == frequent_blocks
        assert await cache.get_ranges(ranges, 5.0) == blocks
    assert cluster.call_counts["ReadExtents"] == 13
    assert disk.get_used_byte_count() < 6 << 20


@use_virtual_time
async def test_cache_leaves_half_of_the_free_space():
    client, disk = MemoryCluster(1, 1).create_client(), MemoryDisk()
    disk.capacity = block_cache.MIN_FREE_SIZE + (9 << 20)
    cache = BlockCache(disk, client)
    for seed in range(10):
        await cache.get_ranges((await put_blocks(client, 1, 1 << 20, seed))[1], 5.0)
    assert 3 << 20 < disk.get_used_byte_count() < 4.5 * 2**20


@use_virtual_time
async def test_spare_copies_are_reported_after_a_restart_and_evict_no_block_in_use():
    cluster, disk = MemoryCluster(1, 1), MemoryDisk()
    client, disk.capacity = cluster.create_client(), block_cache.MIN_FREE_SIZE + (7 << 20)
    cache, (_, ranges) = BlockCache(disk, client), await put_blocks(client, 5, 1 << 20)
    contents = await cache.get_ranges(ranges[:2], 5.0, [1, 2**64 - 1])
    assert await cache.store_ranges({1: ranges[0], 3: ranges[2]}, 5.0) == [1, 3]
    assert sorted(BlockCache(disk, client).list_keys()) == [1, 3, 2**64 - 1]
    cluster.call_counts.clear()
    assert await cache.store_ranges({4: ranges[3], 5: ranges[4]}, 5.0) == []
    assert not cluster.call_counts["ReadExtents"]
    assert {1, 2**64 - 1} <= set(cache.list_keys())
    del contents
    assert await cache.store_ranges({4: ranges[3], 5: ranges[4]}, 5.0) == [4, 5]


@pytest.mark.parametrize("fault", ["corrupt", "truncated", "empty", "deleted", "unwritable"])
@use_virtual_time
async def test_damaged_file_is_fetched_again(tmp_path, fault):
    client, directory = MemoryCluster(1, 1).create_client(), tmp_path / "cache"
    cache = BlockCache(CacheDisk(directory), client)
    blocks, ranges = await put_blocks(client, 1, 1 << 20)
    (content,) = await cache.get_ranges(ranges, 5.0)
    assert find_map(content)
    (path,) = directory.iterdir()
    if fault in ("deleted", "unwritable"):
        shutil.rmtree(directory)
        if fault == "unwritable":
            directory.touch()
            cache = BlockCache(CacheDisk(directory), client)
    else:
        path.write_bytes({"corrupt": bytes(1 << 20), "truncated": b"x", "empty": b""}[fault])
    # Reading beyond the end of a mapped file raises SIGBUS.
    assert (compute_digest(content) == ranges[0].digest) == (fault in ("deleted", "unwritable"))
    (content,) = await cache.get_ranges(ranges, 5.0)
    assert content == blocks[0]
    assert bool(find_map(content)) == (fault != "unwritable")


def test_spilled_content_has_no_name_and_is_unmapped_with_its_last_reference(tmp_path):
    cache = BlockCache(CacheDisk(tmp_path), BlobClient(None), is_writable=False)
    (content,) = asyncio.run(cache.spill_contents([b"rows"]))
    find_map(content).release_pages()
    assert (content, list(tmp_path.iterdir())) == (b"rows", [])
    assert str(tmp_path) in Path("/proc/self/maps").read_text()
    del content
    gc.collect()
    assert str(tmp_path) not in Path("/proc/self/maps").read_text()


@use_virtual_time
async def test_deleted_segments_expire_also_after_a_restart_but_not_during_an_outage():
    async def are_blobs_reachable():
        return not cluster.paused

    cluster, disk = MemoryCluster(1, 1), MemoryDisk()
    client, released = cluster.create_client(), []
    cache = BlockCache(disk, client)
    kept, deleted = [(await put_blocks(client, 3, 100, seed))[1] for seed in range(2)]
    await cache.get_ranges(kept + deleted, 5.0)
    await client.network.call("s0", DeleteBlobs([deleted[0].blob], ProtectedWriteSequences(2)), 5.0)
    cluster.paused.add("s0")
    with TaskSet() as tasks:
        tasks.start_task(BlockCache(disk, client).run_expiry(released.append, are_blobs_reachable))
        await asyncio.sleep(5 * block_cache.EXPIRY_SECONDS)
        assert len(disk.files) == 2
        cluster.paused.clear()
        await asyncio.sleep(5 * block_cache.EXPIRY_SECONDS)
    assert released == [{deleted[0].blob}]
    assert [name.partition(".")[0] for name in disk.files] == [kept[0].blob]


@use_virtual_time
async def test_start_deletes_incomplete_files_and_those_of_earlier_releases():
    client, disk = MemoryCluster(1, 1).create_client(), MemoryDisk()
    blocks, ranges = await put_blocks(client, 3, 100)
    for key, item in enumerate(ranges, 1):
        await BlockCache(disk, client).store_ranges({key: item}, 5.0)
    truncated, corrupt, intact = disk.files
    disk.truncate_file(truncated, 120)
    disk.corrupt_byte(corrupt, 10)
    disk.write_file(f"{ranges[0].blob}.{ranges[0].digest}", 0, blocks[:1])
    assert (BlockCache(disk, client).list_keys(), list(disk.files)) == ([3], [intact])


@use_virtual_time
async def test_repeated_expiry_check_asks_one_server_for_each_segment(monkeypatch):
    async def count_digests(address, request, timeout):
        counts.append(len(request.digests))
        return await call(address, request, timeout)

    cluster = MemoryCluster(8, 3)
    client, counts = cluster.create_client(), []
    segments = {(await put_blocks(client, 1, 100, seed))[1][0].blob for seed in range(40)}
    cache, call = BlockCache(MemoryDisk(), client), client.network.call
    assert not await cache._find_deleted_segments(set(segments))
    monkeypatch.setattr(client.network, "call", count_digests)
    assert not await cache._find_deleted_segments(set(segments))
    assert sum(counts) == len(segments)
    # A replica that is deleted on that server does not make the segment count as deleted.
    await call("s0", DeleteBlobs(list(segments), ProtectedWriteSequences(2)), 5.0)
    assert not await cache._find_deleted_segments(set(segments))
