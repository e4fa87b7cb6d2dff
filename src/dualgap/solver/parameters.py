"""The small messages of a step. Their size does not depend on the number of rows or features."""

import enum
from collections.abc import Container, Sequence
from typing import NamedTuple

import msgspec


class StepKind(enum.IntEnum):
    """STATISTICS adds whole blocks to the column sums, and gives their rows the first duals.

    SOLVE is a round of the method. REPAIR moves the duals so that v of the dense block matches the
    weights, which it keeps. CALIBRATE changes only the intercept, and involves no worker or shard.
    """

    STATISTICS = 0
    SOLVE = 1
    REPAIR = 2
    CALIBRATE = 3


class ProximalParameters(NamedTuple):
    """The scalars of method/columns.py for one step. Every field must be a float.

    l1 and l2 are the solver's penalties, in sum-loss units. The dense block has
    rho = dense_fraction * curvature * its Gram matrix, plus intercept_rho for the intercept.
    Unless sigma is 0, it replaces S_j / S_kj, as in textbook CoCoA+. gain_factor multiplies the
    workers' gains and slopes where rho_j / H_j is well above gain_damping.
    """

    l1: float = 0.0
    l2: float = 1.0
    l1_margin: float = 0.0
    curvature: float = 1.0
    rho_scale: float = 0.0
    rho_exponent: float = 0.0
    hessian_fraction: float = 0.0
    dense_fraction: float = 0.0
    intercept_rho: float = 0.0
    sigma: float = 0.0
    gain_factor: float = 1.0
    gain_damping: float = 0.0
    dense_gain_factor: float = 1.0
    local_momentum: float = 0.0
    momentum_damping: float = 0.0
    weight_resolution: float = 0.0
    drift_resolution: float = 0.0


class AnchorRule(NamedTuple):
    """The scalars of method/anchor.py. Every field must be a float."""

    momentum: float = 0.0
    dense_momentum: float = 0.0
    hold_fraction: float = 0.0
    average_rate: float = 0.0
    damping: float = 0.0
    relaxation: float = 1.0


class DualRepair(NamedTuple):
    """The map from a stored dual to the feasible dual at which the bound is evaluated.

    repaired_i = scale * alpha_i + upper_fraction * upper_i + lower_fraction * lower_i, for the
    limits lower_i <= alpha_i <= upper_i.
    """

    scale: float = 1.0
    upper_fraction: float = 0.0
    lower_fraction: float = 0.0


class IntegerRepair(msgspec.Struct, frozen=True):
    """The worker that has block_key adds errors to v of these columns of the dense block."""

    block_key: int
    columns: tuple[int, ...]
    errors: tuple[float, ...]


class DenseParameters(msgspec.Struct, frozen=True):
    """The dense block for one step, as float64 arrays; see dense/block.py.

    transform is the matrix T with T'T = 1 / (l2 + rho). drift is in the coordinates T x.
    direction and integer_repair are those of a REPAIR step.
    """

    weights: bytes = b""
    transform: bytes = b""
    drift: bytes = b""
    momentum: float = 0.0
    direction: bytes = b""
    integer_repair: IntegerRepair | None = None


class PassParameters(msgspec.Struct, frozen=True):
    """quantum is the grid of dual steps: a power of two, in units of Scales.dual_unit.

    curvature_factor in [0.51, 1] over-relaxes the coordinate steps, which remain ascent steps.
    With logistic loss it may be smaller. A step then has at least the curvature that keeps the
    local model stable, but its dual can overshoot, so consecutive passes must not use such a value.
    After pass_count passes, the rows whose dual changed get up to revisit_fraction of one more.
    A step's curvature omits the features whose point is within inactive_fraction of their
    threshold.
    """

    quantum: int = 1
    curvature_factor: float = 1.0
    pass_count: int = 1
    revisit_fraction: float = msgspec.field(default=0.0, name="revisit_share")
    inactive_fraction: float = msgspec.field(default=0.0, name="inactive_share")


class StepParameters(msgspec.Struct, frozen=True):
    """With measures_gram, reports include the dense Gram matrix, weighted by the duals' slack.
    With resets_metric, they include it with only the row weights, as the statistics do.

    The workers' momenta cancel only if their last changes sum to that of v. If some have left
    since, the others multiply theirs by change_scale. It is 0 if another process has made the last
    change of the rows. Nothing can then cancel the momentum in the drifts, so the pass uses plain
    ones, unless they are shifted. drift_shifts is empty, or has a float32 for each of
    SolverState.frequent_features.

    probes are the repairs at which reports have probe_sums; see certificate/probes.py.
    """

    kind: StepKind
    proximal: ProximalParameters
    dense: DenseParameters
    passes: PassParameters
    repair: DualRepair = DualRepair()
    measures_gram: bool = False
    change_scale: float = 1.0
    resets_metric: bool = False
    drift_shifts: bytes = b""
    frequent_features: bytes = b""
    probes: tuple[DualRepair, ...] = ()
    sample_fraction: float = 0.0

    @property
    def is_statistics(self) -> bool:
        return self.kind == StepKind.STATISTICS

    @property
    def measures_curvature(self) -> bool:
        return self.measures_gram or self.resets_metric or self.sample_fraction > 0

    def scale_changes(
        self, sizes: Sequence[tuple[object, int]], workers: Container[object]
    ) -> "StepParameters":
        """sizes pairs the workers of the last step with their rows or blocks in it."""
        total = sum(size for _, size in sizes)
        remaining = sum(size for worker, size in sizes if worker in workers)
        return msgspec.structs.replace(self, change_scale=total / remaining if remaining else 1.0)


