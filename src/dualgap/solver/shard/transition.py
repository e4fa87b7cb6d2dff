"""The step from one state of a shard to the next."""

from dataclasses import replace

import numpy as np

from dualgap.runtime.caching import cache_property
from dualgap.solver.certificate.bounds import summarize_columns
from dualgap.solver.kernels.arrays import Buffer, Flags, Floats, Integers
from dualgap.solver.kernels.fixed_point import DUAL_LIMB_COUNT
from dualgap.solver.kernels.limb_tables import LimbTable, find_ranks
from dualgap.solver.method.anchor import ANCHOR_ROW_COUNT
from dualgap.solver.method.column_sums import ColumnSums
from dualgap.solver.method.frequent_columns import (
    create_slope_terms,
    decode_features,
    decode_singles,
    offer_columns,
)
from dualgap.solver.method.model_payloads import ShardModel, create_columns, quantize_weights
from dualgap.solver.parameters import (
    AnchorRule,
    FrequentColumns,
    PendingSlopes,
    ProximalParameters,
    ShardReduction,
    ShardStep,
    ShardSums,
    StepKind,
    WeightShift,
)
from dualgap.solver.shard.encoding import encode_columns_part, encode_shard_state, has_this_format
from dualgap.solver.shard.state import COLUMNS_PART, ShardState, create_shard_sums
from dualgap.solver.shard.step_kernels import ColumnValues, StepColumns, solve_shard, step_shard
from dualgap.solver.shard.updates import StatisticsSum, UpdateSum

_NO_SLOPES, _NO_SHIFT = PendingSlopes(b"", b"", b""), WeightShift(b"", b"", b"")
# The arguments of ShardTransition._solve_columns.
_SolveArguments = tuple[ProximalParameters, float, PendingSlopes | None]


