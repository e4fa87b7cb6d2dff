"""Rows beyond a worker's memory in more cache files than it may map."""

import gc

import pytest

from dualgap.node.context import NodeContext
from dualgap.protocol.records import BlockReference
from dualgap.rows.packed.dictionary import EMPTY_DICTIONARY
from dualgap.rows.packed.encoder import encode_block
from dualgap.storage import file_maps
from dualgap.storage.blob_client import BlobRange
from dualgap.storage.block_cache import BlockCache
from dualgap.storage.cache_files import CacheDisk
from dualgap.storage.digests import compute_digest
from dualgap.synthetic.generator import GeneratorSettings, generate_partition
from dualgap.training.manifest import Block
from dualgap.worker.open_blocks import count_stored_bytes
from dualgap.worker.row_store import RowStore
from dualgap.worker.shared_rows import SharedRows
from tests.storage.fakes import MemoryCluster, use_virtual_time

BLOCK_COUNT, BLOCK_ROW_COUNT, MAP_COUNT = 20, 2000, 4


@pytest.mark.parametrize("blob_count", [1, BLOCK_COUNT])
@use_virtual_time
async def test_rows_of_many_small_files_are_streamed(tmp_path, monkeypatch, blob_count):
    client, blocks = MemoryCluster(1, 1).create_client(), []
    settings = GeneratorSettings(
        row_count=BLOCK_COUNT * BLOCK_ROW_COUNT, feature_count=2500, partition_count=BLOCK_COUNT
    )
    for blob_index in range(blob_count):
        indices, offset = range(blob_index, BLOCK_COUNT, blob_count), 0
        parts = [generate_partition(settings, index) for index in indices]
        contents = [encode_block(rows, EMPTY_DICTIONARY) for rows in parts]
        digest = await client.put_blob(b"".join(contents), 1, 5.0)
        for index, rows, content in zip(indices, parts, contents, strict=True):
            location = BlobRange(digest, offset, len(content), compute_digest(content))
            blocks.append(Block(index, index + 1, BlockReference(location, rows.row_count, 0), 1.0))
            offset += len(content)
    byte_count = int(0.7 * count_stored_bytes(blocks))
    context = NodeContext("worker", "", "", "", None, None, None, memory_byte_count=byte_count)
    shared = SharedRows(BlockCache(CacheDisk(tmp_path), client), 1, byte_count)
    store = RowStore(context, client, shared)
    gc.collect()  # Unmaps the files of earlier tests.
    monkeypatch.setattr(file_maps, "MAX_MAP_COUNT", len(file_maps._map_sizes) + MAP_COUNT)
    await store.load_rows(blocks)
    assert len(list(tmp_path.iterdir())) == blob_count
    assert len(store.blocks) == BLOCK_COUNT and store.open_blocks.is_streaming
