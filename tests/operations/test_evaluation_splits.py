"""An evaluation runs on the workers that cache its blocks."""

from types import SimpleNamespace

import numpy as np

from dualgap.operations.dataset_evaluation import _split_by_holder
from dualgap.protocol.records import BlockReference
from dualgap.storage.blob_client import BlobRange
from dualgap.training.manifest import Block


def test_holders_get_their_blocks_up_to_a_limit():
    reference = BlockReference(BlobRange("", 0, 1, ""), 1, 2)  # Its size is 10.
    blocks = [Block(index, 1 + index, reference, 1.0) for index in range(40)]
    workers = [SimpleNamespace(node_id=name) for name in "abcd"]
    held_ids = {"a": range(20), "b": range(20, 22), "d": range(22, 30)}
    keys = {name: (1 + np.array(ids, np.uint64)).tobytes() for name, ids in held_ids.items()}
    splits, holders = _split_by_holder(blocks, 100, workers, keys)
    assert [worker.node_id for worker in holders] == ["a", "d"]
    assert [[block.block_id for block in split] for split in splits] == [
        [*range(15)],
        [*range(22, 30)],
        [*range(15, 22), *range(30, 33)],
        [*range(33, 40)],
    ]
