"""Divides the features of a FeatureSpace among the shards."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from dualgap.model.shard_layout import ShardLayout
from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.kernels.arrays import Buffer, Indices, Integers, Singles
from dualgap.solver.kernels.codecs import accumulate_values
from dualgap.solver.kernels.limb_tables import encode_tables, gather_table
from dualgap.solver.local.feature_space import FeatureSpace, Locations
from dualgap.solver.local.numbering import Numbering, find_feature_ranks, map_ranges
from dualgap.solver.local.scans import Limbs
from dualgap.solver.method.model_payloads import (
    decode_columns,
)
from dualgap.solver.problem import Problem


class OwnColumns(NamedTuple):
    """Those of some columns that the space has: their indices among them, and their scales."""

    indices: Indices
    scales: Singles
    locations: Locations


class ShardFeatures:
    """A shard's columns in the space, as of payload, in about 7 bytes each."""

    def __init__(self, space: FeatureSpace, problem: Problem, shard: int, payload: Buffer) -> None:
        positions, scales = decode_columns(payload)
        self.payload, self.column_count = payload, len(positions)
        indices, locations = space.locate_features(problem.layout.find_features(shard, positions))
        square_sums, mean_squares = scales.take(indices, axis=1)
        self._indices, self._ranks = _encode_gaps(indices), _encode_gaps(locations.ranks)
        self._locations = locations._replace(ranks=indices[:0].copy())
        self._square_sums, self._valued = square_sums.copy(), np.flatnonzero(mean_squares != 1)
        self._mean_squares = mean_squares[self._valued]

    def select_columns(self, locations: Locations) -> OwnColumns:
        """locations are those of some of the shard's columns."""
        indices, scales, own = self.decode_columns()
        selected = own.ranks.searchsorted(locations.ranks)
        return OwnColumns(indices[selected], scales.take(selected, axis=1), locations)

    def decode_locations(self) -> tuple[Indices, Locations]:
        locations = self._locations._replace(ranks=_decode_gaps(self._ranks))
        return _decode_gaps(self._indices), locations

    def decode_columns(self) -> OwnColumns:
        indices, locations = self.decode_locations()
        scales = np.empty((2, len(indices)), np.float32)
        scales[0], scales[1] = self._square_sums, 1
        scales[1, self._valued] = self._mean_squares
        return OwnColumns(indices, scales, locations)


def _encode_gaps(values: Indices) -> NDArray[Any]:
    """Return the differences of the ascending values, in the smallest type."""
    gaps = np.diff(values, prepend=np.uint32(0))
    return gaps.astype(np.min_scalar_type(gaps.max(initial=0)))


def _decode_gaps(gaps: NDArray[Any]) -> Indices:
    return accumulate_values(gaps.astype(np.uint32))


def encode_statistics(space: FeatureSpace, limbs: Limbs, layout: ShardLayout) -> list[bytes]:
    """Return an update for the StatisticsSum of each shard. limbs includes the private ones."""

    def group_features(numbering: Numbering) -> list[tuple[Indices, Integers]]:
        return map_ranges(
            numbering, lambda _, features: _group_features(features, *layout), space.threads
        )

    def encode_update(shard: int) -> bytes:
        tables = []
        for numbering, sums, groups in zip(space.numberings, limbs, all_groups, strict=True):
            features = np.concatenate(
                [item[ends[shard] : ends[shard + 1]] for item, ends in groups]
            )
            ranks = find_feature_ranks(numbering, features)
            positions = layout.find_positions(features)
            tables.append(gather_table(sums, 0, sums.shape[1], ranks, positions))
        return encode_tables(*tables)

    all_groups = list(map(group_features, space.numberings))
    return space.threads.map_items(encode_update, range(layout.shard_count))


@compile_kernel()
def _group_features(
    features: Indices, shard_count: int, stripe_bits: int
) -> tuple[Indices, Integers]:
    """Return the features by shard, and each shard's offset."""
    divisor, offsets = np.uint32(shard_count), np.zeros(shard_count + 2, np.int64)
    for feature in features:
        offsets[np.uint32(feature >> stripe_bits) % divisor + 2] += 1
    for shard in range(shard_count):
        offsets[shard + 2] += offsets[shard + 1]
    grouped = np.empty_like(features)
    for feature in features:
        index = np.uint32(feature >> stripe_bits) % divisor + 1
        grouped[offsets[index]] = feature
        offsets[index] += 1
    return grouped, offsets
