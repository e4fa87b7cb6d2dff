"""Maps between a worker's feature numbers and the shards: models arrive, and updates leave."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from dualgap.runtime.intrinsics import prefetch_element
from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.kernels.arrays import (
    Buffer,
    Floats,
    Indices,
    Integers,
    Records,
    Singles,
    Words,
    allocate_aligned,
)
from dualgap.solver.kernels.fixed_point import BINARY_LIMB_COUNT, VALUED_LIMB_COUNT
from dualgap.solver.kernels.limb_tables import (
    decode_tables,
    encode_tables,
    find_ranks,
    gather_table,
)
from dualgap.solver.kernels.numbering import MISSING, FeatureNumbering
from dualgap.solver.local.coordinate_pass import RECORD_TYPE
from dualgap.solver.local.matrix import LocalMatrix
from dualgap.solver.local.scans import SparseSums
from dualgap.solver.method.columns import compute_column
from dualgap.solver.method.frequent_columns import (
    count_frequent_columns,
    encode_singles,
    find_frequent_ranks,
    select_columns,
    shift_drifts,
)
from dualgap.solver.method.model_payloads import ShardModel, decode_columns, decode_model
from dualgap.solver.problem import Problem

_LOOKAHEAD = 24
# S_kj is 0 for a feature whose rows have left the worker.
_MIN_FRACTION = 2.0**-30
_MAX_SINGLE = 1e37
# Pages beyond the last record are not touched, and take no memory.
_RECORD_HEADROOM = 2


class ModelPayloads(NamedTuple):
    """The first two parts of a shard's state."""

    model: Buffer
    columns: Buffer


class ShardLists:
    """For each shard, the ascending positions of the sparse features, and their numbers."""

    def __init__(self, matrix: LocalMatrix, numbering: FeatureNumbering, shard_count: int) -> None:
        self.count = self._dense_count = len(matrix.dense_features)
        self.positions: list[Indices] = [np.zeros(0, np.uint32)] * shard_count
        self.numbers = list(self.positions)
        self._threads, self._numbering = matrix.threads, numbering
        self._verified_arrays: list[Indices] = []

    def add_new_features(self) -> None:
        def merge_keys(shard: int) -> None:
            added = np.concatenate([keys[ends[shard] : ends[shard + 1]] for keys, ends in groups])
            added.sort()
            merged = _merge_keys(self.positions[shard], self.numbers[shard], added)
            self.positions[shard], self.numbers[shard] = merged

        features, shard_count = self._numbering.get_features(), len(self.positions)
        if self.count < len(features):
            starts = np.linspace(self.count, len(features), self._threads.count + 1, dtype=int)
            groups = self._threads.map_items(
                lambda part: _group_keys(features, starts[part], starts[part + 1], shard_count),
                range(self._threads.count),
            )
            self._threads.map_items(merge_keys, range(shard_count))
            self.count = len(features)

    def matches_numbering(self) -> bool:
        """Tell whether each sparse feature has one number, and one entry in its own shard.

        The arrays are only ever replaced, so those that have matched are not read again.
        """
        features, shard_count = self._numbering.get_features(), len(self.positions)

        def matches_shard(shard: int) -> bool:
            positions = self.positions[shard]
            is_equal = features.take(self.numbers[shard]) == positions * shard_count + shard
            return bool(is_equal.all() and (positions[1:] > positions[:-1]).all())

        arrays = self.positions + self.numbers
        if list(map(id, arrays)) != list(map(id, self._verified_arrays)):
            if not all(self._threads.map_items(matches_shard, range(shard_count))):
                return False
            self._verified_arrays = arrays
        return self._dense_count + sum(map(len, self.numbers)) == len(features)


class _FrequentColumns(NamedTuple):
    """A shard's frequent columns that the worker has. indices are their elements in a feedback
    vector, and slot_indices those of the slots."""

    indices: Integers
    numbers: Indices
    ranks: Integers
    scales: Singles
    slot_indices: Integers
    slots: Indices


