"""A shard's model for the features of one worker: the messages, and the worker's copy.

A weight is a multiple of its weight_spacing, and a drift of its drift_spacing. A position without a
column has 0 for both and for its scale code.

A CodedSelection has these fields: the grid indices of the weights, those of the drifts unless the
worker needs none, and the results of subtract_scales unless it knows the scales.
For a temporary set, it has those of split_weights instead.
"""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace

import msgspec
import numpy as np

from dualgap.runtime.intrinsics import cast_to_bits, cast_to_float
from dualgap.runtime.kernels import compile_inline_kernel, compile_kernel
from dualgap.solver.exchange.coded_rows import CodedSelection
from dualgap.solver.exchange.feature_sets import (
    Announcement,
    FeatureSet,
    SetChange,
    compare_sets,
    move_values,
)
from dualgap.solver.exchange.narrow_integers import NarrowIntegers, narrow_integers, widen_integers
from dualgap.solver.exchange.scale_codes import (
    add_scale_changes,
    compute_spacing,
    compute_weights,
    find_grid_index,
)
from dualgap.solver.kernels.arrays import Bytes, Floats, Integers
from dualgap.solver.parameters import ProximalParameters
from dualgap.storage.digests import Digest, compute_digest

# The digests of the parts MODEL and COLUMNS of a shard's state.
ModelKey = tuple[Digest, Digest]
_NO_CHANGE = SetChange(np.zeros(0, np.uint32), np.zeros(0, np.uint32))
_NO_FIELDS = np.zeros((3, 0), np.int64)
_NO_INTEGERS = NarrowIntegers(np.zeros(0, np.int8), np.zeros(0, np.int64))
_HASH_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


def compute_model_digest(keys: Iterable[Sequence[Digest]]) -> Digest:
    """keys has the ModelKey of each shard."""
    return compute_digest("".join(map("".join, keys)).encode())


class ChecksumError(ValueError):
    """The changes in a ModelSelection do not apply to the worker's known model."""


class ModelQuery(msgspec.Struct, frozen=True, array_like=True):
    """The worker has the known model for features.parent, or without a parent for features.

    A temporary set serves one scan, so it gets only weights. A pass with a change_scale of 0
    needs_plain_drifts, which lack the momentum.
    """

    features: Announcement
    known: ModelKey | None = None
    needs_plain_drifts: bool = False


class ModelSelection(msgspec.Struct, frozen=True, array_like=True):
    """Without changes, values covers the whole set, and otherwise the positions that it adds.
    Both are None if the worker knows this model for the whole set.

    changes covers the whole set, and has no field if the worker knows this model. Its weights are
    from subtract_weights. values is relative to weights and scale codes of 0.
    checksum is the digest of hash_weights after those changes, so that no error can accumulate.
    """

    key: ModelKey
    proximal: ProximalParameters
    values: CodedSelection | None
    changes: CodedSelection | None = None
    checksum: Digest = ""
    plain_drifts: CodedSelection | None = None

    def count_bytes(self) -> int:
        parts = filter(None, (self.values, self.changes, self.plain_drifts))
        return sum(item.count_bytes() for item in parts)


