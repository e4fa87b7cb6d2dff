"""The order in which a pass visits its tiles."""

import numpy as np

from dualgap.solver.local.pass_runner import _shuffle_tiles

TILE_COUNT = 2**19 + 3


def test_each_pass_visits_every_tile_at_a_time_that_is_independent_of_the_last_pass():
    tiles = np.arange(TILE_COUNT, dtype=np.int32)
    first, second = (
        np.concatenate(list(_shuffle_tiles(tiles, 2048, np.random.default_rng(seed))))
        for seed in range(2)
    )
    assert np.array_equal(np.sort(first), tiles)
    last_times = first.argsort()[second[-TILE_COUNT // 10 :]]
    counts, _ = np.histogram(last_times, 10, (0, TILE_COUNT))
    assert counts.max() < 1.1 * counts.min()


def test_every_call_has_its_share_of_a_run_of_tiles():
    tiles = np.arange(2**15, dtype=np.int32)
    calls = list(_shuffle_tiles(tiles, 256, np.random.default_rng(0)))
    run = tiles[1000 : 1000 + 10 * len(calls)]
    assert {np.isin(call, run).sum() for call in calls} <= {9, 10, 11}
