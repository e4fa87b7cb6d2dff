"""The committed state of one feature shard, and its transition in a step."""

from abc import ABC, abstractmethod
from collections.abc import Sequence
from functools import cached_property
from weakref import WeakKeyDictionary

import msgspec
import numpy as np

from dualgap.solver.anchor import (
    Anchor,
    accelerate_drift,
    create_anchor,
    measure_shared_movement,
    measure_step,
    move_anchor,
    scale_anchor,
    solve_anchored_problem,
)
from dualgap.solver.arrays import Buffer, Codes, Floats, Integers
from dualgap.solver.centering import (
    VirtualRowSums,
    add_virtual_rows,
    restore_intercept,
    shift_intercept,
)
from dualgap.solver.certificate import summarize_shard
from dualgap.solver.codecs import (
    compress_bytes,
    decode_floats,
    decode_integers,
    decompress_bytes,
    encode_floats,
    encode_integers,
)
from dualgap.solver.feature_lists import FeatureList
from dualgap.solver.fixed_point import LIMB_COUNT
from dualgap.solver.history import (
    EMPTY_HISTORY,
    append_snapshot,
    decode_history,
    measure_subspace,
    shift_anchor,
)
from dualgap.solver.local_momentum import compute_drifts
from dualgap.solver.model_function import (
    compute_model,
)
from dualgap.solver.model_transfer import (
    NO_BASE,
    ModelHeader,
    compute_differences,
    encode_model_payload,
)
from dualgap.solver.parameters import (
    AnchorMode,
    DualRepair,
    Metric,
    ShardReduction,
    ShardStep,
    ShardSummary,
    StepParameters,
)
from dualgap.solver.pivots import (
    PivotSolution,
    convert_user_weights,
    release_pivot_slack,
    restore_weights,
)
from dualgap.solver.problem import Problem
from dualgap.solver.retained_positions import RetainedPositions, choose_retained_positions
from dualgap.solver.shard_format import FORMAT_VERSION, StoredState, decode_stored_state
from dualgap.solver.shard_statistics import ShardStatistics, decode_statistics
from dualgap.solver.skipped_shares import compute_reached_center
from dualgap.solver.sweep import (
    CHANNEL_COUNT,
    SHARED_CHANNEL,
    compute_statistics,
    convert_column_sums,
)
from dualgap.solver.updates import UpdateSum


