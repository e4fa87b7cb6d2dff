"""The small messages of a step. Their size does not depend on the number of rows or features."""

import enum
from typing import NamedTuple

import msgspec

# Metric.max_rms_dual is this multiple of the bound on the previous duals.
MAX_DUAL_GROWTH = 8.0


class Metric(NamedTuple):
    """The arguments of the model function (see model_function.py). Every field must be a float.

    l1 and l2 are the solver's penalties, in sum-loss units. A primal_resolution of 0 turns
    quantization off. The defaults give a model without thresholds, which sweeps use. The fields
    from local_momentum to is_initial do not affect the weights; see compute_local_momentum. Nor
    does scale_offset; see safety_factors.py. For max_rms_dual, see ShardSummary.
    """

    l1: float = 0.0
    l2: float = 1.0
    l1_margin: float = 0.0
    curvature: float = 1.0
    rho_scale: float = 0.0
    rho_exponent: float = 0.0
    magnitude_exponent: float = 0.0
    intercept_factor: float = 1.0
    min_intercept_rho: float = 1.0
    primal_resolution: float = 0.0
    dual_resolution: float = 0.0
    local_momentum: float = 0.0
    linear_friction: float = 0.0
    root_friction: float = 0.0
    is_initial: float = 0.0
    magnitude_range: float = 128.0
    min_resolution: float = 0.0
    scale_offset: float = 0.0
    hessian_share: float = 0.0
    norm_margin: float = 0.0
    min_marked_share: float = 0.0
    max_rms_dual: float = 0.0


class AnchorMode(enum.IntEnum):
    """EXTRAPOLATE applies the AnchorRule.

    HOLD and MOVE_TO_BASE (the base's weights) occur only in steps that earlier releases stored.

    RESTART continues from the new solution as from a job's starting weights, and ROLL_BACK does so
    from the previous solution. Both keep the new duals.
    """

    EXTRAPOLATE = 0
    HOLD = 1
    MOVE_TO_BASE = 2
    RESTART = 3
    ROLL_BACK = 4


class AnchorRule(NamedTuple):
    """The first model takes a gradient step of length 1 / (rho_j + initial_damping * H_j).

    A feature's momentum rises from base_momentum by streak_momentum over streak_length steps
    without a restart. The rise is divided by 1 + f_j, with f_j = streak_friction * rho_j / H_j,
    because frequent features drift, whereas rare ones oscillate slowly. growth_momentum is added if
    |w_j| grows and subtracted otherwise: a growing weight that leads its anchor has |v_j| > l1,
    which costs the dual bound far more.

    A momentum restarts if it overshot. With a positive restart_momentum it also restarts if the
    weight has reversed its direction, because it would amplify an oscillation of period 2.
    A restart keeps that small momentum, so that c_j - z_j records the direction.

    Frequent features drift together in directions that change no margin, and a restart of only one
    would change the margins. Unless common_ratio is 0, each momentum therefore moves toward
    common_momentum, without restarts, by the share 1 / (1 + (common_ratio * rho_j / H_j)^2).

    A weight that shrinks has the slack l1_j - |v_j| = rho_j * |c_j - z_j|, and its anchor keeps
    hold_share of that. This stops the drift between collinear features, in which those that grow
    have |v_j| > l1_j.

    Slow problems, above all linear programs, rotate around their solution. A running average of
    the weights moves by the share damping in each step, and attracts the anchor by that share.
    If rare_attraction is not 0, the attraction is multiplied by it and by f_j / (1 + f_j), and
    otherwise by attraction. scale multiplies the resulting anchor; see radial_step.py.

    A large column's rho_j is far too large while the loss of its largest entries is flat. So after
    drift_streak steps without a restart, unless that is 0, its momentum exceeds 1.

    Without these terms, the anchor c moves by relaxation * (z - c).
    """

    initial_damping: float = 0.0
    base_momentum: float = 0.0
    streak_momentum: float = 0.0
    streak_length: float = 1.0
    growth_momentum: float = 0.0
    intercept_momentum: float = 0.0
    hold_share: float = 0.0
    damping: float = 0.0
    streak_friction: float = 0.0
    rare_attraction: float = 0.0
    relaxation: float = 1.0
    drift_streak: float = 0.0
    attraction: float = 1.0
    scale: float = 1.0
    restart_momentum: float = 0.0
    common_momentum: float = 0.0
    common_ratio: float = 0.0


class DualRepair(NamedTuple):
    """The map from a stored dual to the feasible dual at which the bound is evaluated.

    repaired_i = scale * alpha_i + shift * limit_i, where limit_i is the largest |alpha_i|. shift is
    negative_shift for rows of the negative class, and positive_shift for all others.
    """

    scale: float = 1.0
    positive_shift: float = 0.0
    negative_shift: float = 0.0


class InterceptFeedback(NamedTuple):
    """See intercept_feedback.py. The defaults leave the intercept's slope unchanged."""

    gain: float = 0.0
    momentum_factor: float = 1.0
    margin_error: float = 0.0


class NewRowShift(NamedTuple):
    """The shift of some of a warm start's new rows, and their curvature; see new_rows.py."""

    value: float = 0.0
    curvature_sum: float = 0.0


class StartingFit(NamedTuple):
    """The previous model's loss on some rows, and the new rows' weight; see starting_fit.py."""

    loss_sum: float = 0.0
    new_weight_sum: float = 0.0


