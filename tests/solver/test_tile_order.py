"""The order in which a pass visits more tiles than it shuffles at once."""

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
