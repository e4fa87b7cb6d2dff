import numpy as np
import pytest

from dualgap.model.shard_layout import ShardLayout, choose_stripe_bits


@pytest.mark.parametrize("layout", [ShardLayout(7, 0), ShardLayout(3, 4), ShardLayout(1025, 10)])
def test_positions_enumerate_the_features_of_each_shard(layout):
    features = np.arange(3_000_000, dtype=np.uint32)
    shards, positions = layout.find_shards(features), layout.find_positions(features)
    assert np.array_equal(layout.find_features(shards, positions), features)
    assert np.array_equal(positions[shards == 2], np.arange(np.sum(shards == 2)))
    assert layout.find_shards(2**layout.stripe_bits) == 1


@pytest.mark.parametrize(
    ("feature_count", "shard_count", "expected"), [(1, 1, 0), (100, 3, 2), (16_385, 2, 10)]
)
def test_every_shard_gets_several_stripes(feature_count, shard_count, expected):
    assert choose_stripe_bits(feature_count, shard_count) == expected
