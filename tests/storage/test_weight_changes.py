"""The kernels and the changes between versions give the bits of the NumPy implementation."""

import numpy as np
import pytest
from msgspec.structs import replace

from dualgap.model.sparse_weights import WeightBuilder, convert_dense_array
from dualgap.model.weight_parts import decode_part, encode_part, override_weights
from dualgap.storage.weight_changes import apply_changes, convert_stored_part, encode_changes
from dualgap.storage.weights import decode_weight_part, encode_weight_part
from tests.model.support import create_dense_weights

NO_OVERRIDES = np.zeros(0, np.int64), np.zeros(0)
FEATURE_COUNT = 41_000
# The second of three shards.
FEATURES = np.flatnonzero(np.arange(FEATURE_COUNT) // 1024 % 3 == 1)


def convert_shard(weights):
    return convert_stored_part(encode_weight_part(FEATURES, weights[FEATURES]), NO_OVERRIDES)


def list_bytes(part):
    return [array.tobytes() for array in decode_part(part)]


def create_next_version(old):
    generator = np.random.default_rng(0)
    return old + generator.choice([0, 0, 0, 1, -1, 2, -40], len(old)) * 2.0**-12


@pytest.mark.parametrize("count", [0, 1, 1023, 1024, 2048, 5000])
@pytest.mark.parametrize("max_gap", [1, 3, 100_000])
@pytest.mark.parametrize("override_count", [0, 300])
def test_kernel_converts_a_stored_part_like_numpy(count, max_gap, override_count):
    generator = np.random.default_rng(count)
    features = generator.integers(1, max_gap + 1, count).cumsum() - 1
    values = create_dense_weights(5000, 1, 0.01)[:count]
    content = encode_weight_part(features, np.where(values == 0, -0.0, values))
    candidates = np.concatenate([features, features + 1, [0, 2**30 - 1]])
    overridden = np.unique(generator.choice(candidates, override_count))
    overrides = overridden, generator.choice([0, 0.5, 0.1], len(overridden))
    dense = dict(zip(*decode_weight_part(content), strict=True))
    dense |= dict(zip(*overrides, strict=True))
    batch = override_weights(decode_weight_part(content), overrides)
    assert batch[0].tolist() == sorted(key for key in dense if dense[key] or np.signbit(dense[key]))
    assert batch[1].tolist() == [dense[key] for key in batch[0]]
    actual, expected = convert_stored_part(content, overrides), encode_part(*batch)
    assert [array.tobytes() for array in actual] == [array.tobytes() for array in expected]


def test_stored_part_with_a_repeated_feature_is_refused():
    content = encode_weight_part(np.array([3, 3]), np.ones(2))
    with pytest.raises(ValueError, match="1 distinct indices have 2 weights"):
        WeightBuilder(10).add_part(convert_stored_part(content, NO_OVERRIDES))


@pytest.mark.parametrize("density", [0, 0.3, 0.99, 1])
@pytest.mark.parametrize("exception_share", [0, 0.01, 1])
@pytest.mark.parametrize("scale", [2.0**-35, 1, 2.0**25])
def test_changes_reproduce_the_new_bits(density, exception_share, scale):
    old = create_dense_weights(FEATURE_COUNT, density, exception_share)
    new = create_next_version(old)
    new[::97], new[5::501], new[4096:5120], old[7168:8192] = 0, -0.0, 0, 0
    old, new = old * scale, new * scale
    changes = encode_changes(convert_shard(old), convert_shard(new))
    part = apply_changes(convert_dense_array(old), changes)
    assert list_bytes(part) == list_bytes(convert_shard(new))


def test_changes_of_a_refresh_take_under_half_of_the_part():
    old = create_dense_weights(FEATURE_COUNT, 0.99, 0)
    new = create_next_version(old)
    changes = encode_changes(convert_shard(old), convert_shard(new))
    assert changes.byte_count < len(encode_weight_part(FEATURES, new[FEATURES])) / 2


def test_sparse_parts_have_no_changes():
    part = convert_shard(create_dense_weights(FEATURE_COUNT, 0.01, 0))
    assert encode_changes(part, part) is None


def test_changes_of_another_base_are_rejected():
    old = create_dense_weights(FEATURE_COUNT, 1, 0)
    changes = encode_changes(convert_shard(old), convert_shard(create_next_version(old)))
    assert apply_changes(convert_dense_array(old), replace(changes, unit=2 * changes.unit)) is None
    assert apply_changes(convert_dense_array(old[:2000]), changes) is None
    old[FEATURES[:5]] += 2.0**-12
    assert apply_changes(convert_dense_array(old), changes) is None
