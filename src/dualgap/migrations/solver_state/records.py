"""The fields of release 0.1.0's records that determine a version's weights."""

from typing import NamedTuple

import msgspec

from dualgap.model.objective import Objective
from dualgap.schema.specification import FeatureSpecification
from dualgap.storage.digests import Digest

SHARD_FORMAT_VERSION = 3


class LargeColumn(NamedTuple):
    """The solver's column is x_feature - sum(coefficient * x_pivot) over pivots."""

    feature: int
    scale: float
    factor: float
    pivots: tuple[tuple[int, float], ...] = ()
    outlier_limit: float = 0.0
    term_sum: float = 0.0


class Problem(msgspec.Struct, frozen=True):
    """Column 0 is the intercept and column j + 1 is feature j, from which its offset is subtracted.

    Column c is at position c // shard_count of shard c % shard_count.
    """

    objective: Objective
    feature_count: int
    shard_count: int
    row_count: int
    weight_sum: float
    class_labels: tuple[float, float] | None
    dual_unit: float
    limit_scale: float
    product_scales: tuple[float, float]
    offsets: tuple[tuple[int, float], ...] = ()
    large_columns: tuple[LargeColumn, ...] = ()
    min_variance_fraction: float = msgspec.field(default=1.0, name="min_variance_share")
    min_offset_fraction: float = msgspec.field(default=0.0, name="min_offset_share")
    rounds_coupled_weights: bool = True

    @property
    def is_constrained(self) -> bool:
        """Whether column 0 must cancel the offsets. Such a job has one shard, as with pivots."""
        return bool(self.offsets) and not self.objective.fit_intercept

    @property
    def has_pivots(self) -> bool:
        return any(column.pivots for column in self.large_columns)


class Plan(msgspec.Struct, frozen=True):
    problem: Problem
    specification: FeatureSpecification


class Manifest(msgspec.Struct, frozen=True):
    """The parts of a shard are its ShardState, its statistics, and optionally its positions."""

    plan: Digest
    shards: tuple[tuple[Digest, ...], ...]


class ProximalParameters(msgspec.Struct, frozen=True, array_like=True):
    """The parameters of the model function. Names with an underscore do not affect the weights."""

    l1: float
    l2: float
    l1_margin: float
    curvature: float
    rho_scale: float
    rho_exponent: float
    magnitude_exponent: float
    intercept_factor: float
    min_intercept_rho: float
    primal_resolution: float
    dual_resolution: float
    _local_momentum: float
    _linear_damping: float
    _root_damping: float
    _is_initial: float
    magnitude_range: float = 128.0
    min_resolution: float = 0.0
    _scale_offset: float = 0.0
    hessian_fraction: float = 0.0
    norm_margin: float = 0.0
    min_marked_fraction: float = 0.0


class ShardState(msgspec.Struct, frozen=True):
    """limbs are the binary, high and low parts of v. vectors starts with the anchor's center."""

    format_version: int
    proximal: ProximalParameters = msgspec.field(name="metric")
    limbs: list[bytes]
    vectors: list[bytes]
    has_history: bool = False