@dataclass(frozen=True, eq=False)
class SelectedModel:
    """A worker's copy, in about 4 bytes per feature.

    That of a temporary set has only coded_weights, which the threads of its scan decode.
    """

    key: ModelKey
    features: FeatureSet
    proximal: ProximalParameters
    scales: NarrowIntegers = _NO_INTEGERS
    weights: NarrowIntegers = _NO_INTEGERS
    drifts: NarrowIntegers | None = None
    plain_drifts: NarrowIntegers | None = None
    coded_weights: CodedSelection | None = None

    def compute_weights(self) -> Floats:
        if self.coded_weights is not None:
            return _join_weights(self.coded_weights.decode_fields(self.features.feature_count))
        return compute_weights(self.proximal, self.scales.widen_values(), self.weights)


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
        (drifts,) = reply.plain_drifts.decode_fields(self._features.feature_count)
        return replace(model, plain_drifts=_store_drifts(drifts))

    def _decode_arrays(self, reply: ModelSelection) -> SelectedModel:
        if self._known and self._known.key == reply.key and not self._change:
            return self._known
        if reply.changes is not None:
            return self._apply_changes(reply, reply.changes)
        assert reply.values is not None
        if self.query.features.is_temporary:
            return SelectedModel(
                reply.key, self._features, reply.proximal, coded_weights=reply.values
            )
        fields = reply.values.decode_fields(self._features.feature_count)
        scales = narrow_integers(_decode_scales(fields[2:]))
        weights, drifts = narrow_integers(fields[0]), _store_drifts(fields[1])
        return SelectedModel(reply.key, self._features, reply.proximal, scales, weights, drifts)

    def _apply_changes(self, reply: ModelSelection, changes: CodedSelection) -> SelectedModel:
        known, change = self._known, self._change or _NO_CHANGE
        assert known is not None and known.drifts is not None
        fields = changes.decode_fields(self._features.feature_count)
        added = reply.values.decode_fields(len(change.added)) if reply.values else _NO_FIELDS
        if added.shape[1] != len(change.added):
            raise ValueError("a reply lacks the values of the added features")
        arrays = known.scales, known.weights, change, fields, added
        scales, weights, hashes = _change_model(known.proximal, reply.proximal, *arrays)
        if compute_digest(hashes.data) != reply.checksum:
            raise ChecksumError(f"the changes from model {known.key} do not give {reply.key}")
        drifts = fields[1] if len(fields) else change.move_values(known.drifts.widen_values())
        if not len(fields):
            drifts[change.added] = added[1]
        stored = _store_drifts(drifts)
        return SelectedModel(reply.key, self._features, reply.proximal, scales, weights, stored)


def split_weights(weights: Floats, indices: Integers) -> tuple[Integers, Integers]:
    """Return the grid indices, and what their bits as floats lack of those of the weights.

    That is the exponent of a spacing, which is shorter than the scales of a frequent column.
    """
    return indices, weights.view(np.int64) - indices.astype(np.float64).view(np.int64)


@compile_kernel()
def _join_weights(fields: Integers) -> Floats:
    weights = np.empty(fields.shape[1])
    for index in range(len(weights)):
        weights[index] = cast_to_float(cast_to_bits(float(fields[0, index])) + fields[1, index])
    return weights


def _store_drifts(drifts: Integers) -> NarrowIntegers:
    return narrow_integers(drifts).convert_large(is_stored=True)


@compile_kernel()
def _decode_scales(changes: Integers) -> Integers:
    codes = np.zeros(changes.shape[1], np.int64)
    add_scale_changes(codes, changes)
    return codes


@compile_kernel()
def _change_model(
    known_proximal: ProximalParameters,
    proximal: ProximalParameters,
    scales: NarrowIntegers,
    known_weights: NarrowIntegers,
    change: SetChange,
    fields: Integers,
    added_fields: Integers,
) -> tuple[NarrowIntegers, NarrowIntegers, Bytes]:
    """Return the scales, the weights and their hashes. As one call, this rarely needs the GIL."""
    (removed, added), codes = change, widen_integers(scales)
    weights = compute_weights(known_proximal, codes, known_weights)
    weights = move_values(weights.view(np.int64), removed, added).view(np.float64)
    codes, hashes = move_values(codes, removed, added), np.empty(len(weights), np.uint8)
    indices = fields[0] if len(fields) else np.zeros(len(weights), np.int64)
    if len(fields) > 2:
        add_scale_changes(codes, fields[2:])
    for item, code in enumerate(_decode_scales(added_fields[2:])):
        codes[added[item]], indices[added[item]] = code, added_fields[0, item]
    if len(fields) > 2 or len(removed) + len(added):
        scales = narrow_integers(codes)
    for index in range(len(weights)):
        spacing = compute_spacing(proximal, codes[index])
        indices[index] += find_grid_index(weights[index], spacing)
        hashes[index] = _hash_weight(indices[index] * spacing)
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
