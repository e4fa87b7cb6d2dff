"""The committed state of one shard, and its transition in a step."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace

import msgspec
import numpy as np

from dualgap.errors import FormatVersionError
from dualgap.solver.certificate.bounds import summarize_columns
from dualgap.solver.kernels.arrays import Buffer, Floats, Indices, Integers, Singles
from dualgap.solver.kernels.codecs import (
    decode_integers,
    decode_planes,
    encode_integers,
    encode_planes,
)
from dualgap.solver.kernels.fixed_point import BINARY_LIMB_COUNT, DUAL_LIMB_COUNT, VALUED_LIMB_COUNT
from dualgap.solver.kernels.limb_tables import (
    LimbTable,
    TableSum,
    create_empty_table,
    decode_tables,
    encode_tables,
    find_ranks,
)
from dualgap.solver.kernels.numbering import MISSING
from dualgap.solver.method.anchor import (
    AGE,
    ANCHOR_ROW_COUNT,
    CENTER,
    create_anchor,
    measure_columns,
    move_anchor,
    solve_columns,
)
from dualgap.solver.method.column_sums import ColumnSums
from dualgap.solver.method.model_payloads import (
    ShardColumns,
    ShardModel,
    compute_weights,
    create_columns,
    decode_columns,
    decode_model,
    encode_columns,
    encode_model,
    quantize_model,
)
from dualgap.solver.parameters import (
    ColumnSummary,
    ProximalParameters,
    ShardReduction,
    ShardStep,
    StepKind,
)
from dualgap.solver.problem import Problem
from dualgap.solver.shard.updates import DualSum, StatisticsSum, UpdateSum
from dualgap.storage.weights import encode_weight_part

FORMAT_VERSION = 4
# The parts of a stored state. Workers read the first two, and model readers the third.
MODEL_PART, COLUMNS_PART, WEIGHTS_PART, LIMITS_PART, DUALS_PART = range(5)
# Temporary arrays of this many columns stay in the cache, and add nothing to the peak memory.
_CHUNK_SIZE = 2**14
_STARTING_WEIGHT_BITS = 40
_MAX_OFFSET = float(np.finfo(np.float32).max)


class _StoredDuals(msgspec.Struct, frozen=True):
    format_version: int
    limbs: list[memoryview]
    anchor: list[memoryview]
    summary: ColumnSummary | None


@dataclass(frozen=True, eq=False)
class ShardState:
    """summary is None until the statistics are complete. Until then, columns and weights are the
    job's starting model, and afterwards columns lists the columns of sums.

    anchor has the rows of anchor.py, relative to weights. parts is the stored form.
    """

    index: int
    sums: ColumnSums
    columns: ShardColumns
    weights: Floats
    anchor: Singles
    summary: ColumnSummary | None
    parts: tuple[Buffer, ...]

    def create_update_sum(self) -> UpdateSum:
        return StatisticsSum() if self.summary is None else DualSum(len(self.weights))

    def add_updates(self, total: UpdateSum) -> ColumnSums:
        """Return the sums of the next state."""
        binary, valued = self.sums.binary, self.sums.valued
        if isinstance(total, StatisticsSum):
            valued = valued._replace(indices=binary.indices[valued.indices])
            binary, valued = (
                _merge_tables(binary, total.binary),
                _merge_tables(valued, total.valued),
            )
            return create_shard_sums(self.sums.problem, binary, valued)
        duals = [
            binary.limbs[0] + total.binary[:, 0],
            *(valued.limbs[:DUAL_LIMB_COUNT] + total.valued[valued.indices].T),
        ]
        return _replace_duals(self.sums, duals)

    def reduce_updates(
        self, sums: ColumnSums, proximal: ProximalParameters, absent_share: float
    ) -> ShardReduction:
        if self.summary is None:
            columns = create_columns(sums.binary.indices, *sums.compute_square_sums())
            weights = self._select_weights(columns.positions)
            return ShardReduction(
                *measure_columns(proximal, columns.scales, create_anchor(weights), weights)
            )
        totals = np.zeros(len(ShardReduction._fields))
        for _, scales, anchor, base_shared, shared in self._split_columns(sums):
            solution = solve_columns(proximal, scales, anchor, base_shared, shared, absent_share)
            totals += measure_columns(proximal, scales, anchor, solution)
        return ShardReduction(*totals.tolist())

    def apply_step(
        self, sums: ColumnSums, proximal: ProximalParameters, step: ShardStep
    ) -> "ShardState":
        """Return the next state, given its sums. proximal is that of this state."""
        if step.proximal is None:
            return _encode_sums(replace(self, sums=sums), self.parts[:LIMITS_PART])
        base = self._start_model(sums, step.resets_weights) if self.summary is None else self
        count = len(base.weights)
        model = ShardModel(step.proximal, np.empty(count, np.int64), np.empty(count, np.int64))
        weights, offsets = np.empty(count), np.empty((ANCHOR_ROW_COUNT, count), np.float32)
        for part, scales, anchor, base_shared, shared in base._split_columns(sums):
            solution = base.weights[part]
            if step.kind == StepKind.SOLVE:
                solution = solve_columns(
                    proximal, scales, anchor, base_shared, shared, step.absent_share
                )
                anchor = move_anchor(step.rule, proximal, step.proximal, scales, anchor, solution)
            model.weight_indices[part], model.drift_indices[part], weights[part] = quantize_model(
                step.proximal, scales, solution, anchor[CENTER], shared, base_shared
            )
            anchor[:AGE] -= weights[part]
            offsets[:, part] = anchor.clip(-_MAX_OFFSET, _MAX_OFFSET)
        state = replace(base, sums=sums, weights=weights, anchor=offsets)
        state = replace(state, summary=summarize_columns(sums, step.repair, weights))
        parts = encode_model(model), base.parts[COLUMNS_PART], state._encode_weights()
        return _encode_sums(state, (*parts, *base.parts[LIMITS_PART:DUALS_PART]))

    def _start_model(self, sums: ColumnSums, resets_weights: bool) -> "ShardState":
        """Return the starting weights on the complete sums. Only COLUMNS_PART is valid."""
        columns = create_columns(sums.binary.indices, *sums.compute_square_sums())
        weights = self._select_weights(columns.positions) * (not resets_weights)
        anchor = np.zeros((ANCHOR_ROW_COUNT, len(weights)), np.float32)
        return ShardState(
            self.index, sums, columns, weights, anchor, None, (b"", encode_columns(columns))
        )

    def _select_weights(self, positions: Indices) -> Floats:
        ranks = find_ranks(positions, self.columns.positions)
        weights: Floats = np.append(self.weights, 0.0)[
            np.where(ranks == MISSING, len(self.weights), ranks)
        ]
        return weights

    def _split_columns(
        self, sums: ColumnSums
    ) -> Iterator[tuple[slice, Singles, Floats, Floats, Floats]]:
        """Yield ranges of columns, with their scales, anchor, and v of this state and of sums."""
        base_shared, shared = self.sums.compute_shared(), sums.compute_shared()
        for start in range(0, len(shared), _CHUNK_SIZE):
            part = slice(start, start + _CHUNK_SIZE)
            anchor = self.anchor[:, part].astype(np.float64)
            anchor[:AGE] += self.weights[part]
            yield part, self.columns.scales[:, part].copy(), anchor, base_shared[part], shared[part]

    def _encode_weights(self) -> bytes:
        features = (
            self.columns.positions.astype(np.int64) * self.sums.problem.shard_count + self.index
        )
        return encode_weight_part(features, self.weights + 0.0)


def create_shard_sums(problem: Problem, binary: LimbTable, valued: LimbTable) -> ColumnSums:
    """Both tables are indexed by position."""
    if (find_ranks(valued.indices, binary.indices) == MISSING).any():
        positions = np.union1d(binary.indices, valued.indices)
        limbs = np.zeros((BINARY_LIMB_COUNT, len(positions)), np.int64)
        limbs[:, find_ranks(binary.indices, positions)] = binary.limbs
        binary = LimbTable(positions, list(limbs))
    valued = valued._replace(indices=find_ranks(valued.indices, binary.indices))
    return ColumnSums(problem, binary, valued, problem.scales.sparse, problem.scales.squares)


def create_shard_state(
    problem: Problem, index: int, features: Integers, weights: Floats
) -> ShardState:
    """Return the state before the first step. features ascends, and has the starting weights."""
    is_own = (features % problem.shard_count == index) & ~np.isin(features, problem.dense_features)
    positions, weights = (
        (features[is_own] // problem.shard_count).astype(np.uint32),
        weights[is_own],
    )
    columns = create_columns(positions, np.ones(len(weights)), np.ones(len(weights)))
    resolution = float(abs(weights).max(initial=0.0)) * 2.0**-_STARTING_WEIGHT_BITS
    proximal, zeros = ProximalParameters(weight_resolution=resolution), np.zeros(len(weights))
    weight_indices, _, weights = quantize_model(
        proximal, columns.scales, weights, zeros, zeros, zeros
    )
    model = ShardModel(proximal, weight_indices, np.zeros_like(weight_indices))
    sums = create_shard_sums(
        problem, *map(create_empty_table, (BINARY_LIMB_COUNT, VALUED_LIMB_COUNT))
    )
    state = ShardState(index, sums, columns, weights, np.zeros((0, 0), np.float32), None, ())
    return _encode_sums(state, (encode_model(model), encode_columns(columns), b""))


def continue_shard_state(problem: Problem, previous: ShardState) -> ShardState:
    """Return the first state of a job with keeps_sums. Its model has the payloads of previous."""
    return replace(previous, sums=previous.sums._replace(problem=problem), summary=None)


def decode_shard_state(problem: Problem, index: int, parts: Sequence[Buffer]) -> ShardState:
    stored = msgspec.msgpack.decode(parts[DUALS_PART], type=_StoredDuals)
    if stored.format_version != FORMAT_VERSION:
        raise FormatVersionError(
            f"shard {index} has format version {stored.format_version}; expected {FORMAT_VERSION}"
        )
    binary, valued = decode_tables(parts[LIMITS_PART])
    duals = [decode_integers(limb) for limb in stored.limbs]
    binary, valued = (
        binary._replace(limbs=[duals[0], *binary.limbs]),
        valued._replace(limbs=[*duals[1:], *valued.limbs]),
    )
    sums = ColumnSums(problem, binary, valued, problem.scales.sparse, problem.scales.squares)
    columns = decode_columns(parts[COLUMNS_PART])
    weights = compute_weights(decode_model(parts[MODEL_PART]), columns.scales)
    anchor = np.array([decode_planes(row, np.float32) for row in stored.anchor], np.float32)
    return ShardState(index, sums, columns, weights, anchor, stored.summary, tuple(parts))


def _merge_tables(table: LimbTable, changes: TableSum) -> LimbTable:
    """Columns whose rows have all been subtracted disappear."""
    changes.add_table(table)
    merged = changes.get_table()
    changes.add_table(table, -1)
    return merged


def _replace_duals(sums: ColumnSums, duals: Sequence[Integers]) -> ColumnSums:
    return sums._replace(
        binary=sums.binary._replace(limbs=[duals[0], *sums.binary.limbs[1:]]),
        valued=sums.valued._replace(limbs=[*duals[1:], *sums.valued.limbs[DUAL_LIMB_COUNT:]]),
    )


def _encode_sums(state: ShardState, parts: Sequence[Buffer]) -> ShardState:
    """Complete parts, which ends before LIMITS_PART or before DUALS_PART."""
    binary, valued = state.sums.binary, state.sums.valued
    if len(parts) == LIMITS_PART:
        limits = (
            binary._replace(limbs=binary.limbs[1:]),
            valued._replace(limbs=valued.limbs[DUAL_LIMB_COUNT:]),
        )
        parts = [*parts, encode_tables(*limits)]
    limbs = [
        memoryview(encode_integers(limb))
        for limb in (binary.limbs[0], *valued.limbs[:DUAL_LIMB_COUNT])
    ]
    anchor = [memoryview(encode_planes(row)) for row in state.anchor if state.summary is not None]
    stored = _StoredDuals(FORMAT_VERSION, limbs, anchor, state.summary)
    return replace(state, parts=(*parts, msgspec.msgpack.encode(stored)))
