"""The constants of a job: objective, dimensions and fixed-point scales.

The solver works in sum-loss units. The intercept and dense_features form the dense block, in that
order. Any other feature belongs to the shard that Problem.layout gives it.
"""

import math
from typing import Literal, get_args

import msgspec

from dualgap.errors import InvalidInputError
from dualgap.model.objective import Objective
from dualgap.model.shard_layout import ShardLayout, choose_stripe_bits
from dualgap.rows.summary import (
    MAX_LARGE_COLUMN_COUNT,
    MAX_LISTED_COLUMN_COUNT,
    MIN_LARGE_VALUE,
    RowSummary,
    estimate_column_count,
    estimate_valued_column_count,
    get_square_sum,
)
from dualgap.solver.kernels.fixed_point import (
    EPSILON,
    FLOAT_BITS,
    HEADROOM,
    MAX_DUAL,
    MAX_SUM,
    ProductScales,
    choose_product_scales,
    floor_to_power_of_two,
)
from dualgap.solver.losses.definition import LossDefinition
from dualgap.solver.losses.kernels import LOSS_DEFINITIONS
from dualgap.solver.losses.squared import MAX_RESIDUAL_RATIO

Method = Literal["anchored", "cocoa+"]
METHODS: tuple[Method, ...] = get_args(Method)

# The fraction of the target gap that the rounding of products in v may use.
_ROUNDING_FRACTION = 1e-4
# A warm start keeps scales that are up to this many times coarser than those of a cold start.
_MAX_COARSENESS = 64.0
# The dense block costs its size squared per row, so only long rows may exceed this size.
_MIN_DENSE_CAPACITY = 32
_MIN_MAX_WEIGHT = 1e-30
# Larger values slow a sparse column. To hold all such columns, the block grows to up to this many
# products in a pass.
_MAX_SPARSE_VALUE, _MAX_DENSE_PRODUCT_COUNT = 1024.0, 2**30
# Up to this value, short rows certify sooner with sparse columns than with a block of cubic cost.
_MAX_SHORT_ROW_VALUE = 2.0**17
# Squared loss with a larger dense value has tolerances, which cost this fraction of the target gap.
_MIN_TOLERANCE_VALUE, _TOLERANCE_FRACTION = 2.0**20, 0.01
# The columns divide that fraction. More such columns than an IntegerRepair covers get a larger one.
_MAX_NARROW_COLUMN_COUNT, _WIDE_TOLERANCE_FRACTION = 64, 0.25
# Rounding the S_j of more frequent columns costs rounds.
_MAX_ROUNDED_ROW_COUNT = 256
# Sums of decayed weights then take a quarter of the bytes.
_LIMIT_BITS = 4


class Scales(msgspec.Struct, frozen=True):
    """Row i has the dual alpha_i = d_i * dual_unit, with integer |d_i| <= weight_i * limit_scale.

    sparse applies to the products of all sparse features, and squares to their squared values.
    dense has those of each column of the dense block. Its squares use value_scale squared.
    """

    dual_unit: float
    limit_scale: float
    sparse: ProductScales
    squares: ProductScales
    dense: tuple[ProductScales, ...]