class ShardTransition:
    """sums are those of the next state, and proximal is that of base.

    apply_step reuses the work of reduce_updates, but gives the same result without it.
    """

    def __init__(self, base: ShardState, sums: ColumnSums, proximal: ProximalParameters) -> None:
        self._base, self._sums, self._proximal = base, sums, proximal
        self._solved: tuple[_SolveArguments, Floats] | None = None
        self._columns, self._weights, self._anchor = base.columns, base.weights, base.anchor
        if base.summary is None:
            positions, limit = sums.binary.indices, sums.problem.scale_rounding_limit
            self._columns = create_columns(positions, *sums.compute_square_sums(), limit)
            ranks = find_ranks(positions, base.columns.positions)
            self._weights = np.append(base.weights, 0.0).take(ranks, mode="clip")
            self._anchor = np.zeros((ANCHOR_ROW_COUNT, len(positions)), np.uint16)

    def reduce_updates(
        self, absent_fraction: float, pending: PendingSlopes | None, frequent_features: bytes = b""
    ) -> ShardSums:
        """absent_fraction and pending are those of ShardStep. frequent_features are the shard's."""
        solution, reduction = self._solve_columns((self._proximal, absent_fraction, pending))
        if self._base.summary is None:
            layout = self._sums.problem.layout
            if self._sums.problem.is_warm:
                _, sums = self._take_diagonal_step(self._proximal, 1.0)
                reduction = reduction._replace(movement=ShardReduction(*sums.tolist()).movement)
            return ShardSums(reduction, offer_columns(layout, self._base.index, self._columns))
        ranks, _ = self._find_ranks(frequent_features)
        values = np.array([solution[ranks], self._inputs.aggregate[ranks]])
        scales = self._columns.scales.take(ranks, axis=1)
        frequent = FrequentColumns(frequent_features, scales.tobytes(), values.tobytes())
        return ShardSums(reduction, frequent)

    def apply_step(self, step: ShardStep, frequent_features: bytes = b"") -> ShardState:
        """Return the next state. The shard's frequent_features select only the slope_terms."""
        base, sums, columns, inputs = self._base, self._sums, self._columns, self._inputs
        if step.proximal is None:
            return replace(base, sums=sums)
        solution, shift = inputs.weights, step.shift or _NO_SHIFT
        if step.kind == StepKind.SOLVE:
            arguments = self._proximal, step.absent_fraction, step.pending
            solved = self._solved if self._solved and self._solved[0] == arguments else None
            solution = solved[1] if solved else self._solve_columns(arguments)[0]
        elif base.summary is None:
            solution = self._choose_starting_weights(step, step.proximal)
            inputs = inputs._replace(weights=solution)
        ranks, is_own = self._find_ranks(shift.features)
        weight_indices, drift_indices, weights, anchor = step_shard(
            inputs,
            solution,
            (self._proximal, step.proximal),
            step.rule,
            ColumnValues(ranks, np.frombuffer(shift.sparse)[is_own]),
            step.kind == StepKind.SOLVE,
            step.anchor_resolution,
        )
        model = ShardModel(step.proximal, weight_indices, drift_indices)
        summary = summarize_columns(sums, step.repair, weights)
        ranks, _ = self._find_ranks(frequent_features)
        terms = create_slope_terms(frequent_features, columns, model, ranks)
        state = ShardState(base.index, sums, columns, model, weights, anchor, summary, (), terms)
        return encode_shard_state(state, self.columns_part, step.anchor_resolution)

    @cache_property
    def columns_part(self) -> Buffer:
        """That of the next state, which does not depend on the step."""
        if self._base.summary is not None and has_this_format(self._base.parts):
            return self._base.parts[COLUMNS_PART]
        return encode_columns_part(self._sums, self._columns)

    @cache_property
    def _inputs(self) -> StepColumns:
        base, aggregate = self._base, self._sums.compute_dual_aggregate()
        base_aggregate = aggregate if base.summary is None else base.sums.compute_dual_aggregate()
        scales = self._columns.scales
        return StepColumns(scales, self._weights, self._anchor, base_aggregate, aggregate)

    def _solve_columns(self, arguments: _SolveArguments) -> tuple[Floats, ShardReduction]:
        """Until the statistics are complete, the starting weights stand for z."""
        proximal, absent_fraction, pending = arguments
        ranks, is_own = self._find_ranks((pending := pending or _NO_SLOPES).features)
        slopes = ColumnValues(ranks, decode_singles(pending.sparse)[is_own])
        keeps_weights = self._base.summary is None
        solution, sums = solve_shard(self._inputs, proximal, absent_fraction, slopes, keeps_weights)
        self._solved = arguments, solution
        return solution, ShardReduction(*sums.tolist())

    def _choose_starting_weights(self, step: ShardStep, proximal: ProximalParameters) -> Floats:
        if step.resets_weights or not step.start_hessian_fraction:
            return self._weights * (not step.resets_weights)
        solution, _ = self._take_diagonal_step(proximal, step.start_hessian_fraction)
        if step.max_start_change:
            limits = step.max_start_change / np.sqrt(self._columns.scales[1], dtype=np.float64)
            solution = solution.clip(self._weights - limits, self._weights + limits)
        return quantize_weights(proximal, self._columns.scales, solution)[1]

    def _take_diagonal_step(
        self, proximal: ProximalParameters, hessian_fraction: float
    ) -> tuple[Floats, Floats]:
        """Return the result of solve_shard for a Newton step from the starting weights."""
        newton = proximal._replace(rho_scale=0.0, hessian_fraction=hessian_fraction)
        slopes = ColumnValues(np.zeros(0, np.int64), np.zeros(0))
        return solve_shard(self._inputs, newton, 0.0, slopes, False)

    def _find_ranks(self, content: bytes) -> tuple[Integers, Flags]:
        """Return the ranks of this shard's among the encoded features, and which ones those are."""
        features, layout = decode_features(content), self._sums.problem.layout
        is_own = layout.find_shards(features) == self._base.index
        return self._columns.positions.searchsorted(layout.find_positions(features[is_own])), is_own


def compute_plain_drifts(state: ShardState) -> Integers:
    """Return the grid indices of the drifts without the momentum of the last change of v."""
    aggregate, proximals = state.sums.compute_dual_aggregate(), (state.model.proximal,) * 2
    columns = StepColumns(state.columns.scales, state.weights, state.anchor, aggregate, aggregate)
    shift = ColumnValues(np.zeros(0, np.int64), np.zeros(0))
    return step_shard(columns, state.weights, proximals, AnchorRule(), shift, False, 0.0)[1]


def add_updates(
    base: ShardState, total: UpdateSum, proximal: ProximalParameters
) -> ShardTransition:
    """total began with base.create_update_sum."""
    binary, valued = base.sums.binary, base.sums.valued
    if isinstance(total, StatisticsSum):
        # Columns whose rows have all been subtracted disappear.
        tables = total.binary.get_table(), total.valued.get_table()
        return ShardTransition(base, create_shard_sums(base.sums.problem, *tables), proximal)
    sums = base.sums._replace(
        binary=LimbTable(binary.indices, [total.binary, *binary.limbs[1:]]),
        valued=LimbTable(valued.indices, [*total.valued, *valued.limbs[DUAL_LIMB_COUNT:]]),
    )
    return ShardTransition(base, sums, proximal)