class ShardState(ABC):
    """An immutable state. Its arrays hold the retained positions, limbs as (channel, limb, index).

    Workers derive the weights from points, metric and codes.
    """

    summary: ShardSummary
    metric: Metric
    codes: Codes
    drifts: Integers
    points: Floats
    weights: Floats
    skipped_shares: Integers | None = None  # Of the step that gave this state.
    history: Floats = EMPTY_HISTORY
    _pivot_solution: PivotSolution | None = None

    def __init__(
        self,
        problem: Problem,
        shard_index: int,
        step_index: int,
        retained: RetainedPositions,
        limbs: Integers,
    ) -> None:
        self.retained = retained
        self.problem = problem
        self.shard_index = shard_index
        self.step_index = step_index
        self.limbs = limbs
        # Keyed by the base, or by self for a full payload. Threads that race store equal values.
        self._differences: WeakKeyDictionary[ShardState, Integers] = WeakKeyDictionary()

    def get_weights(self) -> Floats:
        """Return the user's weight at each position. The caller must not modify the array."""
        return self.retained.expand_elements(restore_weights(self._pivot_solution, self.weights))

    def encode_model(self, features: FeatureList, previous: "ShardState | None") -> bytes:
        """Encode the model for a worker that last applied previous with the same features."""
        if previous is not None and previous.summary.is_model != self.summary.is_model:
            previous = None  # The worker has no column codes yet.
        if previous is self:
            differences = np.zeros(self.problem.shard_size, np.int64)
        elif (cached := self._differences.get(previous or self)) is not None:
            differences = cached
        else:
            base_points = np.zeros(len(self.points)) if previous is None else previous.points
            differences = self._differences[previous or self] = self.retained.expand_elements(
                compute_differences(
                    self.metric, self.codes, self.shard_index == 0, self.points, base_points
                )
            )
        base_index = NO_BASE if previous is None else previous.step_index
        header = ModelHeader(base_index, self.step_index, self.metric)
        return encode_model_payload(header, features, differences, *self._expanded_drifts_and_codes)

    @cached_property
    def _expanded_drifts_and_codes(self) -> tuple[Integers, Codes]:
        return self.retained.expand_elements(self.drifts), self.retained.expand_elements(self.codes)

    def reduce_updates(self, parameters: StepParameters, total: UpdateSum) -> ShardReduction:
        first_limbs = self.limbs[SHARED_CHANNEL, :, :1] + total.limbs[SHARED_CHANNEL, :, :1]
        first_shared = float(convert_column_sums(self.problem, first_limbs)[0])
        return self._get_next_statistics(total).create_reduction(self.shard_index, first_shared)

    @abstractmethod
    def apply_step(self, total: UpdateSum, step: ShardStep) -> "ShardState":
        """Return the next state. Neither this state nor total changes."""

    @abstractmethod
    def encode_parts(self) -> list[bytes]:
        """Return the parts that decode_shard_state needs. An unchanged part has the same bytes."""

    @abstractmethod
    def _get_next_statistics(self, total: UpdateSum) -> ShardStatistics: ...

    def _start_from_weights(
        self, weights: Floats, limbs: Integers, statistics: ShardStatistics, step: ShardStep
    ) -> "ModelState":
        assert step.metric is not None
        identity = self.problem, self.shard_index, self.step_index + 1
        shared = convert_column_sums(self.problem, limbs[SHARED_CHANNEL])
        anchor, withheld = create_anchor(
            step.rule, step.metric, statistics.codes, self.shard_index == 0, shared, weights
        )
        drifts = compute_drifts(step.metric, statistics.codes, self.shard_index == 0, withheld, 1.0)
        return ModelState(*identity, limbs, statistics, anchor, drifts, step.metric, step.repair)

    def _encode_state(
        self, metric: Metric | None, vectors: Sequence[Floats], streaks: bytes = b""
    ) -> bytes:
        shares = self.skipped_shares
        stored = StoredState(
            format_version=FORMAT_VERSION,
            step_index=self.step_index,
            metric=metric,
            summary=self.summary,
            limbs=[encode_integers(limb) for channel in self.limbs for limb in channel],
            vectors=[encode_floats(vector) for vector in vectors],
            streaks=streaks,
            drifts=encode_integers(self.drifts),
            skipped_shares=b"" if shares is None else encode_integers(shares),
            has_history=len(self.history) > 0,
        )
        return msgspec.msgpack.encode(stored)


class SweepState(ShardState):
    """The column sums of the blocks swept so far, and the weights that the job starts from."""

    def __init__(
        self, problem: Problem, shard_index: int, step_index: int, limbs: Integers, weights: Floats
    ) -> None:
        super().__init__(
            problem, shard_index, step_index, RetainedPositions(problem.shard_size), limbs
        )
        self.summary = ShardSummary(is_model=False)
        self.metric = Metric()
        self.codes = np.zeros(problem.shard_size, np.uint32)
        self.drifts = np.zeros(problem.shard_size, np.int64)
        self.points = self.weights = weights
        # The reduction and the step need the same statistics. Values start with the change_count.
        self._next_statistics = WeakKeyDictionary[UpdateSum, tuple[int, ShardStatistics]]()

    def apply_step(self, total: UpdateSum, step: ShardStep) -> ShardState:
        if step.metric is None:
            identity = self.problem, self.shard_index, self.step_index + 1
            return SweepState(*identity, self.limbs + total.limbs, self.weights)
        statistics = self._get_next_statistics(total)
        select_elements = statistics.retained.select_elements
        limbs = select_elements(self.limbs[:1]) + select_elements(total.limbs[:1])
        start = (
            create_shard_state(self.problem, self.shard_index, None)
            if step.resets_weights
            else self
        )
        return self._start_from_weights(select_elements(start.weights), limbs, statistics, step)

    def encode_parts(self) -> list[bytes]:
        return [self._encode_state(None, [self.weights])]

    def _get_next_statistics(self, total: UpdateSum) -> ShardStatistics:
        cached = self._next_statistics.get(total)
        if cached is None or cached[0] != total.change_count:
            cached = total.change_count, self._compute_statistics(total)
            self._next_statistics[total] = cached
        return cached[1]

    def _compute_statistics(self, total: UpdateSum) -> ShardStatistics:
        is_nonempty = self.limbs.any((0, 1)) | total.limbs.any((0, 1)) | (self.weights != 0)
        retained = choose_retained_positions(self.problem, self.shard_index, is_nonempty)
        limbs = retained.select_elements(self.limbs) + retained.select_elements(total.limbs)
        columns = compute_statistics(self.problem, self.shard_index, retained, limbs)
        return ShardStatistics(self.problem, retained, columns)


