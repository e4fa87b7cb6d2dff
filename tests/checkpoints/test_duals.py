"""Reading any subset of the blocks from a chain of stored duals."""

import asyncio
from itertools import accumulate
from types import SimpleNamespace

import numpy as np
import pytest

from dualgap.checkpoints import duals
from dualgap.checkpoints.duals import DualArray, DualParent, encode_duals, read_duals
from dualgap.solver.kernels.threads import ONE_THREAD
from dualgap.solver.local.scans import UNSET_DUAL
from dualgap.training.manifest import DualGroup

BLOCK_COUNT = 40


class DualChain:
    """Each link has random blocks in a random order. expected has the duals after each link."""

    def __init__(self, seed, link_count=3):
        self.generator = generator = np.random.default_rng(seed)
        keys = generator.integers(2**64, size=BLOCK_COUNT, dtype=np.uint64).tolist()
        self.blocks = [
            SimpleNamespace(key=key, reference=SimpleNamespace(row_count=count))
            for key, count in zip(keys, generator.integers(1, 9, BLOCK_COUNT).tolist(), strict=True)
        ]
        self.contents, self.links, self.expected = {}, (), [{}]
        for index in range(link_count):
            block_ids = generator.permutation(BLOCK_COUNT)[: 30 if index else None].tolist()
            self.add_link(sorted(block_ids) if seed % 2 else block_ids)

    def add_link(self, block_ids):
        counts = [self.blocks[item].reference.row_count for item in block_ids]
        new = [self.generator.integers(-99, 99, count) for count in counts]
        last = self.expected[-1]
        old = [last.get(item, values) for item, values in zip(block_ids, new, strict=True)]
        is_member = [item in last and item % 7 > 0 for item in block_ids]
        keys = [self.blocks[item].key for item in block_ids]
        array = DualArray(keys, [0, *accumulate(counts)], np.concatenate(new))
        parent = DualParent(None, np.concatenate(old), is_member)
        content, location = encode_duals(array, parent, ONE_THREAD)
        self.contents[location.blob], self.links = content, (*self.links, location)
        self.expected.append(last | dict(zip(block_ids, new, strict=True)))

    async def get_ranges(self, ranges, timeout):
        return [self.contents[item.blob][item.offset :][: item.length] for item in ranges]

    def get_expected_duals(self, block_ids, link_count):
        return np.concatenate([self.expected[link_count][item] for item in block_ids])

    def read_groups(self, groups, initial):
        return asyncio.run(read_duals(self, groups, self.blocks, 1.0, initial))


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize(
    "block_ids",
    [range(BLOCK_COUNT), range(5, 20), range(0, BLOCK_COUNT, 3), [9, 3, 4], [7, 7], [1]],
)
def test_subset_has_the_duals_of_the_last_link(monkeypatch, seed, block_ids):
    monkeypatch.setattr(duals, "MIN_CHUNK_ROWS", 25)
    chain, block_ids = DualChain(seed), tuple(block_ids)
    groups = [DualGroup("", links, block_ids) for links in (chain.links, (), chain.links[-1:])]
    initial = {groups[2]: chain.get_expected_duals(block_ids, 2)}
    whole, unset, continued = chain.read_groups(groups, initial)
    expected = chain.get_expected_duals(block_ids, 3)
    assert whole.keys == [chain.blocks[item].key for item in block_ids]
    assert whole.values.tolist() == continued.values.tolist() == expected.tolist()
    assert unset.values.tolist() == [UNSET_DUAL] * len(expected)
    assert initial[groups[2]].tolist() == chain.get_expected_duals(block_ids, 2).tolist()
