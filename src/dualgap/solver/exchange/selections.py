"""A shard's model for the features of one worker: the messages, and the worker's copy.

A weight is a multiple of its weight_spacing, and a drift of its drift_spacing. A position without a
column has 0 for both and for its scale code. Each array is an encoded NarrowIntegers.
"""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple

import msgspec
import numpy as np

from dualgap.runtime.intrinsics import cast_to_bits
from dualgap.runtime.kernels import compile_inline_kernel, compile_kernel
from dualgap.solver.exchange.feature_sets import (
    Announcement,
    FeatureSet,
    SetChange,
    compare_sets,
    move_values,
)
from dualgap.solver.exchange.narrow_integers import (
    NO_INTEGERS,
    NarrowIntegers,
    decode_narrow_integers,
    narrow_integers,
    widen_integers,
)
from dualgap.solver.exchange.scale_codes import (
    add_code_changes,
    compute_weights,
    create_constants,
    find_constants,
    find_grid_index,
)
from dualgap.solver.kernels.arrays import Bytes, Floats
from dualgap.solver.parameters import ProximalParameters
from dualgap.storage.digests import Digest, compute_digest

# The digests of the parts MODEL and COLUMNS of a shard's state.
ModelKey = tuple[Digest, Digest]
_NO_CHANGE = SetChange(np.zeros(0, np.uint32), np.zeros(0, np.uint32))
_HASH_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


def compute_model_digest(keys: Iterable[Sequence[Digest]]) -> Digest:
    """keys has the ModelKey of each shard."""
    return compute_digest("".join(map("".join, keys)).encode())


class ChecksumError(ValueError):
    """The changes in a ModelSelection do not apply to the worker's known model."""


class ModelQuery(msgspec.Struct, frozen=True, array_like=True):
    """The worker has the known model for features.parent, or without a parent for features.

    A temporary set serves one scan, so it gets no drifts. A pass with a change_scale of 0
    needs_plain_drifts, which lack the momentum.
    """

    features: Announcement
    known: ModelKey | None = None
    needs_plain_drifts: bool = False


class _Arrays(NamedTuple):
    weights: NarrowIntegers
    drifts: NarrowIntegers
    scales: NarrowIntegers


class SelectedValues(msgspec.Struct, frozen=True, array_like=True):
    """The grid indices of the weights and of the drifts, and the scale codes."""

    weights: bytes = b""
    drifts: bytes = b""
    scales: bytes = b""

    def decode_arrays(self, count: int) -> _Arrays:
        """An omitted array is empty."""
        parts = self.weights, self.drifts, self.scales
        return _Arrays(
            *(decode_narrow_integers(item, count) if item else NO_INTEGERS for item in parts)
        )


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
    plain_drifts: bytes = b""

    def count_bytes(self) -> int:
        parts = filter(None, (self.values, self.changes))
        sizes = (len(item.weights) + len(item.drifts) + len(item.scales) for item in parts)
        return sum(sizes) + len(self.plain_drifts)


