"""An attempt reads its duals while a load releases memory."""

import asyncio

import numpy as np

from dualgap.checkpoints.duals import DualArray, DualParent, encode_duals
from dualgap.node.context import NodeContext
from dualgap.storage.block_cache import BlockCache
from dualgap.storage.cache_files import CacheDisk
from dualgap.training.manifest import DualGroup
from dualgap.worker.row_store import RowStore, Selection
from dualgap.worker.shared_rows import SharedRows
from tests.storage.fakes import MemoryCluster, use_virtual_time
from tests.worker.support import list_blocks


@use_virtual_time
async def test_duals_that_are_released_during_the_read_of_others_are_read_again(tmp_path):
    blobs = MemoryCluster(1, 1).create_client()
    context = NodeContext("worker", "", "", "", None, None, None)
    store = RowStore(context, blobs, SharedRows(BlockCache(CacheDisk(tmp_path), blobs), 1, None))
    blocks = dict(enumerate(list_blocks("large")[:2]))
    groups, expected = [], []
    for block_id, block in blocks.items():
        expected.append(values := np.full(block.reference.row_count, 1 + block_id, np.int64))
        duals = DualArray([block.key], [0, len(values)], values)
        content, location = encode_duals(duals, DualParent(None, values, [False]), store.threads)
        await blobs.put_blob(content, 1, 5.0)
        groups.append(DualGroup("worker", (location,), (block_id,)))
    await store.load_duals(groups[:1], blocks)
    read = asyncio.create_task(store.get_duals(groups, blocks, Selection([0, 1], blocks)))
    await asyncio.sleep(0)
    await store.release_blocks(lambda key: key == blocks[0].key)
    np.testing.assert_array_equal(np.asarray(await read), np.concatenate(expected))