class StepParameters(msgspec.Struct, frozen=True):
    """quantum is the grid of dual steps: a power of two, in units of Problem.dual_unit.

    safety_factor multiplies the per-feature factors; it is sigma' in textbook CoCoA+.
    curvature_factor in (0.5, 1] over-relaxes the coordinate steps, which remain ascent steps.
    uses_local_momentum is false if any worker has lost its own, because they cancel only together.
    With revisits_changed_rows, all passes but the first visit only the rows whose dual it changed.
    Without a new_row_shift, every worker keeps its own; see new_rows.py.
    With reports_skipped_shares, each update includes its terms of skipped_shares.py.
    With measures_subspace, each reduction includes its SubspaceTerms.
    outlier_shift lowers a margin in the pass, per unit of the row's size; see outliers.py.
    """

    is_sweep: bool
    reads_model: bool
    quantum: int
    safety_factor: float = 1.0
    curvature_factor: float = 1.0
    pass_count: int = 1
    repair: DualRepair = DualRepair()
    feedback: InterceptFeedback = InterceptFeedback()
    uses_local_momentum: bool = True
    new_row_shift: float | None = None
    revisits_changed_rows: bool = False
    reports_skipped_shares: bool = False
    measures_subspace: bool = False
    outlier_shift: float = 0.0


class WorkerReport(msgspec.Struct, frozen=True):
    """Residuals and movements are in sum-loss units.

    rounding_residual estimates the gap that the quantum left in the rows. row_movement is
    sum_i curvature_i * step_i^2 of the last pass, and column_movement is
    sum_j gain_j * (the worker's change of v_j)^2. skipped_pass_count sums the fractions that the
    worker's interrupted passes have omitted in this job.
    """

    row_count: int
    processed_row_count: int
    rounding_residual: float = 0.0
    row_movement: float = 0.0
    column_movement: float = 0.0
    changed_row_count: int = 0
    new_row_shift: NewRowShift = NewRowShift()
    starting_fit: StartingFit = StartingFit()
    skipped_pass_count: float = 0.0


class ColumnTotals(NamedTuple):
    """Sums over a shard's nonempty columns: of 1, of S_j, and of H_j / rho_j at rho_scale = 1."""

    column_count: int
    square_sum: float
    ratio_sum: float


class SubspaceTerms(NamedTuple):
    """A shard's part of the problem of subspace.py, from encode_floats.

    l1_terms has the row l1_j * (w_j, steps_j) for each weight that has moved. anderson.py limits
    their number.
    """

    gradient: bytes
    hessian: bytes
    l1_terms: bytes


class ShardReduction(msgspec.Struct, frozen=True):
    """Totals of a shard with the step's updates included.

    intercept_sums is v and the two class sums of the intercept column; it is 0 on other shards.
    For the weights z before the anchor moves, movement is sum_j rho_j * (change of z_j)^2, and
    margin_norm is sum_j sqrt(H_j) * |z_j|. slack_cost is sum_j slack_j * |z_j| (see AnchorRule).
    shared_movement is sum_j (change of v_j)^2 / (l2 + rho_j) in a damped job, and otherwise 0.
    radial_slope is the slope of radial_step.py, and square_norm is sum_j rho_j * z_j^2.
    """

    columns: ColumnTotals
    intercept_sums: tuple[float, float, float]
    movement: float = 0.0
    margin_norm: float = 0.0
    slack_cost: float = 0.0
    shared_movement: float = 0.0
    radial_slope: float = 0.0
    square_norm: float = 0.0
    subspace: SubspaceTerms | None = None


class ShardStep(msgspec.Struct, frozen=True):
    """How every shard moves its anchor. metric is None while the sweep is incomplete.

    included_share is the share of all rows that the included workers own, divided by the next
    safety factor of the anchored method, which also scales the workers' own changes.
    resets_weights makes the step that completes a sweep start from the constant model.
    Unless coefficients is None, the base joins the history, whose directions then shift the anchor
    (see history.py). The next state keeps the last snapshot_count snapshots.
    """

    metric: Metric | None
    mode: AnchorMode = AnchorMode.EXTRAPOLATE
    rule: AnchorRule = AnchorRule()
    included_share: float = 1.0
    resets_weights: bool = False
    repair: DualRepair = DualRepair()
    coefficients: tuple[float, ...] | None = None
    snapshot_count: int = 0


class LargeColumnTerms(NamedTuple):
    """shared is v_j of the repaired duals, within error. subgradient matters only for a pivot."""

    feature: int
    shared: float
    error: float
    weight: float
    subgradient: float = 0.0


class ShardSummary(msgspec.Struct, frozen=True):
    """A shard's terms of the bounds, in sum-loss units. v' is v of the repaired duals.

    penalty is g(w). conjugate bounds g*(v') from above, and is 0 if l2 = 0. max_magnitude bounds
    max|v'_j| from above. product is v.w and repaired_product is v'.w. margin_norm bounds
    sum_j |w_j| * sqrt(S_j), which bounds the rounding error of the margins. conjugate and
    max_magnitude omit large_columns. Unless max_rms_dual is 0, it replaces that of Problem.
    export_error bounds the norm of the margins of PivotSolution.export_errors.
    """

    is_model: bool
    repair: DualRepair = DualRepair()
    penalty: float = 0.0
    conjugate: float = 0.0
    max_magnitude: float = 0.0
    product: float = 0.0
    repaired_product: float = 0.0
    margin_norm: float = 0.0
    nonzero_count: int = 0
    large_columns: tuple[LargeColumnTerms, ...] = ()
    max_rms_dual: float = 0.0
    export_error: float = 0.0
