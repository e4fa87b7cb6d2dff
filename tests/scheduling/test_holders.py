import numpy as np

from dualgap.scheduling.holders import NO_HOLDER, HolderIndex


def test_blocks_with_several_holders_are_divided_among_them():
    keys = np.random.default_rng(0).integers(2**64, size=1002, dtype=np.uint64)
    shared = keys[2:].tobytes()
    holders = HolderIndex([shared, b"", shared + keys[:1].tobytes()]).find_holders(keys)
    assert holders[:2].tolist() == [2, NO_HOLDER]
    counts = np.bincount(holders[2:])
    assert counts[1] == 0 and min(counts[0], counts[2]) > 400


def test_empty_caches_hold_nothing():
    assert HolderIndex([b""]).find_holders(np.ones(1, np.uint64)).tolist() == [NO_HOLDER]
