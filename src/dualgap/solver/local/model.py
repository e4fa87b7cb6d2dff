"""Maps between the shards' payloads and a FeatureSpace: models arrive, and updates leave."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from dualgap.runtime.intrinsics import get_array_address, prefetch_address, prefetch_element
from dualgap.runtime.kernels import compile_inline_kernel, compile_kernel
from dualgap.solver.kernels.arrays import Buffer, Flags, Floats, Indices, Integers, Singles
from dualgap.solver.kernels.fixed_point import DUAL_LIMB_COUNT
from dualgap.solver.kernels.limb_tables import decode_tables, encode_tables, gather_table
from dualgap.solver.local.feature_space import FeatureSpace, ScanWeights, StoreWeights
from dualgap.solver.local.records import (
    MAX_SINGLE,
    SparseRecords,
    create_records,
    store_record,
)
from dualgap.solver.local.shard_features import OwnColumns, ShardFeatures
from dualgap.solver.local.square_sums import RecordSums, SquareSums
from dualgap.solver.method.columns import compute_column
from dualgap.solver.method.frequent_columns import (
    decode_features,
    encode_singles,
    select_columns,
    shift_drifts,
)
from dualgap.solver.method.model_payloads import (
    ShardModel,
    compute_weights,
    decode_model,
)
from dualgap.solver.problem import Problem

# S_kj is 0 for a feature whose rows have left the worker.
_MAX_SIGMA = 2.0**30
_LOOKAHEAD = 24
_PART_LENGTH = 2**18


class ModelPayloads(NamedTuple):
    """The first two parts of a shard's state."""

    model: Buffer
    columns: Buffer


class _OwnSums(NamedTuple):
    """S_kj of a column that is not special is shared[rank], or min_weight if that is larger."""

    shared: Singles
    min_weight: float
    special: RecordSums


