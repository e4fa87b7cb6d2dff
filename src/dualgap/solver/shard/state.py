"""The committed state of one shard, and its transition in a step."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace

import msgspec
import numpy as np

from dualgap.errors import FormatVersionError
from dualgap.rows.byte_planes import decode_planes, encode_planes
from dualgap.solver.certificate.bounds import summarize_columns
from dualgap.solver.kernels.arrays import Buffer, Flags, Floats, Indices, Integers, Singles
from dualgap.solver.kernels.codecs import (
    decode_integers,
    encode_integers,
)
from dualgap.solver.kernels.fixed_point import BINARY_LIMB_COUNT, DUAL_LIMB_COUNT, VALUED_LIMB_COUNT
from dualgap.solver.kernels.limb_tables import (
    MISSING,
    LimbTable,
    create_empty_table,
    decode_tables,
    encode_tables,
    find_ranks,
    merge_indices,
)
from dualgap.solver.method.anchor import (
    ANCHOR_ROW_COUNT,
    CENTER,
    SOLUTION,
    PackedAnchor,
    create_anchor,
    measure_columns,
    move_anchor,
    pack_anchor,
    shift_anchor,
    solve_columns,
    unpack_anchor,
)
from dualgap.solver.method.column_sums import ColumnSums
from dualgap.solver.method.frequent_columns import (
    create_slope_terms,
    decode_features,
    decode_singles,
    offer_columns,
)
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
    FrequentColumns,
    PendingSlopes,
    ProximalParameters,
    ShardReduction,
    ShardStep,
    ShardSums,
    SlopeTerms,
    StepKind,
    WeightShift,
)
from dualgap.solver.problem import Problem
from dualgap.solver.shard.updates import DualSum, StatisticsSum, UpdateSum
from dualgap.storage.weights import encode_weight_part

FORMAT_VERSION = 4
# The parts of a stored state. Workers read the first two, and model readers the third.
MODEL_PART, COLUMNS_PART, WEIGHTS_PART, LIMITS_PART, DUALS_PART = PARTS = range(5)
# Temporary arrays of this many columns add little to the peak memory. With fewer, a server's
# threads wait for the GIL between their short calls.
_CHUNK_SIZE = 2**16
_STARTING_WEIGHT_BITS = 40


class _StoredDuals(msgspec.Struct, frozen=True):
    format_version: int
    limbs: list[memoryview]
    anchor: list[memoryview]
    summary: ColumnSummary | None


@dataclass(frozen=True, eq=False)
class ShardState:
    """summary is None until the statistics are complete. Until then, columns and weights are the
    job's starting model, and afterwards columns lists the columns of sums.

    parts has the first parts of the stored form, and at least the two that workers read.
    slope_terms is not stored: only a model that apply_step returns has it.
    """

    index: int
    sums: ColumnSums
    columns: ShardColumns
    weights: Floats
    anchor: PackedAnchor
    summary: ColumnSummary | None
    parts: tuple[Buffer, ...]
    slope_terms: SlopeTerms | None = None

    def encode_part(self, part: int) -> Buffer:
        if part < len(self.parts):
            return self.parts[part]
        if part == WEIGHTS_PART:
            features = self.sums.problem.layout.find_features(self.index, self.columns.positions)
            return encode_weight_part(features, self.weights + 0.0)
        binary, valued = self.sums.binary, self.sums.valued
        if part == LIMITS_PART:
            return encode_tables(
                LimbTable(binary.indices, binary.limbs[1:]),
                LimbTable(valued.indices, valued.limbs[DUAL_LIMB_COUNT:]),
            )
        duals = binary.limbs[0], *valued.limbs[:DUAL_LIMB_COUNT]
        limbs = [memoryview(encode_integers(limb)) for limb in duals]
        anchor = [memoryview(encode_planes(row)) for row in self.anchor]
        return msgspec.msgpack.encode(_StoredDuals(FORMAT_VERSION, limbs, anchor, self.summary))

    def get_model(self) -> ShardModel:
        return decode_model(self.parts[MODEL_PART])

    def create_update_sum(self) -> UpdateSum:
        binary, valued = self.sums.binary, self.sums.valued
        if self.summary is not None:
            return DualSum(binary, valued)
        total = StatisticsSum()
        total.binary.add_table(binary)
        total.valued.add_table(LimbTable(binary.indices[valued.indices], valued.limbs))
        return total

    def add_updates(self, total: UpdateSum) -> ColumnSums:
        """Return the sums of the next state. total began with create_update_sum."""
        binary, valued = self.sums.binary, self.sums.valued
        if isinstance(total, StatisticsSum):
            # Columns whose rows have all been subtracted disappear.
            tables = total.binary.get_table(), total.valued.get_table()
            return create_shard_sums(self.sums.problem, *tables)
        return self.sums._replace(
            binary=LimbTable(binary.indices, [total.binary, *binary.limbs[1:]]),
            valued=LimbTable(valued.indices, [*total.valued, *valued.limbs[DUAL_LIMB_COUNT:]]),
        )

    def reduce_updates(
        self,
        sums: ColumnSums,
        proximal: ProximalParameters,
        absent_fraction: float,
        pending: PendingSlopes | None,
        frequent_features: bytes = b"",
    ) -> ShardSums:
        """absent_fraction and pending are those of ShardStep. frequent_features are the shard's."""
        if self.summary is None:
            columns = create_columns(sums.binary.indices, *sums.compute_square_sums())
            weights = self._select_weights(columns.positions)
            measures = measure_columns(proximal, columns.scales, create_anchor(weights), weights)
            offer = offer_columns(sums.problem.layout, self.index, columns)
            return ShardSums(ShardReduction(*measures), offer)
        totals = np.zeros(len(ShardReduction._fields))
        ranks, _ = self._find_ranks(frequent_features)
        values = np.empty((2, len(ranks)))
        for part, scales, anchor, base_aggregate, aggregate, slopes in self._split_columns(
            sums, pending
        ):
            solution = solve_columns(
                proximal, scales, anchor, base_aggregate, aggregate, absent_fraction, *slopes
            )
            totals += measure_columns(proximal, scales, anchor, solution)
            own, offsets = _select_ranks(ranks, part)
            values[:, own] = solution[offsets], aggregate[offsets]
        scales = self.columns.scales.take(ranks, axis=1)
        frequent = FrequentColumns(frequent_features, scales.tobytes(), values.tobytes())
        return ShardSums(ShardReduction(*totals.tolist()), frequent)

    def apply_step(
        self,
        sums: ColumnSums,
        proximal: ProximalParameters,
        step: ShardStep,
        frequent_features: bytes = b"",
    ) -> "ShardState":
        """Return the next state, given its sums. proximal is that of this state.

        The shard's frequent_features select only the slope_terms.
        """
        if step.proximal is None:
            return replace(self, sums=sums, parts=self.parts[:WEIGHTS_PART])
        base = self._start_model(sums, step.resets_weights) if self.summary is None else self
        count = len(base.weights)
        model = ShardModel(step.proximal, np.empty(count, np.int64), np.empty(count, np.int64))
        weights, packed = np.empty(count), np.empty_like(base.anchor)
        shift = step.shift or WeightShift(b"", b"", b"")
        shift_ranks, is_own = base._find_ranks(shift.features)
        shifted = np.frombuffer(shift.sparse)[is_own]
        chunks = base._split_columns(sums, step.pending)
        for part, scales, anchor, base_aggregate, aggregate, slopes in chunks:
            solution = base.weights[part]
            if step.kind == StepKind.SOLVE:
                solution = solve_columns(
                    proximal,
                    scales,
                    anchor,
                    base_aggregate,
                    aggregate,
                    step.absent_fraction,
                    *slopes,
                )
                anchor = move_anchor(step.rule, proximal, step.proximal, scales, anchor, solution)
                own, offsets = _select_ranks(shift_ranks, part)
                anchor[:, offsets] = shift_anchor(anchor[:, offsets], shifted[own])
                solution = anchor[SOLUTION]
            elif step.start_hessian_fraction and self.summary is None and not step.resets_weights:
                fraction, vectors = step.start_hessian_fraction, (aggregate, aggregate)
                newton = step.proximal._replace(rho_scale=0.0, hessian_fraction=fraction)
                solution = solve_columns(newton, scales, anchor, *vectors, 0.0, *slopes)
                solution = quantize_model(step.proximal, scales, solution, solution, *vectors)[2]
                anchor = create_anchor(solution)
            model.weight_indices[part], model.drift_indices[part], weights[part] = quantize_model(
                step.proximal, scales, solution, anchor[CENTER], aggregate, base_aggregate
            )
            pack_anchor(anchor, weights[part], packed, part.start)
        summary = summarize_columns(sums, step.repair, weights)
        parts = encode_model(model), base.parts[COLUMNS_PART]
        ranks, _ = base._find_ranks(frequent_features)
        terms = create_slope_terms(frequent_features, base.columns, model, ranks)
        return ShardState(self.index, sums, base.columns, weights, packed, summary, parts, terms)

    def _find_ranks(self, content: bytes) -> tuple[Integers, Flags]:
        """Return the ranks of this shard's among the encoded features, and which ones those are."""
        features, layout = decode_features(content), self.sums.problem.layout
        is_own = layout.find_shards(features) == self.index
        return self.columns.positions.searchsorted(layout.find_positions(features[is_own])), is_own

    def _start_model(self, sums: ColumnSums, resets_weights: bool) -> "ShardState":
        """Return the starting weights on the complete sums. Only COLUMNS_PART is valid."""
        columns = create_columns(sums.binary.indices, *sums.compute_square_sums())
        weights = self._select_weights(columns.positions) * (not resets_weights)
        anchor = np.zeros((ANCHOR_ROW_COUNT, len(weights)), np.uint16)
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
        self, sums: ColumnSums, pending: PendingSlopes | None
    ) -> Iterator[tuple[slice, Singles, Floats, Floats, Floats, tuple[Integers, Floats]]]:
        """Yield ranges of columns, with their scales, anchor, v of this state and of sums, and the
        offsets and values of their pending slopes."""
        base_aggregate, aggregate = (
            self.sums.compute_dual_aggregate(),
            sums.compute_dual_aggregate(),
        )
        ranks, slopes = np.zeros(0, np.int64), np.zeros(0)
        if pending is not None:
            ranks, is_own = self._find_ranks(pending.features)
            slopes = decode_singles(pending.sparse)[is_own]
        for start in range(0, len(aggregate), _CHUNK_SIZE):
            part = slice(start, start + _CHUNK_SIZE)
            anchor = unpack_anchor(self.anchor, start, self.weights[part])
            scales, (own, offsets) = self.columns.scales[:, part].copy(), _select_ranks(ranks, part)
            vectors = base_aggregate[part], aggregate[part]
            yield part, scales, anchor, *vectors, (offsets, slopes[own])


