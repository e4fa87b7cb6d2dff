"""The exact sums of some columns over all rows, and the numbers that follow from them."""

from typing import NamedTuple

import numpy as np

from dualgap.solver.kernels.arrays import Floats, Integers
from dualgap.solver.kernels.fixed_point import (
    DUAL_CHANNEL,
    EPSILON,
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

    def compute_shared(self) -> Floats:
        """Return v."""
        shared = self.binary.limbs[DUAL_CHANNEL].astype(np.float64)
        shared[self.valued.indices] += self._combine_limbs(DUAL_CHANNEL)
        shared *= self.problem.scales.dual_unit
        return shared

    def repair_shared(self, repair: DualRepair) -> tuple[Floats, Floats]:
        """Return v of the repaired duals, and a bound on its error."""
        count, ranks = len(self.binary.indices), self.valued.indices
        values, errors = np.zeros(count), np.zeros(count)
        factors = repair.scale, repair.upper_share, -repair.lower_share
        for channel, factor in zip(
            (DUAL_CHANNEL, UPPER_CHANNEL, LOWER_CHANNEL), factors, strict=True
        ):
            if factor:
                binary = factor * self.binary.limbs[channel]
                valued = factor * self._combine_limbs(channel)
                values += binary
                values[ranks] += valued
                errors += _RELATIVE_ERROR * abs(binary)
                errors[ranks] += _RELATIVE_ERROR * abs(valued)
                errors[ranks] += abs(factor) * self._bound_rounding_error(self.scales)
        return values * self.problem.scales.dual_unit, errors * self.problem.scales.dual_unit

    def compute_square_sums(self) -> tuple[Floats, Floats]:
        """Return S_j, and the sum of the weights of the column's rows."""
        limits: Integers = self.binary.limbs[UPPER_CHANNEL] + self.binary.limbs[LOWER_CHANNEL]
        square_sums, weight_sums = limits.astype(np.float64), limits.astype(np.float64)
        square_sums[self.valued.indices] += self._combine_limbs(SQUARE_CHANNEL)
        weight_sums[self.valued.indices] += self.valued.limbs[WEIGHT_LIMB]
        limit_scale = self.problem.scales.limit_scale
        return square_sums / limit_scale, weight_sums / limit_scale

    def bound_norms(self) -> Floats:
        """Bound sqrt(S_j) from above. A row's limits are up to 2 below its scaled weight."""
        square_sums, _ = self.compute_square_sums()
        row_error = 2 * self.problem.row_count / self.problem.scales.limit_scale
        errors = row_error * (1 + 1 / self.square_scales[0])
        square_sums[self.valued.indices] += errors
        return np.sqrt((square_sums + row_error) * (1 + _RELATIVE_ERROR))

    def _combine_limbs(self, channel: int) -> Floats:
        value_scale, fraction_scale = (
            self.square_scales if channel == SQUARE_CHANNEL else self.scales
        )
        high, low = self.valued.limbs[2 * channel : 2 * channel + 2]
        sums: Floats = (low / np.maximum(1.0, fraction_scale) + high) / value_scale
        return sums

    def _bound_rounding_error(self, scales: tuple[float | Floats, float | Floats]) -> Floats:
        return np.asarray(self.problem.row_count / (scales[0] * np.maximum(1.0, scales[1])))