class ModelState(ShardState):
    """A model version. The weights are never stored: they are derived from v and the anchor."""

    def __init__(
        self,
        problem: Problem,
        shard_index: int,
        step_index: int,
        limbs: Integers,
        statistics: ShardStatistics,
        anchor: Anchor,
        drifts: Integers,
        metric: Metric,
        repair: DualRepair,
        stored_summary: ShardSummary | None = None,
    ) -> None:
        super().__init__(problem, shard_index, step_index, statistics.retained, limbs)
        self.statistics = statistics
        self.anchor = anchor
        self.drifts = drifts
        self.metric = metric
        self.codes = statistics.codes
        sums = self._add_virtual_rows(limbs, anchor.center)
        self.points, self.weights = compute_model(
            metric, self.codes, shard_index == 0, sums.effective_shared, anchor.center
        )
        self._pivot_solution = sums.pivot_solution
        self.summary = stored_summary or summarize_shard(
            problem,
            shard_index,
            self.retained,
            repair,
            statistics.columns,
            sums,
            self.weights,
            metric.max_rms_dual,
        )

    def reduce_updates(self, parameters: StepParameters, total: UpdateSum) -> ShardReduction:
        movement, margin_norm, slack_cost, radial_slope, square_norm = measure_step(
            self.metric,
            self.codes,
            self.shard_index == 0,
            self.anchor,
            self._compute_solution(*self._add_updates(total)),
        )
        subspace = None
        if parameters.measures_subspace:
            history = self._extend_history()
            subspace = measure_subspace(
                self.metric, self.codes, self.shard_index == 0, self._pivot_solution, history
            )
        return msgspec.structs.replace(
            super().reduce_updates(parameters, total),
            movement=movement,
            margin_norm=margin_norm,
            slack_cost=slack_cost,
            radial_slope=radial_slope,
            square_norm=square_norm,
            shared_movement=self._measure_shared_movement(total),
            subspace=subspace,
        )

    def _extend_history(self) -> Floats:
        sums = self._add_virtual_rows(self.limbs, self.anchor.center)
        return append_snapshot(self.history, self.weights, sums)

    def _add_virtual_rows(self, limbs: Integers, center: Floats) -> VirtualRowSums:
        shared = convert_column_sums(self.problem, limbs[SHARED_CHANNEL])
        return add_virtual_rows(
            self.problem, self.shard_index, self.retained, self.metric, self.codes, shared, center
        )

    def _measure_shared_movement(self, total: UpdateSum) -> float:
        if not len(self.anchor.average):
            return 0.0
        limbs = self.retained.select_elements(total.limbs)
        changes = convert_column_sums(self.problem, limbs[SHARED_CHANNEL])
        return measure_shared_movement(self.metric, self.codes, self.shard_index == 0, changes)

    def _add_updates(self, total: UpdateSum) -> tuple[Integers, Integers | None]:
        """Return the limbs and the skipped_shares of the next state."""
        select_elements, shares = self.retained.select_elements, total.get_skipped_shares()
        limbs = self.limbs + select_elements(total.limbs[:1])
        return limbs, None if shares is None else select_elements(shares)

    def _compute_solution(self, limbs: Integers, skipped_shares: Integers | None) -> Floats:
        center = self.anchor.center
        if self.metric.is_initial:
            center = compute_reached_center(self.anchor, skipped_shares)
        sums = self._add_virtual_rows(limbs, center)
        return solve_anchored_problem(
            self.metric, self.codes, self.shard_index == 0, sums.effective_shared, center
        )

    def apply_step(self, total: UpdateSum, step: ShardStep) -> ShardState:
        limbs, skipped_shares = self._add_updates(total)
        return self.create_successor(limbs, step, skipped_shares)

    def create_successor(
        self, limbs: Integers, step: ShardStep, skipped_shares: Integers | None = None
    ) -> "ModelState":
        """Return the state after step, given its v and its skipped_shares."""
        assert step.metric is not None
        has_intercept, anchor = self.shard_index == 0, self.anchor
        if step.mode in (AnchorMode.RESTART, AnchorMode.ROLL_BACK):
            is_accepted = step.mode == AnchorMode.RESTART
            weights = (
                self._compute_solution(limbs, skipped_shares) if is_accepted else anchor.solution
            )
            state = self._start_from_weights(weights, limbs, self.statistics, step)
            state.skipped_shares = skipped_shares
            return state
        if step.mode == AnchorMode.EXTRAPOLATE:
            anchor = move_anchor(
                step.rule,
                self.metric,
                step.metric,
                self.codes,
                has_intercept,
                anchor,
                self._compute_solution(limbs, None),
            )
            large_columns = self.problem.locate_large_columns(self.shard_index)
            elements = self.retained.find_elements(large_columns)
            scales = np.array([column.scale for column in large_columns.values()])
            accelerate_drift(step.rule, elements, scales, self.anchor, anchor)
            release_pivot_slack(self.problem, self.retained, anchor, step.rule.hold_share)
            scale_anchor(step.rule, anchor)
        elif step.mode == AnchorMode.MOVE_TO_BASE:
            anchor = Anchor(self.weights, self.weights, anchor.streaks, np.empty(0))
        history = self.history
        if step.coefficients is not None:
            history = self._extend_history()
            anchor = shift_anchor(anchor, history, step.coefficients)
        changes = convert_column_sums(self.problem, (limbs - self.limbs)[SHARED_CHANNEL])
        drifts = compute_drifts(
            step.metric, self.codes, has_intercept, changes, step.included_share
        )
        state = ModelState(
            self.problem,
            self.shard_index,
            self.step_index + 1,
            limbs,
            self.statistics,
            anchor,
            drifts,
            step.metric,
            step.repair,
        )
        if step.snapshot_count:
            state.history = history[-step.snapshot_count :]
        return state

    def encode_parts(self) -> list[bytes]:
        center, solution, streaks, average = self.anchor
        vectors = [center, solution, average] if len(average) else [center, solution]
        state = self._encode_state(self.metric, vectors, compress_bytes(streaks))
        history = [encode_floats(self.history.ravel())] if len(self.history) else []
        return [state, *self.statistics.encoded_parts, *history]

    def _get_next_statistics(self, total: UpdateSum) -> ShardStatistics:
        return self.statistics


