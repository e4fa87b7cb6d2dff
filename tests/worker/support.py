"""Blocks and row stores for the tests of a worker."""

from dualgap.node.context import NodeContext
from dualgap.protocol.records import BlockReference
from dualgap.rows.packed.dictionary import EMPTY_DICTIONARY
from dualgap.rows.packed.encoder import encode_block
from dualgap.storage import block_cache
from dualgap.storage.blob_client import BlobRange
from dualgap.storage.cache_files import CacheDisk
from dualgap.storage.digests import compute_digest
from dualgap.synthetic.generator import GeneratorSettings, generate_partition
from dualgap.training.manifest import Block, enumerate_blocks
from dualgap.worker import open_blocks
from dualgap.worker.row_store import RowStore
from dualgap.worker.shared_rows import SharedRows
from tests.simulation.datasets import encode_partition
from tests.storage.fakes import MemoryCluster


def list_blocks(*identities):
    encoded = [encode_partition(identity) for identity in identities]
    partitions = [item.partition for item in encoded]
    return tuple(enumerate_blocks(partitions, [item.block_list for item in encoded]))


def generate_rows(row_count, seed=0):
    settings = GeneratorSettings(
        row_count=row_count, feature_count=2500, partition_count=1, seed=seed
    )
    return generate_partition(settings, 0)


async def create_store(directory, is_writable, memory_fraction):
    """Return a store whose memory is a fraction of the rows, and their blocks."""
    client, blocks = MemoryCluster(1, 1).create_client(), []
    for index in range(20):
        rows = generate_rows(2000, index)
        digest = await client.put_blob(content := encode_block(rows, EMPTY_DICTIONARY), 1, 5.0)
        location = BlobRange(digest, 0, len(content), compute_digest(content))
        blocks.append(Block(index, index + 1, BlockReference(location, rows.row_count, 0), 1.0))
    byte_count = int(memory_fraction * open_blocks.count_stored_bytes(blocks))
    context = NodeContext("worker", "", "", "", None, None, None, memory_byte_count=byte_count)
    cache = block_cache.BlockCache(CacheDisk(directory), client, is_writable)
    return RowStore(context, client, SharedRows(cache, 1, byte_count)), blocks