def _select_ranks(ranks: Integers, part: slice) -> tuple[slice, Integers]:
    """Return the range of the ascending ranks that are within part, and their offsets in it."""
    own = slice(*ranks.searchsorted([part.start, part.stop]))
    return own, ranks[own] - part.start


def create_shard_sums(problem: Problem, binary: LimbTable, valued: LimbTable) -> ColumnSums:
    """Both tables are indexed by position."""
    if (find_ranks(valued.indices, binary.indices) == MISSING).any():
        positions = merge_indices([binary, valued])
        limbs = np.zeros((BINARY_LIMB_COUNT, len(positions)), np.int64)
        limbs[:, find_ranks(binary.indices, positions)] = binary.limbs
        binary = LimbTable(positions, list(limbs))
    valued = valued._replace(indices=find_ranks(valued.indices, binary.indices))
    return ColumnSums(problem, binary, valued, problem.scales.sparse, problem.scales.squares)


def create_shard_state(
    problem: Problem, index: int, features: Integers, weights: Floats
) -> ShardState:
    """Return the state before the first step. features ascends, and has the starting weights."""
    layout = problem.layout
    is_own = (layout.find_shards(features) == index) & ~np.isin(features, problem.dense_features)
    positions = layout.find_positions(features[is_own]).astype(np.uint32)
    weights = weights[is_own]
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
    parts = encode_model(model), encode_columns(columns)
    return ShardState(index, sums, columns, weights, np.zeros((0, 0), np.uint16), None, parts)