class Problem(msgspec.Struct, frozen=True):
    """constant_margin, constant_loss and curvature describe the best model without features: its
    intercept, its mean loss, and the mean second derivative of the loss.

    A warm start begins at the weights of another job. Its stored duals, if any, are multiplied by
    inherited_dual_factor. With keeps_sums, it also continues that job's column sums.

    With has_sampling_offsets, a negative sampling rate changes margins instead of weights. With
    has_residual_labels, base margins are subtracted from the labels, and only the rounding error
    of that remains in the margins. The constant_loss of a classification omits the base margins,
    and constant_loss_with_offsets includes them. Releases before 0.3.0 set none of these three.

    solution_norms bounds the minimizer's norms for dense/tolerances.py: that of its margins in the
    dense block minus constant_margin, and that of its weights.

    sketched_column_count estimates how many features occur. scale_rounding_limit is that of
    create_columns. The limits in the column sums and in a DualRepair are those of the row weights
    truncated to limit_bits. Releases before 0.4.0 set none of those four fields.
    valued_column_count estimates how many features have a value other than 1, or is 0 if unknown.
    """

    objective: Objective
    method: Method
    target_gap: float
    feature_count: int
    shard_count: int
    row_count: int
    nonzero_count: int
    weight_sum: float
    class_labels: tuple[float, float] | None
    mean_label: float
    constant_margin: float
    constant_loss: float
    curvature: float
    max_base_margin: float
    dense_features: tuple[int, ...]
    scales: Scales
    is_warm: bool = False
    inherited_dual_factor: float = 1.0
    keeps_sums: bool = False
    has_sampling_offsets: bool = False
    has_residual_labels: bool = False
    constant_loss_with_offsets: float | None = None
    solution_norms: tuple[float, float] | None = None
    tolerance_fraction: float = msgspec.field(default=_TOLERANCE_FRACTION, name="tolerance_share")
    sketched_column_count: int = 0
    stripe_bits: int = 0
    scale_rounding_limit: float = 0.0
    limit_bits: int = FLOAT_BITS
    valued_column_count: int = 0

    @property
    def layout(self) -> ShardLayout:
        return ShardLayout(self.shard_count, self.stripe_bits)

    @property
    def loss(self) -> LossDefinition:
        return LOSS_DEFINITIONS[self.objective.loss]

    @property
    def column_count(self) -> int:
        """An estimate, on which no result may depend."""
        return self.sketched_column_count or min(self.feature_count, self.nonzero_count)

    @property
    def dense_count(self) -> int:
        return self.objective.fit_intercept + len(self.dense_features)

    @property
    def is_large(self) -> bool:
        """Tell whether the rows cost far more than the fixed work of a round."""
        return self.nonzero_count >= 2**27

    @property
    def has_large_values(self) -> bool:
        scale = min((scales[0] for scales in self.scales.dense), default=1.0)
        return scale * HEADROOM * MIN_LARGE_VALUE < 1 or self.has_large_sparse_values

    @property
    def has_large_sparse_values(self) -> bool:
        """Tell whether the dense block lacks the capacity for columns with very large values."""
        return self.scales.squares.value_scale * (HEADROOM * _MAX_SPARSE_VALUE) ** 2 < 1

    @property
    def starting_margin_shift(self) -> float:
        """Without an intercept, cold duals still fit the mean label, as columns usually can."""
        if self.is_warm or self.objective.fit_intercept:
            return 0.0
        return self.loss.compute_starting_margin(self.mean_label)

    @property
    def summation_error(self) -> float:
        """An estimate of bound_summation_error for a job that has not counted its columns."""
        return self.bound_summation_error(self.sketched_column_count)

    def bound_summation_error(self, column_count: float) -> float:
        """A sum of n terms, in any order, has an error below n * EPSILON * sum|term|.

        column_count is 0 if it is unknown.
        """
        return EPSILON * (self.row_count + (column_count or self.feature_count) + 64)

    @property
    def tolerance_cost(self) -> float:
        """What the tolerances of the dense block cost the dual bound, in mean-loss units."""
        return 0.0 if self.solution_norms is None else self.tolerance_fraction * self.target_gap

    @property
    def l1(self) -> float:
        """The L1 penalty in sum-loss units."""
        return self.objective.l1 * self.weight_sum

    @property
    def l2(self) -> float:
        """The L2 penalty in sum-loss units."""
        return self.objective.l2 * self.weight_sum


