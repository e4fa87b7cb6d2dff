"""The division of the features among shards. Readers import this module without Numba."""

from typing import Any, NamedTuple, TypeVar

from numpy.typing import NDArray

Values = TypeVar("Values", int, NDArray[Any])

# A stripe is then one run of a worker's records, and one directory entry of SparseWeights.
MAX_STRIPE_BITS = 10
_MIN_STRIPES_PER_SHARD = 8


class ShardLayout(NamedTuple):
    """Stripes of 2^stripe_bits adjacent features go to the shards in turn.

    A feature's position is its index among the features of its shard, so both ascend together.
    Releases before 0.4.0 have stripe_bits=0.
    """

    shard_count: int = 1
    stripe_bits: int = 0

    def find_shards(self, features: Values) -> Values:
        shards: Values = (features >> self.stripe_bits) % self.shard_count
        return shards

    def find_positions(self, features: Values) -> Values:
        bits = self.stripe_bits
        stripes = (features >> bits) // self.shard_count
        positions: Values = stripes << bits | features & (1 << bits) - 1
        return positions

    def find_features(self, shards: Any, positions: Values) -> Values:
        """shards is an int, or has an element for each position."""
        bits = self.stripe_bits
        stripes = (positions >> bits) * self.shard_count + shards
        features: Values = stripes << bits | positions & (1 << bits) - 1
        return features


def choose_stripe_bits(feature_count: int, shard_count: int) -> int:
    stripe_length = feature_count // (shard_count * _MIN_STRIPES_PER_SHARD)
    return min(MAX_STRIPE_BITS, max(0, stripe_length.bit_length() - 1))
