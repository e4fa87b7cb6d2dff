import asyncio
import random

from dualgap.runtime.tasks import TaskSet
from dualgap.storage import block_cache
from dualgap.storage.blob_client import BlobRange
from dualgap.storage.blob_messages import DeleteBlobs, ProtectedWriteSequences
from dualgap.storage.block_cache import BlockCache
from dualgap.storage.digests import compute_digest
from tests.storage.fakes import MemoryCluster, MemoryDisk, use_virtual_time

# In virtual time, by which the background writes have ended.
WRITE_SECONDS = 1.0


async def put_blocks(client, block_count, block_size, seed=0):
    generator = random.Random(seed)
    blocks = [generator.randbytes(block_size) for _ in range(block_count)]
    segment = await client.put_blob(b"".join(blocks), 1, 5.0)
    return blocks, [
        BlobRange(segment, index * block_size, block_size, compute_digest(block))
        for index, block in enumerate(blocks)
    ]


@use_virtual_time
async def test_cache_survives_a_restart_and_refetches_only_corrupt_blocks():
    cluster, disk = MemoryCluster(1, 1), MemoryDisk()
    client = cluster.create_client()
    blocks, ranges = await put_blocks(client, 500, 100)
    cache = BlockCache(disk, client)
    assert await cache.get_ranges(ranges, 5.0) == blocks
    await asyncio.sleep(WRITE_SECONDS)
    assert (len(disk.files), disk.sync_count) == (500, 0)
    disk.corrupt_bytes(blocks[7])
    cluster.reply_sizes.clear()
    assert await BlockCache(disk, client).get_ranges(ranges, 5.0) == blocks
    assert 100 < sum(cluster.reply_sizes) < 200


@use_virtual_time
async def test_full_disk_only_causes_misses():
    client, disk = MemoryCluster(1, 1).create_client(), MemoryDisk()
    disk.capacity = 0
    blocks, ranges = await put_blocks(client, 5, 100)
    cache = BlockCache(disk, client)
    for _ in range(2):
        assert await cache.get_ranges(ranges, 5.0) == blocks
        await asyncio.sleep(WRITE_SECONDS)


@use_virtual_time
async def test_least_recently_used_blocks_are_evicted():
    cluster, disk = MemoryCluster(1, 1), MemoryDisk()
    client = cluster.create_client()
    cache = BlockCache(disk, client)
    cache.capacity = 5 << 20
    frequent_blocks, frequent_ranges = await put_blocks(client, 4, 1 << 18)
    for seed in range(1, 13):
        blocks, ranges = await put_blocks(client, 4, 1 << 18, seed)
        assert await cache.get_ranges(frequent_ranges, 5.0) == frequent_blocks
        assert await cache.get_ranges(ranges, 5.0) == blocks
        await asyncio.sleep(WRITE_SECONDS)
    assert cluster.call_counts["ReadExtents"] == 13
    assert disk.get_used_byte_count() < 6 << 20


@use_virtual_time
async def test_cache_leaves_half_of_the_free_space():
    client, disk = MemoryCluster(1, 1).create_client(), MemoryDisk()
    disk.capacity = block_cache.MIN_FREE_SIZE + (9 << 20)
    cache = BlockCache(disk, client)
    for seed in range(10):
        await cache.get_ranges((await put_blocks(client, 1, 1 << 20, seed))[1], 5.0)
        await asyncio.sleep(WRITE_SECONDS)
    assert 3 << 20 < disk.get_used_byte_count() < 4.5 * 2**20


@use_virtual_time
async def test_blocks_are_not_cached_while_the_disk_is_behind(monkeypatch):
    monkeypatch.setattr(block_cache, "MAX_UNWRITTEN_SIZE", 1)
    client, disk = MemoryCluster(1, 1).create_client(), MemoryDisk()
    cache = BlockCache(disk, client)
    blocks, ranges = await put_blocks(client, 20, 1 << 20)
    contents = await asyncio.gather(*(cache.get_ranges([item], 5.0) for item in ranges))
    assert contents == [[block] for block in blocks]
    await asyncio.sleep(WRITE_SECONDS)
    assert 0 < len(disk.files) < len(blocks)
    await cache.get_ranges(ranges, 5.0)
    await asyncio.sleep(WRITE_SECONDS)
    assert disk.get_used_byte_count() == 20 << 20


@use_virtual_time
async def test_deleted_segments_expire_also_after_a_restart_but_not_during_an_outage():
    cluster, disk = MemoryCluster(1, 1), MemoryDisk()
    client, released = cluster.create_client(), []
    cache = BlockCache(disk, client)
    kept, deleted = [(await put_blocks(client, 3, 100, seed))[1] for seed in range(2)]
    await cache.get_ranges(kept + deleted, 5.0)
    await client.network.call("s0", DeleteBlobs([deleted[0].blob], ProtectedWriteSequences(2)), 5.0)
    cluster.paused.add("s0")
    with TaskSet() as tasks:
        tasks.start_task(BlockCache(disk, client).run_expiry(released.append))
        await asyncio.sleep(5 * block_cache.EXPIRY_SECONDS)
        assert len(disk.files) == 6
        cluster.paused.clear()
        await asyncio.sleep(5 * block_cache.EXPIRY_SECONDS)
    assert released == [{deleted[0].blob}]
    assert sorted(disk.files) == sorted(f"{item.blob}.{item.digest}" for item in kept)
