"""The exact sums of some columns over all rows, and the numbers that follow from them."""

from typing import NamedTuple

import numpy as np

from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.kernels.arrays import Floats, Integers
from dualgap.solver.kernels.fixed_point import (
    DUAL_CHANNEL,
    EPSILON,
    FLOAT_BITS,
    LOWER_CHANNEL,
    SQUARE_CHANNEL,
    UPPER_CHANNEL,
    WEIGHT_LIMB,
)
from dualgap.solver.kernels.limb_tables import LimbTable
from dualgap.solver.parameters import DualRepair
from dualgap.solver.problem import Problem

# The floating-point error of a repaired v_j, relative to the magnitudes of its terms.
_RELATIVE_ERROR = 16 * EPSILON


class ColumnSums(NamedTuple):
    """binary lists every column, and the indices of valued are ranks in that list.

    scales and square_scales are ProductScales, each with scalars or with a value for each column.
    """

    problem: Problem
    binary: LimbTable
    valued: LimbTable
    scales: tuple[float | Floats, float | Floats]
    square_scales: tuple[float | Floats, float | Floats]

    def compute_dual_aggregate(self) -> Floats:
        """Return v."""
        unit = self.problem.scales.dual_unit
        dual_aggregate: Floats = np.multiply(self.binary.limbs[DUAL_CHANNEL], unit)
        dual_aggregate[self.valued.indices] += self._combine_limbs(DUAL_CHANNEL) * unit
        return dual_aggregate

    def repair_dual_aggregate(self, repair: DualRepair) -> tuple[Floats, Floats]:
        """Return v of the repaired duals, and a bound on its error."""
        unit, ranks = self.problem.scales.dual_unit, self.valued.indices
        factors = float(repair.scale), float(repair.upper_fraction), -float(repair.lower_fraction)
        duals, upper, lower = self.binary.limbs
        values, errors = _combine_channels(duals, upper, lower, factors, unit)
        for channel in (DUAL_CHANNEL, UPPER_CHANNEL, LOWER_CHANNEL):
            if factor := factors[channel]:
                valued = factor * self._combine_limbs(channel) * unit
                values[ranks] += valued
                errors[ranks] += _RELATIVE_ERROR * abs(valued)
                errors[ranks] += abs(factor) * self._bound_rounding_error() * unit
        return values, errors

    def compute_square_sums(self) -> tuple[Floats, Floats]:
        """Return S_j, and the sum of the weights of the column's rows."""
        weight_sums = self._sum_limits()
        square_sums = weight_sums.copy()
        square_sums[self.valued.indices] += self._sum_valued_squares()
        weight_sums[self.valued.indices] += self.valued.limbs[WEIGHT_LIMB] / self._limit_scale
        return square_sums, weight_sums

    def bound_norms(self) -> Floats:
        """Bound sqrt(S_j) from above. A row's limits are up to 2 below its scaled weight, which
        is truncated in the binary sums."""
        bounds, row_error = self._sum_limits(), 2 * self.problem.row_count / self._limit_scale
        if (bit_count := self.problem.limit_bits) < FLOAT_BITS:
            bounds *= (growth := 1 + 2.0 ** (1 - bit_count))
            row_error *= growth
        errors = row_error * (1 + 1 / self.square_scales[0])
        bounds[self.valued.indices] += self._sum_valued_squares() + errors
        bounds += row_error
        bounds *= 1 + _RELATIVE_ERROR
        return np.sqrt(bounds, out=bounds)

    @property
    def _limit_scale(self) -> float:
        return self.problem.scales.limit_scale

    def _sum_limits(self) -> Floats:
        limits = self.binary.limbs[UPPER_CHANNEL] + self.binary.limbs[LOWER_CHANNEL]
        return limits / self._limit_scale

    def _sum_valued_squares(self) -> Floats:
        return self._combine_limbs(SQUARE_CHANNEL) / self._limit_scale

    def _combine_limbs(self, channel: int) -> Floats:
        value_scale, fraction_scale = (
            self.square_scales if channel == SQUARE_CHANNEL else self.scales
        )
        high, low = self.valued.limbs[2 * channel : 2 * channel + 2]
        sums: Floats = (low / np.maximum(1.0, fraction_scale) + high) / value_scale
        return sums

    def _bound_rounding_error(self) -> Floats:
        value_scale, fraction_scale = self.scales
        return np.asarray(self.problem.row_count / (value_scale * np.maximum(1.0, fraction_scale)))


@compile_kernel()
def _combine_channels(
    duals: Integers, upper: Integers, lower: Integers, factors: tuple[float, ...], unit: float
) -> tuple[Floats, Floats]:
    values, errors = np.empty(len(duals)), np.empty(len(duals))
    for index in range(len(duals)):
        terms = factors[0] * duals[index], factors[1] * upper[index], factors[2] * lower[index]
        values[index] = (terms[0] + terms[1] + terms[2]) * unit
        errors[index] = _RELATIVE_ERROR * (abs(terms[0]) + abs(terms[1]) + abs(terms[2])) * unit
    return values, errors