class _Columns(NamedTuple):
    """A shard's columns, as of payload. The ranks follow the order of the ShardLists."""

    payload: Buffer
    column_count: int
    ranks: Indices
    slot_ranks: Indices
    scales: Singles
    frequent: _FrequentColumns


class LocalModel:
    """The records of a matrix, which follow from the payloads alone. It outlives a job.

    pass_inputs identifies what the records were set from, until anything changes them.
    """

    def __init__(self, matrix: LocalMatrix, shard_count: int) -> None:
        self.records: Records = np.zeros(0, RECORD_TYPE)
        self._matrix = matrix
        self._touched_count = 0
        self.divide_features(shard_count)

    def divide_features(self, shard_count: int) -> None:
        self.shard_count = shard_count
        self._lists = ShardLists(self._matrix, self._matrix.numbering, shard_count)
        self._slots = ShardLists(self._matrix, self._matrix.slots, shard_count)
        self._clear_caches()

    def _clear_caches(self) -> None:
        self.pass_inputs: object = None
        self._columns: dict[int, _Columns] = {}
        self._applied: tuple[object, ...] = ()
        self._frequent_models: dict[int, ShardModel] = {}

    def get_weights(self, problem: Problem, payloads: Sequence[ModelPayloads]) -> Floats:
        """Return the sparse_weights of a Scan."""
        self.add_new_features()
        if self._applied != tuple(payloads):
            self.apply_payloads(problem, payloads, np.zeros(0), None)
        return self.records.view(np.float64).reshape(-1, 4)

    def reserve_records(self) -> None:
        """Touching new pages can take a second per GB, so a load does it ahead of any round."""
        count, threads = self._matrix.numbering.count, self._matrix.threads
        if len(self.records) < count:
            self.records = self.records[:0].copy()
            self.records = allocate_aligned((_RECORD_HEADROOM * count,), RECORD_TYPE)
            self._applied, self.pass_inputs, self._touched_count = (), None, 0
        if self._touched_count < count:
            words = self.records.view(np.int64).reshape(-1, 4)[self._touched_count : count]
            threads.map_items(_clear_limbs, np.array_split(words, threads.count))
            self._touched_count = count

    def clear_sums(self) -> SparseSums:
        """Return zero sums, which occupy all of the records except for the weights."""
        self.pass_inputs = None
        self.reserve_records()
        words = self.records.view(np.int64).reshape(-1, 4)[: self._matrix.numbering.count]
        self._matrix.threads.map_items(
            _clear_limbs, np.array_split(words, self._matrix.threads.count)
        )
        return SparseSums(words, np.zeros((self._matrix.slots.count, VALUED_LIMB_COUNT), np.int64))

    def apply_payloads(
        self,
        problem: Problem,
        payloads: Sequence[ModelPayloads],
        square_sums: Floats,
        last_updates: Sequence[Buffer] | None,
        change_scale: float = 1.0,
    ) -> None:
        """Set every record for a pass.

        square_sums has S_kj by number. last_updates are the worker's own in the model's step.
        """

        def apply_payload(shard: int) -> None:
            columns = self._get_columns(problem, shard, payloads[shard].columns)
            model = decode_model(payloads[shard].model)
            if not len(model.weight_indices) == len(model.drift_indices) == columns.column_count:
                raise ValueError(f"the model of shard {shard} is for other columns")
            self._frequent_models[shard] = select_columns(model, columns.frequent.ranks)
            changes = np.zeros(columns.column_count)
            if last_updates and model.proximal.local_momentum:
                binary, valued = decode_tables(last_updates[shard])
                changes[binary.indices] = binary.limbs[0]
                changes[valued.indices] += _combine_limbs(problem, valued.limbs)
            arrays = self._lists.numbers[shard], columns.ranks, columns.scales, square_sums
            unit = change_scale * problem.scales.dual_unit
            _set_records(model, *arrays, changes, unit, self.records)

        self._applied, self.pass_inputs = (), None
        self.reserve_records()
        self.add_new_features()
        self._matrix.threads.map_items(apply_payload, range(self.shard_count))
        self._applied = tuple(payloads)

    def shift_drifts(self, shifts: Floats, square_sums: Floats) -> None:
        """After apply_payloads, set the frequent columns' records from shifted drifts alone."""
        self.pass_inputs = None
        for shard, columns in self._columns.items():
            indices, numbers, _, scales, _, _ = columns.frequent
            model = shift_drifts(self._frequent_models[shard], scales, shifts[indices])
            ranks, changes = np.arange(len(numbers), dtype=np.uint32), np.zeros(len(numbers))
            _set_records(model, numbers, ranks, scales, square_sums, changes, 0.0, self.records)

    def encode_frequent_sums(
        self, problem: Problem, square_sums: Floats, valued_sums: Integers
    ) -> bytes:
        """Return WorkerReport.frequent_sums for the changes since apply_payloads."""
        shards = (columns.frequent for columns in self._columns.values())
        indices, numbers, _, scales, slot_indices, slots = map(np.hstack, zip(*shards, strict=True))
        sums = np.zeros((2, self.shard_count * count_frequent_columns(problem)))
        sums[0, indices] = self.records["change"][numbers]
        sums[0, slot_indices] += _combine_limbs(problem, valued_sums[slots].T)
        sums[0] *= problem.scales.dual_unit
        sums[1, indices] = np.minimum(1.0, square_sums[numbers] / scales[0])
        return encode_singles(sums)

    def encode_updates(self, valued_sums: Integers) -> list[bytes]:
        """Encode the changes of the records and of the slots since apply_payloads."""
        words = self.records.view(np.int64).reshape(-1, 4)

        def encode_update(shard: int) -> bytes:
            columns = self._columns[shard]
            return encode_tables(
                gather_table(words, 1, 1, self._lists.numbers[shard], columns.ranks),
                gather_table(valued_sums, 0, 2, self._slots.numbers[shard], columns.slot_ranks),
            )

        return self._matrix.threads.map_items(encode_update, range(self.shard_count))

    def encode_statistics(self, sums: SparseSums) -> list[bytes]:
        def encode_update(shard: int) -> bytes:
            lists, slots = self._lists, self._slots
            return encode_tables(
                gather_table(
                    sums.binary, 1, BINARY_LIMB_COUNT, lists.numbers[shard], lists.positions[shard]
                ),
                gather_table(
                    sums.valued, 0, VALUED_LIMB_COUNT, slots.numbers[shard], slots.positions[shard]
                ),
            )

        self.add_new_features()
        return self._matrix.threads.map_items(encode_update, range(self.shard_count))

    def add_new_features(self) -> None:
        """Any new number or slot invalidates all that was derived from the lists."""
        matrix = self._matrix
        for lists, numbering in (self._lists, matrix.numbering), (self._slots, matrix.slots):
            if lists.count < numbering.count:
                self._clear_caches()
                lists.add_new_features()

    def matches_numbering(self) -> bool:
        return self._lists.matches_numbering() and self._slots.matches_numbering()

    def _get_columns(self, problem: Problem, shard: int, payload: Buffer) -> _Columns:
        cached = self._columns.get(shard)
        if cached is None or cached.payload is not payload:
            positions, scales = decode_columns(payload)
            ranks, slot_ranks = (
                find_ranks(item.positions[shard], positions) for item in (self._lists, self._slots)
            )
            local_scales = scales.take(ranks, axis=1, mode="clip") if len(positions) else scales
            frequent = self._find_frequent_columns(problem, shard, positions, scales)
            cached = _Columns(payload, len(positions), ranks, slot_ranks, local_scales, frequent)
            self._columns[shard] = cached
        return cached

    def _find_frequent_columns(
        self, problem: Problem, shard: int, positions: Indices, scales: Singles
    ) -> _FrequentColumns:
        def find_numbers(lists: ShardLists) -> tuple[Integers, Indices]:
            entries = find_ranks(positions[ranks], lists.positions[shard])
            found = np.flatnonzero(entries != MISSING)
            return found, lists.numbers[shard][entries[found]]

        count = count_frequent_columns(problem)
        ranks, start = find_frequent_ranks(scales, count), shard * count
        (found, numbers), (found_slots, slots) = map(find_numbers, (self._lists, self._slots))
        own_scales = scales.take(ranks[found], axis=1)
        return _FrequentColumns(
            start + found, numbers, ranks[found], own_scales, start + found_slots, slots
        )


