"""The small messages of a step. Their size does not depend on the number of rows or features."""

from typing import NamedTuple

import msgspec


class Metric(NamedTuple):
    """The arguments of the model function (see model_function.py). Every field must be a float.

    l1 and l2 are the solver's penalties, in sum-loss units. A primal_resolution of 0 turns
    quantization off. The defaults give a model without thresholds, which sweeps use.
    """

    l1: float = 0.0
    l2: float = 1.0
    curvature: float = 1.0
    tau: float = 0.0
    cap: float = 1.0
    floor: float = 0.0
    min_intercept_rho: float = 1.0
    primal_resolution: float = 0.0
    dual_resolution: float = 0.0


class DualRepair(NamedTuple):
    """The map from a stored dual to the feasible dual at which the bound is evaluated.

    repaired_i = scale * alpha_i + shift * limit_i, where limit_i is the largest |alpha_i|. shift is
    negative_shift for rows of the negative class, and positive_shift for all others.
    """

    scale: float = 1.0
    positive_shift: float = 0.0
    negative_shift: float = 0.0


class StepParameters(msgspec.Struct, frozen=True):
    """quantum is the grid of dual steps: a power of two, in units of Problem.dual_unit.

    safety_factor multiplies the per-feature factors; it is sigma' in textbook CoCoA+.
    """

    is_sweep: bool
    reads_model: bool
    quantum: int
    safety_factor: float = 1.0
    repair: DualRepair = DualRepair()


class WorkerReport(msgspec.Struct, frozen=True):
    """rounding_residual estimates the gap, in sum-loss units, that the quantum left in the rows."""

    row_count: int
    processed_row_count: int
    rounding_residual: float


class ShardReduction(msgspec.Struct, frozen=True):
    """Totals of a shard with the step's updates included.

    intercept_sums is v and the two class sums of the intercept column; it is 0 on other shards.
    """

    max_square_sum: float
    total_square_sum: float
    intercept_sums: tuple[float, float, float]


class ShardStep(msgspec.Struct, frozen=True):
    """How every shard moves its anchor. metric is None while the sweep is incomplete."""

    metric: Metric | None
    momentum: float = 0.0
    repair: DualRepair = DualRepair()


class ShardSummary(msgspec.Struct, frozen=True):
    """A shard's terms of the bounds, in sum-loss units. v' is v of the repaired duals.

    penalty is g(w). conjugate bounds g*(v') from above, and is 0 if l2 = 0. max_magnitude bounds
    max|v'_j| from above. product is v.w and repaired_product is v'.w. margin_norm bounds
    sum_j |w_j| * sqrt(S_j), which bounds the rounding error of the margins.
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
