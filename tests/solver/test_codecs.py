"""Seeded property tests of the lossless encodings."""

import numpy as np
import pytest

from dualgap.errors import InvalidInputError
from dualgap.solver.codecs import decode_floats, decode_integers, encode_floats, encode_integers
from dualgap.solver.sweep import UNSET_DUAL


@pytest.mark.parametrize("seed", range(5))
def test_integers_of_every_width_and_shift_round_trip(seed):
    generator = np.random.default_rng(seed)
    for shift in range(64):
        count = generator.integers(0, 200)
        values = generator.integers(-(2**63), 2**63, count) >> generator.integers(0, 64, count)
        values <<= shift
        assert np.array_equal(decode_integers(memoryview(encode_integers(values))), values)


@pytest.mark.parametrize("values", [[], [0, 0], [-(2**63)], [2**63 - 1, -1], [UNSET_DUAL, 0]])
def test_extreme_integers_round_trip(values):
    assert decode_integers(encode_integers(np.array(values, np.int64))).tolist() == values


def test_quantized_steps_take_less_than_a_byte_each():
    steps = np.rint(np.random.default_rng(0).laplace(0, 5, 10_000)).astype(np.int64) << 30
    assert len(encode_integers(steps)) < len(steps)


def test_floats_round_trip_bit_for_bit():
    bits = np.random.default_rng(0).integers(-(2**63), 2**63, 1003)
    bits[::3], bits[1] = 0, -(2**63)
    assert np.array_equal(decode_floats(encode_floats(bits.view(np.float64))).view(np.int64), bits)


def test_truncated_integers_and_wrong_counts_are_rejected():
    encoded = encode_integers(np.arange(100) * 1001)
    invalid = [encoded[:size] for size in range(len(encoded))]
    invalid += [count.to_bytes(8, "little") + encoded[8:] for count in (99, 101, 2**60)]
    for buffer in invalid:
        with pytest.raises(InvalidInputError):
            decode_integers(buffer)