def choose_dense_features(summary: RowSummary) -> tuple[int, ...]:
    """Return, ascending, the features with the largest norms among the dense and the large ones."""
    square_sums = {feature: value**2 for feature, value in summary.large_columns}
    for column in summary.dense_columns:
        feature = column.feature
        square_sums[feature] = max(get_square_sum(column), square_sums.get(feature, 0))
    row_length = summary.nonzero_count // max(1, summary.row_count)
    capacity = min(MAX_LISTED_COLUMN_COUNT, max(_MIN_DENSE_CAPACITY, 2 * row_length))
    features, maxima = sorted(square_sums, key=square_sums.__getitem__), dict(summary.large_columns)
    affordable_count = math.isqrt(_MAX_DENSE_PRODUCT_COUNT // max(1, summary.row_count))
    if summary.max_absolute_value <= _MAX_SHORT_ROW_VALUE:
        affordable_count = 0
    max_capacity = min(MAX_LARGE_COLUMN_COUNT, max(capacity, 2 * row_length, affordable_count))
    is_required = [maxima.get(feature, 0) > _MAX_SPARSE_VALUE for feature in features]
    has_too_many = (
        any(is_required[:-max_capacity]) or summary.max_unlisted_value > _MAX_SPARSE_VALUE
    )
    if any(is_required[:-capacity]) and not has_too_many:
        capacity = max_capacity
    return tuple(sorted(features[-capacity:]))


def create_problem(
    objective: Objective,
    method: Method,
    target_gap: float,
    summary: RowSummary,
    feature_count: int,
    shard_count: int,
    previous: Problem | None = None,
    class_labels: tuple[float, float] | None = None,
    weight_headroom: float = HEADROOM,
    dual_factor: float = 1.0,
) -> Problem:
    """Validate a job's settings. previous is the problem whose duals a warm start inherits.

    A classification needs class_labels unless summary has the weights of the stored rows.
    The weights of later warm starts may grow weight_headroom-fold before their sums overflow.
    dual_factor is the ratio of the rows' weights to those that they had in previous.
    """
    _validate_settings(method, target_gap, summary, feature_count)
    loss = LOSS_DEFINITIONS[objective.loss]
    class_labels = class_labels or loss.find_class_labels(summary)
    constant = loss.fit_constant_model(summary, class_labels, objective.fit_intercept)
    max_dual, max_base_margin = loss.bound_duals(summary, constant.margin)
    dense_features = choose_dense_features(summary)
    if previous is not None and _covers_columns(previous.dense_features, dense_features, summary):
        dense_features = previous.dense_features
    max_values = _bound_values(summary, dense_features, objective.fit_intercept)
    column_count = max(1, estimate_column_count([summary]))
    tolerance = _choose_column_tolerance(objective, target_gap, constant.loss, column_count)
    scales = _choose_scales(summary, max_dual, max_values, tolerance, weight_headroom)
    layout = ShardLayout(shard_count, choose_stripe_bits(feature_count, shard_count))
    if previous is not None and previous.stripe_bits and previous.shard_count == shard_count:
        layout = previous.layout
    keeps_sums = (
        previous is not None
        and (dual_factor, previous.limit_bits) == (1, _LIMIT_BITS)
        and (previous.class_labels, previous.dense_features) == (class_labels, dense_features)
        and (previous.layout, len(previous.scales.dense)) == (layout, len(scales.dense))
        and _are_scales_usable(previous.scales, scales, summary, max_values)
    )
    if previous is not None and keeps_sums:
        scales = previous.scales
    dual_factor *= previous.scales.dual_unit / scales.dual_unit if previous else 1.0
    solution_norms, tolerance_fraction = None, _TOLERANCE_FRACTION
    if loss.is_quadratic and max(max_values[1:], default=0) > _MIN_TOLERANCE_VALUE:
        max_residual = max_dual / MAX_RESIDUAL_RATIO
        solution_norms = _bound_solution(objective, summary, max_residual, dense_features)
        large_column_count = sum(value > _MIN_TOLERANCE_VALUE for value in max_values[1:])
        if large_column_count > _MAX_NARROW_COLUMN_COUNT:
            tolerance_fraction = _WIDE_TOLERANCE_FRACTION
    mean_weight = summary.weight_sum / summary.row_count
    return Problem(
        objective=objective,
        method=method,
        target_gap=float(target_gap),
        feature_count=feature_count,
        shard_count=shard_count,
        row_count=summary.row_count,
        nonzero_count=summary.nonzero_count,
        weight_sum=float(summary.weight_sum),
        class_labels=class_labels,
        mean_label=constant.mean_label,
        constant_margin=constant.margin,
        constant_loss=constant.loss,
        curvature=constant.curvature,
        max_base_margin=max_base_margin,
        dense_features=dense_features,
        scales=scales,
        is_warm=previous is not None,
        inherited_dual_factor=dual_factor,
        keeps_sums=keeps_sums,
        has_residual_labels=not objective.has_classes,
        constant_loss_with_offsets=constant.loss_with_offsets,
        solution_norms=solution_norms,
        tolerance_fraction=tolerance_fraction,
        sketched_column_count=column_count,
        valued_column_count=estimate_valued_column_count(summary),
        stripe_bits=layout.stripe_bits,
        limit_bits=_LIMIT_BITS,
        scale_rounding_limit=_MAX_ROUNDED_ROW_COUNT * mean_weight,
    )


def _validate_settings(
    method: Method, target_gap: float, summary: RowSummary, feature_count: int
) -> None:
    if method not in METHODS:
        raise InvalidInputError(f"method {method!r} is not one of {', '.join(METHODS)}")
    if not 0 < target_gap < math.inf:
        raise InvalidInputError(f"gap {target_gap} is not a positive finite number")
    if not summary.weight_sum > 0:
        raise InvalidInputError("the input has no rows with a positive weight")
    if summary.max_weight < _MIN_MAX_WEIGHT:
        raise InvalidInputError(
            f"the largest row weight is {summary.max_weight:g}, below {_MIN_MAX_WEIGHT:g}; "
            "multiply all weights by a constant"
        )
    if feature_count < summary.feature_count:
        raise InvalidInputError(
            f"the rows have {summary.feature_count} features, but feature_count is {feature_count}"
        )


def _covers_columns(kept: tuple[int, ...], chosen: tuple[int, ...], summary: RowSummary) -> bool:
    """Tell whether chosen adds only columns that a sample lists by chance, which would cost a warm
    start all its rows and sums."""
    required = {feature for feature, _ in summary.large_columns}
    required.update(
        column.feature
        for column in summary.dense_columns
        if 2 * column.entry_count > summary.row_count and (column.mean, column.deviation) != (1, 0)
    )
    return required.intersection(chosen) <= {*kept}


def _bound_values(
    summary: RowSummary, dense_features: tuple[int, ...], has_intercept: bool
) -> list[float]:
    """Return a bound on the sparse entries, followed by one for each column of the dense block."""
    maxima = dict(summary.large_columns)
    unlisted = min(summary.max_unlisted_value, summary.max_absolute_value)
    dense = [maxima.pop(feature, unlisted) for feature in dense_features]
    return [max([unlisted, *maxima.values()]), *[1 / HEADROOM] * has_intercept, *dense]


def _bound_solution(
    objective: Objective, summary: RowSummary, max_residual: float, dense_features: tuple[int, ...]
) -> tuple[float, float]:
    """Return solution_norms for squared loss. max_residual bounds those of the constant model.

    Neither the minimizer's penalty nor its loss exceeds that model's objective.
    """
    weight_norm = min(
        max_residual**2 / (2 * objective.l1) if objective.l1 else math.inf,
        max_residual / math.sqrt(objective.l2) if objective.l2 else math.inf,
    )
    weight_norm = max(weight_norm, 1e-100)
    dense_count = sum(feature < summary.feature_count for feature in dense_features)
    cell_count = summary.row_count * (summary.feature_count - dense_count)
    sparse_norm = math.sqrt(summary.max_weight * min(summary.nonzero_count, cell_count))
    sparse_norm *= _bound_values(summary, dense_features, False)[0]
    residual_norm = max_residual * math.sqrt(summary.weight_sum)
    return 2 * residual_norm + sparse_norm * weight_norm, weight_norm


def _choose_column_tolerance(
    objective: Objective, target_gap: float, constant_loss: float, column_count: int
) -> float:
    """Return the acceptable error of v_j / weight_sum: an error e costs the bound e * |w|_1."""
    max_l1_norm = min(
        constant_loss / objective.l1 if objective.l1 else math.inf,
        math.sqrt(2 * constant_loss * (column_count + 1) / objective.l2)
        if objective.l2
        else math.inf,
    )
    return _ROUNDING_FRACTION * min(target_gap, 1e-4 * constant_loss) / max_l1_norm


def _choose_scales(
    summary: RowSummary, max_dual: float, max_values: list[float], tolerance: float, headroom: float
) -> Scales:
    row_count = summary.row_count
    limit = min(MAX_SUM / summary.weight_sum, MAX_DUAL / summary.max_weight)
    limit_scale = floor_to_power_of_two(limit / headroom)
    dual_unit = floor_to_power_of_two(max_dual) / limit_scale
    # Products with integer values stay exact, which keeps their updates short.
    tolerance = min(tolerance * summary.weight_sum / dual_unit, 2.0 * row_count)
    return Scales(
        dual_unit,
        limit_scale,
        choose_product_scales(max_values[0], row_count, tolerance),
        choose_product_scales(HEADROOM * max_values[0] ** 2, row_count, 0.0),
        tuple(choose_product_scales(value, row_count, 0.0) for value in max_values[1:]),
    )


def _are_scales_usable(
    kept: Scales, ideal: Scales, summary: RowSummary, max_values: list[float]
) -> bool:
    """Tell whether kept cannot overflow, and is nearly as precise as ideal."""
    kept_products, ideal_products = ((item.sparse, *item.dense) for item in (kept, ideal))
    return (
        summary.weight_sum * kept.limit_scale <= MAX_SUM
        and summary.max_weight * kept.limit_scale <= MAX_DUAL
        and HEADROOM * kept.dual_unit * kept.limit_scale >= ideal.dual_unit * ideal.limit_scale
        and kept.dual_unit <= _MAX_COARSENESS * ideal.dual_unit
        and kept.squares.can_sum(max_values[0] ** 2, summary.row_count)
        and all(
            scales.can_sum(value, summary.row_count)
            and scales.resolution * kept.dual_unit
            <= _MAX_COARSENESS * other.resolution * ideal.dual_unit
            for scales, other, value in zip(kept_products, ideal_products, max_values, strict=True)
        )
    )