def _combine_limbs(problem: Problem, limbs: Sequence[Integers] | Integers) -> Floats:
    """Return the valued part of a change of v, in units of dual_unit."""
    value_scale, fraction_scale = problem.scales.sparse
    changes: Floats = (limbs[0] + limbs[1] / max(1.0, fraction_scale)) / value_scale
    return changes


@compile_kernel()
def _group_keys(
    features: Indices, start: int, stop: int, shard_count: int
) -> tuple[Words, Integers]:
    """Return position << 32 | number of features[start:stop] by shard, and each shard's offset."""
    divisor, offsets = np.uint32(shard_count), np.zeros(shard_count + 2, np.int64)
    for number in range(start, stop):
        offsets[features[number] % divisor + 2] += 1
    offsets, keys = np.cumsum(offsets), np.empty(stop - start, np.uint64)
    for number in range(start, stop):
        shard = features[number] % divisor + 1
        keys[offsets[shard]] = np.int64(features[number] // divisor) << 32 | number
        offsets[shard] += 1
    return keys, offsets


@compile_kernel()
def _merge_keys(positions: Indices, numbers: Indices, keys: Words) -> tuple[Indices, Indices]:
    """Return positions and numbers with those of the ascending keys inserted."""
    count, old, new = len(positions) + len(keys), 0, 0
    merged_positions, merged_numbers = np.empty(count, np.uint32), np.empty(count, np.uint32)
    for index in range(count):
        if old == len(positions) or (new < len(keys) and keys[new] >> 32 < positions[old]):
            merged_positions[index], merged_numbers[index] = keys[new] >> 32, keys[new]
            new += 1
        else:
            merged_positions[index], merged_numbers[index] = positions[old], numbers[old]
            old += 1
    return merged_positions, merged_numbers


@compile_kernel()
def _clear_limbs(words: Integers) -> None:
    for number in range(len(words)):
        words[number, 1] = words[number, 2] = words[number, 3] = 0


@compile_kernel()
def _set_records(
    model: ShardModel,
    numbers: Indices,
    ranks: Indices,
    scales: Singles,
    square_sums: Floats,
    changes: Floats,
    dual_unit: float,
    records: Records,
) -> None:
    proximal = model.proximal
    for index in range(len(numbers)):
        upcoming = numbers[min(index + _LOOKAHEAD, len(numbers) - 1)]
        prefetch_element(records, upcoming)
        prefetch_element(square_sums, upcoming)
        number, rank = numbers[index], ranks[index]
        weight = threshold = slope = offset = gain = 0.0
        if rank != MISSING:
            column = compute_column(proximal, scales[0, index], scales[1, index])
            fraction = square_sums[number] / scales[0, index] if len(square_sums) else 1.0
            sigma = proximal.sigma or 1.0 / min(1.0, max(_MIN_FRACTION, fraction))
            weight = model.weight_indices[rank] * column.weight_spacing
            change = changes[rank] * dual_unit
            gain = min(_MAX_SINGLE, sigma / column.strength)
            threshold = min(_MAX_SINGLE, column.l1 / column.strength)
            slope = (
                model.drift_indices[rank] * column.drift_spacing - column.momentum * gain * change
            )
            # A weight of 0 starts at the point within its threshold that is nearest to the end.
            offset = 0.0 if weight else min(threshold, max(-threshold, slope))
            slope, gain = column.gain_factor * (slope - offset), column.gain_factor * gain
        record = records[number]
        record.weight, record.change, record.threshold = weight, 0, threshold
        record.slope, record.offset = slope, offset
        record.gain = gain