def continue_shard_state(problem: Problem, previous: ShardState) -> ShardState:
    """Return the first state of a job with keeps_sums. Its model has the payloads of previous."""
    sums, parts = previous.sums._replace(problem=problem), previous.parts[:WEIGHTS_PART]
    columns, weights, anchor = previous.columns, previous.weights, previous.anchor[:0, :0]
    return ShardState(previous.index, sums, columns, weights, anchor, None, parts)


def decode_shard_state(problem: Problem, index: int, parts: Sequence[Buffer]) -> ShardState:
    stored = msgspec.msgpack.decode(parts[DUALS_PART], type=_StoredDuals)
    if stored.format_version != FORMAT_VERSION:
        raise FormatVersionError(
            f"shard {index} has format version {stored.format_version}; expected {FORMAT_VERSION}"
        )
    binary, valued = decode_tables(parts[LIMITS_PART])
    duals = [decode_integers(limb) for limb in stored.limbs]
    binary = LimbTable(binary.indices, [duals[0], *binary.limbs])
    valued = LimbTable(valued.indices, [*duals[1:], *valued.limbs])
    sums = ColumnSums(problem, binary, valued, problem.scales.sparse, problem.scales.squares)
    columns = decode_columns(parts[COLUMNS_PART])
    weights = compute_weights(decode_model(parts[MODEL_PART]), columns.scales)
    anchor = np.array([decode_planes(row, np.uint16) for row in stored.anchor], np.uint16)
    return ShardState(index, sums, columns, weights, anchor, stored.summary, tuple(parts))
