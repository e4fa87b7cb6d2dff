"""The constants of a job: objective, dimensions and fixed-point scales.

The solver works in sum-loss units. Column 0 is the intercept and column j + 1 is feature j.
Column c belongs to shard c % shard_count, at position c // shard_count, so that the frequent
features of any index range spread over all shards.
"""

import math
from collections.abc import Iterable
from typing import Literal, TypeVar, get_args

import msgspec
import numpy as np

from dualgap.data.objective import Objective
from dualgap.data.summary import MIN_LARGE_VALUE, RowSummary
from dualgap.errors import InvalidInputError
from dualgap.solver.arrays import Floats
from dualgap.solver.fixed_point import (
    EPSILON,
    ProductScales,
    choose_limit_scale,
    choose_product_scales,
    floor_to_power_of_two,
)
from dualgap.solver.offsets import (
    LargeColumn,
    Offsets,
    choose_offsets,
    needs_virtual_rows,
    plan_columns,
)
from dualgap.solver.tuning import TUNINGS

Value = TypeVar("Value")
Method = Literal["anchored", "cocoa+"]
METHODS: tuple[Method, ...] = get_args(Method)

# Squared-loss duals are clipped at this multiple of the label range, which rules out overflow.
# Any clipped dual is still feasible, so the limit cannot make a certificate false.
_MAX_RESIDUAL_RATIO = 2048.0
# Squared-loss duals with D > 0 have a root mean square below twice that of the labels.
_MAX_RMS_RESIDUAL_RATIO, _VARIANCE_ERROR = 3.0, 1e-12
# The share of the target gap that the rounding of products in v may use.
_ROUNDING_SHARE = 1e-4
# Workers do not see the constraint b' = m.w. Its dual therefore converges only at the rate
# rho_j / H_j of the centered columns, which a lasso would lower without limit.
_MIN_OFFSET_SHARE = 0.01
# The share of the target gap that moves hinge duals off their limit, for large_columns.py.
_INTERIOR_SHARE = 0.1
_MIN_MAX_WEIGHT = 1e-30
_MAX_SINGLE_SHARD_FEATURES = 2**21
# The number of ordinary columns by which projects_duals may enlarge the workers' Gram matrix.
_MAX_PROJECTED_ORDINARY_COUNT = 64