class LocalModel:
    """The records of a space, which follow from the payloads alone. It outlives a job.

    pass_inputs identifies what the records were set from, until anything changes them.
    """

    def __init__(self, space: FeatureSpace, square_sums: SquareSums) -> None:
        self._space, self._square_sums = space, square_sums
        self._layout: tuple[int, ...] | None = None
        self._shards: dict[int, ShardFeatures] = {}
        self._frequent_features = b""
        # By shard: the indices in the list of the frequent features that the space has, and those.
        self._frequent: dict[int, tuple[Integers, OwnColumns]] = {}
        self._frequent_models: dict[int, ShardModel] = {}
        self.release_records()

    @property
    def records(self) -> SparseRecords:
        assert self._records is not None
        return self._records

    def release_records(self) -> None:
        self.pass_inputs: object = None
        self._records: SparseRecords | None = None
        self._record_payloads: tuple[ModelPayloads, ...] | None = None
        self._weights: tuple[tuple[ModelPayloads, ...], ScanWeights] | None = None

    def get_weights(self, problem: Problem, payloads: Sequence[ModelPayloads]) -> ScanWeights:
        def get_part(shard: int) -> tuple[Indices, Floats]:
            model = self._decode_model(shard, payloads[shard].model)
            indices, scales, locations = self._shards[shard].decode_columns()
            weights = model.weight_indices.take(indices)
            return locations.ranks, compute_weights(model._replace(weight_indices=weights), scales)

        def decode_weights(store_part: StoreWeights) -> list[bool]:
            shards = range(problem.shard_count)
            return threads.map_items(lambda shard: store_part(*get_part(shard)), shards)

        def copy_weights(store_part: StoreWeights) -> list[bool]:
            """A worker has usually set its records for a next pass, and they are in rank order."""
            records = self.records
            weights = (records.wide if records.is_wide else records.compact)["weight"][:-1]
            starts = range(0, len(weights), _PART_LENGTH)
            parts = (slice(start, min(len(weights), start + _PART_LENGTH)) for start in starts)
            return threads.map_items(lambda part: store_part(part, weights[part]), parts)

        self._update_columns(problem, payloads)
        if self._weights is None or self._weights[0] != tuple(payloads):
            self._weights, threads = None, self._space.threads
            visit = copy_weights if self._record_payloads == tuple(payloads) else decode_weights
            self._weights = tuple(payloads), self._space.collect_weights(visit)
        return self._weights[1]

    def apply_payloads(
        self,
        problem: Problem,
        payloads: Sequence[ModelPayloads],
        last_updates: Sequence[Buffer] | None,
        change_scale: float,
        thread_count: int,
    ) -> None:
        """Set every record for a pass on thread_count threads over the blocks of the square sums.

        last_updates are the worker's own in the model's step.
        """

        def apply_payload(shard: int) -> bool:
            own = self._shards[shard]
            model, changes = self._decode_model(shard, payloads[shard].model), np.zeros(0)
            if shard in self._frequent:
                indices = self._frequent[shard][1].indices.astype(np.int64)
                self._frequent_models[shard] = select_columns(model, indices)
            if last_updates and model.proximal.local_momentum:
                binary, valued = decode_tables(last_updates[shard])
                changes = np.zeros(own.column_count)
                changes[binary.indices] = binary.limbs[0]
                changes[valued.indices] += _combine_limbs(problem, valued.limbs)
            unit = change_scale * problem.scales.dual_unit
            return self._set_records(model, own.decode_columns(), changes, unit)

        space, shards = self._space, range(problem.shard_count)
        self._update_columns(problem, payloads)
        self.pass_inputs = self._weights = self._record_payloads = None
        self._is_spread: Flags = space.find_spread_features(thread_count)
        layout = space.numbering, space.slots, len(space.private_features)
        self._records = self._records or create_records(*layout, problem.l1 > 0)
        if not all(space.threads.map_items(apply_payload, shards)):
            self._records = None
            self._records = create_records(*layout, True)
            space.threads.map_items(apply_payload, shards)
        self.records.slot_sums.fill(0)
        self.records.private_sums.fill(0)
        self.records.private[0] = 0
        self._record_payloads = tuple(payloads)

    def select_frequent_features(
        self, problem: Problem, payloads: Sequence[ModelPayloads], content: bytes
    ) -> bool:
        """Return whether the last apply_payloads, if it is still valid, knew these features."""
        self._update_columns(problem, payloads)
        if content == self._frequent_features:
            return len(self._frequent_models) == len(self._frequent)
        features = decode_features(content)
        shards, self._frequent, self._frequent_models = problem.layout.find_shards(features), {}, {}
        for shard in np.unique(shards).tolist():
            listed = np.flatnonzero(shards == shard)
            indices, locations = self._space.locate_features(features[listed])
            self._frequent[shard] = listed[indices], self._shards[shard].select_columns(locations)
        self._frequent_features = content
        return False

    def shift_drifts(self, shifts: Floats) -> None:
        """After apply_payloads, set the frequent columns' records from shifted drifts alone."""
        self.pass_inputs = None
        for shard, (listed, columns) in self._frequent.items():
            model = shift_drifts(self._frequent_models[shard], columns.scales, shifts[listed])
            columns = columns._replace(indices=np.arange(len(listed), dtype=np.uint32))
            self._set_records(model, columns, np.zeros(0), 0.0)

    def encode_frequent_sums(self, problem: Problem) -> bytes:
        """Return WorkerReport.frequent_sums for the changes since apply_payloads."""
        (words, limb), slot_sums = self._merge_changes(), self.records.slot_sums
        sums = np.zeros((2, len(decode_features(self._frequent_features))))
        for listed, (_, scales, locations) in self._frequent.values():
            values = words[locations.ranks, limb].astype(np.float64)
            special, own_sums = locations.special_indices, self._square_sums
            values[special] += _combine_limbs(problem, slot_sums[locations.slots].T)
            square_sums = own_sums.shared[locations.ranks].clip(own_sums.min_weight).astype(float)
            square_sums[special] = own_sums.get_special_sums(locations, self._is_spread).features
            sums[0, listed] = values * problem.scales.dual_unit
            sums[1, listed] = np.minimum(1.0, square_sums / scales[0])
        return encode_singles(sums)

    def encode_updates(self) -> list[bytes]:
        """Encode the changes of the records since apply_payloads."""
        (words, limb), slot_sums = self._merge_changes(), self.records.slot_sums

        def encode_update(shard: int) -> bytes:
            indices, locations = self._shards[shard].decode_locations()
            return encode_tables(
                gather_table(words, limb, 1, locations.ranks, indices),
                gather_table(slot_sums, 0, 2, locations.slots, indices[locations.special_indices]),
            )

        return self._space.threads.map_items(encode_update, range(len(self._shards)))

    def _merge_changes(self) -> tuple[Integers, int]:
        """Move the private changes to the shared sums. Return those as rows, and their column."""
        space, records = self._space, self.records
        words = records.words.reshape(space.numbering.feature_count + 1, -1)
        limb = int(records.is_wide)
        _move_private_changes(records, space.private_ranks, space.private_slots, words[:, limb])
        return words, limb

    def _update_columns(self, problem: Problem, payloads: Sequence[ModelPayloads]) -> None:
        """A record without a column stays zero, so other columns need new records."""
        space = self._space
        space.update_numberings()
        layout = space.generation, problem.l1 > 0, *problem.layout
        if layout != self._layout or any(
            item.columns is not self._shards[shard].payload for shard, item in enumerate(payloads)
        ):
            self.release_records()
            self._layout, self._shards = None, {}
            self._frequent_features, self._frequent, self._frequent_models = b"", {}, {}
            shards = space.threads.map_items(
                lambda shard: ShardFeatures(space, problem, shard, payloads[shard].columns),
                range(problem.shard_count),
            )
            self._layout, self._shards = layout, dict(enumerate(shards))

    def _decode_model(self, shard: int, payload: Buffer) -> ShardModel:
        model, count = decode_model(payload), self._shards[shard].column_count
        if not len(model.weight_indices) == len(model.drift_indices) == count:
            raise ValueError(f"the model of shard {shard} is for other columns")
        return model

    def _set_records(
        self, model: ShardModel, columns: OwnColumns, changes: Floats, unit: float
    ) -> bool:
        """Return whether the records hold every weight exactly."""
        sums = self._square_sums
        special = sums.get_special_sums(columns.locations, self._is_spread)
        own_sums = _OwnSums(sums.shared, sums.min_weight, special)
        return _set_records(model, changes, unit, columns, own_sums, self.records)


