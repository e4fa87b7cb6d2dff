import numpy as np
import pytest

from dualgap.model.objective import Objective
from dualgap.protocol.records import BlockList, Root
from dualgap.schema.specification import FeatureSpecification
from dualgap.storage.records import encode_record
from dualgap.storage.weights import (
    WeightIndex,
    decode_weight_part,
    encode_weight_part,
    is_weight_blob,
)

GENERATOR = np.random.default_rng(0)
VALUES = {
    "empty": np.zeros(0),
    "zeros": np.zeros(9),
    "extremes": np.array([5e-324, 0.0, -0.0, np.finfo(float).max, -1.0]),
    "full mantissas": GENERATOR.normal(size=1000) * (GENERATOR.random(1000) < 0.3),
    "strided": GENERATOR.normal(size=100)[::2],
}


@pytest.mark.parametrize("name", VALUES)
@pytest.mark.parametrize("dtype", [np.uint32, np.int64])
def test_part_keeps_every_bit_and_omits_zeros(name, dtype):
    values = VALUES[name]
    features = np.linspace(0, 2**32 - 1, len(values)).astype(dtype)
    decoded_features, decoded_values = decode_weight_part(encode_weight_part(features, values))
    is_kept = (values != 0) | np.signbit(values)
    assert decoded_features.tolist() == features[is_kept].tolist()
    assert decoded_values.tobytes() == values[is_kept].tobytes()


@pytest.mark.parametrize("density", [1.0, 0.01])
def test_size_is_proportional_to_the_nonzero_quantized_weights(density):
    count = 200_000
    values = np.ldexp(GENERATOR.integers(1, 60, count), GENERATOR.integers(-12, -8, count))
    values[GENERATOR.random(count) >= density] = 0.0
    content = encode_weight_part(5 + 64 * np.arange(count), values)
    assert len(content) < 3 * np.count_nonzero(values)


def test_only_weight_blobs_have_the_tag():
    objective = Objective("squared", 0.0, 1.0, True)
    index = WeightIndex(3, 0.5, (), objective, FeatureSpecification(), 1, 1.0, None)
    assert is_weight_blob(encode_record(index))
    assert is_weight_blob(encode_weight_part(np.arange(3), np.ones(3)))
    assert not any(map(is_weight_blob, [encode_record(Root()), encode_record(BlockList(())), b""]))