class Problem(msgspec.Struct, frozen=True):
    """Row i has the dual alpha_i = d_i * dual_unit, with integer |d_i| <= weight_i * limit_scale.

    constant_margin, constant_loss and curvature describe the best model without features: its
    intercept, its mean loss, and the mean second derivative of the loss.
    previous_dual_unit is the dual_unit of the warm-start job, or None for a cold start.
    offsets are subtracted from the rows; see centering.py.
    large_columns ascends by feature; see large_columns.py.
    min_offset_share, unless 0, is the smallest rho_j / H_j of a centered column.
    rounds_coupled_weights is true only in jobs that earlier releases stored.
    max_rms_dual, unless 0, limits the duals that have a bound; see certificate.py.
    max_dual_scale multiplies the duals in the certificate.
    min_variance_share limits the reduction of M_j for nearly constant columns; 1 turns it off.
    With projects_duals, large_columns lists every column; see dual_projection.py.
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
    constant_margin: float
    constant_loss: float
    curvature: float
    dual_unit: float
    limit_scale: float
    product_scales: ProductScales
    square_scales: ProductScales
    previous_dual_unit: float | None
    offsets: Offsets = ()
    large_columns: tuple[LargeColumn, ...] = ()
    max_rms_dual: float = 0.0
    min_variance_share: float = 1.0
    min_offset_share: float = 0.0
    rounds_coupled_weights: bool = True
    max_dual_scale: float = 1.0
    projects_duals: bool = False

    @property
    def is_warm(self) -> bool:
        return self.previous_dual_unit is not None

    @property
    def has_intercept_column(self) -> bool:
        return self.objective.fit_intercept or bool(self.offsets)

    @property
    def is_constrained(self) -> bool:
        """Whether the other weights determine that of column 0. Such a job has one shard."""
        return bool(self.offsets) and not self.objective.fit_intercept

    @property
    def has_pivots(self) -> bool:
        """Whether any column is reduced; see centering.py. Such a job has one shard."""
        return any(column.pivots for column in self.large_columns)

    @property
    def has_outliers(self) -> bool:
        return any(column.outlier_limit for column in self.large_columns)

    @property
    def moves_dual_sum(self) -> bool:
        """Whether the move of large_columns.py may replace the repair of the duals' sum."""
        return self.has_outliers or self.projects_duals

    @property
    def max_ordinary_value(self) -> float:
        """A bound on the entries, once those of large columns are multiplied by their factors."""
        return 1 / math.sqrt(self.square_scales.value_scale)

    @property
    def summation_error(self) -> float:
        """A sum of n terms, in any order, has an error below n * EPSILON * sum|term|."""
        return EPSILON * (self.row_count + self.feature_count + 64)

    @property
    def l1(self) -> float:
        """The L1 penalty in sum-loss units."""
        return self.objective.l1 * self.weight_sum

    @property
    def l2(self) -> float:
        """The L2 penalty in sum-loss units."""
        return self.objective.l2 * self.weight_sum

    @property
    def shard_size(self) -> int:
        """The number of positions in each shard. Positions past the last column stay zero."""
        return self.feature_count // self.shard_count + 1

    def list_slot_scales(self) -> Floats:
        """Return the scales of the intercept and of the large columns."""
        return np.array([1.0, *(column.scale for column in self.large_columns)])

    def locate_large_columns(self, shard_index: int) -> dict[int, LargeColumn]:
        """Return the shard's large columns by position."""
        columns = ((column.feature, column) for column in self.large_columns)
        return self.locate_features(shard_index, columns)

    def locate_offsets(self, shard_index: int) -> dict[int, float]:
        """Return the shard's offsets by position."""
        return self.locate_features(shard_index, self.offsets)

    def locate_features(
        self, shard_index: int, values: Iterable[tuple[int, Value]]
    ) -> dict[int, Value]:
        return {
            (feature + 1) // self.shard_count: value
            for feature, value in values
            if (feature + 1) % self.shard_count == shard_index
        }


def limit_shard_count(
    fit_intercept: bool, summary: RowSummary, feature_count: int, shard_count: int
) -> int:
    """Virtual rows (see pivots.py) need one shard, which is worth its cost for a small model."""
    if shard_count == 1 or feature_count > _MAX_SINGLE_SHARD_FEATURES:
        return shard_count
    return 1 if needs_virtual_rows(summary, fit_intercept) else shard_count