def create_shard_state(
    problem: Problem, shard_index: int, previous: ShardState | None
) -> ShardState:
    """Return the state before the first step. previous is the warm-start job's final state."""
    weights = np.zeros(problem.shard_size)
    if not problem.is_warm:
        previous = None
    if previous is not None:
        weights[: previous.problem.shard_size] = previous.get_weights()
        source = previous.problem
        if problem.has_pivots or source.has_pivots or problem.offsets != source.offsets:
            intercept = restore_intercept(source, weights[1:], weights[0])
            weights[1:] = convert_user_weights(problem, weights[1:])
            weights[0] = shift_intercept(problem, weights[1:], intercept)
    if shard_index == 0 and (previous is None or not problem.has_intercept_column):
        weights[0] = problem.constant_margin
    limbs = np.zeros((CHANNEL_COUNT, LIMB_COUNT, problem.shard_size), np.int64)
    return SweepState(problem, shard_index, 0, limbs, weights)


def decode_shard_state(problem: Problem, shard_index: int, parts: Sequence[Buffer]) -> ShardState:
    stored = decode_stored_state(problem, shard_index, parts[0])
    statistics_parts = parts[1 : len(parts) - stored.has_history]
    statistics = None if stored.metric is None else decode_statistics(problem, statistics_parts)
    size = statistics.retained.element_count if statistics else problem.shard_size
    limbs = np.stack([decode_integers(limb).reshape(size) for limb in stored.limbs])
    vectors = [decode_floats(vector).reshape(size) for vector in stored.vectors]
    common = problem, shard_index, stored.step_index, limbs.reshape(-1, LIMB_COUNT, size)
    if stored.metric is None or statistics is None:
        return SweepState(*common, vectors[0])
    streaks = decompress_bytes(stored.streaks).reshape(size).copy()
    average = vectors[2] if len(vectors) > 2 else np.empty(0)
    anchor = Anchor(vectors[0], vectors[1], streaks, average)
    drifts = decode_integers(stored.drifts).reshape(size)
    state = ModelState(
        *common, statistics, anchor, drifts, stored.metric, stored.summary.repair, stored.summary
    )
    if stored.skipped_shares:
        state.skipped_shares = decode_integers(stored.skipped_shares).reshape(size)
    if stored.has_history:
        state.history = decode_history(parts[-1], size)
    return state


def assemble_weights(problem: Problem, shard_weights: Sequence[Floats]) -> tuple[Floats, float]:
    """Return the feature weights and the intercept."""
    columns = np.stack(shard_weights, axis=1).ravel()
    weights = columns[1 : problem.feature_count + 1]
    return weights, restore_intercept(problem, weights, float(columns[0]))
