"""The records of a FeatureSpace, between the shards' models and the worker's updates."""

from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

from dualgap.runtime.intrinsics import get_array_address, prefetch_address, prefetch_element
from dualgap.runtime.kernels import compile_inline_kernel, compile_kernel
from dualgap.solver.exchange.feature_sets import FeatureSet, compare_sets
from dualgap.solver.exchange.narrow_integers import (
    ESCAPE,
    NarrowIntegers,
    narrow_integers,
    widen_integers,
)
from dualgap.solver.exchange.scale_codes import SHORT_CODE_COUNT, create_constants, find_constants
from dualgap.solver.exchange.selections import ModelKey, SelectedModel
from dualgap.solver.exchange.updates import ShardUpdate, decode_changes, encode_changes
from dualgap.solver.kernels.arrays import Flags, Floats, Indices, Integers, Records, Singles
from dualgap.solver.kernels.codecs import decode_indices
from dualgap.solver.kernels.fixed_point import DUAL_LIMB_COUNT
from dualgap.solver.local.feature_space import FeatureSpace, Locations, ScanWeights, StoreWeights
from dualgap.solver.local.records import (
    MAX_SINGLE,
    SparseRecords,
    create_records,
    store_alias,
    store_record,
)
from dualgap.solver.local.shard_features import (
    SCAN_THREAD_FEATURE_COUNT,
    ListedFeatures,
    ShardFeatures,
    divide_features,
    map_shards,
)
from dualgap.solver.local.square_sums import RecordSums, SquareSums
from dualgap.solver.method.columns import convert_to_grid
from dualgap.solver.method.frequent_columns import decode_features, encode_singles
from dualgap.solver.parameters import ProximalParameters
from dualgap.solver.problem import Problem

# S_kj is 0 for a feature whose rows have left the worker.
_MAX_SIGMA = 2.0**30
_LOOKAHEAD = 24
_PART_LENGTH = 2**18


class _OwnSums(NamedTuple):
    """S_kj of a column that is not special is shared[rank], or min_weight if that is larger."""

    shared: Singles
    min_weight: float
    special: RecordSums
    is_spread: Flags


class _ShardValues(NamedTuple):
    """Those of a SelectedModel. changes are those of v in the last step, or empty."""

    proximal: ProximalParameters
    scales: NarrowIntegers
    weights: NarrowIntegers
    drifts: NarrowIntegers
    changes: Floats = np.zeros(0)