class PassMeasures(NamedTuple):
    """Sums over a worker's rows in its last complete or interrupted pass, in sum-loss units.

    With the curvature c_i of the coordinate step, row_movement is sum_i c_i * step_i^2, and
    row_curvature is sum_i c_i * loss_i''. rounding_residual estimates the gap that rounding left.
    """

    row_movement: float = 0.0
    row_curvature: float = 0.0
    rounding_residual: float = 0.0


class WorkerReport(msgspec.Struct, frozen=True):
    """row_sums are those of certificate/row_sums.py for the base, over the processed rows.

    weight_sum covers all assigned rows. thread_count is the number of threads of a pass over them.
    dense_sums is the exact change of the dense block's sums. dense_matrix is the triangular factor
    of the added rows after STATISTICS, and otherwise that of measures_gram or resets_metric.
    slope_fraction is the fraction of its slopes that the pass added. After a REPAIR step, block_key
    is that of one of the worker's blocks. frequent_sums has two float32 rows for the frequent
    features: the change of v, and S_kj / S_j. constant_loss_sum is the constant model's loss on the
    rows that a warm start's statistics added. row_sample is that of newton/hessian.py.

    probe_sums has DUAL_SUM and DUAL_MAGNITUDE for each probe. They are of the new duals after a
    complete pass, and of the base's duals in the completed blocks after an evaluation. After an
    interrupted pass they are the change of DUAL_SUM, and the sum of both magnitudes.
    """

    row_count: int
    processed_row_count: int
    row_sums: tuple[float, ...]
    weight_sum: float = 0.0
    measures: PassMeasures = PassMeasures()
    thread_count: int = 1
    dense_sums: bytes = b""
    dense_matrix: bytes = b""
    slope_fraction: float = msgspec.field(default=1.0, name="slope_share")
    block_key: int | None = None
    frequent_sums: bytes = b""
    constant_loss_sum: float = 0.0
    probe_sums: tuple[float, ...] = ()
    row_sample: bytes = b""


class ShardReduction(NamedTuple):
    """Sums over a shard's columns, for the solution z that includes the step's updates.

    The first four are of 1, S_j, H_j / rho_j at rho_scale = 1, and sqrt(H_j) * |z_j|. movement is
    that of rho_j * (change of z_j)^2, and slack_cost that of (l1_j - |v_j|) * |z_j| where positive.
    After a warm start's statistics, movement is that of a step with rho_j = H_j, which estimates
    the error of the starting weights.
    """

    column_count: float = 0.0
    square_sum: float = 0.0
    ratio_sum: float = 0.0
    margin_norm: float = 0.0
    movement: float = 0.0
    slack_cost: float = 0.0


class FrequentColumns(msgspec.Struct, frozen=True):
    """A shard's frequent features as ascending uint32, or after the statistics its candidates.

    scales has the float32 rows S_j and M_j. values has the float64 rows z and v, including the
    step's updates, and is empty for candidates.
    """

    features: bytes
    scales: bytes
    values: bytes = b""


class ShardSums(msgspec.Struct, frozen=True):
    reduction: ShardReduction
    frequent_columns: FrequentColumns


class SlopeTerms(msgspec.Struct, frozen=True):
    """A shard's frequent features in the next step, as ascending uint32.

    values has the float32 rows of compute_slope_terms.
    """

    features: bytes
    values: bytes


class PendingSlopes(msgspec.Struct, frozen=True):
    """The part of v that a model omits; see feedback.py.

    sparse has a float32 for each uint32 of features, and dense a float64 for each dense column.
    """

    features: bytes
    sparse: bytes
    dense: bytes


class WeightShift(msgspec.Struct, frozen=True):
    """Solutions that replace z after the anchor has moved; see anchor.shift_anchor.

    sparse has a float64 for each ascending uint32 of features, and dense for each dense column.
    """

    features: bytes
    sparse: bytes
    dense: bytes


class ShardStep(msgspec.Struct, frozen=True):
    """How the shards and the dense block get from the base to the next state.

    proximal is that of the next step, or None while the statistics are incomplete. absent_fraction
    is the fraction of the row weight whose slopes were not added, and applies to the columns that
    pending lacks. resets_weights makes the step that completes the statistics start from the
    constant model. intercept_change calibrates the model.

    With start_hessian_fraction, the step that completes the statistics also takes a diagonal Newton
    step in the sparse columns, with rho_j = start_hessian_fraction * H_j. Its result is the anchor.
    Unless max_start_change is 0, it limits each change of a weight times sqrt(M_j).

    anchor_resolution is that of compute_anchor_spacings. It is 0 only in the steps of releases
    before 0.4.0, whose anchors have no grid.
    """

    kind: StepKind
    proximal: ProximalParameters | None
    rule: AnchorRule = AnchorRule()
    absent_fraction: float = msgspec.field(default=0.0, name="absent_share")
    repair: DualRepair = DualRepair()
    resets_weights: bool = False
    intercept_change: float = 0.0
    pending: PendingSlopes | None = None
    shift: WeightShift | None = None
    start_hessian_fraction: float = 0.0
    anchor_resolution: float = 0.0
    max_start_change: float = 0.0


class ColumnSummary(NamedTuple):
    """Some columns' terms of the bounds, in sum-loss units. v' is v of the repaired duals.

    penalty is g(w). conjugate bounds g*(v') from above, and is 0 if l2 = 0. max_magnitude bounds
    max|v'_j| from above. product is v'.w. margin_norm bounds sum_j |w_j| * sqrt(S_j), which bounds
    the rounding error of the margins. column_count is 0 in the jobs of releases before 0.4.0.
    """

    penalty: float = 0.0
    conjugate: float = 0.0
    max_magnitude: float = 0.0
    product: float = 0.0
    margin_norm: float = 0.0
    nonzero_count: float = 0.0
    column_count: float = 0.0