def _combine_limbs(problem: Problem, limbs: Sequence[Integers] | Integers) -> Floats:
    """Return the valued part of a change of v, in units of dual_unit."""
    value_scale, fraction_scale = problem.scales.sparse
    changes: Floats = (limbs[0] + limbs[1] / max(1.0, fraction_scale)) / value_scale
    return changes


@compile_kernel(_nrt=False)
def _move_private_changes(
    records: SparseRecords, ranks: Indices, slots: Indices, changes: Integers
) -> None:
    """ranks and slots are by private number. changes has those of the shared records."""
    for number in range(1, len(ranks)):
        record = records.private[number]
        changes[ranks[number]] += record.change
        record.change = 0
        for limb in range(DUAL_LIMB_COUNT):
            records.slot_sums[slots[number], limb] += records.private_sums[number, limb]
            records.private_sums[number, limb] = 0


@compile_kernel(_nrt=False)
def _set_records(
    model: ShardModel,
    changes: Floats,
    dual_unit: float,
    columns: OwnColumns,
    sums: _OwnSums,
    records: SparseRecords,
) -> bool:
    """Return whether every weight is stored exactly. changes may be empty."""
    proximal, is_exact, special = model.proximal, True, 0
    (indices, scales, locations), wide, compact = columns, records.wide, records.compact
    ranks, special_indices = locations.ranks, locations.special_indices
    address = get_array_address(wide) if len(wide) else get_array_address(compact)
    record_size = wide.itemsize if len(wide) else compact.itemsize
    for item in range(len(indices)):
        upcoming, index = np.uint64(min(item + _LOOKAHEAD, len(indices) - 1)), indices[item]
        prefetch_address(address + record_size * ranks[upcoming], True)
        prefetch_element(sums.shared, ranks[upcoming])
        column = compute_column(proximal, scales[0, item], scales[1, item])
        square_sum = max(sums.min_weight, sums.shared[ranks[item]])
        is_special = special < len(special_indices) and special_indices[special] == item
        if is_special:
            square_sum = np.float32(min(MAX_SINGLE, sums.special.features[special]))
        sigma = proximal.sigma or min(_MAX_SIGMA, max(1.0, scales[0, item] / square_sum))
        weight = model.weight_indices[index] * column.weight_spacing
        change = changes[index] * dual_unit if len(changes) else 0.0
        gain = min(MAX_SINGLE, sigma / column.strength)
        threshold = min(MAX_SINGLE, column.l1 / column.strength) if column.l1 else 0.0
        slope = model.drift_indices[index] * column.drift_spacing - column.momentum * gain * change
        # A weight of 0 starts at the point within its threshold that is nearest to the end.
        offset = 0.0 if weight else min(threshold, max(-threshold, slope))
        slope, gain = column.gain_factor * (slope - offset), column.gain_factor * gain
        if is_special:
            total, number = sums.special.features[special], locations.private_numbers[special]
            if number:
                own_gain = gain * _compute_gain_factor(total, sums.special.private[special])
                terms = weight, threshold, slope, offset, own_gain
                store_record(records.private, compact, number, terms)
            own_gain = gain * _compute_gain_factor(total, sums.special.slots[special])
            terms = weight, threshold, slope, offset, own_gain
            store_record(records.slot_records, compact, locations.slots[special], terms)
            gain *= _compute_gain_factor(total, sums.special.shared[special])
            special += 1
        terms = weight, threshold, slope, offset, gain
        is_exact &= store_record(wide, compact, ranks[item], terms)
    return is_exact


@compile_inline_kernel
def _compute_gain_factor(feature_sum: float, record_sum: float) -> float:
    return min(_MAX_SIGMA, max(1.0, feature_sum / record_sum)) if record_sum > 0 else 1.0