class LocalModel:
    """It outlives a job. A model must be for the set that list_feature_sets gives for its shard."""

    def __init__(self, space: FeatureSpace, square_sums: SquareSums) -> None:
        self._space, self._square_sums = space, square_sums
        self._layout: tuple[int, ...] | None = None
        self._shards: list[ShardFeatures] = []
        self._frequent: tuple[object, ListedFeatures, Integers] | None = None
        self.release_records()

    @property
    def records(self) -> SparseRecords:
        assert self._records is not None
        return self._records

    def release_records(self) -> None:
        self._records: SparseRecords | None = None
        # By shard, the model whose weights the records have.
        self._record_keys: dict[int, ModelKey] = {}
        self._weights: tuple[list[ModelKey], ScanWeights] | None = None
        self._pass_inputs: object = None
        self._shard_inputs: dict[int, object] = {}

    def start_pass(self) -> None:
        """The pass changes the records, which apply_models must have set for every shard."""
        if len(self._record_keys) < len(self._shards):
            raise ValueError(f"only {len(self._record_keys)} shards have a model for their set")
        self._pass_inputs = None

    def list_feature_sets(self, problem: Problem) -> list[FeatureSet]:
        space = self._space
        space.update_numberings()
        if self._layout != (layout := (space.generation, *problem.layout)):
            self.release_records()
            self._layout, self._frequent = None, None
            self._shards, self._shard_layout = (
                divide_features(space, problem.layout),
                problem.layout,
            )
            self._layout = layout
        return [shard.features for shard in self._shards]

    def get_weights(self, problem: Problem, models: Sequence[SelectedModel]) -> ScanWeights:
        def decode_weights(store_part: StoreWeights) -> list[bool]:
            def store_shard(shard: int) -> bool:
                return store_part(self._shards[shard].list_ranks(), models[shard].compute_weights())

            return map_shards(
                self._space, problem.layout, store_shard, None, SCAN_THREAD_FEATURE_COUNT
            )

        def copy_weights(store_part: StoreWeights) -> list[bool]:
            """A worker has usually set its records for a next pass, and they are in rank order."""
            records = self.records
            weights = (records.wide if records.is_wide else records.compact)["weight"][:-1]
            starts = range(0, len(weights), _PART_LENGTH)
            parts = (slice(start, min(len(weights), start + _PART_LENGTH)) for start in starts)
            return threads.map_items(lambda part: store_part(part, weights[part]), parts)

        if not all(self._select_current_models(problem, models)):
            raise ValueError("a shard's model is not for its current feature set")
        keys, threads = [model.key for model in models], self._space.threads
        if self._weights is None or self._weights[0] != keys:
            self._weights = None
            visit = copy_weights if self._record_keys == dict(enumerate(keys)) else decode_weights
            self._weights = keys, self._space.collect_weights(visit)
        return self._weights[1]

    def apply_models(
        self,
        problem: Problem,
        models: Sequence[SelectedModel | None],
        last_updates: Sequence[ShardUpdate] | None,
        change_scale: float,
        thread_count: int,
        selection: object,
    ) -> None:
        """Set the records for a pass on thread_count threads over selection, the blocks of the
        square sums. Skip the shards that lack a model for their set, or have these inputs already.

        last_updates are the worker's own in the model's step.
        """

        def apply_model(shard: int) -> bool:
            model, features = models[shard], self._shards[shard]
            assert model is not None and model.drifts is not None
            drifts = model.drifts
            if model.proximal.local_momentum and not change_scale:
                # Without plain drifts, omitting them costs less than a momentum that remains.
                drifts = model.plain_drifts or narrow_integers(
                    np.zeros(len(drifts.small), np.int64)
                )
            values = _ShardValues(
                model.proximal, model.scales, model.weights, drifts.convert_large()
            )
            if last_updates and model.proximal.local_momentum:
                changes = _decode_last_changes(problem, last_updates[shard], features)
                changes *= change_scale * problem.scales.dual_unit
                values = values._replace(changes=changes)
            return self._set_records(values, features.list_locations())

        space, models = self._space, self._select_current_models(problem, models)
        layout = space.numbering, space.slots, len(space.private_features)
        if self._pass_inputs != (pass_inputs := (problem, selection, change_scale)):
            if self._records is None or self._has_l1 != (problem.l1 > 0):
                self.release_records()
                self._has_l1: bool = problem.l1 > 0
                self._records = create_records(*layout, self._has_l1, space.record_memory)
            self._is_spread: Flags = space.find_spread_features(thread_count)
            self.records.slot_sums.fill(0)
            self.records.private_sums.fill(0)
            self._pass_inputs, self._shard_inputs, self._record_keys = pass_inputs, {}, {}
        inputs = {
            shard: (model.key, last_updates[shard] if last_updates else None)
            for shard, model in enumerate(models)
            if model is not None
        }
        if shards := [key for key, item in inputs.items() if item != self._shard_inputs.get(key)]:
            self._weights = None
            if not all(map_shards(space, problem.layout, apply_model, shards)):
                self.release_records()
                self._records = create_records(*layout, True, space.record_memory)
                self._pass_inputs = pass_inputs
                map_shards(space, problem.layout, apply_model, inputs)
            self.records.private[0] = 0
            self._shard_inputs.update(inputs)
            self._record_keys.update((shard, key) for shard, (key, _) in inputs.items())

    def shift_drifts(
        self, problem: Problem, models: Sequence[SelectedModel], features: bytes, shifts: Floats
    ) -> None:
        """After apply_models, set the records of the frequent features from shifted drifts alone.

        shifts is in units of v.
        """
        self._pass_inputs = None
        listed, scales = self._find_frequent_columns(problem, models, features)
        constants = create_constants(models[0].proximal, scales)
        weights = listed.take_values([model.weights for model in models])
        drifts = listed.take_values([model.drifts for model in models if model.drifts])
        _shift_drifts(constants[SHORT_CODE_COUNT:], shifts[listed.indices], drifts)
        indices = narrow_integers(weights), narrow_integers(drifts)
        values = _ShardValues(models[0].proximal, scales, *indices)
        self._set_records(values, listed.locations)

    def encode_frequent_sums(
        self, problem: Problem, models: Sequence[SelectedModel], features: bytes
    ) -> bytes:
        """Return WorkerReport.frequent_sums for the changes since apply_models."""
        (words, limb), own_sums = self._merge_changes(), self._square_sums
        listed, scales = self._find_frequent_columns(problem, models, features)
        constants = create_constants(models[0].proximal, scales)
        ranks, special = listed.locations.ranks, listed.locations.special_indices
        changes = words[ranks, limb].astype(np.float64)
        changes[special] += _combine_limbs(
            problem, self.records.slot_sums[listed.locations.slots].T
        )
        square_sums = own_sums.shared[ranks].clip(own_sums.min_weight).astype(float)
        square_sums[special] = own_sums.get_special_sums(listed.locations).features
        sums, totals = np.zeros((2, len(features) // 4)), constants["square_sum"][SHORT_CODE_COUNT:]
        sums[0, listed.indices] = changes * problem.scales.dual_unit
        sums[1, listed.indices] = np.minimum(1.0, square_sums / totals)
        return encode_singles(sums)

    def encode_updates(self, is_cancelled: Callable[[], bool]) -> list[ShardUpdate]:
        """Encode the changes of the records since apply_models."""
        (words, limb), slot_sums = self._merge_changes(), self.records.slot_sums

        def encode_update(index: int) -> ShardUpdate:
            if is_cancelled():
                return ShardUpdate(b"")
            shard = self._shards[index]
            binary = _gather_limb(words, limb, shard.list_ranks())
            valued = [
                _gather_limb(slot_sums, i, shard.valued_slots) for i in range(DUAL_LIMB_COUNT)
            ]
            return ShardUpdate(encode_changes(binary, valued), shard.features)

        return map_shards(self._space, self._shard_layout, encode_update)

    def _select_current_models(
        self, problem: Problem, models: Sequence[SelectedModel | None]
    ) -> list[SelectedModel | None]:
        pairs = zip(self.list_feature_sets(problem), models, strict=True)
        return [
            item if item and item.features.digest == own.digest else None for own, item in pairs
        ]

    def _find_frequent_columns(
        self, problem: Problem, models: Sequence[SelectedModel], features: bytes
    ) -> tuple[ListedFeatures, NarrowIntegers]:
        """All scale codes are large, so that each has its own row of constants."""
        inputs = features, [model.key[1] for model in models]
        if self._frequent is None or self._frequent[0] != inputs:
            arguments = self._space, problem.layout, self._shards, decode_features(features)
            listed = ListedFeatures(*arguments)
            self._frequent = inputs, listed, listed.take_values([item.scales for item in models])
        _, listed, codes = self._frequent
        return listed, NarrowIntegers(np.full(len(codes), ESCAPE, np.int8), codes)

    def _merge_changes(self) -> tuple[Integers, int]:
        """Move the private changes to the shared sums. Return those as rows, and their column."""
        space, records = self._space, self.records
        words = records.words.reshape(space.numbering.feature_count + 1, -1)
        limb = int(records.is_wide)
        _move_private_changes(records, space.private_ranks, space.private_slots, words, limb)
        return words, limb

    def _set_records(self, values: _ShardValues, locations: Locations) -> bool:
        """Return whether the records hold every weight exactly."""
        sums = self._square_sums
        special = sums.get_special_sums(locations)
        own_sums = _OwnSums(sums.shared, sums.min_weight, special, self._is_spread)
        return _set_records(values, locations, own_sums, self.records)


def _decode_last_changes(problem: Problem, update: ShardUpdate, shard: ShardFeatures) -> Floats:
    """Return the changes of v in the order of the shard's current set, in units of dual_unit."""
    (binary, *valued), features = decode_changes(update.payload), update.features
    assert features is not None
    changes, is_current = binary.astype(np.float64), features.digest == shard.features.digest
    if valued:
        indices = shard.valued_indices if is_current else decode_indices(features.valued)
        changes[indices] += _combine_limbs(problem, valued)
    return changes if is_current else compare_sets(features, shard.features)[0].move_values(changes)


def _combine_limbs(problem: Problem, limbs: Sequence[Integers] | Integers) -> Floats:
    """Return the valued part of a change of v, in units of dual_unit."""
    value_scale, fraction_scale = problem.scales.sparse
    changes: Floats = (limbs[0] + limbs[1] / max(1.0, fraction_scale)) / value_scale
    return changes


@compile_kernel()
def _gather_limb(source: Integers, limb: int, ranks: Indices) -> Integers:
    values = np.empty(len(ranks), np.int64)
    for index in range(len(ranks)):
        upcoming = ranks[np.uint64(min(index + 4 * _LOOKAHEAD, len(ranks) - 1))]
        prefetch_element(source, source.shape[1] * np.int64(upcoming))
        values[index] = source[ranks[index], np.uint64(limb)]
    return values


@compile_kernel(_nrt=False)
def _move_private_changes(
    records: SparseRecords, ranks: Indices, slots: Indices, words: Integers, column: int
) -> None:
    """ranks and slots are by private number. That column of words has the shared changes."""
    for number in range(1, len(ranks)):
        record = records.private[number]
        words[ranks[number], column] += record.change
        record.change = 0
        for limb in range(DUAL_LIMB_COUNT):
            records.slot_sums[slots[number], limb] += records.private_sums[number, limb]
            records.private_sums[number, limb] = 0


@compile_kernel(_nrt=False)
def _shift_drifts(constants: Records, shifts: Floats, indices: Integers) -> None:
    for item, column in enumerate(constants):
        indices[item] += convert_to_grid(
            shifts[item] * column.inverse_strength, column.drift_spacing
        )


@compile_kernel(fastmath=False)
def _set_records(
    values: _ShardValues, locations: Locations, sums: _OwnSums, records: SparseRecords
) -> bool:
    """Return whether every weight is stored exactly."""
    constants = create_constants(values.proximal, values.scales)
    weights, drifts = widen_integers(values.weights), widen_integers(values.drifts)
    return _store_records(values, constants, weights, drifts, locations, sums, records)


# Without NaN, min and max are single instructions.
@compile_kernel(_nrt=False, fastmath={"nnan", "nsz"})
def _store_records(
    values: _ShardValues,
    constants: Records,
    weight_indices: Integers,
    drift_indices: Integers,
    locations: Locations,
    sums: _OwnSums,
    records: SparseRecords,
) -> bool:
    is_exact, special, escape_count = True, 0, 0
    wide, compact, changes = records.wide, records.compact, values.changes
    ranks, special_indices = locations.ranks, locations.special_indices
    address = get_array_address(wide) if len(wide) else get_array_address(compact)
    record_size = wide.itemsize if len(wide) else compact.itemsize
    for item in range(len(ranks)):
        upcoming = ranks[np.uint64(min(item + _LOOKAHEAD, len(ranks) - 1))]
        prefetch_address(address + record_size * upcoming, True)
        prefetch_element(sums.shared, upcoming)
        row, escape_count = find_constants(values.scales.small[item], escape_count)
        column, square_sum = constants[row], max(sums.min_weight, sums.shared[ranks[item]])
        is_special = special < len(special_indices) and special_indices[special] == item
        if is_special:
            square_sum = np.float32(min(MAX_SINGLE, sums.special.features[special]))
        sigma = values.proximal.sigma or min(_MAX_SIGMA, max(1.0, column.square_sum / square_sum))
        weight = weight_indices[item] * column.weight_spacing
        change = changes[item] if len(changes) else 0.0
        gain, threshold = (
            min(MAX_SINGLE, sigma * column.inverse_strength),
            min(MAX_SINGLE, column.threshold),
        )
        slope = drift_indices[item] * column.drift_spacing - column.momentum * gain * change
        # A weight of 0 starts at the point within its threshold that is nearest to the end.
        offset = min(threshold, max(-threshold, slope)) * (weight == 0)
        slope, gain = column.gain_factor * (slope - offset), column.gain_factor * gain
        alias = 0
        if is_special:
            total, number = sums.special.features[special], locations.private_numbers[special]
            if number:
                terms = weight, threshold, slope, offset, gain
                store_record(records.private, compact, number, terms)
                alias = np.int64(number) * sums.is_spread[number]
            own_gain = gain * _compute_gain_factor(total, sums.special.slots[special])
            terms = weight, threshold, slope, offset, own_gain
            store_record(records.slot_records, compact, locations.slots[special], terms)
            store_alias(records.slot_records, compact, locations.slots[special], alias)
            gain *= _compute_gain_factor(total, sums.special.shared[special])
            special += 1
        terms = weight, threshold, slope, offset, gain
        is_exact &= store_record(wide, compact, ranks[item], terms)
        store_alias(wide, compact, ranks[item], alias)
    return is_exact


@compile_inline_kernel
def _compute_gain_factor(feature_sum: float, record_sum: float) -> float:
    return min(_MAX_SIGMA, max(1.0, feature_sum / record_sum)) if record_sum > 0 else 1.0