@dataclass(frozen=True, eq=False)
class SelectedModel:
    """A worker's copy, in about 4 bytes per feature. drifts is None for a temporary set."""

    key: ModelKey
    features: FeatureSet
    proximal: ProximalParameters
    scales: NarrowIntegers
    weights: NarrowIntegers
    drifts: NarrowIntegers | None
    plain_drifts: NarrowIntegers | None = None

    def compute_weights(self) -> Floats:
        return compute_weights(self.proximal, self.scales, self.weights)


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
        needs_plain_drifts: bool = False,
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
        self._known = known
        self.query = ModelQuery(announcement, known.key if known else None, needs_plain_drifts)

    def decode_reply(self, reply: ModelSelection) -> SelectedModel:
        model = self._decode_arrays(reply)
        if not reply.plain_drifts:
            return model
        drifts = decode_narrow_integers(reply.plain_drifts, self._features.feature_count)
        return replace(model, plain_drifts=drifts.convert_large(is_stored=True))

    def _decode_arrays(self, reply: ModelSelection) -> SelectedModel:
        if self._known and self._known.key == reply.key and not self._change:
            return self._known
        if reply.changes is not None:
            return self._apply_changes(reply, reply.changes)
        assert reply.values is not None
        weights, drifts, scales = reply.values.decode_arrays(self._features.feature_count)
        stored = drifts.convert_large(is_stored=True) if reply.values.drifts else None
        return SelectedModel(reply.key, self._features, reply.proximal, scales, weights, stored)

    def _apply_changes(self, reply: ModelSelection, changes: SelectedValues) -> SelectedModel:
        known, change = self._known, self._change or _NO_CHANGE
        assert known is not None and known.drifts is not None
        differences = changes.decode_arrays(self._features.feature_count)
        additions = (reply.values or SelectedValues()).decode_arrays(len(change.added))
        arrays = _Arrays(known.weights, NO_INTEGERS, known.scales), change, differences, additions
        scales, weights, hashes = _change_model(known.proximal, reply.proximal, *arrays)
        if compute_digest(hashes.data) != reply.checksum:
            raise ChecksumError(f"the changes from model {known.key} do not give {reply.key}")
        drifts = differences.drifts
        if not changes.drifts:
            values = change.move_values(known.drifts.widen_values())
            values[change.added] = additions.drifts.widen_values()
            drifts = narrow_integers(values)
        drifts = drifts.convert_large(is_stored=True)
        return SelectedModel(reply.key, self._features, reply.proximal, scales, weights, drifts)


@compile_kernel()
def _change_model(
    known_proximal: ProximalParameters,
    proximal: ProximalParameters,
    known: _Arrays,
    change: SetChange,
    differences: _Arrays,
    additions: _Arrays,
) -> tuple[NarrowIntegers, NarrowIntegers, Bytes]:
    """Return the scales, the weights and their hashes. As one call, this rarely needs the GIL."""
    scales, (removed, added) = known.scales, change
    if len(added) != len(additions.scales.small) or len(added) != len(additions.weights.small):
        raise ValueError("a reply lacks the values of the added features")
    if len(removed) + len(added) + len(differences.scales.small):
        codes = move_values(widen_integers(scales), removed, added)
        if len(differences.scales.small):
            add_code_changes(codes, widen_integers(differences.scales))
        for item, code in enumerate(widen_integers(additions.scales)):
            codes[added[item]] = code
        scales = narrow_integers(codes)
    weights = compute_weights(known_proximal, known.scales, known.weights)
    weights = move_values(weights.view(np.int64), removed, added).view(np.float64)
    table, hashes = create_constants(proximal, scales), np.empty(len(weights), np.uint8)
    indices, escape_count = widen_integers(differences.weights), 0
    if len(indices) == 0:
        indices = np.zeros(len(weights), np.int64)
    for item, value in enumerate(widen_integers(additions.weights)):
        indices[added[item]] = value  # Its known weight is 0.
    for index in range(len(weights)):
        row, escape_count = find_constants(scales.small[index], escape_count)
        indices[index] += find_grid_index(weights[index], table[row].inverse_spacing)
        hashes[index] = _hash_weight(indices[index] * table[row].weight_spacing)
    return scales, narrow_integers(indices), hashes


@compile_inline_kernel
def _hash_weight(weight: float) -> np.uint64:
    bits = np.uint64(cast_to_bits(weight + 0.0))
    return (bits ^ bits >> np.uint64(32)) * _HASH_MULTIPLIER >> np.uint64(56)


@compile_kernel()
def hash_weights(weights: Floats) -> Bytes:
    """Return a byte for each weight, which is 0 for a weight of 0."""
    hashes = np.empty(len(weights), np.uint8)
    for index in range(len(weights)):
        hashes[index] = _hash_weight(weights[index])
    return hashes