def create_problem(
    objective: Objective,
    method: Method,
    target_gap: float,
    summary: RowSummary,
    feature_count: int,
    shard_count: int,
    previous: Problem | None,
) -> Problem:
    """Validate a job's settings, and return the problem of a cold start.

    It keeps the offsets of previous where possible, which starting_fit.plan_warm_start requires.
    """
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
    offsets: Offsets = ()
    if method == "anchored" and (objective.fit_intercept or shard_count == 1):
        previous_offsets = previous.offsets if previous and not previous.has_pivots else None
        offsets = choose_offsets(summary.dense_columns, previous_offsets)
    columns = plan_columns(
        summary,
        offsets,
        objective,
        method == "anchored",
        shard_count,
        previous.offsets if previous and shard_count > 1 else (),
    )
    class_labels = None if objective.loss == "squared" else _get_class_labels(objective, summary)
    constant_margin, constant_loss, curvature = _fit_constant_model(objective, summary)
    limit_scale = choose_limit_scale(summary.weight_sum, summary.max_weight)
    max_dual, max_rms_dual = 1.0, 0.0
    if objective.loss == "squared":
        deviation = max(summary.max_label - constant_margin, constant_margin - summary.min_label)
        max_dual = floor_to_power_of_two(_MAX_RESIDUAL_RATIO * max(deviation, 1e-100))
        if columns.large_columns or deviation > MIN_LARGE_VALUE:
            variance = 2 * constant_loss + _VARIANCE_ERROR * constant_margin**2
            max_rms_dual = _MAX_RMS_RESIDUAL_RATIO * math.sqrt(variance)
    dual_unit = max_dual / limit_scale
    tolerance = _choose_column_tolerance(objective, target_gap, constant_loss, feature_count)
    # Products with integer values stay exact, which keeps their updates short.
    tolerance = min(tolerance * summary.weight_sum / dual_unit, 2.0 * summary.row_count)
    is_lasso = objective.loss == "squared" and not objective.l2
    large_columns = {column.feature: column for column in columns.large_columns}
    projects_duals = (
        objective.loss == "hinge"
        and bool(large_columns)
        and feature_count - len(large_columns) <= _MAX_PROJECTED_ORDINARY_COUNT
    )
    for feature in range(feature_count * projects_duals):
        large_columns.setdefault(feature, LargeColumn(feature, scale=1.0, factor=1.0))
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
        constant_margin=constant_margin,
        constant_loss=constant_loss,
        curvature=curvature,
        dual_unit=dual_unit,
        limit_scale=limit_scale,
        product_scales=choose_product_scales(columns.max_value, summary.row_count, tolerance),
        square_scales=choose_product_scales(columns.max_ordinary_value**2, summary.row_count, 0.0),
        previous_dual_unit=None,
        offsets=columns.offsets,
        large_columns=tuple(sorted(large_columns.values())),
        projects_duals=projects_duals,
        max_rms_dual=max_rms_dual,
        max_dual_scale=1
        - _INTERIOR_SHARE
        * min(1.0, target_gap)
        * (objective.loss == "hinge" and bool(columns.large_columns)),
        min_offset_share=_MIN_OFFSET_SHARE
        * (is_lasso and bool(columns.offsets) and not objective.fit_intercept),
        rounds_coupled_weights=False,
        min_variance_share=TUNINGS[objective.loss].min_variance_share,
    )


def _get_class_labels(objective: Objective, summary: RowSummary) -> tuple[float, float]:
    labels = [label for label, _ in summary.label_weights]
    if len(labels) == 2:
        return labels[0], labels[1]
    listing = ", ".join(f"{label:g}" for label in labels)
    cause = (
        f"every row has label {listing} (only one class)"
        if len(labels) == 1
        else f"the rows have at least 3 ({listing}); use --loss squared for real-valued labels"
    )
    raise InvalidInputError(f"loss {objective.loss!r} needs exactly 2 distinct labels, but {cause}")


def _fit_constant_model(objective: Objective, summary: RowSummary) -> tuple[float, float, float]:
    """Return the margin, the mean loss (kept positive, as a scale) and the mean curvature."""
    if objective.loss == "squared":
        mean = summary.label_sum / summary.weight_sum if objective.fit_intercept else 0.0
        mean_square = summary.label_square_sum / summary.weight_sum
        return mean, max(mean_square - mean * mean, 1e-15 * mean_square, 1e-100) / 2, 1.0
    (_, negative_weight), (_, positive_weight) = summary.label_weights
    rate = min(negative_weight, positive_weight) / summary.weight_sum
    if objective.loss == "hinge":
        return 0.0, 2 * rate if objective.fit_intercept else 1.0, 0.3
    if not objective.fit_intercept:
        return 0.0, math.log(2), rate * (1 - rate)
    entropy = -rate * math.log(rate) - (1 - rate) * math.log1p(-rate)
    return math.log(positive_weight / negative_weight), entropy, rate * (1 - rate)


def _choose_column_tolerance(
    objective: Objective, target_gap: float, constant_loss: float, feature_count: int
) -> float:
    """Return the acceptable error of v_j / weight_sum: an error e costs the bound e * |w|_1."""
    max_l1_norm = min(
        constant_loss / objective.l1 if objective.l1 else math.inf,
        math.sqrt(2 * constant_loss * (feature_count + 1) / objective.l2)
        if objective.l2
        else math.inf,
    )
    return _ROUNDING_SHARE * min(target_gap, 1e-4 * constant_loss) / max_l1_norm
