"""A shard's model for the features of one worker: the messages, and the worker's copy.

A weight is a multiple of its weight_spacing, and a drift of its drift_spacing. A position without a
column has 0 for both and for its scale code. Each array is an encoded NarrowIntegers.
"""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass

import msgspec
import numpy as np

from dualgap.runtime.intrinsics import cast_to_bits
from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.exchange.feature_sets import Announcement, FeatureSet, SetChange, compare_sets
from dualgap.solver.exchange.narrow_integers import (
    NarrowIntegers,
    decode_narrow_integers,
    narrow_integers,
)
from dualgap.solver.exchange.scale_codes import (
    add_code_changes,
    compute_grid_weights,
    create_constants,
    find_grid_indices,
)
from dualgap.solver.kernels.arrays import Bytes, Floats, Integers
from dualgap.solver.parameters import ProximalParameters
from dualgap.storage.digests import Digest, compute_digest

# The digests of the parts MODEL and COLUMNS of a shard's state.
ModelKey = tuple[Digest, Digest]
_HASH_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


def compute_model_digest(keys: Iterable[Sequence[Digest]]) -> Digest:
    """keys has the ModelKey of each shard."""
    return compute_digest("".join(map("".join, keys)).encode())


class ChecksumError(ValueError):
    """The changes in a ModelSelection do not apply to the worker's known model."""


class ModelQuery(msgspec.Struct, frozen=True, array_like=True):
    """The worker has the known model for features.parent, or without a parent for features.

    A temporary set serves one scan, so it gets no drifts.
    """

    features: Announcement
    known: ModelKey | None = None


class SelectedValues(msgspec.Struct, frozen=True, array_like=True):
    """The grid indices of the weights and of the drifts, and the scale codes."""

    weights: bytes = b""
    drifts: bytes = b""
    scales: bytes = b""


class ModelSelection(msgspec.Struct, frozen=True, array_like=True):
    """Without changes, values covers the whole set, and otherwise the positions that it adds.
    Both are None if the worker knows this model for the whole set.

    changes covers the whole set, and omits the arrays that equal the known ones. Its weights are
    less the grid indices nearest to the known weights, and its scales are from subtract_codes.
    checksum is the digest of hash_weights after those changes, so that no error can accumulate.
    """

    key: ModelKey
    proximal: ProximalParameters
    values: SelectedValues | None
    changes: SelectedValues | None = None
    checksum: Digest = ""

    def count_bytes(self) -> int:
        parts = filter(None, (self.values, self.changes))
        return sum(len(item.weights) + len(item.drifts) + len(item.scales) for item in parts)


@dataclass(frozen=True, eq=False)
class SelectedModel:
    """A worker's copy, in about 4 bytes per feature. drifts is None for a temporary set."""

    key: ModelKey
    features: FeatureSet
    proximal: ProximalParameters
    scales: NarrowIntegers
    weights: NarrowIntegers
    drifts: NarrowIntegers | None

    def compute_weights(self) -> Floats:
        table = create_constants(self.proximal, self.scales)
        return compute_grid_weights(table, self.scales.small, self.weights.widen_values())


class ModelPull:
    """One query and its reply. known is any model of the shard that has drifts.

    With sends_positions, the query does not depend on the server's cache.
    """

    def __init__(
        self,
        features: FeatureSet,
        known: SelectedModel | None,
        is_temporary: bool = False,
        sends_positions: bool = False,
    ) -> None:
        self._features, self._change = features, None
        announcement = features.announce_positions(is_temporary)
        if known and known.features.digest == features.digest:
            announcement = announcement if sends_positions else Announcement(features.digest)
        elif known and not sends_positions:
            change, changes = compare_sets(known.features, features)
            if 2 * len(change.added) <= features.feature_count:
                self._change, announcement = change, changes
            else:
                known = None
        else:
            known = None
        self._known, self.query = known, ModelQuery(announcement, known.key if known else None)

    def decode_reply(self, reply: ModelSelection) -> SelectedModel:
        if self._known and self._known.key == reply.key and not self._change:
            return self._known
        if reply.changes is not None:
            return self._apply_changes(reply, reply.changes)
        assert reply.values is not None
        values, count = reply.values, self._features.feature_count
        scales, weights = (
            decode_narrow_integers(item, count) for item in (values.scales, values.weights)
        )
        drifts = decode_narrow_integers(values.drifts, count) if values.drifts else None
        return SelectedModel(reply.key, self._features, reply.proximal, scales, weights, drifts)

    def _apply_changes(self, reply: ModelSelection, changes: SelectedValues) -> SelectedModel:
        known, count = self._known, self._features.feature_count
        assert known is not None and known.drifts is not None
        change, additions = self._change, reply.values or SelectedValues()

        def move_values(values: np.ndarray) -> np.ndarray:
            return change.move_values(values) if change else values

        def add_features(values: Integers, payload: bytes) -> NarrowIntegers:
            if change:
                values[change.added] = _decode_values(payload, change)
            return narrow_integers(values)

        scales, drifts = known.scales, known.drifts
        if change or changes.scales:
            codes = move_values(scales.widen_values())
            if changes.scales:
                code_changes = decode_narrow_integers(changes.scales, count)
                add_code_changes(codes, code_changes.widen_values())
            scales = add_features(codes, additions.scales)
        if changes.drifts:
            drifts = decode_narrow_integers(changes.drifts, count)
        elif change:
            drifts = add_features(move_values(drifts.widen_values()), additions.drifts)
        table = create_constants(reply.proximal, scales)
        indices = find_grid_indices(table, scales.small, move_values(known.compute_weights()))
        if changes.weights:
            indices += decode_narrow_integers(changes.weights, count).widen_values()
        weights = add_features(indices, additions.weights)
        hashes = hash_weights(compute_grid_weights(table, scales.small, indices))
        if compute_digest(hashes.data) != reply.checksum:
            raise ChecksumError(f"the changes from model {known.key} do not give {reply.key}")
        return SelectedModel(reply.key, self._features, reply.proximal, scales, weights, drifts)


def _decode_values(payload: bytes, change: SetChange) -> Integers:
    return decode_narrow_integers(payload, len(change.added)).widen_values()


@compile_kernel()
def hash_weights(weights: Floats) -> Bytes:
    """Return a byte for each weight, which is 0 for a weight of 0."""
    hashes = np.empty(len(weights), np.uint8)
    for index in range(len(weights)):
        bits = np.uint64(cast_to_bits(weights[index] + 0.0))
        hashes[index] = (bits ^ bits >> np.uint64(32)) * _HASH_MULTIPLIER >> np.uint64(56)
    return hashes
